//! Replacing sequencers. Keelchain checks every seal here against the keys in the output's script.

use bitcoin::Amount;
use quay_state::{
    Action, Body, Candidacy, CommitteeRefusal, Execution, Forge, NetworkId, Nonce, SequencerIndex,
    Slot, State,
    bridge::{
        BridgeAction, BridgeRefusal, DepositStatus, LotId, Member, ReclaimForm, WithdrawalStatus,
    },
};
use testkit::Cast;
use testkit::world::{By, NEW, Size, World, coins, seal_keypair};
use tx_graph::{Claimant, Coin, RosterId};

fn give_quay_stake_outputs(world: &mut World) {
    let (_, price) = world.state.donated_trees()[0];
    let script = world.state.donation_context().stake_script(Claimant::Quay).unwrap().into();
    world.fund(script, price);
    world.mine_with_sequencers(7);
}

fn redeem(world: &mut World, lot: LotId) {
    let receipt = world.earn(0, world.state.lots.get(&lot).unwrap().output.value);
    world.claim_and_take(0, lot, receipt);
    assert!(!world.state.lots.contains(&lot) && world.state.alarms.is_empty());
}

fn pay_from_the_vault(world: &mut World) {
    let withdrawal = world.withdraw(coins(5));
    world.mine_with_sequencers(18);
    let form = ReclaimForm::FromVault;
    world.ask(By::User, BridgeAction::Reclaim { withdrawal, form }).unwrap();
    world.mine_with_sequencers(60);
    assert!(matches!(world.status(withdrawal), WithdrawalStatus::Paid(_)));
    assert!(world.state.alarms.is_empty());
}

#[test]
fn a_seat_passes_only_when_a_quorum_backs_the_same_candidate_at_once() {
    let mut world = World::new();
    let (candidacy, rival) = (world.candidacy(3), world.candidacy(2));
    assert_eq!(world.endorse(By::Sequencer(0), Some(&candidacy)), Ok(1));
    assert_eq!(world.endorse(By::Sequencer(0), Some(&candidacy)), Ok(1));
    assert_eq!(world.endorse(By::Sequencer(3), Some(&rival)), Ok(1));
    assert_eq!(world.endorse(By::Sequencer(1), Some(&candidacy)), Ok(2));
    assert_eq!(world.endorse(By::Sequencer(0), None), Ok(0));
    assert_eq!(world.endorse(By::Sequencer(2), Some(&candidacy)), Ok(2));
    assert_eq!(world.endorse(By::Operator(0), Some(&candidacy)), Err(CommitteeRefusal::NotSitting));
    assert!(world.state.successors.is_empty());

    assert_eq!(world.endorse(By::Sequencer(0), Some(&candidacy)), Ok(3));
    assert_eq!(world.state.successors.get(&SequencerIndex(3)), Some(&candidacy.successor));
    assert!(world.state.endorsements.is_empty());
    assert_eq!(world.endorse(By::Sequencer(3), Some(&rival)), Err(CommitteeRefusal::NotSitting));
    assert_eq!(world.endorse(By::Sequencer(0), Some(&candidacy)), Err(CommitteeRefusal::WrongSeat));
    let report = || BridgeAction::ReportFeeRate(testkit::world::RATE);
    assert_eq!(world.ask(By::Sequencer(3), report()), Err(BridgeRefusal::NotASequencer));
    assert!(world.ask(By::Sequencer(NEW + 3), report()).is_ok());
}

#[test]
fn a_candidate_must_hold_two_new_keys_and_be_reachable() {
    use CommitteeRefusal::{BadAddress, KeyReused, Unsigned};
    let mut world = World::new();
    let old_seal = world.cast.sequencers[3];
    world.replace(3).unwrap();
    let (key, seal) = (By::Sequencer(99).key(), seal_keypair(99));
    let changed = |change: fn(&mut Candidacy)| {
        let mut candidacy = world.candidacy_with(3, (&key, &seal));
        change(&mut candidacy);
        candidacy
    };
    for (candidacy, refusal) in [
        (world.candidacy_with(3, (&By::Sequencer(3).key(), &seal)), KeyReused),
        (world.candidacy_with(3, (&By::Sequencer(0).key(), &seal)), KeyReused),
        (world.candidacy_with(3, (&By::Operator(0).key(), &seal)), KeyReused),
        (world.candidacy_with(3, (&key, &old_seal)), KeyReused),
        (world.candidacy_with(3, (&key, &world.cast.operators[0])), KeyReused),
        (changed(|it| it.successor.key = By::Stranger.key().id()), Unsigned),
        (changed(|it| it.seal_key = seal_keypair(98).x_only_public_key().0), Unsigned),
        (changed(|it| it.successor.url = "http://elsewhere".into()), Unsigned),
        (changed(|it| it.successor.peer_address = "nowhere".into()), BadAddress),
    ] {
        assert_eq!(world.endorse(By::Sequencer(0), Some(&candidacy)), Err(refusal));
    }
}

#[test]
fn a_lot_from_before_is_claimed_without_the_lost_key() {
    let mut world = World::new();
    world.replace(0).unwrap();
    assert_eq!(world.state.lots.get(&LotId(0)).unwrap().signers.roster, RosterId(0));
    redeem(&mut world, LotId(0));
}

#[test]
fn a_payout_that_was_sealed_before_the_change_is_mined_after_it() {
    let mut world = World::new();
    let funding = world.operator_coin(0);
    let id = world.withdraw(coins(5));
    world.mine(2);
    let payout = world.payout(0, world.batch_of(id), funding).unwrap();
    world.replace(1).unwrap();
    world.send(&payout);
    world.mine_with_sequencers(20);
    assert!(matches!(world.status(id), WithdrawalStatus::Paid(_)));
    assert!(world.state.batches.is_empty() && world.state.alarms.is_empty());
    assert!(world.state.lanes.iter().all(|(_, lane)| lane.roster == RosterId(1)));
}

#[test]
fn with_no_operator_an_old_lot_escapes_and_its_change_is_swept_under_the_new_seal() {
    let mut world = World::new();
    world.replace(2).unwrap();
    pay_from_the_vault(&mut world);
    assert!(
        world
            .state
            .escape_outputs
            .iter()
            .all(|(_, escape_output)| escape_output.roster == RosterId(1))
    );
    world.open().unwrap();
    let [deposit] = world.deposit([coins(1)]);
    world.sweep(deposit);
    world.mine(6);
    assert!(world.state.escape_outputs.is_empty() && world.margin() == Some(Amount::ZERO));
}

#[test]
fn a_new_lot_escapes_by_a_seed_from_before() {
    let mut world = World::new();
    world.replace(2).unwrap();
    world.open().unwrap();
    let [deposit] = world.deposit([coins(400)]);
    world.sweep(deposit);
    world.mine_with_sequencers(8);
    pay_from_the_vault(&mut world);
    assert!(
        world
            .state
            .escape_outputs
            .iter()
            .all(|(_, escape_output)| escape_output.value > coins(390))
    );
}

#[test]
fn a_replacement_is_refused_until_batons_seeds_and_lots_have_all_moved() {
    let mut world = World::new();
    assert_eq!(world.state.seal_margin(), 1);
    world.replace(0).unwrap();
    let stranded = Err(CommitteeRefusal::WouldStrand { roster: RosterId(0) });
    assert_eq!((world.replace(1), world.state.seal_margin()), (stranded.clone(), 0));
    // The newcomer's own key is in no old seal.
    let again = world.candidacy_with(0, (&By::Sequencer(99).key(), &seal_keypair(99)));
    assert_eq!(world.endorse(By::Sequencer(1), Some(&again)), Ok(1));

    assert_eq!(
        world.state.migrations_due(true),
        0,
        "a migration must wait for new stake outputs of Quay's"
    );
    give_quay_stake_outputs(&mut world);
    assert_eq!(world.replace(1), stranded);
    world.migration(0);
    assert_eq!((world.state.seal_margin(), world.replace(1)), (1, Ok(())));
}

#[test]
fn a_live_sequencer_is_not_replaced_while_the_old_seal_would_need_a_silent_one() {
    let mut world = World::new();
    let members = vec![Member::Sequencer(SequencerIndex(3))];
    for accuser in 0..2 {
        world.list(accuser, &members);
    }
    let candidacy = world.candidacy(0);
    let outcomes = [0, 1, 2, 3].map(|seat| world.endorse(By::Sequencer(seat), Some(&candidacy)));
    let silent = CommitteeRefusal::WouldNeedTheSilent { roster: RosterId(0) };
    assert_eq!(outcomes, [Ok(1), Ok(2), Err(silent), Ok(3)], "its vote shows that it has its key");
}

#[test]
fn a_baton_alone_holds_up_a_replacement() {
    let mut world = World::new();
    world.replace(0).unwrap();
    let (_, price) = world.state.donated_trees()[0];
    world.fund(world.state.donation_context().stake_script(Claimant::Quay).unwrap().into(), price);
    world.mine(6);
    world.migration(0);
    assert!(world.state.lots.iter().all(|(_, lot)| lot.signers.roster > RosterId(0)));
    assert_eq!(world.replace(1), Err(CommitteeRefusal::WouldStrand { roster: RosterId(0) }));
    world.mine_with_sequencers(8);
    assert_eq!(world.replace(1), Ok(()));
}

#[test]
fn batons_leave_the_old_seal_with_the_handover_so_that_the_next_withdrawal_needs_only_the_new() {
    let size = Size { lots: vec![coins(100)], lanes: 12, stake_outputs: 16 };
    let mut world = World::sized(Cast::new(4, 4, 0).unwrap(), |_| {}, &size);
    world.earn(0, coins(1));
    let (funding, unburied) = (world.operator_coin(0), world.withdraw(coins(1)));
    world.mine(2);
    let payout = world.payout(0, world.batch_of(unburied), funding).unwrap();
    world.send(&payout);
    world.mine(1);

    world.replace(0).unwrap();
    assert_eq!(world.state.own_approvals().len(), 11, "all but one, before Keelchain's next block");
    let withdrawal = world.withdraw(coins(5));
    world.mine_with_sequencers(1);
    let batch = world.state.batches.get(&world.batch_of(withdrawal)).unwrap();
    assert_eq!(batch.baton_roster, RosterId(1));
    assert_eq!(world.state.own_approvals().len(), 1);
}

#[test]
fn moving_the_batons_of_many_lanes_leaves_room_for_withdrawals() {
    let size = Size { lots: vec![coins(100)], lanes: 192, stake_outputs: 16 };
    let mut world = World::sized(Cast::new(4, 4, 0).unwrap(), |_| {}, &size);
    world.replace(0).unwrap();
    // The first Voids miss a block.
    world.mine(1);
    for block in 0..14 {
        let room = world.state.waiting().withdrawal_room(world.state.settings());
        assert!(room > Amount::ZERO, "there is no room after {block} blocks");
        world.commit();
        world.mine_with_sequencers(1);
    }
    assert!(world.state.lanes.iter().all(|(_, lane)| lane.roster == RosterId(1)));
    assert!(world.state.batches.iter().all(|(_, batch)| batch.mined.is_some()));
}

#[test]
fn so_does_a_reorg_that_takes_five_blocks_of_those_moves() {
    let size = Size { lots: vec![coins(100)], lanes: 192, stake_outputs: 16 };
    let mut world = World::sized(Cast::new(4, 4, 0).unwrap(), |_| {}, &size);
    world.replace(0).unwrap();
    world.mine_with_sequencers(8);
    world.reorg(keelchain::Reorg { depth: 5, ..Default::default() });
    let room = world.state.waiting().withdrawal_room(world.state.settings());
    assert!(room > Amount::ZERO, "there is no room");
}

#[test]
fn a_batch_that_nobody_pays_leaves_the_earlier_seal_once_its_two_hours_are_over() {
    for is_offered in [false, true] {
        let mut world = World::new();
        let coin = world.operator_coin(0);
        let id = world.withdraw(coins(5));
        world.mine(1);
        is_offered.then(|| world.payout(0, world.batch_of(id), coin).unwrap());
        let first = world.batch_of(id);
        world.replace(0).unwrap();
        world.mine_with_sequencers(10);
        assert!(!world.state.batches.get(&first).unwrap().is_reclaimed, "it is still in time");
        world.mine_with_sequencers(9);
        let mut batches = world.state.batches.iter();
        assert!(batches.all(|(_, it)| it.baton_roster == RosterId(1)), "the old seal is in use");
        assert_ne!(world.batch_of(id), first);
    }
}

#[test]
fn a_withdrawal_does_not_wait_for_voids_that_are_held_back() {
    let mut world = World::new();
    world.replace(0).unwrap();
    world.mine(3);
    world.earn(0, coins(5));
}

/// The cause of simulated seed 20892. The escape lane moves first, and takes no withdrawals.
#[test]
fn the_last_open_lane_is_not_voided_ahead_of_a_queued_withdrawal() {
    let size = Size { lots: vec![coins(100)], lanes: 2, stake_outputs: 16 };
    let mut world = World::sized(Cast::new(4, 4, 0).unwrap(), |_| {}, &size);
    world.replace(0).unwrap();
    for accuser in 1..3 {
        world.list(accuser, &[Member::Sequencer(SequencerIndex(3))]);
    }
    let withdrawal = world.withdraw(coins(5));
    world.mine_with_sequencers(1);
    world.mine(3);
    world.unlist(Member::Sequencer(SequencerIndex(3)));
    world.mine(1);
    assert!(matches!(world.status(withdrawal), WithdrawalStatus::Batched(_)));
}

/// The cause of a late withdrawal in a simulated run.
#[test]
fn a_sequencer_that_every_lanes_old_seal_needs_counts_though_it_has_spoilt_plans() {
    let (mut world, member) = (World::new(), Member::Sequencer(SequencerIndex(3)));
    world.replace(0).unwrap();
    (1..3).for_each(|seat| world.strike(seat, &[member]));
    world.mine(1);
    assert!(world.state.is_unavailable(member));
    let withdrawal = world.withdraw(coins(5));
    world.mine(1);
    assert!(matches!(world.status(withdrawal), WithdrawalStatus::Batched(_)));
}

#[test]
fn a_withdrawal_stays_queued_while_the_old_seal_cant_move_a_baton() {
    let mut world = World::new();
    world.replace(0).unwrap();
    for accuser in 1..3 {
        world.list(accuser, &[Member::Sequencer(SequencerIndex(3))]);
    }
    let withdrawal = world.withdraw(coins(5));
    world.mine(18);
    assert_eq!(world.status(withdrawal), WithdrawalStatus::Queued);
    world.ask(By::User, BridgeAction::Reclaim { withdrawal, form: ReclaimForm::OnQuay }).unwrap();
    assert!(matches!(world.status(withdrawal), WithdrawalStatus::Reclaimed(_)));
}

/// A deposit that has timed out unswept, and has not been taken back.
fn with_a_stale_deposit(is_signed: bool) -> (World, Coin) {
    let mut world = World::new();
    world.open().unwrap();
    let [deposit] = world.deposit([coins(3)]);
    if is_signed {
        world.sign_plan(world.plan_of(deposit));
    }
    world.mine(60);
    world.time_ms += 10 * world.state.settings().signing_ms;
    world.mine(1);
    assert!(world.state.open_plans.is_empty());
    world.replace(0).unwrap();
    give_quay_stake_outputs(&mut world);
    (world, deposit)
}

#[test]
fn a_withheld_sweep_is_beaten_after_its_deposits_timeout_so_that_its_seal_can_go() {
    let (mut world, deposit) = with_a_stale_deposit(true);
    assert!(world.state.open_plans.is_empty(), "no signer could see that deposit");
    world.open().unwrap();
    world.deposit([coins(1)]);
    world.sweep(deposit);
    world.mine(6);
    assert!(matches!(world.row(deposit).status, DepositStatus::Minted { .. }));
    while world.state.migrations_due(true) > 0 {
        world.migration(0);
    }
    assert_eq!(world.replace(1), Ok(()));
}

#[test]
fn a_signed_sweep_whose_deposit_a_reorg_took_is_minted_however_late_it_comes_back() {
    let mut world = World::new();
    world.open().unwrap();
    let [deposit] = world.deposit([coins(2)]);
    let sweep = world.sign_plan(world.plan_of(deposit));
    let txid = deposit.outpoint.txid;
    let payment = world.keelchain.chain().transaction(&txid).unwrap().transaction.body.clone();
    world.reorg(keelchain::Reorg { depth: 1, ..Default::default() });
    world.keelchain.clear_mempool();
    world.replace(0).unwrap();
    give_quay_stake_outputs(&mut world);
    world.migration(0);
    assert!(matches!(world.replace(1), Err(CommitteeRefusal::WouldStrand { .. })));
    world.mine_with_sequencers(1_008);
    assert!(matches!(world.replace(1), Err(CommitteeRefusal::WouldStrand { .. })));

    let had = world.balance(By::User);
    let conflicts = vec![payment, sweep];
    world.reorg(keelchain::Reorg { depth: 1, conflicts, ..Default::default() });
    world.mine(6);
    world.store_unsweeps(0);
    let unsweep =
        world.state.signed_unsweep(world.state.unsweeps.iter().next().unwrap().1).unwrap();
    assert_eq!(world.replace(1), Ok(()));
    world.send(&unsweep);
    world.mine(1);
    let outpoint = bitcoin::OutPoint::new(unsweep.compute_txid(), 0);
    world.sweep(Coin { outpoint, value: unsweep.output[0].value });
    world.mine(6);
    assert!(world.balance(By::User) > had + coins(2) - coins(1) / 1_000);
    assert!(world.state.plans.is_empty() && world.state.unsweeps.is_empty());
}

/// With no fresh stake output left, the migration's new lot gets one of Quay's that is older than
/// the lots it spends.
#[test]
fn a_withheld_roll_whose_fare_a_reorg_took_never_outlives_its_seal() {
    let mut world = World::new();
    let mint = |world: &mut World, value| {
        let _open_already = world.open();
        let [deposit] = world.deposit([value]);
        world.sweep(deposit);
        world.mine(6);
    };
    world.replace(0).unwrap();
    give_quay_stake_outputs(&mut world);
    world.migration(0);
    (0..2).for_each(|_| mint(&mut world, coins(1)));
    world.rotate(2);
    let (migration_fee, migration) = world.signed_migration(1);
    assert_eq!(migration.input.len(), 4);
    // Quay gives a migration only fresh stake outputs. With an old one, it alone needs the old seal.
    let made = *world.state.lots.iter().next_back().unwrap().0;
    world.state.lots.update(&made, |lot| std::sync::Arc::make_mut(lot).stake_roster = RosterId(0));
    let chain = world.keelchain.chain();
    let payment = chain.transaction(&migration_fee.outpoint.txid).unwrap().transaction.body.clone();
    world.reorg(keelchain::Reorg { depth: 1, ..Default::default() });
    world.keelchain.clear_mempool();
    world.time_ms += 10 * world.state.settings().signing_ms;
    world.mine_with_sequencers(1_010);
    let replaced = world.replace(1);

    let (mut late, conflicts) = (world.clone(), vec![payment, migration]);
    late.reorg(keelchain::Reorg { depth: 1, conflicts, ..Default::default() });
    late.mine(6);
    assert!(late.state.alarms.is_empty() && late.state.plans.is_empty());

    // It holds up the replacement only until one of its lots has gone another way.
    assert!(matches!(replaced, Err(CommitteeRefusal::WouldStrand { .. })));
    let spent = *world.state.lots.iter().rfind(|(_, lot)| !lot.migrations.is_empty()).unwrap().0;
    redeem(&mut world, spent);
    assert_eq!(world.replace(1), Ok(()));
}

/// With a forged seal, the lapsed claim skips its Release, and sends that after its Take.
#[test]
fn of_two_claims_on_one_lot_each_is_repaid_once_whichever_takes_it() {
    for taker in [0, 1] {
        let (mut world, lot) = (World::forging_take_seals(), LotId(0));
        let value = world.state.lots.get(&lot).unwrap().output.value;
        let receipts = [0, 1].map(|id| world.earn(id, value));
        let (lapsed, claim) = world.claim(0, lot);
        let late = world.release(0, lot, &receipts[..1]).unwrap();
        world.replace(0).unwrap();
        world.mine_with_sequencers(1_008);
        let wealth = |world: &World, id| world.credit(id) + world.balance(By::Operator(id));
        let (had, margin) = ([0, 1].map(|id| wealth(&world, id)), world.margin());
        world.mine_alone(&claim);
        let (new, claim) = world.claim(1, lot);
        let release = world.release(1, lot, &receipts[1..]).unwrap();
        world.keelchain.submit_package(vec![claim, release]).unwrap();
        world.mine(36);
        world.take(lot, [&lapsed, &new][usize::from(taker)]);
        world.mine(1);
        world.send(&late);
        world.mine(6);
        for id in [0, 1] {
            let paid = had[usize::from(id)] - wealth(&world, id);
            assert_eq!(paid, if id == taker { value } else { Amount::ZERO });
        }
        assert!(world.state.alarms.is_empty() && world.margin() == margin);
    }
}

#[test]
fn seeds_that_were_only_set_aside_for_a_deposit_hold_up_no_replacement() {
    let (mut world, deposit) = with_a_stale_deposit(false);
    assert!(world.row(deposit).plans.is_empty());
    world.migration(0);
    assert_eq!(world.replace(1), Ok(()));
    assert!(!world.state.stake_assignments.contains(&deposit.outpoint));
    let mut returned = world.state.returned_stake_outputs.iter().map(|(key, _)| key);
    let used = world.state.lots.iter().filter_map(|(_, it)| it.stake_outputs.get(&Claimant::Quay));
    let oldest_in_use = used.map(|it| it.tree).min().unwrap();
    assert!(returned.all(|it| it.0 != Claimant::Quay || it.1.tree >= oldest_in_use));
}

#[test]
fn the_whole_committee_turns_over_and_every_way_out_of_the_vault_still_works() {
    let mut world = World::new();
    for seat in 0..4 {
        world.replace(seat).unwrap();
        give_quay_stake_outputs(&mut world);
        world.migration(0);
    }
    let migrated = *world.state.lots.iter().next().unwrap().0;
    world.open().unwrap();
    let [deposit] = world.deposit([coins(60)]);
    world.sweep(deposit);
    world.mine_with_sequencers(6);
    redeem(&mut world, migrated);
    pay_from_the_vault(&mut world);
}

#[test]
fn the_rows_that_a_watcher_copies_are_enough_to_derive_a_new_lot() {
    let mut world = World::new();
    world.replace(0).unwrap();
    give_quay_stake_outputs(&mut world);
    world.migration(0);
    let State { settings, rosters, stake_trees, .. } = world.state.clone();
    let copy = State { settings, rosters, stake_trees, ..State::default() };
    let (_, lot) = world.state.lots.iter().next().unwrap();
    let messages = |state: &State| state.lot_graph(lot).unwrap().messages();
    assert_eq!(messages(&copy), messages(&world.state));
}

/// Each one that is looked into derives a roster's scripts, and they are free.
#[test]
fn a_block_looks_into_one_endorsement_from_each_sequencer() {
    let world = World::new();
    let candidacy = Box::new(world.candidacy(3));
    let endorsement = |(nonce, by): (u64, u8)| {
        let action = Action::Endorse(Some(candidacy.clone()));
        By::Sequencer(by).key().sign(NetworkId([0; 32]), Nonce(nonce), Amount::ZERO, action)
    };
    let body = Body { facts: None, requests: (0..).zip([0, 0, 1]).map(endorsement).collect() };
    let slot = Slot::new(quay_state::QuayHeight(1), 0, SequencerIndex(0));
    let outcomes = Execution::run(&world.state, slot, &body).unwrap().outcomes;
    let accepted = outcomes.iter().map(|(_, outcome)| outcome.is_accepted());
    assert_eq!(Vec::from_iter(accepted), [true, false, true]);
}

/// The other Voids lack the earlier seal, as when one of its sequencers is down.
#[test]
fn a_withdrawal_with_no_deadline_is_batched_though_few_lanes_have_left_the_earlier_seal() {
    let size = Size { lots: vec![coins(100)], lanes: 32, stake_outputs: 16 };
    let mut world = World::sized(Cast::new(4, 4, 0).unwrap(), |_| {}, &size);
    world.replace(0).unwrap();
    for approval in world.state.own_approvals().into_iter().take(5) {
        world.send(&world.sealed(approval).remove(0).finish().unwrap());
    }
    world.mine(2);
    let ids = [(); 4].map(|()| world.withdraw_without_deadline(coins(1)));
    world.mine(1);
    assert!(ids.iter().all(|id| matches!(world.status(*id), WithdrawalStatus::Batched(_))));
    for _ in 0..4 {
        world.withdraw_without_deadline(coins(1));
        world.mine(1);
    }
    let promised = world.withdraw(coins(1));
    world.mine(1);
    let batch = world.state.batches.get(&world.batch_of(promised)).unwrap();
    assert_eq!(batch.baton_roster, RosterId(1), "some of those lanes are kept for the rest");
}
