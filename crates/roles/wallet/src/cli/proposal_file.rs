//! A request on its way between an account's owners, and `sign`, which needs no network.

use std::{fs::File, io::Read, path::Path};

use anyhow::{Context, ensure};
use quay_state::{AccountKey, NetworkId, Request};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tempfile::NamedTempFile;

use super::{asking, file::folder_of, report::Report, wording::Wording};

/// More than the largest request takes as JSON, with every owner's signature.
const FILE_BYTES_MAX: u64 = 2 << 20;

/// The file's contents. `request` is as `POST /v1/requests` takes it.
#[derive(Serialize, Deserialize)]
pub(super) struct Proposal {
    pub(super) network: NetworkId,
    pub(super) devnet: bool,
    pub(super) request: Request,
}

impl Proposal {
    pub(super) fn read(path: &Path) -> anyhow::Result<Self> {
        let read = || {
            let text = node_runtime::text_of(File::open(path)?.take(FILE_BYTES_MAX + 1))?;
            ensure!(text.len() as u64 <= FILE_BYTES_MAX, "it is far longer than any");
            Ok(serde_json::from_str(&text)?)
        };
        read().with_context(|| {
            format!("can't read {} as a request that --unsigned wrote", path.display())
        })
    }

    /// An existing file is never replaced: it may be the only trace of a request that can still land.
    pub(super) fn create(&self, path: &Path) -> anyhow::Result<()> {
        ensure!(!path.exists(), "{} exists already; name another file", path.display());
        Ok(self.write_beside(path)?.persist_noclobber(path).map(drop)?)
    }

    fn write_beside(&self, path: &Path) -> anyhow::Result<NamedTempFile> {
        let file = NamedTempFile::new_in(folder_of(path));
        let file = file.with_context(|| format!("can't write {}", path.display()))?;
        std::fs::write(&file, serde_json::to_vec_pretty(self)?)?;
        file.as_file().sync_all()?;
        Ok(file)
    }

    /// It shows only what the signatures cover.
    pub(super) fn describe(&self) -> anyhow::Result<String> {
        let left_ms = self.request.expiry_s.time_ms().saturating_sub(quay_client::wall_clock_ms());
        Ok(format!(
            "Request {}\non the network {}\n{}\nBy this machine's clock it expires in {:.1} hours.",
            self.request.id(),
            self.network,
            Wording { is_devnet: self.devnet }.request(&self.request)?,
            left_ms as f64 / 3_600_000.0,
        ))
    }

    pub(super) fn report(&self, text: String) -> Report {
        let wording = Wording { is_devnet: self.devnet };
        let signers = Vec::from_iter(self.request.signatures().map(|it| wording.account(it.key)));
        let (request, expiry_s) = (self.request.id(), self.request.expiry_s);
        Report {
            text,
            json: json!({ "request": request, "expiry_s": expiry_s, "signers": signers }),
        }
    }
}

/// Adds `key`'s signature to the file.
pub(super) fn sign(path: &Path, key: &AccountKey, asks_first: bool) -> anyhow::Result<Report> {
    let mut proposal = Proposal::read(path)?;
    eprintln!("{}", proposal.describe()?);
    if asks_first {
        asking::confirm()?;
    }
    key.approve(proposal.network, &mut proposal.request);
    let count = proposal.request.signatures().count();
    ensure!(count <= quay_state::MAX_OWNERS, "it has as many signatures as a request can");
    proposal.write_beside(path)?.persist(path)?;
    Ok(proposal.report(format!(
        "Signed. Signatures in {}: {count}. With enough, give it to `ferry wallet submit`.",
        path.display()
    )))
}
