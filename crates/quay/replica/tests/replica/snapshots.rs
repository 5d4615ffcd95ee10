//! Syncing state from a peer that may lie, while the chain moves on.

use quay_proof::SnapshotChunk;
use quay_state::*;
use replica::{HistoryError, Options, Restore, SnapshotError};

use crate::chain::*;

/// Enough for three chunks.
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

    let mut chunks = 0;
    let snapshot = chain.download(|chunk| {
        assert!(codec::encoded_bytes(chunk) < 1 << 20);
        chunks += 1;
        chain.grow(2, 300);
    });
    assert_eq!(chunks, 3);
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
    let tamperings: [&dyn Fn(&mut SnapshotChunk); _] = [
        &|chunk| chunk.entries[7].value = richer.clone(),
        &|chunk| chunk.entries[7].key = stranger.clone(),
        &|chunk| chunk.entries[7].key = vec![200, 1].into(),
        &|chunk| chunk.entries[7].value = vec![0xff].into(),
        &|chunk| drop(chunk.entries.remove(7)),
        &|chunk| {
            chunk.entries.insert(8, Entry { value: richer.clone(), ..chunk.entries[7].clone() })
        },
        &|chunk| {
            chunk.entries.insert(7, Entry { value: richer.clone(), ..chunk.entries[7].clone() })
        },
        &|chunk| chunk.last = true,
        &|chunk| chunk.entries.clear(),
    ];
    for (number, tamper) in tamperings.iter().enumerate() {
        let mut once = Some(tamper);
        let result =
            chain.download(|chunk| once.take().into_iter().for_each(|tamper| tamper(chunk)));
        assert!(result.is_err(), "tampering {number} passed");
    }
}

#[test]
fn a_peer_cannot_make_a_download_endless() {
    let chain = Chain::new(10);
    chain.grow(1, 1);
    let mut head = chain.leader.snapshot().unwrap();
    let chunk =
        SnapshotChunk { last: false, ..chain.leader.snapshot_chunk(QuayHeight(1), None).unwrap() };
    let mut restore = Restore::new(chain.network(), head.clone()).unwrap();
    restore.add(chunk.clone()).unwrap();
    assert!(matches!(restore.add(chunk), Err(SnapshotError::TooLarge)));

    head.header.state_bytes = u64::MAX;
    assert!(matches!(Restore::new(chain.network(), head), Err(SnapshotError::Unproven(_))));
}

#[test]
fn greedy_peers_hold_few_snapshots_and_do_not_displace_one_in_use() {
    let chain = Chain::new(10);
    let is_held = |height| chain.leader.snapshot_chunk(height, None).is_ok();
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

/// Between two chunks of each honest download, three cheats ask for new states and read their old ones.
#[test]
fn sequencers_that_cheat_cut_no_download_short_and_hold_one_state_each() {
    let chain = Chain::new(10);
    let is_held = |height: &QuayHeight| chain.leader.snapshot_chunk(*height, None).is_ok();
    let offer = |seat| chain.leader.snapshot_for(SequencerIndex(seat)).unwrap().header.height;
    chain.grow(1, 0);
    let followers = chain.leader.shared_snapshot().unwrap().header.height;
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
