//! Opening either kind of database, and the little that differs between them.

use std::path::Path;
use std::time::Duration;

use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use quay_state::NetworkId;
use sqlx::any::{AnyArguments, AnyConnectOptions, AnyPoolOptions};
use sqlx::migrate::{Migration, MigrationType, Migrator};
use sqlx::query::Query;
use sqlx::sqlite::SqliteConnectOptions;
use sqlx::{
    Any, AnyConnection, AssertSqlSafe, ConnectOptions, Connection, Executor, Row, SqlSafeStr,
    Transaction,
};
use tokio::time::timeout;

use crate::counters::Counter;
use crate::{Error, Index};

const MIGRATIONS: [(&str, &str); crate::SCHEMA_VERSION] = [
    ("archive", include_str!("../migrations/1_archive.sql")),
    ("history", include_str!("../migrations/2_history.sql")),
    ("copy", include_str!("../migrations/3_copy.sql")),
    ("counters", include_str!("../migrations/4_counters.sql")),
    ("second copies", include_str!("../migrations/5_second_copies.sql")),
    ("proofs", include_str!("../migrations/6_proofs.sql")),
    ("rules 4", include_str!("../migrations/7_rules_4.sql")),
    ("rules 5", include_str!("../migrations/8_rules_5.sql")),
];
const READERS: u32 = 4;
/// How long a call waits for a connection.
const PATIENCE: Duration = Duration::from_secs(10);
/// How long PostgreSQL has for one read or write, and how much longer for each entry in a write.
/// A host that loses power closes no connection, so nothing else would end the wait.
const DEADLINE: Duration = Duration::from_secs(20);
const DEADLINE_AN_ENTRY: Duration = Duration::from_millis(2);
/// How long a connection that is given back has to show that it still answers.
const PING_DEADLINE: Duration = Duration::from_secs(5);
/// A session that was given up on must not keep the lock on writing.
const POSTGRES_WRITER: &str =
    "SET synchronous_commit = on; SET idle_in_transaction_session_timeout = '30s'";
/// The most rows in one `INSERT` on SQLite, which looks up each parameter by its name among all of
/// a statement's.
const SQLITE_ROWS_MAX: usize = 64;
const POSTGRES_ROWS_MAX: usize = 512;
/// The writer's settings on SQLite. Each commit is synced, since the index must never be behind its
/// replica after a crash. Its writes land all over the inverted index, so the writer has a large
/// cache, and leaves checkpoints to [`Index::settle`], which copies each page once for many writes.
const SQLITE_WRITER: &str = "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; \
    PRAGMA cache_size = -65536; PRAGMA wal_autocheckpoint = 32768; PRAGMA journal_size_limit = 268435456";
/// Every connection's settings on SQLite. A container may have no temporary folder.
const SQLITE_CONNECTION: &str = "PRAGMA temp_store = MEMORY";
/// SQLite starts its log afresh only at a moment when nobody is reading from it, which a flood of
/// calls never allows. Past this size the writer waits for such a moment, and new readers keep off the log.
const SQLITE_LOG_BYTES_MAX: u64 = 256 << 20;
/// Empties SQLite's write-ahead log. The wait for readers is short, since one may be a backup. The
/// next write tries again.
const SQLITE_EMPTY_LOG: &str =
    "PRAGMA busy_timeout = 250; PRAGMA wal_checkpoint(TRUNCATE); PRAGMA busy_timeout = 5000";
/// The same as the index is closed, with the usual 5 s for readers. It gives the log's pages, and how
/// many of them it has moved.
const SQLITE_LAST_CHECKPOINT: &str = "PRAGMA wal_checkpoint(TRUNCATE)";
/// SQLite reads nothing of a file until it is asked a question.
const OWNER: &str = "SELECT network FROM archive";
const SQLITE_PROBE: &str = "SELECT COUNT(*) FROM sqlite_schema";

pub(crate) type Statement = Query<'static, Any, AnyArguments>;

/// What becomes of a row whose key is there already. Looking first costs PostgreSQL a second search.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Repeats {
    Skipped,
    Refused,
}

impl Index {
    /// Opens the SQLite database in `file`, or starts one there.
    #[tasks::boxed]
    pub async fn open(file: &Path, network: NetworkId) -> Result<Self, Error> {
        let file = std::path::absolute(file).map_err(sqlx::Error::Io)?;
        // Even its slashes are escaped, or the URL's parser would resolve `..` with no regard to links.
        let file = percent_encode(file.as_os_str().as_encoded_bytes(), NON_ALPHANUMERIC);
        Self::connect(&format!("sqlite:{file}?mode=rwc"), network).await
    }

    /// Opens the database at a `postgres://` or `sqlite://` URL, and brings its tables up to date.
    #[tasks::boxed]
    pub async fn connect(url: &str, network: NetworkId) -> Result<Self, Error> {
        sqlx::any::install_default_drivers();
        let options = url.parse::<AnyConnectOptions>()?.disable_statement_logging();
        let is_sqlite = options.database_url.scheme() == "sqlite";
        let pool = |most, settings: &'static [&'static str]| {
            let pool = AnyPoolOptions::new().max_connections(most).acquire_timeout(PATIENCE);
            let pool = pool.after_connect(move |it, _| {
                Box::pin(async move {
                    for setting in settings {
                        it.execute(*setting).await?;
                    }
                    Ok(())
                })
            });
            if is_sqlite {
                return pool.test_before_acquire(false);
            }
            pool.after_release(|it, _| {
                Box::pin(async move {
                    let answer = timeout(PING_DEADLINE, it.ping()).await;
                    answer.unwrap_or(Err(sqlx::Error::PoolTimedOut)).map(|()| true)
                })
            })
        };
        let (for_writer, for_readers): (&[_], &[_]) = match is_sqlite {
            true => (&[SQLITE_CONNECTION, SQLITE_WRITER], &[SQLITE_CONNECTION]),
            false => (&[POSTGRES_WRITER], &[]),
        };
        let writer = pool(1, for_writer).connect_with(options.clone()).await?;
        migrator(is_sqlite).run(&writer).await?;
        let first = "INSERT INTO archive (network, leaves, sealed_leaves, sealed_height) \
            SELECT $1, 0, $2, $3 WHERE NOT EXISTS (SELECT 1 FROM archive)";
        let first = sqlx::query(first).bind(network.0.to_vec()).bind(Counter::Leaves.sealed(0));
        first.bind(Counter::Height.sealed(0)).execute(&writer).await?;
        let owner = sqlx::query_scalar::<_, Vec<u8>>(OWNER);
        if owner.fetch_one(&writer).await? != network.0 {
            return Err(Error::OtherNetwork);
        }
        let mut log_file = None;
        if is_sqlite {
            let name = "SELECT file || '-wal' FROM pragma_database_list WHERE name = 'main'";
            let name: String = sqlx::query_scalar(name).fetch_one(&writer).await?;
            log_file = Some(Path::new(&name).into());
        }
        let readers = pool(READERS, for_readers).connect_lazy_with(options);
        let (generation, damaged, refusal, lasting_gaps, rival_height) = <_>::default();
        let index = Self {
            readers,
            writer,
            generation,
            log_file,
            damaged,
            refusal,
            lasting_gaps,
            rival_height,
        };
        index.convert_entries().await?;
        Ok(index)
    }

    /// Whether the database at `url` can be opened, and the id of its network if it has one. It changes
    /// no table.
    #[tasks::boxed]
    pub async fn probe(url: &str) -> Result<Option<Vec<u8>>, Error> {
        sqlx::any::install_default_drivers();
        let probe = async {
            let mut connection = AnyConnection::connect(url).await?;
            if connection.backend_name() == "SQLite" {
                connection.execute(SQLITE_PROBE).await?;
            }
            let owner = sqlx::query_scalar(OWNER).fetch_one(&mut connection).await.ok();
            connection.close().await.map(|()| owner)
        };
        Ok(timeout(PATIENCE, probe).await.map_err(|_| Error::Silent)??)
    }

    /// The same of the SQLite database in `file`. It leaves no new file beside it, which
    /// the indexer's user might be unable to write.
    #[tasks::boxed]
    pub async fn probe_file(file: &Path) -> Result<Option<Vec<u8>>, Error> {
        let mut log = file.as_os_str().to_owned();
        log.push("-wal");
        // With no log the file is whole by itself, and any other way to read it would start one.
        let options = SqliteConnectOptions::new().filename(file).read_only(true);
        let mut connection = options.immutable(!Path::new(&log).exists()).connect().await?;
        connection.execute(SQLITE_PROBE).await?;
        let owner = sqlx::query_scalar(OWNER).fetch_one(&mut connection).await.ok();
        Ok(connection.close().await.map(|()| owner)?)
    }

    /// Moves what is in SQLite's log into the database's own file, without waiting for readers.
    #[tasks::boxed]
    pub async fn settle(&self) -> Result<(), Error> {
        if self.log_file.is_some() {
            self.writer.execute("PRAGMA wal_checkpoint(PASSIVE)").await?;
        }
        Ok(())
    }

    /// Ends all use of an SQLite index, and leaves the whole of it in its one file. It fails if another
    /// program's read, such as a backup, keeps that from being done.
    #[tasks::boxed]
    pub async fn close(&self) -> Result<(), Error> {
        if self.log_file.is_some() {
            self.readers.close().await;
            let checkpoint = self.writer.fetch_one(SQLITE_LAST_CHECKPOINT).await;
            self.writer.close().await;
            let row = checkpoint?;
            let (pages, moved): (i64, i64) = (row.try_get(1)?, row.try_get(2)?);
            if pages < 0 || moved < pages {
                let why = "another program is reading it; keep its -wal file with it";
                return Err(sqlx::Error::Io(std::io::Error::other(why)).into());
            }
        }
        Ok(())
    }

    /// Gives up on `work`, which writes so many `entries`, if the database's server stays silent.
    /// Every write is safe to repeat.
    pub(crate) async fn in_time<T>(
        &self,
        entries: usize,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        if let Some(height) = self.rival_height.get() {
            return Err(Error::OtherChain(*height));
        }
        let deadline = match self.log_file {
            Some(_) => Duration::MAX,
            None => DEADLINE + DEADLINE_AN_ENTRY * entries as u32,
        };
        timeout(deadline, work).await.unwrap_or(Err(Error::Silent))
    }

    /// Begins a transaction that holds the one lock on writing. Each writer reads what it builds on
    /// after that, so it doesn't matter whether an interrupted one, of this process or another, was
    /// committed.
    pub(crate) async fn begin(&self) -> Result<Transaction<'static, Any>, Error> {
        let log = self.log_file.as_ref().and_then(|file| file.metadata().ok());
        if log.is_some_and(|log| log.len() > SQLITE_LOG_BYTES_MAX) {
            self.writer.execute(SQLITE_EMPTY_LOG).await?;
        }
        let mut write = self.writer.begin().await?;
        write.execute("UPDATE archive SET leaves = leaves").await?;
        Ok(write)
    }
}

/// The database's migrations. They are written for SQLite, where `INTEGER PRIMARY KEY` has 64 bits,
/// and adapted for PostgreSQL.
fn migrator(is_sqlite: bool) -> Migrator {
    let migration = |(version, (name, sql)): (i64, (&'static str, &str))| {
        let sql = match is_sqlite {
            true => sql.to_owned(),
            false => sql.replace("INTEGER", "BIGINT").replace(" WITHOUT ROWID", ""),
        };
        let sql = AssertSqlSafe(sql).into_sql_str();
        Migration::new(version, name.into(), MigrationType::Simple, sql, false)
    };
    Migrator::with_migrations((1..).zip(MIGRATIONS).map(migration).collect())
}

/// Inserts `rows`. `bind` gives a row's `columns` values.
pub(crate) async fn insert<T>(
    write: &mut AnyConnection,
    (table, columns, repeats): (&'static str, usize, Repeats),
    rows: &[T],
    bind: impl Fn(Statement, &T) -> Statement,
) -> Result<(), Error> {
    let ending = if repeats == Repeats::Skipped { " ON CONFLICT DO NOTHING" } else { "" };
    let rows_max =
        if write.backend_name() == "SQLite" { SQLITE_ROWS_MAX } else { POSTGRES_ROWS_MAX };
    let sql = |count: usize| {
        let row =
            |nth| format!("({})", list((1..=columns).map(|it| format!("${}", nth * columns + it))));
        let values = list((0..count).map(row));
        AssertSqlSafe(format!("INSERT INTO {table} VALUES {values}{ending}")).into_sql_str()
    };
    // With statements of a few sizes, each is prepared once.
    let mut rows = rows;
    while !rows.is_empty() {
        let count = rows_max.min(1 << rows.len().ilog2());
        let (now, later) = rows.split_at(rows.len() / count * count);
        let sql = sql(count);
        for rows in now.chunks(count) {
            rows.iter().fold(sqlx::query(sql.clone()), &bind).execute(&mut *write).await?;
        }
        rows = later;
    }
    Ok(())
}

/// The inside of an `IN (…)`, which PostgreSQL doesn't allow to be empty.
pub(crate) fn numbers(values: impl IntoIterator<Item = i64>) -> String {
    list(values.into_iter().map(|it| it.to_string()).chain(["NULL".to_owned()]))
}

fn list(items: impl Iterator<Item = String>) -> String {
    Vec::from_iter(items).join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// SQLite unlinks a temporary file as it opens it.
    fn temporary_files() -> usize {
        let open = std::fs::read_dir("/proc/self/fd").unwrap();
        let paths = open.filter_map(|it| it.ok()?.path().read_link().ok());
        paths.filter(|it| it.to_string_lossy().ends_with("(deleted)")).count()
    }

    #[tokio::test]
    async fn sqlite_needs_no_temporary_folder() {
        let folder = tempfile::tempdir().unwrap();
        let index = Index::open(&folder.path().join("index"), NetworkId([0; 32])).await.unwrap();
        let before = temporary_files();
        for pool in [&index.writer, &index.readers] {
            let spill = "CREATE TEMP TABLE t AS SELECT randomblob(32 << 20)";
            pool.execute(spill).await.unwrap();
            assert_eq!(temporary_files(), before);
        }
    }

    #[tokio::test]
    async fn a_newer_index_is_refused_with_both_versions_and_a_remedy() {
        let folder = tempfile::tempdir().unwrap();
        let open = async || Index::open(&folder.path().join("index"), NetworkId([0; 32])).await;
        let newer = "UPDATE _sqlx_migrations SET version = 99 WHERE version = 1";
        open().await.unwrap().writer.execute(newer).await.unwrap();
        let refusal = open().await.err().unwrap().to_string();
        let versions = format!("version 99, and this release has version {}", MIGRATIONS.len());
        assert!(refusal.contains(&versions) && refusal.contains("run the release"), "{refusal}");
    }

    #[tokio::test]
    async fn a_close_waits_for_a_reader_and_leaves_the_file_whole() {
        for reader_ends in [true, false] {
            let folder = tempfile::tempdir().unwrap();
            let file = folder.path().join("index");
            let index = Index::open(&file, NetworkId([0; 32])).await.unwrap();
            let mut backup = SqliteConnectOptions::new().filename(&file).connect().await.unwrap();
            backup.execute("BEGIN; SELECT * FROM archive").await.unwrap();
            index.writer.execute("CREATE TABLE last_write (one INTEGER)").await.unwrap();
            let end_backup = async {
                if reader_ends {
                    tokio::time::sleep(Duration::from_millis(200)).await;
                    backup.execute("ROLLBACK").await.unwrap();
                }
            };
            assert_eq!(tokio::join!(index.close(), end_backup).0.is_ok(), reader_ends);
            if reader_ends {
                let alone = SqliteConnectOptions::new().filename(&file).immutable(true);
                alone.connect().await.unwrap().execute("SELECT * FROM last_write").await.unwrap();
            }
        }
    }

    #[tokio::test]
    async fn a_path_means_what_it_does_to_the_file_system() {
        let folder = tempfile::tempdir().unwrap();
        let at = |path: &str| folder.path().join(path);
        std::fs::create_dir_all(at("releases/1")).unwrap();
        std::os::unix::fs::symlink(at("releases/1"), at("current")).unwrap();
        for name in ["my%20data", "current/../data", "é #?@\\:&"] {
            std::fs::create_dir(at(name)).unwrap();
            Index::open(&at(name).join("index"), NetworkId([0; 32])).await.expect(name);
            assert!(at(name).join("index").exists(), "{name}");
        }
    }
}
