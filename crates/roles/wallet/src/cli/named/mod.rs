//! The payments that were given an `--id`.

mod older;
#[cfg(test)]
mod tests;

use std::path::{Path, PathBuf};

use anyhow::Context;
use bitcoin::{Txid, hashes::sha256};
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};

use self::older::{Older, Records};
use super::Report;

/// Every command reads and saves the wallet's file whole, so it holds no more settled records than this.
const RECENT_MAX: usize = 1_000;

/// A payment that was given an `--id`. It is kept for good.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Named {
    /// The command, less whatever may differ between its runs.
    pub(super) order: String,
    /// What it printed once the payment was made.
    pub(super) result: Option<Report>,
    /// Its `Versions::id`, if it is on Keelchain, where it can fail after that was printed.
    pub(super) txid: Option<Txid>,
    /// What the user was told, once it had failed for good.
    pub(super) failure: Option<String>,
}

/// One network's. `wallet` is always the path of the file that holds this.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NamedPayments {
    /// A record here takes the place of one in `older`.
    #[serde(default)]
    recent: Records,
    older: Option<Older>,
}

impl NamedPayments {
    pub(super) fn get(&self, wallet: &Path, id: sha256::Hash) -> anyhow::Result<Option<Named>> {
        let named = match (self.recent.get(&id), self.older) {
            (Some(text), _) => Some(serde_json::from_str(text.get())),
            (None, Some(older)) => older.get(wallet, id)?.map(|it| serde_json::from_slice(&it)),
            (None, None) => None,
        };
        named.transpose().context("the wallet's record of that --id is damaged")
    }

    pub(super) fn set(&mut self, id: sha256::Hash, named: &Named) {
        self.recent.insert(id, text_of(named));
    }

    /// Moves the records to a new database once they are many. Those of the `open` payments on
    /// Keelchain stay, since they can still fail. Returns the database that this replaces, which
    /// is needed until the wallet's file is saved.
    pub(super) fn make_room(
        &mut self,
        wallet: &Path,
        open: &[Txid],
    ) -> anyhow::Result<Option<PathBuf>> {
        let is_open = |text: &RawValue| {
            let named = serde_json::from_str::<Named>(text.get());
            named.is_ok_and(|it| it.txid.is_some_and(|txid| open.contains(&txid)))
        };
        let (kept, settled): (Records, Records) =
            self.recent.clone().into_iter().partition(|(_, text)| is_open(text));
        if settled.len() < RECENT_MAX {
            return Ok(None);
        }
        let newer = Older::after(self.older, wallet, &settled)?;
        self.recent = kept;
        Ok(self.older.replace(newer).map(|it| it.path(wallet)))
    }

    /// Keeps an open payment's `failure` for its `--id`, which outlasts the payment in the file.
    pub(super) fn note_failure(&mut self, txid: Txid, failure: &str) {
        for text in self.recent.values_mut() {
            if let Ok(named) = serde_json::from_str::<Named>(text.get())
                && named.txid == Some(txid)
            {
                let failure = Some(format!("{failure} To pay anew, use another --id."));
                *text = text_of(&Named { failure, ..named });
            }
        }
    }
}

fn text_of(named: &Named) -> Box<RawValue> {
    to_raw_value(named).expect("its maps have only text for keys")
}
