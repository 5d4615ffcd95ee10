//! Building, checking and confirming blocks.

use quay_proof::{Certificate, ProofError};
use quay_state::*;
use replica::{ConfirmError, InvalidBlock, Options, Replica};

use crate::chain::*;

#[test]
fn a_follower_reaches_the_leaders_state_and_announces_each_block_once() {
    let chain = Chain::new(10);
    let follower = chain.follower(Options::default());
    let (mut applied, head) = (follower.subscribe(), follower.watch());
    let runs = vec![chain.grow(1, 3), chain.grow(3, 2), chain.grow(1, 0)];
    assert_eq!(chain.leader.runs_after(QuayHeight::GENESIS, usize::MAX).unwrap(), runs);
    assert_eq!(chain.leader.runs_after(QuayHeight(1), 1).unwrap(), runs[1..2]);

    follower.confirm(runs[..2].to_vec()).unwrap();
    follower.confirm(runs).unwrap();
    assert_same_head(&follower, &chain.leader);
    assert_eq!(head.borrow().height(), QuayHeight(5));
    let announced = std::iter::from_fn(|| applied.try_recv().ok());
    let announced = announced.map(|applied| (applied.block.header.height.0, applied.events.len()));
    assert_eq!(announced.collect::<Vec<_>>(), [(1, 3), (2, 2), (3, 2), (4, 2), (5, 0)]);
}

#[test]
fn a_losing_fork_leaves_no_trace() {
    let chain = Chain::new(10);
    let (lost, won) = (chain.pay(0, 5), chain.pay(1, 7));
    let loser = chain.propose([vec![lost.clone()]]);
    assert!(chain.leader.executed(&loser[0].digest()).is_some());
    chain.leader.confirm(vec![chain.certify(chain.propose([vec![won]]))]).unwrap();

    let head = chain.leader.head();
    assert_eq!([0, 1].map(|to| head.state().balance(&account(to)).to_sat()), [10, 17]);
    assert!(chain.leader.executed(&loser[0].digest()).is_none());
    assert!(chain.leader.outcomes(&[lost.id()]).unwrap().is_empty());
    assert_eq!(head.state().admit(&lost), Ok(()));
}

#[test]
fn a_proposal_leaves_out_what_would_make_it_invalid() {
    let chain = Chain::new(10);
    let (first, second) = (chain.pay(0, 1), chain.pay(1, 1));
    let candidates = [first.clone(), first.clone(), second.clone()];
    let parent = chain.leader.head().executed;
    let built = chain.leader.build(&parent, 1, SequencerIndex(2), None, candidates).unwrap();
    assert_eq!(built.rejected, [(first.id(), Rejection::NonceSpent { nonce: first.nonce })]);
    assert_eq!(built.block.body.requests, [first, second]);
}

#[test]
fn each_kind_of_invalid_block_is_refused() {
    let chain = Chain::new(10);
    chain.grow(1, 1);
    let good = chain.propose([vec![chain.pay(0, 1)]]).remove(0);
    let check = |spoil: fn(&mut Block)| {
        let mut block = good.clone();
        spoil(&mut block);
        chain.leader.execute(&chain.leader.head().executed, block, |_| false).err()
    };
    assert_eq!(check(|_| ()), None);
    assert_eq!(check(|block| block.header.height.0 += 1), Some(InvalidBlock::NotAChild));
    assert_eq!(check(|block| block.header.parent.0[0] ^= 1), Some(InvalidBlock::NotAChild));
    assert_eq!(check(|block| block.header.time_ms -= 1), Some(InvalidBlock::TimeReversed));
    assert_eq!(check(|block| block.body.requests.clear()), Some(InvalidBlock::WrongBody));
    let wrong = Some(InvalidBlock::WrongResult);
    assert_eq!(check(|block| block.header.state_root.0[9] ^= 1), wrong);
    assert_eq!(check(|block| block.header.state_bytes += 1), wrong);
    assert_eq!(check(|block| block.header.outcomes_root.0[9] ^= 1), wrong);
    assert_eq!(check(|block| block.header.proposer.0 = 1), wrong);
    assert_eq!(check(forge_a_signature), Some(InvalidBlock::BadSignature));
}

fn forge_a_signature(block: &mut Block) {
    let quay_state::Authorization::Key(signature) = &mut block.body.requests[0].signature else {
        unreachable!()
    };
    signature.0[0] ^= 1;
    block.header.body = block.body.digest();
}

#[test]
fn a_lying_peer_cannot_move_or_stop_a_follower() {
    let chain = Chain::new(10);
    let follower = chain.follower(Options::default());
    let (first, second) = (chain.grow(2, 2), chain.grow(1, 2));
    let mut lies = [first.clone(), first.clone(), first.clone(), first.clone(), second.clone()];
    let digest = first.blocks[1].digest();
    lies[0].certificate = Certificate::sign(chain.network(), &digest, 2, &SEQUENCER_SEEDS[..2]);
    lies[1].blocks[0].header.time_ms += 1;
    lies[2].blocks[0].body.requests.pop();
    lies[3].blocks.clear();
    let errors = lies.map(|lie| follower.confirm(vec![lie]).unwrap_err());
    assert!(matches!(
        errors,
        [
            ConfirmError::Unproven(ProofError::Certificate(_)),
            ConfirmError::Unproven(ProofError::Unlinked(_)),
            ConfirmError::Unproven(ProofError::WrongBody(_)),
            ConfirmError::Unproven(ProofError::Empty),
            ConfirmError::Gap { .. },
        ]
    ));
    assert_eq!(follower.head().height(), QuayHeight::GENESIS);
    follower.confirm(vec![first, second]).unwrap();
    assert_same_head(&follower, &chain.leader);
}

#[test]
fn a_certified_invalid_block_stops_a_follower() {
    let spoilers: [fn(&mut Block); 4] = [
        |block| block.header.state_root = Digest([1; 32]),
        |block| block.header.state_bytes = 1,
        |block| block.header.outcomes_root.0[9] ^= 1,
        forge_a_signature,
    ];
    for spoil in spoilers {
        let (chain, folder) = (Chain::new(10), tempfile::tempdir().unwrap());
        let open = || Replica::open(folder.path(), &chain.genesis, Options::default()).unwrap();
        let (follower, mut blocks) = (open(), chain.propose([vec![chain.pay(0, 1)]]));
        spoil(&mut blocks[0]);
        let error = follower.confirm(vec![chain.certify(blocks)]).unwrap_err();
        assert!(matches!(error, ConfirmError::Invalid { height: QuayHeight(1), .. }));
        assert!(follower.confirm(vec![chain.grow(1, 1)]).unwrap_err().is_fatal());
        assert_eq!(follower.head().height(), QuayHeight::GENESIS);
        drop(follower);
        assert_eq!(open().head().height(), QuayHeight::GENESIS, "the block reached the disk");
    }
}

#[test]
fn a_certified_fork_stops_a_follower_wherever_it_shows() {
    let chain = Chain::new(10);
    let fork = chain.propose((0..3).map(|to| vec![chain.pay(to, 2)]));
    let honest = vec![chain.grow(1, 1), chain.grow(1, 1)];
    for rival in fork {
        let follower = chain.follower(Options::default());
        follower.confirm(honest.clone()).unwrap();
        let error = follower.confirm(vec![chain.certify(vec![rival])]).unwrap_err();
        assert!(matches!(error, ConfirmError::Conflict { .. }), "{error}");
        assert!(follower.stopped().is_some());
        assert_same_head(&follower, &chain.leader);
    }
}
