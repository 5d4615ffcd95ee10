//! What a sequencer should do, given a confirmed state and its own view. No I/O.

use std::{collections::BTreeSet, time::Duration};

use bitcoin::FeeRate;
use quay_state::bridge::{
    Approval, BridgeAction, KeelBlockId, LotStatus, Member, SweepPlan, SweepPlanId, View,
};
use quay_state::{SequencerIndex, State};
use signing::Keypair;

use crate::Part;

/// A sequencer reports the going rate again only once it has moved by more than this. A smaller
/// move is noise: everything that Quay pays starts a quarter above the going rate.
const FEE_MOVE_PERCENT: u64 = 10;
/// The CPU time of a signer's whole part in one MuSig2 signature (`journal/musig-sessions.md`).
const COVENANT_SIGNATURE: Duration = Duration::from_micros(200);
/// The same with FROST.
const SEAL_SIGNATURE: Duration = Duration::from_millis(1);

/// The plans that `me` must get signed now.
pub fn plans_to_sign(state: &State, me: SequencerIndex) -> impl Iterator<Item = SweepPlanId> {
    let is_mine = move |id: &_| state.plans.get(id).is_some_and(|plan| plan.coordinator == me);
    state.signing_plans().filter(is_mine)
}

/// The signers, sealers and coordinators of all the plans that are being signed.
pub fn awaited_signers(state: &State) -> BTreeSet<Member> {
    let plans = state.signing_plans().filter_map(|id| state.plans.get(&id));
    plans.flat_map(|plan| plan.depends_on().chain([Member::Sequencer(plan.coordinator)])).collect()
}

/// The work that an honest signer may have to do before it answers a call about `plan`, as it takes
/// the oldest plan first.
pub fn work_up_to(state: &State, plan: SweepPlanId) -> Duration {
    let work = |plan: &SweepPlan| {
        let graphs = plan.lots.iter().map(|lot| Part::Graph(*lot).signatures_max(state, plan));
        let sealed = plan.sealings.iter().map(|sealing| u32::from(sealing.inputs));
        // A sequencer signs these twice, with two pair keys.
        let shared: usize =
            plan.key_signings.iter().map(|signing| usize::from(signing.inputs)).sum();
        COVENANT_SIGNATURE * (graphs.sum::<usize>() + plan.inputs() + shared) as u32
            + SEAL_SIGNATURE * sealed.sum()
    };
    let place = state.signing_place(plan);
    let ahead = state.signing_plans().filter(|id| state.signing_place(*id) <= place);
    ahead.filter_map(|id| state.plans.get(&id)).map(|plan| work(plan)).sum()
}

/// Whether a round's `members` might all be cheats, as those of an old roster or an old lot might.
pub fn may_all_cheat(state: &State, members: &[Member]) -> bool {
    let sequencers = members.iter().filter(|member| matches!(member, Member::Sequencer(_)));
    sequencers.count() <= state.cheats_max()
        && state.sitting_operators().any(|id| !members.contains(&Member::Operator(id)))
}

/// Whether a plan's signed Sweep could go in the next block: neither it nor a rival is mined.
pub fn awaits_mining(plan: &SweepPlan, view: &View) -> bool {
    plan.sweep.deposits.iter().all(|deposit| view.spender(&deposit.coin.outpoint).is_none())
}

/// Whether `seen` is far enough from `me`'s last report to be worth another.
pub fn fee_rate_moved(state: &State, me: SequencerIndex, seen: FeeRate) -> bool {
    state.keelchain().fee_reports.get(usize::from(me.0)).is_some_and(|reported| {
        let reported = reported.to_sat_per_kwu();
        reported.abs_diff(seen.to_sat_per_kwu()) > reported * FEE_MOVE_PERCENT / 100
    })
}

/// What the holder of `keypair` still has to contribute to the FROST key's DKG, if anything. An
/// error names a sequencer whose contribution was bad.
pub fn seal_key_contribution(
    state: &State,
    keypair: &Keypair,
) -> Option<Result<BridgeAction, signing::Error>> {
    let formation = state.seal_key_in_the_making()?;
    let is_due = formation.missing().contains(&keypair.x_only_public_key().0);
    is_due.then(|| formation.contribution(keypair).map(BridgeAction::MakeSealKey))
}

/// What the holder of `keypair` still has to send, so that new sequencers get shares of earlier keys.
pub fn seal_repair_messages(
    state: &State,
    keypair: &Keypair,
) -> impl Iterator<Item = Result<BridgeAction, signing::Error>> {
    let own = state.seal_repairs_due().filter(|(_, it)| it.awaits(&keypair.x_only_public_key().0));
    own.filter_map(|((key, seat), repair)| {
        let message = repair.message(&*state.seal_group(key)?, keypair).map(Box::new);
        Some(message.map(|message| BridgeAction::RepairSealShare { key, seat, message }))
    })
}

/// A sequencer does its block duties whenever this changes: with each Keelchain block, and at a
/// handover, whose batons must move before any more of their keys are lost.
pub fn block_duties_due_at(state: &State) -> (KeelBlockId, usize) {
    (state.keelchain().tip, state.retired.len())
}

/// Quay's own transactions that `me` should send in this Keelchain block.
///
/// One more sequencer sends than can cheat, and the turn moves with each block, so those that are
/// down but not yet listed cost one block at most.
pub fn own_to_send(state: &State, view: &View, me: SequencerIndex) -> Vec<Approval> {
    let is_present = |index: &_| !state.is_unavailable(Member::Sequencer(*index));
    let present: Vec<_> = state.sequencers().filter(is_present).collect();
    let senders = state.cheats_max() + 1;
    let first = (state.tip().0 as usize * senders).checked_rem(present.len()).unwrap_or(0);
    let is_my_turn = present.iter().cycle().skip(first).take(senders).any(|index| *index == me);
    if !is_my_turn && !present.is_empty() {
        return Vec::new();
    }
    let mut approvals = state.own_approvals();
    approvals.retain(|approval| !is_idle_escape(state, view, *approval));
    approvals
}

/// Whether an Escape has nothing to send: its mined claim is still maturing, or its Escape
/// connector is spent.
fn is_idle_escape(state: &State, view: &View, approval: Approval) -> bool {
    let Approval::Escape { lot } = approval else { return false };
    let Some(lot) = state.lots.get(&lot) else { return true };
    let LotStatus::Escaping { take_connector, .. } = lot.status else { return true };
    let Ok(graph) = state.escape_graph(lot) else { return true };
    let stake_output = graph.claim().unsigned().input.first().map(|input| input.previous_output);
    let claimed = stake_output.and_then(|stake_output| view.spender(&stake_output));
    let matures = claimed.map(|claim| claim.height + state.params().escape_blocks);
    view.spender(&take_connector).is_some() || matures.is_some_and(|at| at > state.tip() + 1u32)
}
