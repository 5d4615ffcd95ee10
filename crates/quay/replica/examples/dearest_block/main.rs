//! Searches for the block that takes longest to execute.
//!
//!     cargo run --release -p replica --example dearest_block -- SCALE TRIES [SEED]
//!
//! At a `SCALE` of 1 the state has the brief's size. The search tries each way to fill Keelchain's
//! blocks and Quay's, and then `TRIES` mutations of the dearest mix so far. Times are CPU time, summed
//! over threads. It fails if a block takes over a second.

#![allow(clippy::unwrap_used, reason = "a benchmark may stop at the first surprise")]

mod attack;
mod backlog;
mod requests;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cpu_time::ProcessTime;
use quay_state::bridge::View;
use quay_state::{Body, Execution, Genesis, QuayHeight, SequencerIndex, Slot, State, codec};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use replica::{Flush, Options, Replica};
use testkit::world::World;

use crate::attack::{Attack, FILLINGS};
use crate::requests::KINDS;

const LIMIT: Duration = Duration::from_secs(1);
/// What the search adds for hashing a row into the trie. The winner is timed with the real trie.
const ROW_TIME: Duration = Duration::from_micros(3);
/// A task that isn't done after this many of Quay's blocks has shown what it costs.
const BLOCKS_FOR_TASKS: usize = 2;

/// The dearest of Quay's blocks that an attack led to.
struct Found {
    attack: Attack,
    parent: State,
    body: Body,
    time: Duration,
    rows: usize,
    /// The longest that any block's facts took to work out.
    gathering: Duration,
}

fn main() -> Result<()> {
    let argument = |position| std::env::args().nth(position).context("see the top of main.rs");
    let (scale, tries): (usize, usize) = (argument(1)?.parse()?, argument(2)?.parse()?);
    let mut random = StdRng::seed_from_u64(argument(3).map_or(Ok(1), |it| it.parse())?);
    let world = backlog::world(scale);
    println!("{} rows, {} lots", world.state.entries().count(), world.state.lots.len());

    let (mut dearest, mut gathering) = (None::<Found>, Duration::ZERO);
    let pure = FILLINGS.len().max(KINDS.len());
    for nth in 0..pure + tries {
        let attack = match &dearest {
            Some(found) if nth >= pure => found.attack.mutated(&mut random),
            _ => Attack::pure(nth, random.random()),
        };
        let found = play(&world, attack);
        println!(
            "{:4.0?} to execute, {:4.0?} to gather: {}",
            found.time, found.gathering, found.attack
        );
        gathering = gathering.max(found.gathering);
        dearest = dearest.into_iter().chain([found]).max_by_key(Found::estimate);
    }
    let dearest = dearest.unwrap();
    let (Found { attack, time, rows, .. }, whole) =
        (&dearest, time_in_a_replica(&world, &dearest)?);
    println!("dearest: {attack}");
    println!("{time:.0?} in the ledger, for {rows} rows; {whole:.0?} with the trie");
    println!("the slowest facts took {gathering:.0?} to work out");
    ensure!(whole.max(gathering) <= LIMIT, "a block takes over {LIMIT:?}");
    Ok(())
}

impl Found {
    fn estimate(&self) -> Duration {
        self.time + ROW_TIME * self.rows as u32
    }
}

/// Lets the attack's Keelchain blocks be mined and buried. Requests are added to a copy of each of
/// Quay's blocks, so that they don't change what the next one has to do.
fn play(world: &World, attack: Attack) -> Found {
    let (mut state, mut view) = (world.state.clone(), world.view.clone());
    let (mut dearest, mut gathering) = (None::<Found>, Duration::ZERO);
    for step in 0..attack.steps(&state) {
        attack.mine(step, world, &mut state, &mut view);
        for _ in 0..BLOCKS_FOR_TASKS {
            let (facts, time) = timed(|| news(&view, &state));
            gathering = gathering.max(time);
            let Some(facts) = facts else { break };
            let mut found = fill(world, &attack, &state, facts.clone());
            let body = Body { facts: Some(facts), requests: Vec::new() };
            let next = Execution::run(&state, slot(world), &body).unwrap().state;
            found.parent = std::mem::replace(&mut state, next);
            dearest = dearest.into_iter().chain([found]).max_by_key(Found::estimate);
        }
    }
    Found { gathering, ..dearest.unwrap() }
}

/// A block of these facts, and of as many of the attack's requests as a cheating leader may add.
fn fill(world: &World, attack: &Attack, parent: &State, facts: quay_state::Blob) -> Found {
    let mut requests = requests::mix(world, parent, &attack.requests);
    let (effects, time) = timed(|| {
        let mut execution = Execution::begin(parent, slot(world), Some(&facts)).unwrap();
        requests.retain(|request| execution.apply(request).is_ok());
        execution.finish()
    });
    let (body, rows) = (Body { facts: Some(facts), requests }, effects.writes.iter().len());
    let (attack, parent, gathering) = (attack.clone(), parent.clone(), Duration::ZERO);
    Found { attack, parent, body, time, rows, gathering }
}

fn time_in_a_replica(world: &World, Found { parent, body, .. }: &Found) -> Result<Duration> {
    let (folder, genesis) = (tempfile::tempdir()?, Genesis::new(parent.rules().clone(), parent));
    let options = Options { flush: Flush::Lazily, ..Options::default() };
    let replica = Replica::open(folder.path(), &genesis, options)?;
    let (Slot { time_ms, proposer, .. }, Body { facts, requests }) = (slot(world), body.clone());
    let head = replica.head().executed;
    // The genesis' own trie may not be hashed yet.
    replica.build(&head, time_ms, proposer, None, [])?;
    let (built, time) = timed(|| replica.build(&head, time_ms, proposer, facts, requests));
    ensure!(built?.block.body == *body, "the replica made another block");
    Ok(time)
}

fn news(view: &View, state: &State) -> Option<quay_state::Blob> {
    view.news(state).unwrap().map(|facts| codec::encode(&facts).into())
}

fn slot(world: &World) -> Slot {
    Slot::new(QuayHeight(1), world.time_ms, SequencerIndex(0))
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let began = ProcessTime::now();
    (work(), began.elapsed())
}
