//! Opening archives whose files were copied at different moments, as by a backup of a running node.
//!
//! An archive has marks of how much its other files hold, and commonware refuses one that falls short
//! of them. Without marks it recovers as from a crash, and keeps the entries that check out. Peers
//! then supply the rest, or a snapshot. No log of votes is touched.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use commonware_codec::varint::UInt;
use commonware_storage::archive::{self, Archive};
use commonware_storage::journal;
use commonware_storage::metadata::{self, Metadata};
use commonware_utils::sequence::U64;

use crate::stores::{ARCHIVE_PARTS, Stores};
use crate::{Config, Runtime};

/// How marshal ends the names of a cache's marks, keys and values.
const CACHE_PARTS: [&str; 3] = ["metadata", "key", "value"];
/// Where marshal notes the height that it has delivered: the end of a folder's name, and a key.
const PROGRESS: (&str, U64) = ("application-metadata", U64::new(0xFF));
/// With a number, the name of a copy. It lies beside the engine's folder, and is never deleted.
const COPY: &str = "torn-blocks";

/// Drops the marks of each archive in `folder` that is proved to fall short of them, having copied
/// that archive. Returns the copy, if it made one. Any other failure to open changes nothing, and is
/// returned, since marshal would leave its cause out.
pub async fn mend(
    context: impl Runtime,
    folder: &Path,
    config: &Config,
) -> io::Result<Option<PathBuf>> {
    let stores = Stores::new(&config.disk, config.member.committee.seats().len());
    check_headers(&context, folder).await?;
    let mut torn = Vec::new();
    for (nth, parts) in archives_in(folder)?.into_iter().enumerate() {
        // Opening checks the checksums of values and decodes none, so any type will do.
        let context = context.child("archive").with_attribute("nth", nth);
        let opened = stores.open_archive::<_, u8>(context, parts.clone(), ()).await;
        if let Err(error) = opened {
            if !is_proof(&error) {
                return Err(io::Error::other(format!("can't open {}: {error}", parts[1])));
            }
            tracing::warn!(archive = parts[1], %error, "an archive falls short of its marks");
            torn.push(parts);
        }
    }
    let copy = (!torn.is_empty()).then(|| copy(folder, torn.iter().flatten())).transpose()?;
    for [marks, ..] in &torn {
        fs::remove_dir_all(folder.join(marks))?;
    }
    File::open(folder)?.sync_all()?;
    forget_false_progress(context, &stores, &config.disk).await.map_err(io::Error::other)?;
    Ok(copy)
}

/// Opens each file of marks or other metadata, which an archive has even before its first entry.
async fn check_headers(disk: &impl Runtime, folder: &Path) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let Ok(partition) = entry?.file_name().into_string() else { continue };
        if [ARCHIVE_PARTS, CACHE_PARTS].iter().any(|[marks, ..]| partition.ends_with(marks)) {
            for name in disk.scan(&partition).await.map_err(io::Error::other)? {
                disk.open(&partition, &name).await.map_err(io::Error::other)?;
            }
        }
    }
    Ok(())
}

/// Drops marshal's note of its progress, if that is beyond what its archives hold. It would never
/// fetch those blocks again, and a halted Quay makes no later one to move it on.
async fn forget_false_progress(
    context: impl Runtime,
    stores: &Stores,
    disk: &str,
) -> Result<(), archive::Error> {
    let config = metadata::Config { partition: format!("{disk}-{}", PROGRESS.0), codec_config: () };
    let progress = Metadata::<_, U64, UInt<u64>>::init(context.child("progress"), config).await?;
    let delivered = progress.get(&PROGRESS.1).map_or(0, |height| height.0);
    for name in ["blocks", "certificates"] {
        let archive = stores.archive::<_, u8>(&context, name, ()).await?;
        if archive.last_index().unwrap_or(0) < delivered {
            tracing::warn!(name, delivered, "an archive is older than the engine's other files");
            return Ok(progress.destroy().await?);
        }
    }
    Ok(())
}

/// Whether `error` is about what the files hold, and not about reaching them.
fn is_proof(error: &archive::Error) -> bool {
    match error {
        archive::Error::Journal(journal::Error::Corruption(_)) => true,
        archive::Error::Journal(journal::Error::Runtime(commonware_runtime::Error::Io(error))) => {
            error.kind() == io::ErrorKind::UnexpectedEof
        }
        _ => false,
    }
}

/// The folders of each archive that has marks.
fn archives_in(folder: &Path) -> io::Result<Vec<[String; 3]>> {
    let mut archives = Vec::new();
    for entry in fs::read_dir(folder)? {
        let Ok(name) = entry?.file_name().into_string() else { continue };
        let Some((stem, ending)) = name.rsplit_once('-') else { continue };
        for parts in [ARCHIVE_PARTS, CACHE_PARTS].into_iter().filter(|parts| parts[0] == ending) {
            let parts = parts.map(|part| format!("{stem}-{part}"));
            // A backup may lack a folder. Marshal also keeps metadata that is no archive's.
            if parts[1..].iter().any(|it| folder.join(it).exists()) {
                archives.push(parts);
            }
        }
    }
    Ok(archives)
}

/// Recovery cuts off whatever follows a missing entry, though that may be sound.
fn copy<'a>(folder: &Path, names: impl Iterator<Item = &'a String>) -> io::Result<PathBuf> {
    let paths = (1..=u16::MAX).map(|nth| folder.with_file_name(format!("{COPY}-{nth}")));
    let copy = paths.into_iter().find(|it| !it.exists()).ok_or(io::ErrorKind::StorageFull)?;
    fs::create_dir(&copy)?;
    let fill = || {
        for name in names.filter(|it| folder.join(it).exists()) {
            fs::create_dir(copy.join(name))?;
            for file in fs::read_dir(folder.join(name))? {
                let (from, to) =
                    file.map(|it| (it.path(), copy.join(name).join(it.file_name())))?;
                fs::copy(from, &to)?;
                File::open(to)?.sync_all()?;
            }
            File::open(copy.join(name))?.sync_all()?;
        }
        copy.ancestors().take(2).try_for_each(|it| File::open(it.join("."))?.sync_all())
    };
    // Nothing has changed yet, and a part of a copy at each start would fill the disk.
    fill().inspect_err(|_| drop(fs::remove_dir_all(&copy)))?;
    Ok(copy)
}
