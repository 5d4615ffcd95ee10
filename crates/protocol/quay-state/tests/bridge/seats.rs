//! Joining, leaving and rotating.

use std::sync::Arc;

use bitcoin::Amount;
use keelchain::Reorg;
use quay_state::bridge::{
    BridgeAction, BridgeRefusal, Change, DepositStatus, LotId, OperatorStatus, RosterChain,
    RosterVersion, SeatAction, Statement,
};
use testkit::Cast;
use testkit::world::{BOND, By, World, coins};
use tx_graph::{OperatorId, RosterId};

fn founders(world: &World) -> RosterChain {
    RosterChain::new(world.state.rosters.get(&RosterId(0)).unwrap().clone())
}

#[test]
fn a_newcomer_needs_more_than_two_thirds_and_no_one_operator_can_keep_it_out() {
    let mut world = World::new();
    let (id, newcomer) = world.newcomer();
    world.endow(id, BOND + coins(1));
    for operator in [0, 0, 1] {
        world.admit(operator, newcomer.key).unwrap();
    }
    let join = SeatAction::Join(newcomer.clone());
    let too_few = BridgeRefusal::TooFewConsents { got: 2, needed: 3 };
    assert_eq!(world.about_seat(id, join.clone()), Err(too_few));
    let (key, consent) = (newcomer.key, world.said(0, Statement::Admit(newcomer.key)));
    let borrowed = world.about_seat(2, SeatAction::Admit { key, consent });
    assert_eq!(borrowed, Err(BridgeRefusal::BadStatement));

    world.admit(2, key).unwrap();
    world.endow(9, BOND + coins(1));
    assert_eq!(world.about_seat(9, join.clone()), Err(BridgeRefusal::NotYours));
    assert_eq!(world.about_seat(id, join.clone()), Ok(Some(4)));
    assert_eq!(world.seat(id).bond, BOND);
    assert_eq!(world.about_seat(id, join), Err(BridgeRefusal::KeyUsed));
}

#[test]
fn with_a_veto_by_one_every_sitting_operator_must_consent() {
    let cast = Cast::new(4, 4, 1).unwrap();
    let founders = RosterVersion::new(cast.context.roster().clone(), cast.context.params().clone());
    let key = cast.user.x_only_public_key().0;
    let consent = |(id, keypair)| (OperatorId(id), founders.sign(keypair, Statement::Admit(key)));
    let by = |count| Change::Admitted {
        key,
        consents: (0..count).zip(&cast.operators).map(consent).collect(),
    };
    let too_few = Some(BridgeRefusal::TooFewConsents { got: 3, needed: 4 });
    assert_eq!(founders.amend(by(3)).err(), too_few);
    let purged = founders.amend(Change::Ejected(vec![OperatorId(3)])).unwrap();
    let too_few = Some(BridgeRefusal::TooFewConsents { got: 2, needed: 3 });
    assert_eq!(purged.amend(by(2)).err(), too_few);
    assert!(founders.amend(by(4)).is_ok() && purged.amend(by(3)).is_ok());
}

#[test]
fn a_wallet_follows_every_change_from_the_founders_and_none_that_quay_made_up() {
    let mut world = World::new();
    world.join();
    world.leave(1).unwrap();
    world.rotate(2);
    let mut roster_chain = founders(&world);
    for (_, roster_version) in world.state.rosters.iter().skip(1) {
        roster_chain.extend(roster_version.change().unwrap().clone()).unwrap();
    }
    let last = roster_chain.get(RosterId(3)).unwrap().clone();
    assert_eq!(last.roster(), world.state.latest_roster_version().roster());

    let (thief, key) = (world.cast.user, world.cast.user.x_only_public_key().0);
    let forged = |statement| last.sign(&thief, statement);
    let consents = last.roster().operators.keys().map(|id| (*id, forged(Statement::Admit(key))));
    let mut params = last.params().clone();
    params.take_blocks += 1;
    let other_bridge = Arc::new(RosterVersion::new(last.roster().clone(), params));
    let elsewhere = other_bridge.sign(&world.cast.operators[0], Statement::Rotate(key));
    let by_an_exiting_operator = world.said(1, Statement::Rotate(key));
    for change in [
        Change::Admitted { key, consents: consents.collect() },
        Change::Admitted { key, consents: [].into() },
        Change::Rotated { operator: OperatorId(0), key, signature: forged(Statement::Rotate(key)) },
        Change::Rotated { operator: OperatorId(0), key, signature: elsewhere },
        Change::Rotated { operator: OperatorId(1), key, signature: by_an_exiting_operator },
        Change::Left { operator: OperatorId(0), signature: forged(Statement::Leave) },
    ] {
        assert!(roster_chain.extend(change.clone()).is_err(), "{change:?}");
    }
}

#[test]
fn a_leaver_has_its_bond_and_credit_back_only_once_its_last_lot_is_buried_in_a_roll() {
    let mut world = World::new();
    world.earn(3, coins(5));
    let credit = world.credit(3);
    world.leave(3).unwrap();
    assert_eq!(world.leave(3), Err(BridgeRefusal::NotSitting));
    world.mine(40);
    world.cash_all(3);
    let (_, migration) = world.signed_migration(0);
    world.send(&migration);
    world.mine(5);
    assert_eq!(
        (world.seat(3).operator_status, world.seat(3).bond),
        (OperatorStatus::Leaving, BOND)
    );
    world.mine(1);
    assert_eq!(
        (world.seat(3).operator_status, world.seat(3).bond),
        (OperatorStatus::Gone, Amount::ZERO)
    );
    assert_eq!(world.balance(By::Operator(3)), BOND + credit);
}

#[test]
fn a_leaver_whose_payout_could_still_be_mined_waits_and_is_paid_for_it() {
    let mut world = World::new();
    let (id, funding) = (world.withdraw(coins(5)), world.operator_coin(3));
    world.mine(1);
    let payout = world.payout(3, world.batch_of(id), funding).unwrap();
    world.leave(3).unwrap();
    world.migration(0);
    assert_eq!(world.seat(3).operator_status, OperatorStatus::Leaving);
    world.send(&payout);
    world.mine(6);
    assert_eq!(world.seat(3).operator_status, OperatorStatus::Leaving);
    world.cash_all(3);
    assert!(world.balance(By::Operator(3)) > BOND + coins(5));
}

#[test]
fn a_leaver_that_claims_falsely_loses_its_bond() {
    let mut world = World::new();
    world.leave(3).unwrap();
    let (_, claim) = world.claim(3, LotId(0));
    world.mine_alone(&claim);
    world.mine(6);
    assert!(world.seat(3).ejected);
    assert_eq!(world.seat(3).bond + world.balance(By::Operator(3)), Amount::ZERO);
}

#[test]
fn the_last_operator_cant_leave() {
    let mut world = World::new();
    (0..3).for_each(|operator| _ = world.leave(operator).unwrap());
    assert_eq!(world.leave(3), Err(BridgeRefusal::Unbuildable));
}

#[test]
fn rotation_keeps_bond_balance_and_credit_and_the_new_key_is_repaid() {
    let mut world = World::new();
    world.earn(2, coins(5));
    world.endow(2, coins(1));
    let (credit, rotated_to) = (world.credit(2), world.rotate(2));
    assert_eq!((world.seat(rotated_to).bond, world.seat(2).bond), (BOND, Amount::ZERO));
    world.migration(0);
    world.cash_all(2);
    assert_eq!(world.seat(2).operator_status, OperatorStatus::Gone);
    assert_eq!(world.balance(By::Operator(rotated_to)), coins(1) + credit);
    assert_eq!(world.balance(By::Operator(2)), Amount::ZERO);
    world.earn(rotated_to, coins(5));
    assert!(world.credit(rotated_to) > coins(5));
}

#[test]
fn a_false_claim_with_the_old_key_costs_the_new_one_its_bond_even_if_that_has_left() {
    let mut world = World::new();
    let rotated_to = world.rotate(2);
    world.leave(rotated_to).unwrap();
    world.mine(2);
    assert_eq!(
        (world.seat(rotated_to).operator_status, world.seat(rotated_to).bond),
        (OperatorStatus::Leaving, BOND)
    );
    let (_, claim) = world.claim(2, LotId(0));
    world.mine_alone(&claim);
    world.mine(6);
    assert!(world.seat(rotated_to).ejected);
    assert_eq!(world.seat(rotated_to).bond + world.balance(By::Operator(rotated_to)), Amount::ZERO);
}

#[test]
fn an_operator_with_a_short_bond_fronts_nothing_until_it_fills_it() {
    let mut world = World::with(|settings| settings.bond = BOND + coins(1));
    let (id, funding) = (world.withdraw(coins(5)), world.operator_coin(0));
    world.mine(1);
    let (batch, short) = (world.batch_of(id), coins(1));
    assert_eq!(world.payout(0, batch, funding), Err(BridgeRefusal::BondShort { short }));
    world.endow(0, coins(2));
    assert!(world.about_seat(0, SeatAction::Bond(coins(2))).is_err());
    world.about_seat(0, SeatAction::Bond(short)).unwrap();
    world.payout(0, batch, funding).unwrap();
}

#[test]
fn a_payment_to_a_founders_address_is_minted_after_they_have_changed() {
    let mut world = World::new();
    world.open().unwrap();
    world.join();
    world.leave(0).unwrap();
    let [deposit] = world.deposit([coins(3)]);
    world.sweep(deposit);
    world.mine(6);
    assert!(matches!(world.row(deposit).status, DepositStatus::Minted { .. }));
}

#[test]
fn a_signed_sweep_of_a_deposit_that_a_reorg_took_holds_a_bond_only_until_the_deposits_timeout() {
    // With the veto on there is no Unsweep to stay for.
    let vetoing = World::of(testkit::Cast::new(4, 4, 1).unwrap(), |_| {});
    let world = after_a_vanished_deposit_timed_out(vetoing);
    assert_eq!(world.balance(By::Operator(3)), BOND);
}

#[test]
fn or_until_its_unsweep_is_signed_which_the_leaver_can_do_alone() {
    let mut world = after_a_vanished_deposit_timed_out(World::new());
    world.mine(1_008);
    assert_eq!(world.state.exit_blockers_of(OperatorId(3)).lots, 1);
    world.store_unsweeps(3);
    world.mine(1);
    assert_eq!(world.balance(By::Operator(3)), BOND);
}

/// Operator 3 has left, and only that deposit's planned lot ties it.
fn after_a_vanished_deposit_timed_out(mut world: World) -> World {
    world.open().unwrap();
    let [deposit] = world.deposit([coins(3)]);
    world.sign_plan(world.plan_of(deposit));
    world.reorg(Reorg { depth: 1, drop: vec![deposit.outpoint.txid], ..Reorg::default() });
    world.leave(3).unwrap();
    world.migration(0);
    world.mine(30);
    assert_eq!(world.state.exit_blockers_of(OperatorId(3)).lots, 1);
    world.mine(12);
    world
}

#[test]
fn with_the_veto_on_a_leaver_stays_to_sweep_the_deposits_that_need_it() {
    for veto_operators in [1, 2] {
        let mut world = World::of(Cast::new(5, 4, veto_operators).unwrap(), |_| {});
        world.open().unwrap();
        (3..5).for_each(|operator| _ = world.leave(operator).unwrap());
        world.migration(0);
        let [deposit] = world.deposit([coins(3)]);
        world.sweep(deposit);
        world.mine(6);
        assert!(matches!(world.row(deposit).status, DepositStatus::Minted { .. }));
        world.mine(40);
        assert_eq!(world.seat(3).operator_status, OperatorStatus::Gone);
    }
}

#[test]
fn a_cheat_cant_give_its_heir_a_strangers_account() {
    let mut world = World::new();
    let ((id, rotated_to), account) = (world.rotated_to(0), By::User.key().id());
    let proof = world.said(id, Statement::Succeed(world.key(0), account));
    let answer = world.bequeath(0, quay_state::bridge::Newcomer { account, proof, ..rotated_to });
    assert_eq!(answer, Err(BridgeRefusal::BadStatement));
}

#[test]
fn nobody_but_an_operator_can_act_on_its_seat_even_with_a_statement_that_it_signed() {
    let mut world = World::new();
    let (id, rotated_to) = world.rotated_to(0);
    let acceptance = rotated_to.acceptance(&By::Operator(id).key());
    let (key, before) = (rotated_to.key, world.seat(0).clone());
    let signature = world.said(0, Statement::Rotate(key));
    let overheard = [
        SeatAction::Admit { key, consent: world.said(0, Statement::Admit(key)) },
        SeatAction::Leave(world.said(0, Statement::Leave)),
        SeatAction::Rotate { rotated_to: Box::new(rotated_to), signature, acceptance },
    ];
    for action in &overheard {
        assert_eq!(world.about_seat(1, action.clone()), Err(BridgeRefusal::BadStatement));
    }
    let unsigned = [SeatAction::Bond(coins(1)), SeatAction::Announce("http://elsewhere".into())];
    for action in overheard.into_iter().chain(unsigned) {
        for by in [By::User, By::Sequencer(0)] {
            let answer = world.ask(by, BridgeAction::Seat(action.clone()));
            assert_eq!(answer, Err(BridgeRefusal::NotAnOperator));
        }
    }
    assert_eq!(world.seat(0), &before);
}
