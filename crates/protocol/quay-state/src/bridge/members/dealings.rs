//! What members send to make the deposit keys, and the operators' key as Quay holds it.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::XOnlyPublicKey;
use params::KeelHeight;
use serde::{Deserialize, Serialize};
use signing::{Signature, shared::EncryptedSecret};
use tx_graph::OperatorId;

use crate::Digest;

/// A member's part in making the deposit keys.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's comment describes its fields")]
pub enum DepositKeyAction {
    /// A sequencer: it shares `key` with the sequencer whose own key is `partner`.
    PostPairKey { partner: XOnlyPublicKey, key: XOnlyPublicKey },
    /// The operator whose turn it is: an operators' key for the newest roster.
    Deal(Dealing),
    /// An operator: it has the secret of `key`, which was dealt to the operators with this digest.
    Acknowledge { operators: Digest, key: XOnlyPublicKey },
}

/// An operators' key, with its secret for each seated operator.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dealing {
    /// The public key.
    pub key: XOnlyPublicKey,
    /// The dealer's [`Statement::Deal`](super::Statement::Deal).
    pub signature: Signature,
    /// Each seated operator's copy of the secret.
    pub copies: BTreeMap<OperatorId, EncryptedSecret>,
}

/// The dealing that Quay holds for one set of operators.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DealtKey {
    /// Who dealt it.
    pub dealer: OperatorId,
    /// What was dealt.
    pub dealing: Dealing,
    /// The Keelchain height at which it was dealt.
    pub dealt: KeelHeight,
    /// The operators that have acknowledged it. No other is asked to sign with it.
    pub holders: BTreeSet<OperatorId>,
    /// Over two thirds of the operators that were not retired when it was dealt. It is fixed then,
    /// so that a retired seat's return can't undo a key that addresses have.
    pub holders_needed: usize,
}

impl DealtKey {
    /// Whether enough operators hold it. It is then never replaced.
    pub fn is_accepted(&self) -> bool {
        self.holders.len() >= self.holders_needed
    }
}
