//! The bridge's own scripts. Anyone can see them on Keelchain, and a payment to one is credited to nobody.

use std::fmt;

use bitcoin::Script;
use serde::{Deserialize, Serialize};

use crate::{Context, Covenant, EscapeKind};

/// What one of the bridge's own scripts is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BridgeScript {
    /// Lots, and escape outputs.
    Vault,
    /// The lanes' batons.
    Baton,
    /// An operator's receipts.
    Receipt,
    /// An operator's stake outputs, or Quay's.
    Stake,
    /// An output of a Claim or an Escape.
    Connector,
    /// The unspendable script that roster announcements pay.
    Announcement,
}

impl fmt::Display for BridgeScript {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::Vault => "the bridge's vault",
            Self::Baton => "the bridge's batons",
            Self::Receipt => "a bridge operator's receipts",
            Self::Stake => "the bridge's stake outputs",
            Self::Connector => "a connector of the bridge",
            Self::Announcement => "the bridge's roster announcements",
        })
    }
}

impl Context {
    /// The bridge's scripts that follow from this roster alone. Operators' wallets are not among them.
    pub fn bridge_scripts(&self) -> impl Iterator<Item = (&Script, BridgeScript)> {
        let of_escapes = EscapeKind::ALL.into_iter().flat_map(|kind| {
            let paths = self.escape_paths(kind);
            [
                (paths.escape_output.script_pubkey(), BridgeScript::Vault),
                (paths.stake_output.script_pubkey(), BridgeScript::Stake),
            ]
        });
        let of_operators = self.roster().operators.keys().flat_map(|id| self.operator(*id));
        let of_operators = of_operators.flat_map(|operator| {
            [
                (operator.receipt.script_pubkey(), BridgeScript::Receipt),
                (operator.stake_output.script_pubkey(), BridgeScript::Stake),
            ]
        });
        let baton = (self.baton().script_pubkey(), BridgeScript::Baton);
        self.covenant()
            .bridge_scripts()
            .into_iter()
            .chain([baton])
            .chain(of_escapes)
            .chain(of_operators)
    }
}

impl Covenant {
    /// The scripts that all lots of these signers share.
    pub fn bridge_scripts(&self) -> [(&Script, BridgeScript); 2] {
        [
            (self.lot().script_pubkey(), BridgeScript::Vault),
            (self.release_connector().script_pubkey(), BridgeScript::Connector),
        ]
    }
}
