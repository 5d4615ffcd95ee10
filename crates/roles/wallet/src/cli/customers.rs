//! `addresses`: customers' deposit addresses, on a machine that has no wallet and no secret.

use std::{fmt::Write, ops::Range};

use anyhow::{Context, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use bitcoin::{FeeRate, ScriptBuf};
use clap::Args;
use params::KeelHeight;
use quay_state::AccountAddress;
use serde_json::json;

use super::report::Report;
use crate::{Bridge, Customers, Descriptor, Link, Public, paying};

/// The arguments of `ferry wallet addresses`.
#[derive(Debug, Args)]
pub struct Addresses {
    /// The account that every deposit is minted to.
    #[arg(long)]
    account: AccountAddress,
    /// The wallet that has the refund keys: tr([fingerprint/86h/1h/0h]tpub…/0/*).
    #[arg(long)]
    descriptor: Descriptor,
    /// The customers' numbers, such as 0..10000, which ends with 9999.
    #[arg(long, value_parser = parse_range)]
    range: Range<u32>,
    /// Open nothing. Print a PSBT for each payment that has timed out, which refunds it to this
    /// address. It works while Quay is down.
    #[arg(long, value_name = "ADDRESS")]
    refund_to: Option<Link>,
    /// Units that a refund pays for each vbyte, in place of the going rate.
    #[arg(long, requires = "refund_to")]
    fee_rate: Option<u32>,
}

impl Addresses {
    pub(super) async fn run(self, public: Public) -> anyhow::Result<Report> {
        let customers = Customers::new(self.account.on(&public.network)?, self.descriptor)?;
        let bridge = Bridge::new(public)?;
        let Some(to) = self.refund_to else { return open(&bridge, &customers, self.range).await };
        let named = self.fee_rate.map(FeeRate::from_sat_per_vb_u32);
        let fee_rate = paying::rate_or_going(&bridge.keelchain, named).await?;
        refund(&bridge, &customers, self.range, (to.address.script_pubkey(), fee_rate)).await
    }
}

async fn open(bridge: &Bridge, customers: &Customers, range: Range<u32>) -> anyhow::Result<Report> {
    bridge.quay.refresh().await.context("can't reach Quay; is the bridge running?")?;
    bridge.check_network_file().await?;
    let roster = bridge.roster_to_pay().await?;
    let addresses = bridge.customer_addresses(customers, roster, range.clone()).await?;
    let again = "some addresses may not be open; run the same command again";
    let opened = bridge.open_all(&addresses).await.context(again)?
        + bridge.open_paid_addresses(customers, roster, range.clone()).await.context(again)?;
    eprintln!(
        "All {} addresses are open, and {opened} needed opening or renewing.",
        addresses.len()
    );
    let warnings = bridge.deposit_warnings().await?;
    warnings.iter().for_each(|warning| eprintln!("Warning: {warning}"));
    let (mut text, mut rows) = (String::from("index,address,refund_key"), Vec::new());
    for (index, it) in range.zip(addresses) {
        let (address, refund_key) = (it.address(), it.terms.refund_key);
        write!(text, "\n{index},{address},{refund_key}")?;
        rows.push(json!({ "index": index, "address": address, "refund_key": refund_key }));
    }
    let mut json = json!({ "roster": roster, "opened": opened, "warnings": warnings });
    json["addresses"] = rows.into();
    Ok(Report { text, json })
}

async fn refund(
    bridge: &Bridge,
    customers: &Customers,
    range: Range<u32>,
    terms: (ScriptBuf, FeeRate),
) -> anyhow::Result<Report> {
    let (rosters, posted) = bridge.all_announcements().await;
    posted?;
    let tip = KeelHeight(bridge.keelchain.tip().await?.height);
    let (mut lines, mut waiting, mut failed) = (Vec::new(), 0, Vec::new());
    let speeds = [false, true].map(|fast| customers.with_speed(fast));
    for (roster, customers) in
        rosters.iter().flat_map(|roster| speeds.each_ref().map(|customers| (*roster, customers)))
    {
        for stray in bridge.stray_payments(customers, roster, range.clone()).await? {
            let (index, deposit, amount) = (stray.index, stray.coin.outpoint, stray.coin.value);
            if tip < stray.refund_height {
                waiting += 1;
                continue;
            }
            // One payment too small to pay its fee must not hold up the others.
            match customers.refund(&stray, terms.clone(), &bridge.settings().params) {
                Ok(psbt) => {
                    let text = BASE64_STANDARD.encode(psbt.serialize());
                    let json = json!({ "index": index, "deposit": deposit, "amount": amount, "psbt": text });
                    lines.push(Report { text, json });
                }
                Err(reason) => {
                    eprintln!("Can't refund {deposit}: {:#}.", anyhow::Error::from(reason));
                    failed.push(deposit);
                }
            }
        }
    }
    if !lines.is_empty() {
        eprintln!("Have each PSBT signed, and give the result to `ferry wallet broadcast`.");
    }
    let if_none = format!("No payment can be refunded now. Not yet swept or timed out: {waiting}.");
    let mut report = Report::list("refunds", lines, &if_none);
    (report.json["waiting"], report.json["not_refunded"]) = (json!(waiting), json!(failed));
    Ok(report)
}

pub(super) fn parse_range(text: &str) -> anyhow::Result<Range<u32>> {
    let ends = text.split_once("..");
    let range = ends.and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    let range = range.context("give two whole numbers, such as 0..10000")?;
    ensure!(!range.is_empty(), "the range is empty: it stops before its second number");
    ensure!(
        range.end <= Customers::INDEX_END,
        "a descriptor's keys end at {}",
        Customers::INDEX_END
    );
    Ok(range)
}
