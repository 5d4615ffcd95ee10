//! The ceremony's files.

use std::path::Path;

use anyhow::{Context, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(super) const PUBLIC: u32 = 0o644;
pub(super) const PRIVATE: u32 = 0o600;

pub(super) fn read<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let read = || anyhow::Ok(serde_json::from_str(&node_runtime::read_text(path)?)?);
    read().with_context(|| format!("can't read {}", path.display()))
}

pub(super) fn write_json(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    write(path, &serde_json::to_vec_pretty(value)?)
}

/// Puts `value` in the place of what the file holds, all or nothing.
pub(super) fn replace_json(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    let draft = path.with_added_extension("new");
    let _there_is_seldom_one = std::fs::remove_file(&draft);
    write_json(&draft, value)?;
    std::fs::rename(draft, path).with_context(|| format!("can't write {}", path.display()))?;
    Ok(std::fs::File::open(std::path::absolute(path)?.with_file_name("."))?.sync_all()?)
}

pub(super) fn write(path: &Path, contents: &[u8]) -> anyhow::Result<()> {
    write_as(path, contents, PUBLIC)
}

/// A step may be run again, but never replaces a file with something else.
pub(super) fn write_as(path: &Path, contents: &[u8], mode: u32) -> anyhow::Result<()> {
    if let Ok(old) = std::fs::read(path) {
        ensure!(old == contents, "{} exists and differs; move it away first", path.display());
        return Ok(());
    }
    let folder = path.parent().map_or(Ok(()), std::fs::create_dir_all);
    let written = folder.and_then(|()| node_runtime::create_file(path, contents, mode));
    written.with_context(|| format!("can't write {}", path.display()))
}
