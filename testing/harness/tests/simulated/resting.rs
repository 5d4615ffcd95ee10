//! A Quay with nothing to do rests, and loses none of its speed by that.

use std::sync::Arc;
use std::time::Duration;

use consensus::{Ancestry, Application, Block, Opening, ViewStage};
use futures::FutureExt;
use futures::future::BoxFuture;
use params::QUAY_REST_MAX;

use crate::simulated::network::Machine;
use crate::simulated::quay::{Conduct, LONG_TURN_MS, SimulatedQuay, honest, simulate};

const VIEWS_A_TURN: u64 = LONG_TURN_MS / 50;

/// Stops the traffic, and returns early in a rest.
async fn fall_quiet(quay: &SimulatedQuay, machine: Machine) {
    quay.traffic.lock().is_paused = true;
    quay.until("every transfer", |quay| quay.traffic.lock().waiting.is_empty()).await;
    let is_resting =
        |quay: &SimulatedQuay| quay.running[&machine].chain.status().borrow().is_resting;
    quay.until("a block", |quay| !is_resting(quay)).await;
    quay.until("a rest", is_resting).await;
}

/// Sends transfers until the first is confirmed, and returns how long that took.
async fn time_a_transfer(quay: &SimulatedQuay) -> Duration {
    let landed = quay.record.facts().landed.len();
    quay.traffic.lock().is_paused = false;
    quay.until("a request", |quay| !quay.traffic.lock().waiting.is_empty()).await;
    let sent = quay.now();
    quay.until("its block", |quay| quay.record.facts().landed.len() > landed).await;
    quay.now().duration_since(sent).unwrap()
}

fn another_than_the_leader(quay: &SimulatedQuay) -> Machine {
    (quay.leader() + 5) % quay.running.len()
}

#[test]
fn an_idle_quay_makes_two_blocks_a_turn_and_no_leader_loses_its_turn() {
    for delay_ms in [1, 60] {
        simulate(12, LONG_TURN_MS, async |mut quay| {
            quay.network.wires.lock().delay = Duration::from_millis(delay_ms);
            quay.launch().await;
            fall_quiet(&quay, 0).await;
            let turn = || quay.running[&0].chain.status().borrow().turn.first_view;
            let (since, first_turn) = (quay.now(), turn());
            quay.pass_ms(4 * LONG_TURN_MS).await;
            let blocks = quay.record.blocks_since(since).len();
            assert!((7..=9).contains(&blocks), "{blocks} blocks");
            let gap = quay.record.longest_stall(since, quay.now());
            assert!(gap < QUAY_REST_MAX + Duration::from_secs(2), "{gap:?}");
            assert_eq!(turn() - first_turn, 4 * VIEWS_A_TURN);
            assert!(quay.running.values().all(|it| it.chain.status().borrow().backoff == 0));
            quay.settle(&[]).await;
        });
    }
}

#[test]
fn a_transfer_is_confirmed_at_once_at_any_point_of_a_rest_with_three_sequencers_down() {
    simulate(12, LONG_TURN_MS, async |mut quay| {
        quay.launch().await;
        quay.kill([9, 10, 11]).await;
        for rested_ms in (0..10).map(|nth| nth * 1_630) {
            fall_quiet(&quay, 0).await;
            quay.pass_ms(rested_ms).await;
            let took = time_a_transfer(&quay).await;
            assert!(took < Duration::from_millis(200), "{took:?} after {rested_ms} ms");
        }
        quay.settle(&[]).await;
    });
}

#[test]
fn a_leader_that_vanishes_in_its_rest_is_passed_over_within_its_timeout() {
    simulate(12, LONG_TURN_MS, async |mut quay| {
        quay.launch().await;
        fall_quiet(&quay, 0).await;
        quay.pass_ms(3_000).await;
        let leader = quay.leader();
        quay.partition(&[leader], &Vec::from_iter((0..12).filter(|it| *it != leader)));
        quay.pass_ms(1_300).await;
        assert_ne!(quay.leader(), leader);
        quay.heal();
        quay.settle(&[]).await;
    });
}

#[test]
fn any_sequencer_can_wake_quay_and_it_then_rests_again() {
    simulate(12, LONG_TURN_MS, async |mut quay| {
        quay.launch().await;
        fall_quiet(&quay, 0).await;
        let (machine, since) = (another_than_the_leader(&quay), quay.now());
        quay.running[&machine].chain.wake();
        quay.pass_ms(1_000).await;
        assert!(!quay.record.blocks_since(since).is_empty());
        quay.pass_ms(8_000).await;
        assert!(quay.record.blocks_since(since).len() <= 5);
        quay.settle(&[]).await;
    });
}

#[test]
fn a_sequencer_that_restarts_or_was_cut_off_needs_not_wait_for_a_rest_to_end() {
    simulate(12, LONG_TURN_MS, async |mut quay| {
        quay.launch().await;
        fall_quiet(&quay, 0).await;
        let machine = another_than_the_leader(&quay);
        let disks = quay.kill([machine]).await;
        quay.restart(disks).await;
        quay.pass_ms(2_000).await;
        assert!(quay.running[&machine].setup.monitor.is_ready());

        quay.cut(&Vec::from_iter(0..12), &[machine]);
        time_a_transfer(&quay).await;
        quay.traffic.lock().doors.remove(&machine);
        quay.traffic.lock().is_paused = true;
        quay.pass_ms(12_000).await;
        quay.heal();
        quay.pass_ms(3_000).await;
        assert_eq!(quay.running[&machine].setup.replica.head().height().0, quay.record.height());
        quay.settle(&[]).await;
    });
}

/// Opens its turn, and then says that it has nothing to do, whatever waits.
struct Sleeper {
    honest: Arc<dyn Application>,
    sleep_until: Box<dyn Fn(std::time::SystemTime) -> BoxFuture<'static, ()> + Send + Sync>,
}

impl Application for Sleeper {
    fn propose(
        &self,
        stage: ViewStage,
        parent: Ancestry,
        opening: Opening,
    ) -> BoxFuture<'_, Option<Block>> {
        match opening.heartbeat {
            true => self.honest.propose(stage, parent, opening),
            false => (self.sleep_until)(opening.until).map(|()| None).boxed(),
        }
    }

    fn is_quiet(&self) -> bool {
        true
    }

    fn verify(&self, stage: ViewStage, ancestry: Ancestry) -> BoxFuture<'_, bool> {
        self.honest.verify(stage, ancestry)
    }
}

#[test]
fn a_leader_that_rests_while_requests_wait_loses_its_turn_as_a_censor_does() {
    simulate(12, LONG_TURN_MS, async |mut quay| {
        let clock = Arc::new(commonware_runtime::Supervisor::child(&quay.context, "sleeper"));
        let conduct: Conduct = Arc::new(move |node, _, _| {
            let clock = clock.clone();
            let sleep_until = Box::new(move |until| {
                commonware_runtime::Clock::sleep_until(&*clock, until).boxed()
            });
            Arc::new(Sleeper { honest: honest(node), sleep_until })
        });
        quay.conduct.insert(3, conduct);
        quay.launch().await;
        quay.traffic.lock().is_paused = true;
        while quay.leader() != 3 {
            quay.pass_ms(100).await;
        }
        quay.pass_ms(2_000).await;
        let took = time_a_transfer(&quay).await;
        assert!((1_000..2_000).contains(&took.as_millis()), "{took:?}");
        assert_ne!(quay.leader(), 3);
        quay.settle(&[]).await;
    });
}
