//! Syncing state from a peer that may lie, while the chain moves on.

use quay_proof::{CertifiedHeader, SnapshotPiece};
use quay_state::*;
use replica::{HistoryError, Options, Restore, SnapshotError};

use crate::chain::*;

/// Enough for four pieces.
const MANY_ACCOUNTS: u64 = 60_000;

#[test]
fn a_running_follower_syncs_a_moving_chain_and_survives_a_restart() {
    let chain = Chain::new(MANY_ACCOUNTS);
    let folder = tempfile::tempdir().unwrap();
    let open =
        || replica::Replica::open(folder.path(), &chain.genesis, Options::default()).unwrap();
    let follower = open();
    follower.confirm(vec![chain.grow(1, 5)]).unwrap();
    chain.grow(9, 5);

    let mut pieces = 0;
    let snapshot = chain.download(|piece| {
        assert!(codec::encoded_bytes(piece) < 1 << 20);
        pieces += 1;
        chain.grow(2, 300);
    });
    assert_eq!(pieces, 4);
    follower.install(snapshot.unwrap()).unwrap();
    assert_eq!(follower.head().height(), QuayHeight(10));
    let forgotten = follower.runs_after(QuayHeight::GENESIS, 1);
    assert!(matches!(forgotten, Err(HistoryError::Pruned { oldest: QuayHeight(11) })));

    follower.confirm(chain.leader.runs_after(QuayHeight(10), usize::MAX).unwrap()).unwrap();
    assert_same_head(&follower, &chain.leader);
    drop(follower);
    assert_same_head(&open(), &chain.leader);
}

#[test]
fn outcomes_from_before_a_snapshot_are_proven_until_they_are_pruned() {
    let (chain, folder) = (Chain::new(10), tempfile::tempdir().unwrap());
    let open = || {
        replica::Replica::open(
            folder.path(),
            &chain.genesis,
            Options { flush: replica::Flush::Lazily, ..forgetful() },
        )
        .unwrap()
    };
    let (mut follower, mut ids) = (open(), Vec::new());
    for _ in 0..2 {
        let run = chain.grow(2, 1);
        ids.push(run.blocks[0].body.requests[0].id());
        follower.confirm(vec![run]).unwrap();
        chain.grow(40, 0);
        follower.install(chain.download(|_| ()).unwrap()).unwrap();
        for _ in 0..2 {
            assert_eq!(follower.outcomes(&ids).unwrap(), chain.leader.outcomes(&ids).unwrap());
            assert_eq!(follower.oldest(), chain.leader.head().height().next());
            drop(follower);
            follower = open();
        }
    }
    (0..20).for_each(|_| follower.confirm(vec![chain.grow(1, 2)]).unwrap());
    drop(follower);
    assert_eq!(open().outcomes(&ids).unwrap(), []);
    assert_same_head(&open(), &chain.leader);
}

#[test]
fn a_replica_that_has_jumped_starts_afresh_if_its_checkpoint_goes_missing() {
    let (chain, folder) = (Chain::new(10), tempfile::tempdir().unwrap());
    let open =
        || replica::Replica::open(folder.path(), &chain.genesis, Options::default()).unwrap();
    let (follower, first) = (open(), chain.grow(1, 1));
    follower.confirm(vec![first.clone()]).unwrap();
    chain.grow(3, 1);
    follower.install(chain.download(|_| ()).unwrap()).unwrap();
    follower.confirm(vec![chain.grow(1, 1)]).unwrap();
    drop(follower);
    let version = params::formats::REPLICA.version;
    std::fs::remove_file(folder.path().join(format!("checkpoint.v{version}.redb"))).unwrap();

    let follower = open();
    assert_eq!(follower.height_of(&first.blocks[0].body.requests[0].id()), None);
    follower.confirm(chain.leader.runs_after(QuayHeight::GENESIS, usize::MAX).unwrap()).unwrap();
    assert_same_head(&follower, &chain.leader);
}

#[test]
fn an_old_snapshot_does_not_move_the_head_back() {
    let chain = Chain::new(10);
    chain.grow(1, 1);
    let old = chain.download(|_| ()).unwrap();
    chain.grow(1, 1);
    chain.leader.install(old).unwrap();
    assert_eq!(chain.leader.head().height(), QuayHeight(2));
}

#[test]
fn a_tampered_snapshot_is_refused() {
    let chain = Chain::new(MANY_ACCOUNTS);
    chain.grow(1, 5);
    let richer =
        Blob::from(codec::encode(&Account { balance: Amount::from_sat(99), ..Account::default() }));
    let stranger = keys::accounts(&account(u64::MAX)).bytes().clone();
    let tamperings: [&dyn Fn(&mut SnapshotPiece); _] = [
        &|piece| piece.entries[7].value = richer.clone(),
        &|piece| piece.entries[7].key = stranger.clone(),
        &|piece| piece.entries[7].key = vec![200, 1].into(),
        &|piece| piece.entries[7].value = vec![0xff].into(),
        &|piece| drop(piece.entries.remove(7)),
        &|piece| {
            piece.entries.insert(8, Entry { value: richer.clone(), ..piece.entries[7].clone() })
        },
        &|piece| {
            piece.entries.insert(7, Entry { value: richer.clone(), ..piece.entries[7].clone() })
        },
        &|piece| piece.entries.push(piece.entries[7].clone()),
        &|piece| piece.siblings.clear(),
        &|piece| piece.siblings[0] = Digest([0; 32]),
        &|piece| piece.siblings.push(Digest([0; 32])),
        &|piece| piece.siblings.resize(300, Digest([0; 32])),
        &|piece| piece.entries.clear(),
    ];
    for (number, tamper) in tamperings.iter().enumerate() {
        let mut pieces = 0;
        let result = chain.download(|piece| {
            pieces += 1;
            tamper(piece);
        });
        assert!(matches!(result, Err(SnapshotError::FalsePiece)), "tampering {number} passed");
        assert_eq!(pieces, 1, "tampering {number} was found late");
    }
}

#[test]
fn a_peer_cannot_make_a_download_endless() {
    let chain = Chain::new(MANY_ACCOUNTS);
    chain.grow(1, 1);
    let mut head = chain.leader.snapshot().unwrap();
    let piece = chain.leader.snapshot_piece(QuayHeight(1), Subtrie::default()).unwrap();
    let mut restore = Restore::new(chain.network(), head.clone()).unwrap();
    restore.add(piece.clone()).unwrap();
    assert!(matches!(restore.add(piece), Err(SnapshotError::FalsePiece)));

    head.header.state_bytes = u64::MAX;
    assert!(matches!(Restore::new(chain.network(), head), Err(SnapshotError::Unproven(_))));
}

#[test]
fn nor_can_a_quorum_that_certifies_too_small_a_size() {
    let chain = Chain::new(10);
    let mut blocks = chain.grow(1, 1).blocks;
    let height = chain.leader.snapshot().unwrap().header.height;
    let piece = chain.leader.snapshot_piece(height, Subtrie::default()).unwrap();
    blocks[0].header.state_bytes -= 1;
    let header = blocks[0].header.clone();
    let head = CertifiedHeader { header, certificate: chain.certify(blocks).certificate };
    let added = Restore::new(chain.network(), head).unwrap().add(piece);
    assert!(matches!(added, Err(SnapshotError::TooLarge)));
}

#[test]
fn greedy_peers_hold_few_snapshots_and_do_not_displace_one_in_use() {
    let chain = Chain::new(10);
    let is_held = |height| chain.leader.snapshot_piece(height, Default::default()).is_ok();
    let mut heights = Vec::new();
    for _ in 0..10 {
        chain.grow(40, 0);
        heights.push(chain.leader.snapshot().unwrap().header.height);
        assert!(is_held(heights[0]));
    }
    assert_eq!(heights.iter().filter(|&&height| is_held(height)).count(), 4);
    chain.grow(1_100, 0);
    assert!(!heights.into_iter().any(is_held));
}

/// Between two pieces of each honest download, three cheats ask for new states and read their old ones.
#[test]
fn sequencers_that_cheat_cut_no_download_short_and_hold_one_state_each() {
    let chain = Chain::new(10);
    let is_held =
        |height: &QuayHeight| chain.leader.snapshot_piece(*height, Default::default()).is_ok();
    let offer = |seat| chain.leader.snapshot_for(SequencerIndex(seat)).unwrap().header.height;
    chain.grow(1, 0);
    let followers = chain.leader.shared_snapshot(QuayHeight::GENESIS).unwrap().header.height;
    chain.grow(40, 0);
    let (sequencers, mut cheats) = (offer(0), Vec::new());
    for seat in [1, 2, 3].repeat(3) {
        chain.grow(40, 0);
        cheats.retain(is_held);
        cheats.push(offer(seat));
        assert_eq!(cheats.last(), Some(&chain.leader.head().height()));
        assert!(is_held(&followers) && is_held(&sequencers), "a download was cut short");
    }
    cheats.retain(is_held);
    assert_eq!(cheats.len(), 3);
    chain.grow(1_100, 0);
    assert!(!cheats.iter().any(is_held));
}

#[test]
fn a_state_from_a_snapshot_or_a_checkpoint_knows_that_a_request_has_expired() {
    let (chain, folder) = (Chain::new(10), tempfile::tempdir().unwrap());
    let (request, parent) = (chain.pay(0, 1), chain.leader.head().executed);
    let late = chain.leader.build(
        &parent,
        request.expiry_s.time_ms(),
        SequencerIndex(0),
        None,
        Vec::new(),
    );
    chain.leader.confirm(vec![chain.certify(vec![late.unwrap().block])]).unwrap();
    let verdict = chain.leader.head().state().screen(&request);
    assert!(matches!(verdict, Err(Rejection::Expired { .. })));

    let open =
        || replica::Replica::open(folder.path(), &chain.genesis, Options::default()).unwrap();
    let follower = open();
    follower.install(chain.download(|_| {}).unwrap()).unwrap();
    assert_eq!(follower.head().state().screen(&request), verdict);
    drop(follower);
    assert_eq!(open().head().state().screen(&request), verdict);
}
