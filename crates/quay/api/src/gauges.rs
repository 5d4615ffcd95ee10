//! How the bridge stands in this node's copy of Quay, for `/metrics`.

use node_runtime::Metrics;
use quay_state::State;
use replica::Replica;

type Reading = fn(&State) -> u64;

/// The bridge's gauges: name, help and reading. Anyone can ask for these, so none may walk a table
/// that grows with the number of users.
const OF_THE_BRIDGE: [(&str, &str, Reading); 12] = [
    ("quay_keelchain_height", "Keelchain's height, as Quay knows it", |it| it.tip().0.into()),
    ("members_benched", "Operators and sequencers left out of new plans", unavailable),
    ("operators_sitting", "Operators with a seat", |it| it.sitting_operators().count() as u64),
    ("breaches_recorded", "Stolen lots and rogue seals", |state| {
        state.alarms.len() as u64 - rosters_with_lost_deposits(state)
    }),
    (
        "rosters_with_lost_deposits",
        "Rosters under which a deposit was lost",
        rosters_with_lost_deposits,
    ),
    ("deposits_unplanned", "Deposits with no plan yet", |it| it.unplanned.len() as u64),
    ("blocks_unread", "Keelchain blocks whose deposits wait for signers", blocks_unread),
    ("plans_signing", "Plans that are being signed", |it| it.signing_plans().count() as u64),
    ("plans_ordered", "Plans ordered since the genesis", |it| it.next_numbers().plans),
    ("withdrawals_queued", "Withdrawals with no batch yet", |it| it.queued.len() as u64),
    ("batch_wait_blocks", "How long the oldest batch has had no Payout mined", batch_wait_blocks),
    ("fee_rate_units_per_vbyte", "Keelchain's going rate, as Quay knows it", fee_rate),
];

pub(crate) fn register(replica: &Replica, metrics: &Metrics) {
    if !replica.head().state().has_bridge() {
        return;
    }
    for (name, help, read) in OF_THE_BRIDGE {
        let heads = replica.watch();
        metrics.reading(name, help, move || {
            let head = heads.borrow().clone();
            read(head.state()).cast_signed()
        });
    }
}

fn unavailable(state: &State) -> u64 {
    state.members().filter(|member| state.is_unavailable(*member)).count() as u64
}

fn blocks_unread(state: &State) -> u64 {
    (state.tip() + 1u32).since(state.first_unread()).into()
}

fn batch_wait_blocks(state: &State) -> u64 {
    let unpaid = state.batches.iter().map(|(_, batch)| batch);
    let unpaid = unpaid.filter(|batch| batch.mined.is_none() && !batch.withdrawals.is_empty());
    unpaid.map(|batch| state.tip().since(batch.made)).max().unwrap_or(0).into()
}

fn fee_rate(state: &State) -> u64 {
    state.keelchain().fee_rate.to_sat_per_vb_ceil()
}

/// Whoever has an old roster's keys can raise one of these alarms, so they must not hide the others.
fn rosters_with_lost_deposits(state: &State) -> u64 {
    let alarms = state.alarms.iter();
    alarms
        .filter(|(_, alarm)| matches!(alarm, quay_state::bridge::Alarm::DepositLost { .. }))
        .count() as u64
}
