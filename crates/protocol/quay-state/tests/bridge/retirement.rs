//! Retiring silent seats.

use std::collections::BTreeMap;

use quay_state::bridge::{
    BridgeAction, BridgeRefusal, Change, Member, Retirement, RosterChain, SeatAction, Statement,
};
use testkit::{
    Cast,
    world::{BOND, By, Size, World, coins},
};
use tx_graph::{OperatorId, RosterId, output::DepositOutput};

/// Twice the tests' `escape_blocks`, and the block that first finds an operator away.
const SILENT_BLOCKS: u16 = 73;

fn member(id: u16) -> Member {
    Member::Operator(OperatorId(id))
}

fn forty() -> World {
    let size = Size { lots: vec![coins(300), coins(400)], lanes: 3, stake_outputs: 16 };
    World::sized(Cast::new(40, 4, 0).unwrap(), |_| {}, &size)
}

fn fall_silent(world: &mut World, operators: impl IntoIterator<Item = u16>) {
    world.make_unavailable(&Vec::from_iter(operators.into_iter().map(member)));
    world.mine(SILENT_BLOCKS);
}

/// What a wallet or a signer makes of Quay's rosters.
fn replay(world: &World) -> RosterChain {
    let mut chain = RosterChain::new(world.state.rosters.get(&RosterId(0)).unwrap().clone());
    for (_, version) in world.state.rosters.iter().skip(1) {
        chain.extend(version.change().unwrap().clone()).unwrap();
    }
    chain
}

/// A newcomer's id, and its request to join with the consents of `admitters`.
fn candidate(world: &mut World, admitters: impl IntoIterator<Item = u16>) -> (u16, SeatAction) {
    let (id, newcomer) = world.newcomer();
    world.endow(id, BOND + coins(1));
    admitters.into_iter().for_each(|admitter| _ = world.admit(admitter, newcomer.key).unwrap());
    (id, SeatAction::Join(newcomer))
}

#[test]
fn with_fourteen_of_forty_seats_gone_a_newcomer_is_admitted() {
    let mut world = forty();
    fall_silent(&mut world, 26..40);
    let (id, join) = candidate(&mut world, 0..18);
    let too_few = |needed| Err(BridgeRefusal::TooFewConsents { got: 18, needed });
    assert_eq!(world.about_seat(id, join.clone()), too_few(27));
    (26..39).for_each(|gone| _ = world.retire(0, gone).unwrap());
    assert_eq!(world.about_seat(id, join.clone()), too_few(19));
    world.retire(1, 39).unwrap();
    assert_eq!(world.about_seat(id, join), Ok(Some(40)));
    assert_eq!(replay(&world).latest().roster().operators.len(), 41);
}

#[test]
fn a_retirement_takes_no_bond_and_changes_no_address_or_lot() {
    let mut world = World::new();
    fall_silent(&mut world, [3]);
    let (roster, seat) = (world.state.roster_id(), world.seat(3).clone());
    world.retire(0, 3).unwrap();
    world.mine(1);
    assert!(world.state.is_retired(OperatorId(3)));
    assert_eq!((world.state.roster_id(), world.seat(3)), (roster, &seat));
    assert_eq!(world.state.migrations_due(false), 0);
}

#[test]
fn only_a_seat_that_has_been_away_for_weeks_is_retired() {
    let mut world = World::new();
    world.strike(0, &[member(1)]);
    world.strike(1, &[member(1)]);
    world.list(0, &[member(2)]);
    world.make_unavailable(&[member(3)]);
    world.mine(SILENT_BLOCKS - 1);
    assert!(matches!(world.retire(0, 3), Err(BridgeRefusal::TooEarly { .. })));
    world.mine(1);
    for (asker, seat) in [(3, 0), (0, 1), (0, 2), (3, 3)] {
        assert_eq!(world.retire(asker, seat), Err(BridgeRefusal::NotAway), "seat {seat}");
    }
    let (operator, signature) = (OperatorId(3), world.said(1, Statement::Retire(OperatorId(3))));
    let borrowed = world.about_seat(0, SeatAction::Retire { operator, signature });
    assert_eq!(borrowed, Err(BridgeRefusal::BadStatement));
    assert_eq!(world.retire(0, 3), Ok(None));
}

#[test]
fn an_operator_that_the_sequencers_cant_reach_keeps_its_seat_by_reporting_its_presence() {
    let mut world = World::new();
    world.make_unavailable(&[member(3)]);
    for _ in 0..2 * SILENT_BLOCKS {
        world.mine(1);
        assert!(world.retire(0, 3).is_err());
        if world.state.should_report_presence(member(3)) {
            world.ask(By::Operator(3), BridgeAction::ReportPresence).unwrap();
        }
    }
}

#[test]
fn its_own_request_gives_a_retired_seat_its_say_again() {
    let mut world = World::new();
    fall_silent(&mut world, [2, 3]);
    (2..4).for_each(|gone| _ = world.retire(0, gone).unwrap());
    let (id, join) = candidate(&mut world, 0..2);
    assert!(world.state.should_report_presence(member(3)));
    world.ask(By::Operator(3), BridgeAction::ReportPresence).unwrap();
    assert_eq!(
        world.about_seat(id, join),
        Err(BridgeRefusal::TooFewConsents { got: 2, needed: 3 })
    );
    assert!(world.retire(0, 3).is_err(), "its weeks of silence begin again");
}

#[test]
fn a_retirement_lapses_with_its_askers_seat_and_can_be_asked_for_again() {
    let mut world = World::new();
    fall_silent(&mut world, [3]);
    world.retire(0, 3).unwrap();
    world.leave(0).unwrap();
    assert!(!world.state.is_retired(OperatorId(3)));
    world.retire(1, 3).unwrap();
    assert!(world.state.is_retired(OperatorId(3)));
}

/// The honest operator is offline. The cheats retire it, seat a friend, rotate a key and migrate the vault.
#[test]
fn thirty_nine_cheats_cant_move_the_vault_to_themselves() {
    const HONEST: OperatorId = OperatorId(39);
    let mut world = forty();
    fall_silent(&mut world, [HONEST.0]);
    world.retire(0, HONEST.0).unwrap();
    // These are too few for all forty seats, so the admission rests on the retirement.
    (1..4).for_each(|cheat| fall_silent(&mut world, [cheat]));
    (1..4).for_each(|cheat| _ = world.retire(0, cheat).unwrap());
    let (friend, join) = candidate(&mut world, 4..29);
    world.about_seat(friend, join).unwrap();
    world.rotate(5);
    world.migration(0);

    let state = &world.state;
    assert!(state.lots.iter().all(|(_, lot)| lot.signers.roster == state.roster_id()));
    for (_, lot) in state.lots.iter() {
        assert_eq!(lot.signers.substitutes.len(), state.quorum(), "cheats alone can spend a lot");
        assert!(state.has_redeem_path(lot, HONEST), "the honest operator can't be repaid");
    }
    let context = state.latest_context();
    assert!(context.roster().operators.contains_key(&HONEST), "cheats alone can spend a deposit");
    let address = DepositOutput::new(context, &world.terms());
    let coin = tx_graph::Coin { outpoint: Default::default(), value: coins(1) };
    assert!(address.spend_by_rescue(coin, HONEST).is_ok());
}

/// Four sequencers can keep an operator's requests out of Quay, and so have it retired. The recovery
/// leaves take four sequencers and two thirds of the operators, who could then all be newcomers.
#[test]
fn an_admission_without_the_retired_leaves_an_empty_seat_for_good() {
    let mut world = World::new();
    fall_silent(&mut world, 1..4);
    (1..4).for_each(|gone| _ = world.retire(0, gone).unwrap());
    let (id, join) = candidate(&mut world, [0]);
    world.about_seat(id, join).unwrap();
    for back in 1..4 {
        world.unlist(member(back));
        world.ask(By::Operator(back), BridgeAction::ReportPresence).unwrap();
    }
    world.join();
    let latest = world.state.latest_roster_version();
    assert_eq!((latest.roster().operators.len(), latest.seats()), (6, 7));
    let lenient = tx_graph::Context::new(latest.roster().clone(), latest.params().clone()).unwrap();
    let escape_script =
        |context: &tx_graph::Context| context.escape_output().script_pubkey().to_owned();
    assert_ne!(escape_script(world.state.latest_context()), escape_script(&lenient));
    assert_eq!(
        escape_script(world.state.latest_context()),
        escape_script(&lenient.after_an_ejection())
    );
}

#[test]
fn an_admission_that_needs_no_retirement_is_an_ordinary_one() {
    let mut world = World::new();
    fall_silent(&mut world, [3]);
    world.retire(0, 3).unwrap();
    let (id, join) = candidate(&mut world, 0..3);
    world.about_seat(id, join).unwrap();
    assert_eq!(world.state.latest_roster_version().seats(), 5);
}

/// One operator has consented to the sequencers' friend, and the other three have refused.
#[test]
fn a_captured_quay_cant_retire_those_who_refuse_its_friend() {
    let world = World::new();
    let (thief, founders) = (world.cast.user, world.state.latest_roster_version());
    let key = thief.x_only_public_key().0;
    let consents = BTreeMap::from([(OperatorId(0), world.said(0, Statement::Admit(key)))]);
    let admitted = |retirement: &dyn Fn(OperatorId) -> Retirement| {
        let retired = (1..4).map(OperatorId).map(|id| (id, retirement(id))).collect();
        founders.amend(Change::AdmittedWithout { key, consents: consents.clone(), retired })
    };
    let asker = OperatorId(0);
    let forged = |id| Retirement { asker, signature: founders.sign(&thief, Statement::Retire(id)) };
    let reused =
        |_| Retirement { asker, signature: world.said(0, Statement::Retire(OperatorId(1))) };
    let of_a_consent = |_| Retirement { asker, signature: consents[&asker] };
    for lie in [&forged as &dyn Fn(_) -> _, &reused, &of_a_consent] {
        assert_eq!(admitted(lie).err(), Some(BridgeRefusal::BadStatement));
    }
    let strangers = (4..7)
        .map(OperatorId)
        .map(|id| (id, Retirement { asker, signature: world.said(0, Statement::Retire(id)) }));
    let retired = strangers.collect();
    assert!(
        founders
            .amend(Change::AdmittedWithout { key, consents: consents.clone(), retired })
            .is_err()
    );

    // Even if that operator's owner is talked into it, the others' keys stay in every script.
    let asked = |id| Retirement { asker, signature: world.said(0, Statement::Retire(id)) };
    let next = admitted(&asked).unwrap();
    assert!(founders.roster().operators.keys().all(|id| next.roster().operators.contains_key(id)));
    assert!(next.seats() > next.roster().operators.len(), "its lots need no substitutes");
}

#[test]
fn with_the_veto_on_no_seat_is_retired() {
    let mut world = World::of(Cast::new(4, 4, 2).unwrap(), |_| {});
    fall_silent(&mut world, [3]);
    assert_eq!(world.retire(0, 3), Err(BridgeRefusal::VetoNeedsEverySeat));

    let key = world.cast.user.x_only_public_key().0;
    let consents =
        (0..3).map(|id| (OperatorId(id), world.said(id, Statement::Admit(key)))).collect();
    let signature = world.said(0, Statement::Retire(OperatorId(3)));
    let retired = [(OperatorId(3), Retirement { asker: OperatorId(0), signature })].into();
    let amended = world.state.latest_roster_version().amend(Change::AdmittedWithout {
        key,
        consents,
        retired,
    });
    assert_eq!(amended.err(), Some(BridgeRefusal::VetoNeedsEverySeat));
}
