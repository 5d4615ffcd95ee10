//! Measures each stage of executing Quay's blocks at five times the peak, in one process.
//!
//!     cargo run --release -p replica --example crossing_cost -- [WALLETS]
//!
//! Deposits and withdrawals go through their whole lives, until their rows leave the state. No
//! request is signed. The traffic is seeded, so a change that leaves the rules alone
//! leaves the root that this prints.

#![allow(clippy::unwrap_used, reason = "a benchmark may stop at the first surprise")]

mod traffic;

use std::{collections::BTreeMap, time::Duration};

use cpu_time::ProcessTime;
use quay_proof::{Certificate, Run};
use quay_state::{Body, Execution, Genesis, SequencerIndex, codec};
use replica::{Built, Flush, Options, Replica};
use traffic::{QUAY_BLOCKS, Traffic};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The Keelchain blocks until finished crossings leave the state as fast as they come.
const WARM_UP_BLOCKS: u32 = 20;
const TIMED_BLOCKS: u32 = 9;

/// The CPU time of each stage, in one Keelchain block.
#[derive(Default)]
struct Stages(BTreeMap<&'static str, Duration>);

impl Stages {
    #[inline(never)]
    fn time<T>(&mut self, stage: &'static str, work: impl FnOnce() -> T) -> T {
        let (began, result) = (ProcessTime::now(), work());
        *self.0.entry(stage).or_default() += began.elapsed();
        result
    }
}

fn main() {
    let wallets = std::env::args().nth(1).map_or(4_000_000, |text| text.parse().unwrap());
    let (mut traffic, state) = Traffic::start(wallets);
    let folder = tempfile::tempdir().unwrap();
    let genesis = Genesis::new(state.rules().clone(), &state);
    let options = Options { flush: Flush::Lazily, checkpoint_bytes: 1 << 40, ..Options::default() };
    let replica = Replica::open(folder.path(), genesis, options).unwrap();
    let voters = [0, 1, 2].map(|seat| [seat; 32]);
    let (mut parent, mut light) = (replica.head().executed, state.to_light());
    let (mut state, mut timed, mut rows) = (state, Vec::new(), 0);
    for keelchain_block in 0..WARM_UP_BLOCKS + TIMED_BLOCKS {
        let mut stages = Stages::default();
        let block = traffic.mine();
        stages.time("1 reading a Keelchain block", || traffic.view.connect(&block));
        rows = 0;
        for _ in 0..QUAY_BLOCKS {
            let requests = traffic.requests(&state);
            let facts = stages.time("2 gathering facts", || traffic.view.news(&state).unwrap());
            let Body { facts, requests } =
                Body { facts: facts.map(|it| codec::encode(&it).into()), requests };
            let derive =
                |state| requests.iter().for_each(|it| quay_state::State::derive_ahead(state, it));
            stages.time("3 deriving ahead, on any thread", || derive(&state));
            derive(parent.state());

            let (time_ms, me) = (traffic.time_ms, SequencerIndex(0));
            let (facts_copy, requests_copy) = (facts.clone(), requests.clone());
            let build = || replica.build(&parent, time_ms, me, facts_copy, requests_copy).unwrap();
            let Built { block, executed, .. } = stages.time("8 all of 4 to 6, and hashing", build);
            parent = executed;
            let certificate = Certificate::sign(replica.network(), &block.digest(), 1, &voters);
            replica.confirm(vec![Run { blocks: vec![block], certificate }]).unwrap();

            let begin = || Execution::begin(&state, parent.header().slot(), facts.as_ref());
            let mut execution = stages.time("4 applying facts", begin).unwrap();
            let apply = || requests.iter().try_for_each(|request| execution.apply(request));
            stages.time("5 applying requests", apply).unwrap();
            let effects = stages.time("6 ending the block", || execution.finish());
            stages.time("7 freeing the parent", || state = effects.state);
            assert_eq!(effects.outcomes.iter().find(|(_, it)| !it.is_accepted()), None);
            rows += effects.writes.iter().len();
            stages.time("9 a light replica", || {
                light = light.after_entry(time_ms, effects.bridge_entry.as_ref()).unwrap();
            });
        }
        timed.extend((keelchain_block >= WARM_UP_BLOCKS).then_some(stages));
    }
    println!(
        "{} crossings ended, under root {}",
        state.archive().leaves,
        parent.header().state_root
    );
    println!("A Keelchain block writes {rows} rows. Its median CPU time, in ms:");
    for stage in timed[0].0.keys() {
        let mut times = Vec::from_iter(timed.iter().map(|it| it.0[stage]));
        times.sort();
        println!("{:8.1}  {stage}", times[times.len() / 2].as_secs_f64() * 1e3);
    }
}
