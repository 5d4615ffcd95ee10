//! Checks where coins are put: the vault's must be under a valid graph, and an honest operator's
//! under its own key.

use std::collections::BTreeSet;

use bitcoin::{Amount, OutPoint, Script, TxOut, Txid};
use keelchain::Verified;
use params::{KeelHeight, Params, fee_at, scale};
use quay_state::bridge::{Batch, Member};
use tx_graph::{ClaimTag, Claimant, OperatorId, output::anchor};

use super::chain::Reading;
use crate::{Violation, stage::SimulationStage};

/// The dearest that an honest bid gets: a Release at 128 times a tenfold fee. Only a Payout that
/// the market forces higher may pass it, or a bump that a cheat does.
const FEE_MAX: Amount = Amount::from_sat(10_000_000);
/// What `docs/operating/operator.md` lets a payment to itself cost.
const OWN_PAYMENT_FEE_MAX: Amount = Amount::from_sat(50_000_000);
/// What `docs/operating/operator.md` lets a Payout believe of the going rate: this many times the
/// normal one,
const BELIEVED_TIMES: u64 = 20;
/// and this many times more for each block that its users have used up,
const BELIEVED_STEP: u64 = 4;
/// or all that has lasted this many blocks.
const LASTING_BLOCKS: usize = 6;
/// It bids a tenth more.
const BID_PERCENT: u64 = 110;
/// It lets a Payout that blocks keep leaving out pay this, the default ceiling,
const PAYOUT_FEE_MAX: Amount = Amount::ONE_BTC;
/// once it has missed this many blocks,
const MISSES_TO_CEILING: u32 = 10;
/// and this many times less for each one fewer.
const CLIMB_STEP: u64 = 4;
/// After this many it may skip ahead, to reach the ceiling in a withdrawal's last block.
const MISSES_TO_HURRY: u32 = 2;

/// Each of a buried Sweep's lots has a valid graph on Quay, which a cheat can't get around.
pub(super) fn check_lots(stage: &SimulationStage, sweep: Txid) -> Result<(), Violation> {
    let state = stage.quay.state();
    let outputs =
        stage.keel.chain().transaction(&sweep).into_iter().flat_map(|it| it.transaction.created());
    for (outpoint, output) in outputs.filter(|(_, output)| output.script_pubkey.is_p2tr()) {
        let is_guarded = state.lots.iter().filter(|(_, lot)| lot.output.outpoint == outpoint).any(
            |(id, lot)| {
                let is_honest = |member: Member| stage.node(member).is_honest();
                let graph = state.lot_graph(lot).ok().zip(state.graphs.get(id));
                lot.signers.members().any(is_honest)
                    && !stage.signed.has_other_graph(outpoint, *id)
                    && state
                        .covenant(&lot.signers)
                        .is_ok_and(|it| it.lot().holding(lot.output.value) == *output)
                    && graph.is_some_and(|(graph, signatures)| graph.verify(signatures).is_ok())
            },
        );
        if !is_guarded {
            return Err(Violation::Unguarded(outpoint));
        }
    }
    Ok(())
}

/// In the newest block, no honest operator loses anything but a sane fee, what it fronts and
/// the price of a tree for Quay.
pub(super) fn check_spending(stage: &SimulationStage, chain: &Reading) -> Result<(), Violation> {
    for operator in stage.operators().filter(|id| stage.is_honest(*id)) {
        let mut mined = stage.keel.chain().tip().transactions.iter();
        if let Some(it) = mined.find(|it| is_wasted(stage, chain, operator, it)) {
            let (fee, allowed) = (it.fee, forced_fee(stage, operator, it));
            let quoted = Vec::from_iter(stage.keel.quoted.iter().rev().take(12));
            tracing::info!(%fee, ?allowed, ?quoted, "wasted: {:?}", it.body);
            let reason = match it.prevouts.contains(&anchor::output()) {
                true => "gave its coins away in a bump",
                false => "gave its coins away",
            };
            return Err(Violation::Wronged { operator, reason });
        }
    }
    Ok(())
}

/// Whether `value` buys a tree for Quay in this operator's name, so that it is repaid.
fn is_fronting_price(state: &quay_state::State, id: OperatorId, value: Amount) -> bool {
    let most = (value.to_sat() / state.params().quay_stake_size().to_sat()) as u32;
    (1..=most).rev().any(|count| state.fronting_price(id, count) == Some(value))
}

fn is_wasted(stage: &SimulationStage, chain: &Reading, id: OperatorId, it: &Verified) -> bool {
    let context = &stage.cast.context;
    let is_of = |id, script: &Script| {
        [context.wallet(id), context.receipt(id)]
            .iter()
            .flatten()
            .any(|it| it.script_pubkey() == script)
            || context.stake_script(Claimant::Operator(id)) == Ok(script)
    };
    let is_own = |script: &Script| is_of(id, script);
    let state = stage.quay.state();
    let mut keys: Vec<_> = stage.operators().collect();
    keys.retain(|key| state.rotated_to(*key) == state.rotated_to(id));
    let is_own_take_connector = |txid| {
        let claim = stage
            .keel
            .chain()
            .transaction(&txid)
            .and_then(|it| ClaimTag::read(&it.transaction.body));
        claim.is_some_and(|tag| tag.claimant == Claimant::Operator(id))
    };
    let is_take = !it.body.output.contains(&anchor::output())
        && it.spent().any(|coin| coin.vout == 0 && is_own_take_connector(coin.txid));
    let is_its = is_take || it.prevouts.iter().any(|prevout| is_own(&prevout.script_pubkey));
    let is_stake_donation = |output: &TxOut| {
        stage.in_some_roster(|then| then.stake_script(Claimant::Quay) == Ok(&output.script_pubkey))
            && is_fronting_price(&state, id, output.value)
    };
    let strays = it.body.output.iter().any(|output| {
        let script = &output.script_pubkey;
        !(keys.iter().any(|key| is_of(*key, script))
            || chain.payees.contains_key(script)
            || stage.migration_fee_scripts.get(script) == Some(&id)
            || stage.in_some_roster(|then| **script == *then.baton().script_pubkey())
            || is_stake_donation(output)
            // A partial Payout's padding holds nothing.
            || output.value == Amount::ZERO
            || *output == anchor::output())
    });
    let to_itself = || {
        let wallet = context.wallet(id).ok()?.script_pubkey();
        let is_payment = it.prevouts.iter().all(|it| *it.script_pubkey == *wallet)
            && it.body.output.iter().all(|it| is_own(&it.script_pubkey) || is_stake_donation(it));
        // A fee can't be lowered, so it is judged by when it was bid.
        let last = KeelHeight(stage.keel.tip().0 - 1);
        let first = stage.keel.first_sent.get(&it.txid).map_or(last, |at| last.min(*at));
        lasting_fee(stage, it, first).max(lasting_fee(stage, it, last)).filter(|_| is_payment)
    };
    let forced = || forced_fee(stage, id, it).or_else(to_itself);
    let is_dear = it.fee > FEE_MAX && forced().is_none_or(|most| it.fee > most);
    is_its && ClaimTag::read(&it.body).is_none() && (strays || is_dear)
}

/// What the market asks of a payment to an operator's own wallet at `tip`: the rate that has lasted,
/// or if that is high and a batch waits, the highest since.
fn lasting_fee(stage: &SimulationStage, it: &Verified, tip: KeelHeight) -> Option<Amount> {
    let (state, quoted) = (stage.quay.state(), stage.keel.quoted.range(..=tip));
    let rates = quoted.rev().take(LASTING_BLOCKS).map(|(_, rate)| *rate);
    let lasting = rates.clone().min()?;
    let is_pressed = lasting > scale(state.params().normal_fee_rate, BELIEVED_TIMES * 100)
        && state
            .batches
            .iter()
            .any(|(_, it)| it.made <= tip && it.mined.is_none_or(|by| by.height > tip));
    let rate = if is_pressed { rates.max()? } else { lasting };
    // A replacement must pay the whole fee of a larger payment that it evicts.
    let evicted_vbytes = stage.keel.rival_vbytes_max(it.body.input.first()?.previous_output);
    let vbytes = evicted_vbytes.max(it.body.vsize() as u64);
    Some(fee_at(scale(rate, BID_PERCENT), vbytes).min(OWN_PAYMENT_FEE_MAX))
}

/// If this is the operator's Payout, the most that the market has asked of it for its users, or that the
/// blocks it missed allow. Promise 3 has no price limit, but nothing excuses a multiple of such a rate,
/// or believing it early.
fn forced_fee(stage: &SimulationStage, id: OperatorId, it: &Verified) -> Option<Amount> {
    let state = stage.quay.state();
    let (number, batch, payer) = state.batches.iter().find_map(|(number, _)| {
        Some((
            *number,
            state.settled_by(*number, it.txid)?,
            &state.attempts.get(&(*number, it.txid))?.payer,
        ))
    })?;
    let batch = &batch;
    payer.offer_by(id)?;
    let believed = stage.keel.quoted.range(batch.made..).map(|(tip, going)| {
        let times = BELIEVED_STEP.saturating_pow(used_blocks(stage, batch, *tip));
        let percent = times.saturating_mul(BELIEVED_TIMES * 100);
        let recent = stage.keel.quoted.range(..=tip).rev().take(LASTING_BLOCKS);
        let lasting = recent.map(|(_, rate)| *rate).fold(*going, Ord::min);
        scale(state.params().normal_fee_rate, percent).clamp(lasting, *going)
    });
    let vbytes = state.approved_attempt(number, it.txid).ok()?.vbytes();
    let believed = believed.max().filter(|_| !batch.withdrawals.is_empty());
    let asked = believed.map(|rate| fee_at(scale(rate, BID_PERCENT), vbytes));
    // A block that another's partial Payout took was missed too.
    let parts = state.mined_parts.get(&number).into_iter().flatten();
    let parts = parts.filter_map(|part| stage.keel.chain().transaction(&part.by.txid));
    let earlier = parts.map(|part| part.transaction.body.input[0].previous_output);
    let batons = BTreeSet::from_iter(earlier.chain([payer.baton().outpoint]));
    let bids = batch.made.0..stage.keel.tip().0;
    // An outgrown rival could take one of the blocks that are left.
    let mut rivals = state.attempts_at(number).filter(|(_, it)| it.payer.baton() == payer.baton());
    let at_risk = u32::from(rivals.any(|(txid, _)| state.is_outgrown(number, txid)));
    let rung =
        bids.map(|tip| rung_at(stage, (id, batch), (&batons, at_risk), KeelHeight(tip))).max();
    let share = CLIMB_STEP.pow(MISSES_TO_CEILING.saturating_sub(rung.unwrap_or(0)));
    asked.max(Some((PAYOUT_FEE_MAX / share * BID_PERCENT / 100).min(PAYOUT_FEE_MAX)))
}

/// The batch's age at `tip`, or if that is more, the wait of its oldest withdrawal that is still in
/// time and the blocks that the queue then needed.
fn used_blocks(stage: &SimulationStage, batch: &Batch, tip: KeelHeight) -> u32 {
    let state = stage.quay.state();
    let rows = batch.withdrawals.iter().filter_map(|id| state.withdrawals.get(id));
    let ages = rows.map(|it| tip.since(it.requested));
    let waited = ages.filter(|age| *age < Params::PAYOUT_BLOCKS.into()).max();
    // An operator may see a block before Quay does.
    let then =
        stage.quay.log.iter().filter(|it| [it.state.tip(), it.state.tip() + 1u32].contains(&tip));
    let queue = then.map(|it| it.state.queue_blocks()).max();
    tip.since(batch.made).max(waited.unwrap_or(0) + queue.unwrap_or(0))
}

/// How far a bid at `tip` may have climbed. Waiting counts only if blocks have really been missed, and
/// only for a withdrawal that can still be paid in time. An empty batch climbs only while one is queued.
fn rung_at(
    stage: &SimulationStage,
    (id, batch): (OperatorId, &Batch),
    (batons, at_risk_blocks): (&BTreeSet<OutPoint>, u32),
    tip: KeelHeight,
) -> u32 {
    let state = stage.quay.state();
    let missed: u32 = batons.iter().map(|baton| stage.keel.missed_blocks(id, *baton, tip)).sum();
    if batch.withdrawals.is_empty() {
        let awaited = stage.quay.log.iter().filter(|it| !it.state.queued.is_empty());
        let tips = BTreeSet::from_iter(awaited.map(|it| it.state.tip()));
        return missed.min(tips.range(batch.made..=tip).count() as u32);
    }
    let rows = batch.withdrawals.iter().filter_map(|id| state.withdrawals.get(id));
    let ages = rows.map(|it| tip.since(it.requested));
    let hurried =
        ages.filter(|age| missed >= MISSES_TO_HURRY && *age < Params::PAYOUT_BLOCKS.into());
    hurried.map(|age| (age + at_risk_blocks).saturating_sub(1)).fold(missed, u32::max)
}
