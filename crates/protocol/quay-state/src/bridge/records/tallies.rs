//! Running totals for operators' and lenders' books, and their dates. No rule reads them.
//!
//! They are the gains and losses that leave no trace on Keelchain. Nodes keep only Quay's recent
//! blocks, so without these a node that lost its disk could never learn of them.

use bitcoin::{Amount, Txid};
use params::KeelHeight;
use tx_graph::OperatorId;

use crate::{
    AccountId, Action, Day, Request, State,
    bridge::{Batch, BridgeAction, Tallied, Tally},
};

impl Tallied {
    /// Whether a day's additions share one dated row, since every block may have some.
    fn is_daily(self) -> bool {
        !matches!(self, Self::Bounties | Self::BondLost | Self::CreditForfeited | Self::Cashed)
    }
}

impl State {
    /// One of an account's totals.
    pub fn tally(&self, account: AccountId, what: Tallied) -> Amount {
        self.tallies.get(&(account, what)).map_or(Amount::ZERO, |it| it.amount)
    }

    /// The dated parts of an account's totals, each after the Keelchain block and the time in
    /// milliseconds at which it began.
    pub fn dated_tallies_of(
        &self,
        account: AccountId,
    ) -> impl Iterator<Item = (Tallied, KeelHeight, (u64, Amount))> {
        let all = self.dated_tallies.range((account, (Tallied::Bounties, KeelHeight(0)))..);
        let own = all.take_while(move |(key, _)| key.0 == account);
        own.map(|(&(_, (what, block)), dated)| (what, block, *dated))
    }

    /// Whether an account is an operator's, or has advanced a deposit.
    fn keeps_books(&mut self, account: AccountId) -> bool {
        self.tallies.contains(&(account, Tallied::Advanced))
            || self.operator_index.has(&self.operators, account)
    }

    pub(crate) fn add_to_tally(&mut self, account: AccountId, what: Tallied, more: Amount) {
        if more == Amount::ZERO {
            return;
        }
        let (tip, today) = (self.tip(), Day::of(self.time_ms));
        self.add_to_total((account, what), tip, more);
        if !self.keeps_books(account) {
            return;
        }
        let key = |block| (account, (what, block));
        let latest = self.dated_tallies.range(key(KeelHeight(0))..=key(tip)).next_back();
        let shared = latest.filter(|(at, (time_ms, _))| {
            **at == key(tip) || (what.is_daily() && Day::of(*time_ms) == today)
        });
        let fresh = (key(tip), (self.time_ms, Amount::ZERO));
        let (key, (time_ms, old)) = shared.map_or(fresh, |(key, old)| (*key, *old));
        self.dated_tallies.insert(key, (time_ms, old.checked_add(more).unwrap_or(Amount::MAX)));
    }

    fn add_to_total(&mut self, key: (AccountId, Tallied), at: KeelHeight, more: Amount) {
        let old = self.tallies.get(&key);
        let (since, old) = old.map_or((at, Amount::ZERO), |it| (it.since, it.amount));
        let amount = old.checked_add(more).unwrap_or(Amount::MAX);
        self.tallies.insert(key, Tally { since, amount });
    }

    /// Tallies a request that has just been carried out, or refused.
    pub(crate) fn tally_request(&mut self, request: &Request, is_accepted: bool) {
        let (account, action) = (request.account, request.action.plain());
        let keeps_books = request.fee > Amount::ZERO && self.keeps_books(account);
        if let Action::Bridge(BridgeAction::Advance(_)) = action {
            self.add_to_tally(account, Tallied::OfferFees, request.fee);
            return self.tally_first_capital(account);
        } else if keeps_books {
            self.add_to_tally(account, Tallied::RequestFees, request.fee);
        }
        if let Action::Transfer { to, amount, .. } = *action
            && is_accepted
        {
            if keeps_books {
                self.add_to_tally(account, Tallied::Sent, amount);
            }
            self.tally_receipt(to, amount);
        }
    }

    pub(crate) fn tally_sending(&mut self, from: AccountId, amount: Amount) {
        if self.keeps_books(from) {
            self.add_to_tally(from, Tallied::Sent, amount);
        }
    }

    pub(crate) fn tally_receipt(&mut self, to: AccountId, amount: Amount) {
        if self.keeps_books(to) {
            self.add_to_tally(to, Tallied::Received, amount);
        }
    }

    /// An account is known for a lender's only from its first advance, so what it was given until
    /// then counts as received on that day.
    fn tally_first_capital(&mut self, lender: AccountId) {
        let has = |what| self.tallies.contains(&(lender, what));
        if has(Tallied::Advanced) && !has(Tallied::Received) && !has(Tallied::Minted) {
            let spent = [Tallied::Advanced, Tallied::OfferFees].map(|it| self.tally(lender, it));
            let capital = spent.into_iter().try_fold(self.balance(&lender), Amount::checked_add);
            self.add_to_tally(lender, Tallied::Received, capital.unwrap_or(Amount::MAX));
        }
    }

    /// Tallies the withdrawals of a batch whose payout is buried.
    pub(crate) fn tally_withdrawals(&mut self, batch: &Batch) {
        for id in batch.withdrawals.iter() {
            let row = self.withdrawals.get(id).map(|it| (it.account, it.amount, it.fee));
            if let Some((account, amount, fee)) = row
                && self.keeps_books(account)
            {
                self.add_to_tally(account, Tallied::Sent, amount);
                self.add_to_tally(account, Tallied::RequestFees, fee);
            }
        }
    }

    /// Tallies an operator's buried Payout of `batch`.
    pub(crate) fn tally_payout(
        &mut self,
        operator: OperatorId,
        batch: &Batch,
        (txid, mined): (Txid, KeelHeight),
    ) {
        if let Some(account) = self.operators.get(&operator).map(|it| it.account) {
            self.add_to_total((account, Tallied::Credited), mined, batch.escrow());
        }
        let last = batch.withdrawals.last().and_then(|id| self.withdrawals.get(id));
        let wallet = self.latest_context().wallet(operator).ok();
        if last.zip(wallet).is_some_and(|(last, it)| *last.script == *it.script_pubkey()) {
            self.payouts_to_payer.insert(txid, batch.withdrawals.len() as u32);
        }
    }
}
