//! Production sequencers under load and faults, in commonware's seeded simulator.
//!
//! Only the links, the clock and the engine's disk are simulated. Every test ends with the same
//! audit of what was voted and confirmed: see [`record::Record`] and [`quay::SimulatedQuay::settle`].
//! `SIMULATION_SEED=n` runs the tests on another seed.

mod backfill;
mod censors;
mod cheats;
mod crashes;
mod disks;
mod facts;
mod frontier;
mod handovers;
mod last_block;
mod long_runs;
mod messages;
mod network;
mod overload;
mod pace;
mod quay;
mod record;
mod resting;
mod starved;
mod storm;
mod traffic;
mod turns;
