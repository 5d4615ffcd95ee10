//! How a paying command ends: what it prints, what its exit status says, and what it leaves for a retry.

use std::path::{Path, PathBuf};

use node_runtime::Repeats;
use serde_json::json;

use super::{Report, Session, file::resolved};

/// A payment was made, and has not arrived, or has ended in a way that no node shows.
#[derive(Debug, thiserror::Error)]
#[error(
    "{}\nThe coins have not arrived, or no node shows that they have. Running this again makes no \
     new payment: that takes one more --again, or a new --id",
    .0.text
)]
pub(super) struct Undelivered(pub(super) Report);

fn notes_folder(wallet: &Path) -> PathBuf {
    resolved(wallet).with_added_extension("paid")
}

impl Session {
    /// What earlier runs of this command have left. `order` is the same at each of them.
    pub(super) fn repeats_of(&self, order: &str) -> Repeats {
        let order = format!("{} {order}", self.bridge.quay.network().id);
        Repeats::of(notes_folder(&self.path), &order, self.asked.again)
    }

    /// As [`Session::confirm`], for a new payment.
    pub(super) fn confirm_new(&self, payment: &str) -> anyhow::Result<()> {
        if let Some(repeats) = &self.repeats {
            check_is_meant(repeats, self.asks_first)?;
        }
        self.confirm(payment)
    }

    /// Prints the result, and only then forgets the payment and exits. One that has not arrived fails the command
    /// and is kept, since a retry must not make another while it can still arrive.
    pub(super) fn end(mut self, mut report: Report, as_json: bool) -> anyhow::Result<()> {
        if self.is_resumed {
            report.json["resumed"] = true.into();
        }
        if !self.warnings.is_empty() {
            report.json["warnings"] = json!(self.warnings);
        }
        if self.is_undelivered {
            let began_ms = self.began_ms;
            let mut records = self.memory().unreported.iter_mut();
            if let Some(record) = records.find(|record| Some(record.began_ms) == began_ms) {
                record.is_given_up = true;
            }
            self.save()?;
            return Err(Undelivered(report).into());
        }
        report.print(as_json);
        let Some(repeats) = self.repeats.take() else { return self.finish(report) };
        repeats.note(&report.text)?;
        self.finish(report)?;
        self.exit(repeats)
    }
}

/// Fails if this run may be a retry. A person who is about to be asked is told instead.
pub(super) fn check_is_meant(repeats: &Repeats, asks_first: bool) -> anyhow::Result<()> {
    if !asks_first {
        return repeats.check();
    }
    if let Some(earlier) = repeats.find()? {
        eprintln!("Warning: the same command has paid already. It printed:\n{}", earlier.result);
    }
    Ok(())
}
