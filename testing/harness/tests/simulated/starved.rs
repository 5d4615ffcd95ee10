//! Machines that are short of CPU. In the simulator, work otherwise takes no time.

use std::fmt::Display;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use commonware_runtime::deterministic::Context;
use commonware_runtime::signal::Signal;
use commonware_runtime::{Clock, Error, Handle, Name, Spawner, Supervisor};
use consensus::Application;
use sequencer::{Blind, Sequencer};

use crate::simulated::cheats::first_long_leaders;
use crate::simulated::quay::{LONG_TURN_MS, simulate};

/// The sequencer's name for the task that executes a block.
const EXECUTION: &str = "execution";
const SHORTAGE_AT: Duration = Duration::from_secs(8);

/// The simulator, on which each execution of a block takes a set time.
struct Starved {
    inner: Context,
    execution: Arc<dyn Fn() -> Duration + Send + Sync>,
    is_executing: bool,
}

/// An honest proposer whose blocks take `execution` each to make or to judge.
pub fn starved(
    sequencer: &Sequencer<Context>,
    context: &Context,
    execution: impl Fn() -> Duration + Send + Sync + 'static,
) -> Arc<dyn Application> {
    let (inner, execution) = (context.child("starved"), Arc::new(execution));
    let context = Starved { inner, execution, is_executing: false };
    sequencer.proposer_on(context, Arc::new(Blind::default()))
}

impl Supervisor for Starved {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        let is_executing = self.is_executing || label == EXECUTION;
        Self { inner: self.inner.child(label), execution: self.execution.clone(), is_executing }
    }

    fn with_attribute(self, key: &'static str, value: impl Display) -> Self {
        Self { inner: self.inner.with_attribute(key, value), ..self }
    }
}

impl Spawner for Starved {
    fn shared(self, blocking: bool) -> Self {
        Self { inner: self.inner.shared(blocking), ..self }
    }

    fn dedicated(self) -> Self {
        Self { inner: self.inner.dedicated(), ..self }
    }

    fn spawn<F, Fut, R>(self, task: F) -> Handle<R>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = R> + Send + 'static,
        R: Send + 'static,
    {
        let Self { inner, execution, is_executing } = self;
        inner.spawn(async move |inner| {
            if is_executing {
                inner.sleep(execution()).await;
            }
            task(Self { inner, execution, is_executing }).await
        })
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.inner.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.inner.stopped()
    }
}

impl Clock for Starved {
    fn current(&self) -> SystemTime {
        self.inner.current()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.inner.sleep(duration)
    }

    fn sleep_until(&self, until: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.inner.sleep_until(until)
    }
}

impl governor::clock::Clock for Starved {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl governor::clock::ReasonablyRealtime for Starved {}

/// Far apart, three sequencers are lost, and then the rest run short of CPU: a block takes `usual_ms` to
/// execute, and `slowest_ms` at one voter. Returns how many turns end in the next 15 s of a turn of 30.
fn turns_lost_by_a_bare_quorum(usual_ms: u64, slowest_ms: u64) -> usize {
    simulate(12, LONG_TURN_MS, async move |mut quay| {
        let order = first_long_leaders::<12>(&quay);
        let (context, shortage) = (Arc::new(quay.context.child("cpu")), quay.now() + SHORTAGE_AT);
        for machine in order {
            let (context, took_ms) =
                (context.clone(), if machine == order[8] { slowest_ms } else { usual_ms });
            let conduct = move |node: &Sequencer<Context>, _: &_, _| {
                let clock = context.clone();
                let took_ms = move || if clock.current() < shortage { 0 } else { took_ms };
                starved(node, &context, move || Duration::from_millis(took_ms()))
            };
            quay.conduct.insert(machine, Arc::new(conduct));
        }
        quay.network.wires.lock().delay = Duration::from_millis(40);
        quay.launch().await;
        quay.kill(order[9..].iter().copied()).await;
        quay.traffic.lock().waiting.clear();
        assert!(quay.now() < shortage && quay.leader() == order[0]);
        quay.context.sleep_until(shortage).await;
        let height = quay.record.height();
        quay.pass_ms(15_000).await;
        let blocks = quay.record.height() - height;
        assert!(blocks <= 15_000 / slowest_ms + 10, "no voter was slow");
        let lost = order.iter().position(|machine| *machine == quay.leader()).unwrap();
        println!("{lost} turns were lost, and {blocks} blocks confirmed");
        quay.settle(&[]).await;
        lost
    })
}

#[test]
fn a_bare_quorum_that_is_short_of_cpu_ends_no_honest_turn() {
    assert_eq!(turns_lost_by_a_bare_quorum(500, 1_500), 0);
}
