//! Promises 1 to 4: a quorum certifies a false story, or Keelchain shows a real theft.

use audit::Promise::{Backed, Earned, Final, MintedOnce, Paid};
use audit::record::{Entry, Fault, FaultKind};
use bitcoin::{Amount, ScriptBuf, TxOut};
use keelchain::Reorg;
use quay_state::{
    Forge, ForgeCoins,
    bridge::{DepositStatus, Facts, Mined, ReclaimForm, WithdrawalId, WithdrawalStatus},
};
use quay_state::{State, codec};
use testkit::world::{By, RATE, coins};
use tx_graph::{Draft, OperatorId, output::DepositOutput};

use crate::plays::*;
use crate::story::{BLOCK_MS, Story, assert_broke, assert_clean, assert_numbers};

const FIRST: WithdrawalId = WithdrawalId(0);

fn has_minted(state: &State) -> bool {
    state.deposits.iter().any(|(_, it)| matches!(it.status, DepositStatus::Minted { .. }))
}

fn has_paid(state: &State) -> bool {
    state.withdrawals.get(&FIRST).is_some_and(|it| matches!(it.status, WithdrawalStatus::Paid(_)))
}

fn set_deposit_status(state: &mut State, status: DepositStatus) {
    let id = state.deposits.iter().next().map(|(id, _)| *id).unwrap();
    state.deposits.update(&id, |deposit| deposit.status = status);
}

#[test]
fn promise_1_one_unit_from_nowhere_in_an_account_that_nobody_reads() {
    let stranger = By::Stranger.key().id();
    let story = both_ways().falsify(has_paid, |state| state.credit(stranger, Amount::ONE_SAT));
    assert_broke(&story.audit(), &[Backed], "owes 1 units that no deposit paid for");
}

#[test]
fn promise_1_a_mint_one_block_early_though_all_is_well_by_the_end() {
    let mut story = both_ways();
    let minting = story.quay.iter().position(|played| has_minted(&played.state)).unwrap();
    story.quay[minting].mined -= 1;
    assert_broke(&story.audit(), &[Backed], "more than the buried vault holds");
}

#[test]
fn promise_1_facts_that_call_a_shallow_block_buried() {
    let mut story = both_ways();
    let blob = story.quay.last_mut().unwrap().body.facts.as_mut().unwrap();
    let facts: Facts = codec::decode(blob).unwrap();
    *blob = codec::encode(&Facts { buried: facts.tip, ..facts }).into();
    assert_broke(&story.audit(), &[Backed], "is buried; it isn't");
}

#[test]
fn promise_1_a_lot_that_is_not_on_keelchain() {
    let story = both_ways().falsify(has_paid, |state| {
        state
            .lots
            .update(&SMALL_LOT, |lot| std::sync::Arc::make_mut(lot).output.outpoint.vout += 9);
    });
    assert_broke(&story.audit(), &[Backed], "Keelchain has no such output");
}

#[test]
fn promises_1_and_2_a_deep_reorg_takes_a_minted_sweep_and_the_user_is_refunded() {
    let mut world = begin();
    let [deposit] = world.deposit([coins(2)]);
    let sweep = world.sign_plan(world.plan_of(deposit));
    world.send(&sweep);
    world.mine(6);
    world.reorg(Reorg { depth: 6, drop: vec![sweep.compute_txid()], ..Reorg::default() });
    world.mine(48);
    world.send(&refund_of(&world, deposit));
    world.mine(1);
    assert_broke(&Story::of(&world).audit(), &[Backed, MintedOnce], "both minted and refunded");
}

#[test]
fn promise_2_a_deposit_credited_twice() {
    let user = By::User.key().id();
    let story = both_ways().falsify(has_minted, |state| {
        let (_, deposit) = state.deposits.iter().next().unwrap();
        let DepositStatus::Minted { amount, sweep, at } = deposit.status else { return };
        state.credit(user, amount);
        set_deposit_status(state, DepositStatus::Minted { amount: amount * 2, sweep, at });
    });
    assert_broke(&story.audit(), &[Backed, MintedOnce], "minted for the wrong Sweep or amount");
}

#[test]
fn promise_2_a_swept_deposit_written_off_as_refunded() {
    let refunded =
        DepositStatus::Refunded { refund: bitcoin::OutPoint::null().txid, at: Default::default() };
    let story = both_ways().falsify(has_minted, |state| set_deposit_status(state, refunded));
    assert_broke(&story.audit(), &[MintedOnce], "has a buried Sweep, and is not minted");
}

#[test]
fn promise_2_a_sweep_that_quay_passes_over() {
    let mut world = begin();
    let [deposit] = world.deposit([coins(2)]);
    world.sweep(deposit);
    world.checks_invariants = false;
    world.state.watches.remove(&deposit.outpoint);
    world.mine(12);
    assert_broke(&Story::of(&world).audit(), &[MintedOnce], "swept, and never minted");
}

#[test]
fn promise_2_all_operators_together_send_a_deposit_to_one_of_themselves() {
    let mut world = begin();
    let [deposit] = world.deposit([coins(2)]);
    let context = &world.cast.context;
    let input = DepositOutput::new(context, &world.terms()).spend_by_covenant(deposit);
    let value = deposit.value - Amount::from_sat(5_000);
    let loot = context.wallet(OperatorId(0)).unwrap().holding(value);
    let theft = world.cast.sign_by_covenant(Draft::v2(vec![input], vec![loot]).unwrap()).unwrap();
    world.send(&theft.finish().unwrap());
    world.mine(6);
    assert_broke(&Story::of(&world).audit(), &[MintedOnce], "outside the vault");
}

#[test]
fn promise_2_a_sweep_that_commits_to_other_deposits() {
    let mut world = begin();
    let [deposit] = world.deposit([coins(2)]);
    let context = &world.cast.context;
    let input = DepositOutput::new(context, &world.terms()).spend_by_covenant(deposit);
    let lot = context.covenant().lot().holding(deposit.value - Amount::from_sat(5_000));
    let script_pubkey = ScriptBuf::new_op_return([0; 32]);
    let draft = Draft::v2(vec![input], vec![lot, TxOut { value: Amount::ZERO, script_pubkey }]);
    world.send(&world.cast.sign_by_covenant(draft.unwrap()).unwrap().finish().unwrap());
    world.mine(6);
    let findings = Story::of(&world).audit();
    assert!(findings.to_string().contains("doesn't commit to just its deposits"), "{findings}");
}

#[test]
fn promise_3_twelve_blocks_are_in_time_and_thirteen_are_not() {
    assert_clean(&paid_after(12).audit(), &[("withdrawal_wait_blocks_max", 12.0)]);
    assert_broke(&paid_after(13).audit(), &[Paid], "was due by Keelchain block");
}

#[test]
fn promise_3_is_excused_only_by_no_quorum_or_no_able_operator() {
    let (kill, late) = (FaultKind::Kill { loses_disk: false }, || paid_after(13));
    // Operator 0 alone has coins.
    let faults = [
        ("operator", &[0][..], kill.clone(), true),
        ("operator", &[0], FaultKind::Cheat { how: Vec::new() }, true),
        ("operator", &[0], FaultKind::Slow { delay_ms: 500 }, false),
        ("operator", &[1, 2, 3], kill.clone(), false),
        ("sequencer", &[1], kill, false),
        ("sequencer", &[1, 2], FaultKind::Pause, true),
        ("keelchain", &[0], FaultKind::Fees { times: 10.0 }, false),
    ];
    for (role, victims, kind, is_excused) in faults {
        let findings = late().with_fault(role, victims, kind.clone()).audit();
        assert_eq!(findings.count(Paid) == 0, is_excused, "{role} {victims:?} {kind:?}");
        assert_numbers(&findings, &[("withdrawals_late_excused", u8::from(is_excused).into())]);
    }
}

#[test]
fn a_stuck_or_split_keelchain_node_excuses_only_a_member_with_no_spare() {
    for kind in [FaultKind::Stick, FaultKind::Split] {
        let story = paid_after(13).with_fault("operator", &[0], kind);
        assert_clean(&story.audit(), &[("withdrawals_late_excused", 1.0)]);
        let with_spares = story.audit_doctored(|entries| {
            let Entry::Start(start) = &mut entries[0] else { panic!("the start comes first") };
            start.has_spare_nodes = true;
        });
        assert_broke(&with_spares.unwrap(), &[Paid], "was due by Keelchain block");
    }
}

#[test]
fn promise_3_holds_while_operators_restart_in_turn() {
    let late = |second_stops_at: u64| {
        let mut world = begin();
        let [funding, _] = [0, 1].map(|operator| world.operator_coin(operator));
        let id = world.withdraw(coins(5));
        let asked = world.keelchain.chain().history().len() as u64;
        world.mine(12);
        let payout = world.payout(0, world.batch_of(id), funding).unwrap();
        world.send(&payout);
        world.mine(7);
        let mut story = Story::of(&world);
        for (victim, block) in [(0, asked + 2), (1, asked + second_stops_at)] {
            story.extras.push(Entry::Fault(Fault {
                from_ms: block * BLOCK_MS,
                until_ms: Some((block + 2) * BLOCK_MS),
                role: "operator".into(),
                victims: vec![victim],
                kind: FaultKind::Kill { loses_disk: false },
            }));
        }
        story.audit()
    };
    assert_broke(&late(5), &[Paid], "was due by Keelchain block");
    assert_clean(&late(3), &[("withdrawals_late_excused", 1.0)]);
}

#[test]
fn promise_3_is_judged_by_each_withdrawals_own_amount() {
    let mut world = begin();
    let wallet = world.cast.context.wallet(OperatorId(0)).unwrap().script_pubkey().into();
    world.fund(wallet, coins(2));
    world.withdraw(coins(5));
    world.withdraw(coins(1));
    world.mine(13);
    let findings = Story::of(&world).audit();
    assert_broke(&findings, &[Paid], "withdrawal 1 was due by Keelchain block");
    assert_numbers(&findings, &[("violations", 1.0), ("withdrawals_late_excused", 1.0)]);
}

#[test]
fn promise_3_covers_what_a_partial_payout_leaves_but_not_a_request_with_no_deadline() {
    let mut world = begin();
    let funding = world.operator_coin(0);
    world.withdraw_without_deadline(coins(2));
    let ids = world.withdraw_together(&[coins(5), coins(1)]);
    world.mine(4);
    let part = world.payout_to(0, world.batch_of(ids[0]), funding, Some(1)).unwrap();
    world.send(&part);
    world.mine(9);
    let findings = Story::of(&world).audit();
    assert_broke(&findings, &[Paid], "withdrawal 1 was due by Keelchain block");
    assert_numbers(&findings, &[("violations", 1.0), ("withdrawals_paid", 1.0)]);
}

#[test]
fn promise_3_a_withdrawal_that_quay_forgets() {
    let mut world = begin();
    world.withdraw(coins(5));
    world.mine(3);
    let is_batched = |state: &State| !state.batches.is_empty();
    let story = Story::of(&world).falsify(is_batched, |state| _ = state.withdrawals.remove(&FIRST));
    assert_broke(&story.audit(), &[Paid], "is gone, and was never paid");
    assert_numbers(
        &story.audit(),
        &[("unfinished", 1.0), ("withdrawal_wait_blocks_p50", f64::INFINITY)],
    );
}

#[test]
fn promise_3_a_withdrawal_marked_paid_by_a_void() {
    let mut world = begin();
    time_out(&mut world, ReclaimForm::FromVault);
    world.mine_with_sequencers(8);
    let story = Story::of(&world).falsify(
        |state| {
            state.withdrawals.get(&FIRST).is_some_and(|it| it.status == WithdrawalStatus::Escaping)
        },
        |state| {
            let by = Mined { txid: bitcoin::OutPoint::null().txid, height: state.tip() };
            state.withdrawals.update(&FIRST, |it| it.status = WithdrawalStatus::Paid(by));
        },
    );
    assert_broke(&story.audit(), &[Paid], "by a transaction that doesn't pay it");
}

#[test]
fn promise_3_a_withdrawal_both_paid_and_reclaimed() {
    let user = By::User.key().id();
    let story = both_ways().falsify(has_paid, |state| {
        let status = WithdrawalStatus::Reclaimed(state.tip());
        state.withdrawals.update(&FIRST, |it| it.status = status);
        state.credit(user, coins(12));
    });
    assert_broke(&story.audit(), &[Backed, Paid], "both paid and reclaimed");
}

#[test]
fn promise_4_with_no_watcher_a_false_claim_takes_a_lot() {
    let mut world = begin_forging_take_seals();
    (world.must_be_solvent, world.checks_invariants) = (false, false);
    let graph = claim_falsely(&mut world, LARGE_LOT);
    world.mine(35);
    world.take(LARGE_LOT, &graph);
    world.mine(1);
    let findings = Story::of(&world).audit();
    assert_broke(&findings, &[Backed, Earned], "takes 10000000000 units from the vault");
    assert_numbers(&findings, &[("false_claims_mined", 1.0), ("false_claims_reimbursed", 1.0)]);

    world.reorg(Reorg { depth: 1, ..Reorg::default() });
    let orphaned = Story::of(&world).audit();
    assert_broke(&orphaned, &[Backed, Earned], "from the vault for no payout");
}

#[test]
fn a_false_claim_that_nobody_challenges_counts_against_the_slack_of_those_that_were() {
    let slack = |world: &testkit::world::World| Story::of(world).audit().numbers["challenge_slack_blocks_min"];
    let mut world = begin_forging_take_seals();
    (world.must_be_solvent, world.checks_invariants) = (false, false);
    let challenged = claim_falsely(&mut world, SMALL_LOT);
    world.mine(11);
    challenge(&mut world, SMALL_LOT, &challenged);
    world.mine(1);
    assert_eq!(slack(&world), 23.0);

    let (missed, claim) = world.claim(3, LARGE_LOT);
    world.mine_alone(&claim);
    world.mine(30);
    assert_eq!(slack(&world), 4.0, "it still stands");
    world.mine(5);
    world.take(LARGE_LOT, &missed);
    world.mine(1);
    assert_eq!(slack(&world), -1.0, "the vault is robbed");
}

#[test]
fn a_false_claim_that_outlives_its_window_is_counted_though_it_takes_nothing() {
    let matured = |world: &_| Story::of(world).audit().numbers["false_claims_matured"];
    let mut world = begin();
    let graph = claim_falsely(&mut world, LARGE_LOT);
    world.mine(34);
    assert_eq!(matured(&world), 0.0, "a Challenge in the next block would be in time");
    world.mine(1);
    assert_eq!(matured(&world), 1.0);
    world.mine(1);
    let stake = Draft::emptying(vec![graph.stake()], &world.user_script(), RATE).unwrap();
    world.send(&world.signed(stake, graph.operator().0).finish().unwrap());
    world.mine(6);
    let numbers =
        [("false_claims_matured", 1.0), ("false_claims_reimbursed", 0.0), ("violations", 0.0)];
    assert_numbers(&Story::of(&world).audit(), &numbers);
}

#[test]
fn a_false_claim_stands_unless_its_lot_has_really_been_rolled() {
    let unfinished = |world: &_| Story::of(world).audit().numbers["unfinished"];
    let mut world = begin();
    let (_, claim) = world.claim(2, SMALL_LOT);
    let newcomer = world.join();
    world.migration(newcomer);
    let before = unfinished(&world);
    world.mine_alone(&claim);
    world.mine(6);
    assert_eq!(unfinished(&world), before);

    let mut world = begin();
    (world.must_be_solvent, world.checks_invariants) = (false, false);
    claim_falsely(&mut world, SMALL_LOT);
    world.mine(6);
    world.state.lots.remove(&SMALL_LOT);
    world.mine(1);
    assert_eq!(unfinished(&world), 1.0, "Quay only hides the lot");
}

#[test]
fn promise_4_a_lot_that_quay_released_against_credit_that_it_made_up() {
    let mut world = begin();
    (world.must_be_solvent, world.checks_invariants) = (false, false);
    let receipt = world.earn(0, coins(6));
    world.state.receipts.update(&(OperatorId(0), receipt.outpoint), |it| it.credit = coins(10));
    let (graph, claim) = world.claim(0, SMALL_LOT);
    let release = world.release(0, SMALL_LOT, &[receipt]).unwrap();
    assert_broke(&Story::of(&world).audit(), &[Backed, Earned], "that it never paid out");

    world.keelchain.submit_package(vec![claim, release]).unwrap();
    world.mine(36);
    world.take(SMALL_LOT, &graph);
    world.mine(6);
    assert_broke(&Story::of(&world).audit(), &[Backed, Earned], "operator 0 takes lot 0");
}

#[test]
fn promise_4_credit_that_became_a_balance_while_its_receipt_is_unspent() {
    let mut world = begin();
    let (receipt, credit) = (world.earn(0, coins(6)), world.credit(0));
    world.state.receipts.remove(&(OperatorId(0), receipt.outpoint));
    world.state.watches.remove(&receipt.outpoint);
    world.state.credit(By::Operator(0).key().id(), credit);
    world.mine(1);
    assert_broke(&Story::of(&world).audit(), &[Earned], "with no buried spend");
}

#[test]
fn credit_that_quay_withholds_is_an_honest_operators_loss() {
    let story = both_ways().falsify(has_paid, |state| {
        let id = *state.receipts.iter().next().unwrap().0;
        state.receipts.update(&id, |receipt| receipt.credit -= coins(1));
    });
    assert_numbers(&story.audit(), &[("honest_operator_loss_coins", 1.0)]);
}

#[test]
fn promise_5_an_account_that_vanishes() {
    let user = By::User.key().id();
    let mut story = both_ways().falsify(has_paid, |state| _ = state.accounts.remove(&user));
    assert_broke(&story.audit(), &[Final], "shows 0 units");
    story.has_reads = false;
    assert_broke(&story.audit(), &[Final], "accounts that had coins are gone");
}
