//! Lots that are cut to fit operators' credit.

use bitcoin::Amount;
use quay_state::bridge::{BridgeAction, BridgeRefusal, LotId, Member};
use testkit::Cast;
use testkit::world::{By, Size, World, coins};
use tx_graph::{Coin, OperatorId};

fn with_lots(lots: &[u64], veto_operators: u16) -> World {
    let lots = lots.iter().copied().map(coins).collect();
    let size = Size { lots, lanes: 3, stake_outputs: 32 };
    World::sized(Cast::new(4, 4, veto_operators).unwrap(), |_| {}, &size)
}

fn ask(world: &mut World, operator: u16, value: Amount) -> Result<(), BridgeRefusal> {
    world.ask(By::Operator(operator), BridgeAction::CutLot(value)).map(drop)
}

/// The operator fronts `amount`, and asks for a lot of its whole credit.
fn earn_and_ask(world: &mut World, operator: u16, amount: u64) -> Coin {
    let receipt = world.earn(operator, coins(amount));
    ask(world, operator, world.credit(operator)).unwrap();
    receipt
}

fn lot_of(world: &World, operator: u16) -> Option<LotId> {
    Some(world.state.cuts.get(&OperatorId(operator))?.planned?.0)
}

fn is_open(world: &World, lot: LotId, operator: u16) -> bool {
    world.state.is_open_to(world.state.lots.get(&lot).unwrap(), OperatorId(operator))
}

#[test]
fn one_migration_repays_two_operators_their_whole_credit_out_of_the_largest_lot() {
    for veto_operators in [0, 1] {
        let mut world = with_lots(&[300, 500], veto_operators);
        let receipts = [earn_and_ask(&mut world, 0, 1), earn_and_ask(&mut world, 1, 70)];
        assert_eq!(world.state.migrations_due(false), 1);
        let margin = world.margin();
        world.migration(3);
        assert_eq!((world.margin(), world.state.migrations_due(true)), (margin, 0));
        assert!(world.state.lots.contains(&LotId(0)) && !world.state.lots.contains(&LotId(1)));

        let lots = [0, 1].map(|operator| lot_of(&world, operator).unwrap());
        for ((operator, receipt), lot) in (0..).zip(receipts).zip(lots) {
            world.claim_and_take(operator, lot, receipt);
            assert_eq!(world.credit(operator), Amount::ZERO);
        }
        assert_eq!(world.state.lots.len(), 2);
    }
}

#[test]
fn a_cut_lot_is_its_askers_alone_for_a_while_and_then_anyones() {
    let mut world = with_lots(&[500], 0);
    let rivals = world.earn(1, coins(5));
    earn_and_ask(&mut world, 0, 1);
    world.migration(0);
    let lot = lot_of(&world, 0).unwrap();
    assert_eq!([0, 1].map(|operator| is_open(&world, lot, operator)), [true, false]);
    assert_eq!(world.redeem(1, lot, &[rivals]).err(), Some(BridgeRefusal::LotUnavailable));
    world.mine(12);
    assert!(is_open(&world, lot, 1));
}

#[test]
fn an_ask_needs_the_credit_and_lapses_without_it() {
    let mut world = with_lots(&[500], 0);
    world.earn(0, coins(1));
    let credit = world.credit(0);
    let too_little = BridgeRefusal::TooLittleCredit { credit };
    assert_eq!(ask(&mut world, 0, credit + Amount::ONE_SAT), Err(too_little));
    for value in [Amount::ZERO, Amount::from_sat(99_999), coins(500), Amount::MAX] {
        assert!(matches!(ask(&mut world, 0, value), Err(BridgeRefusal::AmountOutOfRange { .. })));
    }
    assert_eq!(ask(&mut world, 0, credit), Ok(()));
    assert_eq!(ask(&mut world, 0, credit), Err(BridgeRefusal::AlreadyDone));
    world.cash_all(0);
    assert_eq!((world.state.cuts.len(), world.state.migrations_due(true)), (0, 0));
}

#[test]
fn cheats_that_keep_asking_get_one_cut_in_24_blocks_and_pass_nobody_in_the_queue() {
    let mut world = with_lots(&[400; 4], 0);
    [1, 2, 3, 0].into_iter().for_each(|operator| _ = earn_and_ask(&mut world, operator, 240));
    let mut served = Vec::new();
    for _ in 0..60 {
        (1..4).for_each(|cheat| _ = ask(&mut world, cheat, coins(240)));
        if world.state.migrations_due(false) > 0 && served.len() < 4 {
            world.migration(1);
            let planned =
                world.state.cuts.iter().filter_map(|(id, cut)| Some((id.0, cut.planned?.1)));
            served.extend(planned);
        }
        world.mine(1);
    }
    assert_eq!(Vec::from_iter(served.iter().map(|(operator, _)| *operator)), [1, 2, 3, 0]);
    assert!(served.windows(2).all(|pair| pair[1].1.since(pair[0].1) >= 24), "{served:?}");
}

#[test]
fn a_cut_that_loses_a_signer_is_planned_again_at_once() {
    let mut world = with_lots(&[500], 0);
    earn_and_ask(&mut world, 0, 1);
    let fee = world.migration_fee(0);
    let first = lot_of(&world, 0).unwrap();
    world.make_unavailable(&[Member::Operator(OperatorId(3))]);
    world.pass();
    let second = lot_of(&world, 0).unwrap();
    assert_ne!(first, second);
    world.sweep(fee);
    world.mine(6);
    assert_eq!(world.state.lots.get(&second).unwrap().output.value, world.credit(0));
    assert!(is_open(&world, second, 0));
}
