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
            let (Trick { taken, padding, delay }, began) = (self.trick, self.clock.current());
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
    simulate(12, LONG_TURN_MS, async move |mut quay| {
        let clock = Arc::new(quay.context.child("cheats"));
        let conduct: Conduct = Arc::new(move |node, setup, _| {
            let (replica, clock) = (setup.replica.clone(), clock.clone());
            Arc::new(Trickler { honest: honest(node), replica, clock, trick })
        });
        let [_, cheats @ .., next] = first_long_leaders::<5>(&quay);
        quay.conduct.extend(cheats.map(|cheat| (cheat, conduct.clone())));
        quay.network.wires.lock().delay = Duration::from_millis(delay_ms);
        quay.traffic.lock().never_resends = true;
        let began = quay.now();
        quay.launch().await;
        quay.settle(&[]).await;
        quay.context.sleep_until(began + Duration::from_millis(LONG_TURN_MS - 2_000)).await;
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

/// Round trips take 80 to 240 ms.
#[test]
fn far_apart_they_delay_it_by_a_few_seconds_more() {
    assert!(wait_behind(Trick::default(), 40) < Duration::from_secs(8));
}
