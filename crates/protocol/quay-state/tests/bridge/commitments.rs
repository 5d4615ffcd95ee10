//! Quay commitments: when they are made, what they cost, and what follows one that Quay never approved.

use bitcoin::{Amount, FeeRate, Transaction};
use keelchain::Reorg;
use quay_state::bridge::{
    Alarm, BLOCK_BATCHES, BridgeAction, BridgeRefusal, DepositStatus, LaneId, Restart, Trace,
    WithdrawalStatus,
};
use quay_state::{Action, QuayHeight, SequencerIndex, State};
use testkit::Cast;
use testkit::world::{By, RATE, World, coins};
use tx_graph::{QuayCommitment, Void, output::DepositOutput};

use super::traces::trace_on;

fn idle() -> World {
    World::committed(Cast::new(4, 4, 0).unwrap())
}

fn transfer(world: &mut World) {
    let action = Action::transfer(By::Stranger.key().id(), coins(1) / 100);
    assert!(world.request(By::User, world.state.rules().fee, action).is_accepted());
}

fn report_rate(world: &mut World, times: u64) {
    for seat in 0..4 {
        let report = BridgeAction::ReportFeeRate(params::scale(RATE, 100 * times));
        world.ask(world.holder(SequencerIndex(seat)), report).unwrap();
    }
}

fn rate_of(world: &World, transaction: &Transaction) -> FeeRate {
    let spent = world.keelchain.output(&transaction.input[0].previous_output).unwrap().value;
    (spent - transaction.output[0].value) / transaction.weight()
}

fn is_committed(trace: Option<Trace>) -> bool {
    matches!(trace, Some(Trace::Commitment(_)))
}

/// Puts Quay back to `image`, as when its owners consent to a loss. Keelchain stays as it is.
fn go_on_from(world: &mut World, image: &World) {
    (world.state, world.view) = (image.state.clone(), image.view.clone());
    world.follow();
    world.learn();
}

#[test]
fn an_idle_bridge_makes_none_and_duties_cause_none() {
    let mut world = idle();
    report_rate(&mut world, 2);
    world.restart(0..1);
    assert_eq!(world.mine_committing(20), 0);
    assert!(world.state.commitments.is_empty(), "the lane is handed back");
}

#[test]
fn a_users_request_is_committed_to_at_once_and_later_ones_with_the_next_block() {
    for veto_operators in [0, 1] {
        let mut world = World::committed(Cast::new(4, 4, veto_operators).unwrap());
        let (image, parent) = (world.state.clone(), world.height());
        transfer(&mut world);
        let says = QuayCommitment::read(&world.commit()[0]).unwrap();
        assert_eq!((says.height, says.digest), (parent.0, world.parent_digest.0));
        assert_eq!(trace_on(&world, &image), Some(Trace::Commitment(says)));
        assert_eq!(trace_on(&world, &world.state), None);

        let image = world.state.clone();
        transfer(&mut world);
        assert_eq!(world.commit(), []);
        assert_eq!(trace_on(&world, &image), None, "this is what can still be dropped");
        assert_eq!(world.mine_committing(10), 1);
        assert!(is_committed(trace_on(&world, &image)));
    }
}

#[test]
fn a_busy_bridge_mines_one_a_block_in_one_lane() {
    let mut world = idle();
    for _ in 0..20 {
        transfer(&mut world);
        transfer(&mut world);
        assert_eq!(world.mine_committing(1), 1);
        let lanes = Vec::from_iter(world.state.commitments.iter().map(|(_, row)| row.lane));
        assert!(lanes.len() <= 6 && lanes.iter().all(|lane| *lane == lanes[0]));
    }
}

#[test]
fn a_mint_is_committed_to_and_then_the_bridge_is_idle_again() {
    let mut world = idle();
    world.open().unwrap();
    let [deposit] = world.deposit([coins(3)]);
    world.sweep(deposit);
    world.mine_committing(5);
    let image = world.state.clone();
    world.mine_committing(1);
    assert!(matches!(world.row(deposit).status, DepositStatus::Minted { .. }));
    assert_eq!(world.mine_committing(12), 1);
    assert!(is_committed(trace_on(&world, &image)));
}

#[test]
fn a_restart_of_more_sequencers_than_can_cheat_replaces_the_unmined_one() {
    let mut world = idle();
    transfer(&mut world);
    world.commit();
    let image = world.state.clone();
    for _ in 0..40 {
        world.restart(0..1);
    }
    assert_eq!(world.commit(), [], "one cheat can force a commitment");
    assert_eq!(world.state.restarts.get(&SequencerIndex(0)).unwrap().len(), 32);
    let stale = BridgeAction::ReportRestart(Restart { height: QuayHeight(1), time_ms: 0 });
    assert_eq!(world.ask(By::Sequencer(0), stale.clone()), Err(BridgeRefusal::AlreadyDone));
    assert_eq!(world.ask(By::User, stale), Err(BridgeRefusal::NotASequencer));

    world.restart(1..2);
    assert_eq!(world.commit().len(), 1);
    assert!(is_committed(trace_on(&world, &image)));
}

#[test]
fn a_deposit_whose_address_was_opened_late_waits_no_block_for_its_commitment() {
    let mut world = idle();
    let script = DepositOutput::new(&world.cast.context, &world.terms()).script_pubkey().into();
    let deposit = world.fund(script, coins(3));
    transfer(&mut world);
    world.commit();
    let image = world.state.clone();
    world.open().unwrap();
    world.learn();
    let plan = world.state.plans.get(&world.plan_of(deposit)).unwrap().clone();
    let [commitment] = &world.commit()[..] else { panic!("the deposit has no commitment") };
    assert!(rate_of(&world, commitment) > plan.fee_rate);
    assert!(is_committed(trace_on(&world, &image)));
}

#[test]
fn a_rival_that_is_mined_instead_leaves_the_later_blocks_to_the_next() {
    let mut world = idle();
    transfer(&mut world);
    let withheld = world.commitments().remove(0);
    let image = world.state.clone();
    world.restart(0..2);
    world.send(&withheld);
    world.mine(1);
    assert_eq!(trace_on(&world, &image), None);
    assert_eq!(world.mine_committing(8), 1);
    assert!(is_committed(trace_on(&world, &image)));
    assert!(world.state.commitments.is_empty() && world.state.adopted_commitment.is_empty());
}

#[test]
fn commitments_that_a_reorg_takes_are_replaced_whether_or_not_the_mempool_has_them() {
    for are_dropped in [false, true] {
        let mut world = idle();
        let mut sent = Vec::new();
        for _ in 0..4 {
            transfer(&mut world);
            sent.extend(world.commit().iter().map(Transaction::compute_txid));
            world.mine(1);
        }
        let image = world.state.clone();
        transfer(&mut world);
        let drop = if are_dropped { sent } else { Vec::new() };
        world.reorg(Reorg { depth: 4, drop, ..Reorg::default() });
        world.commit();
        assert!(is_committed(trace_on(&world, &image)), "dropped: {are_dropped}");
        world.mine_committing(12);
        assert!(world.state.commitments.is_empty() && !world.state.has_rogue_seal());
    }
}

#[test]
fn an_unmined_commitment_follows_the_market_and_never_drains_the_lanes() {
    let mut world = idle();
    transfer(&mut world);
    let first = world.commitments();
    world.mine(3);
    assert_eq!(world.commitments(), first, "it pays enough, so it stands");
    report_rate(&mut world, 10);
    world.mine(1);
    assert!(rate_of(&world, &world.commitments()[0]) >= params::scale(RATE, 1_400));

    report_rate(&mut world, 1_000);
    let full = world.state.settings().baton_value;
    for _ in 0..40 {
        transfer(&mut world);
        world.mine_committing(1);
    }
    assert!(world.state.committing.get(&()).unwrap().is_blocked, "nobody is told");
    world.mine_committing(7);
    let batons = Vec::from_iter(world.state.lanes.iter().map(|(_, lane)| lane.baton.value));
    assert!(batons[..=BLOCK_BATCHES].iter().all(|value| *value == full));
    assert!(batons.iter().all(|value| *value >= full / 16));

    // An operator refills a lane that was handed back, and commitments go on.
    report_rate(&mut world, 1);
    let (refill, _) = world.state.batches.iter().next().unwrap();
    let (refill, funding) = (*refill, world.operator_coin(1));
    let payout = world.payout(1, refill, funding).unwrap();
    world.send(&payout);
    assert_eq!(world.mine_committing(8), 1);
    assert!(!world.state.committing.get(&()).unwrap().is_blocked);
}

#[test]
fn commitments_go_on_through_a_replacement_and_their_lane_moves_to_the_new_seal() {
    let mut world = idle();
    transfer(&mut world);
    world.replace(3).unwrap();
    for _ in 0..30 {
        transfer(&mut world);
        let transferred = world.height();
        world.commit();
        world.mine_with_sequencers(1);
        world.commit();
        assert!(world.state.committed_height() >= transferred);
    }
    let roster = world.state.roster_id();
    assert!(world.state.lanes.iter().all(|(_, lane)| lane.roster == roster));
}

#[test]
fn after_a_loss_quay_adopts_the_baton_and_goes_on_paying() {
    for blocks in [1, 4, 30] {
        let mut world = idle();
        let image = world.clone();
        for _ in 0..blocks {
            transfer(&mut world);
            world.mine_committing(1);
        }
        go_on_from(&mut world, &image);
        let lost = world.state.clone();
        transfer(&mut world);
        assert_eq!(world.commit().len(), 1, "{blocks}: another lane takes over meanwhile");
        assert!(is_committed(trace_on(&world, &lost)));
        world.mine_committing(7);
        assert!(world.state.adopted_commitment.contains(&()) && world.state.alarms.is_empty());
        assert_eq!(trace_on(&world, &world.state), None, "{blocks}: a restart would wait again");
        let unspent = |baton| world.keelchain.output(&baton).is_some();
        assert!(world.state.lanes.iter().all(|(_, lane)| unspent(lane.baton.outpoint)));
        world.earn(1, coins(12));
        assert!(world.credit(1) > coins(12));
    }
}

/// The commitment that other blocks might have approved in `lane`, and that pays `to`'s baton script.
fn foreign(world: &World, lane: LaneId, to: &tx_graph::Context) -> Transaction {
    let baton = world.state.lanes.get(&lane).unwrap().baton;
    let next_baton_value = baton.value - Amount::from_sat(100_000);
    let says = QuayCommitment { height: 999, digest: [7; 32], next_baton_value };
    let outputs = says.draft(baton, to).unwrap().unsigned().output.clone();
    let draft = tx_graph::Draft::v3(vec![world.cast.context.baton().spend(baton)], outputs);
    world.cast.seal(draft.unwrap()).unwrap().finish().unwrap()
}

#[test]
fn a_withheld_commitment_of_lost_blocks_delays_a_batch_in_its_lane_and_loses_nothing() {
    let mut world = idle();
    let (id, funding) = (world.withdraw(coins(12)), world.operator_coin(1));
    world.mine(1);
    let batch = world.batch_of(id);
    let beaten = world.payout(1, batch, funding).unwrap();
    let lane = world.state.batches.get(&batch).unwrap().lane;
    world.send(&foreign(&world, lane, &world.cast.context));
    world.mine(6);
    assert!(world.keelchain.submit(beaten).is_err());
    let payout = world.payout(1, batch, funding).unwrap();
    world.send(&payout);
    world.mine(6);
    assert!(matches!(world.status(id), WithdrawalStatus::Paid(_)) && world.state.alarms.is_empty());
}

fn is_rogue(state: &State, transaction: &Transaction) -> bool {
    let alarm = state.alarms.get(&transaction.input[0].previous_output);
    alarm == Some(&Alarm::RogueSeal { by: transaction.compute_txid() })
}

#[test]
fn the_form_of_a_commitment_hides_no_rogue_seal() {
    let (mut world, other_seal) = (idle(), Cast::new(4, 7, 0).unwrap().context);
    let (own_seal, lane) = (world.state.latest_context().clone(), LaneId(1));
    let stolen = foreign(&world, LaneId(2), &other_seal);
    let in_the_escape_lane = foreign(&world, LaneId(0), &own_seal);
    let lawful = foreign(&world, lane, &own_seal);
    let outpoint = bitcoin::OutPoint::new(lawful.compute_txid(), 0);
    let baton = tx_graph::Coin { outpoint, value: lawful.output[0].value };
    let behind_it = Void { baton, fee_rate: RATE }.draft(&own_seal).unwrap();
    let behind_it = world.cast.seal(behind_it).unwrap().finish().unwrap();
    for transaction in [&stolen, &in_the_escape_lane, &lawful, &behind_it] {
        world.send(transaction);
    }
    world.mine(6);
    assert!([stolen, in_the_escape_lane, behind_it].iter().all(|it| is_rogue(&world.state, it)));
    assert!(!is_rogue(&world.state, &lawful));
}
