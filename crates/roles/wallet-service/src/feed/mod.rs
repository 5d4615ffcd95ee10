//! The append-only list of an account's credits and debits.
//!
//! It grows from one *checkpoint*, a balance under the sequencers' certificate, to the next. An indexer
//! lists the changes in between. They are added only if each payment has a proof, and together they
//! make up the difference to the unit.

mod balances;
mod checkpoint;
mod entry;
mod proving;
mod stored;

pub(crate) use checkpoint::Checkpoint;
pub(crate) use entry::{Entry, terms_id};
pub(crate) use proving::Span;
pub(crate) use stored::Feed;
