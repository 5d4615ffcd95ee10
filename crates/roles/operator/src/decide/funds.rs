//! Which coins are free for what.
//!
//! Quay bars an operator whose Payout's funding is spent by anything but a Payout. So coins come in
//! kinds, told apart by their value alone. *Float* funds Payouts. The *fee reserve* pays for all
//! else that a stranger could hold back and send later, such as a Bump. The *bump reserve*
//! (`emergency_reserve` in the code) pays where those coins are too small, even when withdrawals
//! have taken all of the float.

use std::collections::BTreeSet;

use bitcoin::{Amount, OutPoint};
use params::{DUST_VALUE, Params};
use quay_state::{
    State,
    bridge::{APPROVALS_MAX, BatchId, BridgeAction, Hold, LotStatus},
};
use tx_graph::{Coin, OperatorId};

use super::{
    Mempool, Observation, Spending, Wallet,
    merge_terms::Terms,
    observation::exposed_stakes,
    unseen::{self, Unseen},
};

/// What one more of the wallet's coins adds to a transaction.
pub(crate) const COIN_VBYTES: u64 = 58;
/// How many fee-reserve coins are made at once, when half as many are left.
pub(super) const FEE_RESERVE_COINS: usize = 8;
/// A bump-reserve coin holds this many full stakes: enough to get the Challenge of a full lot in at
/// over twice its own rate.
const STAKES_PER_EMERGENCY_COIN: u64 = 4;

/// A new fee-reserve coin, which pays for a full Release at 400 times the normal rate.
pub(super) fn fee_reserve_value(params: &Params) -> Amount {
    params.fee_coin_max() / 2
}

pub(crate) fn is_fee_reserve(params: &Params, coin: &Coin) -> bool {
    coin.value <= params.fee_coin_max()
}

/// What is paid at most for a Release or a bump when little depends on it.
pub(super) fn fee_reserve_spend_max(params: &Params) -> Amount {
    fee_reserve_value(params) / 2
}

/// What is paid at most to outbid a bribe against a transaction with no deadline: 0.09 coin.
pub(super) fn climb_spend_max(params: &Params) -> Amount {
    fee_reserve_value(params) * 9 / 5
}

/// What is paid at most to take a lot by a Take or a Redeem. Neither has a deadline, so it waits
/// out a higher floor.
pub(super) fn lot_spend_max(params: &Params, lot_value: Amount) -> Amount {
    (lot_value / 100).max(fee_reserve_spend_max(params))
}

/// The value of each coin of the bump reserve. The odd units make it a value that change is
/// unlikely to have.
pub(super) fn emergency_reserve_value(params: &Params) -> Amount {
    params.fee_ceiling(params.lot_max).max(fee_reserve_value(params)) * STAKES_PER_EMERGENCY_COIN
        + DUST_VALUE
}

pub(crate) fn is_float(params: &Params, coin: &Coin) -> bool {
    !is_fee_reserve(params, coin) && coin.value != emergency_reserve_value(params)
}

/// The wallet's coins during one step.
pub(super) struct Funds<'a> {
    operator: OperatorId,
    observation: &'a Observation<'a>,
    wallet: &'a Wallet,
    mempool: &'a Mempool,
    taken: BTreeSet<OutPoint>,
    /// Change that the wallet doesn't show yet. The operator's node can't take a spend of it, so it
    /// pays for nothing that has a deadline, but Payouts.
    unseen: Vec<Coin>,
}

impl<'a> Funds<'a> {
    pub(super) fn new(
        operator: OperatorId,
        observation: &'a Observation<'a>,
        (wallet, mempool): (&'a Wallet, &'a Mempool),
    ) -> Self {
        let (Unseen { spent, change }, taken) =
            (Unseen::of(operator, observation), BTreeSet::new());
        let mut funds = Self { operator, observation, wallet, mempool, taken, unseen: change };
        funds.take(&spent);
        observation.pending.iter().for_each(|action| funds.take(funding_of(action)));
        for (_, receipt) in observation.state.receipts_of(operator) {
            if let Some(Hold::Reserved(lot)) = receipt.hold
                && let Some(LotStatus::Reserved(held)) =
                    observation.state.lots.get(&lot).map(|it| &it.status)
            {
                held.releases.iter().for_each(|(_, release)| funds.take(&release.funding));
            }
        }
        for (_, held) in exposed_stakes(observation, operator) {
            held.releases.iter().for_each(|(_, release)| funds.take(&release.funding));
        }
        let spends = observation.state.receipt_spends_of(operator);
        spends.filter_map(Terms::of).for_each(|terms| funds.take(terms.funding));
        funds
    }

    /// Keeps these coins from any other use.
    pub(super) fn take(&mut self, coins: &[Coin]) {
        self.taken.extend(coins.iter().map(|coin| coin.outpoint));
    }

    /// Float and fee-reserve coins that are unspent, not taken in this step, and under no funding
    /// lock.
    pub(super) fn idle(&self) -> impl Iterator<Item = Coin> {
        let reserve = emergency_reserve_value(self.observation.state.params());
        self.for_fees(&[]).filter(move |coin| coin.value != reserve)
    }

    /// The idle coins, unseen change, and the float that lost a race. That stays locked until the
    /// winner is buried, but may fund another Payout at once.
    pub(super) fn uncommitted(&self) -> impl Iterator<Item = Coin> {
        let locks = &self.observation.state.funding_locks;
        self.idle().chain(
            self.to_cut().filter(|it| {
                locks.contains(&(self.operator, it.outpoint)) || self.unseen.contains(it)
            }),
        )
    }

    /// Idle coins of any kind, with the bump reserve. It also includes `replaced`, the inputs of a
    /// mempool transaction that the caller will replace.
    pub(super) fn for_fees(&self, replaced: &[Coin]) -> impl Iterator<Item = Coin> {
        self.untaken().filter(move |coin| {
            let is_unspent = self.mempool.spendings.get(&coin.outpoint) == Some(&Spending::Unspent);
            (is_unspent || replaced.contains(coin))
                && !self.observation.state.funding_locks.contains(&(self.operator, coin.outpoint))
        })
    }

    /// Whether `coin` may fund a spend of receipts for which Quay has already given this many
    /// approvals. Once half are used, only buried coins may. Otherwise a stranger could use them
    /// all up, by sending coins that reorgs then take back.
    pub(super) fn is_safe_after(&self, approvals: usize, coin: &Coin) -> bool {
        approvals < APPROVALS_MAX / 2 || self.is_buried(coin)
    }

    fn is_buried(&self, coin: &Coin) -> bool {
        self.wallet.depth(coin) >= self.observation.state.params().burial_blocks.into()
    }

    /// Takes the largest idle fee-reserve coin.
    pub(super) fn take_fee_reserve(&mut self) -> Option<Coin> {
        self.take_fee_reserve_after(0)
    }

    /// The same, of those that [are safe](Self::is_safe_after) after this many approvals.
    pub(super) fn take_fee_reserve_after(&mut self, approvals: usize) -> Option<Coin> {
        let params = self.observation.state.params();
        let fee_reserve = self
            .idle()
            .filter(|it| is_fee_reserve(params, it) && self.is_safe_after(approvals, it));
        let coin = fee_reserve.max_by_key(|coin| coin.value)?;
        self.take(&[coin]);
        Some(coin)
    }

    /// The float that may fund a Payout of `batch`, as four ever larger sets, safest first: coins
    /// locked to this batch already, then buried idle coins too, then all idle ones, then those
    /// locked to races that were lost, or that wait for this batch. An unburied coin may be another
    /// Payout's change, which vanishes if that is replaced after a reorg. A reorg could also revive
    /// a lost race, whose Payout would conflict with this one.
    pub(super) fn for_payout(&self, batch: BatchId) -> [Vec<Coin>; 4] {
        let state = self.observation.state;
        let mut sets = [const { Vec::new() }; 4];
        for coin in self.float().filter(|coin| self.is_clear_for(state, coin, batch)) {
            let first_set = match state.funding_locks.get(&(self.operator, coin.outpoint)) {
                Some(funding_lock) if funding_lock.batch == batch => 0,
                None if self.is_buried(&coin) => 1,
                None => 2,
                Some(funding_lock)
                    if state.may_fund(self.operator, coin.outpoint, batch)
                        && (self.observation.view.spender(&funding_lock.baton).is_some()
                            || unseen::is_spent(self.observation, &funding_lock.baton)
                            || state.is_behind(funding_lock, batch)) =>
                {
                    3
                }
                Some(_) => continue,
            };
            sets[first_set..].iter_mut().for_each(|set| set.push(coin));
        }
        sets
    }

    /// The float that may be split, or spent ahead of Payouts: idle coins, and those locked to a
    /// race that is over. A cheat that outbids every Payout could otherwise keep a whole wallet
    /// locked.
    pub(super) fn to_cut(&self) -> impl Iterator<Item = Coin> {
        self.float().filter(|coin| {
            self.mempool.spendings.get(&coin.outpoint) == Some(&Spending::Unspent)
                && !self.is_bound(coin)
        })
    }

    /// Whether `coin` has a funding lock that setting it aside can't end: its race is still open,
    /// or the coin is set aside and locked even so.
    pub(super) fn is_bound(&self, coin: &Coin) -> bool {
        let state = self.observation.state;
        let funding_lock = state.funding_locks.get(&(self.operator, coin.outpoint));
        funding_lock
            .is_some_and(|funding_lock| !state.is_race_over(funding_lock) || self.is_aside(coin))
    }

    /// Whether nothing in the mempool spends `coin`, but perhaps an earlier try at `batch`.
    pub(super) fn is_clear_for(&self, state: &State, coin: &Coin, batch: BatchId) -> bool {
        match self.mempool.spendings.get(&coin.outpoint) {
            Some(Spending::Unspent) => true,
            Some(Spending::Waiting(rival)) => state.attempts.contains(&(batch, rival.txid)),
            Some(Spending::Mined) | None => false,
        }
    }

    /// Whether this operator, in this run or an earlier one, may have signed a maintenance payment
    /// that spends it.
    pub(super) fn is_aside(&self, coin: &Coin) -> bool {
        self.observation.state.coins_aside_by(self.operator).contains(&coin.outpoint)
    }

    /// Whether all of `coins` are in the wallet, or will be once its node has caught up.
    pub(super) fn has(&self, coins: &[Coin]) -> bool {
        coins.iter().all(|coin| self.wallet.has(&[*coin]) || self.unseen.contains(coin))
    }

    /// The float that is neither taken nor set aside.
    fn float(&self) -> impl Iterator<Item = Coin> {
        let unseen = self.unseen.iter().copied().filter(|it| !self.taken.contains(&it.outpoint));
        let params = self.observation.state.params();
        self.untaken().chain(unseen).filter(|coin| is_float(params, coin) && !self.is_aside(coin))
    }

    fn untaken(&self) -> impl Iterator<Item = Coin> {
        self.wallet.coins().filter(|coin| !self.taken.contains(&coin.outpoint))
    }
}

pub(super) fn funding_of(action: &BridgeAction) -> &[Coin] {
    match action {
        BridgeAction::Release { release, .. } => &release.funding,
        BridgeAction::Merge(merge) => &merge.funding,
        BridgeAction::Cash(cash) => &cash.funding,
        _ => action.offer().map_or(&[], |(_, offer)| &offer.funding),
    }
}
