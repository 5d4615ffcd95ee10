//! What must hold before a signer gives anything that moves coins.
//!
//! Quay's planning keeps most of these true by itself. They are checked again because a captured
//! Quay can feed its state machine false facts, and with the veto on a signer must stay safe even
//! then.

use bitcoin::TxOut;
use node_runtime::KEELCHAIN_LAG_BLOCKS_MAX;
use params::KeelHeight;
use quay_state::{
    OutputKey, State,
    bridge::{Approval, Lot, LotId, Payer, RosterChain, Signers, SweepPlan, View},
    codec,
};
use signing::Batch;
use tx_graph::{
    Claimant, Coin, Draft, GraphSignatures, RosterId, Sweep, SweptDeposit, output::DepositOutput,
};

use crate::Refusal;

/// An honest plan is due in six days or more. A captured Quay could make one that is due at once, and
/// leave its depositors no time to take their Refunds before it is unswept.
const DUE_AHEAD_BLOCKS_MIN: u32 = 4 * Sweep::DAY_BLOCKS;

/// The view holds what Quay buried, and is behind Quay's tip by no more than ordinary lag. Nothing's
/// safety rests on the second part, since a captured Quay can give any tip.
pub fn view_is_current(state: &State, view: &View) -> Result<(), Refusal> {
    view.check(state)?;
    let near = view.tip().filter(|tip| state.tip().since(tip.height) <= KEELCHAIN_LAG_BLOCKS_MAX);
    near.map(drop).ok_or(Refusal::Behind)
}

/// The view can judge the plan: it has had the block at which the plan was made and is as high as the
/// plan's deposits, or it has Quay's tip.
pub fn view_has_reached(state: &State, view: &View, plan: &SweepPlan) -> Result<(), Refusal> {
    let lot = plan.lots.first().and_then(|id| state.lots.get(id));
    let planned = lot.and_then(|lot| view.height_of(lot.output.planned_at));
    let needed = planned.map(|it| it.max(state.newest_deposit_height(&plan.sweep).unwrap_or(it)));
    let has_reached = needed.zip(view.tip()).is_some_and(|(needed, tip)| needed <= tip.height);
    (has_reached || view.holds(state.keelchain().tip)).then_some(()).ok_or(Refusal::Lagging)
}

/// Checks that a new lot has enough signers. Either every seat's operator signs, or a quorum of
/// sequencers substitutes for those who are left out or ejected. With the veto on, those left out
/// must also be too few to veto, not counting the ejections that Quay takes as proven. The caller
/// checks those: see [`crate::Ejections`].
pub fn signers_suffice(state: &State, signers: &Signers) -> Result<(), Refusal> {
    let roster_version = state.roster_version(signers.roster)?;
    let is_whole = signers.operators.iter().eq(roster_version.roster().operators.keys())
        && signers.operators.len() == roster_version.seats();
    let suffice = signers.operators.is_sorted_by(|one, next| one < next)
        && signers.substitutes.is_sorted_by(|one, next| one < next)
        && signers.operators.len() >= state.signers_needed(signers.roster)?
        && (is_whole || signers.substitutes.len() >= state.quorum());
    suffice.then_some(()).ok_or(Refusal::WrongSigners)
}

/// The roster of the plan's new lots is the one that follows from the founders, and is no older
/// than that of the lots that it migrates. A captured Quay can write any roster into a snapshot,
/// and could take the new lots with claimants of its own. Their own roster must be true as
/// well, or it could hide from a signer that it moves the lots alone.
pub fn roster_is_lawful(
    state: &State,
    roster_chain: &mut RosterChain,
    plan: &SweepPlan,
) -> Result<(), Refusal> {
    let id = plan.signers.roster;
    replay_rosters(state, roster_chain, id)?;
    let named = [
        Some(id),
        plan.migration.as_ref().map(|migration| migration.signers.roster),
        plan.sweep.migrated.as_ref().map(|migrated| migrated.roster),
    ];
    let is_lawful = |it| {
        let shown = state.roster_version(it).ok();
        it <= id && roster_chain.get(it).map(codec::encode) == shown.map(codec::encode)
    };
    named.into_iter().flatten().all(is_lawful).then_some(()).ok_or(Refusal::ForeignRoster)
}

/// Extends `roster_chain` as far as the roster `id`, by those of Quay's changes that are duly signed.
pub(crate) fn replay_rosters(
    state: &State,
    roster_chain: &mut RosterChain,
    id: RosterId,
) -> Result<(), Refusal> {
    while roster_chain.next_id() <= id {
        let change =
            state.roster_version(roster_chain.next_id())?.change().ok_or(Refusal::ForeignRoster)?;
        roster_chain.extend(change.clone()).map_err(|_| Refusal::ForeignRoster)?;
    }
    Ok(())
}

/// The Sweep charges no deposit more than the cap that its address commits to. The signatures cover
/// each input's script and value, so a captured Quay can misstate neither.
///
/// A migration may use up an operator's own deposit, which is paid for that purpose. Call this after
/// [`roster_is_lawful`], which extends `roster_chain`.
pub fn fees_are_within_caps(roster_chain: &RosterChain, sweep: &Sweep) -> Result<(), Refusal> {
    let fee_each = sweep.fee_each()?;
    let is_migration_fee = |deposit: &SweptDeposit| {
        sweep.migrated.is_some() && roster_chain.has_seated(&deposit.terms.refund_key)
    };
    let is_over =
        |deposit: &&SweptDeposit| fee_each > deposit.fee_max() && !is_migration_fee(deposit);
    let over = sweep.deposits.iter().find(is_over);
    over.map_or(Ok(()), |deposit| Err(Refusal::OverFeeCap(deposit.coin.outpoint)))
}

/// Each of the Sweep's `outputs` that holds coins is one of the plan's lots, so none goes without a graph.
pub fn lots_match(state: &State, plan: &SweepPlan, outputs: &[Coin]) -> Result<(), Refusal> {
    let is_output = |(output, id): (&Coin, _)| {
        let lot = state.lots.get(id).filter(|lot| lot.signers == plan.signers);
        lot.is_some_and(|lot| lot.output.coin() == *output)
    };
    let matches = plan.lots.len() == outputs.len() && outputs.iter().zip(&plan.lots).all(is_output);
    matches.then_some(()).ok_or(Refusal::WrongLots)
}

/// The deposits are on this node's own chain, and no Claim on the lots can be old enough to mature
/// before a Challenge has had time to be buried.
pub fn plan_fits_chain(
    state: &State,
    view: &View,
    plan: &SweepPlan,
    sweep: &Draft,
) -> Result<(), Refusal> {
    view_is_current(state, view)?;
    // A view that lags must not make a plan seem younger than it is.
    let (params, tip) =
        (state.params(), view.tip().ok_or(Refusal::Behind)?.height.max(state.tip()));
    let age_blocks_max =
        params.take_blocks.saturating_sub(params.release_blocks + params.burial_blocks);
    let is_nearly_due = plan.sweep.due().is_some_and(|due| due < tip + DUE_AHEAD_BLOCKS_MIN);
    for id in &plan.lots {
        let planned = state.lots.get(id).and_then(|lot| view.height_of(lot.output.planned_at));
        if is_nearly_due || planned.is_none_or(|planned| tip.since(planned) > age_blocks_max.into())
        {
            return Err(Refusal::Stale(*id));
        }
    }
    sweep_is_unmined(view, &last_deposit(state, plan)?)?;
    // A deposit that is swept again after its timeout may be older than the view. It is then among
    // the `unseen_deposits`.
    let is_too_old = |coin: &Coin| {
        let mined = state.deposits.get(&coin.outpoint).and_then(|deposit| deposit.mined);
        mined.is_some_and(|at| at < view.first()) && view.spender(&coin.outpoint).is_none()
    };
    let mut seen = deposits_of(plan, sweep).filter(|(coin, _)| !is_too_old(coin));
    seen.try_for_each(|deposit| is_unspent(view, deposit))
}

/// The Sweep's last deposit, with its output. Deposits are in the order of their blocks, so the last
/// is the likeliest to be in a view.
pub fn last_deposit(state: &State, plan: &SweepPlan) -> Result<(Coin, TxOut), Refusal> {
    let last = plan.sweep.deposits.last().ok_or(Refusal::WrongLots)?;
    let address = DepositOutput::new(state.context(last.roster)?, &last.terms);
    Ok((last.coin, address.holding(last.coin.value)))
}

/// Checks that the Sweep is not mined, as its unspent [`last_deposit`] shows, and returns the view's height.
/// If it were, its lots would have graphs already, whatever Quay says and whatever this node has
/// forgotten.
pub fn sweep_is_unmined(view: &View, deposit: &(Coin, TxOut)) -> Result<KeelHeight, Refusal> {
    is_unspent(view, deposit.clone())?;
    view.tip().map(|tip| tip.height).ok_or(Refusal::Behind)
}

/// The deposits that the view doesn't show. The caller asks its Keelchain node for them before it
/// gives out a signature on the Sweep: one that Quay made up could be made later, by an Unsweep,
/// and be swept again at once. A chain of those would burn it in fees, with no time for a Refund.
pub fn unseen_deposits(view: &View, plan: &SweepPlan, sweep: &Draft) -> Vec<(Coin, TxOut)> {
    deposits_of(plan, sweep).filter(|(coin, output)| !is_paid(view, *coin, output)).collect()
}

fn is_paid(view: &View, coin: Coin, output: &TxOut) -> bool {
    OutputKey::of(&output.script_pubkey).is_some_and(|key| view.pays(key, coin))
}

fn deposits_of(plan: &SweepPlan, sweep: &Draft) -> impl Iterator<Item = (Coin, TxOut)> {
    plan.sweep.deposits.iter().map(|deposit| deposit.coin).zip(sweep.prevouts())
}

fn is_unspent(view: &View, (coin, output): (Coin, TxOut)) -> Result<(), Refusal> {
    let is_unspent = is_paid(view, coin, &output) && view.spender(&coin.outpoint).is_none();
    is_unspent.then_some(()).ok_or(Refusal::NoDeposit(coin.outpoint))
}

/// Quay holds the lot's graph, with each claimant's signatures valid and under that claimant's name.
/// `batch` is the graph's.
pub fn graph_is_valid(state: &State, id: LotId, batch: &Batch) -> Result<(), Refusal> {
    let stored = state.graphs.get(&id).ok_or(Refusal::GraphNotStored(id))?;
    let lot = state.lots.get(&id).ok_or(Refusal::WrongLots)?;
    signs_graph(stored, lot, batch).then_some(()).ok_or(Refusal::GraphInvalid(id))
}

/// Whether `stored` are valid signatures on the lot's graph, whose batch is `batch`.
pub fn signs_graph(stored: &GraphSignatures, lot: &Lot, batch: &Batch) -> bool {
    let operators = stored.claims.keys().copied().map(Claimant::Operator);
    let claimants = operators.chain(stored.escapes.first().map(|_| Claimant::Quay));
    claimants.eq(lot.stake_outputs.keys().copied()) && batch.verify(&stored.in_order()).is_ok()
}

/// The coins that must be confirmed before `approval` is sealed: unconfirmed funding would let a
/// Payout be pinned. They may be older than any view, so the caller asks its Keelchain node.
pub fn funding(state: &State, approval: Approval) -> &[Coin] {
    let Approval::Attempt { batch, txid } = approval else { return &[] };
    match state.attempts.get(&(batch, txid)).map(|attempt| &attempt.payer) {
        Some(Payer::Operator(_, offer)) => &offer.funding,
        _ => &[],
    }
}
