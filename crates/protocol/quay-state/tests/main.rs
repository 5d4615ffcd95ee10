//! The tests of Quay's state machine.
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic too")]

mod account_addresses;
mod any_order;
mod blind_pace;
mod bridge;
mod drained_baton;
mod empty_accounts;
mod expiry;
mod forgotten_refund;
mod gappy_accounts;
mod invoices;
mod ledger;
mod locks;
mod paying_many;
mod payment_keys;
mod pins;
mod policies;
mod rules;
mod slow_migration_search;
