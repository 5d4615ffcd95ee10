//! The fee market: who gets mined, who gets replaced, and who gets pinned.

use crate::ledger::funded::{FundedLedger, spend};
use bitcoin::SignedAmount;
use keelchain::{Rejection, Rules, Strangers};

fn flooded() -> FundedLedger {
    let mut keel = FundedLedger::new();
    keel.ledger.set_strangers(Strangers::new(1.2, 10.0).expect("in range"));
    keel
}

#[test]
fn blocks_take_the_best_packages_that_fit() {
    let mut keel = FundedLedger::with(Rules { block_vbytes: 1_000, ..Rules::default() });
    let cheap_parent = spend(&[&keel.coin()], 111);
    let rich_child = spend(&[&cheap_parent.coin(0)], 20_000);
    let rich_parent = spend(&[&keel.coin()], 30_000);
    let cheap_child = spend(&[&rich_parent.coin(0)], 112);
    let too_large = spend(&[&keel.coin()], 40_000).padded(400);
    let middling = [5_000, 4_000, 3_000, 2_000].map(|fee| spend(&[&keel.coin()], fee));
    let all = [&cheap_parent, &rich_child, &rich_parent, &cheap_child, &too_large];
    for spend in all.into_iter().chain(&middling) {
        keel.accept(spend);
    }
    let first =
        [&rich_parent, &cheap_parent, &rich_child, &middling[0], &middling[1], &middling[2]];
    assert_eq!(keel.mine(), first.map(|spend| spend.txid()));
    assert_eq!(keel.mine(), [too_large.txid(), middling[3].txid()]);
    assert_eq!(keel.mine(), [cheap_child.txid()]);
}

#[test]
fn a_replacement_pays_for_all_that_it_removes_and_for_its_own_relay() {
    let mut keel = FundedLedger::new();
    let coin = keel.coin();
    let old = spend(&[&coin], 1_000);
    let child = spend(&[&old.coin(0)], 2_000);
    keel.accept(&old);
    keel.accept(&child);
    assert!(matches!(keel.send(&spend(&[&coin], 3_110)), Err(Rejection::ReplacementFee(_))));
    let larger_but_slower = spend(&[&coin], 20_000).padded(5_000);
    assert!(matches!(keel.send(&larger_but_slower), Err(Rejection::ReplacementFee(_))));
    let own_rival = spend(&[&coin, &child.coin(0)], 90_000);
    assert!(matches!(keel.send(&own_rival), Err(Rejection::Conflict(_))));
    let new = keel.accept(&spend(&[&coin], 3_111));
    assert_eq!(keel.mine(), [new]);
}

#[test]
fn a_large_cheap_spend_pins_a_coin_against_a_rate_that_would_be_mined() {
    let mut keel = flooded();
    let coin = keel.coin();
    let pin = spend(&[&coin], 300_000).padded(99_000);
    keel.accept(&pin);
    let honest = spend(&[&coin], 111 * 2_000);
    for _ in 0..20 {
        assert!(matches!(keel.send(&honest), Err(Rejection::ReplacementFee(_))));
        keel.mine();
    }
    assert!(keel.waits(&pin));
    // Its owner can lift the pin for a fee that it was never going to pay.
    let theft = keel.accept(&spend(&[&coin], 300_111));
    assert!(keel.mine().contains(&theft));
}

#[test]
fn a_full_cluster_pins_a_parent_against_a_child_that_would_pay_for_it() {
    for (links, padding) in [(63, 1), (2, 50_270)] {
        let mut keel = flooded();
        let parent = spend(&[&keel.coin()], 200).anchor(240);
        keel.accept(&parent);
        let mut last = parent.coin(0);
        for _ in 0..links {
            let link = spend(&[&last], 200 + padding as u64).padded(padding);
            keel.accept(&link);
            last = link.coin(0);
        }
        let bump = spend(&[&keel.coin(), &parent.coin(1)], 500_000);
        assert!(matches!(keel.send(&bump), Err(Rejection::ClusterLimit(..))));
    }
}

#[test]
fn too_many_rivals_pin_a_transaction_at_any_fee() {
    let mut keel = FundedLedger::new();
    let coins = Vec::from_iter((0..101).map(|_| keel.coin()));
    for coin in &coins {
        keel.accept(&spend(&[coin], 111));
    }
    let coins = Vec::from_iter(&coins);
    assert!(matches!(keel.send(&spend(&coins, 9_000_000)), Err(Rejection::Conflict(_))));
    keel.accept(&spend(&coins[1..], 9_000_000));
}

#[test]
fn an_overflow_evicts_the_cheapest_and_raises_the_floor_for_a_while() {
    let mut keel = FundedLedger::with(Rules { mempool_vbytes: 10_000, ..Rules::default() });
    let spends = [5, 20, 30, 40].map(|rate| spend(&[&keel.coin()], rate * 3_000).padded(2_870));
    for spend in &spends {
        keel.accept(spend);
    }
    assert_eq!(spends.each_ref().map(|spend| keel.waits(spend)), [false, true, true, true]);
    assert!(matches!(keel.send(&spends[0]), Err(Rejection::MempoolFee(..))));
    let worst = spend(&[&keel.coin()], 10 * 3_000).padded(2_870);
    assert_eq!(keel.send(&worst), Err(Rejection::MempoolFull));
    keel.mine();
    keel.mine();
    keel.accept(&spends[0]);
}

#[test]
fn a_side_payment_gets_a_free_transaction_in_alone_and_mined() {
    let mut keel = flooded();
    let free = spend(&[&keel.coin()], 0).v3();
    assert!(matches!(keel.send(&free), Err(Rejection::RelayFee(..))));
    keel.ledger.prioritise(free.txid(), SignedAmount::from_sat(111 * 200)).unwrap();
    keel.accept(&free);
    assert!(keel.mine().contains(&free.txid()));
}

#[test]
fn in_a_flood_the_estimate_is_mined_next_and_the_normal_rate_never() {
    let mut keel = FundedLedger::new();
    keel.ledger.set_strangers(Strangers::new(0.2, 1.0).unwrap());
    keel.mine();
    assert_eq!(keel.ledger.estimate_units_per_vbyte(), 10);
    keel.ledger.set_strangers(Strangers::new(1.2, 10.0).unwrap());
    let stuck = spend(&[&keel.coin()], 111 * 10);
    keel.accept(&stuck);
    for _ in 0..30 {
        let rate = keel.ledger.estimate_units_per_vbyte();
        assert!((100..=111).contains(&rate), "{rate}");
        let coin = keel.coin();
        let going = keel.accept(&spend(&[&coin], 111 * rate));
        assert!(keel.mine().contains(&going));
    }
    assert!(keel.waits(&stuck), "a cheap transaction found a gap in a full block");

    keel.ledger.set_strangers(Strangers::NONE);
    (0..3).for_each(|_| drop(keel.mine()));
    assert_eq!((keel.ledger.mempool().vbytes(), keel.ledger.estimate_units_per_vbyte()), (0, 10));
}

#[test]
fn strangers_give_up_after_three_blocks() {
    let mut keel = FundedLedger::new();
    keel.ledger.set_strangers(Strangers::new(5.0, 1.0).unwrap());
    keel.ledger.set_strangers(Strangers::NONE);
    let mined = [(); 4].map(|()| !keel.mine().is_empty());
    assert_eq!(mined, [true, true, true, false]);
}

/// This mempool holds more of them than they have coins at first.
#[test]
fn patient_strangers_fill_the_mempool_and_keep_its_floor_near_their_rate() {
    let (block_vbytes, mempool_vbytes) = (50_000, 1_500_000);
    let rules = Rules { block_vbytes, mempool_vbytes, ..Rules::default() };
    let mut keel = FundedLedger::with(Rules { stranger_patience_blocks: 2_016, ..rules });
    keel.ledger.set_strangers(Strangers::new(1.5, 10.0).unwrap());
    (0..70).for_each(|_| drop(keel.mine()));
    for _ in 0..10 {
        keel.mine();
        assert!((91..=110).contains(&keel.ledger.mempool().floor_units_per_vbyte()));
    }
    keel.ledger.set_strangers(Strangers::NONE);
    (0..16).for_each(|_| drop(keel.mine()));
    assert_eq!(keel.ledger.mempool().floor_units_per_vbyte(), 1);
}
