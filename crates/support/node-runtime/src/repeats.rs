//! Refusing a paying command that may be a retry of one that has paid.
//!
//! A process can't learn whether its caller saw it succeed: a timeout can fire while it exits. So a
//! command leaves a note of its result, and the same command is refused while that note stands. See
//! `journal/repeated-commands.md`.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::Context;

/// How long a note stands after its command, or after a refusal. Retry loops pause for less, and jobs
/// that pay by the hour for longer.
const RETRIED_WITHIN: Duration = Duration::from_mins(15);
/// The note of a command that has yet to reach its end. It stands until a run has been refused for it.
const ENDING: &str = "ending";
/// A note that stands for [`RETRIED_WITHIN`] from its file's time.
const ENDED: &str = "ended";

/// The same command has paid, so this run paid nothing. Its process exits with [`Self::EXIT_STATUS`].
#[derive(Debug, thiserror::Error)]
#[error(
    "nothing was sent, since this may be a retry: the same command has paid already. To pay another \
     time, add {}--again. It printed:\n{result}",
    if *.has_again { "one more " } else { "" }
)]
pub struct Repeated {
    /// What the earlier run printed.
    pub result: String,
    has_again: bool,
}

impl Repeated {
    /// By this a retry loop can tell it from a failure, and stop.
    pub const EXIT_STATUS: u8 = 3;
}

/// What earlier runs of one command have left. Call [`Self::check`] before making a new payment. Once
/// its result is printed, [`Self::note`] that, forget the payment, and [`Self::exit`].
pub struct Repeats {
    folder: PathBuf,
    name: String,
    has_again: bool,
}

impl Repeats {
    /// `order` names what is paid and to whom, in the same words at each run. `again` is how often the
    /// command has `--again`.
    pub fn of(folder: PathBuf, order: &str, again: u8) -> Self {
        let digest = blake3::hash(order.as_bytes()).to_hex();
        Self { folder, name: format!("{}-{again}", &digest[..32]), has_again: again > 0 }
    }

    /// The same, for a command that pays out of the node with this data folder.
    pub fn of_node(data_dir: &Path, order: &str, again: u8) -> Self {
        Self::of(data_dir.join("paid"), order, again)
    }

    fn path(&self, kind: &str) -> PathBuf {
        self.folder.join(&self.name).with_extension(kind)
    }

    /// Why this run may be a retry, if it may. That renews the note, so a loop of retries never pays.
    pub fn find(&self) -> anyhow::Result<Option<Repeated>> {
        let (ending, ended) = (self.path(ENDING), self.path(ENDED));
        let find = || {
            let Some(standing) = [&ending, &ended].into_iter().find(|path| stands(path)) else {
                return io::Result::Ok(None);
            };
            File::options().write(true).open(standing)?.set_modified(SystemTime::now())?;
            fs::rename(standing, &ended)?;
            Ok(Some(Repeated { result: fs::read_to_string(&ended)?, has_again: self.has_again }))
        };
        find().with_context(|| format!("can't use {}", ended.display()))
    }

    /// Fails with [`Repeated`] if this run may be a retry.
    pub fn check(&self) -> anyhow::Result<()> {
        self.find()?.map_or(Ok(()), |repeated| Err(repeated.into()))
    }

    /// Keeps what this run has printed, and deletes the notes that no longer stand.
    pub fn note(&self, result: &str) -> anyhow::Result<()> {
        let write = || {
            fs::create_dir_all(&self.folder)?;
            for entry in fs::read_dir(&self.folder)? {
                let path = entry?.path();
                if path.extension() == Some(ENDED.as_ref()) && !stands(&path) {
                    let _is_harmless_if_left = fs::remove_file(path);
                }
            }
            match crate::create_file(&self.path(ENDING), result.as_bytes(), 0o600) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
                made => made,
            }
        };
        write().with_context(|| format!("can't write in {}", self.folder.display()))
    }

    /// Ends the process with success. A command that has `--again` leaves no note, so that a script can
    /// pay many times. A kill after that would let a retry pay, so nothing else is done in between.
    pub fn exit(self) -> ! {
        self.end();
        std::process::exit(0)
    }

    /// It is not flushed, since losing it only costs a refusal.
    fn end(self) {
        let _only_refuses_if_left = match self.has_again {
            true => fs::remove_file(self.path(ENDING)),
            false => fs::rename(self.path(ENDING), self.path(ENDED)),
        };
    }
}

/// A note that can't be read, or is dated after now, stands.
fn stands(note: &Path) -> bool {
    match fs::metadata(note).and_then(|metadata| metadata.modified()) {
        Ok(_) if note.extension() == Some(ENDING.as_ref()) => true,
        Ok(time) => !time.elapsed().is_ok_and(|age| age >= RETRIED_WITHIN),
        Err(error) => error.kind() != ErrorKind::NotFound,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Dates each note `minutes` earlier.
    fn wait(folder: &Path, minutes: u64) {
        for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
            let time = entry.metadata().unwrap().modified().unwrap() - Duration::from_mins(minutes);
            File::options().write(true).open(entry.path()).unwrap().set_modified(time).unwrap();
        }
    }

    #[test]
    fn a_loop_of_retries_never_pays_and_a_later_command_does() {
        let folder = tempfile::tempdir().unwrap();
        let run = |order, again| Repeats::of(folder.path().into(), order, again);
        run("send 1", 0).note("Sent.").unwrap();
        run("send 1", 0).end();
        for _ in 0..5 {
            wait(folder.path(), 8);
            assert_eq!(run("send 1", 0).find().unwrap().unwrap().result, "Sent.");
        }
        run("send 2", 0).check().unwrap();
        run("send 1", 1).check().unwrap();
        wait(folder.path(), 15);
        run("send 1", 0).check().unwrap();
        run("send 2", 0).note("Sent.").unwrap();
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    }

    #[test]
    fn a_command_that_died_before_its_end_is_refused_however_late_and_with_again_too() {
        let folder = tempfile::tempdir().unwrap();
        let run = |again| Repeats::of(folder.path().into(), "send 1", again);
        run(1).note("Sent.").unwrap();
        run(1).end();
        run(1).check().unwrap();
        for again in [0, 1] {
            run(again).note("Sent.").unwrap();
            wait(folder.path(), 100_000);
            for _ in 0..2 {
                assert!(run(again).check().unwrap_err().is::<Repeated>());
            }
            run(again + 1).check().unwrap();
        }
    }
}
