//! The client's own failover, on a paused clock, against a Quay whose CPU is counted.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quay_state::{AccountId, Amount, Network, NetworkId};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::error::Failure;
use crate::hedging::Awaited;
use crate::wire::Problem;
use crate::{Client, Error};

const SEQUENCERS: usize = 12;
const OPERATORS: usize = 40;
const TICK: Duration = Duration::from_millis(100);
/// Quay has the CPU for 10 requests in a tick, if each is sent once.
const WORK_A_TICK: i64 = 100;
const WORK_TO_TAKE: i64 = 2;
const WORK_TO_CONFIRM: i64 = 8;

fn client() -> Client {
    fastrand::seed(1);
    let (id, sequencers) = (NetworkId([0; 32]), vec![AccountId([0; 32]); SEQUENCERS]);
    let network = Network { id, sequencers, turn_ms: 100, fee: Amount::ZERO, devnet: true };
    Client::preferring_first(network, ["http://never.called"; SEQUENCERS + OPERATORS]).unwrap()
}

/// Every call costs work as it comes in. What is left confirms requests, oldest first.
#[derive(Default)]
struct Quay {
    work_left: i64,
    waiting: VecDeque<watch::Sender<bool>>,
    calls_to_operators: usize,
    confirmed: usize,
}

impl Quay {
    fn tick(&mut self) {
        self.work_left = self.work_left.min(WORK_TO_CONFIRM) + WORK_A_TICK;
        while self.work_left >= WORK_TO_CONFIRM
            && let Some(oldest) = self.waiting.pop_front()
        {
            self.work_left -= WORK_TO_CONFIRM;
            self.confirmed += 1;
            oldest.send_replace(true);
        }
    }
}

async fn insist(client: Client, quay: Arc<Mutex<Quay>>) {
    let (confirmation, is_confirmed) = watch::channel(false);
    quay.lock().waiting.push_back(confirmation);
    let attempt = |node| {
        let (mut quay, mut is_confirmed) = (quay.lock(), is_confirmed.clone());
        quay.work_left -= WORK_TO_TAKE;
        quay.calls_to_operators += usize::from(node >= SEQUENCERS);
        async move {
            is_confirmed.wait_for(|it| *it).await.unwrap();
            Ok(())
        }
    };
    while client.core.race_to_submit(&|_| false, attempt).await.is_err() {}
}

#[tokio::test(start_paused = true)]
async fn a_quay_that_is_a_tenth_short_of_cpu_keeps_nine_tenths_of_its_pace() {
    let (client, quay) = (client(), Arc::new(Mutex::new(Quay::default())));
    let ticks = 600;
    for _ in 0..ticks {
        (0..11).for_each(|_| drop(tokio::spawn(insist(client.clone(), quay.clone()))));
        sleep(TICK).await;
        quay.lock().tick();
    }
    let Quay { confirmed, calls_to_operators, .. } = *quay.lock();
    assert!(confirmed >= 9 * ticks, "{confirmed} of a possible {}", 10 * ticks);
    assert_eq!(calls_to_operators, 0);
}

#[tokio::test(start_paused = true)]
async fn when_every_sequencer_is_slow_new_calls_still_go_to_sequencers() {
    let client = client();
    (0..SEQUENCERS).for_each(|node| client.core.nodes.was_slow(node));
    assert!(
        client
            .core
            .nodes
            .pick(crate::nodes::Choice::Any, |_| true)
            .is_some_and(|node| node < SEQUENCERS)
    );
}

#[tokio::test(start_paused = true)]
async fn a_silent_node_is_left_as_soon_as_ever_once_a_stall_is_past() {
    let client = client();
    let stalled = |_| async {
        sleep(Duration::from_secs(5)).await;
        Ok(())
    };
    for _ in 0..20 {
        _ = client.core.race_to_submit(&|_| false, stalled).await.unwrap();
    }
    sleep(Duration::from_secs(10)).await;

    let (began, first) = (Instant::now(), std::sync::OnceLock::new());
    let all_but_the_first = |node| {
        let is_silent = *first.get_or_init(|| node) == node;
        async move { if is_silent { std::future::pending().await } else { Ok(()) } }
    };
    _ = client.core.race_to_submit(&|_| false, all_but_the_first).await.unwrap();
    assert_eq!(began.elapsed(), client.core.options.submit_patience);
}

#[tokio::test(start_paused = true)]
async fn three_silent_nodes_hold_a_request_for_under_half_of_the_timeout_however_slow_quay_is() {
    let client = client();
    (0..20).for_each(|_| client.core.submissions.note(Duration::from_secs(10)));
    let (began, asked) = (Instant::now(), std::cell::Cell::new(0));
    // The first two honest nodes are overloaded.
    let attempt = |_| {
        let nth = asked.replace(asked.get() + 1);
        async move {
            match nth {
                0..3 => std::future::pending().await,
                3..5 => Err(Failure::Overloaded),
                _ => Ok(()),
            }
        }
    };
    _ = client.core.race_to_submit(&|_| false, attempt).await.unwrap();
    assert!(began.elapsed() < client.core.options.timeout / 2, "{:?}", began.elapsed());
}

/// Sends a batch every 10 ms for 3 s, through `attempt`. Returns the calls made, and the longest wait.
async fn stream_of_batches<F: Future<Output = ()>>(
    is_silent: fn(usize) -> bool,
    attempt: impl Fn(usize) -> F,
) -> (usize, Duration) {
    let (client, calls) = (client(), std::cell::Cell::new(0));
    let (core, calls, attempt) = (&client.core, &calls, &attempt);
    let batch = async |nth| {
        sleep(Duration::from_millis(10) * nth).await;
        let began = Instant::now();
        let attempt = |node| async move {
            calls.set(calls.get() + 1);
            if !is_silent(node) {
                core.hedging.note(Awaited::Acknowledgement, Instant::now());
            }
            attempt(node).await;
            Ok(())
        };
        _ = core.race_to_submit(&is_silent, attempt).await.unwrap();
        began.elapsed()
    };
    let waits = futures::future::join_all((0..300).map(batch)).await;
    (calls.get(), waits.into_iter().max().unwrap())
}

#[tokio::test(start_paused = true)]
async fn in_a_stall_only_one_batch_tries_further_nodes() {
    let until = Instant::now() + Duration::from_secs(5);
    let (calls, _) = stream_of_batches(|_| false, |_| tokio::time::sleep_until(until)).await;
    assert!(calls <= 300 + 4, "300 batches took {calls} calls");
}

#[tokio::test(start_paused = true)]
async fn three_nodes_that_vanish_cost_a_batch_about_a_second_however_slow_quay_is() {
    const CONFIRMATION: Duration = Duration::from_secs(2);
    let attempt = |node| sleep(if node < 3 { Duration::from_secs(100) } else { CONFIRMATION });
    let (_, longest) = stream_of_batches(|node| node < 3, attempt).await;
    assert!(longest < CONFIRMATION + Duration::from_millis(1_200), "{longest:?}");
}

#[tokio::test(start_paused = true)]
async fn batches_that_three_nodes_acknowledge_and_sit_on_need_not_wait_for_the_scout() {
    let attempt = |node| sleep(Duration::from_millis(if node < 3 { 100_000 } else { 200 }));
    let (_, longest) = stream_of_batches(|_| false, attempt).await;
    assert!(longest < Duration::from_secs(4), "{longest:?}");
}

#[tokio::test(start_paused = true)]
async fn a_node_that_refuses_a_read_gets_a_rest_and_three_cannot_refuse_it_for_the_others() {
    let (client, calls) = (client(), std::cell::Cell::new(0));
    let read = async |overloaded: usize| {
        let attempt = |node| {
            calls.set(calls.get() + 1);
            let refusal = Err(Failure::Refused(Problem::overloaded()));
            std::future::ready(if node < overloaded { refusal } else { Ok(()) })
        };
        client.core.race_to_read(attempt).await
    };
    for _ in 0..1000 {
        assert!(matches!(read(SEQUENCERS).await, Err(Error::Refused(_))));
    }
    assert_eq!(calls.get(), SEQUENCERS);
    sleep(Duration::from_secs(1)).await;
    for _ in 0..1000 {
        read(3).await.unwrap();
    }
}
