//! Version 3, anchors, and a parent with its child.

use crate::ledger::funded::{FundedLedger, Spend, spend};
use bitcoin::SignedAmount;
use keelchain::{Rejection, Rules};

fn free_parent(keel: &mut FundedLedger, anchor_units: u64) -> Spend {
    spend(&[&keel.coin()], 0).v3().anchor(anchor_units)
}

fn bump(keel: &mut FundedLedger, parent: &Spend, fee_units: u64) -> Spend {
    spend(&[&keel.coin(), &parent.coin(1)], fee_units).v3()
}

#[test]
fn a_free_parent_travels_with_its_child() {
    for anchor_units in [0, 240] {
        let mut keel = FundedLedger::new();
        let parent = free_parent(&mut keel, anchor_units);
        let (poor, child) = (bump(&mut keel, &parent, 200), bump(&mut keel, &parent, 3_000));
        assert!(matches!(keel.send(&parent), Err(Rejection::RelayFee(..))));
        assert!(matches!(keel.send_package(&parent, &poor), Err(Rejection::RelayFee(..))));
        assert_eq!(keel.send_package(&parent, &child), Ok(()));
        assert_eq!(keel.mine(), [parent.txid(), child.txid()]);
    }
}

/// The cause of simulated seed 10646.
#[test]
fn a_package_that_no_block_can_hold_is_mined_in_parts() {
    let mut keel = FundedLedger::with(Rules { block_vbytes: 10_000, ..Rules::default() });
    let parent = spend(&[&keel.coin()], 60_000).padded(6_000);
    let child = spend(&[&parent.coin(0)], 120_000).padded(6_000);
    let sent = [&parent, &child].map(|it| vec![keel.accept(it)]);
    assert_eq!([keel.mine(), keel.mine()], sent);
}

#[test]
fn a_parent_does_not_pay_for_its_child() {
    let mut keel = FundedLedger::new();
    let parent = spend(&[&keel.coin()], 50_000);
    let child = spend(&[&parent.coin(0)], 0);
    assert!(matches!(keel.send_package(&parent, &child), Err(Rejection::RelayFee(..))));
    assert!(keel.waits(&parent));
    let stranger = spend(&[&keel.coin()], 1_000);
    assert!(matches!(keel.send_package(&parent, &stranger), Err(Rejection::NonStandard(_))));
}

#[test]
fn dust_must_be_free_single_and_spent() {
    let mut keel = FundedLedger::new();
    let coin = keel.coin();
    let not_standard = |outcome| matches!(outcome, Err(Rejection::NonStandard(_)));
    assert!(not_standard(keel.send(&spend(&[&coin], 1_000).anchor(239)).map(drop)));
    assert!(not_standard(keel.send(&spend(&[&coin], 0).anchor(0).anchor(0)).map(drop)));
    let parent = free_parent(&mut keel, 0);
    assert!(not_standard(keel.send_package(&parent, &spend(&[&parent.coin(0)], 5_000).v3())));
    keel.ledger.prioritise(parent.txid(), SignedAmount::from_sat(5_000)).unwrap();
    assert!(not_standard(keel.send(&parent).map(drop)));
    keel.accept(&spend(&[&coin], 1_000).anchor(240));
}

#[test]
fn version_three_bounds_size_and_family() {
    let mut keel = FundedLedger::new();
    let (v3, v2) = (spend(&[&keel.coin()], 500).v3(), spend(&[&keel.coin()], 500));
    let (other, child) = (spend(&[&keel.coin()], 500).v3(), spend(&[&v3.coin(0)], 500).v3());
    for spend in [&v3, &v2, &other, &child] {
        keel.accept(spend);
    }
    let breaches = [
        spend(&[&keel.coin()], 50_000).v3().padded(9_900),
        spend(&[&other.coin(0)], 50_000).v3().padded(900),
        spend(&[&other.coin(0)], 50_000),
        spend(&[&v2.coin(0)], 50_000).v3(),
        spend(&[&child.coin(0)], 50_000).v3(),
        spend(&[&other.coin(0), &v3.coin(0)], 50_000).v3(),
    ];
    for breach in &breaches {
        assert!(matches!(keel.send(breach), Err(Rejection::VersionThree(_))));
    }
    keel.mine();
    keel.accept(&breaches[2]);
}

#[test]
fn a_better_sibling_evicts_the_only_child() {
    let mut keel = FundedLedger::new();
    let parent = free_parent(&mut keel, 240);
    let pin = spend(&[&parent.coin(0)], 2_000).v3().padded(870);
    keel.send_package(&parent, &pin).unwrap();
    let (poor, better) = (bump(&mut keel, &parent, 2_100), bump(&mut keel, &parent, 2_200));
    assert!(matches!(keel.send(&poor), Err(Rejection::ReplacementFee(_))));
    keel.accept(&better);
    assert_eq!(keel.mine(), [parent.txid(), better.txid()]);
}

#[test]
fn a_package_replaces_a_package() {
    let mut keel = FundedLedger::new();
    let coin = keel.coin();
    let [old, new] = [0, 240].map(|anchor_units| spend(&[&coin], 0).v3().anchor(anchor_units));
    let children = [(&old, 3_000), (&new, 3_100), (&new, 3_400)];
    let [old_child, poor, rich] = children.map(|(parent, fee)| bump(&mut keel, parent, fee));
    keel.send_package(&old, &old_child).unwrap();
    assert!(matches!(keel.send_package(&new, &poor), Err(Rejection::ReplacementFee(_))));
    assert_eq!(keel.send_package(&new, &rich), Ok(()));
    assert_eq!(keel.mine(), [new.txid(), rich.txid()]);
}

#[test]
fn a_free_parent_whose_child_is_cycled_out_is_not_mined() {
    let mut keel = FundedLedger::new();
    let (parent, funding) = (free_parent(&mut keel, 0), keel.coin());
    keel.send_package(&parent, &spend(&[&funding, &parent.coin(1)], 3_000).v3()).unwrap();
    let cycle = keel.accept(&spend(&[&funding], 3_200));
    assert_eq!(keel.mine(), [cycle]);
    let again = bump(&mut keel, &parent, 3_000);
    assert_eq!(keel.send_package(&parent, &again), Ok(()));
}
