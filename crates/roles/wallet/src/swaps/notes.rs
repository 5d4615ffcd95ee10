//! A folder beside the wallet's file, with a small file for each thing under way.
//!
//! Both ledgers have all that a refund needs. These add what neither shows: a funding or a claim that
//! was signed and then dropped.

use std::{
    fs::{self, File},
    io::{ErrorKind, Write},
    path::{Path, PathBuf},
};

use anyhow::Context;
use serde::{Serialize, de::DeserializeOwned};
use tempfile::NamedTempFile;

use crate::Bridge;

/// Where the wallet in this file keeps its notes of swaps on this bridge.
pub fn notes_folder(wallet: &Path, bridge: &Bridge) -> PathBuf {
    wallet.with_added_extension("swaps").join(bridge.quay.network().id.to_string())
}

/// A folder of notes, each a JSON file with a name.
pub struct Notes(PathBuf);

impl Notes {
    /// Makes the folder if there is none.
    pub fn open(folder: &Path) -> anyhow::Result<Self> {
        fs::create_dir_all(folder).with_context(|| format!("can't make {}", folder.display()))?;
        Ok(Self(folder.into()))
    }

    fn path_of(&self, name: &str) -> PathBuf {
        self.0.join(format!("{name}.json"))
    }

    /// It is on the disk when this returns.
    pub fn save(&self, name: &str, note: &impl Serialize) -> anyhow::Result<()> {
        let write = || {
            let mut file = NamedTempFile::new_in(&self.0)?;
            file.write_all(&serde_json::to_vec(note)?)?;
            file.as_file().sync_all()?;
            file.persist(self.path_of(name))?;
            anyhow::Ok(File::open(&self.0)?.sync_all()?)
        };
        write().with_context(|| format!("can't write in {}", self.0.display()))
    }

    /// None if there is no such note.
    pub fn read<T: DeserializeOwned>(&self, name: &str) -> anyhow::Result<Option<T>> {
        let path = self.path_of(name);
        let note = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            bytes => bytes
                .map_err(anyhow::Error::from)
                .and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
        };
        note.with_context(|| format!("can't read {}; move it away", path.display()))
    }

    /// One that stays, by a failure, does no harm.
    pub fn remove(&self, name: &str) {
        _ = fs::remove_file(self.path_of(name));
    }

    /// Those whose names begin with `prefix`.
    pub fn all<T: DeserializeOwned>(&self, prefix: &str) -> anyhow::Result<Vec<T>> {
        let mut notes = Vec::new();
        for entry in fs::read_dir(&self.0)? {
            let name = entry?.file_name();
            let name = name.to_str().and_then(|name| name.strip_suffix(".json"));
            if let Some(name) = name.filter(|name| name.starts_with(prefix)) {
                notes.extend(self.read(name)?);
            }
        }
        Ok(notes)
    }
}
