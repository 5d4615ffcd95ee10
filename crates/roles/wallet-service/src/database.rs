//! An account's SQLite file.
//!
//! Lists go in and out as one JSON array, so that a thousand rows take one statement.

use std::{fs::File, os::unix::fs::OpenOptionsExt, path::Path, time::Duration};

use anyhow::{Context, ensure};
use quay_state::{AccountId, NetworkId, Nonce};
use serde::{Serialize, de::DeserializeOwned};
use sqlx::{
    ConnectOptions, Executor, Sqlite, SqlitePool, Transaction,
    sqlite::{SqliteConnectOptions, SqliteJournalMode, SqlitePoolOptions, SqliteSynchronous},
};
use tokio::time::{Instant, sleep};

/// As `schema_3.sql` sets it.
const VERSION: i64 = 3;
const READERS: u32 = 4;
/// Indexes by id are touched at random, and SQLite's own 2 MiB holds little of one.
const READER_CACHE_KIB: u32 = 16 << 10;
/// A transaction that outgrows this writes its indexes' pages many times over.
const WRITER_CACHE_KIB: u32 = 256 << 10;
/// How far SQLite's thread may run ahead of a reader before it sleeps.
const ROWS_READ_AHEAD: usize = 4_096;
/// A long read joins this many bodies into each row, as every row wakes the thread that waits for it.
pub(crate) const BODIES_A_ROW: usize = 4_096;
/// How long a write waits for that of another process, and a stop for a reader.
const LOCK_PATIENCE: Duration = Duration::from_secs(60);
const CHECKPOINT_PAUSE: Duration = Duration::from_millis(50);

const DAMAGED: &str = "a row of the database is damaged";

/// Clones share its connections.
#[derive(Clone)]
pub(crate) struct Database {
    pub readers: SqlitePool,
    writer: SqlitePool,
}

impl Database {
    /// Opens the account's database, or starts one.
    pub async fn open(path: &Path, network: NetworkId, account: AccountId) -> anyhow::Result<Self> {
        let open = async {
            // It names customers, and SQLite would let every user of the machine read it. Closing a
            // file drops the process's locks on it, so one that exists is left unopened.
            let _unless_it_exists =
                File::options().write(true).create_new(true).mode(0o600).open(path).map(drop);
            let options = SqliteConnectOptions::new()
                .filename(path)
                .journal_mode(SqliteJournalMode::Wal)
                .synchronous(SqliteSynchronous::Full)
                .pragma("temp_store", "MEMORY")
                .row_buffer_size(ROWS_READ_AHEAD)
                .busy_timeout(LOCK_PATIENCE)
                .disable_statement_logging();
            let caching = |kib| options.clone().pragma("cache_size", format!("-{kib}"));
            let pool =
                |most| SqlitePoolOptions::new().max_connections(most).test_before_acquire(false);
            // SQLite doesn't wait for another process that is turning a new file's log on.
            let turn = File::create(path.with_added_extension("lock"))?;
            turn.lock()?;
            let writer = pool(1).connect_with(caching(WRITER_CACHE_KIB)).await?;
            let readers = pool(READERS).connect_lazy_with(caching(READER_CACHE_KIB));
            let database = Self { readers, writer };
            database.claim((network.to_string(), account.to_string())).await.map(|()| database)
        };
        open.await.with_context(|| format!("can't use the database {}", path.display()))
    }

    async fn claim(&self, owner: (String, String)) -> anyhow::Result<()> {
        let mut write = self.write().await?;
        let version: i64 = sqlx::query_scalar("PRAGMA user_version").fetch_one(&mut *write).await?;
        ensure!(version <= VERSION, "it is of version {version}, so it needs a newer release");
        if version < 1 {
            write.execute(include_str!("schema.sql")).await?;
            let insert = sqlx::query("INSERT INTO account (network, account) VALUES (?, ?)");
            insert.bind(&owner.0).bind(&owner.1).execute(&mut *write).await?;
        }
        if version < 2 {
            write.execute(include_str!("schema_2.sql")).await?;
        }
        if version < 3 {
            write.execute(include_str!("schema_3.sql")).await?;
        }
        // Another copy of this file may have gone on from the stored nonce.
        let count = sqlx::query("UPDATE service SET next_keyed_nonce = ?");
        count.bind(Nonce::first(rand::random()).0.cast_signed()).execute(&mut *write).await?;
        let select = sqlx::query_as::<_, (String, String)>("SELECT network, account FROM service");
        let found = select.fetch_one(&mut *write).await?;
        ensure!(
            found == owner,
            "it is that of another account or network; name a new one with --database"
        );
        Ok(write.commit().await?)
    }

    /// Moves all that is in SQLite's log into the file itself, so that the file alone can be copied.
    pub async fn close(&self) -> anyhow::Result<()> {
        self.readers.close().await;
        let moved = self.move_log().await;
        self.writer.close().await;
        moved.context("can't close the database; keep its -wal file with it")
    }

    /// SQLite moves only what no reader, such as a backup, still needs as it was. A checkpoint that waits
    /// for readers would stop other processes' payouts meanwhile, so this one is repeated instead.
    async fn move_log(&self) -> anyhow::Result<()> {
        let began = Instant::now();
        loop {
            let checkpoint =
                sqlx::query_as("PRAGMA wal_checkpoint(PASSIVE)").fetch_one(&self.writer);
            let (is_busy, pages, moved): (bool, i64, i64) = checkpoint.await?;
            if !is_busy && moved == pages {
                return Ok(());
            }
            ensure!(began.elapsed() < LOCK_PATIENCE, "another program is still reading it");
            sleep(CHECKPOINT_PAUSE).await;
        }
    }

    /// Begins a transaction that no other, in any process, writes beside. Its commit is synced.
    pub async fn write(&self) -> sqlx::Result<Transaction<'static, Sqlite>> {
        self.writer.begin_with("BEGIN IMMEDIATE").await
    }
}

pub(crate) fn json(value: &(impl Serialize + ?Sized)) -> String {
    serde_json::to_string(value).expect("no stored type has a map with other keys than text")
}

pub(crate) fn parse_all<T: DeserializeOwned>(bodies: Vec<String>) -> anyhow::Result<Vec<T>> {
    let parsed = bodies.iter().map(|body| serde_json::from_str(body));
    parsed.collect::<Result<_, _>>().context(DAMAGED)
}

/// Reads the result of `group_concat(body, '')`, whose order is not defined.
pub(crate) fn parse_joined<T: DeserializeOwned>(bodies: Option<String>) -> anyhow::Result<Vec<T>> {
    let parsed = serde_json::Deserializer::from_str(bodies.as_deref().unwrap_or("")).into_iter();
    parsed.collect::<Result<_, _>>().context(DAMAGED)
}
