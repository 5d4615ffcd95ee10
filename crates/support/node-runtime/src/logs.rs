//! Structured logs on standard error.

use std::io::IsTerminal;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tracing_subscriber::EnvFilter;

/// The `[log]` table of every role's configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogConfig {
    /// A level, or levels by module: `"warn,relay=debug"`.
    pub level: String,
    /// One JSON object a line, for collectors, in place of text for people.
    ///
    /// A collector can then search by field, a gain that wasn't measured. It is off by default
    /// because it is hard to read at a terminal. Turn it on where logs are shipped. No journal
    /// entry is about it.
    pub json: bool,
}

impl Default for LogConfig {
    fn default() -> Self {
        // At `info` the consensus engine formats several spans for every vote.
        Self { level: "info,commonware=warn".to_owned(), json: false }
    }
}

/// Starts the logs. A process has one log, so later calls change nothing.
pub fn init(config: &LogConfig) -> anyhow::Result<()> {
    let filter = EnvFilter::try_new(&config.level)
        .with_context(|| format!("`{}` is not a log level", config.level))?;
    let logs = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(std::io::stderr)
        // It would report a line that can't be written on standard error too, which panics.
        .log_internal_errors(false)
        .with_ansi(std::io::stderr().is_terminal());
    let _already_started =
        if config.json { logs.json().flatten_event(true).try_init() } else { logs.try_init() };
    Ok(())
}
