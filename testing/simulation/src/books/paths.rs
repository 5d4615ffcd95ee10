//! Names what the ledgers did, for the coverage counts and the trace.

use quay_state::{
    Action, Event, Leg, LegRole, Outcome, State,
    bridge::{BridgeAction, BridgeEvent, LotStatus},
};
use tx_graph::Claimant;

use super::chain::{End, Move};
use crate::stage::SimulationStage;

pub(super) fn note_move(stage: &mut SimulationStage, it: &Move) {
    tracing::info!("buried: {it:?}");
    let is_honest = |claimant| matches!(claimant, Claimant::Operator(id) if stage.is_honest(id));
    let path = match *it {
        Move::Sweep { is_rescue: false, .. } => "buried: Sweep",
        Move::Sweep { is_rescue: true, .. } => "buried: Sweep by rescue",
        Move::OverdueSweep => "buried: overdue Sweep",
        Move::Unsweep(_) => "buried: Unsweep",
        Move::Refund => "buried: Refund",
        Move::Payout(Some(_)) => "buried: Payout",
        Move::Payout(None) => "buried: escape payout",
        Move::Void => "buried: Void",
        Move::QuayCommitment => "buried: Quay commitment",
        Move::Refill => "buried: refill of a baton",
        Move::Merge => "buried: Merge",
        Move::Cash => "buried: Cash",
        Move::Redeem => "buried: Redeem",
        Move::PromptTake => "buried: prompt Take",
        Move::Bump => "buried: bump",
        Move::Claim => "buried: claim",
        Move::TakeConnector { tag, end, .. } => match (tag.claimant, end) {
            (Claimant::Quay, End::Taken) => "buried: Escape",
            (Claimant::Quay, _) => "buried: Veto of an Escape",
            (_, End::Taken) => "buried: Take",
            (_, End::Recovered) => "buried: a stake taken back",
            (claimant, _) if is_honest(claimant) => {
                "buried: a slow honest operator loses its stake"
            }
            (_, End::Challenged) => "buried: Challenge",
            (_, End::Vetoed) => "buried: Veto",
        },
    };
    stage.coverage.reach(path);
}

pub(super) fn note_block(stage: &mut SimulationStage, height: usize) {
    let (parent, block) = (&stage.quay.log[height - 1].state, &stage.quay.log[height]);
    let mut paths = vec!["quay: block"];
    if let Some(facts) = &block.facts {
        paths.extend(facts.vanished.iter().map(|_| "quay: a reorg takes a deposit"));
        paths.extend(facts.unspent.iter().map(|_| "quay: a reorg takes a spend"));
        paths.extend(facts.stake_donations.iter().map(|_| "quay: is given stake outputs"));
        paths.extend(facts.double_spenders.iter().map(|_| "quay: bars an operator"));
    }
    if block.state.unplanned.iter().any(|(_, held)| held.is_some()) {
        paths.push("quay: holds a deposit for stake outputs");
    }
    if !block.state.mined_parts.is_empty() {
        paths.push("quay: sees a partial Payout mined");
    }
    if parent.lacks_deposit_keys() && block.state.latest_roster_version().deposit_keys().is_some() {
        paths.push("quay: adopts deposit keys");
    }
    if adversary::is_outgrown_payout_mined(&block.state) {
        paths.push("quay: sees an outgrown Payout mined");
    }
    if block.state.lanes.len() > parent.lanes.len() {
        paths.push("quay: adds lanes");
    }
    for (request, outcome) in &block.requests {
        let Action::Bridge(action) = &request.action else { continue };
        let sender = parent.member(request.account).ok();
        tracing::info!("{sender:?} {outcome:?}: {:.260}", format!("{action:?}"));
        paths.extend(
            matches!(outcome, Outcome::Accepted { .. }).then(|| of_action(action)).flatten(),
        );
    }
    for event in &block.events {
        paths.extend(match event {
            Event::Leg(Leg { role: LegRole::Unlock, .. }) => Some("quay: unlocks a lock"),
            Event::Leg(Leg { role: LegRole::Return, .. }) => Some("quay: returns a lock"),
            _ => None,
        });
        let Event::Bridge(event) = event else { continue };
        tracing::info!("{event:?}");
        paths.extend(of_event(parent, &block.state, event));
    }
    paths.into_iter().for_each(|path| stage.coverage.reach(path));
}

fn of_event(parent: &State, state: &State, event: &BridgeEvent) -> Option<&'static str> {
    let is_rescue =
        |id| parent.plans.get(&id).is_some_and(|it| it.sweep.rescuer_of_lots().is_some());
    match event {
        BridgeEvent::Planned { plan } => state.plans.get(plan).map(|plan| match () {
            () if plan.migration.is_some() => "quay: plans a migration",
            () if !plan.sweep.escape_outputs.is_empty() => "quay: plans to sweep the escape output",
            () if !plan.signers.substitutes.is_empty() => "quay: plans with substitutes",
            () if plan.sweep.deposits.len() > 1 => "quay: plans a pooled Sweep",
            () => "quay: plans a plain Sweep",
        }),
        BridgeEvent::Minted { deposit, sweep, .. } => {
            let newest =
                parent.deposits.get(deposit).and_then(|it| parent.plans.get(it.plans.last()?));
            let is_older = newest.is_some_and(|plan| plan.txid != *sweep);
            Some(if is_older {
                "quay: mints for a plan that it had given up"
            } else {
                "quay: mints"
            })
        }
        BridgeEvent::Advanced { .. } => Some("quay: a deposit is advanced"),
        BridgeEvent::Refunded { deposit, .. } => {
            state.deposits.get(deposit)?.advance.map(|_| "quay: an advanced deposit is refunded")
        }
        BridgeEvent::Joined { .. } => Some("quay: seats a newcomer"),
        BridgeEvent::Rotated { .. } => Some("quay: rotates a key"),
        BridgeEvent::Retired { .. } => Some("quay: lets an operator go"),
        BridgeEvent::Migrated { lot, .. } => parent.lots.get(lot).map(|lot| match lot.status {
            LotStatus::Migrating(id) if is_rescue(id) => "quay: a lot is migrated by rescue",
            LotStatus::Migrating(_) => "quay: a lot is migrated",
            _ => "quay: a lot is migrated by a plan that it had given up",
        }),
        BridgeEvent::Reclaimed { .. } => Some("quay: gives a withdrawal back"),
        BridgeEvent::CashedIn { .. } => Some("quay: cashes credit in"),
        BridgeEvent::StakesRepaid { .. } => Some("quay: repays fronted stake outputs"),
        BridgeEvent::Forfeited { .. } => Some("quay: a receipt is forfeited"),
        BridgeEvent::Slashed { .. } => Some("quay: slashes"),
        _ => None,
    }
}

fn of_action(action: &BridgeAction) -> Option<&'static str> {
    Some(match action {
        BridgeAction::Merge(it) if it.to != it.operator => {
            "quay: a rotated-to key sends its old key credit"
        }
        BridgeAction::Pass { .. } => "quay: a batch is passed on",
        BridgeAction::PayMore { .. } => "quay: a batch grows",
        BridgeAction::CloseBatch { .. } => "quay: an operator closes a batch",
        BridgeAction::PayPart { .. } => "quay: approves a partial Payout",
        BridgeAction::WithdrawWithoutDeadline { .. } => "quay: takes a withdrawal with no deadline",
        BridgeAction::Split { .. } => "quay: a batch is split",
        BridgeAction::AddStakeOutputs(_) => "quay: stake outputs are added",
        BridgeAction::PublishList(list) if !list.spoilers.is_empty() => "quay: a spoiler is listed",
        BridgeAction::ReportPresence => "quay: a member that was away is back",
        BridgeAction::ReportClaim { .. } => "quay: a false claim is reported",
        _ => return None,
    })
}
