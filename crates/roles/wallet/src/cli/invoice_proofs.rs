//! `invoice show`, `prove` and `check`, which a stranger can run with only the network file.

use std::{
    fs::File,
    io::{Read, Write},
    path::Path,
};

use anyhow::{Context, bail, ensure};
use quay_proof::InvoiceProof;
use quay_state::{Invoice, InvoiceState};
use serde_json::json;

use super::{
    invoice_report::{date, standing},
    report::Report,
};
use crate::Bridge;

/// Room for the handovers of thousands of replaced sequencers.
const FILE_BYTES_MAX: u64 = 16 << 20;
const UNREACHABLE: &str = "can't reach Quay; is the bridge running?";

pub(super) async fn show(bridge: &Bridge, invoice: &Invoice) -> anyhow::Result<Report> {
    invoice.payee.on(bridge.quay.network())?;
    bridge.quay.refresh_if_up().await.context(UNREACHABLE)?;
    Ok(Report::of_invoice(invoice, bridge.quay.invoice(invoice).await?.value))
}

pub(super) async fn prove(
    bridge: &Bridge,
    invoice: &Invoice,
    path: &Path,
) -> anyhow::Result<Report> {
    invoice.payee.on(bridge.quay.network())?;
    bridge.quay.refresh_if_up().await.context(UNREACHABLE)?;
    let proof = bridge.quay.prove_invoice(invoice).await?;
    let state = proof.verify(&bridge.quay.succession())?;
    if let InvoiceState::Open | InvoiceState::Forgotten = state {
        bail!("there is nothing to prove: the invoice {}", standing(invoice, state));
    }
    let (path, contents) = (node_runtime::typed_path(path), serde_json::to_vec_pretty(&proof)?);
    let written = File::create_new(&path).and_then(|mut file| file.write_all(&contents));
    written.with_context(|| format!("can't write the new file {}", path.display()))?;
    let mut report = Report::of_invoice(invoice, state);
    report.text += &format!("\nAnyone can run `ferry wallet invoice check {}`.", path.display());
    report.json["file"] = json!(path);
    Ok(report)
}

pub(super) async fn check(
    bridge: &Bridge,
    path: &Path,
    expected: Option<Invoice>,
    is_offline: bool,
) -> anyhow::Result<Report> {
    let proof = read(&node_runtime::typed_path(path))
        .with_context(|| format!("can't read {} as an invoice's proof", path.display()))?;
    let (invoice, time_ms) = (proof.invoice, proof.header().time_ms);
    ensure!(
        expected.is_none_or(|expected| expected == invoice),
        "that proof is about another invoice, {invoice}"
    );
    let state = match is_offline {
        true => proof.verify(&bridge.quay.succession())?,
        false => match bridge.check_invoice_proof(&proof).await {
            Err(crate::Error::Quay(error)) => Err(error)
                .context("can't ask Quay who its sequencers are; --offline does without that")?,
            checked => checked?,
        },
    };
    match state {
        InvoiceState::Open => bail!(
            "that proof settles nothing: at {} the invoice could still be paid",
            date(time_ms)
        ),
        InvoiceState::Forgotten => {
            bail!("that proof settles nothing: the invoice {}", standing(&invoice, state))
        }
        InvoiceState::Paid(_) | InvoiceState::NeverPaid { .. } => {}
    }
    let mut report = Report::of_invoice(&invoice, state);
    report.text += "\nQuay's sequencers certified that.";
    if expected.is_none() {
        report.text += " Anyone can make up an invoice, so compare this one with the payee's.";
    }
    Ok(report)
}

fn read(path: &Path) -> anyhow::Result<InvoiceProof> {
    let text = node_runtime::text_of(File::open(path)?.take(FILE_BYTES_MAX + 1))?;
    ensure!(text.len() as u64 <= FILE_BYTES_MAX, "it is far longer than any");
    Ok(serde_json::from_str(&text)?)
}
