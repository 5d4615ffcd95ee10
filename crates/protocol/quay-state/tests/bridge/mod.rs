//! The bridge's rules, played by hand against a Keelchain in memory with real transactions.
//! After every Quay block, [`testkit::world::World`] checks that the vault covers all that Quay owes.

mod advances;
mod archive;
mod attacks;
mod batons;
mod budgets;
mod bursts;
mod claims;
mod committee;
mod coordinators;
mod credit;
mod deep_reorg;
mod deposits;
mod ejections;
mod escape_outputs;
mod facts;
mod forks;
mod invariants;
mod known;
mod migrations;
mod old_addresses;
mod overload;
mod redeems;
mod rescued_lots;
mod seats;
mod splits;
mod spoilt_plans;
mod stocks;
mod swamped;
mod takes;
mod traffic;
mod turnover;
mod upgrades;
mod vault;
mod withdrawals;
