//! Flaws that `journal/bugs/` lists as open. Each test states what ought to hold, and its control
//! shows that the same steps pass without the fault.

use bitcoin::{Amount, Block, consensus};
use keelchain::Reorg;
use quay_state::{
    Body, CommitteeRefusal, Forge,
    bridge::{
        APPROVALS_MAX, Approval, BridgeAction, BridgeRefusal, LotId, LotStatus, Member, Upgrades,
    },
    codec,
};
use testkit::{
    Cast,
    world::{By, RATE, World, coins},
};
use tx_graph::{
    Cash, Claimant, Coin, OperatorId, Payment, Release, RosterId,
    output::{DepositOutput, KeyOutput},
};

const LOT: LotId = LotId(0);
const WEEK_BLOCKS: u16 = 1_008;

/// Each of `lost` Cashes is approved, and then a reorg takes the coin that funds it.
fn cash_after_losing(lost: usize) -> Result<(), BridgeRefusal> {
    let mut world = World::new();
    let receipt = world.earn(0, coins(5));
    let wallet = world.cast.context.wallet(OperatorId(0)).unwrap().script_pubkey().to_owned();
    for nth in 1..=lost as u64 {
        world.mine(1);
        let coin = world.fund(wallet.clone(), coins(nth));
        let (receipts, funding) = (vec![receipt], vec![coin]);
        let cash = Cash { operator: OperatorId(0), receipts, funding, fee_rate: RATE };
        world.ask(By::Operator(0), BridgeAction::Cash(cash)).unwrap();
        world.reorg(Reorg { depth: 1, drop: vec![coin.outpoint.txid], ..Reorg::default() });
        assert!(world.keelchain.chain().coin(&coin.outpoint).is_none());
    }
    world.mine(WEEK_BLOCKS);
    assert!(world.credit(0) > coins(5));
    world.cash(0, &[receipt]).map(drop)
}

#[test]
fn control_a_receipt_with_one_approval_left_is_cashed() {
    assert_eq!(cash_after_losing(APPROVALS_MAX - 1), Ok(()));
}

#[test]
fn a_receipt_is_cashed_though_all_of_its_approved_spends_have_lost_their_funding() {
    let answer = cash_after_losing(APPROVALS_MAX);
    assert!(answer.is_ok(), "the receipt is stuck: {answer:?}");
}

/// Each cheat reserves an old lot as soon as it is free, and never claims it. A week after the first
/// did, operator 0 pays to migrate whatever can be. Returns the answer to a second replacement.
fn replacement_past(cheats: u16) -> Result<(), CommitteeRefusal> {
    let mut world = World::new();
    let receipts = Vec::from_iter((1..=cheats).map(|id| (id, world.earn(id, coins(10)))));
    world.replace(0).unwrap();
    let (_, price) = world.state.donated_trees()[0];
    world.fund(world.state.donation_context().stake_script(Claimant::Quay).unwrap().into(), price);
    world.release(1, LOT, &[receipts[0].1]).unwrap();
    world.mine_with_sequencers(WEEK_BLOCKS);
    assert_eq!(world.state.lots.get(&LOT).unwrap().status, LotStatus::Free, "the claim lapses");
    for (cheat, receipt) in &receipts[1..] {
        let _may_be_refused = world.release(*cheat, LOT, &[*receipt]);
    }
    while world.state.migrations_due(true) > 0 {
        world.migration(0);
    }
    world.replace(1)
}

#[test]
fn control_one_unfinished_claim_holds_up_a_replacement_for_a_week() {
    assert_eq!(replacement_past(1), Ok(()));
}

#[test]
fn a_second_cheat_does_not_hold_the_lot_for_a_second_week() {
    let answer = replacement_past(2);
    assert!(answer.is_ok(), "it is held up again: {answer:?}");
}

/// No migration is signed, and each cheat reserves the lot as soon as it can.
#[test]
fn nor_do_cheats_that_sign_no_migration_hold_it_for_a_week_each() {
    let mut world = World::new();
    let receipts = Vec::from_iter((1..=3).map(|id| (id, world.earn(id, coins(10)))));
    world.replace(0).unwrap();
    let start = world.state.tip();
    for (cheat, receipt) in receipts {
        while world.release(cheat, LOT, &[receipt]).is_err() {
            world.mine_with_sequencers(6);
        }
    }
    while world.state.lots.get(&LOT).unwrap().status != LotStatus::Free {
        world.mine_with_sequencers(6);
    }
    let blocks = world.state.tip().since(start);
    assert!(blocks < 2 * u32::from(WEEK_BLOCKS), "three cheats held it for {blocks} blocks");
}

/// The table has room for 4 addresses here, and 500,000 in production.
fn is_seen_after_openings(count: usize) -> bool {
    let mut world = World::with(|settings| settings.addresses_max = 4);
    world.open().unwrap();
    for nth in 0..count {
        let refund_key = testkit::keypair(&nth.to_string()).x_only_public_key().0;
        let opening = BridgeAction::OpenAddress { roster: RosterId(0), refund_key, fast: false };
        let _may_be_refused = world.ask(By::Stranger, opening);
    }
    let [deposit] = world.deposit([coins(1)]);
    world.mine(12);
    world.state.deposits.contains(&deposit.outpoint)
}

#[test]
fn control_a_deposit_is_seen_while_the_table_of_addresses_has_room() {
    assert!(is_seen_after_openings(3));
}

#[test]
#[should_panic(expected = "Quay never saw the deposit")] // Known issue K24.
fn a_flood_of_free_openings_hides_no_deposit() {
    assert!(is_seen_after_openings(4), "Quay never saw the deposit");
}

/// `upgrades.rs` has the control, in which an honest leader catches up.
#[test]
fn a_leader_that_hides_how_long_quay_was_down_does_not_use_up_an_upgrades_notice() {
    let mut world = World::new();
    world.state.upgrades.insert((), Upgrades::at(1));
    for seat in 0..3 {
        world.ask(By::Sequencer(seat), BridgeAction::Signal { version: 2 }).unwrap();
    }
    world.mine(1);
    assert!(world.state.upgrades().next.is_some());

    let (mut leaders_view, notice) = (world.view.clone(), world.state.params().escape_blocks);
    let missed = Vec::from_iter((0..2 * notice).map(|_| world.keelchain.mine(world.time_ms)));
    world.follow();
    for block in missed {
        leaders_view.connect(&consensus::deserialize(&block.encode()).unwrap());
        let facts = leaders_view.news(&world.state).unwrap().unwrap();
        if world.view.agrees(&world.state, &facts) == Ok(true) {
            world.execute(Body { facts: Some(codec::encode(&facts).into()), requests: Vec::new() });
        }
    }
    assert_eq!(world.state.upgrades().version, 1, "the new rules started with no notice");
}

/// Sequencer 3 loses its key. With 4 seats, one replacement uses up an old seal's margin, as three
/// do with 12. Returns whether a founding lot's Release can still be sealed.
fn is_release_sealed_after_replacing(seats: u8) -> bool {
    let mut world = World::new();
    let receipts = vec![world.earn(0, coins(10))];
    (0..seats).for_each(|seat| world.replace(seat).unwrap());
    let release = Release { receipts, funding: Vec::new(), fee_rate: RATE };
    world
        .ask(By::Operator(0), BridgeAction::Release { lot: LOT, release: release.clone() })
        .unwrap();
    let graph =
        world.state.claim_graph(world.state.lots.get(&LOT).unwrap(), OperatorId(0)).unwrap();
    let txid = release.draft(world.state.context(RosterId(0)).unwrap(), &graph).unwrap().txid();
    let approved = world.state.approved(Approval::Release { lot: LOT, txid }).unwrap().remove(0);
    let (draft, sealer) = (world.signed(approved, 0), world.cast.context.sealer());
    assert!(world.cast.seal(draft.clone()).unwrap().finish().is_ok(), "all four can seal it");
    let keys = world.cast.sequencers[..3].iter();
    let shares = keys.map(|key| sealer.share(key, &draft.seal_sighashes()).unwrap());
    let seal = sealer.combine(Vec::from_iter(shares)).unwrap();
    draft.attach_seal(&seal).and_then(|it| it.finish()).is_ok()
}

#[test]
fn control_one_lost_key_stops_no_claim() {
    assert!(is_release_sealed_after_replacing(0));
}

#[test]
#[should_panic(expected = "three of four can't seal the Release")] // Known issue K68.
fn one_lost_key_stops_no_claim_on_a_lot_from_before_a_replacement() {
    assert!(is_release_sealed_after_replacing(1), "three of four can't seal the Release");
}

/// Operator 3 is away, and every sequencer has accused it.
fn is_planned_without_an_absent_operator(veto_operators: u16) -> bool {
    let mut world = World::of(Cast::new(4, 4, veto_operators).unwrap(), |_| {});
    world.open().unwrap();
    for seat in 0..4 {
        let members = vec![Member::Operator(OperatorId(3))];
        world.ask(By::Sequencer(seat), BridgeAction::Accuse { members }).unwrap();
    }
    let [deposit] = world.deposit([coins(1)]);
    world.mine(12);
    let mut plans = world.row(deposit).plans.iter().filter_map(|id| world.state.plans.get(id));
    plans.any(|plan| !plan.signers.operators.contains(&OperatorId(3)))
}

#[test]
fn control_an_absent_operator_holds_up_no_deposit_with_the_veto_off() {
    assert!(is_planned_without_an_absent_operator(0));
}

#[test]
#[should_panic(expected = "the deposit waits for the absent operator")] // Known issue K57.
fn an_absent_operator_holds_up_no_deposit_with_the_veto_on() {
    assert!(is_planned_without_an_absent_operator(1), "the deposit waits for the absent operator");
}

#[test]
#[should_panic(expected = "its rows are kept for good")] // Known issue K39.
fn a_double_spent_deposit_leaves_no_rows_behind() {
    let mut world = World::new();
    let rows = |world: &World| {
        let state = &world.state;
        [state.deposits.len(), state.plans.len(), state.lots.len(), state.graphs.len()]
    };
    let before = rows(&world);
    world.open().unwrap();
    let [deposit] = world.deposit([coins(2)]);
    world.sign_plan(world.plan_of(deposit));
    let payment = world.keelchain.chain().transaction(&deposit.outpoint.txid).unwrap();
    let outpoint = payment.transaction.body.input[0].previous_output;
    let wallet = KeyOutput::wallet(world.terms().refund_key);
    let (funding, outputs) =
        (vec![Coin { outpoint, value: coins(3) }], vec![wallet.holding(coins(2))]);
    let back = Payment { funding, outputs, fee_rate: RATE }.draft(&wallet).unwrap();
    let back = back.sign(&world.cast.user).unwrap().finish().unwrap();
    let txid = back.compute_txid();
    world.reorg(Reorg { depth: 1, conflicts: vec![back], ..Reorg::default() });
    world.mine(2 * WEEK_BLOCKS);
    assert!(world.keelchain.chain().transaction(&txid).is_some());
    assert_eq!(rows(&world), before, "its rows are kept for good");
}

/// Keelchain's miner pays no address, so the output is added to the view's copy of its block.
#[test]
fn a_coinbase_that_pays_a_deposit_address_joins_no_pool() {
    let mut world = World::new();
    world.open().unwrap();
    let output = DepositOutput::new(&world.cast.context, &world.terms()).holding(coins(1));
    let outpoint = world.keelchain.faucet(std::slice::from_ref(&output)).unwrap()[0];
    let mined = world.keelchain.mine(world.time_ms);
    let mut block: Block = consensus::deserialize(&mined.encode()).unwrap();
    assert!(block.txdata[0].is_coinbase());
    block.txdata[0].output.push(output);
    world.view.connect(&block);
    world.learn();

    assert_eq!(world.state.deposits.len(), 1);
    let deposit = Coin { outpoint, value: coins(1) };
    world.sweep(deposit);
    world.mine(6);
    assert!(crate::bridge::deposits::minted(&world, deposit) > Amount::ZERO);
}
