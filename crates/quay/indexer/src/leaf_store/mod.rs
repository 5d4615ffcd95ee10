//! The archive of finished crossings as an operator keeps it: one SQLite row for each page of leaves.
//!
//! An [`Index`](crate::Index) writes three rows and two index entries for each leaf, which is too dear
//! for forty operators. Here the leaves, the Merkle nodes and the lookup entries are all written in
//! bulk, and a read unpacks what it needs. See `journal/operators-keep-the-archive.md`.

mod lookup;
mod reading;
mod writing;

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use sqlx::sqlite::{SqliteConnectOptions, SqliteJournalMode, SqliteSynchronous};
use sqlx::{ConnectOptions, Connection, Executor, SqliteConnection};
use tokio::sync::{MappedMutexGuard, Mutex, MutexGuard};

use crate::Error;

/// The file's name has its version, so that no release opens another's.
const FILE: &str = "archive.v1.sqlite";
/// Where an archive that is damaged, or is not Quay's, is moved.
const SET_ASIDE_FILE: &str = "archive.v1.other.sqlite";
const SQLITE_CORRUPT: u32 = 11;
const SQLITE_NOTADB: u32 = 26;
/// SQLite's pages. The rows are large, and each page takes two calls to the kernel.
const PAGE_BYTES: u32 = 16_384;
/// `nodes` has runs of the Merkle mountain range's hashes, by the first one's position in post-order.
const SCHEMA: &str = "\
    CREATE TABLE IF NOT EXISTS pages (first_leaf INTEGER PRIMARY KEY, end_leaf INTEGER, body BLOB);
    CREATE INDEX IF NOT EXISTS page_bounds ON pages (first_leaf, end_leaf);
    CREATE TABLE IF NOT EXISTS nodes (first_position INTEGER PRIMARY KEY, hashes BLOB);
    CREATE TABLE IF NOT EXISTS postings (bucket INTEGER, count INTEGER, body BLOB);
    CREATE INDEX IF NOT EXISTS postings_by_bucket ON postings (bucket, count);";

/// An operator's archive. Clones share it. Each call opens the file if that is not open yet, so a
/// failing disk delays nothing but the calls themselves.
#[derive(Clone)]
pub struct LeafStore {
    folder: Arc<Path>,
    open: Arc<Mutex<Option<Open>>>,
}

struct Open {
    database: SqliteConnection,
    /// The leaves that it has: ascending, with a gap between neighbours.
    held: Vec<Range<u64>>,
}

impl LeafStore {
    /// The archive in a node's data folder.
    pub fn in_folder(folder: &Path) -> Self {
        Self { folder: folder.into(), open: Arc::default() }
    }

    /// Its file.
    pub fn file(&self) -> PathBuf {
        self.folder.join(FILE)
    }

    /// The runs of the first so many `leaves` that it lacks, oldest first.
    #[tasks::boxed]
    pub async fn gaps(&self, leaves: u64) -> Result<Vec<Range<u64>>, Error> {
        Ok(self.lock().await?.lacking(0..leaves))
    }

    /// Whether `error` shows that the file is damaged, or is not Quay's archive, and so must be set aside.
    pub fn is_spoilt_by(error: &Error) -> bool {
        let Error::Database(sqlx::Error::Database(error)) = error else {
            return matches!(error, Error::OtherArchive);
        };
        // The low byte of an extended code is its primary code.
        let code = error.code().and_then(|code| code.parse::<u32>().ok());
        code.is_some_and(|code| [SQLITE_CORRUPT, SQLITE_NOTADB].contains(&(code & 0xff)))
    }

    /// Renames the file, so that the store starts empty. If that has happened before, the larger of
    /// the two files is kept.
    #[tasks::boxed]
    pub async fn set_aside(&self) -> Result<(), Error> {
        let mut open = self.open.lock().await;
        if let Some(open) = open.take() {
            open.database.close().await?;
        }
        let (file, aside) = (self.file(), self.folder.join(SET_ASIDE_FILE));
        let size = |file: &Path| file.metadata().map_or(0, |metadata| metadata.len());
        let moved = match size(&file) > size(&aside) {
            true => std::fs::rename(file, aside),
            false => std::fs::remove_file(file),
        };
        Ok(moved.map_err(sqlx::Error::Io)?)
    }

    async fn lock(&self) -> Result<MappedMutexGuard<'_, Open>, Error> {
        let mut guard = self.open.lock().await;
        if guard.is_none() {
            *guard = Some(Open::at(&self.file()).await?);
        }
        Ok(MutexGuard::map(guard, |open| open.as_mut().expect("it has just been opened")))
    }
}

impl Open {
    async fn at(file: &Path) -> Result<Self, Error> {
        let options = SqliteConnectOptions::new().filename(file).create_if_missing(true);
        let options = (options.journal_mode(SqliteJournalMode::Wal))
            .page_size(PAGE_BYTES)
            .synchronous(SqliteSynchronous::Full)
            .pragma("temp_store", "MEMORY");
        let mut database = options.disable_statement_logging().connect().await?;
        database.execute(SCHEMA).await?;
        let bounds = "SELECT first_leaf, end_leaf FROM pages INDEXED BY page_bounds";
        let bounds: Vec<(u64, u64)> = sqlx::query_as(bounds).fetch_all(&mut database).await?;
        let mut open = Self { database, held: Vec::new() };
        bounds.into_iter().for_each(|(first, end)| open.note_held(first..end));
        Ok(open)
    }

    /// The parts of `wanted` that it doesn't hold.
    fn lacking(&self, wanted: Range<u64>) -> Vec<Range<u64>> {
        let starts = std::iter::once(0).chain(self.held.iter().map(|run| run.end));
        let ends = self.held.iter().map(|run| run.start).chain([u64::MAX]);
        let gaps =
            starts.zip(ends).map(|(start, end)| start.max(wanted.start)..end.min(wanted.end));
        gaps.filter(|gap| !gap.is_empty()).collect()
    }

    fn note_held(&mut self, mut leaves: Range<u64>) {
        let touches = |run: &mut Range<u64>| run.start <= leaves.end && leaves.start <= run.end;
        for run in Vec::from_iter(self.held.extract_if(.., touches)) {
            leaves = run.start.min(leaves.start)..run.end.max(leaves.end);
        }
        self.held.insert(self.held.partition_point(|run| run.end < leaves.start), leaves);
    }

    fn note_lost(&mut self, leaves: Range<u64>) {
        let rest = |run: &Range<u64>| {
            [run.start..run.end.min(leaves.start), run.start.max(leaves.end)..run.end]
        };
        self.held = self.held.iter().flat_map(rest).filter(|run| !run.is_empty()).collect();
    }
}
