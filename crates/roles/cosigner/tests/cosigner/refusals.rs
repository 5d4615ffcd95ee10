use std::sync::Arc;

use bitcoin::{BlockHash, OutPoint, hashes::Hash};
use cosigner::{Answer, Call, Part, Refusal, checks};
use keelchain::{Rejection, Reorg};
use quay_state::{
    Forge, SequencerIndex,
    bridge::{Approval, DepositStatus, Signers},
};
use testkit::Cast;
use testkit::world::{RATE, World, coins};
use tx_graph::{GraphSignatures, OperatorId, RosterId};

use crate::cosigner::table::{SWEEP, Table, feed_of, operator, sequencer};

fn stored() -> Table {
    let mut table = Table::new();
    table.store_graph(|_| {});
    table
}

fn with_veto(operators: u16) -> World {
    World::of(Cast::new(4, 4, operators).unwrap(), |_| {})
}

fn assert_mints(mut table: Table, sweep: tx_graph::Draft) {
    table.world.send(&sweep.finish().unwrap());
    table.world.mine(6);
    assert!(matches!(table.world.row(table.deposit).status, DepositStatus::Minted { .. }));
}

/// Replaces Keelchain's newest blocks, without Quay hearing of it.
fn reorg_unseen(table: &mut Table, depth: u32) {
    let reorg = Reorg { depth, ..Reorg::default() };
    table.world.keelchain.reorg(reorg, table.world.time_ms).unwrap();
    table.world.follow();
}

#[test]
fn no_share_of_a_sweep_is_given_until_its_graph_is_stored() {
    let mut table = Table::new();
    table.sign(Part::Graph(table.lot)).unwrap();
    assert_eq!(table.sign(SWEEP), Err(Refusal::GraphNotStored(table.lot)));
    table.store_graph(|_| {});
    let signatures = table.sign(SWEEP).unwrap();
    let sweep = table.world.state.sweep_draft(table.plan()).unwrap();
    let sweep = sweep.attach(&table.world.cast.context.covenant().key(), &signatures).unwrap();
    assert_mints(table, sweep);
}

#[test]
fn a_stored_graph_that_is_wrong_in_any_way_gets_no_sweep() {
    let tamperings: [fn(&mut GraphSignatures); 4] = [
        |graph| _ = graph.claims.insert(OperatorId(1), graph.claims[&OperatorId(2)]),
        |graph| _ = graph.claims.remove(&OperatorId(3)),
        |graph| graph.escapes.clear(),
        // Every signature is valid and in order, but one Challenge is where no watcher looks.
        |graph| {
            let last = graph.claims.remove(&OperatorId(3)).unwrap();
            graph.claims.insert(OperatorId(9), last);
        },
    ];
    for tamper in tamperings {
        let mut table = Table::new();
        table.store_graph(tamper);
        assert_eq!(table.sign(SWEEP), Err(Refusal::GraphInvalid(table.lot)));
    }
}

#[test]
fn nonces_sign_once_and_a_restart_forgets_them() {
    let mut table = Table::new();
    let (plan, part) = (table.id, Part::Graph(table.lot));
    let (_, nonces) = table.first_round(part);
    let mut other = nonces.clone();
    let (first, rest) = nonces.bytes.split_at(signing::NONCE_BYTES);
    other.bytes = [rest, first].concat().into();
    let (call, other) =
        (Call::Shares { plan, part, nonces }, Call::Shares { plan, part, nonces: other });
    let drawn = table.ask(operator(0), &Call::Nonces { plan, part }).unwrap();

    let shares = table.ask(operator(0), &call).unwrap();
    assert_eq!(table.ask(operator(0), &other), Err(Refusal::NoncesUsed));
    assert_eq!(table.ask(operator(0), &Call::Nonces { plan, part }), Ok(drawn.clone()));
    assert_eq!(table.ask(operator(0), &other), Err(Refusal::NoncesUsed));
    assert_eq!(table.ask(operator(0), &call), Ok(shares));

    table.restart_all();
    assert_eq!(table.ask(operator(0), &other), Err(Refusal::NoNonces));
    assert_ne!(table.ask(operator(0), &Call::Nonces { plan, part }).unwrap(), drawn);
}

#[test]
fn only_a_plans_coordinator_is_served_and_only_while_the_plan_is_open() {
    let mut table = Table::new();
    let call = Call::Nonces { plan: table.id, part: Part::Graph(table.lot) };
    for caller in [sequencer(1), operator(1)] {
        assert_eq!(table.ask_as(caller, operator(0), &call), Err(Refusal::NotYours));
    }
    assert_eq!(table.ask(sequencer(1), &call), Err(Refusal::NotMine));
    table.ask(operator(0), &call).unwrap();
    table.world.time_ms += table.world.state.settings().signing_ms;
    table.world.mine(1);
    assert_eq!(table.ask(operator(0), &call), Err(Refusal::NotBeingSigned));
}

#[test]
fn operators_may_be_left_out_only_for_a_quorum_of_stand_ins_and_never_enough_to_veto() {
    let suffice = |world: &World, operators: &[u16], substitutes: &[u8]| {
        let operators = operators.iter().copied().map(OperatorId).collect();
        let substitutes = substitutes.iter().copied().map(SequencerIndex).collect();
        let signers = Signers { roster: RosterId(0), operators, substitutes };
        checks::signers_suffice(&world.state, &signers).is_ok()
    };
    let (plain, veto) = (World::new(), with_veto(2));
    assert!(suffice(&plain, &[0, 1, 2, 3], &[]) && suffice(&plain, &[2], &[0, 1, 3]));
    assert!(!suffice(&plain, &[0, 1, 2], &[]) && !suffice(&plain, &[0, 1, 2], &[0, 1]));
    assert!(!suffice(&plain, &[], &[0, 1, 2]) && !suffice(&plain, &[2], &[0, 1, 1]));
    assert!(suffice(&veto, &[0, 1, 2], &[0, 1, 2]) && !suffice(&veto, &[0, 1], &[0, 1, 2, 3]));

    let mut table = Table::new();
    table.world.state.plans.update(&table.id, |plan| Arc::make_mut(plan).signers.operators.pop());
    let call = Call::Nonces { plan: table.id, part: Part::Graph(table.lot) };
    assert_eq!(table.ask(operator(0), &call), Err(Refusal::WrongSigners));
}

#[test]
fn a_lot_planned_too_long_ago_or_at_an_unknown_block_gets_no_sweep() {
    let mut table = stored();
    table.world.mine(18);
    table.sign(SWEEP).unwrap();
    table.world.mine(1);
    assert_eq!(table.sign(SWEEP), Err(Refusal::Stale(table.lot)));

    let mut table = Table::new();
    let invent = |lot: &mut Arc<_>| {
        let lot: &mut quay_state::bridge::Lot = Arc::make_mut(lot);
        lot.output.planned_at = BlockHash::all_zeros();
    };
    table.world.state.lots.update(&table.lot, invent);
    table.store_graph(|_| {});
    assert_eq!(table.sign(SWEEP), Err(Refusal::Stale(table.lot)));
}

#[test]
fn a_signer_that_lags_signs_once_it_has_the_plans_block_and_no_later_than_any_other() {
    let mut table = Table::new();
    table.world.view.disconnect();
    assert_eq!(table.sign(Part::Graph(table.lot)), Err(Refusal::Lagging));

    let mut table = stored();
    table.world.mine(18);
    table.world.view.disconnect();
    table.sign(SWEEP).unwrap();
    table.world.mine(1);
    (0..2).for_each(|_| table.world.view.disconnect());
    assert_eq!(table.sign(SWEEP), Err(Refusal::Stale(table.lot)));
}

#[test]
fn a_deposit_that_is_not_on_the_signers_own_chain_gets_no_sweep() {
    let mut table = stored();
    reorg_unseen(&mut table, 1);
    assert_eq!(table.sign(SWEEP), Err(Refusal::NoDeposit(table.deposit.outpoint)));
    table.world.keelchain.mine(table.world.time_ms);
    table.world.follow();
    table.sign(SWEEP).unwrap();
}

#[test]
fn quay_drops_a_plan_at_once_when_a_reorg_takes_its_deposit() {
    let mut table = Table::new();
    table.world.reorg(Reorg { depth: 1, ..Reorg::default() });
    assert!(table.world.state.open_plans.is_empty() && table.world.state.cooldowns.is_empty());
}

#[test]
fn nothing_is_signed_while_behind_or_after_a_deep_reorg() {
    let mut table = stored();
    let seal = Call::Seal(Approval::Sweep { plan: table.id });
    table.ask(sequencer(1), &seal).unwrap();
    for _ in 0..2 {
        table.world.view.disconnect();
        assert_eq!(table.ask(sequencer(1), &seal), Err(Refusal::Lagging));
        assert_eq!(table.ask(sequencer(1), &Call::Heartbeat), Ok(Answer::Heartbeat));
    }
    table.world.view.disconnect();
    for call in [&seal, &Call::Heartbeat] {
        assert_eq!(table.ask(sequencer(1), call), Err(Refusal::Behind));
    }
    reorg_unseen(&mut table, 6);
    for call in [seal, Call::Heartbeat] {
        assert_eq!(table.ask(sequencer(1), &call), Err(Refusal::DeepReorg));
    }
}

#[test]
fn a_rescue_waits_for_the_stand_ins_graph_with_the_veto_on_or_off() {
    for world in [World::new(), with_veto(2)] {
        let mut table = Table::around(world, &[operator(0)]);
        assert_eq!(table.plan().signers.substitutes.len(), 3);
        let (rescue, seal) =
            (Call::Rescue { plan: table.id }, Call::Seal(Approval::Sweep { plan: table.id }));
        assert_eq!(table.ask(operator(1), &rescue), Err(Refusal::GraphNotStored(table.lot)));
        assert_eq!(table.ask(sequencer(3), &seal), Err(Refusal::GraphNotStored(table.lot)));
        table.store_graph(|_| {});
        assert_eq!(table.ask(operator(0), &rescue), Err(Refusal::NotMine));

        let state = &table.world.state;
        let mut sweep = state.sweep_draft(table.plan()).unwrap();
        for member in (1..4).map(operator) {
            let Ok(Answer::Rescue(signed)) = table.ask(member, &rescue) else { panic!("unsigned") };
            sweep = sweep.attach(&state.key_of(member).unwrap(), &signed).unwrap();
        }
        let shares = (1..4).flat_map(|index| match table.ask(sequencer(index), &seal) {
            Ok(Answer::Seal(shares)) => shares,
            other => panic!("{other:?}"),
        });
        let seal = state.latest_context().sealer().combine(shares).unwrap();
        assert_mints(table, sweep.attach_seal(&seal).unwrap());
    }
}

/// The deposit is to an address that is older than the one honest operator, so only the seal guards
/// its Sweep. Quay stalls while a Claim matures, and is given the graph only then. The lot's own
/// timelock still leaves a whole window for the Challenge.
#[test]
fn a_lot_whose_sweep_trailing_sequencers_seal_cant_be_taken_at_once() {
    let (mut world, thief) = (World::forging_take_seals(), OperatorId(2));
    world.open().unwrap();
    world.join();
    let [deposit] = world.deposit([coins(100)]);
    let mut table = Table::at(world, deposit);
    let (world, lot) = (&mut table.world, table.lot);
    let (graph, claim) = world.claim(thief.0, lot);
    world.mine_alone(&claim);
    let trailing = feed_of(world);
    (0..world.state.params().take_blocks).for_each(|_| _ = world.keelchain.mine(world.time_ms));
    world.follow();
    let (current, sweep) = (feed_of(world), world.sign_plan(table.id));

    let call = Call::Seal(Approval::Sweep { plan: table.id });
    let seals =
        |feed| [0, 1, 2].map(|it| table.ask_with(feed, table.coordinator, sequencer(it), &call));
    assert!(seals(&current).iter().all(|it| *it == Err(Refusal::Stale(lot))));
    assert!(seals(&trailing).iter().all(|it| matches!(it, Ok(Answer::Seal(_)))));

    let world = &mut table.world;
    let signatures = world.state.graphs.get(&lot).unwrap().claims[&thief];
    let take = graph.take(&signatures, &world.user_script(), RATE).unwrap();
    let take = world.finish_take(take, thief.0);
    let too_young = Rejection::RelativeTimelock(OutPoint::new(sweep.compute_txid(), 0));
    world.send(&sweep);
    for _ in 0..world.state.params().take_blocks {
        assert_eq!(world.keelchain.submit(take.clone()).as_ref(), Err(&too_young));
        world.keelchain.mine(world.time_ms);
    }
    world.keelchain.clone().submit(take.clone()).unwrap();
    world.send(&graph.challenge(&signatures).unwrap());
    world.keelchain.mine(world.time_ms);
    assert!(world.keelchain.submit(take).is_err());
}
