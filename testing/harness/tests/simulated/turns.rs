//! Who leads and for how long, when nothing fails.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use commonware_codec::Encode;
use commonware_runtime::Clock;
use consensus::Channel;
use consensus::rejoin::Message;

use crate::simulated::quay::{Conduct, LONG_TURN_MS, SHORT_TURN_MS, honest, simulate};
use crate::simulated::record::Confirmed;

/// The time from each turn's first block to the next turn's.
fn turns_ms(blocks: &[Confirmed]) -> Vec<u64> {
    let turns = blocks.chunk_by(|one, next| one.header.proposer == next.header.proposer);
    let starts: Vec<_> = turns.skip(1).map(|turn| turn[0].header.time_ms).collect();
    starts.windows(2).map(|pair| pair[1] - pair[0]).collect()
}

#[test]
fn the_lead_passes_every_thirty_seconds_and_an_idle_leader_only_beats() {
    simulate(4, LONG_TURN_MS, async |mut quay| {
        quay.launch().await;
        quay.settle(&[]).await;
        let since = quay.now();
        quay.pass_ms(3 * LONG_TURN_MS + 5_000).await;
        let blocks = quay.record.blocks_since(since);
        let turns = turns_ms(&blocks);
        assert!(turns.len() == 2 && turns.iter().all(|ms| ms.abs_diff(30_000) < 700), "{turns:?}");
        assert!(blocks.len() < 2 * 95, "{} idle blocks in 95 s", blocks.len());
    });
}

#[test]
fn short_turns_go_round_all_twelve_under_load() {
    simulate(12, SHORT_TURN_MS, async |mut quay| {
        quay.launch().await;
        let since = quay.now();
        quay.pass_ms(3_000).await;
        let blocks = quay.record.blocks_since(since);
        let leaders: BTreeSet<_> = blocks.iter().map(|block| block.header.proposer).collect();
        assert_eq!(leaders.len(), 12);
        let turns = turns_ms(&blocks);
        assert!(turns.iter().all(|ms| (50..=200).contains(ms)), "{turns:?}");
        quay.settle(&[]).await;
    });
}

#[test]
fn busy_blocks_gather_and_yet_every_leader_keeps_its_turn() {
    simulate(4, SHORT_TURN_MS, async |mut quay| {
        quay.launch().await;
        quay.traffic.lock().is_busy = true;
        quay.pass_ms(1_000).await;
        let since = quay.now();
        quay.pass_ms(3_000).await;
        let blocks = quay.record.blocks_since(since);
        let turns = turns_ms(&blocks);
        assert!(turns.len() > 4 && turns.iter().all(|ms| (280..=350).contains(ms)), "{turns:?}");
        let leaders: Vec<_> = blocks.iter().map(|block| block.header.proposer).collect();
        assert!(leaders.windows(4).all(|round| BTreeSet::from_iter(round).len() == 4));
        quay.settle(&[]).await;
    });
}

#[test]
fn a_cheat_that_keeps_asking_for_blocks_does_not_stop_busy_ones_from_gathering() {
    simulate(4, LONG_TURN_MS, async |mut quay| {
        let kept = Arc::new(OnceLock::new());
        let stolen = kept.clone();
        let conduct: Conduct = Arc::new(move |node, _, taps| {
            stolen.get_or_init(|| taps.outbox(Channel::Rejoin).clone());
            honest(node)
        });
        quay.conduct.insert(3, conduct);
        quay.launch().await;
        assert_ne!(quay.leader(), 3);
        let asking =
            Message { nonce: [0; 16], certificates: None, is_intact: true, wants_blocks: true };
        quay.traffic.lock().is_busy = true;
        quay.pass_ms(1_000).await;
        let since = quay.now();
        for _ in 0..15 {
            kept.get().unwrap().broadcast(asking.encode());
            quay.pass_ms(200).await;
        }
        let blocks = quay.record.blocks_since(since).len();
        assert!((8..=11).contains(&blocks), "{blocks} blocks in 3 s");
        quay.settle(&[]).await;
    });
}

#[test]
fn turns_shorter_than_a_view_still_make_blocks() {
    for turn_ms in [25, 50, 100] {
        simulate(4, turn_ms, async |mut quay| {
            quay.network.wires.lock().delay = Duration::from_millis(40);
            quay.launch().await;
            quay.progress(30).await;
            quay.settle(&[]).await;
        });
    }
}

#[test]
fn a_seed_replays_exactly() {
    let play = || {
        simulate(4, SHORT_TURN_MS, async |mut quay| {
            quay.launch().await;
            let disks = quay.kill([quay.leader()]).await;
            quay.progress(20).await;
            quay.restart(disks).await;
            quay.progress(20).await;
            (quay.context.auditor().state(), quay.context.current())
        })
    };
    assert_eq!(play(), play());
}
