//! Rival attempts to settle a batch, and what follows when one of them is buried.

use std::sync::Arc;

use bitcoin::{Amount, OutPoint, TxOut, Txid, hashes::Hash};
use params::fee_at;
use tx_graph::{Coin, Draft, EscapePayout, OperatorId, Payout};

use super::liquidity::less;
use crate::State;
use crate::bridge::{
    Alarm, Attempt, Batch, BatchId, BridgeEvent, BridgeRefusal, FundingLock, LaneId, Mined, Offer,
    Payer, Row, Step, Subject, WithdrawalStatus,
};

/// The most coins that fund one Payout, so that a full batch still fits in a v3 transaction.
pub const FUNDING_COINS_MAX: usize = 8;
/// An operator's attempts at one batch: this many at once, and as many more each block.
const ATTEMPTS_PER_BLOCK: u32 = 4;
/// That allowance stops growing after this many blocks.
const ATTEMPT_BLOCKS_MAX: u32 = 32;
/// What each Payout puts back into a baton that timeouts have drawn on, as a size at the normal rate.
const REFILL_VBYTES: u64 = 100;

impl Attempt {
    pub(super) fn of(payer: Payer, draft: &Draft) -> Result<Self, BridgeRefusal> {
        let next_baton = draft.coin(Payout::BATON_VOUT).ok_or(BridgeRefusal::Unbuildable)?;
        Ok(Self { payer, next_baton })
    }
}

impl State {
    /// The transaction with which `payer` would settle `batch`.
    pub fn attempt_draft(&self, batch: &Batch, payer: &Payer) -> Result<Draft, tx_graph::Error> {
        self.padded_draft(batch, payer, self.padding(batch, payer.baton()))
    }

    fn padded_draft(
        &self,
        batch: &Batch,
        payer: &Payer,
        padding: Option<TxOut>,
    ) -> Result<Draft, tx_graph::Error> {
        let (old, context) = (self.context(batch.baton_roster)?, self.context(batch.roster)?);
        let rows = batch.withdrawals.iter().filter_map(|id| self.withdrawals.get(id));
        let mut users: Vec<_> = rows.map(|withdrawal| withdrawal.output()).collect();
        match payer.clone() {
            Payer::Nobody(void) if batch.awaits_announcement() => {
                void.announcing((&users, batch.fees), old, context)
            }
            Payer::Nobody(void) => void.moving(old, context),
            Payer::EscapeOutput(baton, fee_rate) => {
                let escape_output = |coin: &Coin| {
                    let row = self.escape_outputs.get(&coin.outpoint);
                    let (roster, kind) = row.map(|it| (it.roster, it.kind)).unzip();
                    Ok((
                        Arc::as_ref(self.context(roster.unwrap_or(batch.roster))?),
                        kind.unwrap_or_default(),
                    ))
                };
                let (escape_outputs, user_fees) = (batch.escape_outputs.clone(), batch.fees);
                EscapePayout { baton, escape_outputs, users, user_fees, fee_rate }.moving(
                    old,
                    escape_output,
                    context,
                )
            }
            Payer::Operator(operator, Offer { baton, funding, receipt_value, fee_rate, .. }) => {
                let lacking = self.settings().baton_value.checked_sub(baton.value);
                let (users, credit) = if batch.withdrawals.is_empty() {
                    let baton = context.baton().holding(self.settings().baton_value);
                    (vec![baton; self.lanes_opened_by(batch)], Amount::ZERO)
                } else {
                    users.extend(padding);
                    (users, batch.escrow())
                };
                let next_baton_value =
                    baton.value + self.refill_max(batch).min(lacking.unwrap_or_default());
                Payout {
                    operator,
                    baton,
                    next_baton_value,
                    receipt_value,
                    funding,
                    users,
                    credit,
                    fee_rate,
                }
                .moving(old, context, self.latest_context())
            }
        }
    }

    /// The most that a Payout of `batch` puts back into its baton.
    pub fn refill_max(&self, batch: &Batch) -> Amount {
        match batch.withdrawals.is_empty() {
            true => self.settings().baton_value,
            false => fee_at(self.params().normal_fee_rate, REFILL_VBYTES),
        }
    }

    /// The transaction of an approved attempt. It is derived afresh from rows that may have changed,
    /// so one with another txid is refused: a seal on that would be a rogue seal.
    pub fn approved_attempt(&self, id: BatchId, txid: Txid) -> Result<Draft, BridgeRefusal> {
        let approved = self.settled_by(id, txid).zip(self.attempts.get(&(id, txid)));
        let (batch, attempt) = approved.ok_or(BridgeRefusal::Unknown)?;
        let draft = match self.is_outgrown(id, txid) {
            true => self.padded_draft(&batch, &attempt.payer, None)?,
            false => self.attempt_draft(&batch, &attempt.payer)?,
        };
        (draft.txid() == txid).then_some(draft).ok_or(BridgeRefusal::Unbuildable)
    }

    /// Every approved attempt at a batch.
    pub fn attempts_at(&self, batch: BatchId) -> impl Iterator<Item = (Txid, &Attempt)> {
        let all = self.attempts.range((batch, Txid::all_zeros())..);
        all.take_while(move |(key, _)| key.0 == batch).map(|(key, attempt)| (key.1, attempt))
    }

    /// Whether `operator` may have a Payout of `batch` approved now. An exiting operator may, to
    /// earn the credit for lots that nobody else will claim. A key that has rotated may not: its
    /// rotated-to key passes it credit by a Merge.
    pub fn may_pay(&self, operator: OperatorId, batch: &Batch) -> Result<(), BridgeRefusal> {
        let row = self.check_serving(operator)?;
        if self.has_rogue_seal() {
            return Err(BridgeRefusal::RogueSeal);
        }
        if row.rotated_to.is_some() {
            return Err(BridgeRefusal::NotSitting);
        }
        if row.bond < self.settings().bond {
            return Err(BridgeRefusal::BondShort { short: self.settings().bond - row.bond });
        }
        self.wait_for(row.barred_until)?;
        match batch.assigned {
            _ if batch.is_from_vault() => Err(BridgeRefusal::NotYours),
            Some(assigned) if assigned != operator => self.wait_for(batch.made + 1u32),
            _ => Ok(()),
        }
    }

    /// What every offer must meet, whomever it pays.
    pub(super) fn check_offer(
        &self,
        operator: OperatorId,
        id: BatchId,
        offer: &Offer,
    ) -> Result<(), BridgeRefusal> {
        let batch = self.batches.get(&id).ok_or(BridgeRefusal::Unknown)?;
        self.may_pay(operator, batch)?;
        if !self.is_baton_for(id, batch.lane, offer.baton) {
            return Err(BridgeRefusal::WrongBaton);
        }
        if !offer.funding.iter().all(|coin| self.may_fund(operator, coin.outpoint, id)) {
            return Err(BridgeRefusal::FundingLocked);
        }
        if offer.funding.len().max(offer.signatures.len()) > FUNDING_COINS_MAX {
            return Err(BridgeRefusal::TooMany);
        }
        Ok(())
    }

    /// Whether an operator may make another attempt at a batch. Outgrown ones don't count, or growth
    /// would use up those that it needs to raise its fee.
    fn check_allowance(&self, operator: OperatorId, id: BatchId) -> Result<(), BridgeRefusal> {
        let batch = self.batches.get(&id).ok_or(BridgeRefusal::Unknown)?;
        let own = self.attempts_at(id).filter(|(_, it)| it.payer.offer_by(operator).is_some());
        let made = own.filter(|(txid, _)| !self.is_outgrown(id, *txid)).count();
        let allowed =
            ATTEMPTS_PER_BLOCK * (1 + self.tip().since(batch.made).min(ATTEMPT_BLOCKS_MAX));
        (made < allowed as usize).then_some(()).ok_or(BridgeRefusal::TooMany)
    }

    /// Whether a Payout of this batch may spend `baton`. The baton made by any attempt that ends
    /// the previous batch will do, since the operator may see a newer branch than Quay. But after a
    /// partial Payout only its own baton does: an offer on a spent one would end a funding lock.
    fn is_baton_for(&self, id: BatchId, lane: LaneId, baton: Coin) -> bool {
        let Some(lane) = self.lanes.get(&lane) else { return false };
        let is_by_part = |id, baton: &Coin| self.remainders.contains(&(id, baton.outpoint.txid));
        if let Some(newest) = self.baton_for(id).filter(|it| is_by_part(id, it)) {
            return baton == newest;
        }
        match lane.batches.iter().take_while(|batch| **batch != id).last() {
            None => baton == lane.baton,
            Some(previous) => {
                let maker = self.attempts.get(&(*previous, baton.outpoint.txid));
                maker.is_some_and(|attempt| attempt.next_baton == baton)
                    && !is_by_part(*previous, &baton)
            }
        }
    }
}

impl Step<'_> {
    /// Approves a Payout of the batch, or of only its `count` smallest withdrawals.
    pub(crate) fn approve_payout(
        &mut self,
        operator: OperatorId,
        id: BatchId,
        offer: &Offer,
        count: Option<u16>,
    ) -> Result<(), BridgeRefusal> {
        self.check_offer(operator, id, offer)?;
        self.check_allowance(operator, id)?;
        let amount = match count {
            Some(count) => self.divide(id, offer.baton, count)?.0.amount,
            None => self.payable_from(id, offer.baton).ok_or(BridgeRefusal::Unknown)?.amount,
        };
        if amount > self.payable_max(operator, id) {
            return Err(BridgeRefusal::CoinsPromised);
        }
        let before = self.offered_by(operator, id);
        self.approve_attempt(id, Payer::Operator(operator, offer.clone()), count)?;
        let added = less(self.offered_by(operator, id), before);
        if added > Amount::ZERO {
            self.take_from_wallet(operator, added);
        }
        self.lock_funding(operator, id, offer);
        Ok(())
    }

    pub(super) fn lock_funding(&mut self, operator: OperatorId, id: BatchId, offer: &Offer) {
        for coin in &offer.funding {
            let funding_lock = FundingLock { batch: id, baton: offer.baton.outpoint };
            self.funding_locks.insert((operator, coin.outpoint), funding_lock);
        }
    }

    pub(super) fn approve_attempt(
        &mut self,
        id: BatchId,
        payer: Payer,
        count: Option<u16>,
    ) -> Result<(), BridgeRefusal> {
        let open = self.payable_from(id, payer.baton()).ok_or(BridgeRefusal::Unknown)?;
        let divided = count.map(|count| self.divide(id, payer.baton(), count));
        let (part, rest) = divided.transpose()?.unzip();
        let (lane, draft) = (open.lane, self.attempt_draft(part.as_ref().unwrap_or(open), &payer)?);
        let attempt = Attempt::of(payer, &draft)?;
        if !self.attempts.contains(&(id, draft.txid())) {
            self.insert_attempt((id, draft.txid()), lane, attempt);
            if let Some(rest) = rest {
                self.remainders.insert((id, draft.txid()), rest);
            }
        }
        Ok(())
    }

    pub(super) fn insert_attempt(&mut self, key: (BatchId, Txid), lane: LaneId, attempt: Attempt) {
        self.watch(attempt.next_baton.outpoint, Subject::Baton(lane));
        self.attempts.insert(key, attempt);
    }

    /// Notes that a baton's spender changed from `old` to `new`.
    pub(crate) fn see_baton_spend(&mut self, lane: LaneId, old: Option<Mined>, new: Option<Mined>) {
        for id in self.lanes.get(&lane).map(|lane| lane.batches.clone()).unwrap_or_default() {
            if old.is_some() && self.batches.get(&id).is_some_and(|batch| batch.mined == old) {
                self.batches.update(&id, |batch| batch.mined = None);
            }
            self.see_part(id, old, new);
            let is_last = |key| self.attempts.contains(&key) && !self.remainders.contains(&key);
            if new.is_some_and(|new| is_last((id, new.txid))) {
                self.batches.update(&id, |batch| batch.mined = new);
            }
        }
    }

    pub(crate) fn bury_baton_spend(&mut self, lane: LaneId, baton: OutPoint, by: Mined) {
        let oldest = self.lanes.get(&lane).and_then(|lane| lane.batches.first().copied());
        let winner = oldest.and_then(|id| Some((id, self.attempts.get(&(id, by.txid))?.clone())));
        let Some((id, winner)) = winner else {
            return self.raise(baton, Alarm::RogueSeal { by: by.txid });
        };
        self.lanes.update(&lane, |lane| lane.baton = winner.next_baton);
        let Some(batch) = self.settled_by(id, by.txid) else { return self.miss(Row::Batch(id)) };
        if let Some(rest) = self.remainders.get(&(id, by.txid)).cloned() {
            self.keep_remainder(id, rest, winner.next_baton);
        } else {
            self.drop_attempts(id, |_| true);
            if batch.awaits_announcement() {
                return self.fund_escape_batch(id);
            }
            self.remove_batch(id);
        }
        self.empty_unpayable_batches(lane);
        match winner.payer {
            Payer::Nobody(_) => return self.void_batch(&batch),
            Payer::Operator(..) if batch.withdrawals.is_empty() => self.open_lanes(&batch, by.txid),
            Payer::EscapeOutput(..) => self.settle_escape_batch(&batch, by.txid),
            Payer::Operator(operator, offer) => {
                let outpoint = OutPoint::new(by.txid, Payout::RECEIPT_VOUT);
                let receipt = Coin { outpoint, value: offer.receipt_value };
                self.note_paid_traffic();
                let credit = batch.escrow() - self.repay_stakes(operator, &batch, by.txid);
                self.credit_payout(operator, receipt, credit, by.height);
                self.tally_payout(operator, &batch, (by.txid, by.height));
            }
        }
        self.tally_withdrawals(&batch);
        for &withdrawal in batch.withdrawals.iter() {
            self.set_withdrawal_status(withdrawal, WithdrawalStatus::Paid(by));
            if let Some(account) = self.withdrawals.get(&withdrawal).map(|it| it.account) {
                self.emit(BridgeEvent::Paid { withdrawal, account, payout: by.txid });
            }
        }
    }

    /// Forgets the attempts at a batch for which `is_over` holds, with their watches and funding
    /// locks. The lane's present baton stays watched.
    pub(crate) fn drop_attempts(&mut self, id: BatchId, is_over: impl Fn(&Payer) -> bool) {
        let lane = self.batches.get(&id).and_then(|batch| self.lanes.get(&batch.lane));
        let winner = lane.map(|lane| lane.baton.outpoint.txid);
        let over = self.attempts_at(id).filter(|(_, attempt)| is_over(&attempt.payer));
        let attempts: Vec<_> = over.map(|(txid, it)| (txid, it.clone())).collect();
        for (txid, attempt) in attempts {
            self.attempts.remove(&(id, txid));
            self.remainders.remove(&(id, txid));
            self.outgrown.remove(&(id, txid));
            if Some(txid) != winner {
                self.watches.remove(&attempt.next_baton.outpoint);
            }
            let Payer::Operator(operator, offer) = attempt.payer else { continue };
            let own_lock = FundingLock { batch: id, baton: offer.baton.outpoint };
            for key in offer.funding.iter().map(|coin| (operator, coin.outpoint)) {
                if self.funding_locks.get(&key) == Some(&own_lock) {
                    self.funding_locks.remove(&key);
                }
            }
        }
    }
}
