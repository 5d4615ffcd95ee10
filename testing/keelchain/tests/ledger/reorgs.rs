//! Injected reorgs: what is lost, what returns, and what is refused.

use crate::ledger::funded::{FundedLedger, spend};
use bitcoin::Sequence;
use keelchain::{Rejection, Reorg, ReorgError};

fn reorg(keel: &mut FundedLedger, reorg: Reorg) -> Result<usize, ReorgError> {
    keel.ledger.reorg(reorg, keel.now_ms).map(|lost| lost.len())
}

#[test]
fn chosen_transactions_are_lost_with_their_heirs_and_the_rest_return() {
    for remine in [false, true] {
        let mut keel = FundedLedger::new();
        let funding = spend(&[&keel.coin()], 500);
        let victim = spend(&[&funding.coin(0)], 500);
        let rotated_to = spend(&[&victim.coin(0)], 500);
        let (dropped, kept) = (spend(&[&keel.coin()], 500), spend(&[&keel.coin()], 500));
        for block in [[&funding, &dropped], [&victim, &kept]] {
            for spend in block {
                keel.accept(spend);
            }
            keel.mine();
        }
        let waiting = spend(&[&kept.coin(0)], 500);
        keel.accept(&waiting);
        keel.accept(&rotated_to);

        let rival = spend(&[&funding.coin(0)], 0);
        let (conflicts, drop) = (vec![rival.signed()], vec![dropped.txid()]);
        assert_eq!(reorg(&mut keel, Reorg { depth: 2, conflicts, drop, remine }), Ok(2));
        assert_eq!(keel.height(), 4);
        assert_eq!([&funding, &rival].map(|spend| keel.height_of(spend)), [Some(2); 2]);
        assert_eq!((keel.height_of(&kept), keel.waits(&kept)), (remine.then_some(3), !remine));
        assert!(matches!(keel.send(&victim), Err(Rejection::MissingInput(_))));
        assert_eq!(keel.send(&dropped), Err(Rejection::Dropped));
        assert!(keel.mine().contains(&waiting.txid()));
        assert_eq!([&victim, &rotated_to, &dropped].map(|spend| keel.height_of(spend)), [None; 3]);
    }
}

#[test]
fn a_lost_parent_restarts_its_childs_timelock() {
    let mut keel = FundedLedger::new();
    let parent = spend(&[&keel.coin()], 500);
    let child = spend(&[&parent.coin(0)], 500).sequence(Sequence::from_height(2));
    keel.accept(&parent);
    keel.mine();
    keel.mine();
    keel.accept(&child);
    keel.mine();
    reorg(&mut keel, Reorg { depth: 3, ..Reorg::default() }).unwrap();
    assert_eq!(keel.mine(), [parent.txid()]);
    assert!(matches!(keel.send(&child), Err(Rejection::RelativeTimelock(_))));
}

#[test]
fn all_return_even_where_relay_rules_would_refuse_them() {
    let mut keel = FundedLedger::new();
    let mut last = keel.coin();
    for _ in 0..100 {
        let link = spend(&[&last], 500).v3();
        keel.accept(&link);
        keel.mine();
        last = link.coin(0);
    }
    assert_eq!(reorg(&mut keel, Reorg { depth: 101, ..Reorg::default() }), Ok(101));
    assert_eq!(keel.mine().len(), 101);
}

#[test]
fn a_reorg_that_cannot_be_made_changes_nothing() {
    let mut keel = FundedLedger::new();
    let (coin, other) = (keel.coin(), keel.coin());
    let deep = keel.accept(&spend(&[&coin], 500));
    keel.mine();
    keel.mine();
    let tip = keel.ledger.chain().tip().hash;
    let mut forged = spend(&[&other], 500).signed();
    forged.lock_time = bitcoin::absolute::LockTime::from_consensus(1);
    let impossible = [
        vec![forged],
        vec![spend(&[&coin], 600).signed()],
        vec![spend(&[&other], 500).signed(), spend(&[&other], 600).signed()],
        vec![spend(&[&other], 500).sequence(Sequence::from_height(3)).signed()],
    ];
    for conflicts in impossible {
        let outcome = reorg(&mut keel, Reorg { depth: 1, conflicts, ..Reorg::default() });
        assert!(matches!(outcome, Err(ReorgError::Conflict(..))));
    }
    let outcome = reorg(&mut keel, Reorg { depth: 1, drop: vec![deep], ..Reorg::default() });
    assert_eq!(outcome, Err(ReorgError::TooDeep(deep)));
    for depth in [0, 4, u32::MAX] {
        assert_eq!(
            reorg(&mut keel, Reorg { depth, ..Reorg::default() }),
            Err(ReorgError::Depth(3))
        );
    }
    assert_eq!(keel.ledger.chain().tip().hash, tip);
}

#[test]
fn a_block_planned_before_a_replacement_still_wins() {
    let mut keel = FundedLedger::new();
    let coin = keel.coin();
    let (planned, late) = (spend(&[&coin], 500), spend(&[&coin], 5_000));
    keel.accept(&planned);
    let change = keel.ledger.plan_block(keel.now_ms);
    keel.accept(&late);
    keel.ledger.apply(&change);
    assert_eq!((keel.height_of(&planned), keel.waits(&late)), (Some(2), false));
}
