//! Deposits to customers' and invoices' addresses, from the mempool until the feed has them.
//!
//! All of this is a hint that both ledgers can give again, and none of it enters the feed. It uses only
//! the calls that a relay passes on to Keelchain. See `journal/getting-paid.md`.

mod following;
mod progress;
mod refunds;
mod searching;
mod store;

pub(crate) use following::Deposits;
pub(crate) use refunds::{RefundOrder, sign_refund};
pub(crate) use searching::Place;
