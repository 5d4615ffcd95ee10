//! A taker's order: getting a maker's price, and beginning the swap once however often it is asked.

use anyhow::{Context, ensure};
use bitcoin::{Amount, OutPoint, secp256k1::rand};
use quay_state::{Digest, Lock, LockId};
use serde::{Deserialize, Serialize};

use super::{Deal, Direction, MakerClient, Swapper, deciding::LockSight, swap::Swap, terms::Terms};
use crate::{Error, coins};

/// A maker's funding costs under half of this at the normal rate.
const FEE_ALLOWANCE: Amount = Amount::from_sat(10_000);

/// What a taker wants.
#[derive(Debug, Clone, Copy)]
pub struct Order {
    /// What it pays.
    pub amount: Amount,
    /// The most that the maker may keep. By default that is 1% of the amount, and 10,000 units.
    pub fee_max: Option<Amount>,
    /// For a swap out: how deep the maker's funding must be. A swap in has none, since the maker chooses.
    pub confirmations: Option<u32>,
}

/// A swap that has begun. Rounds do the rest.
#[derive(Debug)]
pub struct Taken {
    /// Its lock.
    pub lock: LockId,
    /// Whether an earlier call began it.
    pub is_resumed: bool,
    /// Why the maker may not fund a swap out. Its lock then returns by itself.
    pub refusal: Option<anyhow::Error>,
}

/// The maker would keep this much, which is over the order's limit.
#[derive(Debug, thiserror::Error)]
#[error("nothing was sent: the maker asks {}", coins(*.0))]
pub struct TooDear(pub Amount);

/// How far an order has got.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Begun {
    /// It may have made a lock in this slot. Each of its tries there has this salt.
    Slot { slot: u64, salt: u64 },
    /// It may have agreed to fund this lock, with this coin.
    Lock(LockId, OutPoint),
}

type Agree<'a> = &'a (dyn Fn(&Deal) -> anyhow::Result<()> + Sync);

fn note_name(order: Digest) -> String {
    format!("order-{order}")
}

/// Whether the lock in an order's slot is that order's swap. Another order may have filled the slot, and a
/// lock that has returned has swapped nothing.
fn is_swap_of(lock: &Lock, salt: u64) -> bool {
    Terms::of(lock).is_some_and(|terms| terms.salt == salt)
        && LockSight::of(Some(lock)) != LockSight::Returned
}

impl Order {
    /// Which way the taker's coins go.
    pub fn direction(&self) -> Direction {
        if self.confirmations.is_some() { Direction::Out } else { Direction::In }
    }

    fn check_price(&self, receives: Amount) -> Result<(), TooDear> {
        let fee = self.amount.checked_sub(receives).unwrap_or_default();
        let most = self.fee_max.unwrap_or(self.amount / 100 + FEE_ALLOWANCE);
        (fee <= most).then_some(()).ok_or(TooDear(fee))
    }
}

impl Swapper {
    /// Begins a swap with a maker, if `agree` passes its price. Until [`Swapper::forget_order`], a call
    /// with the same `name` goes on with the swap that an earlier one began.
    #[tasks::boxed]
    pub async fn take(
        &mut self,
        name: Digest,
        (maker, order): (&MakerClient, Order),
        agree: &(dyn Fn(&Deal) -> anyhow::Result<()> + Sync),
    ) -> anyhow::Result<Taken> {
        let note = note_name(name);
        let Some(confirmations) = order.confirmations else {
            let (lock, is_resumed) = self.take_in(&note, (maker, order), agree).await?;
            return Ok(Taken { lock, is_resumed, refusal: None });
        };
        self.bridge.quay.refresh().await.context("can't reach Quay")?;
        let slot = self.find_locks().await?;
        let (earlier, salt) = match self.notes.read(&note)? {
            Some(Begun::Slot { slot: tried, salt }) if tried == slot => (None, salt),
            Some(Begun::Slot { slot, salt }) => (self.resume(slot, salt).await?, rand::random()),
            _ => (None, rand::random()),
        };
        let lock = match earlier {
            Some(lock) => lock,
            None => {
                let quote = maker.quote(Direction::Out, order.amount).await?;
                order.check_price(quote.receives)?;
                let deal = Deal {
                    quay_amount: order.amount,
                    keelchain_amount: quote.receives,
                    confirmations,
                    account: quote.account,
                    refund_key: quote.key,
                    coin: quote.coin.context("the maker names no coin")?,
                };
                agree(&deal)?;
                self.notes.save(&note, &Begun::Slot { slot, salt })?;
                self.lock_with(deal, salt).await?
            }
        };
        Ok(Taken { lock, is_resumed: earlier.is_some(), refusal: maker.fund(lock).await.err() })
    }

    /// Lets the next order with this name begin another swap.
    pub fn forget_order(&self, name: Digest) {
        self.notes.remove(&note_name(name));
    }

    /// Takes up the lock that an earlier try at a swap out has made, even if its swap has since been made.
    async fn resume(&mut self, slot: u64, salt: u64) -> anyhow::Result<Option<LockId>> {
        let Some(&Some(id)) = self.locks_in_slots(slot, 1).await?.first() else { return Ok(None) };
        let row = self.bridge.read_locks(&[id]).await?.pop().flatten();
        let Some(lock) = row.filter(|lock| is_swap_of(lock, salt)) else { return Ok(None) };
        self.take_up(Swap::to_claim(id, &lock, self.keys.keypair()?));
        Ok(Some(id))
    }

    /// Also says whether an earlier call began it.
    async fn take_in(
        &mut self,
        note: &str,
        (maker, order): (&MakerClient, Order),
        agree: Agree<'_>,
    ) -> anyhow::Result<(LockId, bool)> {
        if let Some(Begun::Lock(lock, coin)) = self.notes.read(note)? {
            // A swap is noted before it is funded, so only one that has ended can be missing.
            if !self.has_with(lock, coin) {
                self.find_fundings()
                    .await
                    .context("can't search Keelchain for the swap that this began")?;
            }
            if self.has_with(lock, coin) {
                return Ok((lock, true));
            }
        }
        let free = self.free_coins().await?;
        let held: Amount = free.iter().map(|coin| coin.value).sum();
        ensure!(held > order.amount, Error::TooFewCoins { held, needed: order.amount });
        let usable = self.able_to_fund(free, order.amount).await?;
        let coin = usable
            .first()
            .context("nothing was sent: no coin is enough alone, so wait until one is buried")?;
        let quote = maker.quote(Direction::In, order.amount).await?;
        order.check_price(quote.receives)?;
        let deal = Deal {
            quay_amount: quote.receives,
            keelchain_amount: order.amount,
            confirmations: quote.confirmations,
            account: self.signer.id(),
            refund_key: self.key(),
            coin: coin.outpoint,
        };
        agree(&deal)?;
        let lock = maker.lock(&deal).await?;
        self.notes.save(note, &Begun::Lock(lock, deal.coin))?;
        let check = |made: &Deal| {
            ensure!(*made == deal, "the maker's lock is not what it quoted");
            Ok(())
        };
        self.accept(lock, &check).await.context("nothing was sent")?;
        // The coin was free, so no earlier swap has it.
        ensure!(
            self.has_with(lock, deal.coin),
            "nothing was sent: the maker named an earlier swap"
        );
        Ok((lock, false))
    }
}

#[cfg(test)]
mod tests {
    use quay_state::{AccountId, Expiry, LockState, LockTerms, Secret, Timeout};

    use super::*;
    use crate::Keys;

    #[test]
    fn an_order_knows_its_lock_from_one_of_the_same_amount_and_after_its_swap_is_made() {
        let key = Keys::from_mnemonic(&Keys::new_mnemonic()).descriptor.key();
        let (amount, to, secret) = (Amount::ONE_BTC, AccountId([1; 32]), Secret([2; 32]));
        let terms = Terms {
            amount,
            refund_height: 1_000,
            confirmations: 4,
            claim_key: key,
            refund_key: key,
            coin: OutPoint::null(),
            salt: 7,
        };
        let (timeout, memo) = (Timeout::TimeS(Expiry::LATEST), terms.to_string());
        let terms = LockTerms { to, amount, hash: secret.hash(), timeout, memo };
        for (state, salt, is_own) in [
            (LockState::Open, 7, true),
            (LockState::Open, 8, false),
            (LockState::Unlocked { secret, time_ms: 0 }, 7, true),
            (LockState::Returned { declined: false, time_ms: 0 }, 7, false),
        ] {
            let lock = Lock { payer: to, terms: terms.clone(), is_inherited: false, state };
            assert_eq!(is_swap_of(&lock, salt), is_own, "{state:?} with salt {salt}");
        }
    }
}
