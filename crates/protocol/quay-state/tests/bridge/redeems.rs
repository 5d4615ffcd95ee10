//! A Redeem takes a lot only for receipts that are worth it, whatever else is mined.

use std::sync::Arc;

use bitcoin::{Amount, FeeRate, Transaction};
use keelchain::Reorg;
use quay_state::{
    Forge,
    bridge::{
        Approval, BridgeAction, BridgeRefusal, Lot, LotId, LotStatus::Free, OperatorStatus,
        REDEEMS_MAX,
    },
};
use testkit::{
    Cast,
    world::{By, World, coins},
};
use tx_graph::{ClaimGraph, Coin, Draft, OperatorId, Redeem};

const LOT: LotId = LotId(0);
const OTHER_LOT: LotId = LotId(1);
const LOT_VALUE: Amount = coins(10);

/// Operator 0 has no Claim on the first two lots, and a receipt that is worth one.
fn left_out(mut world: World) -> (World, Coin) {
    let receipt = world.earn(0, coins(11));
    [LOT, OTHER_LOT].into_iter().for_each(|lot| world.leave_out(0, lot));
    (world, receipt)
}

fn world() -> World {
    of(Cast::new(4, 4, 0).unwrap())
}

fn of(cast: Cast) -> World {
    let lots = vec![LOT_VALUE, LOT_VALUE, LOT_VALUE, coins(400)];
    World::sized(cast, |_| {}, &testkit::world::Size { lots, lanes: 3, stake_outputs: 64 })
}

fn ask(world: &mut World, by: u16, redeem: Redeem) -> Result<(), BridgeRefusal> {
    world.ask(By::Operator(by), BridgeAction::Redeem { lot: LOT, redeem }).map(drop)
}

fn draft(world: &World, redeem: &Redeem) -> Result<Draft, tx_graph::Error> {
    world.state.redeem_draft(world.state.lots.get(&LOT).unwrap(), redeem)
}

fn bury(world: &mut World, transaction: &Transaction) {
    world.send(transaction);
    world.mine(6);
    assert!(world.state.alarms.is_empty());
}

#[test]
fn a_redeem_pays_its_operator_the_lot_and_costs_as_much_credit() {
    for world in [world(), of(Cast::new(40, 12, 0).unwrap())] {
        let (mut world, receipt) = left_out(world);
        let (credit, margin) = (world.credit(0), world.margin());
        let redeem = world.redeem(0, LOT, &[receipt]).unwrap();
        let wallet = world.state.latest_context().wallet(OperatorId(0)).unwrap();
        assert_eq!(redeem.output[1].script_pubkey, *wallet.script_pubkey());
        assert!(redeem.output[1].value > LOT_VALUE - Amount::from_sat(10_000));
        bury(&mut world, &redeem);
        assert!(!world.state.lots.contains(&LOT) && world.state.redeems.is_empty());
        assert_eq!((world.credit(0), world.margin()), (credit - LOT_VALUE, margin));
    }
}

#[test]
fn each_of_forty_operators_has_a_path_of_its_own() {
    let world = of(Cast::new(40, 12, 0).unwrap());
    for operator in 0..40 {
        let mut world = world.clone();
        let receipt = world.earn(operator, coins(11));
        world.leave_out(operator, LOT);
        let redeem = world.redeem(operator, LOT, &[receipt]).unwrap();
        world.send(&redeem);
    }
}

#[test]
fn no_redeem_is_approved_for_too_little_credit() {
    let (mut world, _) = left_out(world());
    let (small, anothers) = (world.earn(0, coins(9)), world.earn(1, coins(11)));
    let refusal = world.redeem(0, LOT, &[small]).err();
    assert!(matches!(refusal, Some(BridgeRefusal::TooLittleCredit { .. })), "it robs the vault");
    assert!(world.redeem(0, LOT, &[small, small]).is_err());
    assert_eq!(world.redeem(0, LOT, &[anothers]), Err(BridgeRefusal::Unknown));
    assert!(world.redeem(0, LOT, &[]).is_err());
    let txid = draft(&world, &World::redeem_terms(0, &[small])).unwrap().txid();
    assert!(world.state.approved(Approval::Redeem { operator: OperatorId(0), txid }).is_err());
}

#[test]
fn nor_for_an_operator_that_can_claim_or_for_a_lot_that_is_promised() {
    let (mut world, receipt) = left_out(world());
    let anothers = world.earn(1, coins(11));
    assert_eq!(world.redeem(0, LotId(2), &[receipt]), Err(BridgeRefusal::LotUnavailable));
    world.release(1, LOT, &[anothers]).unwrap();
    assert_eq!(world.redeem(0, LOT, &[receipt]), Err(BridgeRefusal::LotUnavailable));
}

#[test]
fn nor_in_anothers_name_or_to_anothers_wallet() {
    let (mut world, receipt) = left_out(world());
    let terms = World::redeem_terms(0, &[receipt]);
    assert_eq!(ask(&mut world, 1, terms.clone()), Err(BridgeRefusal::NotYours));
    let to_another = Redeem { to: OperatorId(1), ..terms };
    assert_eq!(ask(&mut world, 0, to_another), Err(BridgeRefusal::NotYours));
}

#[test]
fn nor_for_a_newcomer_or_an_ejected_operator() {
    let (mut world, receipt) = left_out(world());
    let newcomer = world.join();
    let its_own = world.earn(newcomer, coins(11));
    assert_eq!(world.redeem(newcomer, LOT, &[its_own]), Err(BridgeRefusal::LotUnavailable));
    assert!(draft(&world, &World::redeem_terms(newcomer, &[its_own])).is_err());
    let (_, claim) = world.claim(0, LotId(2));
    world.mine_alone(&claim);
    world.mine(6);
    assert_eq!(world.redeem(0, LOT, &[receipt]), Err(BridgeRefusal::Ejected));
}

#[test]
fn with_the_veto_on_a_lot_has_no_redeem_path() {
    for veto_operators in [1, 2] {
        let (mut world, receipt) = left_out(of(Cast::new(4, 4, veto_operators).unwrap()));
        assert_eq!(world.redeem(0, LOT, &[receipt]), Err(BridgeRefusal::LotUnavailable));
        let covenant = world.cast.context.covenant();
        let by_key_alone = tx_graph::Taproot::new(covenant.key(), None);
        assert_eq!(covenant.lot().script_pubkey(), by_key_alone.script_pubkey());
    }
}

#[test]
fn neither_the_seal_nor_an_operator_redeems_alone() {
    let (mut world, receipt) = left_out(world());
    let whole = world.redeem(0, LOT, &[receipt]).unwrap();
    // The witness has the seal's 4 places, the operator's signature, the script and its path.
    let items = whole.input[0].witness.to_vec();
    let one_share = items.iter().position(|it| !it.is_empty()).unwrap();
    assert_eq!(items.len(), 7);
    for blanked in [0..4, one_share..one_share + 1, 4..5] {
        let (mut partial, mut items) = (whole.clone(), items.clone());
        items[blanked].iter_mut().for_each(Vec::clear);
        partial.input[0].witness = items.into();
        assert!(world.keelchain.submit(partial).is_err());
    }
    world.keelchain.submit(whole).unwrap();
}

#[test]
fn a_redeems_seal_fits_no_transaction_that_keeps_the_receipt_or_pays_another() {
    let (mut world, receipt) = left_out(world());
    let (terms, small) = (World::redeem_terms(0, &[receipt]), world.earn(0, coins(1)));
    let sealed = world.cast.seal(draft(&world, &terms).unwrap()).unwrap();
    for other in
        [Redeem { receipts: vec![small], ..terms.clone() }, Redeem { to: OperatorId(1), ..terms }]
    {
        let draft = draft(&world, &other).unwrap().attach_input_seal(sealed.input_seal().unwrap());
        let transaction = world.signed(draft.unwrap(), 0).finish().unwrap();
        assert!(world.keelchain.submit(transaction).is_err());
    }
}

#[test]
fn a_receipt_backs_one_lot_at_a_time() {
    let (mut world, receipt) = left_out(world());
    let reserved = world.earn(0, coins(11));
    world.redeem(0, LOT, &[receipt]).unwrap();
    assert_eq!(world.redeem(0, OTHER_LOT, &[receipt]), Err(BridgeRefusal::ReceiptHeld));
    assert_eq!(world.release(0, LotId(2), &[receipt]), Err(BridgeRefusal::ReceiptHeld));
    world.release(0, LotId(2), &[reserved]).unwrap();
    assert_eq!(world.redeem(0, OTHER_LOT, &[reserved]), Err(BridgeRefusal::ReceiptHeld));
}

#[test]
fn two_sides_of_a_fork_repay_one_receipt_once() {
    for other_side_claims in [false, true] {
        let (mut world, receipt) = left_out(world());
        let (_, claim) = world.claim(0, LotId(2));
        let common = world.state.clone();
        let rival = match other_side_claims {
            true => vec![claim, world.release(0, LotId(2), &[receipt]).unwrap()],
            false => vec![world.redeem(0, OTHER_LOT, &[receipt]).unwrap()],
        };
        world.state = common;
        let redeem = world.redeem(0, LOT, &[receipt]).unwrap();
        bury(&mut world, &redeem);
        let txid = rival.last().unwrap().compute_txid();
        let _its_receipt_is_spent = world.keelchain.submit_package(rival);
        world.mine(1);
        assert!(world.keelchain.chain().transaction(&txid).is_none());
    }
}

#[test]
fn the_loser_of_two_redeems_has_its_receipts_free_again() {
    let (mut world, receipt) = left_out(world());
    let anothers = world.earn(1, coins(11));
    world.leave_out(1, LOT);
    let (winner, credit) = (world.redeem(0, LOT, &[receipt]).unwrap(), world.credit(1));
    world.redeem(1, LOT, &[anothers]).unwrap();
    bury(&mut world, &winner);
    assert_eq!(world.credit(1), credit);
    world.release(1, OTHER_LOT, &[anothers]).unwrap();
}

#[test]
fn a_reorg_that_swaps_rival_redeems_charges_only_the_one_that_is_buried() {
    let (mut world, receipt) = left_out(world());
    let anothers = world.earn(1, coins(11));
    world.leave_out(1, LOT);
    let credits = [0, 1].map(|id| world.credit(id));
    let first = world.redeem(0, LOT, &[receipt]).unwrap();
    let second = world.redeem(1, LOT, &[anothers]).unwrap();
    world.send(&first);
    world.mine(5);
    world.reorg(Reorg { depth: 5, conflicts: vec![second], ..Reorg::default() });
    world.mine(6);
    assert_eq!([0, 1].map(|id| world.credit(id)), [credits[0], credits[1] - LOT_VALUE]);
    assert!(world.state.alarms.is_empty() && !world.state.lots.contains(&LOT));
}

#[test]
fn a_lot_with_an_approved_redeem_is_open_to_redeems_and_to_no_claim() {
    let (mut world, receipt) = left_out(world());
    let honest = world.earn(1, coins(11));
    world.redeem(0, LOT, &[receipt]).unwrap();
    assert_eq!(world.release(1, LOT, &[honest]), Err(BridgeRefusal::LotUnavailable));
    world.clone().redeem(1, LOT, &[honest]).unwrap();
    world.cash_all(0);
    assert_eq!(world.redeem(1, LOT, &[honest]), Err(BridgeRefusal::LotUnavailable));
    world.release(1, LOT, &[honest]).unwrap();
}

/// Operator 1's released claim on the first lot has lapsed. No other claim can stand beside a Redeem.
fn lapsed_claim(world: &mut World) -> ClaimGraph {
    let receipt = world.earn(1, coins(11));
    let (graph, claim) = world.claim(1, LOT);
    let release = world.release(1, LOT, &[receipt]).unwrap();
    world.keelchain.submit_package(vec![claim, release]).unwrap();
    world.mine(36);
    let free = |lot: &mut _| std::mem::replace(&mut Arc::<Lot>::make_mut(lot).status, Free);
    let claim = Forge::update(&mut world.state.lots, &LOT, free).unwrap();
    Forge::insert(&mut world.state.lapsed_claims, (LOT, OperatorId(1)), claim);
    graph
}

#[test]
fn a_claim_that_a_withheld_redeem_beats_is_repaid_on_quay() {
    let (mut world, receipt) = left_out(world());
    lapsed_claim(&mut world);
    let withheld = world.redeem(0, LOT, &[receipt]).unwrap();
    world.mine(10);
    let (balance, credit) = (world.balance(By::Operator(1)), world.credit(0));
    bury(&mut world, &withheld);
    assert_eq!(world.balance(By::Operator(1)), balance + LOT_VALUE);
    assert_eq!(world.credit(0), credit - LOT_VALUE);
}

#[test]
fn a_redeem_that_a_take_or_a_migration_beats_costs_no_credit() {
    let (mut world, receipt) = left_out(world());
    let (graph, credit) = (lapsed_claim(&mut world), world.credit(0));
    world.redeem(0, LOT, &[receipt]).unwrap();
    world.take(LOT, &graph);
    world.mine(6);
    world.redeem(0, OTHER_LOT, &[receipt]).unwrap();
    world.join();
    let (_, migration) = world.signed_migration(1);
    bury(&mut world, &migration);
    assert!(!world.state.lots.contains(&OTHER_LOT) && world.state.redeems.is_empty());
    assert!(world.state.receipts_of(OperatorId(0)).all(|(_, it)| it.is_free()));
    assert_eq!(world.credit(0), credit);
}

#[test]
fn receipts_can_be_cashed_after_any_number_of_redeems_which_then_take_nothing() {
    let (mut world, receipt) = left_out(world());
    let withheld = world.redeem(0, LOT, &[receipt]).unwrap();
    for nth in 1..=REDEEMS_MAX {
        let fee_rate = FeeRate::from_sat_per_vb_u32(20 + nth as u32);
        let answer = ask(&mut world, 0, Redeem { fee_rate, ..World::redeem_terms(0, &[receipt]) });
        assert_eq!(answer.err(), (nth == REDEEMS_MAX).then_some(BridgeRefusal::TooMany));
    }
    world.cash_all(0);
    assert!(world.keelchain.submit(withheld).is_err());
    assert!(world.state.redeems.is_empty() && world.state.lots.contains(&LOT));
}

#[test]
fn a_key_that_has_rotated_stays_for_a_lot_that_only_it_can_redeem() {
    let mut world = world();
    let lots = Vec::from_iter(world.state.lots.iter().map(|(id, _)| *id));
    for lot in lots {
        world.leave_out(0, lot);
        Forge::update(&mut world.state.lots, &lot, |it| {
            Arc::make_mut(it).signers.operators.remove(0)
        });
    }
    world.rotate(0);
    world.mine(3);
    assert_eq!(world.seat(0).operator_status, OperatorStatus::Leaving);
}
