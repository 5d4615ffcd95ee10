//! The bridge's routes, over a Quay that is played by hand against a Keelchain in memory.
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic too")]

mod archive;
mod budgets;
mod changes;
mod crowds;
mod databases;
mod dropped;
mod followers;
mod forecasts;
mod heads;
mod history;
mod indexers;
mod invariants;
mod light;
mod news;
mod operators;
mod packs;
mod pages;
mod proxies;
mod room;
mod served;
mod shed;
mod stored;
mod stories;
mod vectors;
mod waits;
mod wholeness;
