//! Seeing to it that the record of a run that didn't pass outlives its folder's next use.

use std::path::{Path, PathBuf};
use std::{fs, io};

use audit::record::{RECORD_FILE, STATEMENTS_FILE};

use super::report::REPORT_FILE;
use super::timeline::TIMELINE_FILE;
use crate::cluster::evidence;

/// The nodes' folders, in a run's folder.
pub(super) const CLUSTER_FOLDER: &str = "cluster";
/// Is in a run's folder from its start until it passes, so a run that was killed counts as failed.
const UNPASSED_FILE: &str = "unpassed";

/// The folder of a run that has not passed. Dropping it copies that to where `FERRY_KEEP` says.
pub(super) struct Evidence(PathBuf);

impl Evidence {
    /// Moves the files of an earlier run that didn't pass into `failed-N`.
    pub fn begin(folder: &Path) -> io::Result<Self> {
        if folder.join(UNPASSED_FILE).exists() {
            let mut names = (1..).map(|number| folder.join(format!("failed-{number}")));
            let aside = names.find(|name| !name.exists()).expect("the numbers never end");
            fs::create_dir(&aside)?;
            let files = [RECORD_FILE, REPORT_FILE, STATEMENTS_FILE, TIMELINE_FILE, CLUSTER_FOLDER];
            for file in files.into_iter().filter(|file| folder.join(file).exists()) {
                fs::rename(folder.join(file), aside.join(file))?;
            }
            eprintln!("the last run here didn't pass, and is kept in {}", aside.display());
        }
        fs::create_dir_all(folder)?;
        fs::write(folder.join(UNPASSED_FILE), "")?;
        Ok(Self(folder.into()))
    }

    /// The run passed.
    pub fn dismiss(self) -> io::Result<()> {
        fs::remove_file(self.0.join(UNPASSED_FILE))
    }
}

impl Drop for Evidence {
    fn drop(&mut self) {
        if self.0.join(UNPASSED_FILE).exists() {
            evidence::keep(&self.0);
        }
    }
}
