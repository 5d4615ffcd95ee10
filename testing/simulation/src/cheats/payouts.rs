//! Sealed Payouts that are meant to keep the honest one out.

use std::collections::{BTreeMap, BTreeSet};

use adversary::{batches_behind_parts, double_spend, padded, paid_batches};
use bitcoin::{FeeRate, OutPoint, Transaction, Txid};
use operator::{OpenBatch, Spending, open_batches};
use params::KeelHeight;
use quay_state::{
    State,
    bridge::{Approval, BridgeAction, Member, Offer, Payer},
};
use tx_graph::{Coin, Draft, OperatorId, output::KeyOutput};

use super::coins::signed;
use crate::{Cheat, requests::Requests, stage::SimulationStage};

/// Above all that an honest operator ever bids. The cheat never lets this Payout be mined.
const CYCLE_FEE_TIMES: u64 = 40;
/// Brings a child to just under the 1,000 vbytes that v3 allows.
const PADDING_BYTES: usize = 860;
/// Late enough, at times, to race a Void.
const LATE_BLOCKS_MAX: u32 = 26;

#[derive(Default)]
pub(super) struct Payouts {
    /// By the baton that each spends.
    held: BTreeMap<OutPoint, Held>,
    sealed: BTreeSet<Txid>,
}

struct Held {
    cheat: Cheat,
    payout: Transaction,
    funding: Coin,
    due: KeelHeight,
}

impl Payouts {
    /// Gets one Payout approved and sealed for each open batch.
    pub(super) fn prepare(
        &mut self,
        stage: &mut SimulationStage,
        (id, cheat): (OperatorId, Cheat),
        requests: &mut Requests,
    ) {
        let me = Member::Operator(id);
        let Some(state) = stage.fit_state(me) else { return };
        let open = match cheat {
            Cheat::PayAgain => paid_batches(&state),
            Cheat::PayParts => {
                [batches_behind_parts(&state), open_batches(&state, &stage.node(me).feed.view())]
                    .concat()
            }
            _ => open_batches(&state, &stage.node(me).feed.view()),
        };
        for open in open {
            if self.held.contains_key(&open.baton.outpoint) {
                outgrow(stage, &state, (id, cheat), open, requests);
                continue;
            }
            if let Some(approved) = self.unsealed(&state, id, open) {
                self.seal_and_hold(stage, &state, (id, cheat), (open, approved));
            } else if state.may_pay(id, open.batch).is_ok()
                && !requests.pending().iter().any(|it| is_in_the_way(it, cheat, open))
                && let Some(offer) = offer(stage, &state, (id, cheat), open)
            {
                let (batch, count) = (open.id, 1);
                if cheat != Cheat::PayParts || state.baton_for(batch) != Some(open.baton) {
                    requests.add(BridgeAction::Pay { batch, offer });
                } else if state.divide(batch, open.baton, count).is_ok() {
                    requests.add(BridgeAction::PayPart { batch, offer, count });
                }
                if cheat == Cheat::PayAgain {
                    stage.coverage.reach("cheat: offers to pay again");
                }
            }
        }
    }

    /// An approved Payout of this cheat's that has no seal yet, with its funding.
    fn unsealed(&self, state: &State, id: OperatorId, open: OpenBatch) -> Option<(Txid, Coin)> {
        state.attempts_at(open.id).find_map(|(txid, it)| match &it.payer {
            Payer::Operator(by, offer) if *by == id && !self.sealed.contains(&txid) => {
                Some((txid, *offer.funding.first()?)).filter(|_| offer.baton == open.baton)
            }
            _ => None,
        })
    }

    fn seal_and_hold(
        &mut self,
        stage: &mut SimulationStage,
        state: &State,
        (id, cheat): (OperatorId, Cheat),
        (open, (txid, funding)): (OpenBatch, (Txid, Coin)),
    ) {
        let (me, approval) = (Member::Operator(id), Approval::Attempt { batch: open.id, txid });
        let sealed = state.approved(approval).ok().and_then(|it| stage.seal(me, approval, it));
        let Some(payout) = sealed.and_then(|mut it| signed(stage, id, it.pop()?)) else { return };
        let is_late = cheat == Cheat::PayLate && stage.dice.bool();
        let wait_blocks = if is_late { stage.dice.u32(1..=LATE_BLOCKS_MAX) } else { 0 };
        stage.keel.leak(&payout);
        self.sealed.insert(txid);
        let held = Held { cheat, payout, funding, due: stage.keel.tip() + wait_blocks };
        self.held.insert(open.baton.outpoint, held);
    }

    pub(super) fn strike(&mut self, stage: &mut SimulationStage, id: OperatorId) {
        self.held.retain(|baton, held| {
            !stage.keel.is_spent_for_good(baton)
                && (held.due > stage.keel.tip() || held.strike(stage, id, baton))
        });
    }
}

impl Held {
    /// Returns whether it can be used again.
    fn strike(&self, stage: &mut SimulationStage, id: OperatorId, baton: &OutPoint) -> bool {
        let cast = stage.cast.clone();
        let wallet = cast.context.wallet(id).expect("it is in the founding roster");
        match (self.cheat, stage.keel.spending(baton)) {
            (_, Spending::Mined) | (Cheat::Cycle, Spending::Unspent) => true,
            (Cheat::Cycle, _) => {
                let fee_rate = stage.keel.fee_rate(CYCLE_FEE_TIMES * CYCLE_FEE_TIMES);
                let back = double_spend(wallet, self.funding, fee_rate);
                if let Some(back) = back.ok().and_then(|it| signed(stage, id, it))
                    && stage.keel.submit(self.payout.clone())
                    && stage.keel.submit(back)
                {
                    stage.coverage.reach("cheat: cycles a Payout out");
                }
                false
            }
            (Cheat::Pin, _) => {
                if let Some(child) =
                    self.padded_child(stage, wallet).and_then(|it| signed(stage, id, it))
                    && stage.keel.submit(self.payout.clone())
                    && stage.keel.submit(child)
                {
                    stage.coverage.reach("cheat: pins a baton");
                }
                true
            }
            _ => {
                stage.keel.bribe(&self.payout, stage.keel.fee_rate(CYCLE_FEE_TIMES));
                if stage.keel.submit(self.payout.clone()) {
                    stage.coverage.reach("cheat: pays late");
                }
                true
            }
        }
    }

    /// It makes a replacement as dear as it can without making the pin worth mining.
    fn padded_child(&self, stage: &SimulationStage, wallet: &KeyOutput) -> Option<Draft> {
        let vout = self.payout.output.len() - 1;
        let outpoint = OutPoint::new(self.payout.compute_txid(), vout as u32);
        let change = Coin { outpoint, value: self.payout.output[vout].value };
        let rest =
            change.value.checked_sub(stage.keel.fee_rate(1).fee_vb(PADDING_BYTES as u64)?)?;
        Draft::v3(vec![wallet.spend(change)], padded(wallet.holding(rest), PADDING_BYTES)).ok()
    }
}

/// Adds the queue to a cheat's growing batch, so that the Payout that it holds leaves those users out.
fn outgrow(
    stage: &SimulationStage,
    state: &State,
    (id, cheat): (OperatorId, Cheat),
    open: OpenBatch,
    requests: &mut Requests,
) {
    if open.batch.assigned == Some(id)
        && requests.pending().iter().all(|it| it.offer().is_none())
        && let Some((&last, _)) = state.queued.iter().next_back()
        && let Ok(batch) = state.grown(open.id, last)
        && let Some(offer) = offer(stage, state, (id, cheat), OpenBatch { batch: &batch, ..open })
    {
        requests.add(BridgeAction::PayMore { batch: open.id, offer, last });
    }
}

/// A cheat makes one offer at a time, but one that Quay always refuses must not keep it from parts.
fn is_in_the_way(pending: &BridgeAction, cheat: Cheat, open: OpenBatch) -> bool {
    matches!(pending, BridgeAction::Pay { batch, .. } | BridgeAction::PayPart { batch, .. }
        if cheat != Cheat::PayParts || *batch == open.id)
}

fn offer(
    stage: &SimulationStage,
    state: &State,
    (id, cheat): (OperatorId, Cheat),
    open: OpenBatch,
) -> Option<Offer> {
    if cheat == Cheat::OfferInVain {
        let outpoint = OutPoint::new(open.baton.outpoint.txid, u32::MAX);
        let imaginary = Coin { outpoint, value: open.batch.amount + adversary::MARGIN };
        return adversary::offer(open, vec![imaginary], stage.keel.fee_rate(1));
    }
    let mut coins =
        stage.keel.chain().coins_of(stage.cast.context.wallet(id).ok()?.script_pubkey());
    let (outpoint, output, _) = coins.find(|(outpoint, output, _)| {
        output.value > open.batch.amount + adversary::MARGIN
            && !state.funding_locks.contains(&(id, *outpoint))
            && stage.keel.spending(outpoint) == Spending::Unspent
    })?;
    let fee_rate = match cheat {
        Cheat::Pin => FeeRate::from_sat_per_vb_u32(2),
        Cheat::Cycle => stage.keel.fee_rate(CYCLE_FEE_TIMES),
        _ => stage.keel.fee_rate(1),
    };
    adversary::offer(open, vec![Coin { outpoint, value: output.value }], fee_rate)
}
