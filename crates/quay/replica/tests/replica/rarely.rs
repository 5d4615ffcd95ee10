//! A follower that keeps a trie only while it is asked for proofs.

use quay_state::{QuayHeight, keys};
use replica::{ConfirmError, Flush, InvalidBlock, Options, Replica, TRIE_KEPT_BLOCKS};

use crate::chain::{Chain, account, forgetful};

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
fn it_builds_a_trie_when_asked_and_drops_it_when_no_longer() {
    let chain = Chain::new(50);
    let follower = chain.follower(rarely());
    let keys = [keys::accounts(&account(3)).bytes().clone()];
    let is_hashed_by_settling = |blocks| {
        follower.confirm(vec![chain.grow(blocks, 1)]).unwrap();
        follower.settle().unwrap();
        follower.head().executed.is_hashed()
    };
    for _ in 0..2 {
        assert!(!is_hashed_by_settling(1));
        assert_eq!(follower.read(&keys), chain.leader.read(&keys));
        assert!(is_hashed_by_settling(1));
        assert!(!is_hashed_by_settling(TRIE_KEPT_BLOCKS.into()));
    }
}

#[test]
fn a_false_root_proves_nothing_stops_it_and_never_keeps_it_from_starting() {
    let spoilers: [fn(&mut quay_state::Header); 2] =
        [|header| header.state_root.0[9] ^= 1, |header| header.state_bytes = 1];
    let checkpointing = Options { flush: Flush::Rarely, checkpoint_bytes: 0, ..forgetful() };
    for (options, spoil) in
        [rarely(), checkpointing].iter().flat_map(|it| spoilers.map(|spoil| (it, spoil)))
    {
        let (chain, folder) = (Chain::new(10), tempfile::tempdir().unwrap());
        let open = || Replica::open(folder.path(), &chain.genesis, options.clone()).unwrap();
        let is_refused = |verdict| {
            matches!(
                verdict,
                Err(ConfirmError::Invalid {
                    height: QuayHeight(3),
                    reason: InvalidBlock::WrongResult
                })
            )
        };
        let follower = open();
        follower.confirm(vec![chain.grow(2, 3)]).unwrap();
        follower.check_root().unwrap();
        let mut blocks = chain.propose([(0..20).map(|to| chain.pay(to, 1)).collect()]);
        spoil(&mut blocks[0].header);
        follower.confirm(vec![chain.certify(blocks)]).unwrap();
        follower.settle().unwrap();
        assert!(is_refused(follower.check_root()) && follower.stopped().is_some());
        assert_eq!(follower.read(&[keys::accounts(&account(0)).bytes().clone()]), None);
        let executed = follower.head();
        drop(follower);

        let restarted = open();
        assert!(restarted.head().state().entries().eq(executed.state().entries()));
        assert_eq!(restarted.read(&[keys::accounts(&account(0)).bytes().clone()]), None);
        assert!(is_refused(restarted.settle()));
        drop(restarted);
        let lazily = Options { flush: Flush::Lazily, ..options.clone() };
        let changed = Replica::open(folder.path(), &chain.genesis, lazily).unwrap();
        assert_eq!(changed.read(&[keys::accounts(&account(0)).bytes().clone()]), None);
        assert!(is_refused(changed.settle()));
    }
}

#[test]
fn the_first_proof_asked_under_a_false_root_is_refused_and_settling_then_stops_it() {
    let chain = Chain::new(10);
    let follower = chain.follower(rarely());
    let mut blocks = chain.propose([vec![chain.pay(0, 1)]]);
    blocks[0].header.state_root.0[9] ^= 1;
    follower.confirm(vec![chain.certify(blocks)]).unwrap();

    assert_eq!(follower.read(&[keys::accounts(&account(0)).bytes().clone()]), None);
    assert!(matches!(
        follower.settle(),
        Err(ConfirmError::Invalid { height: QuayHeight(1), reason: InvalidBlock::WrongResult })
    ));
    assert!(follower.stopped().is_some());
    assert_eq!(follower.durable_height(), QuayHeight::GENESIS);
}

#[test]
fn forged_signatures_and_outcomes_are_still_refused_at_once() {
    let chain = Chain::new(10);
    let spoilers: [fn(&mut quay_state::Block); 2] = [
        |block| block.header.outcomes_root.0[9] ^= 1,
        |block| {
            let quay_state::Authorization::Key(signature) = &mut block.body.requests[0].signature
            else {
                unreachable!()
            };
            signature.0[0] ^= 1;
            block.header.body = block.body.digest();
        },
    ];
    for spoil in spoilers {
        let (follower, mut blocks) =
            (chain.follower(rarely()), chain.propose([vec![chain.pay(0, 1)]]));
        spoil(&mut blocks[0]);
        let refusal = follower.confirm(vec![chain.certify(blocks)]);
        assert!(matches!(refusal, Err(ConfirmError::Invalid { .. })));
        assert_eq!(follower.head().height(), QuayHeight::GENESIS);
    }
}
