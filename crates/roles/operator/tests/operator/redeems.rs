//! Being repaid from lots on which the operator has no Claim.

use std::{collections::BTreeSet, sync::Arc};

use bitcoin::{Amount, FeeRate, Transaction};
use crew::Crew;
use keelchain::Reorg;
use operator::Breach;
use quay_state::{
    Forge,
    bridge::{BridgeAction, LotId, REDEEMS_MAX, ReceiptSpend, StuckLots},
};
use testkit::world::{By, World, coins};
use tx_graph::{OperatorId, Redeem};

const LOT: LotId = LotId(0);

/// Only operator 0 runs. It has no Claim on the first lot, and can't pay for the last.
fn left_out(mut lots: Vec<Amount>) -> Crew {
    lots.push(coins(500));
    let mut crew = Crew::new(4, 0, lots, coins(2_000));
    crew.keep_only(|id| id == 0);
    crew.world.leave_out(0, LOT);
    crew
}

/// Lets time pass too, so that Quay gives up on the migrations that nobody signs.
fn run(crew: &mut Crew, blocks: u32) {
    for _ in 0..blocks {
        crew.world.time_ms += 600_000;
        crew.run(1);
    }
}

fn redeems(crew: &Crew) -> usize {
    crew.count(|it| matches!(it, BridgeAction::Redeem { .. }))
}

#[test]
fn it_redeems_a_lot_only_once_it_has_none_to_claim() {
    let mut crew = left_out(vec![coins(100); 2]);
    let before = crew.balance(0);
    crew.batch(coins(100));
    run(&mut crew, 60);
    assert_eq!((redeems(&crew), crew.world.state.lots.contains(&LotId(1))), (0, false));
    crew.batch(coins(100));
    run(&mut crew, 40);
    assert_eq!((redeems(&crew), crew.world.state.lots.contains(&LOT)), (1, false));
    assert!(crew.balance(0) > before - coins(10));
    crew.assert_in_good_standing();
}

#[test]
fn it_sends_its_redeem_again_after_a_reorg_and_a_restart() {
    let mut crew = left_out(vec![coins(100)]);
    let outpoint = crew.world.state.lots.get(&LOT).unwrap().output.outpoint;
    crew.world.earn(0, coins(101));
    crew.run(3);
    assert!(crew.mined_spender(outpoint).is_some());
    crew.world.reorg(Reorg { depth: 3, ..Reorg::default() });
    crew.world.keelchain.clear_mempool();
    crew.restart(0);
    crew.run(8);
    assert!(!crew.world.state.lots.contains(&LOT) && crew.world.credit(0) < coins(2));
}

#[test]
fn it_outbids_a_bribe_on_its_redeem() {
    let mut crew = left_out(vec![coins(100)]);
    let outpoint = crew.world.state.lots.get(&LOT).unwrap().output.outpoint;
    crew.world.earn(0, coins(101));
    crew.work();
    let first = crew.waiting_spender(outpoint).unwrap().compute_txid();
    crew.world.keelchain.prioritise(first, -coins(1).to_signed().unwrap()).unwrap();
    crew.run(8);
    assert!(crew.mined_spender(outpoint).is_some_and(|txid| txid != first));
}

/// Each version is seen in the mempool, and a miner is then paid its fee, or `most`, to leave it
/// out. Returns whether the operator gets its lot in `blocks`, with `bribes` paid at most.
fn redeems_despite(bribes: usize, most: Amount, blocks: u32) -> bool {
    let mut crew = left_out(vec![coins(100)]);
    let outpoint = crew.world.state.lots.get(&LOT).unwrap().output.outpoint;
    crew.world.earn(0, coins(101));
    let mut bribed = BTreeSet::new();
    for _ in 0..blocks {
        crew.work();
        let waiting = crew.waiting_spender(outpoint).map(|it| it.compute_txid());
        if let Some(txid) = waiting.filter(|txid| bribed.len() < bribes && bribed.insert(*txid)) {
            let fee = crew.world.keelchain.mempool().get(&txid).unwrap().transaction.fee;
            let bribe = fee.min(most).to_signed().unwrap();
            crew.world.keelchain.prioritise(txid, -bribe).unwrap();
        }
        crew.world.time_ms += 600_000;
        crew.world.mine(1);
    }
    !crew.world.state.lots.contains(&LOT) && crew.world.credit(0) < coins(2)
}

#[test]
fn small_bribes_against_its_redeem_freeze_no_credit() {
    assert!(redeems_despite(usize::MAX, coins(1) / 100, 30), "a hundredth of a coin holds it up");
}

#[test]
fn nor_does_a_bribe_against_each_that_quay_will_approve() {
    assert!(redeems_despite(REDEEMS_MAX, coins(1), 80), "its last Redeem is held up for good");
}

#[test]
fn its_redeem_does_not_climb_while_quay_is_halted() {
    let mut crew = left_out(vec![coins(100)]);
    let outpoint = crew.world.state.lots.get(&LOT).unwrap().output.outpoint;
    crew.world.earn(0, coins(101));
    crew.is_sealing = false;
    crew.work();
    crew.takes_requests = false;
    for _ in 0..20 {
        crew.world.keelchain.mine(crew.world.time_ms);
        crew.world.follow();
        crew.work();
    }
    crew.world.learn();
    (crew.is_sealing, crew.takes_requests) = (true, true);
    crew.run(8);
    let redeem = crew.world.keelchain.chain().spender(&outpoint).unwrap();
    assert!(redeem.transaction.fee < coins(1) / 1_000, "it pays {}", redeem.transaction.fee);
}

/// Lets the operator work, sends a cheat's Redeem, and checks that the operator still ends up with
/// coins. A balance on Quay would take its own coins to pay out.
fn assert_is_repaid_despite(crew: &mut Crew, withheld: Transaction) {
    let (wallet, on_quay) = (crew.balance(0), crew.world.balance(By::Operator(0)));
    run(crew, 15);
    let _may_be_too_late = crew.world.keelchain.submit(withheld);
    run(crew, 60);
    let turned = crew.world.balance(By::Operator(0)) > on_quay + coins(90);
    assert!(!turned, "its claim was turned into a balance");
    assert!(crew.balance(0) > wallet + coins(90));
}

/// A cheat that orders Quay's requests puts its Redeem just before the operator's first Release.
#[test]
fn a_redeem_that_is_slipped_in_before_its_release_costs_it_no_coins() {
    let (mut crew, lot) = (left_out(vec![coins(100); 3]), LotId(1));
    let (cheats, own) = (crew.world.earn(1, coins(101)), crew.world.earn(0, coins(101)));
    crew.world.leave_out(1, lot);
    let withheld = crew.world.redeem(1, lot, &[cheats]).unwrap();
    let _asked_a_moment_too_late = crew.world.release(0, lot, &[own]);
    assert_is_repaid_despite(&mut crew, withheld);
}

/// Such a lot can't be passed over, so the cheat needs no luck with the order.
#[test]
fn nor_does_one_that_lies_in_wait_on_a_stuck_lot() {
    let (mut crew, lot) = (left_out(vec![coins(100); 2]), LotId(1));
    let cheats = crew.world.earn(1, coins(101));
    crew.world.leave_out(1, lot);
    let withheld = crew.world.redeem(1, lot, &[cheats]).unwrap();
    crew.world.earn(0, coins(101));
    crew.world.leave(1).unwrap();
    let tried = crew.world.state.tip();
    Forge::update(&mut crew.world.state.lots, &lot, |it| Arc::make_mut(it).cooldown_until = tried);
    let state = &crew.world.state;
    assert!(StuckLots::new(state).includes(state.lots.get(&lot).unwrap()));
    assert_is_repaid_despite(&mut crew, withheld);
    assert!(!crew.world.state.lots.contains(&lot));
}

#[test]
fn it_claims_no_lot_that_a_cheat_could_redeem_from_under_it() {
    let mut crew = left_out(vec![coins(100); 2]);
    let cheats = crew.world.earn(1, coins(101));
    crew.world.leave_out(1, LotId(1));
    crew.world.redeem(1, LotId(1), &[cheats]).unwrap();
    crew.world.earn(0, coins(101));
    crew.run(10);
    assert_eq!(crew.count(|it| matches!(it, BridgeAction::Release { .. })), 0);
    assert!(!crew.world.state.lots.contains(&LOT));
}

#[test]
fn a_key_that_has_rotated_redeems_into_the_wallet_of_the_next() {
    let mut crew = left_out(vec![coins(100)]);
    crew.policy.retired_keys.push(OperatorId(0));
    let next = crew.world.rotate(0);
    crew.restart(next);
    crew.world.earn(next, coins(101));
    let before = crew.balance(next);
    run(&mut crew, 50);
    assert!(!crew.world.state.lots.contains(&LOT));
    assert!(crew.balance(next) > before + coins(90));
}

/// Captors change an approved Redeem's row, and would seal whatever it then says. Returns whether
/// the operator signs that.
fn signs_once_forged(forge: impl Fn(&mut Crew, &mut Redeem)) -> bool {
    let mut crew = left_out(vec![coins(100)]);
    let lot = crew.world.state.lots.get(&LOT).unwrap().clone();
    let receipt = crew.world.earn(0, coins(101));
    let key = (OperatorId(0), crew.world.redeem(0, LOT, &[receipt]).unwrap().compute_txid());
    let mut row = Forge::remove(&mut crew.world.state.receipt_spends, &key).unwrap();
    let ReceiptSpend::Redeem { redeem, .. } = &mut row else { panic!("it is a Redeem") };
    forge(&mut crew, redeem);
    let txid = crew.world.state.redeem_draft(&lot, redeem).unwrap().txid();
    Forge::insert(&mut crew.world.state.receipt_spends, (key.0, txid), row);
    crew.world.checks_invariants = false;
    crew.restart(0);
    crew.work();
    crew.waiting_spender(lot.output.outpoint).is_some()
}

#[test]
fn it_signs_no_redeem_whose_forged_fee_gives_the_lot_to_a_miner() {
    let at = |rate| signs_once_forged(|_, it| it.fee_rate = FeeRate::from_sat_per_vb_u32(rate));
    assert!(at(20), "the control");
    assert!(!at(1_000_000), "it signed away its lot");
}

#[test]
fn nor_one_that_pays_a_forged_successor() {
    assert!(!signs_once_forged(|crew, redeem| {
        redeem.to = OperatorId(1);
        let operators = &mut crew.world.state.operators;
        Forge::update(operators, &OperatorId(0), |it| it.rotated_to = Some(OperatorId(1)));
    }));
}

#[test]
fn it_stops_fronting_at_a_redeem_that_quay_never_approved() {
    for is_approved in [true, false] {
        let mut crew = left_out(vec![coins(100)]);
        crew.world.leave_out(1, LOT);
        let (world, lot) = (&mut crew.world, LOT);
        let receipts = [world.earn(1, coins(101))];
        if is_approved {
            world.redeem(1, lot, &receipts).unwrap();
        }
        let terms = World::redeem_terms(1, &receipts);
        let draft = world.state.redeem_draft(world.state.lots.get(&lot).unwrap(), &terms).unwrap();
        let redeem = world.signed(world.cast.seal(draft).unwrap(), 1).finish().unwrap();
        world.send(&redeem);
        crew.run(2);
        let rogue = Breach::RogueSeal(redeem.compute_txid());
        assert_eq!(crew.operators[&0].breach(), (!is_approved).then_some(&rogue));
    }
}

#[test]
fn it_signs_no_redeem_merge_or_cash_until_the_attested_state_approves_it() {
    for kind in ["redeem", "merge", "cash"] {
        let mut crew = left_out(vec![coins(100)]);
        let (receipt, operator) = (crew.world.earn(0, coins(101)), tx_graph::OperatorId(0));
        let (receipts, funding) = (vec![receipt], vec![crew.world.operator_coin(0)]);
        let (earlier, fee_rate) = (crew.world.state.clone(), testkit::world::RATE);
        let action = match kind {
            "redeem" => BridgeAction::Redeem {
                lot: LOT,
                redeem: tx_graph::Redeem { operator, to: operator, receipts, fee_rate },
            },
            "merge" => BridgeAction::Merge(tx_graph::Merge {
                operator,
                to: operator,
                receipts,
                funding,
                fee_rate,
            }),
            _ => BridgeAction::Cash(tx_graph::Cash { operator, receipts, funding, fee_rate }),
        };
        crew.world.ask(By::Operator(0), action).unwrap();
        crew.trusted = crew::Trusted::Earlier(Box::new(earlier));
        crew.run(3);
        assert_eq!(crew.mined_spender(receipt.outpoint), None, "it signed a {kind} on Quay's word");
        crew.trusted = crew::Trusted::Shown;
        crew.run(3);
        assert!(crew.mined_spender(receipt.outpoint).is_some(), "the control of a {kind}");
    }
}

#[test]
fn in_quarantine_it_signs_no_redeem() {
    let mut crew = left_out(vec![coins(100)]);
    let outpoint = crew.world.state.lots.get(&LOT).unwrap().output.outpoint;
    let receipt = crew.world.earn(0, coins(101));
    crew.world.redeem(0, LOT, &[receipt]).unwrap();
    for is_on in [true, false] {
        crew.trusted = if is_on { crew::Trusted::Nothing } else { crew::Trusted::Shown };
        crew.run(3);
        assert_eq!(crew.mined_spender(outpoint).is_none(), is_on);
    }
}
