//! `ferry wallet serve`, `pay-batch`, `statement`, `reserves` and `verify`, against real processes.

mod addresses;
mod batches;
mod documents;
mod faults;
mod feed;
mod firm;
mod liar;
mod payouts;
mod restores;
mod version_1;
