//! Beginning a swap, as its claimer or as its funder.

use anyhow::{Context, bail, ensure};
use bitcoin::{Amount, OutPoint, XOnlyPublicKey, secp256k1::rand};
use params::KeelHeight;
use quay_state::{AccountId, Digest, LockId, LockTerms, Outcome, PaymentKey, Timeout};

use super::{
    CONFIRMATIONS_MAX, SWAP_MIN, Swapper, UNLOCK_BLOCKS,
    swap::{Side, Swap, secret_of},
    terms::Terms,
};
use crate::{
    coins,
    paying::{self, Outputs},
};

/// What a claimer and a funder have agreed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Deal {
    /// What the claimer pays on Quay.
    pub quay_amount: Amount,
    /// What the funder pays on Keelchain. The claim's fee comes out of it.
    pub keelchain_amount: Amount,
    /// How deep the claimer wants that to be.
    pub confirmations: u32,
    /// The funder's account.
    pub account: AccountId,
    /// The funder's [`Swapper::key`].
    pub refund_key: XOnlyPublicKey,
    /// One of the funder's [`Swapper::free_coins`].
    pub coin: OutPoint,
}

/// The payment key of an account's swap with this number. They are used in order, so a wallet finds all
/// of its locks, with proofs.
pub(super) fn slot_key(account: AccountId, slot: u64) -> PaymentKey {
    PaymentKey(Digest::of("wallet/swap-slot", &(account, slot)).0)
}

impl Swapper {
    /// The key with which this wallet claims and refunds.
    pub fn key(&self) -> XOnlyPublicKey {
        self.keys.descriptor.key()
    }

    /// The wallet's confirmed coins that no swap has, largest first.
    #[tasks::boxed]
    pub async fn free_coins(&self) -> anyhow::Result<Vec<tx_graph::Coin>> {
        let free = paying::holdings(&self.bridge.keelchain, &self.keys).await?.free;
        Ok(free
            .into_iter()
            .map(|own| own.coin)
            .filter(|coin| self.is_free(coin.outpoint))
            .collect())
    }

    /// Those of `free` that a funding of `amount` can begin with: each is enough alone, or else is buried.
    pub(super) async fn able_to_fund(
        &self,
        free: Vec<tx_graph::Coin>,
        amount: Amount,
    ) -> anyhow::Result<Vec<tx_graph::Coin>> {
        let (mut able, small): (Vec<_>, Vec<_>) =
            free.into_iter().partition(|it| it.value > amount);
        if able.is_empty() {
            let outpoints = Vec::from_iter(small.iter().map(|coin| coin.outpoint));
            let burial_blocks = self.bridge.settings().params.burial_blocks.into();
            for (coin, found) in
                small.into_iter().zip(self.bridge.keelchain.coins(&outpoints, false).await?)
            {
                able.extend(found.filter(|it| it.confirmations >= burial_blocks).map(|_| coin));
            }
        }
        Ok(able)
    }

    /// Locks coins on Quay, as the claimer, in the slot that [`Swapper::find_locks`] last gave. So of the
    /// tries between two of those calls, one lands at most.
    #[tasks::boxed]
    pub async fn lock(&mut self, deal: Deal) -> anyhow::Result<LockId> {
        self.lock_with(deal, rand::random()).await
    }

    /// Two slots must never share a `salt`, or one secret could unlock both.
    pub(super) async fn lock_with(&mut self, deal: Deal, salt: u64) -> anyhow::Result<LockId> {
        let Deal { quay_amount, keelchain_amount: amount, confirmations, refund_key, coin, .. } =
            deal;
        ensure!(
            amount.min(quay_amount) >= SWAP_MIN,
            "a swap must be of {} or more, after fees",
            coins(SWAP_MIN)
        );
        ensure!(
            (1..=CONFIRMATIONS_MAX).contains(&confirmations),
            "a swap waits for 1 to {CONFIRMATIONS_MAX} confirmations"
        );
        let tip = self.bridge.keelchain.tip().await?.height;
        let refund_height = Terms::refund_height_from(tip, confirmations);
        let terms = Terms {
            amount,
            refund_height,
            confirmations,
            claim_key: self.key(),
            refund_key,
            coin,
            salt,
        };
        let hash = secret_of(self.keys.keypair()?, terms.binding()).hash();
        let timeout = Timeout::KeelchainHeight(KeelHeight(refund_height + UNLOCK_BLOCKS));
        let lock = LockTerms {
            to: deal.account,
            amount: quay_amount,
            hash,
            timeout,
            memo: terms.to_string(),
        };
        let key = slot_key(self.signer.id(), self.next_slot);
        let (id, answer) = self.bridge.quay.lock(&self.signer, key, lock).await;
        if let Outcome::Refused(why) = answer?.value {
            bail!("the lock {why}");
        }
        self.next_slot += 1;
        self.keep(Swap::new(id, hash, &terms, Side::Claimer { has_shown: false }))?;
        Ok(id)
    }

    /// Agrees to fund a lock, if that is safe and `check` passes its deal. The next round sends the funding.
    #[tasks::boxed]
    pub async fn accept(
        &mut self,
        id: LockId,
        check: &(dyn Fn(&Deal) -> anyhow::Result<()> + Sync),
    ) -> anyhow::Result<()> {
        let is_taken = |swap: &Swap| {
            swap.lock == id && matches!(swap.side, Side::Funder { has_agreed: true, .. })
        };
        if self.swaps.values().any(is_taken) {
            return Ok(());
        }
        self.bridge.quay.refresh().await?;
        let lock = self.bridge.quay.read_lock(id).await?.value.context("Quay has no such lock")?;
        ensure!(lock.terms.to == self.signer.id(), "the lock is for another account");
        let keelchain = &self.bridge.keelchain;
        let terms = Terms::to_fund(&lock, self.key(), keelchain.tip().await?.height)?;
        let Terms { amount: keelchain_amount, confirmations, refund_key, coin, .. } = terms;
        let (quay_amount, account) = (lock.terms.amount, lock.terms.to);
        check(&Deal { quay_amount, keelchain_amount, confirmations, account, refund_key, coin })?;
        let is_unspent = keelchain.coin(coin, true).await?.is_some();
        ensure!(is_unspent && self.is_free(coin), "the swap's coin is in use");
        let swap =
            Swap::new(id, lock.terms.hash, &terms, Side::Funder { has_agreed: true, secret: None });
        let fee_rate = paying::fee_rate(keelchain).await?;
        self.draft(coin, Outputs::Exactly(&swap.funding_outputs()), fee_rate, None).await?;
        self.keep(swap)
    }
}
