//! One side's view of one swap. No I/O.

use bitcoin::{Amount, OutPoint, ScriptBuf, TapNodeHash, XOnlyPublicKey, key::Keypair};
use quay_state::{Digest, Lock, LockId, Secret};
use serde::{Deserialize, Serialize};
use tx_graph::output::SwapOutput;

use super::terms::{Binding, Terms};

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
    pub salt: u64,
    pub claim: TapNodeHash,
    /// The [`marker_script`] of the claimer's key.
    pub claimers_marker: ScriptBuf,
    pub refund_key: XOnlyPublicKey,
    pub side: Side,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Side {
    Claimer {
        /// Whether the funder may know the secret. From then on only the claim keeps this side whole.
        /// False proves nothing, since a disk can be lost or old.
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

/// The secret of the swap that `keypair`'s wallet made with these terms.
pub(super) fn secret_of(keypair: &Keypair, binding: Binding) -> Secret {
    Secret(Digest::of("wallet/swap-secret", &(Digest(keypair.secret_bytes()), binding)).0)
}

/// Where a funding leaves dust for `key`'s wallet to find it by.
pub(super) fn marker_script(key: XOnlyPublicKey) -> ScriptBuf {
    SwapOutput::marker_script(key)
}

impl Swap {
    pub fn new(lock: LockId, hash: Digest, terms: &Terms, side: Side) -> Self {
        let Terms { amount, refund_height, confirmations, refund_key, coin, salt, claim_key } =
            *terms;
        let (claim, claimers_marker) =
            (SwapOutput::claim_node(claim_key, hash.0), marker_script(claim_key));
        Self {
            lock,
            amount,
            refund_height,
            confirmations,
            coin,
            salt,
            claim,
            claimers_marker,
            refund_key,
            side,
        }
    }

    /// The claimer's swap with these terms, whose `claim_key` is `keypair`'s.
    pub fn of_claimer(lock: LockId, terms: &Terms, keypair: &Keypair) -> Self {
        let hash = secret_of(keypair, terms.binding()).hash();
        Self::new(lock, hash, terms, Side::Claimer { has_shown: false })
    }

    /// Its secret, if `keypair` is the claimer's.
    pub fn secret(&self, keypair: &Keypair) -> Secret {
        secret_of(
            keypair,
            (self.salt, self.amount, self.refund_height, self.confirmations, self.coin),
        )
    }

    /// The swap of a lock that `keypair`'s wallet made.
    pub fn to_claim(id: LockId, lock: &Lock, keypair: &Keypair) -> Option<Self> {
        let terms = Terms::of(lock).filter(|it| it.claim_key == keypair.x_only_public_key().0)?;
        let swap = Self::of_claimer(id, &terms, keypair);
        (swap.secret(keypair).hash() == lock.terms.hash).then_some(swap)
    }

    /// False for one that a stranger may have made up.
    pub fn is_agreed(&self) -> bool {
        !matches!(self.side, Side::Funder { has_agreed: false, .. })
    }

    pub fn id(&self) -> SwapId {
        (self.lock, self.coin)
    }

    pub fn output(&self) -> SwapOutput {
        SwapOutput::new(self.claim, self.refund_key, self.refund_height)
    }
}
