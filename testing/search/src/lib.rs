//! A search for bugs by an adversary that controls the order of Keelchain's blocks. It keeps all
//! that was ever signed or sealed, and mines any of it, in any order, up to five blocks back. Two
//! real operators and a real watcher play against it. A seed replays a game exactly.
//! `docs/internals/testing.md` has the commands.
//!
//! | module | has |
//! | --- | --- |
//! | `rules`, `opening` | what the adversary may do in one game, and where that starts |
//! | `game` | the order of a game. Start here |
//! | `requests`, `harvest`, `hoard`, `mining` | what the cheats ask of Quay, sign, keep and mine |
//! | `honest` | what everyone else does between two blocks |
//! | `fork` | two Quays on one Keelchain |
//! | `books` | what must hold |
#![allow(clippy::unwrap_used, reason = "a panic ends a game, and is reported as its fault")]

mod books;
mod fork;
mod game;
mod harvest;
mod hoard;
mod honest;
mod mining;
mod opening;
mod play;
mod requests;
mod rules;

use std::ops::Range;

pub use books::Fault;
use rayon::prelude::*;
pub use rules::{
    FIRST_GROWTH_GAME, FIRST_PART_GAME, FIRST_REDEEM_GAME, FIRST_RESCUE_GAME, Miners, Rules,
};
use simulation::Coverage;

/// Plays one game to its end, or to its first fault. A panic in any role's code is one too.
pub fn play(seed: u64) -> Result<Coverage, Fault> {
    let rules = Rules::draw(seed);
    tracing::info!("{rules:?}");
    simulation::catching_panics(|| game::Game::new(seed, rules).play())
        .unwrap_or_else(|panic| Err(Fault::Panic(panic)))
}

/// Plays these games on rayon's threads, and prints each fault. Returns how many there were, and
/// what the other games went through.
pub fn play_all(seeds: Range<u64>) -> (u64, Coverage) {
    let count = seeds.end.saturating_sub(seeds.start);
    let play = |seed| play(seed).inspect_err(|fault| println!("game {seed}: {fault}")).ok();
    let passed: Vec<_> = seeds.into_par_iter().filter_map(play).collect();
    (count - passed.len() as u64, passed.into_iter().sum())
}
