//! A network's constants.

use bitcoin::Amount;
use serde::{Deserialize, Serialize};

use crate::{AccountId, Action, Request, request::LOCK_FEES};

/// The constants of one network, and its sitting sequencers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rules {
    /// Each sequencer's ed25519 key. It signs votes, and its account collects fees.
    pub sequencers: Vec<AccountId>,
    /// How long one sequencer leads.
    pub turn_ms: u64,
    /// The least fee for a transfer.
    pub fee: Amount,
    /// Whether its coins are play money. Only then do test keys and test controls work.
    pub devnet: bool,
}

impl Rules {
    /// The part of a request's fee that is burned: up to half of the least fee. A request can add
    /// an account or a gap in its nonces for good, so it must cost something even to a leader,
    /// which gets the rest of the fee back. One that can add more burns that for each row.
    pub fn burned_of(&self, request: &Request) -> Amount {
        let rows = match request.action.plain() {
            Action::PayMany { payments } => 1 + payments.len() as u64,
            Action::Lock(_) => LOCK_FEES,
            _ => 1,
        };
        request.fee.min(self.fee / 2 * rows)
    }
}
