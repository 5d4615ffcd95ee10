//! One node of a cluster: its files and, while it runs, its process.

use std::ffi::OsString;
use std::fmt;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use rustix::process::Signal;

use super::disk::{self, Disk};
use super::process::{Process, Usage};

/// A node's key file, as its configuration should name it.
pub const KEY_FILE: &str = "key";
/// A node's data folder, as its configuration should name it.
pub const DATA_FOLDER: &str = "data";
/// A node's configuration, in its folder.
pub const CONFIG_FILE: &str = "config.toml";
pub(super) const OLD_DATA_FOLDER: &str = "data.old";
const LOG_FILE: &str = "log";

/// Names a node, such as `sequencer-3`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeId {
    /// The subcommand of `ferry` that runs it.
    pub role: &'static str,
    /// Its number among the nodes of that role, from 0.
    pub index: usize,
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.role, self.index)
    }
}

pub(super) struct Member {
    pub(super) http: SocketAddr,
    /// What comes between the program and `--config`.
    pub(super) command: Vec<String>,
    /// Whether it runs at a lower priority than this process.
    pub(super) is_nice: bool,
    /// The variables that it gets besides this process's.
    pub(super) environment: Vec<(&'static str, OsString)>,
    is_sequencer: bool,
    folder: PathBuf,
    process: Option<Process>,
    paused: bool,
    is_writable: bool,
    earlier_lives: Usage,
}

impl Member {
    pub(super) fn new(id: NodeId, folder: PathBuf, http: SocketAddr) -> Self {
        let command = vec![id.role.to_owned()];
        Self {
            http,
            command,
            is_nice: false,
            environment: Vec::new(),
            is_sequencer: id.role == "sequencer",
            folder,
            process: None,
            paused: false,
            is_writable: true,
            earlier_lives: Usage::default(),
        }
    }

    pub(super) fn start(&mut self, program: &Path, disk: Disk) -> anyhow::Result<()> {
        self.kill();
        let data = self.folder.join(DATA_FOLDER);
        let is_new = disk::size_bytes(&data) == 0 && !self.folder.join(LOG_FILE).exists();
        match disk {
            // As the ceremony does for a founder.
            Disk::Kept if is_new && self.is_sequencer => sequencer::mark_as_original(&data)?,
            Disk::Kept => std::fs::create_dir_all(&data)?,
            Disk::Empty => disk::empty(&data)?,
            Disk::Old => disk::copy(&self.folder.join(OLD_DATA_FOLDER), &data)
                .context("can't restore an old disk: was a copy taken?")?,
        }
        let mut arguments: Vec<OsString> = self.command.iter().map(Into::into).collect();
        arguments.extend(["--config".into(), self.folder.join(CONFIG_FILE).into()]);
        let log = self.folder.join(LOG_FILE);
        let limits = (self.is_writable, self.is_nice);
        self.process = Some(Process::start(program, &arguments, &self.environment, &log, limits)?);
        Ok(())
    }

    pub(super) fn signal(&mut self, signal: Signal) -> std::io::Result<()> {
        self.paused = signal == Signal::STOP;
        self.process.as_mut().map_or(Ok(()), |process| process.signal(signal))
    }

    pub(super) fn set_writable(&mut self, is_writable: bool) -> std::io::Result<()> {
        self.is_writable = is_writable;
        self.process.as_mut().map_or(Ok(()), |process| process.set_writable(is_writable))
    }

    /// Sends SIGKILL without waiting for the end, so that many nodes can die at one moment.
    pub(super) fn strike(&mut self) -> Option<Process> {
        self.earlier_lives = self.usage();
        let _dropping_it_kills_too = self.signal(Signal::KILL);
        self.process.take()
    }

    fn kill(&mut self) {
        drop(self.strike());
    }

    /// Holds the process still meanwhile, so that the copy is a disk that a crash could have left.
    pub(super) fn copy_disk(&mut self) -> anyhow::Result<()> {
        let was_paused = self.paused;
        self.signal(Signal::STOP)?;
        while self.process.as_ref().is_some_and(|process| !process.is_still()) {
            std::thread::sleep(Duration::from_millis(1));
        }
        let copied = disk::copy(&self.folder.join(DATA_FOLDER), &self.folder.join(OLD_DATA_FOLDER));
        if !was_paused {
            self.signal(Signal::CONT)?;
        }
        Ok(copied?)
    }

    pub(super) fn delete_disks(&self) {
        for folder in [DATA_FOLDER, OLD_DATA_FOLDER] {
            let _may_not_exist = std::fs::remove_dir_all(self.folder.join(folder));
        }
    }

    pub(super) fn is_running(&mut self) -> bool {
        self.process.as_mut().is_some_and(|process| process.exit_status().is_none())
    }

    /// How the process ended, if it did so by itself.
    pub(super) fn crash(&mut self) -> Option<String> {
        let status = self.process.as_mut()?.exit_status()?;
        Some(format!("{status}\n{}", self.log_tail()))
    }

    pub(super) fn usage(&self) -> Usage {
        self.earlier_lives.and(self.usage_of_this_life())
    }

    pub(super) fn usage_of_this_life(&self) -> Usage {
        self.process.as_ref().map(Process::usage).unwrap_or_default()
    }

    pub(super) fn mapped_files(&self) -> String {
        self.process.as_ref().map(Process::mapped_files).unwrap_or_default()
    }

    pub(super) fn log(&self) -> String {
        std::fs::read_to_string(self.folder.join(LOG_FILE)).unwrap_or_default()
    }

    pub(super) fn log_tail(&self) -> String {
        const LINES: usize = 15;
        let log = self.log();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(LINES)..].join("\n")
    }
}
