//! The first block at which each kind of lock lets a transaction in, and amounts that never do.

use crate::ledger::funded::{Coin, FundedLedger, Spend, spend};
use bitcoin::transaction::Version;
use bitcoin::{Amount, OutPoint, Sequence, absolute};
use keelchain::{Purse, Rejection};

/// Offers it before every block, and returns the height at which it is mined.
fn first_height(keel: &mut FundedLedger, spend: &Spend, early: &Rejection) -> u32 {
    while let Err(rejection) = keel.send(spend) {
        assert_eq!(&rejection, early);
        assert!(keel.height() < 200, "it never matures");
        keel.mine();
    }
    keel.mine();
    keel.height_of(spend).expect("what the mempool takes, the next block can hold")
}

fn locked_until(keel: &mut FundedLedger, lock_time: u32) -> Spend {
    let spend = spend(&[&keel.coin()], 500).sequence(Sequence::ENABLE_LOCKTIME_NO_RBF);
    spend.with(|body| body.lock_time = absolute::LockTime::from_consensus(lock_time))
}

#[test]
fn a_lock_time_by_height_opens_one_block_later() {
    let mut keel = FundedLedger::new();
    let locked = locked_until(&mut keel, 7);
    assert_eq!(first_height(&mut keel, &locked, &Rejection::AbsoluteTimelock), 8);
    let waived = locked_until(&mut keel, 100).sequence(Sequence::MAX);
    keel.accept(&waived);
}

#[test]
fn a_lock_time_by_clock_waits_for_the_median() {
    let mut keel = FundedLedger::new();
    (0..19).for_each(|_| drop(keel.mine()));
    let block_20_s = keel.ledger.chain().tip().header.time;
    let locked = locked_until(&mut keel, block_20_s);
    // Block 21's time is the median of the eleven that end at 26.
    assert_eq!(first_height(&mut keel, &locked, &Rejection::AbsoluteTimelock), 27);
}

#[test]
fn a_sequence_counts_from_the_coins_own_block() {
    let by_clock = Sequence::from_512_second_intervals(4);
    for (sequence, wait_blocks) in
        [(Sequence::from_height(1), 1), (Sequence::from_height(9), 9), (by_clock, 4)]
    {
        let mut keel = FundedLedger::new();
        (0..19).for_each(|_| drop(keel.mine()));
        let parent = spend(&[&keel.coin()], 500);
        keel.accept(&parent);
        let locked = spend(&[&parent.coin(0)], 500).sequence(sequence);
        let early = Rejection::RelativeTimelock(parent.coin(0).0);
        assert_eq!(first_height(&mut keel, &locked, &early), 21 + wait_blocks);
        let version_one = spend(&[&locked.coin(0)], 500).sequence(sequence);
        keel.accept(&version_one.with(|body| body.version = Version::ONE));
    }
}

#[test]
fn a_coinbase_holds_the_fees_and_waits_a_hundred_blocks() {
    let mut keel = FundedLedger::new();
    let block = keel.ledger.chain().tip().clone();
    let reward = block.transactions[0].body.output[0].clone();
    assert_eq!(reward.value, block.transactions[1].fee);
    let coin = Coin(OutPoint::new(block.transactions[0].txid, 0), reward);
    let mut body = spend(&[&coin], 500).signed();
    Purse::new("miner").sign(&mut body, &[coin.1]);
    while keel.height() < 100 {
        assert_eq!(keel.ledger.submit(body.clone()), Err(Rejection::ImmatureCoinbase(coin.0)));
        keel.mine();
    }
    assert!(keel.ledger.submit(body).is_ok());
}

#[test]
fn no_transaction_makes_coins() {
    let mut keel = FundedLedger::new();
    let coin = keel.coin();
    let cheats = [
        spend(&[&coin], 0).with(|body| body.output[0].value += Amount::ONE_SAT),
        spend(&[&coin, &coin], 500),
        spend(&[&coin], 0).with(|body| body.output.clear()),
        spend(&[&coin], 0).with(|body| body.input[0].previous_output = OutPoint::null()),
        spend(&[&coin], 0).with(|body| {
            body.output[0].value = Amount::from_sat(1 << 63);
            body.output.push(body.output[0].clone());
        }),
    ];
    for cheat in cheats {
        assert!(matches!(keel.send(&cheat), Err(Rejection::Invalid(_))));
    }
}
