//! `ferry wallet serve`, `pay-batch`, `statement`, `reserves` and `verify`, against real processes.

mod addresses;
mod batches;
mod conditional;
mod customers;
mod documents;
mod faults;
mod feed;
mod firm;
mod health;
mod holding;
mod invoice_faults;
mod invoices;
mod liar;
mod names;
mod payouts;
mod restores;
mod under_way;
mod version_1;
