//! The append-only list of an account's credits and debits.
//!
//! It grows from one *checkpoint*, a balance under the sequencers' certificate, to the next. An indexer
//! lists the changes in between. They are added only if together they make up the difference to the
//! unit, and prove as many payments as Quay has counted.

mod balances;
mod checkpoint;
mod counts;
mod doubt;
mod entry;
mod listing;
mod naming;
mod numbers;
mod proving;
mod stored;

pub(crate) use checkpoint::Checkpoint;
pub(crate) use entry::Entry;
pub(crate) use proving::Span;
pub(crate) use stored::Feed;
