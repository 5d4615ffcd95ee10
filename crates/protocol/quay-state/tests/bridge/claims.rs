use bitcoin::Amount;
use keelchain::Reorg;
use quay_state::bridge::{Alarm, BridgeAction, BridgeRefusal, LotId, LotStatus};
use testkit::world::{BOND, By, RATE, World, coins};
use tx_graph::{ClaimGraph, Coin, Merge, OperatorId};

/// It holds 10 coins.
const SMALL_LOT: LotId = LotId(0);

fn merge(receipts: &[Coin]) -> Merge {
    Merge {
        to: OperatorId(0),
        operator: OperatorId(0),
        receipts: receipts.to_vec(),
        funding: Vec::new(),
        fee_rate: RATE,
    }
}

fn send_merge(world: &mut World, receipts: &[Coin]) -> Coin {
    let draft = merge(receipts).draft(&world.cast.context).unwrap();
    let merged = draft.coin(Merge::RECEIPT_VOUT).unwrap();
    world.send(&world.signed(draft, 0).finish().unwrap());
    world.mine(6);
    merged
}

/// Operator 0's Claim has been mined. Its Release is approved, but was never sent.
struct Unreleased {
    world: World,
    graph: ClaimGraph,
    receipt: Coin,
    credit: Amount,
}

impl Unreleased {
    fn new(mut world: World) -> Self {
        let receipt = world.earn(0, coins(12));
        let credit = world.credit(0);
        let (graph, claim) = world.claim(0, SMALL_LOT);
        world.release(0, SMALL_LOT, &[receipt]).unwrap();
        world.mine_alone(&claim);
        Self { world, graph, receipt, credit }
    }
}

#[test]
fn merged_receipts_redeem_a_lot_and_leave_change() {
    let mut world = World::new();
    let receipts = [world.earn(0, coins(6)), world.earn(0, coins(6))];
    let credit = world.credit(0);
    assert!(matches!(
        world.release(0, SMALL_LOT, &receipts[..1]),
        Err(BridgeRefusal::TooLittleCredit { .. })
    ));
    assert_eq!(world.release(0, SMALL_LOT, &[receipts[0]; 2]), Err(BridgeRefusal::Unbuildable));
    assert_eq!(world.release(1, SMALL_LOT, &receipts), Err(BridgeRefusal::Unknown));
    world.ask(By::Operator(0), BridgeAction::Merge(merge(&receipts))).unwrap();
    let merged = send_merge(&mut world, &receipts);
    assert_eq!(world.credit(0), credit);

    let (graph, claim) = world.claim(0, SMALL_LOT);
    let release = world.release(0, SMALL_LOT, &[merged]).unwrap();
    world.keelchain.submit_package(vec![claim, release]).unwrap();
    world.mine(36);
    assert_eq!(world.credit(0), credit - coins(10));
    world.take(SMALL_LOT, &graph);
    world.mine(6);
    assert!(!world.state.lots.contains(&SMALL_LOT) && world.state.alarms.is_empty());
    assert_eq!(world.state.operators.get(&OperatorId(0)).unwrap().bond, BOND);
    assert_eq!(world.margin(), Some(Amount::ZERO));
}

#[test]
fn a_reserved_receipt_backs_nothing_else_and_destroying_it_frees_nothing() {
    let mut world = World::new();
    let (receipt, rival) = (world.earn(0, coins(100)), world.earn(1, coins(20)));
    let credit = world.credit(0);
    world.release(0, SMALL_LOT, &[receipt]).unwrap();
    let held = Some(BridgeRefusal::ReceiptHeld);
    assert_eq!(world.release(0, LotId(1), &[receipt]).err(), held);
    assert_eq!(world.cash(0, &[receipt]).err(), held);
    assert_eq!(world.ask(By::Operator(0), BridgeAction::Merge(merge(&[receipt]))).err(), held);
    assert_eq!(world.release(1, SMALL_LOT, &[rival]), Err(BridgeRefusal::LotUnavailable));

    send_merge(&mut world, &[receipt]);
    assert_eq!((world.credit(0), world.balance(By::Operator(0))), (Amount::ZERO, Amount::ZERO));
    assert_eq!(world.release(1, SMALL_LOT, &[rival]), Err(BridgeRefusal::LotUnavailable));
    assert_eq!(world.margin(), Some(credit));
    assert!(world.state.alarms.is_empty());
}

#[test]
fn a_take_that_skips_its_release_still_costs_the_receipts() {
    let Unreleased { mut world, graph, credit, .. } = Unreleased::new(World::forging_take_seals());
    world.mine(35);
    world.take(SMALL_LOT, &graph);
    world.mine(6);
    world.cash_all(0);
    assert_eq!(
        (world.credit(0), world.balance(By::Operator(0))),
        (Amount::ZERO, credit - coins(10))
    );
}

#[test]
fn a_slow_operator_that_is_challenged_keeps_its_bond_and_credit() {
    let Unreleased { mut world, graph, receipt, credit } = Unreleased::new(World::new());
    world.mine(11);
    let signatures = world.state.graphs.get(&SMALL_LOT).unwrap().claims[&OperatorId(0)];
    world.send(&graph.challenge(&signatures).unwrap());
    world.mine(6);
    assert_eq!(world.state.lots.get(&SMALL_LOT).unwrap().status, LotStatus::Free);
    assert_eq!(
        (world.state.operators.get(&OperatorId(0)).unwrap().bond, world.credit(0)),
        (BOND, credit)
    );
    assert!(world.state.receipts.get(&(OperatorId(0), receipt.outpoint)).unwrap().is_free());
    world.cash_all(0);
    assert_eq!(world.balance(By::Operator(0)), credit);
}

#[test]
fn a_buried_false_claim_costs_the_bond_and_pays_the_first_reporter() {
    let mut world = World::new();
    let report = || BridgeAction::ReportClaim { operator: OperatorId(2) };
    let (_, claim) = world.claim(2, SMALL_LOT);
    assert_eq!(world.ask(By::Stranger, report()), Err(BridgeRefusal::Unknown));
    world.mine_alone(&claim);
    world.ask(By::Stranger, report()).unwrap();
    assert_eq!(world.ask(By::User, report()), Err(BridgeRefusal::AlreadyDone));
    world.mine(4);
    assert_eq!(world.state.sitting_operators().count(), 4);
    world.mine(1);
    assert_eq!(
        world.state.roster_version(world.state.roster_id()).unwrap().roster().operators.len(),
        3
    );
    assert_eq!((world.balance(By::Stranger), world.margin()), (coins(1), Some(coins(9))));

    // The old address still works, by rescue.
    let refund_key = world.terms().refund_key;
    world
        .ask(
            By::User,
            BridgeAction::OpenAddress { roster: Default::default(), refund_key, fast: false },
        )
        .unwrap();
    let [deposit] = world.deposit([coins(1)]);
    world.sweep(deposit);
    world.mine(6);
    assert_eq!(world.state.lots.len(), 4);
}

#[test]
fn a_false_claim_that_is_mined_just_after_its_lots_spend_costs_the_bond() {
    let mut world = World::new();
    let receipt = world.earn(0, coins(12));
    let ((graph, claim), (_, false_claim)) = (world.claim(0, SMALL_LOT), world.claim(2, SMALL_LOT));
    let release = world.release(0, SMALL_LOT, &[receipt]).unwrap();
    world.keelchain.submit_package(vec![claim, release]).unwrap();
    world.mine(36);
    world.take(SMALL_LOT, &graph);
    world.mine(1);
    world.mine_alone(&false_claim);
    world.mine(12);
    let cheat = world.state.operators.get(&OperatorId(2)).unwrap();
    assert!(cheat.ejected && cheat.bond == Amount::ZERO, "the cheat keeps its seat");
}

#[test]
fn but_not_if_a_reorg_removes_it_once_the_lot_has_gone() {
    let mut world = World::new();
    let receipt = world.earn(0, coins(12));
    let ((graph, claim), (_, false_claim)) = (world.claim(0, SMALL_LOT), world.claim(2, SMALL_LOT));
    let release = world.release(0, SMALL_LOT, &[receipt]).unwrap();
    world.keelchain.submit_package(vec![claim, release]).unwrap();
    world.mine(36);
    world.take(SMALL_LOT, &graph);
    world.mine(4);
    world.mine_alone(&false_claim);
    world.mine(2);
    assert!(!world.state.lots.contains(&SMALL_LOT) && world.seat(2).suspicion.is_some());
    world.reorg(Reorg { depth: 3, drop: vec![false_claim.compute_txid()], ..Reorg::default() });
    world.mine(12);
    assert_eq!((world.seat(2).bond, &world.seat(2).suspicion), (BOND, &None));
}

#[test]
fn a_false_claim_that_a_reorg_removes_costs_nothing() {
    let mut world = World::new();
    let (_, claim) = world.claim(2, SMALL_LOT);
    world.mine_alone(&claim);
    world.reorg(Reorg { depth: 1, drop: vec![claim.compute_txid()], ..Reorg::default() });
    world.mine(10);
    assert_eq!(world.state.operators.get(&OperatorId(2)).unwrap().suspicion, None);
    assert_eq!(world.state.sitting_operators().count(), 4);
}

#[test]
fn with_no_watcher_a_false_claim_takes_the_lot_and_quay_raises_an_alarm() {
    let mut world = World::forging_take_seals();
    world.must_be_solvent = false;
    let (graph, claim) = world.claim(2, LotId(2));
    world.mine_alone(&claim);
    world.mine(35);
    world.take(LotId(2), &graph);
    world.mine(6);
    assert!(matches!(world.state.alarms.iter().next(), Some((_, Alarm::LotStolen { .. }))));
    assert_eq!(world.margin(), None, "the check that every other test relies on can fail");
}
