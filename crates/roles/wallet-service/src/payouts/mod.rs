//! Paying each idempotency key once.
//!
//! A payout is given a nonce in the transaction that records its key. The terms of its request are on
//! disk before it is signed, and get a new expiry only once Quay proves that the old ones were never
//! executed. Each step is taken from the stored row, under the database's lock, so a crash or a second
//! process can only send the same request again.

mod journal;
mod order;
mod outlook;
mod record;
mod sender;
mod tracking;

pub(crate) use journal::{Conflict, Journal};
pub(crate) use order::{Order, canonical_key, check_name};
pub(crate) use outlook::Outlook;
pub(crate) use record::{Origin, Payout, PayoutState};
pub(crate) use sender::Sender;
pub(crate) use tracking::track;
