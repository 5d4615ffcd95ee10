//! A devnet's folder: who may empty it, and what a kept devnet needs to start again.

use std::{
    fs::File,
    io::Write,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use harness::bridge::SavedBridge;
use serde::{Deserialize, Serialize};

use super::shape::Shape;

/// Marks a folder as a devnet's, so that no other is ever emptied. A running devnet locks it, and
/// writes its web app's URL in it.
const MARKER_FILE: &str = "devnet.lock";
const KEPT_FILE: &str = "devnet.json";

/// A folder that this process has locked.
pub(super) struct Folder {
    pub path: PathBuf,
    marker: File,
}

/// A devnet that was started with `--keep`.
#[derive(Serialize, Deserialize)]
pub(super) struct Kept {
    pub shape: Shape,
    pub bridge: SavedBridge,
}

impl Folder {
    pub fn is_kept(path: &Path) -> bool {
        path.join(KEPT_FILE).exists()
    }

    /// Locks the folder. It is emptied, unless it holds a kept devnet.
    pub fn claim(path: &Path, keep: bool) -> anyhow::Result<(Self, Option<Kept>)> {
        let (path, shown) = (std::path::absolute(path)?, path.display());
        std::fs::create_dir_all(&path).with_context(|| format!("can't make {shown}"))?;
        let (marker_file, old) = (path.join(MARKER_FILE), std::fs::read_dir(&path)?);
        let old = old.map(|entry| Ok(entry?.path())).collect::<std::io::Result<Vec<_>>>()?;
        if !old.is_empty() && !old.contains(&marker_file) {
            bail!("{shown} holds files that are not a devnet's; name another with --dir");
        }
        let marker = File::options().create(true).append(true).open(&marker_file)?;
        if marker.try_lock().is_err() {
            bail!("a devnet is running in {shown}; stop it, or name another --dir");
        }
        marker.set_len(0)?;
        if old.contains(&path.join(KEPT_FILE)) {
            ensure!(keep, "{shown} holds a kept devnet; go on with --keep, or delete that folder");
            let kept = serde_json::from_slice(&std::fs::read(path.join(KEPT_FILE))?)?;
            return Ok((Self { path, marker }, Some(kept)));
        }
        for old in old.iter().filter(|old| **old != marker_file) {
            if old.is_dir() { std::fs::remove_dir_all(old) } else { std::fs::remove_file(old) }?;
        }
        Ok((Self { path, marker }, None))
    }

    pub fn keep(&self, kept: &Kept) -> anyhow::Result<()> {
        let json = serde_json::to_vec_pretty(kept)?;
        Ok(node_runtime::create_file(&self.path.join(KEPT_FILE), &json, 0o644)?)
    }

    pub fn announce(&mut self, web_url: &str) -> std::io::Result<()> {
        self.marker.write_all(web_url.as_bytes())
    }
}

/// Where the devnet in `folder` serves its web app, if it is running.
pub(super) fn web_url(folder: &Path) -> Option<String> {
    let marker = File::open(folder.join(MARKER_FILE)).ok()?;
    let is_running = marker.try_lock_shared().is_err();
    std::io::read_to_string(marker).ok().filter(|url| is_running && !url.is_empty())
}
