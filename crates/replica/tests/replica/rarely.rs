//! A follower that checks the state's root only before a flush or a proof.

use ledger::{Height, keys};
use replica::{ConfirmError, Flush, InvalidBlock, Options, Replica};

use crate::chain::{Chain, account, assert_same_head};

fn rarely() -> Options {
    Options { flush: Flush::Rarely, ..Options::default() }
}

#[test]
fn its_proofs_are_the_leaders_however_many_blocks_went_unhashed() {
    let chain = Chain::new(50);
    let follower = chain.follower(rarely());
    let keys = [0, 3, 49, 99].map(|number| keys::accounts(&account(number)).bytes().clone());
    for blocks in [1, 7, 300] {
        (0..blocks).for_each(|nth| follower.confirm(vec![chain.grow(1, nth % 5)]).unwrap());
        assert!(!follower.head().executed.is_hashed());
        assert_eq!(follower.read(&keys), chain.leader.read(&keys));
    }
    follower.settle().unwrap();
    assert_eq!(follower.durable_height(), chain.leader.head().height());
}

#[test]
fn a_false_root_proves_nothing_stops_it_and_never_reaches_its_disk() {
    let (chain, folder) = (Chain::new(10), tempfile::tempdir().unwrap());
    let follower = Replica::open(folder.path(), &chain.genesis, rarely()).unwrap();
    follower.confirm(vec![chain.grow(2, 3)]).unwrap();
    follower.settle().unwrap();
    let mut blocks = chain.propose([vec![chain.pay(0, 1)]]);
    blocks[0].header.state_root.0[9] ^= 1;
    follower.confirm(vec![chain.certify(blocks)]).unwrap();

    assert_eq!(follower.read(&[keys::accounts(&account(0)).bytes().clone()]), None);
    assert!(matches!(
        follower.settle(),
        Err(ConfirmError::Invalid { height: Height(3), reason: InvalidBlock::WrongResult })
    ));
    assert!(follower.stopped().is_some());
    drop(follower);
    let restarted = Replica::open(folder.path(), &chain.genesis, rarely()).unwrap();
    assert_same_head(&restarted, &chain.leader);
}

#[test]
fn forged_signatures_and_outcomes_are_still_refused_at_once() {
    let chain = Chain::new(10);
    let spoilers: [fn(&mut ledger::Block); 2] = [
        |block| block.header.outcomes_root.0[9] ^= 1,
        |block| {
            block.body.requests[0].signature.0[0] ^= 1;
            block.header.body = block.body.digest();
        },
    ];
    for spoil in spoilers {
        let (follower, mut blocks) =
            (chain.follower(rarely()), chain.propose([vec![chain.pay(0, 1)]]));
        spoil(&mut blocks[0]);
        let refusal = follower.confirm(vec![chain.certify(blocks)]);
        assert!(matches!(refusal, Err(ConfirmError::Invalid { .. })));
        assert_eq!(follower.head().height(), Height::GENESIS);
    }
}
