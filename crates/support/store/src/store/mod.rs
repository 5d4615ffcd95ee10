//! The database, and its moves between the disk and memory.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::{Arc, atomic::Ordering::SeqCst};

use params::formats::Format;
use parking_lot::RwLock;
use redb::backends::FileBackend;
use redb::{Builder, Database, StorageBackend};

use crate::memory::Memory;
use crate::pages::{Damage, Watched};
use crate::reads::Reads;
use crate::rows::{self, Committed, LOSS};
use crate::{Batch, Error, Fault, Row, Table, contain, file, header};

/// Rows are written once and rarely read, so the kernel's cache serves better than redb's.
const CACHE_BYTES: usize = 2 << 20;

/// Tables of rows in one file.
pub struct Store {
    path: PathBuf,
    open: RwLock<Open>,
    is_irreplaceable: bool,
    reads: Reads,
}

struct Open {
    /// Missing only during a move, or after one has failed.
    database: Option<Database>,
    place: Place,
    /// Counts the moves, so that two threads that meet one fault make one.
    moves: u64,
}

enum Place {
    /// The handle is kept, so that copying the file doesn't depend on being able to open another.
    Disk(File, Arc<Damage>),
    Memory {
        bytes: Memory,
        reason: String,
        is_file_damaged: bool,
    },
    /// The caller's own backend, whose faults are passed on.
    Given,
}

fn open_on(backend: impl StorageBackend, checks_pages: bool) -> Result<Database, Fault> {
    let mut builder = Builder::new();
    builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(checks_pages);
    contain(|| rows::prepare(builder.create_with_backend(backend)?))
}

fn open_file(file: &File, damage: &Arc<Damage>) -> Result<Database, Fault> {
    // redb would take it for a new database.
    if file.metadata()?.len() == 0 {
        return Err(Fault::Corrupted("the file is empty".to_owned()));
    }
    open_on(Watched::new(FileBackend::new(file.try_clone()?), damage.clone()), true)
}

/// Closing a database commits, and on damaged pages that can panic twice, which aborts the process.
/// redb writes nothing while its thread unwinds.
fn abandon(database: Option<Database>) {
    let _unwound = contain::<()>(|| {
        let _dropped_meanwhile = database;
        std::panic::resume_unwind(Box::new(()))
    });
}

impl Store {
    /// Opens this release's version of the store `name` in `folder`: see [`crate::locate`].
    pub fn open_in(folder: &Path, name: &str, format: Format) -> Result<Self, Error> {
        Self::open(&crate::locate(folder, name, ".redb", format)?)
    }

    /// Opens the file, or starts one. A disk that is full or failing is no error here.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let open = Open::at(path).map_err(|fault| error(path, fault))?;
        Ok(Self {
            path: path.to_owned(),
            open: RwLock::new(open),
            is_irreplaceable: false,
            reads: Reads::default(),
        })
    }

    /// For rows that can't be fetched again, at the price of a second sync in each commit. Without
    /// it, damage that is found after a crash undoes the last commit unnoticed, or costs every row.
    /// While its disk fails reads, such a store fails too. Any other goes on without those rows.
    pub fn irreplaceable(self) -> Self {
        Self { is_irreplaceable: true, ..self }
    }

    /// A store on a file that the caller provides, such as a simulated one. It mends nothing.
    pub fn on(backend: impl StorageBackend) -> Result<Self, Error> {
        let path = PathBuf::from("a backend");
        let database = Some(open_on(backend, true).map_err(|fault| error(&path, fault))?);
        let open = RwLock::new(Open { database, place: Place::Given, moves: 0 });
        Ok(Self { path, open, is_irreplaceable: false, reads: Reads::default() })
    }

    /// A store on a copy of the file in memory, so that the file stays as it is. It mends nothing.
    pub fn copy_of(path: &Path) -> Result<Self, Error> {
        let file = File::open(path).map_err(|it| error(path, it))?;
        Self::on(Memory::copy_of(&file).map_err(|it| error(path, it))?.0)
    }

    /// A row's value.
    pub fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, Error> {
        self.read(|rows| rows.get(table, key))
    }

    pub(crate) fn read<T>(&self, job: impl Fn(&Committed) -> Result<T, Fault>) -> Result<T, Error> {
        self.reads.run(|| self.attempt(|database| job(&Committed::of(database)?)))
    }

    /// A table's rows in the order of their keys, from `first` on. They are read a few at a time.
    pub fn rows(
        &self,
        table: Table,
        first: &[u8],
    ) -> impl Iterator<Item = Result<Row, Error>> + use<'_> {
        let (mut first, mut page) = (first.to_vec(), Vec::new().into_iter());
        std::iter::from_fn(move || {
            if page.len() == 0 {
                match self.reads.run(|| self.attempt(|it| rows::page(it, table, &first))) {
                    Ok(rows) => page = rows.into_iter(),
                    Err(error) => return Some(Err(error)),
                }
                first = [&page.as_slice().last()?.0[..], &[0]].concat();
            }
            page.next().map(Ok)
        })
    }

    /// Makes a batch of changes, which is durable if [`Store::check_saved`] then passes. After a
    /// fault `change` runs again, and may find its changes made.
    pub fn write<T>(&self, change: impl Fn(&mut Batch) -> Result<T, Fault>) -> Result<T, Error> {
        self.attempt(|database| rows::write(database, self.is_irreplaceable, &change))
    }

    /// Whether no row has been lost to damage since [`Batch::mark_whole`].
    pub fn is_whole(&self) -> Result<bool, Error> {
        Ok(self.get(LOSS, &[])?.is_none())
    }

    /// Fails, with the cause, while the rows are only in memory, or their file is gone.
    pub fn check_saved(&self) -> Result<(), Error> {
        match &self.open.read().place {
            Place::Memory { reason, .. } => Err(error(&self.path, reason)),
            Place::Disk(file, _) => {
                file::check_is_at(&self.path, file).map_err(|it| error(&self.path, it))
            }
            Place::Given => Ok(()),
        }
    }

    /// Returns the rows to the disk, if they aren't there. Call it now and then. It waits for any
    /// read or write that is under way, so it hangs if the disk does.
    pub fn save_back(&self) -> Result<(), Error> {
        self.reads.wait();
        self.write(|_| Ok(()))?;
        if self.check_saved().is_ok() {
            return Ok(());
        }
        self.open.write().save_back(&self.path).map_err(|fault| error(&self.path, fault))?;
        tracing::info!(file = %self.path.display(), "saved to the disk again");
        Ok(())
    }

    /// Damage may hide behind a failed write, and the new file's disk may fail too: so three moves.
    fn attempt<T>(&self, job: impl Fn(&Database) -> Result<T, Fault>) -> Result<T, Error> {
        let mut moves_left = 3;
        loop {
            let open = self.open.read();
            let fault =
                match contain(|| job(open.database.as_ref().ok_or(Fault::DatabaseClosed)?)) {
                    Err(fault) if moves_left > 0 => fault,
                    outcome => return outcome.map_err(|fault| error(&self.path, fault)),
                };
            let moves = open.moves;
            drop(open);
            let mut open = self.open.write();
            if open.moves == moves {
                let recovered = open.recover(&self.path, fault, self.is_irreplaceable);
                recovered.map_err(|fault| error(&self.path, fault))?;
            }
            moves_left -= 1;
        }
    }
}

fn error(file: &Path, reason: impl ToString) -> Error {
    Error { file: file.to_owned(), reason: reason.to_string() }
}

impl Open {
    fn at(path: &Path) -> Result<Self, Fault> {
        let Some(file) = file::open(path)? else {
            let (bytes, reason) = (Memory::default(), "it is new".to_owned());
            let database = Some(open_on(bytes.clone(), false)?);
            let place = Place::Memory { bytes, reason, is_file_damaged: false };
            let mut open = Self { database, place, moves: 0 };
            return open.save_back(path).err().filter(file::is_misuse).map_or(Ok(open), Err);
        };
        // Opening overwrites the other commit, so this comes first.
        let (newer, damage) = (header::with_newer_commit(&file), Arc::default());
        let (opened, place) = (open_file(&file, &damage), Place::Disk(file, damage));
        let mut open = Self { database: None, place, moves: 0 };
        let newer = newer.and_then(|bytes| Some((open_on(bytes.clone(), true).ok()?, bytes)));
        match (opened, newer) {
            (Err(fault), _) if file::is_misuse(&fault) => return Err(fault),
            (older, Some((database, bytes))) => {
                // Then it may be the numbers that are wrong, and not the bit.
                let is_file_damaged = older.is_err();
                abandon(older.ok());
                if is_file_damaged {
                    rows::write(&database, false, |batch| batch.mark_lost())?;
                }
                let reason = "its header named an older commit".to_owned();
                open.database = Some(database);
                open.place = Place::Memory { bytes, reason, is_file_damaged };
                let _check_saved_tells = open.save_back(path);
            }
            (Ok(database), None) => open.database = Some(database),
            (Err(fault), None) => open.recover(path, fault, true)?,
        }
        Ok(open)
    }

    /// Moves into memory: all of the database if it is intact, and otherwise the rows that are. If it
    /// `is_patient`, it fails rather than give up rows that the disk may yet return.
    fn recover(&mut self, path: &Path, fault: Fault, is_patient: bool) -> Result<(), Fault> {
        let copy = || match &self.place {
            Place::Disk(file, _) if is_patient => file::copy_patiently(path, file),
            Place::Disk(file, _) => Ok(Memory::copy_of(file)?.0),
            Place::Memory { bytes, .. } => Ok(bytes.clone()),
            Place::Given => unreachable!("its faults are passed on"),
        };
        if let Place::Given = self.place {
            return Err(fault);
        }
        self.moves += 1;
        let (file, reason) = (path.display(), fault.to_string());
        if is_patient && self.database.is_some() && matches!(fault, Fault::Corrupted(_)) {
            // Salvage would stop at the first page that can't be read.
            copy()?;
        }
        let mut damaged = self.database.take();
        let mut has_changed = false;
        if let Place::Disk(_, damage) = &self.place {
            damage.is_salvaging.store(true, SeqCst);
            has_changed = damage.has_failed.load(SeqCst);
        }
        // After an I/O error redb refuses every call, reads too, until it is opened again.
        if damaged.is_none() || has_changed || !matches!(fault, Fault::Corrupted(_)) {
            abandon(damaged);
            let bytes = copy()?;
            let may_be_intact = bytes.len()? > 0 && !has_changed;
            if let Some(Ok(database)) = may_be_intact.then(|| open_on(bytes.clone(), true)) {
                tracing::warn!(%file, reason, "the disk has failed: going on from memory");
                self.database = Some(database);
                self.place = Place::Memory { bytes, reason, is_file_damaged: false };
                return Ok(());
            }
            let unchecked = copy()?;
            damaged = contain(|| Ok(Builder::new().create_with_backend(unchecked)?)).ok();
        }
        tracing::warn!(%file, reason, "the file is damaged: keeping the rows that are intact");
        let bytes = Memory::default();
        let database = open_on(bytes.clone(), false)?;
        rows::salvage(damaged.as_ref(), &database)?;
        abandon(damaged);
        self.database = Some(database);
        self.place = Place::Memory { bytes, reason, is_file_damaged: true };
        let _check_saved_tells = self.save_back(path);
        Ok(())
    }

    fn save_back(&mut self, path: &Path) -> Result<(), Fault> {
        if let Place::Disk(file, _) = &self.place
            && let Err(gone) = file::check_is_at(path, file)
        {
            self.recover(path, gone.into(), true)?;
        }
        let Place::Memory { bytes, reason, is_file_damaged } = &mut self.place else {
            return Ok(());
        };
        self.moves += 1;
        // Closed first, so that the copy needs no repair.
        drop(self.database.take());
        let saved = file::replace(path, bytes, *is_file_damaged);
        let damage = Arc::default();
        match saved.and_then(|file| Ok((open_file(&file, &damage)?, file))) {
            Ok((database, file)) => {
                (self.database, self.place) = (Some(database), Place::Disk(file, damage));
                Ok(())
            }
            Err(fault) => {
                *reason = fault.to_string();
                self.database = Some(open_on(bytes.clone(), false)?);
                Err(fault)
            }
        }
    }
}

#[cfg(test)]
mod tests;
