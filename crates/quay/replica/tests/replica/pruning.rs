//! Real files: they stay small, and they are refused when they don't belong.

use std::path::Path;

use quay_state::*;
use replica::{HistoryError, Options, Replica, StoreError};

use crate::chain::*;

fn folder_bytes(folder: &Path) -> u64 {
    folder.read_dir().unwrap().map(|file| file.unwrap().metadata().unwrap().len()).sum()
}

#[test]
fn the_disk_stays_flat_and_recent_outcomes_survive_a_restart() {
    let chain = Chain::new(1_000);
    let folder = tempfile::tempdir().unwrap();
    let options = Options { history_bytes: 500_000, checkpoint_bytes: 200_000, ..forgetful() };
    let open = || Replica::open(folder.path(), &chain.genesis, options.clone()).unwrap();
    let follower = open();
    let (mut ids, mut sizes) = (Vec::new(), Vec::new());
    for _ in 0..400 {
        let run = chain.grow(1, 200);
        ids.push(run.blocks[0].body.requests[0].id());
        follower.confirm(vec![run]).unwrap();
        sizes.push(folder_bytes(folder.path()));
    }
    let (early, late) = (sizes[..100].iter().max().unwrap(), sizes[300..].iter().max().unwrap());
    assert!(*late <= early + early / 4, "the folder grew from {early} to {late} bytes");

    drop(follower);
    let follower = open();
    assert_same_head(&follower, &chain.leader);
    let oldest = follower.oldest();
    assert!((370..390).contains(&oldest.0), "the oldest block is {oldest}");
    assert!(matches!(follower.runs_after(QuayHeight(1), 1), Err(HistoryError::Pruned { .. })));
    let answers = follower.outcomes(&ids).unwrap();
    let heights = answers.iter().map(|answer| answer.verify(chain.network()).unwrap().0.0);
    assert!(heights.eq(oldest.0..=400));
}

#[test]
fn blocks_too_old_for_memory_are_served_from_the_disk() {
    let chain = Chain::new(10);
    let runs: Vec<_> = (0..20).map(|_| chain.grow(2, 1_000)).collect();
    assert_eq!(chain.leader.runs_after(QuayHeight::GENESIS, usize::MAX).unwrap(), runs);
    let answers = chain.leader.outcomes(&[runs[0].blocks[0].body.requests[7].id()]).unwrap();
    assert_eq!(answers[0].verify(chain.network()).unwrap().0, QuayHeight(1));
}

#[test]
fn background_checkpoints_let_the_log_be_pruned_and_end_with_the_replica() {
    let chain = Chain::new(10);
    let folder = tempfile::tempdir().unwrap();
    let options = Options { background_checkpoints: true, ..forgetful() };
    for _ in 0..5 {
        let follower = Replica::open(folder.path(), &chain.genesis, options.clone()).unwrap();
        assert_same_head(&follower, &chain.leader);
        (0..10).for_each(|_| follower.confirm(vec![chain.grow(1, 5)]).unwrap());
        assert!(follower.oldest().0 + 20 > follower.head().height().0);
    }
}

#[test]
fn another_networks_folder_is_refused() {
    for options in [Options::default(), forgetful()] {
        let (chain, folder) = (Chain::new(10), tempfile::tempdir().unwrap());
        let follower = Replica::open(folder.path(), &chain.genesis, options.clone()).unwrap();
        follower.confirm(vec![chain.grow(10, 5)]).unwrap();
        drop(follower);
        let refused = Replica::open(folder.path(), &Chain::new(11).genesis, options);
        assert!(matches!(refused, Err(StoreError::Damaged(_))));
    }
}

/// A follower that keeps blocks for operators, and has been given these runs.
fn keeper(chain: &Chain, folder: &Path, options: Options, runs: &[quay_proof::Run]) -> Replica {
    let options = Options { old_blocks_after: QuayHeight(1), ..options };
    let keeper = Replica::open(folder, &chain.genesis, options).unwrap();
    runs.iter().for_each(|run| keeper.confirm(vec![run.clone()]).unwrap());
    keeper
}

fn is_pruned_after(replica: &Replica, height: u64) -> bool {
    matches!(replica.runs_after(QuayHeight(height), 1), Err(HistoryError::Pruned { .. }))
}

#[test]
fn blocks_that_left_the_log_are_served_after_a_restart_but_not_to_an_empty_disk() {
    let (chain, folder) = (Chain::new(10), tempfile::tempdir().unwrap());
    let runs = Vec::from_iter((0..60).map(|_| chain.grow(3, 200)));
    let options = Options { history_bytes: 1_500_000, ..forgetful() };
    drop(keeper(&chain, folder.path(), options.clone(), &runs[..40]));
    let keeper = keeper(&chain, folder.path(), options, &runs[40..]);
    assert!(keeper.oldest() > QuayHeight(100));
    for height in (1..180).map(QuayHeight) {
        let served = keeper.runs_after(height, 100_000).unwrap();
        assert_eq!(served, chain.leader.runs_after(height, 100_000).unwrap());
    }
    assert!(keeper.bytes_after(QuayHeight(1), 1) >= 1 << 20, "a caller pays for what is read");
    assert!(is_pruned_after(&keeper, 0));
}

#[test]
fn old_blocks_keep_to_their_limit_and_go_once_nobody_needs_them() {
    let (chain, folder) = (Chain::new(10), tempfile::tempdir().unwrap());
    let options = Options { old_blocks_bytes: 50_000, ..forgetful() };
    let (keeper, old) = (keeper(&chain, folder.path(), options, &[]), "old-blocks.v3");
    for height in 1..=200 {
        keeper.confirm(vec![chain.grow(1, 5)]).unwrap();
        assert!(height < 50 || folder_bytes(&folder.path().join(old)) <= 50_000);
    }
    assert!(is_pruned_after(&keeper, 100) && !is_pruned_after(&keeper, 170));
    keeper.keep_blocks_after(QuayHeight(201));
    keeper.confirm(vec![chain.grow(1, 5)]).unwrap();
    assert_eq!(folder_bytes(&folder.path().join(old)), 0);
}

#[test]
fn old_blocks_that_are_damaged_or_from_before_a_fresh_sync_are_not_served() {
    let (chain, folder) = (Chain::new(10), tempfile::tempdir().unwrap());
    let runs = Vec::from_iter((0..50).map(|_| chain.grow(1, 5)));
    let (first, old) =
        (keeper(&chain, folder.path(), forgetful(), &runs), folder.path().join("old-blocks.v3"));
    assert!(!is_pruned_after(&first, 1));
    for file in old.read_dir().unwrap().map(|file| file.unwrap().path()) {
        let mut bytes = std::fs::read(&file).unwrap();
        bytes[200] ^= 1;
        std::fs::write(file, bytes).unwrap();
    }
    assert!(is_pruned_after(&first, 1));
    drop(first);
    for file in ["blocks.v3.redb", "checkpoint.v3.redb"] {
        std::fs::remove_file(folder.path().join(file)).unwrap();
    }
    keeper(&chain, folder.path(), forgetful(), &[]);
    assert_eq!(folder_bytes(&old), 0);
}

#[test]
fn a_disk_that_refuses_old_blocks_stops_no_replica() {
    let (chain, folder) = (Chain::new(10), tempfile::tempdir().unwrap());
    std::fs::write(folder.path().join("old-blocks.v3"), "in the way").unwrap();
    let runs = Vec::from_iter((0..50).map(|_| chain.grow(1, 5)));
    let keeper = keeper(&chain, folder.path(), forgetful(), &runs);
    assert_same_head(&keeper, &chain.leader);
    assert!(is_pruned_after(&keeper, 1));
}

/// Sequencers that each jump in turn must still have every block between them.
#[test]
fn a_jump_to_a_snapshot_costs_only_the_blocks_that_were_missed() {
    let (chain, folder) = (Chain::new(10), tempfile::tempdir().unwrap());
    let runs = Vec::from_iter((0..10).map(|_| chain.grow(1, 5)));
    let keeper = keeper(&chain, folder.path(), Options::default(), &runs);
    chain.grow(5, 5);
    keeper.install(chain.download(|_| ()).unwrap()).unwrap();
    assert_eq!(keeper.runs_after(QuayHeight(1), usize::MAX).unwrap(), runs[1..]);
    assert!(is_pruned_after(&keeper, 10));
}

#[test]
fn old_blocks_outlast_a_lost_checkpoint() {
    let (chain, folder) = (Chain::new(10), tempfile::tempdir().unwrap());
    let runs = Vec::from_iter((0..50).map(|_| chain.grow(1, 5)));
    let oldest = keeper(&chain, folder.path(), forgetful(), &runs).oldest().0 as usize;
    std::fs::remove_file(folder.path().join("checkpoint.v3.redb")).unwrap();
    assert_eq!(keeper(&chain, folder.path(), forgetful(), &[]).head().height().0, 0);
    // The first start has emptied the log.
    let keeper = keeper(&chain, folder.path(), forgetful(), &[]);
    keeper.install(chain.download(|_| ()).unwrap()).unwrap();
    let served = keeper.runs_after(QuayHeight(1), usize::MAX).expect("they were deleted");
    assert!(served.starts_with(&runs[1..oldest - 1]));
}
