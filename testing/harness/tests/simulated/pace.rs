//! Leaders that waste their turns, and links too slow for the configured timeouts.

use std::sync::Arc;
use std::time::Duration;

use consensus::{Ancestry, Application, Block, Opening, Seat, ViewStage};
use futures::FutureExt;
use futures::future::{BoxFuture, ready};

use crate::simulated::cheats::{CHEATS, Staller, equivocating};
use crate::simulated::quay::{
    Conduct, LONG_TURN_MS, SHORT_TURN_MS, SimulatedQuay, honest, simulate,
};

/// With no cheats, ten seconds hold at most 200 blocks.
async fn keeps_most_of_its_speed(quay: &mut SimulatedQuay, conduct: Conduct) {
    quay.conduct.extend(CHEATS.map(|cheat| (cheat, conduct.clone())));
    quay.launch().await;
    quay.pass_ms(15_000).await;
    let since = quay.now();
    quay.pass_ms(10_000).await;
    let blocks = quay.record.blocks_since(since).len();
    println!("{blocks} blocks in 10 s");
    assert!(blocks >= 120, "{blocks} blocks in 10 s");
}

#[test]
fn three_equivocating_leaders_cost_little() {
    simulate(12, SHORT_TURN_MS, async |mut quay| {
        let conduct = equivocating();
        keeps_most_of_its_speed(&mut quay, conduct).await;
        quay.settle(&CHEATS).await;
    });
}

#[test]
fn three_stalling_leaders_cost_little_and_lead_again_once_they_mend() {
    simulate(12, SHORT_TURN_MS, async |mut quay| {
        let conduct: Conduct = Arc::new(|node, _, _| Arc::new(Staller(honest(node))));
        keeps_most_of_its_speed(&mut quay, conduct).await;
        quay.conduct.clear();
        let disks = quay.kill(CHEATS).await;
        quay.restart(disks).await;
        let since = quay.now();
        quay.pass_ms(40_000).await;
        let blocks = quay.record.blocks_since(since);
        let has_led = |seat| blocks.iter().any(|b| usize::from(b.header.proposer.0) == seat);
        assert!(CHEATS.into_iter().all(has_led));
        quay.settle(&[]).await;
    });
}

#[test]
fn timeouts_grow_to_fit_slow_links_and_shrink_again() {
    for turn_ms in [SHORT_TURN_MS, LONG_TURN_MS] {
        simulate(7, turn_ms, async |mut quay| {
            quay.launch().await;
            quay.settle(&[]).await;
            quay.network.wires.lock().delay = Duration::from_millis(700);
            quay.pass_ms(40_000).await;
            quay.progress(3).await;

            quay.network.wires.lock().delay = Duration::from_millis(1);
            quay.pass_ms(5_000).await;
            quay.traffic.lock().is_paused = false;
            quay.progress(60).await;
            let since = quay.now();
            quay.kill([quay.leader()]).await;
            quay.progress(40).await;
            assert!(quay.record.longest_stall(since, quay.now()) < Duration::from_secs(3));
            assert!(quay.running.values().all(|it| it.chain.status().borrow().backoff == 0));
            quay.settle(&[]).await;
        });
    }
}

/// Messages take 40 to 120 ms, and no link closes.
#[test]
fn a_region_that_vanishes_with_three_leaders_in_a_row_costs_less_than_two_timeouts() {
    simulate(12, LONG_TURN_MS, async |mut quay| {
        quay.network.wires.lock().delay = Duration::from_millis(40);
        quay.launch().await;
        let seats = Vec::from_iter((0..12).map(|later| (quay.leader() + later) % 12));
        let since = quay.now();
        quay.partition(&seats[..3], &seats[3..]);
        quay.pass_ms(5_000).await;
        let stall = quay.record.longest_stall(since, quay.now());
        println!("stalled for {stall:?}");
        assert!(stall < Duration::from_millis(1_500), "{stall:?}");
        quay.heal();
        quay.settle(&[]).await;
    });
}

/// A machine that loses its power leaves each peer with another part of what it had sent. So a voter may
/// have the leader's vote and not its block, or a proposal and not the requests that it names.
#[test]
fn one_whose_last_messages_reach_only_some_costs_under_a_second_and_a_half() {
    simulate(12, LONG_TURN_MS, async |mut quay| {
        quay.network.wires.lock().delay = Duration::from_millis(40);
        quay.launch().await;
        let mut stalls = Vec::new();
        for unlucky in [1, 2, 3, 1, 5] {
            let seats = Vec::from_iter((0..12).map(|later| (quay.leader() + later) % 12));
            let (lost, rest) = seats.split_at(3);
            // It is the leader's last messages that they miss, or else the requests of its neighbour's.
            let sender = lost[stalls.len() % 2];
            quay.traffic.lock().only_door = Some(lost[1]);
            quay.pass_ms(500).await;
            quay.cut(&[sender], &rest[rest.len() - unlucky..]);
            quay.pass_ms(150).await;
            let since = quay.now();
            quay.partition(lost, rest);
            quay.traffic.lock().only_door = Some(rest[0]);
            quay.pass_ms(4_000).await;
            stalls.push(quay.record.longest_stall(since, quay.now()));
            quay.heal();
            quay.pass_ms(2_000).await;
        }
        println!("stalled for {stalls:?}");
        assert!(stalls.iter().all(|stall| *stall < Duration::from_millis(1_500)), "{stalls:?}");
        quay.settle(&[]).await;
    });
}

/// Votes to skip one leader's turns, as a node does that alone remembers its strikes.
struct PassingOver(Arc<dyn Application>, Seat);

impl Application for PassingOver {
    fn propose(
        &self,
        at: ViewStage,
        on: Ancestry,
        opening: Opening,
    ) -> BoxFuture<'_, Option<Block>> {
        self.0.propose(at, on, opening)
    }

    fn verify(&self, stage: ViewStage, ancestry: Ancestry) -> BoxFuture<'_, bool> {
        if stage.leader == self.1 { ready(false).boxed() } else { self.0.verify(stage, ancestry) }
    }
}

#[test]
fn a_leader_that_two_pass_over_while_two_are_down_costs_under_a_second() {
    simulate(12, SHORT_TURN_MS, async |mut quay| {
        let conduct: Conduct = Arc::new(|node, _, _| Arc::new(PassingOver(honest(node), Seat(7))));
        quay.conduct.extend([0, 1].map(|machine| (machine, conduct.clone())));
        quay.launch().await;
        quay.kill([2, 3]).await;
        let since = quay.now();
        quay.pass_ms(10_000).await;
        let stall = quay.record.longest_stall(since, quay.now());
        assert!(stall < Duration::from_secs(1), "{stall:?}");
        quay.settle(&[]).await;
    });
}
