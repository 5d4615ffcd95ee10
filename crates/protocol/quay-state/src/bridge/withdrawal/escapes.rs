//! Paying users out of the vault when the operators are gone.
//!
//! Quay claims whole lots into escape outputs, and pays batches from those. Any operator can veto
//! such a claim, and the users then get their coins back on Quay.
//!
//! An escape payout can't be frozen afterwards, as a receipt can, and a seal never expires. So each
//! is announced first, by a Void that commits to its users' outputs, and approved only once that is
//! buried. The other side of a fork has then either set the same payments aside, or seen a rogue
//! seal.

use std::{cmp::Reverse, collections::BinaryHeap};

use bitcoin::{Amount, OutPoint, Txid};
use params::DUST_VALUE;
use tx_graph::{Claimant, Coin, EscapePayout, EscapeScript};

use super::rows::{ESCAPE_LANE, USER_BYTES_MAX};
use crate::State;
use crate::bridge::{
    Alarm, Batch, BatchId, EscapeOutput, Lot, LotId, LotStatus, Mined, Payer, ReclaimForm, Row,
    Step, Subject, Task, Withdrawal, WithdrawalId,
};
use crate::budget::{Budget, DERIVE, READ, WRITE};

/// The most escape outputs in one transaction.
pub(super) const ESCAPE_OUTPUTS_MAX: usize = 8;
/// Room for one escape output as an input, with a seal of 32 sequencers.
const ESCAPE_INPUT_VBYTES: usize = 700;

impl State {
    /// The escape outputs to sweep back into lots, because no user is waiting for them. A lot's
    /// covenant guards coins better than the seal alone.
    pub(crate) fn escape_outputs_to_sweep(&self) -> Vec<(EscapeScript, Coin)> {
        let is_idle = |escape_output: &EscapeOutput| {
            self.escaping.is_empty()
                && escape_output.batch.is_none()
                && !self.is_being_swept(escape_output)
        };
        let with_script = |coin: Coin| {
            let &EscapeOutput { roster, kind, .. } = self.escape_outputs.get(&coin.outpoint)?;
            Some((EscapeScript { roster, kind }, coin))
        };
        self.largest_escape_outputs(is_idle).into_iter().filter_map(with_script).collect()
    }

    /// Whether a Sweep of this escape output is mined, or Quay is still waiting for one. A Sweep
    /// that Quay has given up on doesn't count, since it may be withheld for good.
    pub(super) fn is_being_swept(&self, escape_output: &EscapeOutput) -> bool {
        let is_mined = |id| self.plans.get(id).is_some_and(|plan| self.mined_sweep(plan).is_some());
        escape_output.plans.iter().any(|id| self.open_plans.contains(id) || is_mined(id))
    }

    pub(crate) fn add_escape_output(
        &mut self,
        coin: Coin,
        EscapeScript { roster, kind }: EscapeScript,
    ) {
        let escape_output =
            EscapeOutput { value: coin.value, batch: None, plans: Vec::new(), roster, kind };
        self.escape_outputs.insert(coin.outpoint, escape_output);
        self.watch(coin.outpoint, Subject::EscapeOutput);
    }

    pub(super) fn largest_escape_outputs(
        &self,
        wanted: impl Fn(&EscapeOutput) -> bool,
    ) -> Vec<Coin> {
        let escape_outputs =
            self.escape_outputs.iter().filter(|(_, escape_output)| wanted(escape_output));
        let mut coins: Vec<_> = escape_outputs
            .map(|(outpoint, it)| Coin { outpoint: *outpoint, value: it.value })
            .collect();
        coins.sort_by_key(|coin| Reverse(coin.value));
        coins.truncate(ESCAPE_OUTPUTS_MAX);
        coins
    }

    /// How much one more escape payout could spend, and in how many inputs, once the mined Escapes
    /// are buried. Counting those early lets the payout's announcement be buried at the same time.
    pub(super) fn escape_output_to_come(&self) -> (Amount, usize) {
        let lots = self.escapes.iter().filter_map(|(id, _)| self.lots.get(id));
        let escaped = lots.filter(|lot| {
            let spender = self.spender(&lot.output.outpoint).map(|by| by.txid);
            matches!(lot.status, LotStatus::Escaping { escape, .. } if spender == Some(escape))
        });
        let held = self
            .largest_escape_outputs(|it| !self.is_being_swept(it))
            .into_iter()
            .map(|it| it.value);
        let mut values = Vec::from_iter(escaped.map(|lot| lot.output.value).chain(held));
        values.sort_unstable_by_key(|value| Reverse(*value));
        values.truncate(ESCAPE_OUTPUTS_MAX);
        let earlier = self.lanes.get(&ESCAPE_LANE).into_iter().flat_map(|lane| &lane.batches);
        let promised = earlier.filter_map(|id| self.batches.get(id)).map(Batch::escrow).sum();
        let left = values.iter().copied().sum::<Amount>().checked_sub(promised);
        (left.unwrap_or_default(), values.len())
    }

    /// What users want out of the vault, beyond what is in an escape output or on its way there.
    fn shortfall(&self) -> Amount {
        let wanted = self.escaping_amount.get(&()).copied().unwrap_or_default();
        let coming = self.escapes.iter().filter_map(|(id, _)| self.lots.get(id));
        let held = self
            .escape_outputs
            .iter()
            .filter(|(_, escape_output)| !self.is_being_swept(escape_output));
        let supply = coming.map(|lot| lot.output.value).chain(held.map(|(_, it)| it.value)).sum();
        wanted.checked_sub(supply).unwrap_or_default()
    }

    /// Notes whether a withdrawal's owner wants it paid out of the vault.
    pub(super) fn set_escaping(&mut self, id: WithdrawalId, is_escaping: bool) {
        let Some(amount) = self.withdrawals.get(&id).map(|it| it.amount + it.fee) else {
            return self.miss(Row::Withdrawal(id));
        };
        if is_escaping && self.escaping.insert(id, ()).is_none() {
            self.escaping_amount.upsert((), |sum| *sum += amount);
        } else if !is_escaping && self.escaping.remove(&id).is_some() {
            self.escaping_amount.upsert((), |sum| *sum -= amount);
        }
    }

    /// The front of the escape queue, as far as one block's budget goes. Later withdrawals come
    /// into reach as these are paid.
    pub(super) fn waiting_for_escape_output(
        &self,
    ) -> impl Iterator<Item = (WithdrawalId, &Withdrawal)> {
        let mut budget = Budget::TASK;
        let ids = self.escape_queue.iter().take_while(move |_| budget.allows(2 * READ));
        ids.filter_map(|((_, id), _)| Some((*id, self.withdrawals.get(id)?)))
    }

    /// The withdrawals for the next escape batch: as many as fit in one payout and can pay for it
    /// at the going rate.
    fn next_escape_batch(&self) -> Option<Vec<WithdrawalId>> {
        let lane = self.lanes.get(&ESCAPE_LANE)?;
        let (mut held, inputs) = self.escape_output_to_come();
        let can_pay = self.escape_fee_test(lane, inputs)?;
        let (mut batch, mut paying, mut fees, mut bytes) = (Vec::new(), 0, Amount::ZERO, 0);
        for (id, withdrawal) in self.waiting_for_escape_output() {
            // Skip one that the escape outputs can't cover yet, so that it holds up no other.
            // Enough is on its way for everyone.
            let Some(left) = held.checked_sub(withdrawal.amount + withdrawal.fee) else { continue };
            (held, fees, bytes) = (left, fees + withdrawal.fee, bytes + withdrawal.output().size());
            if bytes + inputs * ESCAPE_INPUT_VBYTES > USER_BYTES_MAX {
                break;
            }
            batch.push(id);
            if can_pay(fees, bytes) {
                paying = batch.len();
            }
        }
        batch.truncate(paying);
        (paying > 0).then_some(batch)
    }
}

impl Step<'_> {
    /// Starts Escapes until they cover what users want out of the vault. It claims the largest lots
    /// first, to need few Escapes and few inputs in each payout.
    pub(crate) fn start_escapes(&mut self) {
        if self.agenda.contains(&Task::GiveUpEscaping)
            || self.agenda.remove(&Task::StartEscapes).is_none()
        {
            return;
        }
        if self.has_rogue_seal() {
            return self.schedule(Task::GiveUpEscaping);
        }
        let (mut shortfall, mut budget) = (self.shortfall(), Budget::TASK);
        if shortfall == Amount::ZERO {
            return;
        }
        let free = self.lots.iter().filter(|(_, lot)| self.may_escape(lot));
        let mut free: BinaryHeap<_> =
            free.map(|(id, it)| (it.output.value, Reverse(*id))).collect();
        while shortfall > Amount::ZERO {
            if !budget.allows(DERIVE + 4 * WRITE) {
                return self.schedule(Task::StartEscapes);
            }
            let largest = free.pop().and_then(|(value, Reverse(id))| {
                Some((id, value, self.escape_graph(self.lots.get(&id)?).ok()?))
            });
            let Some((id, value, graph)) = largest else {
                return self.schedule(Task::GiveUpEscaping);
            };
            let (take_connector, escape) =
                (graph.take_connector().outpoint, graph.escape_draft().txid());
            self.list_connectors(graph.claim());
            self.promise_lot(id, Claimant::Quay, LotStatus::Escaping { take_connector, escape });
            self.escapes.insert(id, ());
            shortfall = shortfall.checked_sub(value).unwrap_or_default();
        }
    }

    /// Returns the escrow of every escaping withdrawal to its account on Quay, unless it is already
    /// in an escape batch. Like a reclaim, that waits out a deep reorg.
    pub(crate) fn give_up_escaping(&mut self) {
        if self.has_deep_reorg() {
            return;
        }
        let send_back = |step: &mut Self, id| {
            let account = step.withdrawals.get(&id).map(|it| it.account);
            if account.is_some_and(|it| step.may_reclaim(it, id, ReclaimForm::OnQuay).is_ok()) {
                let _ = step.reclaim(id, ReclaimForm::OnQuay);
            }
            Some(4 * WRITE)
        };
        self.walk(Task::GiveUpEscaping, |it| &it.escaping, send_back);
    }

    pub(crate) fn reach_escape_output(&mut self, lot: &Lot) {
        let id = LotId(lot.output.number);
        self.escapes.remove(&id);
        let Ok(graph) = self.escape_graph(lot) else { return self.miss(Row::Graph(id)) };
        self.add_escape_output(
            graph.escape_output(),
            EscapeScript { roster: lot.signers.roster, kind: graph.kind() },
        );
    }

    pub(crate) fn cut_escape_batch(&mut self) {
        if !self.escaping.is_empty()
            && !self.has_rogue_seal()
            && self.cut_join().is_none()
            && let Some(withdrawals) = self.next_escape_batch()
        {
            self.note_escape_floor();
            self.make_batch(ESCAPE_LANE, withdrawals);
        }
    }

    /// Gives a batch whose announcement is buried the escape outputs that pay it. If a reorg has
    /// left too few it is voided, since only a spend of the announced baton may free its escrow.
    pub(super) fn fund_escape_batch(&mut self, id: BatchId) {
        let Some(batch) = self.batches.get(&id) else { return self.miss(Row::Batch(id)) };
        let user_bytes = self.user_bytes(batch);
        let mut coins =
            self.largest_escape_outputs(|it| it.batch.is_none() && !self.is_being_swept(it));
        coins.truncate(USER_BYTES_MAX.saturating_sub(user_bytes) / ESCAPE_INPUT_VBYTES);
        let covers = |count: &usize| {
            coins[..*count].iter().map(|coin| coin.value).sum::<Amount>() >= batch.escrow()
        };
        // Spend more escape outputs than needed, to consolidate them, if the batch's fees cover
        // that.
        let needed = (1..=coins.len()).find(covers);
        let paid_for = self.escape_inputs_paid_for(batch, coins.len()).unwrap_or_default();
        coins.truncate(needed.map_or(0, |needed| needed.max(paid_for)));
        for coin in &coins {
            self.escape_outputs
                .update(&coin.outpoint, |escape_output| escape_output.batch = Some(id));
        }
        self.batches.update(&id, |batch| {
            (batch.mined, batch.baton_roster) = (None, batch.roster);
            (batch.is_reclaimed, batch.escape_outputs) = (coins.is_empty(), coins);
        });
    }

    pub(super) fn settle_escape_batch(&mut self, batch: &Batch, txid: Txid) {
        let spent =
            batch.escape_outputs.iter().filter_map(|it| self.escape_outputs.get(&it.outpoint));
        let script = EscapeScript {
            roster: batch.roster,
            kind: EscapePayout::change_kind(spent.map(|it| it.kind)),
        };
        batch.escape_outputs.iter().for_each(|coin| self.remove_escape_output(coin.outpoint));
        let held = batch.escape_outputs.iter().map(|coin| coin.value).sum();
        let change = self.less(Row::Lane(batch.lane), held, batch.escrow());
        if change > Amount::ZERO {
            let vout = EscapePayout::FIRST_USER_VOUT + batch.withdrawals.len() as u32;
            let outpoint = OutPoint::new(txid, vout);
            self.add_escape_output(Coin { outpoint, value: change.max(DUST_VALUE) }, script);
        }
    }

    /// Forgets an output whose Sweep is buried. A batch that it was to pay is voided, as its payouts can
    /// never be mined.
    pub(crate) fn sweep_escape_output(&mut self, outpoint: OutPoint) {
        if let Some(id) =
            self.escape_outputs.get(&outpoint).and_then(|escape_output| escape_output.batch)
        {
            self.drop_attempts(id, |payer| matches!(payer, Payer::EscapeOutput(..)));
            let unfund = |batch: &mut Batch| {
                batch.is_reclaimed = true;
                std::mem::take(&mut batch.escape_outputs)
            };
            for coin in self.batches.update(&id, unfund).unwrap_or_default() {
                self.escape_outputs
                    .update(&coin.outpoint, |escape_output| escape_output.batch = None);
            }
        }
        self.remove_escape_output(outpoint);
    }

    /// Raises the alarm for an unapproved spend of an escape output. An approved spend never gets
    /// here: its first input is a baton or a deposit, and settling that removed this watch.
    pub(crate) fn bury_escape_output_spend(&mut self, outpoint: OutPoint, by: Mined) {
        self.remove_escape_output(outpoint);
        self.raise(outpoint, Alarm::RogueSeal { by: by.txid });
    }

    fn remove_escape_output(&mut self, outpoint: OutPoint) {
        self.watches.remove(&outpoint);
        let plans = self
            .escape_outputs
            .remove(&outpoint)
            .into_iter()
            .flat_map(|escape_output| escape_output.plans);
        plans.for_each(|plan| self.discard_plan(plan));
    }
}
