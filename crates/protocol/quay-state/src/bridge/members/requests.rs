//! The requests that an operator, or a candidate, can make about its seat.

use bitcoin::{Amount, XOnlyPublicKey, secp256k1::schnorr::Signature};
use serde::{Deserialize, Serialize};

use crate::{AccountId, AccountKey, Digest};

/// A key that asks for a seat.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Newcomer {
    /// Its Keelchain key.
    pub key: XOnlyPublicKey,
    /// Its account on Quay.
    pub account: AccountId,
    /// The key's [`super::Statement::Account`], or a rotated-to key's
    /// [`super::Statement::Succeed`].
    pub proof: Signature,
    /// Where the other members reach it.
    pub url: String,
}

impl Newcomer {
    /// The account's signature, agreeing to be paired with this key. A rotated-to key sends no
    /// request of its own, and an account can hold only one seat ever, so a cheat could otherwise
    /// use up a stranger's account.
    pub fn acceptance(&self, account: &AccountKey) -> crate::Signature {
        account.sign_digest(self.offer())
    }

    pub(super) fn offer(&self) -> Digest {
        Digest::of("bridge/heir", &self.key)
    }
}

/// A request about a seat.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's comment describes its fields")]
pub enum SeatAction {
    /// A sitting operator: its [`super::Statement::Admit`] of `key`.
    Admit { key: XOnlyPublicKey, consent: Signature },
    /// The newcomer, with enough consents: take a seat, and the bond from this account.
    Join(Newcomer),
    /// A sitting operator: its [`super::Statement::Leave`].
    Leave(Signature),
    /// A sitting operator: its [`super::Statement::Rotate`] to `rotated_to`, and the rotated-to
    /// key's [`Newcomer::acceptance`]. While new keys rest, this only keeps the seat for that key, and
    /// its outcome has no number. Ask again after the rest.
    Rotate {
        #[serde(rename = "heir")]
        rotated_to: Box<Newcomer>,
        signature: Signature,
        acceptance: crate::Signature,
    },
    /// A sitting operator: move this much from its account into its bond.
    Bond(Amount),
    /// An operator: the other members reach it here from now on.
    Announce(String),
    /// A sitting operator: its [`super::Statement::Retire`] of an operator that has been away for weeks.
    Retire { operator: tx_graph::OperatorId, signature: Signature },
}
