//! A store's version is in its name, as in `blocks.v2.redb`. So it is known before the file is opened,
//! no damage can change it, and no file of another version is ever salvaged or replaced.

use std::path::{Path, PathBuf};

use params::formats::Format;

use crate::Error;

/// Where in `folder` this release keeps the file or folder `stem`, unless another version of it is there.
pub fn locate(folder: &Path, stem: &str, ending: &str, format: Format) -> Result<PathBuf, Error> {
    let version_of = |name: &str| {
        name.strip_prefix(stem)?.strip_suffix(ending)?.strip_prefix(".v")?.parse().ok()
    };
    // Opening the store reports a folder that can't be read.
    for entry in std::fs::read_dir(folder).into_iter().flatten().flatten() {
        if let Some(Err(other)) =
            entry.file_name().to_str().and_then(version_of).map(|it| format.check(it))
        {
            return Err(Error { file: entry.path(), reason: other.to_string() });
        }
    }
    Ok(folder.join(format!("{stem}.v{}{ending}", format.version)))
}
