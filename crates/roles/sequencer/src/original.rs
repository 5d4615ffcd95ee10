//! Telling the folder that a sequencer last voted from, the *original*, from an empty one or a copy.
//!
//! The original has a mark: an empty file that is named after its own inode and birth time. No copy
//! of a file has both. The name also has the newest height, and where the log of votes ends. So a log that has lost votes
//! is recognised, and a backup that is poured over the original leaves a second mark there. Only
//! [other nodes](crate::witnesses) can tell an image of a whole disk. See `journal/original-folders.md`.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Context;
use consensus::Status;
use consensus::rejoin::{Disk, LogEnd, Memory};
use rustix::fs::Access;
use tokio::sync::watch;
use tokio::task::spawn_blocking;

/// In the engine's folder, so that the mark goes wherever the votes go.
const MARKS: &str = "original";
/// The file in `data_dir` with which the owner answers for whatever the node lacks.
pub(crate) const CONSENT_FILE: &str = "accept-history";
const CONSENT_GAP: Duration = Duration::from_millis(200);

/// Where the consensus engine keeps its votes and blocks.
pub(crate) fn engine_folder(data_dir: &Path) -> anyhow::Result<PathBuf> {
    Ok(store::locate(data_dir, "engine", "", params::formats::ENGINE)?)
}

/// Declares that `data_dir` lacks nothing that its sequencer has signed, as is true before block 1.
/// The sequencer then votes without waiting for peers with originals, and counts as one for them.
pub fn mark_as_original(data_dir: &Path) -> anyhow::Result<()> {
    let marks = engine_folder(data_dir)?.join(MARKS);
    Mark::make(&marks).map(drop).with_context(|| format!("can't write {}", marks.display()))
}

/// The newest confirmed block that the stopped sequencer in `data_dir` knew of, if that is its original.
pub fn newest_height(data_dir: &Path) -> Option<u64> {
    Mark::find(&engine_folder(data_dir).ok()?.join(MARKS)).ok()??.numbers().next()
}

/// A mark that names itself truly.
#[derive(Clone)]
struct Mark(PathBuf);

impl Mark {
    /// The mark in `marks`, if there is just one and it is no copy. One that can't be changed may
    /// have outlived a loss of votes, so it doesn't count.
    fn find(marks: &Path) -> io::Result<Option<Self>> {
        let files = match fs::read_dir(marks) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            files => files?.collect::<io::Result<Vec<_>>>()?,
        };
        let [file] = &files[..] else { return Ok(None) };
        let path = file.path();
        let is_true = path.file_stem() == Some(identity(&path)?.as_ref());
        Ok((is_true && rustix::fs::access(marks, Access::WRITE_OK).is_ok()).then_some(Self(path)))
    }

    fn make(marks: &Path) -> io::Result<Self> {
        unless_missing(fs::remove_dir_all(marks))?;
        fs::create_dir_all(marks)?;
        let new = marks.join("new");
        File::create(&new)?.sync_all()?;
        let path = marks.join(identity(&new)?).with_extension("0");
        fs::rename(new, &path)?;
        marks.ancestors().take(3).try_for_each(|it| File::open(it.join("."))?.sync_all())?;
        Ok(Self(path))
    }

    fn remove(self) -> io::Result<()> {
        unless_missing(fs::remove_file(&self.0))?;
        File::open(self.0.with_file_name("."))?.sync_all()
    }

    /// This needs no flush, since either name is true.
    fn date(self, height: u64, LogEnd { epoch, file, size_bytes }: LogEnd) -> io::Result<Self> {
        let path = self.0.with_extension(format!("{height}-{epoch}-{file}-{size_bytes}"));
        fs::rename(self.0, &path).map(|()| Self(path))
    }

    /// Those that [`Mark::date`] gave it, in order.
    fn numbers(&self) -> impl Iterator<Item = u64> {
        let date = self.0.extension().and_then(|it| it.to_str()).unwrap_or_default();
        date.split('-').map_while(|it| it.parse().ok())
    }

    fn log_end(&self) -> Option<LogEnd> {
        let mut numbers = self.numbers().skip(1);
        Some(LogEnd { epoch: numbers.next()?, file: numbers.next()?, size_bytes: numbers.next()? })
    }

    /// Leaves in `marks`, which holds `old`, the mark that `disk` should have.
    fn update(
        old: Option<Self>,
        marks: &Path,
        height: u64,
        disk: Disk,
    ) -> io::Result<Option<Self>> {
        match old {
            _ if disk.is_intact => {
                old.map_or_else(|| Self::make(marks), Ok)?.date(height, disk.saved).map(Some)
            }
            Some(old) => old.remove().map(|()| None),
            None => Ok(None),
        }
    }
}

fn identity(file: &Path) -> io::Result<String> {
    let metadata = fs::metadata(file)?;
    // A file system that keeps no birth times leaves only the inode to go by.
    let born = metadata.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    Ok(format!("{}-{}", metadata.ino(), born.unwrap_or_default().as_nanos()))
}

fn unless_missing(removed: io::Result<()>) -> io::Result<()> {
    removed.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// Whether the owner has answered, since this start, for whatever the node lacks. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Consent(Arc<AtomicBool>);

impl Consent {
    pub fn is_given(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

/// What a running sequencer knows of its folder.
pub(crate) struct Provenance {
    pub memory: Memory,
    pub consent: Consent,
    marks: PathBuf,
    mark: Option<Mark>,
    consent_file: PathBuf,
}

impl Provenance {
    pub fn of(data_dir: &Path) -> anyhow::Result<Self> {
        let (marks, consent) = (engine_folder(data_dir)?.join(MARKS), data_dir.join(CONSENT_FILE));
        let mark = Mark::find(&marks).with_context(|| format!("can't read {}", marks.display()))?;
        if mark.is_none() {
            tracing::warn!(
                "its folder is new or a copy, so it waits for peers that have kept theirs"
            );
        }
        // Consent that was there before this start may itself have come from a backup.
        unless_missing(fs::remove_file(&consent))
            .with_context(|| format!("can't remove {}", consent.display()))?;
        let memory = Memory::new(mark.is_some());
        memory.note_saved(mark.as_ref().and_then(Mark::log_end).unwrap_or_default());
        Ok(Self { memory, consent: Consent::default(), marks, mark, consent_file: consent })
    }

    /// Marks the folder once the node has caught up or its owner consents, and keeps the mark dated.
    /// The mark goes again if the folder turns out to lack votes, since nothing else would tell a restart.
    pub async fn keep(self, mut status: watch::Receiver<Status>) {
        let Self { memory, consent, marks, mut mark, consent_file } = self;
        let (mut disks, mut tips) = (memory.watch(), status.clone());
        loop {
            let (disk, marks, old) = (*disks.borrow_and_update(), marks.clone(), mark.clone());
            let height = status.borrow().tip_height;
            let Ok(updated) = spawn_blocking(move || Mark::update(old, &marks, height, disk)).await
            else {
                return;
            };
            let has_failed = updated.map(|new| mark = new).is_err();
            let is_waiting = !disk.is_intact || !status.borrow().has_rejoined();
            tokio::select! {
                _ = disks.changed() => {}
                true = async { tips.wait_for(|it| it.tip_height != height).await.is_ok() } => {}
                () = tokio::time::sleep(CONSENT_GAP), if has_failed => {}
                true = async { status.wait_for(Status::has_no_doubt).await.is_ok() }, if is_waiting => {
                    memory.restore();
                }
                () = take_consent(&consent_file), if is_waiting => {
                    tracing::warn!("its owner has accepted its history");
                    consent.0.store(true, Ordering::Relaxed);
                    memory.restore();
                }
            }
        }
    }
}

/// Dropping it loses no consent, since it doesn't yield between taking the file and returning.
async fn take_consent(file: &Path) {
    while fs::remove_file(file).is_err() {
        tokio::time::sleep(CONSENT_GAP).await;
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    const SAVED: LogEnd = LogEnd { epoch: 1, file: 2, size_bytes: 3 };

    /// Whether the folder passes for the original after `restore`. It was backed up a block earlier.
    fn is_original_after(restore: &str) -> bool {
        let folder = tempfile::tempdir().unwrap();
        let run = |script| {
            let ended = Command::new("sh").args(["-ec", script]).current_dir(&folder).status();
            assert!(ended.unwrap().success(), "{script}");
        };
        let data = folder.path().join("data");
        mark_as_original(&data).unwrap();
        run("cp -a data backup; tar cf backup.tar data");
        Provenance::of(&data).unwrap().mark.unwrap().date(1, SAVED).unwrap();
        assert_eq!(newest_height(&data), Some(1));
        run(restore);
        Provenance::of(&data).unwrap().memory.is_intact()
    }

    #[test]
    fn no_way_to_restore_files_passes_for_the_original() {
        for restore in [
            "rm -r data; mkdir data",
            "rm -r data/engine.*",
            "rm -r data; cp -a backup data",
            "rm -r data; mv backup data",
            "cp -a backup/. data",
            "cp -r backup/. data",
            "tar xf backup.tar",
        ] {
            assert!(!is_original_after(restore), "{restore}");
        }
    }

    /// Root may write anywhere, so the look is taken on a thread that has given that up.
    #[test]
    fn a_mark_that_could_not_have_been_removed_counts_for_nothing() {
        use std::os::unix::fs::PermissionsExt;

        let folder = tempfile::tempdir_in("/tmp").unwrap();
        let marks = folder.path().join(MARKS);
        Mark::make(&marks).unwrap();
        for (mode, counts) in [(0o555, false), (0o777, true)] {
            for path in [folder.path(), &marks] {
                fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
            }
            let marks = marks.clone();
            let looking = std::thread::spawn(move || {
                let _only_root_can =
                    rustix::thread::set_thread_uid(rustix::fs::Uid::from_raw(65_534));
                Mark::find(&marks).unwrap().is_some()
            });
            assert_eq!(looking.join().unwrap(), counts);
        }
    }

    #[test]
    fn the_original_stays_so_when_it_is_moved_or_its_modes_are_set() {
        assert!(is_original_after("mv data away; mv away data; chmod -R g+w data"));
    }

    #[tokio::test]
    async fn a_folder_that_turns_out_to_lack_votes_is_no_original_until_its_owner_consents() {
        let data = tempfile::tempdir().unwrap();
        mark_as_original(data.path()).unwrap();
        let provenance = Provenance::of(data.path()).unwrap();
        let (memory, marks) = (provenance.memory.clone(), provenance.marks.clone());
        let status = watch::Sender::new(Status::default());
        memory.note_saved(SAVED);
        tokio::spawn(provenance.keep(status.subscribe()));
        let until_dated = async |wanted: Option<&str>| {
            let is_wanted = |mark: Option<Mark>| {
                mark.as_ref().and_then(|it| it.0.extension()?.to_str()) == wanted
            };
            let looking = async {
                while !Mark::find(&marks).is_ok_and(is_wanted) {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
            };
            tokio::time::timeout(Duration::from_secs(30), looking).await
        };
        until_dated(Some("0-1-2-3")).await.unwrap();
        assert_eq!(Provenance::of(data.path()).unwrap().memory.watch().borrow().saved, SAVED);
        memory.lose();
        until_dated(None).await.expect("a restart would take it for the original");
        assert!(!memory.is_intact());

        File::create(data.path().join(CONSENT_FILE)).unwrap();
        until_dated(Some("0-0-0-0")).await.expect("its owner's consent is ignored");
        assert!(memory.is_intact());
    }

    #[test]
    fn consent_from_before_the_start_is_thrown_away() {
        let data = tempfile::tempdir().unwrap();
        File::create(data.path().join(CONSENT_FILE)).unwrap();
        let provenance = Provenance::of(data.path()).unwrap();
        assert!(!provenance.memory.is_intact() && !provenance.consent_file.exists());
    }
}
