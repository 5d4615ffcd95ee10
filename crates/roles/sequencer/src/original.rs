//! Telling the folder that a sequencer last voted from, the *original*, from an empty one or a copy.
//!
//! The original has a mark: an empty file that is named after its own inode and birth time. No copy
//! of a file has both. The name also ends with the newest block's height, so a backup that is poured
//! over the original leaves a second mark there, and is recognised too. An image of a whole disk is
//! not. See `journal/original-folders.md`.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Context;
use consensus::Status;
use consensus::rejoin::Memory;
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

/// A mark that names itself truly.
#[derive(Clone)]
struct Mark(PathBuf);

impl Mark {
    /// The mark in `marks`, if there is just one and it is no copy.
    fn find(marks: &Path) -> io::Result<Option<Self>> {
        let files = match fs::read_dir(marks) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            files => files?.collect::<io::Result<Vec<_>>>()?,
        };
        let [file] = &files[..] else { return Ok(None) };
        let path = file.path();
        Ok((path.file_stem() == Some(identity(&path)?.as_ref())).then_some(Self(path)))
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
        fs::remove_file(&self.0)?;
        File::open(self.0.with_file_name("."))?.sync_all()
    }

    /// This needs no flush, since either name is true.
    fn date(self, height: u64) -> io::Result<Self> {
        let path = self.0.with_extension(height.to_string());
        fs::rename(self.0, &path).map(|()| Self(path))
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

/// What a running sequencer knows of its folder.
pub(crate) struct Provenance {
    pub memory: Memory,
    marks: PathBuf,
    mark: Option<Mark>,
    consent: PathBuf,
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
        Ok(Self { memory: Memory::new(mark.is_some()), marks, mark, consent })
    }

    /// Marks the folder once the node has caught up or its owner consents, and keeps the mark dated.
    /// The mark goes again if the folder turns out to lack votes, since nothing else would tell a restart.
    pub async fn keep(self, mut status: watch::Receiver<Status>) {
        let Self { memory, marks, mut mark, consent } = self;
        let mut dated = None;
        loop {
            if !memory.is_intact() {
                if let Some(old) = mark.take()
                    && let Ok(Err(error)) = spawn_blocking(|| old.remove()).await
                {
                    tracing::warn!(%error, "can't remove the mark of an original folder");
                }
                tokio::select! {
                    Ok(_) = status.wait_for(Status::has_rejoined) => {}
                    () = take_consent(&consent) => tracing::warn!("its owner has accepted its history"),
                }
                memory.restore();
                dated = None;
            }
            let (height, marks, old) = (status.borrow().tip_height, marks.clone(), mark.clone());
            if dated.replace(height) != Some(height) {
                let date = move || old.map_or_else(|| Mark::make(&marks), |it| it.date(height));
                // After a failure the old mark stands, or the next block brings another try.
                mark = spawn_blocking(date).await.ok().and_then(Result::ok).or(mark);
            }
            tokio::select! {
                changed = status.changed() => if changed.is_err() { return },
                () = memory.until_lost() => {}
            }
        }
    }
}

async fn take_consent(file: &Path) {
    while tokio::fs::remove_file(file).await.is_err() {
        tokio::time::sleep(CONSENT_GAP).await;
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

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
        Provenance::of(&data).unwrap().mark.unwrap().date(1).unwrap();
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

    /// A rename keeps inodes and birth times, as an image of the disk does.
    #[test]
    #[should_panic(expected = "an old image passes for the original")] // Known issue N422.
    fn an_image_that_the_node_has_outrun_is_not_the_original() {
        let folder = tempfile::tempdir().unwrap();
        let [data, image] = ["data", "image"].map(|it| folder.path().join(it));
        mark_as_original(&data).unwrap();
        fs::rename(&data, &image).unwrap();
        mark_as_original(&data).unwrap();
        Provenance::of(&data).unwrap().mark.unwrap().date(1).unwrap();

        fs::remove_dir_all(&data).unwrap();
        fs::rename(&image, &data).unwrap();
        let is_intact = Provenance::of(&data).unwrap().memory.is_intact();
        assert!(!is_intact, "an old image passes for the original");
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
        let status = watch::Sender::new(Status { tip_height: 1, ..Status::default() });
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
        until_dated(Some("1")).await.unwrap();
        memory.lose();
        until_dated(None).await.expect("a restart would take it for the original");
        assert!(!memory.is_intact());

        File::create(data.path().join(CONSENT_FILE)).unwrap();
        until_dated(Some("0")).await.expect("its owner's consent is ignored");
        assert!(memory.is_intact());
    }

    #[test]
    fn consent_from_before_the_start_is_thrown_away() {
        let data = tempfile::tempdir().unwrap();
        File::create(data.path().join(CONSENT_FILE)).unwrap();
        let provenance = Provenance::of(data.path()).unwrap();
        assert!(!provenance.memory.is_intact() && !provenance.consent.exists());
    }
}
