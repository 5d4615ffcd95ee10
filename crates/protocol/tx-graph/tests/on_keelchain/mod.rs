//! The graph on a running Keelchain, reached over its JSON-RPC, at 40 operators and 12 sequencers.
#![cfg(test)]

mod attacks;
mod fees;
mod heist;
mod paths;
mod prompt_takes;
mod stage;
mod takes;
