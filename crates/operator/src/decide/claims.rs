//! Carrying a reserved lot through to its Take: branches, then Claim and Release, then the wait.

use std::collections::BTreeMap;

use bitcoin::FeeRate;
use graph::{Claimant, Coin, Draft, Release};
use ledger::bridge::{Approval, BridgeAction, Lot, LotId, LotStatus, Reservation};
use params::{DUST_VALUE, Height, fee_at};

use super::{
    SeedStatus, branches,
    fees::{LEISURELY, Ladder, replacing},
    takes::{Unsealed, take},
    turn::{Outcome, Turn, report},
    wallet::first_input,
};

/// For a Release whose Claim was mined without it. It reaches 128 times the going rate four blocks
/// before a Challenge could cost the stake.
const URGENT: Ladder = Ladder { calm_blocks: 0, step_percent: 200, steps_max: 7 };
/// Quay approves 32 Releases a claim. The rest are kept for when there is a deadline.
const LEISURELY_RELEASES_MAX: usize = 16;
const RELEASE_CHANGE_VOUT: u32 = Release::RECEIPT_VOUT + 1;
/// One coin in, and one out.
pub(super) const CHILD_VBYTES: u64 = 111;

#[derive(Debug, Default)]
pub(super) struct Claims {
    /// The claims that are waiting for their branches, or for their Claim.
    waiting: BTreeMap<LotId, Waiting>,
    unsealed: Unsealed,
}

#[derive(Debug, Clone, Copy)]
struct Waiting {
    since: Height,
    /// The coin behind its branches' bumps. A higher bump reuses it.
    petty: Option<Coin>,
}

impl Claims {
    pub(super) fn run(&mut self, turn: &mut Turn) {
        let (me, tip) = (turn.keys.id, turn.sight.tip());
        self.unsealed.retain(|gate, _| turn.sight.state.watches.contains(gate));
        let mut earlier = std::mem::take(&mut self.waiting);
        for Waiting { petty, .. } in earlier.values_mut() {
            *petty = petty.filter(|coin| turn.wallet.has(&[*coin]));
            turn.funds.take(petty.as_slice());
        }
        for (&id, lot) in turn.sight.state.lots.iter() {
            match &lot.status {
                LotStatus::Reserved(held)
                    if held.operator == me && turn.sight.view.spender(&held.ticket).is_none() =>
                {
                    let waiting =
                        earlier.remove(&id).unwrap_or(Waiting { since: tip, petty: None });
                    report(
                        "claim",
                        claim(turn, (lot, held), self.waiting.entry(id).or_insert(waiting)),
                    );
                }
                // If Takes need no seal, a mined Release is enough: Quay may halt before its burial.
                LotStatus::Reserved(Reservation { operator, gate, .. })
                | LotStatus::Released { operator, gate, .. }
                    if *operator == me =>
                {
                    report("take", take(turn, &mut self.unsealed, lot, *gate));
                }
                _ => {}
            }
        }
    }
}

fn claim(turn: &mut Turn, (lot, held): (&Lot, &Reservation), waiting: &mut Waiting) -> Outcome {
    let waited_blocks = turn.sight.tip().since(waiting.since);
    let (state, mut going) = (turn.sight.state, turn.patient_rate(waited_blocks));
    let graph = state.claim_graph(lot, held.operator)?;
    let seed = state.seed_of(lot, Claimant::Operator(held.operator))?;
    let (ladder, waited_blocks, claim) = match turn.wallet.seed_status(turn.context(), seed)? {
        SeedStatus::Behind(path) => {
            let rate = LEISURELY.needed(going, waited_blocks);
            return branches::mine(turn, path, &mut waiting.petty, rate);
        }
        SeedStatus::Ready => (LEISURELY, waited_blocks, Some(turn.sign(graph.claim().clone())?)),
        SeedStatus::Gone => {
            going = turn.going_rate();
            let mined = turn.sight.view.spender(&first_input(graph.claim()));
            (URGENT, mined.map_or(u32::MAX, |it| it.height.depth_at(turn.sight.tip())), None)
        }
    };
    let funded = held.releases.iter().filter(|(_, release)| turn.wallet.has(&release.funding));
    let best = funded.max_by_key(|(_, release)| release.fee_rate);
    let may_ask = claim.is_none() || held.releases.len() < LEISURELY_RELEASES_MAX;
    let id = LotId(lot.output.number);
    if best.is_none_or(|(_, it)| may_ask && it.fee_rate < ladder.needed(going, waited_blocks)) {
        ask_again(turn, (id, held), best.map(|(_, it)| it), ladder.bid(going, waited_blocks));
    }
    let Some((change, release)) = best else { return Ok(()) };
    let draft = release.draft(state.context(lot.signers.roster)?, &graph)?;
    // A higher Release was due a block ago, so Quay isn't answering.
    if claim.is_none()
        && release.fee_rate < URGENT.needed(going, waited_blocks.saturating_sub(1))
        && waited_blocks > 1
    {
        report("child", push_with_child(turn, &draft, URGENT.bid(going, waited_blocks)));
    }
    turn.send_sealed(Approval::Release { lot: id, txid: change.outpoint.txid }, draft, claim)
}

/// Raises a waiting Release's fee out of its change, which needs no new seal.
fn push_with_child(turn: &mut Turn, release: &Draft, fee_rate: FeeRate) -> Outcome {
    let wallet = turn.context().wallet(turn.keys.id)?;
    let change = release.coin(RELEASE_CHANGE_VOUT).ok_or(graph::Error::Empty("change output"))?;
    let fee = fee_at(fee_rate, release.vbytes() + CHILD_VBYTES);
    let rest = change.value.checked_sub(fee).unwrap_or_default().max(DUST_VALUE);
    turn.send(Draft::v3(vec![wallet.spend(change)], vec![wallet.holding(rest)])?)
}

fn ask_again(
    turn: &mut Turn,
    (id, held): (LotId, &Reservation),
    old: Option<&Release>,
    bid: FeeRate,
) {
    if turn.is_pending(|it| matches!(it, BridgeAction::Release { lot, .. } if *lot == id)) {
        return;
    }
    let kept = old.map(|old| old.funding.clone());
    let Some(funding) = kept.or_else(|| Some(vec![turn.funds.take_petty()?])) else { return };
    let fee_rate = old.map_or(bid, |old| bid.max(replacing(old.fee_rate)));
    let release = Release { receipts: held.receipts.clone(), funding, fee_rate };
    turn.request(BridgeAction::Release { lot: id, release });
}
