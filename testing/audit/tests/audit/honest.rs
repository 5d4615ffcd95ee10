//! Every path of the protocol passes, and gives the numbers that can be worked out by hand.

use audit::record::{Entry, FaultKind};
use keelchain::Reorg;
use quay_state::bridge::{BridgeAction, Member, ReclaimForm};
use testkit::world::{By, RATE, coins};
use tx_graph::{Merge, OperatorId};

use crate::plays::*;
use crate::story::{BLOCK_MS, Story, assert_clean, assert_numbers};

fn cheat() -> FaultKind {
    FaultKind::Cheat { how: vec!["false_claims".into()] }
}

#[test]
fn a_crossing_each_way_gives_every_number_of_the_report() {
    let findings = both_ways().audit();
    let mut names = audit::NUMBERS.to_vec();
    names.sort_unstable();
    assert!(findings.numbers.keys().eq(names));
    let numbers = [
        ("crossings", 2.0),
        ("deposit_mining_wait_blocks_p99", 1.0),
        ("deposit_wait_blocks_max", 7.0),
        ("signing_backlog_max", 1.0),
        ("withdrawal_wait_blocks_max", 3.0),
        ("withdrawal_wait_blocks_mean", 3.0),
        ("withdrawal_next_block_share", 0.0),
        ("withdrawal_fee_units_p50", 228_788.0),
        ("payouts_at_a_loss", 0.0),
        ("quay_confirm_ms_max", 5.0),
        ("quay_stall_ms_max", 5.0),
        ("quay_read_ms_p99", 2.0),
    ];
    assert_clean(&findings, &numbers);
    assert!((12.0..12.01).contains(&findings.numbers["coins_fronted_max"]));
    // The fee, less a Payout of 374 vbytes (4 sequencers seal it) and a receipt of 20,000 units.
    assert!((0.002_050..0.002_051).contains(&findings.numbers["payout_income_coins"]));
    assert!(findings.numbers["vbytes_per_crossing"] > 300.0);
    let parts = findings.numbers.iter().filter(|(name, _)| name.starts_with("vbytes_"));
    let parts = parts.filter(|(name, _)| *name != "vbytes_per_crossing");
    let total: f64 = parts.map(|(_, vbytes)| vbytes).sum();
    assert_eq!(total, findings.numbers["vbytes_per_crossing"] * 2.0);
    assert_eq!(findings.numbers["vbytes_payouts"], 374.0);
}

#[test]
fn a_pooled_rescue_sweep_survives_a_reorg_that_moves_it() {
    let mut world = recorded(|settings| settings.deposits_per_sweep = 100);
    for accuser in 0..2 {
        world.list(accuser, &[Member::Operator(OperatorId(0))]);
    }
    let deposits = world.deposit([coins(2), coins(3), coins(700)]);
    world.sweep(deposits[0]);
    world.mine(5);
    world.reorg(Reorg { depth: 5, ..Reorg::default() });
    world.mine(7);
    let story = deposits.iter().fold(Story::of(&world), |it, coin| it.with_deposit(&world, *coin));
    assert_clean(&story.audit(), &[("deposits_minted", 3.0), ("deposit_wait_blocks_max", 13.0)]);
}

#[test]
fn a_deposit_that_nobody_sweeps_waits_for_ever_until_it_is_refunded() {
    let mut world = begin();
    let [deposit] = world.deposit([coins(2)]);
    world.mine(47);
    let waiting = Story::of(&world).with_deposit(&world, deposit).audit();
    let numbers =
        [("violations", 0.0), ("unfinished", 1.0), ("deposit_wait_blocks_p50", f64::INFINITY)];
    assert_numbers(&waiting, &numbers);

    let (refund, blocks) = (refund_of(&world, deposit), world.keelchain.chain().history().len());
    world.send(&refund);
    world.mine(7);
    let mut story = Story::of(&world).with_deposit(&world, deposit);
    let (due_ms, txid) = (blocks as u64 * BLOCK_MS - 1, refund.compute_txid());
    story.extras.push(Entry::Refund { due_ms, deposit: deposit.outpoint, txid });
    let numbers = [
        ("deposits_refunded", 1.0),
        ("refund_wait_blocks_max", 1.0),
        ("deposit_wait_blocks_max", 0.0),
    ];
    assert_clean(&story.audit(), &numbers);
}

#[test]
fn twin_withdrawals_paid_out_of_order_and_a_rival_payout_credit_the_right_operators() {
    let mut world = begin();
    let funding = [0, 1, 2].map(|operator| world.operator_coin(operator));
    let first = world.withdraw(coins(5));
    world.mine(1);
    let second = world.withdraw(coins(5));
    world.mine(2);
    let [orphan, rival] =
        [0, 1].map(|it| world.payout(it, world.batch_of(second), funding[it as usize]));
    world.send(&orphan.unwrap());
    world.mine(2);
    world.reorg(Reorg { depth: 2, conflicts: vec![rival.unwrap()], ..Reorg::default() });
    let late = world.payout(2, world.batch_of(first), funding[2]).unwrap();
    world.send(&late);
    world.mine(7);
    let numbers = [("withdrawals_paid", 2.0), ("honest_operator_loss_coins", 0.0)];
    assert_clean(&Story::of(&world).audit(), &numbers);
}

#[test]
fn merged_receipts_earn_a_take_and_the_change_is_cashed_in() {
    let mut world = begin();
    let receipts = vec![world.earn(0, coins(6)), world.earn(0, coins(6))];
    let merge = Merge {
        operator: OperatorId(0),
        to: OperatorId(0),
        receipts,
        funding: Vec::new(),
        fee_rate: RATE,
    };
    let draft = merge.draft(&world.cast.context).unwrap();
    let merged = draft.coin(Merge::RECEIPT_VOUT).unwrap();
    world.ask(By::Operator(0), BridgeAction::Merge(merge)).unwrap();
    world.send(&world.signed(draft, 0).finish().unwrap());
    world.mine(6);
    let (graph, claim) = world.claim(0, SMALL_LOT);
    let release = world.release(0, SMALL_LOT, &[merged]).unwrap();
    // The lot is reserved, and its Claim has not been sent.
    assert_numbers(&Story::of(&world).audit(), &[("violations", 0.0), ("unfinished", 1.0)]);
    world.keelchain.submit_package(vec![claim, release]).unwrap();
    world.mine(6);
    world.cash_all(0);
    world.mine(24);
    assert_numbers(&Story::of(&world).audit(), &[("violations", 0.0), ("unfinished", 1.0)]);

    world.take(SMALL_LOT, &graph);
    for blocks in [1, 6] {
        world.mine(blocks);
        let numbers = [
            ("claims_reimbursed", 1.0),
            ("claims_reimbursed_early", 0.0),
            ("reimbursement_wait_blocks_p99", 57.0),
            ("false_claims_mined", 0.0),
            ("operator_credit_coins_end", 0.0),
            ("honest_operator_loss_coins", 0.0),
        ];
        assert_clean(&Story::of(&world).audit(), &numbers);
    }
}

#[test]
fn an_heirs_payout_earns_its_old_key_a_take() {
    let mut world = begin();
    let rotated_to = world.rotate(0);
    let receipt = world.earn(rotated_to, coins(12));
    let merge = world.hand_over(rotated_to, receipt, 0).unwrap();
    let merged = merge.coin(Merge::RECEIPT_VOUT).unwrap();
    world.send(&merge.finish().unwrap());
    world.mine(6);
    world.claim_and_take(0, SMALL_LOT, merged);
    assert_clean(&Story::of(&world).audit(), &[("claims_reimbursed", 1.0)]);
}

#[test]
fn a_false_claim_is_challenged_its_maker_ejected_and_deposits_go_on() {
    let mut world = begin();
    let graph = claim_falsely(&mut world, SMALL_LOT);
    world.ask(By::Stranger, BridgeAction::ReportClaim { operator: OperatorId(2) }).unwrap();
    world.mine(11);
    assert_numbers(&Story::of(&world).audit(), &[("violations", 0.0), ("unfinished", 1.0)]);

    challenge(&mut world, SMALL_LOT, &graph);
    let [deposit] = world.deposit([coins(1)]);
    world.sweep(deposit);
    world.mine(6);
    let story = Story::of(&world).with_deposit(&world, deposit);
    assert!(story.audit().numbers["honest_operator_loss_coins"] > 10.0, "a bond and a stake");
    let numbers = [
        ("false_claims_mined", 1.0),
        ("false_claims_reimbursed", 0.0),
        ("challenge_slack_blocks_min", 23.0),
        ("honest_operator_loss_coins", 0.0),
        ("deposits_minted", 1.0),
    ];
    assert_clean(&story.with_fault("operator", &[2], cheat()).audit(), &numbers);
}

#[test]
fn a_void_gives_the_user_its_coins_back_to_withdraw_again() {
    let mut world = begin();
    time_out(&mut world, ReclaimForm::OnQuay);
    world.mine_with_sequencers(7);
    world.earn(0, coins(158));
    let numbers = [
        ("withdrawals_reclaimed", 1.0),
        ("withdrawals_paid", 1.0),
        ("reclaim_wait_blocks_max", 7.0),
    ];
    assert_clean(&Story::of(&world).audit(), &numbers);
}

#[test]
fn an_escape_pays_out_of_the_vault_and_its_change_returns_to_a_lot() {
    let mut world = begin();
    time_out(&mut world, ReclaimForm::FromVault);
    for _ in 0..11 {
        world.mine_with_sequencers(5);
        assert_numbers(&Story::of(&world).audit(), &[("violations", 0.0)]);
    }
    let [deposit] = world.deposit([coins(1)]);
    world.sweep(deposit);
    world.mine(6);
    assert!(world.state.escape_outputs.is_empty());
    let numbers = [("withdrawals_reclaimed", 1.0), ("withdrawals_paid", 0.0), ("crossings", 1.0)];
    assert_clean(&Story::of(&world).with_deposit(&world, deposit).audit(), &numbers);
}

#[test]
fn a_vetoed_escape_sends_the_user_back_to_quay() {
    let mut world = begin();
    time_out(&mut world, ReclaimForm::FromVault);
    world.mine_with_sequencers(10);
    let graph = world.state.escape_graph(world.state.lots.get(&LARGE_LOT).unwrap()).unwrap();
    let veto = graph.veto(&world.state.graphs.get(&LARGE_LOT).unwrap().escapes[0]).unwrap();
    world.send(&world.signed(veto, 3).finish().unwrap());
    world.mine_with_sequencers(7);
    assert_clean(&Story::of(&world).audit(), &[("withdrawals_reclaimed", 1.0)]);
}

/// The world's blocks have no headers, so its commitment names none of the record's.
#[test]
fn but_a_commitment_to_a_block_that_the_record_lacks_is_a_dropped_block() {
    let mut world = testkit::world::World::committing(testkit::Cast::new(4, 4, 0).unwrap());
    world.played = Some(Vec::new());
    world.open().unwrap();
    assert_clean(&Story::of(&world).audit(), &[]);
    world.mine_committing(7);
    let findings = Story::of(&world).audit();
    crate::story::assert_broke(&findings, &[audit::Promise::Final], "that Quay has dropped");
}
