//! What a command prints: words for a person, or the same as JSON.

use bip39::Mnemonic;
use quay_state::AccountAddress;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::needs::Needs;
use crate::Keys;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Report {
    pub(super) text: String,
    pub(super) json: Value,
}

impl Report {
    pub(super) fn identity(account: AccountAddress, keys: &Keys) -> Self {
        let address = keys.address();
        Self {
            text: format!("Quay account:       {account}\nKeelchain address:  {address}"),
            json: json!({ "account": account, "keelchain_address": address }),
        }
    }

    pub(super) fn with_mnemonic(mut self, mnemonic: &Mnemonic, needs: Needs) -> Self {
        self.text += "\n\nWrite these words down. ";
        self.text += match (needs.account, needs.signer) {
            (false, false) => "They alone restore the wallet and its refunds:\n",
            (true, false) => "With the account they restore the wallet and its refunds:\n",
            (false, true) => {
                "With the descriptor they restore the wallet. Refunds need its signer too:\n"
            }
            (true, true) => {
                "With the account and the descriptor they restore the wallet. Refunds need its signer too:\n"
            }
        };
        self.text += &format!("\n  {mnemonic}");
        self.json["mnemonic"] = mnemonic.to_string().into();
        self
    }

    pub(super) fn print(&self, as_json: bool) {
        println!("{}", if as_json { self.json.to_string() } else { self.text.clone() });
    }

    /// A list under `name`, a line for each entry, or `if_empty`.
    pub(super) fn list(name: &str, entries: Vec<Report>, if_empty: &str) -> Self {
        let (lines, values): (Vec<_>, Vec<_>) =
            entries.into_iter().map(|it| (it.text, it.json)).unzip();
        let text = if lines.is_empty() { if_empty.into() } else { lines.join("\n") };
        Self { text, json: json!({ name: values }) }
    }
}
