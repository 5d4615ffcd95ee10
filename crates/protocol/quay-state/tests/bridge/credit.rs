//! Credit moves only when a spend of its receipt is buried, in whatever order spends are mined.

use bitcoin::{Amount, FeeRate, OutPoint, Transaction};
use keelchain::Reorg;
use quay_state::bridge::{
    APPROVALS_MAX, Approval, BridgeAction, BridgeRefusal, LaneId, LotId, LotStatus, OperatorStatus,
    ReclaimForm, WithdrawalStatus,
};
use testkit::{
    Cast,
    world::{By, RATE, World, coins},
};
use tx_graph::{
    ClaimGraph, Coin, Draft, Merge, OperatorId, Payout, Release, Void, output::TakeConnector,
};

const OPERATOR: OperatorId = OperatorId(0);
const LOT: LotId = LotId(0);
const LOT_VALUE: Amount = coins(10);

/// Operator 0's Claim has been mined. Its Release is sealed, but was never sent.
struct Unreleased {
    world: World,
    graph: ClaimGraph,
    receipts: [Coin; 2],
    release: Transaction,
    credit: Amount,
}

impl Unreleased {
    fn new(mut world: World) -> Self {
        let receipts = [world.earn(0, coins(6)), world.earn(0, coins(6))];
        let (credit, (graph, claim)) = (world.credit(0), world.claim(0, LOT));
        let release = world.release(0, LOT, &receipts).unwrap();
        world.mine_alone(&claim);
        Self { world, graph, receipts, release, credit }
    }

    /// Its reservation has been ended by another operator's Veto.
    fn vetoed() -> Self {
        let mut this = Self::new(World::of(Cast::new(4, 4, 1).unwrap(), |_| {}));
        let Self { world, graph, .. } = &mut this;
        let signatures = world.state.graphs.get(&LOT).unwrap().claims[&OPERATOR];
        let veto = graph.veto(&signatures).unwrap().sign(&world.cast.veto).unwrap();
        world.send(&veto.finish().unwrap());
        world.mine(6);
        this
    }

    /// Its reservation has been ended by a migration that Quay had given up on.
    fn migrated() -> Self {
        let mut world = World::new();
        world.join();
        let (_, migration) = world.signed_migration(1);
        world.time_ms += 60_000;
        world.pass();
        // Nobody signs its retry.
        world.time_ms += 60_000;
        world.pass();
        let mut this = Self::new(world);
        this.world.send(&migration);
        this.world.mine(6);
        assert!(!this.world.state.lots.contains(&LOT));
        this
    }

    fn take_connector_alone(&self) -> Transaction {
        let lot = self.world.state.lots.get(&LOT).unwrap();
        let (context, covenant) = (&self.world.cast.context, self.world.cast.context.covenant());
        let take_connector = TakeConnector::new(context, covenant, &lot.output, OPERATOR).unwrap();
        let input = take_connector.spend_by_operator(self.graph.take_connector());
        let draft = Draft::emptying(vec![input], &self.world.user_script(), RATE).unwrap();
        self.world.signed(draft, 0).finish().unwrap()
    }
}

/// Operator 0's credit in receipts, and its balance.
fn holdings(world: &World) -> (Amount, Amount) {
    (world.credit(0), world.balance(By::Operator(0)))
}

fn bury_in_one_block(world: &mut World, conflicts: Vec<Transaction>) {
    world.mine(1);
    world.reorg(Reorg { depth: 1, conflicts, ..Reorg::default() });
    world.mine(6);
}

fn rate(sat_per_vb: usize) -> FeeRate {
    FeeRate::from_sat_per_vb_u32(sat_per_vb as u32)
}

fn merge(receipts: &[Coin], fee_rate: FeeRate) -> Merge {
    let (receipts, funding) = (receipts.to_vec(), Vec::new());
    Merge { operator: OPERATOR, to: OPERATOR, receipts, funding, fee_rate }
}

fn ask(world: &mut World, merge: &Merge) -> Result<Transaction, BridgeRefusal> {
    world.ask(By::Operator(0), BridgeAction::Merge(merge.clone()))?;
    Ok(world.signed(merge.draft(world.state.latest_context())?, 0).finish()?)
}

#[test]
fn a_payout_states_its_credit() {
    let mut world = World::new();
    let receipt = world.earn(0, coins(6));
    let payout = world.keelchain.chain().transaction(&receipt.outpoint.txid).unwrap();
    assert_eq!(Payout::credit_stated_by(&payout.transaction.body), Some(world.credit(0)));
}

#[test]
fn a_cash_pays_only_once_it_is_buried() {
    let mut world = World::new();
    let (receipt, credit) = (world.earn(0, coins(12)), world.credit(0));
    let cash = world.cash(0, &[receipt]).unwrap();
    assert_eq!(world.release(0, LOT, &[receipt]), Err(BridgeRefusal::ReceiptHeld));
    world.send(&cash);
    world.mine(5);
    assert_eq!(holdings(&world), (credit, Amount::ZERO));
    world.mine(1);
    assert_eq!(holdings(&world), (Amount::ZERO, credit));
    assert!(world.state.receipt_spends.is_empty());
}

#[test]
fn a_claim_that_is_rolled_away_or_vetoed_is_repaid_once_by_its_old_release_or_a_cash() {
    for ended in [Unreleased::migrated, Unreleased::vetoed] {
        for is_cashed in [false, true] {
            let Unreleased { mut world, receipts, release, credit, .. } = ended();
            let (other, _) = world.state.lots.iter().next_back().unwrap();
            assert_eq!(world.release(0, *other, &receipts), Err(BridgeRefusal::ReceiptHeld));
            let cash = world.cash(0, &receipts).unwrap();
            bury_in_one_block(&mut world, vec![if is_cashed { cash } else { release }]);
            let balance = if is_cashed { credit } else { LOT_VALUE };
            assert_eq!(holdings(&world), (credit - balance, balance));
            assert_eq!(world.margin(), Some(Amount::ZERO));
        }
    }
}

#[test]
fn a_gate_spent_alone_and_a_release_in_one_block_pay_for_the_lot_once() {
    for is_take_connector_first in [true, false] {
        let mut unreleased = Unreleased::new(World::new());
        let mut block = vec![unreleased.release.clone(), unreleased.take_connector_alone()];
        block.rotate_left(is_take_connector_first.into());
        let Unreleased { world, credit, .. } = &mut unreleased;
        world.mine(37);
        bury_in_one_block(world, block);
        // A claim that was released first keeps its lot, for a prompt Take.
        let balance = if is_take_connector_first { LOT_VALUE } else { Amount::ZERO };
        assert_eq!(holdings(world), (*credit - LOT_VALUE, balance));
        let is_free = world.state.lots.get(&LOT).unwrap().status == LotStatus::Free;
        assert_eq!(is_free, is_take_connector_first);
        assert_eq!(world.prompt_take(0, LOT).is_err(), is_take_connector_first);
        assert_eq!(world.margin(), Some(Amount::ZERO));
    }
}

#[test]
fn a_release_after_the_take_that_skipped_it_pays_nothing_again() {
    let Unreleased { mut world, graph, release, credit, .. } =
        Unreleased::new(World::forging_take_seals());
    world.mine(35);
    world.take(LOT, &graph);
    world.mine(6);
    bury_in_one_block(&mut world, vec![release]);
    assert_eq!(holdings(&world), (credit - LOT_VALUE, Amount::ZERO));
    assert_eq!(world.margin(), Some(Amount::ZERO));
}

#[test]
fn a_receipt_spent_ahead_of_the_take_is_forfeited_and_the_other_still_pays() {
    let Unreleased { mut world, graph, receipts, credit, .. } =
        Unreleased::new(World::forging_take_seals());
    let unapproved = merge(&receipts[..1], RATE).draft(&world.cast.context).unwrap();
    world.send(&world.signed(unapproved, 0).finish().unwrap());
    world.mine(35);
    assert_eq!(world.cash(0, &receipts[1..]), Err(BridgeRefusal::ReceiptHeld));
    world.take(LOT, &graph);
    world.mine(6);
    assert_eq!(holdings(&world), (Amount::ZERO, Amount::ZERO));
    assert_eq!(world.margin(), Some(credit - LOT_VALUE));
    assert!(world.state.alarms.is_empty());
}

#[test]
fn a_reserved_receipt_that_is_passed_off_as_funding_moves_no_credit() {
    let mut world = World::new();
    let (reserved, free) = (world.earn(0, coins(12)), world.earn(0, coins(1)));
    let (_, small) = world.state.receipts_of(OPERATOR).find(|it| it.0 == free).unwrap();
    let small = small.credit;
    world.release(0, LOT, &[reserved]).unwrap();
    let (receipts, funding) = (vec![free], vec![reserved]);
    let told = tx_graph::Cash { operator: OPERATOR, receipts, funding, fee_rate: RATE };
    let real = tx_graph::Cash { receipts: vec![free, reserved], funding: vec![], ..told.clone() };
    let real = real.draft(&world.cast.context).unwrap();
    assert_eq!(told.draft(&world.cast.context).unwrap().txid(), real.txid());
    world.ask(By::Operator(0), BridgeAction::Cash(told)).unwrap();
    world.send(&world.signed(real, 0).finish().unwrap());
    world.mine(6);
    assert_eq!(holdings(&world), (Amount::ZERO, small));
}

#[test]
fn a_replaced_merge_that_is_mined_keeps_its_credit_and_frees_what_it_left_out() {
    let mut world = World::new();
    let receipts = [world.earn(0, coins(6)), world.earn(0, coins(6))];
    let credit = world.credit(0);
    let replaced = ask(&mut world, &merge(&receipts[..1], RATE)).unwrap();
    ask(&mut world, &merge(&receipts, rate(20))).unwrap();
    world.send(&replaced);
    world.mine(6);
    assert_eq!(holdings(&world), (credit, Amount::ZERO));
    assert!(world.state.receipts_of(OPERATOR).all(|(_, receipt)| receipt.is_free()));
}

#[test]
fn approvals_are_capped_and_releases_leave_room_for_a_way_out() {
    let mut unreleased = Unreleased::new(World::new());
    let (receipts, take_connector_alone) = (unreleased.receipts, unreleased.take_connector_alone());
    let world = &mut unreleased.world;
    let mut ask_release = |nth| {
        let (receipts, funding) = (receipts.to_vec(), Vec::new());
        let release = Release { receipts, funding, fee_rate: rate(10 + nth) };
        world.ask(By::Operator(0), BridgeAction::Release { lot: LOT, release })
    };
    (1..APPROVALS_MAX).for_each(|nth| _ = ask_release(nth).unwrap());
    assert_eq!(ask_release(APPROVALS_MAX), Err(BridgeRefusal::TooMany));
    world.mine(37);
    bury_in_one_block(world, vec![take_connector_alone]);

    (1..=APPROVALS_MAX).for_each(|nth| _ = ask(world, &merge(&receipts, rate(nth))).unwrap());
    assert_eq!(world.cash(0, &receipts[..1]), Err(BridgeRefusal::TooMany));
    ask(world, &merge(&receipts, rate(1))).expect("asking twice for one costs nothing");
}

#[test]
fn a_leaver_is_tied_by_a_merge_on_its_way_and_then_by_the_receipt() {
    let mut world = World::new();
    let rotated_to = world.rotate(0);
    let (receipt, credit) = (world.earn(rotated_to, coins(6)), world.credit(rotated_to));
    let held_back = world.hand_over(rotated_to, receipt, 0).unwrap().finish().unwrap();
    world.migration(rotated_to);
    world.mine(1);
    let exit_blockers = world.state.exit_blockers_of(OPERATOR);
    assert_eq!(
        (exit_blockers.lots, exit_blockers.merges, world.seat(0).operator_status),
        (0, 1, OperatorStatus::Leaving)
    );
    world.send(&held_back);
    world.mine(12);
    assert_eq!((world.credit(0), world.seat(0).operator_status), (credit, OperatorStatus::Leaving));

    let before = world.balance(By::Operator(rotated_to));
    world.cash_all(0);
    assert_eq!(world.balance(By::Operator(rotated_to)), before + credit);
    assert_eq!(world.seat(0).operator_status, OperatorStatus::Gone);
    let receipt = world.earn(rotated_to, coins(1));
    assert_eq!(world.hand_over(rotated_to, receipt, 0).err(), Some(BridgeRefusal::NotSitting));
}

#[test]
fn an_ejected_key_cashes_its_receipts() {
    let mut world = World::new();
    world.earn(0, coins(6));
    let (credit, (_, claim)) = (world.credit(0), world.claim(0, LOT));
    world.mine_alone(&claim);
    world.mine(12);
    assert!(world.seat(0).ejected);
    assert_eq!(holdings(&world), (credit, Amount::ZERO));
    world.cash_all(0);
    assert_eq!(holdings(&world), (Amount::ZERO, credit));
}

/// Spends the baton of a lane that has no batch, with a seal that Quay never approved.
fn bury_a_rogue_seal(world: &mut World) {
    let lanes = world.state.lanes.iter().filter(|(id, _)| **id != LaneId(0));
    let baton = lanes.map(|it| it.1).find(|lane| lane.batches.is_empty()).unwrap().baton;
    let void = Void { baton, fee_rate: RATE }.draft(&world.cast.context).unwrap();
    world.send(&world.cast.seal(void).unwrap().finish().unwrap());
    world.mine(6);
    assert!(world.state.has_rogue_seal());
}

fn world_of_six_lanes() -> World {
    let size =
        testkit::world::Size { lots: vec![LOT_VALUE, coins(190)], lanes: 6, stake_outputs: 16 };
    World::sized(Cast::new(4, 4, 0).unwrap(), |_| {}, &size)
}

#[test]
fn after_a_rogue_seal_earlier_credit_is_repaid_and_later_credit_is_frozen() {
    let mut world = world_of_six_lanes();
    let earlier = world.earn(0, coins(12));
    let (id, funding) = (world.withdraw(coins(12)), world.operator_coin(1));
    world.mine(1);
    let (batch, spare) = (world.batch_of(id), world.operator_coin(1));
    let payout = world.payout(1, batch, funding).unwrap();
    bury_a_rogue_seal(&mut world);

    let (txid, refused) = (payout.compute_txid(), Some(BridgeRefusal::RogueSeal));
    assert_eq!(world.payout(1, batch, spare).err(), refused);
    assert_eq!(world.state.approved(Approval::Attempt { batch, txid }).err(), refused);
    world.send(&payout);
    world.mine(6);
    let later = [Coin { outpoint: OutPoint::new(txid, 1), value: payout.output[1].value }];
    assert_eq!(world.cash(1, &later).err(), refused);
    assert_eq!(world.release(1, LOT, &later).err(), refused);

    let credit = world.credit(0);
    world.claim_and_take(0, LOT, earlier);
    world.cash_all(0);
    assert_eq!(holdings(&world), (Amount::ZERO, credit - LOT_VALUE));
    assert!(!world.state.lots.contains(&LOT));
}

#[test]
fn after_a_rogue_seal_nothing_is_swept_or_escapes_and_users_are_voided_back() {
    let mut world = world_of_six_lanes();
    world.open().unwrap();
    let (before, withdrawal) = (world.balance(By::User), world.withdraw(coins(5)));
    world.mine(1);
    bury_a_rogue_seal(&mut world);
    let [deposit] = world.deposit([coins(1)]);
    world.mine(12);
    assert!(world.row(deposit).plans.is_empty());

    let form = ReclaimForm::FromVault;
    world.ask(By::User, BridgeAction::Reclaim { withdrawal, form }).unwrap();
    world.mine_with_sequencers(8);
    assert!(world.state.escapes.is_empty());
    assert!(matches!(world.status(withdrawal), WithdrawalStatus::Reclaimed(_)));
    assert_eq!(world.balance(By::User), before - world.state.rules().fee);
}

#[test]
fn after_a_rogue_seal_a_batch_that_the_harbour_was_to_pay_is_voided() {
    let mut world = world_of_six_lanes();
    let withdrawal = world.withdraw(coins(5));
    world.mine(18);
    let form = ReclaimForm::FromVault;
    world.ask(By::User, BridgeAction::Reclaim { withdrawal, form }).unwrap();
    while world.state.escape_outputs.iter().all(|(_, escape_output)| escape_output.batch.is_none())
    {
        world.mine_with_sequencers(1);
    }
    let [escape_payout] = world.state.own_approvals()[..] else { panic!("only it is due") };
    bury_a_rogue_seal(&mut world);
    assert_eq!(world.state.approved(escape_payout).err(), Some(BridgeRefusal::RogueSeal));
    world.mine_with_sequencers(8);
    assert!(matches!(world.status(withdrawal), WithdrawalStatus::Reclaimed(_)));
    assert!(
        world.state.escape_outputs.iter().all(|(_, escape_output)| escape_output.batch.is_none())
    );
}

/// An approved claim must not cost the bond, since an honest Release can be late. So a cheat can always
/// withhold its Release, and a bond on cancelling would deter nothing.
#[test]
fn cancelling_a_claim_by_spending_its_receipts_costs_more_than_withholding_its_release() {
    let ends = [false, true].map(|cancels| {
        let Unreleased { mut world, graph, receipts, credit, .. } = Unreleased::new(World::new());
        if cancels {
            let unapproved = merge(&receipts, RATE).draft(&world.cast.context).unwrap();
            world.send(&world.signed(unapproved, 0).finish().unwrap());
        }
        world.mine(world.state.params().release_blocks);
        let signatures = &world.state.graphs.get(&LOT).unwrap().claims[&OPERATOR];
        let challenge = graph.challenge(signatures).unwrap();
        world.send(&challenge);
        world.mine(6);
        assert_eq!(world.state.lots.get(&LOT).unwrap().status, LotStatus::Free);
        assert_eq!(world.seat(0).bond, testkit::world::BOND);
        (world.credit(0), credit)
    });
    let [(kept, earned), (left, _)] = ends;
    assert_eq!((kept, left), (earned, Amount::ZERO));
}
