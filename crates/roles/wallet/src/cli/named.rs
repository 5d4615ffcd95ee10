//! The payments that were given an `--id`.

use std::collections::BTreeMap;

use anyhow::Context;
use bitcoin::{Txid, hashes::sha256};
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};

use super::Report;

/// A payment that was given an `--id`. It is kept for good.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Named {
    /// The command, less whatever may differ between its runs.
    pub(super) order: String,
    /// What it printed once the payment was made.
    pub(super) result: Option<Report>,
    /// Its `Versions::id`, if an earlier release made it on Keelchain, where it can fail after the
    /// result was printed.
    pub(super) txid: Option<Txid>,
    /// Whether Quay has shown its key as paid. Payments by b1c5baa3 have no key.
    #[serde(default)]
    pub(super) is_keyed_on_quay: bool,
    /// What the user was told, once it had failed for good.
    pub(super) failure: Option<String>,
}

/// Each by its id's hash. Every command reads and saves them all, and needs one or none, so they
/// stay as the file's text until they are asked for.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct NamedPayments(BTreeMap<sha256::Hash, Box<RawValue>>);

impl NamedPayments {
    pub(super) fn has(&self, id: sha256::Hash) -> bool {
        self.0.contains_key(&id)
    }

    pub(super) fn get(&self, id: sha256::Hash) -> anyhow::Result<Option<Named>> {
        let named = self.0.get(&id).map(|text| serde_json::from_str(text.get()));
        named.transpose().context("the wallet's record of that --id is damaged")
    }

    pub(super) fn set(&mut self, id: sha256::Hash, named: &Named) {
        self.0.insert(id, text_of(named));
    }

    /// Notes that Quay has paid the key of `id`. A record that is damaged stays as it is.
    pub(super) fn note_keyed(&mut self, id: Option<sha256::Hash>) {
        if let Some(id) = id
            && let Ok(Some(named)) = self.get(id)
        {
            self.set(id, &Named { is_keyed_on_quay: true, ..named });
        }
    }

    /// Keeps a payment's `failure` for its `--id`, which outlasts the payment in the file.
    pub(super) fn note_failure(&mut self, txid: Txid, failure: &str) {
        for text in self.0.values_mut() {
            if let Ok(named) = serde_json::from_str::<Named>(text.get())
                && named.txid == Some(txid)
            {
                *text = text_of(&Named { failure: Some(failure.into()), ..named });
            }
        }
    }
}

fn text_of(named: &Named) -> Box<RawValue> {
    to_raw_value(named).expect("its maps have only text for keys")
}

#[cfg(test)]
mod tests {
    use bitcoin::hashes::Hash;

    use super::*;

    #[test]
    fn the_names_in_a_released_wallet_file_are_read() {
        let id = sha256::Hash::hash(b"rent");
        let named =
            r#"{"order":"send 1","result":{"text":"Sent.","json":{}},"txid":null,"failure":null}"#;
        let all: NamedPayments = serde_json::from_str(&format!(r#"{{"{id}":{named}}}"#)).unwrap();
        assert_eq!(all.get(id).unwrap().unwrap().result.unwrap().text, "Sent.");
    }

    #[test]
    fn a_damaged_record_is_kept_and_never_counts_as_an_unused_id() {
        let id = sha256::Hash::hash(b"invoice 7");
        let text = format!(r#"{{"{id}":{{"ordex":"send 1"}}}}"#);
        let mut all: NamedPayments = serde_json::from_str(&text).unwrap();
        all.note_failure(Txid::all_zeros(), "It was cancelled.");
        assert!(all.get(id).is_err());
        assert_eq!(serde_json::to_string(&all).unwrap(), text);
    }
}
