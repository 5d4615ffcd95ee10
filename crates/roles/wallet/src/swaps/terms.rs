//! What a swap's lock says of its Keelchain half, in its memo. No I/O.

use std::fmt;

use anyhow::{Context, ensure};
use bitcoin::{Amount, OutPoint, XOnlyPublicKey};
use quay_state::{Lock, LockState, Timeout};
use serde::{Deserialize, Serialize};

/// The funder has this long to get its funding mined.
pub const FUNDING_BLOCKS: u32 = 36;
/// From the last block in which the funding may become deep enough, any copy of the claimer's wallet
/// claims for this long, whatever it remembers. So a claimer can come back from five hours away, show
/// its secret, and lose both its claim and its disk in the [`CLAIM_BLOCKS`] that follow.
pub const COMEBACK_BLOCKS: u32 = 72;
/// The claimer first shows its secret only while this many blocks are left before the refund, so that
/// its claim is mined first, through a reorg and a rise in fees.
pub const CLAIM_BLOCKS: u32 = 36;
/// From the refund's height until the lock's timeout. A claim stays valid until the refund is mined,
/// so the funder must have either its coins or the secret by the end of these.
pub const UNLOCK_BLOCKS: u32 = 144;
/// The usual depth. It survives a reorg of three blocks.
pub const CONFIRMATIONS: u32 = 4;
/// The deepest that a claimer may want the funding to be.
pub const CONFIRMATIONS_MAX: u32 = 12;
/// The least for either half. A claim can still pay 30 times the normal rate from half of it.
pub const SWAP_MIN: Amount = Amount::from_sat(100_000);

/// A funder takes no swap that leaves it fewer blocks to be mined in.
const FUNDING_BLOCKS_MIN: u32 = 12;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Terms {
    /// What the funder pays on Keelchain.
    pub amount: Amount,
    pub refund_height: u32,
    /// How deep the funding must be before the claimer shows its secret.
    pub confirmations: u32,
    pub claim_key: XOnlyPublicKey,
    pub refund_key: XOnlyPublicKey,
    /// A coin of the funder's that the funding must spend. So no lock is funded twice, the claimer finds
    /// the funding by it, and spending it elsewhere cancels every version that was ever signed.
    pub coin: OutPoint,
    /// With the claimer's key and the other terms, it gives the secret.
    pub salt: u64,
}

/// What the secret is derived from: the salt, the amount, the refund's height, the confirmations and the
/// coin. So a wallet that has only its words takes no funding with its hash and other terms for its own.
pub(super) type Binding = (u64, Amount, u32, u32, OutPoint);

/// Hexadecimal keys would leave no room, so the memo has the terms' bytes in base64.
const PREFIX: &str = "swap1:";

impl fmt::Display for Terms {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes = quay_state::codec::encode(self);
        write!(out, "{PREFIX}{}", base64::display::Base64Display::new(&bytes, &BASE64))
    }
}

const BASE64: base64::engine::GeneralPurpose = base64::engine::general_purpose::STANDARD;

impl Terms {
    pub fn of(lock: &Lock) -> Option<Self> {
        let bytes = base64::Engine::decode(&BASE64, lock.terms.memo.strip_prefix(PREFIX)?).ok()?;
        quay_state::codec::decode(&bytes).ok()
    }

    pub fn binding(&self) -> Binding {
        (self.salt, self.amount, self.refund_height, self.confirmations, self.coin)
    }

    /// The refund's height for a swap that begins at `tip`.
    pub fn refund_height_from(tip: u32, confirmations: u32) -> u32 {
        tip + FUNDING_BLOCKS + confirmations + COMEBACK_BLOCKS + CLAIM_BLOCKS
    }

    /// The terms of a lock that is safe to fund at `tip`, with `refund_key`. Its amounts are the caller's to check.
    pub fn to_fund(lock: &Lock, refund_key: XOnlyPublicKey, tip: u32) -> anyhow::Result<Self> {
        let terms = Self::ever_fundable(lock, refund_key)?;
        ensure!(lock.state == LockState::Open, "the lock is not open");
        let usual = Self::refund_height_from(tip, terms.confirmations);
        let heights = usual - (FUNDING_BLOCKS - FUNDING_BLOCKS_MIN)..=usual + FUNDING_BLOCKS_MIN;
        ensure!(
            heights.contains(&terms.refund_height),
            "the swap's refund is too soon or too late"
        );
        Ok(terms)
    }

    /// The terms of a lock that [`Terms::to_fund`] may have passed at some time.
    pub fn ever_fundable(lock: &Lock, refund_key: XOnlyPublicKey) -> anyhow::Result<Self> {
        let terms = Self::of(lock).context("the lock is no swap's")?;
        ensure!(terms.refund_key == refund_key, "the swap would be refunded to another key");
        ensure!(
            terms.amount.min(lock.terms.amount) >= SWAP_MIN,
            "a swap must be of {} or more",
            crate::coins(SWAP_MIN)
        );
        ensure!(
            (1..=CONFIRMATIONS_MAX).contains(&terms.confirmations),
            "a swap waits for 1 to {CONFIRMATIONS_MAX} confirmations"
        );
        let is_late_enough = matches!(lock.terms.timeout,
            Timeout::KeelchainHeight(height) if height.0.saturating_sub(terms.refund_height) >= UNLOCK_BLOCKS);
        ensure!(is_late_enough, "the lock must last {UNLOCK_BLOCKS} blocks past the swap's refund");
        Ok(terms)
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::{Txid, hashes::Hash};
    use params::KeelHeight;
    use quay_state::{AccountId, Digest, Expiry, LockTerms, MAX_MEMO_BYTES};

    use super::*;
    use crate::Keys;

    #[test]
    fn a_funder_takes_only_a_lock_that_outlasts_its_refund() {
        let [own, other] =
            [0; 2].map(|_| Keys::from_mnemonic(&Keys::new_mnemonic()).descriptor.key());
        let (tip, coin) = (900_000, OutPoint::new(Txid::hash(b"coin"), u32::MAX));
        let refund_height = Terms::refund_height_from(tip, 4);
        let (amount, claim_key, refund_key, salt) = (Amount::MAX_MONEY, other, own, u64::MAX);
        let good =
            Terms { amount, refund_height, confirmations: 4, claim_key, refund_key, coin, salt };
        let at = |height| Timeout::KeelchainHeight(KeelHeight(height));
        let check = |terms: &Terms, timeout, state| {
            let (to, hash, memo) = (AccountId([1; 32]), Digest([2; 32]), terms.to_string());
            assert!(memo.len() <= MAX_MEMO_BYTES);
            let terms = LockTerms { to, amount, hash, timeout, memo };
            Terms::to_fund(&Lock { payer: to, terms, is_inherited: false, state }, own, tip).ok()
        };
        let (timeout, open) = (at(refund_height + UNLOCK_BLOCKS), LockState::Open);
        assert_eq!(check(&good, timeout, open), Some(good.clone()));
        assert_eq!(check(&good, at(refund_height + UNLOCK_BLOCKS - 1), open), None);
        assert_eq!(check(&good, Timeout::TimeS(Expiry::LATEST), open), None);
        assert_eq!(check(&good, timeout, LockState::Returned { declined: true, time_ms: 0 }), None);
        for bad in [
            Terms { refund_key: other, ..good.clone() },
            Terms { refund_height: tip + CLAIM_BLOCKS, ..good.clone() },
            Terms { refund_height: u32::MAX, ..good.clone() },
            Terms { confirmations: 0, ..good.clone() },
            Terms { amount: Amount::ONE_SAT, ..good.clone() },
        ] {
            assert_eq!(check(&bad, at(u32::MAX), open), None, "{bad:?}");
        }
    }
}
