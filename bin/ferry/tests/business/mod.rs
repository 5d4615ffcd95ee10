//! `ferry wallet serve`, `pay-batch`, `statement`, `reserves` and `verify`, against real processes.

mod batches;
mod documents;
mod feed;
mod firm;
mod liar;
mod payouts;
