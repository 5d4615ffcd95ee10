//! What a command has signed and not yet reported, so that running it again pays nothing more.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::{Serialize, de::DeserializeOwned};

use crate::Repeats;

/// A note about one payment. Keep it before sending anything, and forget it once the user is told.
pub struct Unreported(PathBuf);

impl Unreported {
    /// `payment` names what is paid and to whom, in the same words at each run.
    pub fn of(data_dir: &Path, payment: &str) -> Self {
        let digest = blake3::hash(payment.as_bytes()).to_hex();
        Self(data_dir.join(format!("unreported-{}.json", &digest[..16])))
    }

    /// What an earlier run kept.
    pub fn read<T: DeserializeOwned>(&self) -> anyhow::Result<Option<T>> {
        let read = || match std::fs::read(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => anyhow::Ok(None),
            text => Ok(Some(serde_json::from_slice(&text?)?)),
        };
        read().with_context(|| format!("can't read {}", self.0.display()))
    }

    /// It fails if another run has kept something meanwhile.
    pub fn keep<T: Serialize>(&self, note: &T) -> anyhow::Result<()> {
        let write = || {
            self.0.parent().map(std::fs::create_dir_all).transpose()?;
            anyhow::Ok(crate::create_file(&self.0, &serde_json::to_vec(note)?, 0o600)?)
        };
        write().with_context(|| format!("can't write {}", self.0.display()))
    }

    /// What an earlier run kept, or else `fresh`, which is then kept. With it comes its [`Self::hold`].
    pub fn read_or_keep<T: Serialize + DeserializeOwned>(
        &self,
        fresh: T,
    ) -> anyhow::Result<(T, std::fs::File)> {
        let Some(earlier) = self.read()? else {
            self.keep(&fresh)?;
            return Ok((fresh, self.hold()?));
        };
        let running = self.hold()?;
        eprintln!("An earlier run began this payment. This one finishes it, and makes no other.");
        Ok((earlier, running))
    }

    /// Keeps other runs from taking what is kept for their own, while the result lives.
    pub fn hold(&self) -> anyhow::Result<std::fs::File> {
        let file = std::fs::File::open(&self.0)
            .with_context(|| format!("can't read {}", self.0.display()))?;
        file.try_lock().context("an equal command is still running")?;
        Ok(file)
    }

    /// Prints the payment's `result`, and leaves that in `repeats` in place of this note.
    pub fn report(&self, result: &str, repeats: &Repeats) -> anyhow::Result<()> {
        println!("{result}");
        repeats.note(result)?;
        self.forget()
    }

    /// The next run makes a new payment.
    pub fn forget(&self) -> anyhow::Result<()> {
        std::fs::remove_file(&self.0).with_context(|| format!("can't remove {}", self.0.display()))
    }

    /// What to tell a user whose payment has no proven outcome.
    pub fn advice(&self) -> String {
        let file = self.0.display();
        format!("running this again won't pay twice; to make another such payment, delete {file}")
    }
}

#[cfg(test)]
mod tests {
    use super::Unreported;

    #[test]
    fn a_second_run_takes_up_a_payment_only_once_the_first_has_ended() {
        let folder = tempfile::tempdir().unwrap();
        let unreported = Unreported::of(folder.path(), "send");
        let first = unreported.read_or_keep(1).unwrap();
        unreported.read_or_keep(2).unwrap_err();
        drop(first);
        assert_eq!(unreported.read_or_keep(2).unwrap().0, 1);
    }
}
