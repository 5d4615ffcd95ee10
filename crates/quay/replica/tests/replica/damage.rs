//! A bit flips in a request's signature on the disk, where nothing else would notice it.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use quay_proof::Run;
use quay_state::QuayHeight;
use replica::{HistoryError, Options, Replica};

use crate::chain::*;

/// Spoils the first request of each run.
fn flip_signatures(folder: &Path, runs: &[Run]) {
    let signatures = Vec::from_iter(runs.iter().map(|run| {
        let quay_state::Authorization::Key(signature) = run.blocks[0].body.requests[0].signature
        else {
            unreachable!()
        };
        signature.0
    }));
    let path = folder.join("blocks.v3.redb");
    let (bytes, file) =
        (std::fs::read(&path).unwrap(), File::options().write(true).open(path).unwrap());
    let is_signature = |bytes: &[u8]| signatures.iter().any(|it| it[0] == bytes[0] && it == bytes);
    for (at, _) in bytes.windows(64).enumerate().filter(|(_, bytes)| is_signature(bytes)) {
        file.write_all_at(&[bytes[at] ^ 1], at as u64).unwrap();
    }
}

#[test]
fn a_replica_that_starts_on_a_damaged_block_fetches_it_again() {
    let (chain, folder) = (Chain::new(10), tempfile::tempdir().unwrap());
    let open = || Replica::open(folder.path(), &chain.genesis, Options::default()).unwrap();
    let runs: Vec<_> = (0..5).map(|_| chain.grow(1, 5)).collect();
    open().confirm(runs.clone()).unwrap();
    flip_signatures(folder.path(), &runs[2..3]);

    let follower = open();
    assert!(follower.head().height() < QuayHeight(3));
    follower.mend().unwrap();
    follower.confirm(runs.clone()).unwrap();
    assert_eq!(follower.runs_after(QuayHeight::GENESIS, usize::MAX).unwrap(), runs);
}

#[test]
fn a_running_replica_serves_no_damaged_block_and_writes_its_files_again() {
    let (chain, folder) = (Chain::new(10), tempfile::tempdir().unwrap());
    let open = || Replica::open(folder.path(), &chain.genesis, Options::default()).unwrap();
    let (follower, runs) = (open(), Vec::from_iter((0..40).map(|_| chain.grow(2, 1_000))));
    runs.iter().for_each(|run| follower.confirm(vec![run.clone()]).unwrap());
    // More of them than memory holds.
    flip_signatures(folder.path(), &runs);

    assert!(follower.runs_after(QuayHeight::GENESIS, usize::MAX).is_err());
    follower.mend().unwrap();
    follower.confirm(vec![chain.grow(1, 5)]).unwrap();
    drop(follower);
    assert_same_head(&open(), &chain.leader);
}

/// A disk that is nearly full has room for blocks, which reuse pages, and none for a checkpoint.
#[test]
fn no_block_is_dropped_for_a_checkpoint_that_is_only_in_memory() {
    let (chain, folder) = (Chain::new(10), tempfile::tempdir().unwrap());
    std::fs::create_dir(folder.path().join("checkpoint.v3.new")).unwrap();
    let open = || Replica::open(folder.path(), &chain.genesis, forgetful()).unwrap();
    let follower = open();
    (0..20).for_each(|_| follower.confirm(vec![chain.grow(1, 5)]).unwrap());
    assert!(follower.mend().is_err());
    drop(follower);
    assert_same_head(&open(), &chain.leader);
}

#[test]
fn a_replica_whose_checkpoint_is_missing_starts_and_fetches_what_it_lost() {
    let (chain, folder) = (Chain::new(10), tempfile::tempdir().unwrap());
    let open = || Replica::open(folder.path(), &chain.genesis, forgetful()).unwrap();
    let (follower, runs) = (open(), Vec::from_iter((0..20).map(|_| chain.grow(1, 5))));
    runs.iter().for_each(|run| follower.confirm(vec![run.clone()]).unwrap());
    assert!(follower.oldest() > QuayHeight(1));
    drop(follower);
    std::fs::remove_file(folder.path().join("checkpoint.v3.redb")).unwrap();

    open().confirm(runs).unwrap();
    assert_same_head(&open(), &chain.leader);
}

/// As after a crash that came while a snapshot's checkpoint was only in memory.
#[test]
fn a_replica_whose_checkpoint_is_older_than_its_blocks_starts_from_that() {
    let (chain, folder) = (Chain::new(10), tempfile::tempdir().unwrap());
    let open = || Replica::open(folder.path(), &chain.genesis, forgetful()).unwrap();
    let runs = Vec::from_iter((0..40).map(|_| chain.grow(1, 5)));
    let confirm = |runs: &[Run]| {
        let follower = open();
        runs.iter().for_each(|run| follower.confirm(vec![run.clone()]).unwrap());
        follower.oldest()
    };
    let path = folder.path().join("checkpoint.v3.redb");
    confirm(&runs[..15]);
    let old = std::fs::read(&path).unwrap();
    assert!(confirm(&runs[15..]) > QuayHeight(16));
    std::fs::write(&path, old).unwrap();

    assert!(open().head().height() > QuayHeight::GENESIS);
    confirm(&runs);
    assert_same_head(&open(), &chain.leader);
}

const CHECKPOINTS: [&str; 2] = ["checkpoint.v3.redb", "checkpoint-copy.v3.redb"];

fn open_with_copy(chain: &Chain, folder: &Path) -> Replica {
    Replica::open_with_copy(folder, &chain.genesis, forgetful()).unwrap()
}

/// Takes `follower` through enough blocks for checkpoints and for pruning, and closes it.
fn follow(chain: &Chain, follower: Replica) {
    let oldest = follower.head().height().next();
    (0..20).for_each(|_| follower.confirm(vec![chain.grow(1, 5)]).unwrap());
    assert!(follower.oldest() > oldest);
}

fn flip_a_row(path: &Path) {
    // The file may still hold earlier copies of the row, in pages that are free.
    let (mut bytes, row) = (std::fs::read(path).unwrap(), account(3).0);
    let places = Vec::from_iter((0..bytes.len()).filter(|&at| bytes[at..].starts_with(&row)));
    assert!(!places.is_empty());
    places.into_iter().for_each(|at| bytes[at] ^= 1);
    std::fs::write(path, bytes).unwrap();
}

fn assert_keeps_its_place(chain: &Chain, folder: &Path) {
    let replica = open_with_copy(chain, folder);
    let height = replica.head().height();
    assert_eq!(height, chain.leader.head().height(), "it has lost the state that it had checked");
    assert_same_head(&replica, &chain.leader);
}

/// An operator whose replica starts from the genesis is sent a snapshot, and distrusts Quay for it.
#[test]
fn a_replica_keeps_its_place_though_a_bit_flips_in_its_checkpoint() {
    let (chain, folder) = (Chain::new(10), tempfile::tempdir().unwrap());
    follow(&chain, open_with_copy(&chain, folder.path()));
    flip_a_row(&folder.path().join(CHECKPOINTS[0]));
    assert_keeps_its_place(&chain, folder.path());
}

#[test]
fn either_file_of_a_checkpoint_is_made_again_from_the_other() {
    let (chain, folder) = (Chain::new(10), tempfile::tempdir().unwrap());
    let paths = CHECKPOINTS.map(|name| folder.path().join(name));
    follow(&chain, open_with_copy(&chain, folder.path()));
    let old = std::fs::read(&paths[0]).unwrap();
    follow(&chain, open_with_copy(&chain, folder.path()));
    let faults: [&dyn Fn(&Path); 4] = [
        &flip_a_row,
        &|path| std::fs::remove_file(path).unwrap(),
        &|path| std::fs::write(path, []).unwrap(),
        &|path| std::fs::write(path, &old).unwrap(),
    ];
    for fault in faults {
        for path in paths.iter().chain(&paths) {
            fault(path);
            assert_keeps_its_place(&chain, folder.path());
        }
    }
}

#[test]
fn no_block_is_dropped_that_the_copy_on_the_disk_needs() {
    let (chain, folder) = (Chain::new(10), tempfile::tempdir().unwrap());
    let obstacle = folder.path().join("checkpoint-copy.v3.new");
    std::fs::create_dir(&obstacle).unwrap();
    let follower = open_with_copy(&chain, folder.path());
    (0..20).for_each(|_| follower.confirm(vec![chain.grow(1, 5)]).unwrap());
    assert_eq!(follower.oldest(), QuayHeight(1));
    assert!(follower.mend().is_err());

    std::fs::remove_dir(obstacle).unwrap();
    follower.mend().unwrap();
    follow(&chain, follower);
    flip_a_row(&folder.path().join(CHECKPOINTS[0]));
    assert_keeps_its_place(&chain, folder.path());
}

/// As the runbook has an operator sync again, or as after damage to both files.
#[test]
fn the_copy_brings_back_no_state_that_its_owner_moved_away_or_that_is_damaged() {
    for is_moved_away in [true, false] {
        let (chain, folder) = (Chain::new(10), tempfile::tempdir().unwrap());
        let path = |name| folder.path().join(name);
        follow(&chain, open_with_copy(&chain, folder.path()));
        if is_moved_away {
            for name in ["blocks.v3.redb", CHECKPOINTS[0]] {
                std::fs::remove_file(path(name)).unwrap();
            }
        } else {
            CHECKPOINTS.iter().for_each(|name| flip_a_row(&path(name)));
        }
        for _restart in 0..2 {
            assert_eq!(open_with_copy(&chain, folder.path()).head().height(), QuayHeight::GENESIS);
            std::fs::write(path(CHECKPOINTS[0]), []).unwrap();
        }
    }
}

/// An operator's replica, whose log has room for every block, and whose foothold is block 3.
fn open_as_operator(chain: &Chain, folder: &Path) -> Replica {
    let options = Options { history_bytes: 1 << 20, ..forgetful() };
    let replica = Replica::open_with_copy(folder, &chain.genesis, options).unwrap();
    replica.keep_blocks_after(QuayHeight(2));
    replica
}

fn confirm_each(replica: &Replica, runs: &[Run]) {
    runs.iter().for_each(|run| replica.confirm(vec![run.clone()]).unwrap());
}

/// An operator that lacks one of them counts it as missed, and distrusts Quay.
#[test]
fn damage_to_any_block_of_the_log_costs_an_operator_none_since_its_foothold() {
    let chain = Chain::new(10);
    let runs = Vec::from_iter((0..12).map(|_| chain.grow(1, 5)));
    for damaged in runs.chunks(1) {
        let folder = tempfile::tempdir().unwrap();
        confirm_each(&open_as_operator(&chain, folder.path()), &runs);
        flip_signatures(folder.path(), damaged);
        for _restart in 0..2 {
            let replica = open_as_operator(&chain, folder.path());
            assert!(replica.head().height() > QuayHeight(3), "its checkpoint is past its foothold");
            replica.mend().unwrap();
            confirm_each(&replica, &runs);
            assert_eq!(replica.runs_after(QuayHeight(2), usize::MAX).unwrap(), runs[2..]);
        }
    }
}

/// The gap is all that tells a later run that the state may be forged.
#[test]
fn but_the_blocks_that_a_snapshot_skipped_stay_missing() {
    for skipped in [1, 5] {
        let (chain, folder) = (Chain::new(10), tempfile::tempdir().unwrap());
        let grow = |count| Vec::from_iter((0..count).map(|_| chain.grow(1, 5)));
        let (replica, before) = (open_as_operator(&chain, folder.path()), grow(10));
        confirm_each(&replica, &before);
        grow(skipped);
        replica.install(chain.download(|_| ()).unwrap()).unwrap();
        let after = grow(10);
        confirm_each(&replica, &after);
        drop(replica);
        flip_signatures(folder.path(), &after[1..2]);

        let replica = open_as_operator(&chain, folder.path());
        replica.mend().unwrap();
        confirm_each(&replica, &chain.leader.runs_after(QuayHeight::GENESIS, usize::MAX).unwrap());
        assert_same_head(&replica, &chain.leader);
        assert_eq!(replica.runs_after(QuayHeight(2), usize::MAX).unwrap(), before[2..]);
        for height in (10..10 + skipped).map(QuayHeight) {
            assert!(matches!(replica.runs_after(height, 1), Err(HistoryError::Pruned { .. })));
        }
    }
}

#[test]
fn blocks_that_the_disk_refused_at_a_checkpoint_are_kept_later() {
    let (chain, folder) = (Chain::new(10), tempfile::tempdir().unwrap());
    let runs = Vec::from_iter((0..20).map(|_| chain.grow(1, 5)));
    let obstacle = folder.path().join("old-blocks.v3");
    std::fs::write(&obstacle, "in the way").unwrap();
    let replica = open_as_operator(&chain, folder.path());
    confirm_each(&replica, &runs[..10]);
    std::fs::remove_file(obstacle).unwrap();
    confirm_each(&replica, &runs[10..]);
    drop(replica);
    flip_signatures(folder.path(), &runs[5..6]);

    let replica = open_as_operator(&chain, folder.path());
    confirm_each(&replica, &runs);
    assert_eq!(replica.runs_after(QuayHeight(2), usize::MAX).unwrap(), runs[2..]);
}

#[test]
fn reading_the_last_state_changes_no_file_and_gives_no_older_state() {
    for damaged in [CHECKPOINTS[0], "blocks.v3.redb"] {
        let (chain, folder) = (Chain::new(10), tempfile::tempdir().unwrap());
        follow(&chain, open_with_copy(&chain, folder.path()));
        std::fs::write(folder.path().join(damaged), [7; 4096]).unwrap();
        let files = || {
            [CHECKPOINTS[0], "blocks.v3.redb"]
                .map(|it| std::fs::read(folder.path().join(it)).unwrap())
        };
        let before = files();
        let last = replica::stopped::head(folder.path(), &chain.genesis);
        assert!(files() == before, "it has changed the folder");
        let height = last.ok().map(|(head, _)| head.height());
        assert_eq!(height, (damaged == CHECKPOINTS[0]).then(|| chain.leader.head().height()));
    }
}
