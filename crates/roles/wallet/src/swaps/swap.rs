//! One side's view of one swap. No I/O.

use bitcoin::{Amount, OutPoint, TapNodeHash, XOnlyPublicKey, key::Keypair};
use quay_state::{Digest, Lock, LockId, Secret};
use serde::{Deserialize, Serialize};
use tx_graph::output::SwapOutput;

use super::terms::Terms;

/// Which way one side's coins go.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// It pays on Keelchain, and is paid on Quay.
    In,
    /// It pays on Quay, and is paid on Keelchain.
    Out,
}

/// The fields that [`Terms`] has too are as there.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Swap {
    pub lock: LockId,
    pub amount: Amount,
    pub refund_height: u32,
    pub confirmations: u32,
    pub coin: OutPoint,
    pub claim: TapNodeHash,
    pub refund_key: XOnlyPublicKey,
    pub side: Side,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Side {
    Claimer {
        salt: u64,
        /// Whether the funder may know the secret. From then on only the claim keeps this side whole.
        has_shown: bool,
    },
    Funder {
        /// False if this side may never have agreed to it: anyone can make a lock that names its coin.
        has_agreed: bool,
        /// Once it has seen a claim.
        secret: Option<Secret>,
    },
}

/// A swap's name. Anyone can post a marker that names a lock, so the lock alone won't do.
pub(super) type SwapId = (LockId, OutPoint);

/// The secret of the swap that `keypair`'s wallet made with this salt.
pub(super) fn secret_of(keypair: &Keypair, salt: u64) -> Secret {
    Secret(Digest::of("wallet/swap-secret", &(Digest(keypair.secret_bytes()), salt)).0)
}

impl Swap {
    pub fn new(lock: LockId, hash: Digest, terms: &Terms, side: Side) -> Self {
        let Terms { amount, refund_height, confirmations, refund_key, coin, .. } = *terms;
        let claim = SwapOutput::claim_node(terms.claim_key, hash.0);
        Self { lock, amount, refund_height, confirmations, coin, claim, refund_key, side }
    }

    /// The swap of a lock that `keypair`'s wallet made.
    pub fn to_claim(id: LockId, lock: &Lock, keypair: &Keypair) -> Option<Self> {
        let terms = Terms::of(lock)?;
        let is_own = terms.claim_key == keypair.x_only_public_key().0
            && secret_of(keypair, terms.salt).hash() == lock.terms.hash;
        let side = Side::Claimer { salt: terms.salt, has_shown: false };
        is_own.then(|| Self::new(id, lock.terms.hash, &terms, side))
    }

    pub fn id(&self) -> SwapId {
        (self.lock, self.coin)
    }

    pub fn output(&self) -> SwapOutput {
        SwapOutput::new(self.claim, self.refund_key, self.refund_height)
    }
}
