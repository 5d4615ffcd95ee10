//! Machines that die or are cut off, and come back with their disks.

use std::collections::VecDeque;
use std::time::Duration;

use crate::simulated::quay::{LONG_TURN_MS, SHORT_TURN_MS, simulate};

#[test]
fn leaders_killed_at_handoffs_lose_nothing() {
    simulate(12, SHORT_TURN_MS, async |mut quay| {
        quay.launch().await;
        let mut down = VecDeque::new();
        for round in 0..12 {
            let outgoing = quay.leader();
            quay.until("a handoff", |quay| quay.leader() != outgoing).await;
            quay.pass_ms(round % 4 * 10).await;
            let victim = if round % 2 == 0 { quay.leader() } else { outgoing };
            if quay.running.contains_key(&victim) {
                down.extend(quay.kill([victim]).await);
            }
            quay.progress(3).await;
            if down.len() == 3 {
                quay.restart(down.pop_front()).await;
            }
        }
        quay.restart(down).await;
        quay.settle(&[]).await;
    });
}

/// The rejoin rule would hide a vote that was sent but not saved, so this reads the disks.
#[test]
fn every_vote_is_on_the_disk_before_it_is_sent() {
    simulate(4, SHORT_TURN_MS, async |mut quay| {
        quay.launch().await;
        // The turns of a sequencer that is down bring votes to skip.
        quay.kill([3]).await;
        for votes_first in 0..24 {
            quay.progress(3).await;
            for _ in 0..votes_first {
                let sent = quay.record.facts().last_signatures.clone();
                quay.until("a vote", |quay| quay.record.facts().last_signatures != sent).await;
            }
            let disks = quay.kill(0..3).await;
            let sent = quay.record.facts().last_signatures.clone();
            for ((machine, disk), signature) in disks.iter().zip(sent.values()) {
                // A page's checksum may lie in one half of it.
                let log = quay.vote_log(disk).await;
                let is_saved =
                    signature.chunks(32).any(|half| log.windows(32).any(|it| it == half));
                assert!(is_saved, "machine {machine} has forgotten a vote");
            }
            quay.restart(disks).await;
        }
        quay.settle(&[]).await;
    });
}

#[test]
fn a_dead_leader_stalls_a_long_turn_under_three_seconds_and_a_short_one_under_one() {
    for (turn_ms, stall_max_ms) in [(LONG_TURN_MS, 3_000), (SHORT_TURN_MS, 1_000)] {
        simulate(12, turn_ms, async |mut quay| {
            quay.launch().await;
            let since = quay.now();
            quay.kill([quay.leader()]).await;
            quay.pass_ms(4_000).await;
            let stall = quay.record.longest_stall(since, quay.now());
            assert!(stall < Duration::from_millis(stall_max_ms), "{stall:?}");
            quay.settle(&[]).await;
        });
    }
}

#[test]
fn three_down_goes_on_and_four_down_halts_until_any_one_returns() {
    simulate(12, SHORT_TURN_MS, async |mut quay| {
        quay.launch().await;
        let mut down = quay.kill([1, 5, 9]).await;
        quay.progress(60).await;
        down.extend(quay.kill([2]).await);
        quay.halts().await;
        quay.restart([down.remove(0)]).await;
        quay.progress(20).await;
        quay.restart(down).await;
        quay.settle(&[]).await;
    });
}

#[test]
fn only_a_side_with_a_quorum_confirms_during_a_partition() {
    simulate(12, SHORT_TURN_MS, async |mut quay| {
        let all: Vec<_> = (0..12).collect();
        quay.launch().await;
        quay.partition(&all[..6], &all[6..]);
        quay.halts().await;
        quay.heal();
        quay.partition(&all[..3], &all[3..]);
        quay.progress(30).await;
        quay.heal();
        quay.cut(&all[8..], &all[..8]);
        quay.cut(&all[8..], &all[8..]);
        quay.halts().await;
        quay.heal();
        quay.progress(10).await;
        quay.settle(&[]).await;
    });
}

#[test]
fn all_twelve_killed_at_once_come_back_with_every_block() {
    for turn_ms in [SHORT_TURN_MS, LONG_TURN_MS] {
        simulate(12, turn_ms, async |mut quay| {
            quay.launch().await;
            for into_a_view_ms in [0, 17, 31, 43, 47] {
                quay.pass_ms(into_a_view_ms).await;
                let disks = quay.kill(0..12).await;
                quay.restart(disks).await;
                quay.progress(5).await;
            }
            quay.settle(&[]).await;
        });
    }
}
