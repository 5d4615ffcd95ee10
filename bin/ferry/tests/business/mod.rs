//! `ferry wallet serve`, `pay-batch`, `statement`, `reserves` and `verify`, against real processes.

mod addresses;
mod batches;
mod customers;
mod documents;
mod faults;
mod feed;
mod firm;
mod health;
mod liar;
mod names;
mod payouts;
mod restores;
mod version_1;
