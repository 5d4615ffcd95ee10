//! What an indexer keeps, in SQLite or PostgreSQL. Nothing in the bridge depends on it.
//!
//! - The archive of finished crossings. Every leaf is checked against Quay's peaks before it is stored
//!   and again before it is served, so an index can lack a crossing but not misstate one.
//! - The [`history`] of what each block did, with times. Its transfers have proofs, and the rest checksums.
//! - A copy of Quay as of its newest block, from which it goes on whatever becomes of its replica.
//!
//! An operator keeps only the archive, in a [`LeafStore`].
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod checkpointing;
mod checksum;
mod copy;
mod counters;
mod database;
pub mod history;
mod leaf_store;
mod reading;
pub mod schema;
mod scrubbing;
mod writing;

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::{Arc, OnceLock};

pub use leaf_store::LeafStore;
use parking_lot::Mutex;
use quay_state::bridge::Cursor;
use sqlx::AnyPool;
use sqlx::migrate::MigrateError;

/// Why the index can't be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Error {
    #[error("the index can't be read or written: {0}")]
    Database(#[from] sqlx::Error),
    #[error("the index is {}", other_version(.0))]
    Migration(#[source] MigrateError),
    #[error("the index is damaged at the entry {0}")]
    DamagedEntry(history::Position),
    #[error("the index is damaged in the totals of the period that began at {0} ms")]
    DamagedTotals(i64),
    #[error("the index is damaged: a pack of its older entries can't be found or read")]
    LostPack,
    #[error("the index's database has not answered in time")]
    Silent,
    #[error("the index is of another network")]
    OtherNetwork,
    #[error(
        "the index's block {0} is not Quay's, so its history is of a lost side: give it an empty database"
    )]
    OtherChain(u64),
    #[error("the index is damaged, or of another fork: its hashes don't lead to Quay's peaks")]
    Damaged,
    #[error(
        "the database's own indexes of the table `crossings` are damaged: `REINDEX` that table"
    )]
    DamagedLookup,
    #[error("the leaves are not the archive's")]
    FalseLeaves,
    #[error("the stored archive is not Quay's: it is of a lost side or of another bridge")]
    OtherArchive,
}

const SCHEMA_VERSION: usize = 8;

/// Says which version an index that can't be migrated is of, and what to do.
fn other_version(error: &MigrateError) -> String {
    match error {
        MigrateError::VersionMissing(found) => format!(
            "of version {found}, and this release has version {SCHEMA_VERSION}: \
             keep it, and run the release that wrote it"
        ),
        error => format!("of another version: {error}"),
    }
}

impl From<MigrateError> for Error {
    fn from(error: MigrateError) -> Self {
        match error {
            MigrateError::Execute(error) | MigrateError::ExecuteMigration(error, _) => error.into(),
            error => Self::Migration(error),
        }
    }
}

/// An open index. Clones share it.
#[derive(Clone)]
pub struct Index {
    readers: AnyPool,
    /// It has a connection of its own, so that readers can't hold up following.
    writer: AnyPool,
    /// Its cursors name this.
    generation: quay_state::Generation,
    /// SQLite's write-ahead log.
    log_file: Option<Arc<Path>>,
    /// The entries that reads have found damaged, until they are written again.
    damaged: Arc<Mutex<BTreeSet<history::Position>>>,
    /// Why the latest of the writes that following waits for failed, if it did.
    refusal: Arc<Mutex<Option<String>>>,
    lasting_gaps: Arc<Mutex<Vec<history::Gap>>>,
    /// A height at which it was shown another block than its own.
    rival_height: Arc<OnceLock<u64>>,
}

impl Index {
    /// Fails while it takes no new blocks. Reads can't tell, since they work on a full disk.
    pub fn check_writes(&self) -> Result<(), String> {
        self.refusal.lock().clone().map_or(Ok(()), Err)
    }

    /// Whether filling `gap` has failed for so long that readers should not wait for it.
    pub fn is_lasting(&self, gap: history::Gap) -> bool {
        self.lasting_gaps.lock().contains(&gap)
    }

    /// Sets the gaps of which [`Index::is_lasting`] holds.
    pub fn set_lasting(&self, gaps: Vec<history::Gap>) {
        *self.lasting_gaps.lock() = gaps;
    }

    /// Keeps the outcome of a write for [`Index::check_writes`].
    fn noted(&self, outcome: Result<(), Error>) -> Result<(), Error> {
        *self.refusal.lock() = outcome.as_ref().err().map(Error::to_string);
        outcome
    }
}

/// Bytes that sort as cursors do. The first tells the two kinds apart.
fn place_of(cursor: Cursor) -> Vec<u8> {
    match cursor {
        Cursor::Deposit(mined, outpoint) => {
            let txid: &[u8] = outpoint.txid.as_ref();
            [&[0][..], &mined.0.to_be_bytes(), txid, &outpoint.vout.to_be_bytes()].concat()
        }
        Cursor::Withdrawal(id) => [&[1][..], &id.0.to_be_bytes()].concat(),
    }
}
