//! Three leaders in a row that keep requests waiting, in turns of 30 seconds.

use std::sync::Arc;
use std::time::Duration;

use commonware_runtime::deterministic::Context;
use commonware_runtime::{Clock, Supervisor};
use consensus::{Ancestry, Application, Block, Opening, ViewStage};
use futures::FutureExt;
use futures::future::BoxFuture;
use quay_state::{Action, Amount, Nonce};
use replica::Replica;
use sequencer::blocks;

use crate::simulated::cheats::first_long_leaders;
use crate::simulated::quay::{Conduct, LONG_TURN_MS, SimulatedQuay, honest, simulate};
use crate::simulated::starved::starved;
use crate::simulated::traffic::{expiry, wallets};

/// How a leader keeps requests waiting.
#[derive(Clone, Copy, Default)]
struct Trick {
    /// How many of the oldest requests each block takes.
    taken: usize,
    /// How many transfers of its own it adds.
    padding: u64,
    /// How long it sits on each block.
    delay: Duration,
    /// How long it takes over each block's execution, and says that it does.
    execution: Duration,
}

/// Where the transfers come in.
#[derive(Clone, Copy, PartialEq)]
enum Doors {
    All,
    /// One honest sequencer's, so that no other has cause of its own to complain.
    One,
    /// The same, at 1,400 transfers a second.
    OneBusy,
}

struct Trickler {
    honest: Arc<dyn Application>,
    replica: Replica,
    clock: Arc<Context>,
    trick: Trick,
}

impl Application for Trickler {
    fn propose(
        &self,
        stage: ViewStage,
        parent: Ancestry,
        opening: Opening,
    ) -> BoxFuture<'_, Option<Block>> {
        async move {
            let (Trick { taken, padding, delay, .. }, began) = (self.trick, self.clock.current());
            let block = blocks::decode(&self.honest.propose(stage, parent, opening).await?);
            let (header, network) = (block.header, self.replica.network());
            let wallet = wallets().next().unwrap();
            let pad = |nth| {
                let slot = (Nonce((1 << 40) + header.height.0 * padding + nth), expiry());
                wallet.sign_until(
                    network.id,
                    slot,
                    network.fee,
                    Action::transfer(wallet.id(), Amount::ZERO),
                )
            };
            let requests = block.body.requests.into_iter().take(taken).chain((0..padding).map(pad));
            let parent = self.replica.executed(&header.parent)?;
            let built =
                self.replica.build(&parent, header.time_ms, header.proposer, None, requests);
            self.clock.sleep_until(began + delay).await;
            Some(blocks::encode(&built.unwrap().block))
        }
        .boxed()
    }

    fn verify(&self, stage: ViewStage, ancestry: Ancestry) -> BoxFuture<'_, bool> {
        self.honest.verify(stage, ancestry)
    }
}

/// The longest that a transfer waits in the next `seconds`. No client sends one twice.
async fn longest_wait(quay: &SimulatedQuay, seconds: u64) -> Duration {
    let mut longest = Duration::ZERO;
    for _ in 0..seconds * 20 {
        quay.pass_ms(50).await;
        let oldest = quay.traffic.lock().waiting.iter().map(|(_, sent)| *sent).min();
        longest = longest.max(quay.now().duration_since(oldest.unwrap_or(quay.now())).unwrap());
    }
    longest
}

/// The longest wait while the second, third and fourth leaders play `trick`, with messages that take
/// from one to three times `delay_ms`.
fn wait_behind(trick: Trick, delay_ms: u64) -> Duration {
    wait_at(Doors::All, trick, delay_ms)
}

fn wait_at(doors: Doors, trick: Trick, delay_ms: u64) -> Duration {
    simulate(12, LONG_TURN_MS, async move |mut quay| {
        let clock = Arc::new(quay.context.child("cheats"));
        let conduct: Conduct = Arc::new(move |node, setup, _| {
            let (replica, clock) = (setup.replica.clone(), clock.clone());
            let honest = match trick.execution {
                Duration::ZERO => honest(node),
                execution => starved(node, &clock, move || execution),
            };
            Arc::new(Trickler { honest, replica, clock, trick })
        });
        let [_, cheats @ .., next, door] = first_long_leaders::<6>(&quay);
        quay.conduct.extend(cheats.map(|cheat| (cheat, conduct.clone())));
        quay.network.wires.lock().delay = Duration::from_millis(delay_ms);
        quay.traffic.lock().never_resends = true;
        let began = quay.now();
        quay.launch().await;
        quay.settle(&[]).await;
        quay.context.sleep_until(began + Duration::from_millis(LONG_TURN_MS - 2_000)).await;
        quay.traffic.lock().only_door = (doors != Doors::All).then_some(door);
        quay.traffic.lock().is_busy = doors == Doors::OneBusy;
        quay.traffic.lock().is_paused = false;
        let (since, longest) = (quay.now(), longest_wait(&quay, 12).await);
        println!("the longest wait was {longest:?}");

        let blocks = quay.record.blocks_since(since);
        let has_led = |cheat| blocks.iter().any(|it| usize::from(it.header.proposer.0) == cheat);
        assert!(
            cheats.into_iter().all(has_led) && longest > Duration::from_secs(2),
            "nothing was censored"
        );
        assert_eq!(quay.leader(), next, "the honest leader that follows keeps its turn");
        quay.settle(&[]).await;
        longest
    })
}

#[test]
fn three_censors_delay_a_transfer_by_under_five_seconds() {
    assert!(wait_behind(Trick::default(), 1) < Duration::from_secs(5));
}

#[test]
fn so_do_three_that_take_a_trickle_and_pad_their_blocks() {
    let trick = Trick { taken: 1, padding: 256, ..Trick::default() };
    assert!(wait_behind(trick, 1) < Duration::from_secs(5));
}

#[test]
fn and_three_that_sit_on_each_block_until_just_before_its_timeout() {
    let trick = Trick { delay: Duration::from_millis(1_150), ..Trick::default() };
    assert!(wait_behind(trick, 1) < Duration::from_secs(5));
}

#[test]
fn and_three_that_say_that_blocks_take_them_a_second_to_execute() {
    let trick = Trick { execution: Duration::from_secs(1), ..Trick::default() };
    assert!(wait_behind(trick, 1) < Duration::from_secs(5));
}

#[test]
fn and_three_that_censor_what_only_one_sequencer_was_given() {
    assert!(wait_at(Doors::One, Trick::default(), 1) < Duration::from_secs(5));
}

#[test]
fn and_three_that_sit_on_each_block_as_well() {
    let trick = Trick { delay: Duration::from_millis(1_150), ..Trick::default() };
    assert!(wait_at(Doors::One, trick, 1) < Duration::from_secs(5));
}

/// Their blocks take the oldest requests, which are the ones that other sequencers copy first.
#[test]
fn and_three_that_take_a_third_of_what_one_busy_sequencer_is_given() {
    let trick = Trick { taken: 24, ..Trick::default() };
    assert!(wait_at(Doors::OneBusy, trick, 1) < Duration::from_secs(5));
}

/// The cheats stream to every voter but the leader, and complain of it.
#[test]
fn three_that_hide_requests_from_an_honest_leader_end_no_turn() {
    simulate(12, LONG_TURN_MS, async |mut quay| {
        let [leader, _, cheats @ ..] = first_long_leaders::<5>(&quay);
        quay.traffic.lock().never_resends = true;
        quay.launch().await;
        quay.cut(&cheats, &[leader]);
        let longest = longest_wait(&quay, 10).await;
        println!("the longest wait was {longest:?}");
        assert_eq!(quay.leader(), leader, "an honest turn was cut short");
        assert!(longest > Duration::from_millis(500), "nothing was hidden");
        assert!(longest < Duration::from_secs(2), "what was hidden is not taken");
        quay.settle(&[]).await;
    });
}

/// Round trips take 80 to 240 ms.
#[test]
fn far_apart_they_delay_it_by_a_few_seconds_more() {
    assert!(wait_behind(Trick::default(), 40) < Duration::from_secs(8));
}
