//! The archive of finished crossings on disk: its leaves by account and by id, and its inner nodes.
//!
//! Nothing in the bridge depends on it. Every leaf is checked against Quay's peaks before it is
//! stored and again before it is served, so an index can lack a crossing but not misstate one.

mod reading;
mod writing;

use std::path::Path;
use std::sync::Arc;

use ledger::NetworkId;
use ledger::bridge::{Archive, Cursor};
use sqlx::migrate::{MigrateError, Migration, MigrationType, Migrator};
use sqlx::sqlite::{SqliteConnectOptions, SqliteJournalMode, SqlitePoolOptions, SqliteSynchronous};
use sqlx::{SqlStr, SqlitePool};
use tokio::sync::Mutex;

const MIGRATIONS: [(&str, &str); 1] = [("archive", include_str!("../migrations/1_archive.sql"))];
const READERS: u32 = 4;

/// Why the index can't be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Error {
    #[error("the index can't be read or written: {0}")]
    Database(#[from] sqlx::Error),
    #[error("the index is of another version: {0}")]
    Migration(#[from] MigrateError),
    #[error("the index is of another network")]
    OtherNetwork,
    #[error("the index is damaged, or of another fork: its hashes don't lead to Quay's peaks")]
    Damaged,
    #[error("the leaves are not the archive's")]
    FalseLeaves,
}

/// An open index. Clones share it.
#[derive(Clone)]
pub struct Index {
    readers: SqlitePool,
    /// It has a connection of its own, so that readers can't hold up following.
    writer: SqlitePool,
    /// The newest peaks that are on the disk.
    newest: Arc<Mutex<Archive>>,
}

impl Index {
    /// Opens the SQLite database in `file`, or starts one there.
    pub async fn open(file: &Path, network: NetworkId) -> Result<Self, Error> {
        let options = SqliteConnectOptions::new()
            .filename(file)
            .create_if_missing(true)
            .journal_mode(SqliteJournalMode::Wal)
            .synchronous(SqliteSynchronous::Full);
        let pool = |most| SqlitePoolOptions::new().max_connections(most);
        let writer = pool(1).connect_with(options.clone()).await?;
        migrator().run(&writer).await?;
        sqlx::query("INSERT INTO archive SELECT $1, 0 WHERE NOT EXISTS (SELECT 1 FROM archive)")
            .bind(&network.0[..])
            .execute(&writer)
            .await?;
        let (owner, leaves): (Vec<u8>, i64) =
            sqlx::query_as("SELECT network, leaves FROM archive").fetch_one(&writer).await?;
        if owner != network.0 {
            return Err(Error::OtherNetwork);
        }
        let readers = pool(READERS).connect_lazy_with(options);
        let index = Self { readers, writer, newest: Arc::default() };
        *index.newest.lock().await = index.peaks_at(leaves as u64).await?;
        Ok(index)
    }
}

fn migrator() -> Migrator {
    let migration = |(version, (name, sql)): (i64, (&'static str, _))| {
        Migration::new(version, name.into(), MigrationType::Simple, SqlStr::from_static(sql), false)
    };
    Migrator::with_migrations((1..).zip(MIGRATIONS).map(migration).collect())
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
