//! What came of a request that reached a block.

use bitcoin::Amount;
use params::coins;
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, CommitteeRefusal, InvoiceRefusal, Leg, LockRefusal, PolicyRefusal,
    bridge::{BridgeEvent, BridgeRefusal},
};

/// A request's one and final result. Either way its fee is paid and its nonce spent.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The action took effect.
    Accepted {
        /// The number of what it created, if it created something.
        number: Option<u64>,
    },
    /// The action changed nothing.
    Refused(Refusal),
}

impl Outcome {
    /// Whether the action took effect.
    pub fn is_accepted(&self) -> bool {
        matches!(self, Self::Accepted { .. })
    }
}

/// Why an action in a block changed nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    /// The account holds too little.
    #[error("needs {}, but has {} after the fee", coins(*amount), coins(*balance))]
    Overdraft {
        /// What the account held once the fee was paid.
        balance: Amount,
        /// What the action needed.
        amount: Amount,
    },
    /// The bridge's rules forbid it.
    #[error(transparent)]
    Bridge(#[from] BridgeRefusal),
    /// The rules for replacing a sequencer forbid it.
    #[error(transparent)]
    Committee(#[from] CommitteeRefusal),
    /// The account can't have that policy.
    #[error(transparent)]
    Policy(#[from] PolicyRefusal),
    /// The hot key has spent too much in the last 24 hours.
    #[error("needs {}, but the hot key has {} left of its daily limit", coins(*amount), coins(*left))]
    OverLimit {
        /// What was left once the fee was paid.
        left: Amount,
        /// What the action needed.
        amount: Amount,
    },
    /// The invoice that it names can't be paid or closed so.
    #[error(transparent)]
    Invoice(#[from] InvoiceRefusal),
    /// The rules for locks forbid it.
    #[error(transparent)]
    Lock(#[from] LockRefusal),
    /// One of its payments can't pay the invoice that it names.
    #[error("in payment {} {why}", u32::from(*place) + 1)]
    Payment {
        /// Which, from 0.
        place: u16,
        /// Why not.
        why: InvoiceRefusal,
    },
    /// Its payees' rows have more runs of nonces than one block may write.
    #[error("pays accounts whose rows are too large to write together: split it")]
    PayeesTooLarge,
}

/// Something that a block did, for those who follow the chain. Events are not stored or hashed:
/// executing the block again gives the same ones.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// Coins moved between accounts.
    Transferred {
        /// The sender.
        from: AccountId,
        /// The receiver.
        to: AccountId,
        /// What the receiver got.
        amount: Amount,
    },
    /// Something that the bridge did.
    Bridge(BridgeEvent),
    /// Coins moved for a request that pays many, or for a lock.
    Leg(Leg),
}
