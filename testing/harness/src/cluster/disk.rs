//! A node's data folder, and what a fault can do to it.

use std::path::Path;
use std::{fs, io};

/// The disk that a node comes back with. Its key and configuration always survive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Disk {
    /// As the node left it.
    #[default]
    Kept,
    /// With nothing on it.
    Empty,
    /// As it was at the last [`Cluster::copy_disk`](super::Cluster::copy_disk).
    Old,
}

pub(super) fn empty(folder: &Path) -> io::Result<()> {
    if folder.exists() {
        fs::remove_dir_all(folder)?;
    }
    fs::create_dir_all(folder)
}

/// Makes `to` a copy of `from`.
pub(super) fn copy(from: &Path, to: &Path) -> io::Result<()> {
    copy_without(from, to, &[])
}

/// As [`copy`], but for whatever has one of these names, at any depth.
pub(super) fn copy_without(from: &Path, to: &Path, names: &[&str]) -> io::Result<()> {
    let entries = fs::read_dir(from)?;
    empty(to)?;
    for entry in entries {
        let entry = entry?;
        let target = to.join(entry.file_name());
        if names.iter().any(|name| entry.file_name() == *name) {
            continue;
        }
        if entry.file_type()?.is_dir() {
            copy_without(&entry.path(), &target, names)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

/// The size of a folder's files. A running node may delete one at any moment; it then counts as 0.
pub(super) fn size_bytes(folder: &Path) -> u64 {
    let size = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => size_bytes(&entry.path()),
        Ok(metadata) => metadata.len(),
        Err(_) => 0,
    };
    fs::read_dir(folder).into_iter().flatten().flatten().map(size).sum()
}
