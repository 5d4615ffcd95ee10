//! The operator's decisions, against the real state machine and the real mempool in one thread.

mod backlog;
mod claims;
mod coin_maintenance;
mod credit;
mod decoys;
mod deep_reorgs;
mod going_on;
mod guarding;
mod large_vaults;
mod lulls;
mod migrations;
mod new_lanes;
mod partial;
mod payouts;
mod pieces;
mod redeems;
mod rescued_lots;
mod rotations;
mod second_graphs;
mod snapshots;
mod splits;
mod stake_outputs;
mod takes;
mod trust;
mod unsweeps;
