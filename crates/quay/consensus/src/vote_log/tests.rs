use commonware_runtime::deterministic::{
    self, Context, FaultConfig, PartialWriteMode, WriteConfig,
};
use commonware_runtime::{Blob, Runner, Supervisor, WriteOptions};
use commonware_utils::Probability;

use super::*;

/// One run of a sequencer's log. Dropping it loses whatever isn't synced.
struct Run {
    log: VoteLog<Context>,
    is_whole: bool,
    unsaved_vote: UnsavedVote,
}

impl Run {
    async fn start(context: &Context) -> Self {
        Self::start_with(context, &Memory::new(true)).await
    }

    async fn start_with(context: &Context, memory: &Memory) -> Self {
        let (stores, unsaved_vote) = (Stores::new("test", 12), UnsavedVote::default());
        let opened =
            VoteLog::open(context.child("run"), &stores, 0, unsaved_vote.clone(), memory.clone());
        Self { log: opened.await.unwrap(), is_whole: memory.is_intact(), unsaved_vote }
    }

    async fn vote(&self, view: u64, byte: u8) {
        self.unsaved_vote.note();
        fill(&self.log, "", view, byte).await;
    }

    /// Each view, with the byte that fills its file.
    async fn views(&self) -> Vec<(u64, u8)> {
        let mut views = Vec::new();
        for name in self.log.scan("").await.unwrap() {
            let (file, size_bytes) = Storage::open(&self.log, "", &name).await.unwrap();
            let last = file.read_at(size_bytes - 1, 1, ReadOptions::default()).await.unwrap();
            views.push((u64::from_be_bytes(name.try_into().unwrap()), last.coalesce().as_ref()[0]));
        }
        views
    }
}

async fn fill(disk: &impl Storage, partition: &str, view: u64, byte: u8) {
    try_fill(disk, partition, view, byte).await.unwrap();
}

async fn try_fill(
    disk: &impl Storage,
    partition: &str,
    view: u64,
    byte: u8,
) -> Result<(), commonware_runtime::Error> {
    let (file, _) = disk.open(partition, &view.to_be_bytes()).await?;
    file.write_at(0, vec![byte; PAGE_BYTES as usize], WriteOptions::SYNC).await
}

fn partitions() -> [String; 2] {
    Stores::new("test", 12).vote_logs(0)
}

#[test]
fn a_vote_is_saved_with_all_that_came_before_it_and_a_certificate_alone_costs_no_sync() {
    deterministic::Runner::default().start(async |context| {
        let run = Run::start(&context).await;
        fill(&run.log, "", 1, b'c').await;
        run.vote(2, b'v').await;
        fill(&run.log, "", 2, b'c').await;
        drop(run);
        assert_eq!(Run::start(&context).await.views().await, [(1, b'c'), (2, b'v')]);
    });
}

#[test]
fn the_log_stays_small_and_drops_no_view_that_the_engine_keeps() {
    deterministic::Runner::default().start(async |context| {
        let mut run = Run::start(&context).await;
        run.vote(0, 7).await;
        for view in 1..4_000u64 {
            if view > 1 {
                run.log.remove("", Some(&(view - 1).to_be_bytes())).await.unwrap();
            }
            run.vote(view, view as u8).await;
        }
        drop(run);
        run = Run::start(&context).await;
        assert!(run.is_whole);
        assert_eq!(run.views().await, [(0, 7), (3_999, 159)]);

        run.log.remove("", Some(&[0; 8])).await.unwrap();
        run.vote(4_000, 1).await;
        drop(run);
        assert!(size_bytes(&context, &partitions()[0]).await.unwrap() < 2 * SECTION_BYTES);
        assert_eq!(Run::start(&context).await.views().await, [(3_999, 159), (4_000, 1)]);
    });
}

#[test]
fn a_log_that_has_lost_its_last_vote_or_its_file_is_not_whole() {
    for is_deleted in [false, true] {
        deterministic::Runner::default().start(async |context| {
            let memory = Memory::new(true);
            for view in 0..5 {
                let run = Run::start_with(&context, &memory).await;
                assert!(run.is_whole);
                run.vote(view, 1).await;
                fill(&run.log, "", view, b'c').await;
            }
            if is_deleted {
                context.remove(&partitions()[0], Some(&[0; 8])).await.unwrap();
            } else {
                let (file, size_bytes) = context.open(&partitions()[0], &[0; 8]).await.unwrap();
                let at = size_bytes - u64::from(PAGE_BYTES);
                file.write_at(at, vec![0xEE; 8], WriteOptions::SYNC).await.unwrap();
            }
            assert!(!Run::start_with(&context, &memory).await.is_whole, "deleted: {is_deleted}");
        });
    }
}

#[test]
fn damage_that_takes_saved_votes_is_told_from_a_torn_write() {
    for (pages_from_the_end, is_whole) in [(1, true), (4, true), (8, false), (40, false)] {
        deterministic::Runner::default().start(async |context| {
            let run = Run::start(&context).await;
            for view in 0..40 {
                run.vote(view, 1).await;
            }
            drop(run);
            let (file, size_bytes) = context.open(&partitions()[0], &[0; 8]).await.unwrap();
            let at = size_bytes - pages_from_the_end * u64::from(PAGE_BYTES);
            file.write_at(at, vec![0xEE; 8], WriteOptions::SYNC).await.unwrap();
            drop(file);
            assert_eq!(Run::start(&context).await.is_whole, is_whole, "{pages_from_the_end}");
        });
    }
}

/// Each start is given an intact memory, as if a crash had kept the folder's mark from being removed.
#[test]
fn damage_still_shows_after_a_crash_that_follows_the_cut() {
    deterministic::Runner::default().start(async |context| {
        let run = Run::start(&context).await;
        for view in 0..40 {
            run.vote(view, 1).await;
        }
        drop(run);
        let (file, size_bytes) = context.open(&partitions()[0], &[0; 8]).await.unwrap();
        file.write_at(size_bytes / 2, vec![0xEE; 8], WriteOptions::SYNC).await.unwrap();
        drop(file);
        assert!(!Run::start(&context).await.is_whole);

        let memory = Memory::new(true);
        let run = Run::start_with(&context, &memory).await;
        assert!(!run.is_whole, "the cut log passes for a whole one");
        memory.restore();
        run.vote(40, 1).await;
        drop(run);
        assert!(Run::start(&context).await.is_whole, "it has caught up since");
    });
}

#[test]
fn the_first_releases_votes_are_copied_in() {
    deterministic::Runner::default().start(async |context| {
        let [_, released] = partitions();
        fill(&context, &released, 5, b'a').await;
        fill(&context, &released, 6, b'b').await;
        for _ in 0..2 {
            let stores = Stores::new("test", 12);
            earlier::copy(context.child("upgrade"), &stores, 0, &released).await.unwrap();
            assert_eq!(Run::start(&context).await.views().await, [(5, b'a'), (6, b'b')]);
        }
    });
}

/// Each cut tears the largest write that the log makes: two views that waited, and a vote.
#[test]
fn power_cuts_lose_no_saved_vote_and_are_not_taken_for_damage() {
    const VIEWS_KEPT: u64 = 16;
    let (mut runner, mut voted) = (deterministic::Runner::default(), 0u64);
    for cut in 0..120 {
        let run_until_the_cut = async move |context: Context| {
            *context.storage_fault_config().write() = FaultConfig::default();
            let run = Run::start(&context).await;
            let (views, next) = (run.views().await, voted + 1 + cut % 23);
            let mut saved = voted.saturating_sub(VIEWS_KEPT)..voted;
            assert!(run.is_whole && saved.all(|it| views.contains(&(it, b'v'))), "cut {cut}");
            for view in voted..next {
                let old = view.wrapping_sub(VIEWS_KEPT).to_be_bytes();
                run.log.remove("", Some(&old)).await.unwrap();
                run.vote(view, b'v').await;
            }
            fill(&run.log, "", next + 1, b'c').await;
            fill(&run.log, "", next + 2, b'c').await;
            *context.storage_fault_config().write() = FaultConfig::default().write(WriteConfig {
                failure_rate: Probability::new(1, 1).unwrap(),
                retention_rate: Probability::new([5_000, 9_998, 10_000][cut as usize % 3], 10_000)
                    .unwrap(),
                mode: [PartialWriteMode::Prefix, PartialWriteMode::Subset][cut as usize % 2],
            });
            run.unsaved_vote.note();
            try_fill(&run.log, "", next, b'v').await.unwrap_err();
            next
        };
        let (next, disk) = runner.start_and_recover(run_until_the_cut);
        (runner, voted) = (disk.into(), next);
    }
    assert!(voted * u64::from(PAGE_BYTES) > SECTION_BYTES, "the journal must begin a second file");
}
