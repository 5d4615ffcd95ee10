//! Operators that together have a little too few coins pay the nearest deadline first.

use bitcoin::{Amount, TxOut};
use crew::Crew;
use params::{KeelHeight, Params};
use quay_state::bridge::{BridgeAction, Payer, WithdrawalId, WithdrawalStatus};
use testkit::world::{By, Size, World, coins};
use tx_graph::OperatorId;

const PART: Amount = coins(250);
const LOT: Amount = coins(500);
/// From a Payout to the prompt Take that repays it, in turn for successive lots.
const REPAYMENT_BLOCKS: [u32; 5] = [12, 16, 12, 13, 17];
const BLOCKS: u32 = 60;

/// How each accepted withdrawal fared.
struct Outcome {
    waits: Vec<u32>,
    offers: usize,
}

fn holding(world: &World, operator: u16, value: Amount) -> TxOut {
    world.cast.context.wallet(OperatorId(operator)).unwrap().holding(value)
}

/// Operators that hold these many coins, and claim no lot.
fn crew_with(wallet_coins: &[u64], lots: usize) -> Crew {
    let operators = wallet_coins.len() as u16;
    let size = Size { stake_outputs: lots as u32 + 64, lots: vec![LOT; lots], lanes: 64 };
    let mut world = World::sized(testkit::Cast::new(operators, 4, 0).unwrap(), |_| {}, &size);
    world.checks_invariants = false;
    let wallets = (0..).zip(wallet_coins).map(|(id, held)| holding(&world, id, coins(*held)));
    world.keelchain.faucet(&Vec::from_iter(wallets)).unwrap();
    world.mine(1);
    let mut crew = Crew::in_world(world);
    crew.trusted = crew::Trusted::Nothing;
    (0..operators).for_each(|id| crew.restart(id));
    crew.run(8);
    crew
}

/// Users ask for `per_block` full batches in each block. These operators claim no lot, so gifts stand
/// in for Takes: an operator gets a lot's worth `REPAYMENT_BLOCKS` after it has fronted one.
fn squeeze(wallet_coins: &[u64], per_block: usize) -> Outcome {
    let mut crew = crew_with(wallet_coins, BLOCKS as usize * per_block / 2 + 20);
    let (mut accepted, mut fronted) = (Vec::new(), vec![Amount::ZERO; wallet_coins.len()]);
    let mut repayments: Vec<(KeelHeight, u16)> = Vec::new();
    for block in 0..BLOCKS + 30 {
        for _ in (0..per_block).filter(|_| block < BLOCKS) {
            let (script, fee_max) = (crew.world.user_script(), coins(1));
            let action = BridgeAction::Withdraw { script, amount: PART, fee_max };
            accepted.extend(crew.world.ask(By::User, action).ok().flatten().map(WithdrawalId));
        }
        let tip = crew.world.state.tip();
        let due = repayments.iter().filter(|(height, _)| *height == tip + 1u32);
        let halves = due.flat_map(|(_, id)| [*id; 2]);
        let gifts = Vec::from_iter(halves.map(|id| holding(&crew.world, id, PART + coins(1))));
        if !gifts.is_empty() {
            crew.world.keelchain.faucet(&gifts).unwrap();
        }
        crew.run(1);
        let state = &crew.world.state;
        for (id, batch) in state.batches.iter() {
            let mined = batch.mined.filter(|mined| mined.height == state.tip());
            let attempt = mined.and_then(|mined| state.attempts.get(&(*id, mined.txid)));
            let Some(Payer::Operator(payer, _)) = attempt.map(|attempt| &attempt.payer) else {
                continue;
            };
            let owed = &mut fronted[usize::from(payer.0)];
            *owed += batch.amount;
            if *owed >= LOT {
                *owed -= LOT;
                let blocks = REPAYMENT_BLOCKS[repayments.len() % REPAYMENT_BLOCKS.len()];
                repayments.push((state.tip() + blocks, payer.0));
            }
        }
    }
    let wait = |id: &WithdrawalId| match crew.world.status(*id) {
        WithdrawalStatus::Paid(_) => crew.wait_blocks(*id),
        _ => u32::MAX,
    };
    Outcome { waits: accepted.iter().map(wait).collect(), offers: crew.offers() }
}

fn assert_all_in_time(wallet_coins: &[u64]) -> usize {
    let Outcome { waits, offers } = squeeze(wallet_coins, 7);
    let late = waits.iter().filter(|wait| **wait > Params::PAYOUT_BLOCKS.into()).count();
    assert_eq!(late, 0, "of {}: {waits:?}", waits.len());
    assert!(waits.iter().any(|wait| *wait > 4), "no queue formed");
    assert!(offers * 2 < waits.len() * 3, "{offers} offers for {} batches", waits.len());
    waits.len()
}

#[test]
fn a_batch_that_is_dealt_to_operators_with_no_coins_is_not_passed_over() {
    assert_all_in_time(&[6_100, 600, 600, 6_100, 600, 6_100, 600, 1_100]);
}

#[test]
fn operators_that_are_short_of_coins_are_given_no_more_than_they_pay_in_time() {
    let accepted = assert_all_in_time(&[2_100; 8]);
    assert!(accepted > 4 * BLOCKS as usize, "only {accepted} were accepted");
}

/// Returns which of 12 batches, oldest first, an operator pays with coins for `count` of them, once the
/// oldest two have waited `age_blocks`. The others pay small withdrawals, so all four are dealt to.
fn paid_with_coins_for(count: usize, age_blocks: u32) -> Vec<usize> {
    let mut crew = crew_with(&[20; 4], 8);
    let mut batches = vec![crew.world.withdraw(PART), crew.world.withdraw(PART)];
    for block in 1..=age_blocks {
        if block == 3 {
            batches.extend((0..10).map(|_| crew.world.withdraw(PART)));
        }
        crew.world.withdraw(coins(1));
        if block == age_blocks {
            let gift = holding(&crew.world, 0, PART + coins(1));
            crew.work();
            crew.world.keelchain.faucet(&vec![gift; count]).unwrap();
        }
        crew.run(1);
    }
    crew.run(8);
    let is_paid =
        |nth: &usize| matches!(crew.world.status(batches[*nth]), WithdrawalStatus::Paid(_));
    (0..batches.len()).filter(is_paid).collect()
}

#[test]
fn an_operator_that_comes_by_coins_pays_the_urgent_batches_whoever_they_were_dealt_to() {
    for age_blocks in 9..=11 {
        assert_eq!(paid_with_coins_for(2, age_blocks), [0, 1], "after {age_blocks} blocks");
    }
}
