//! What each block did, kept for good.
//!
//! The history is a log that is only added to. A block's [`Entry`]s follow from that block and the
//! state before it alone, so every indexer writes the same ones at the same [`Position`]s, in whatever
//! order it gets the blocks. A crossing has an entry for each step, a reorg's included, and a reader
//! folds them into one [`Item`].

mod adjustments;
mod carried;
mod cells;
mod challenges;
mod changes;
mod continuity;
mod conversion;
mod cursor;
mod damage;
mod entry;
mod events;
mod feed;
mod item;
mod lists;
mod locks;
mod movements;
mod packing;
mod packs;
mod proof_packs;
mod proofs;
mod records;
mod stats;
mod store;
mod terms;

pub use cells::as_cell;
pub use changes::{Batch, Executed};
pub use continuity::Landmark;
pub use cursor::Cursor;
pub use damage::Origin;
pub use entry::{Coverage, Entry, Gap, Position, date_of};
pub use events::AccountEvent;
pub use feed::{Next, Portion};
pub use item::{Item, Step, Timeout};
pub use lists::{Order, Page, Paging};
pub use movements::Cause;
pub use packing::Packing;
pub use proofs::{CertifiedOutcomes, RunHeaders};
pub use records::*;
pub use stats::{Bucket, Period};
pub(crate) use store::note_gap_to;
pub use terms::Term;
