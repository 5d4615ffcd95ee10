//! `ferry audit`.

use std::{path::PathBuf, process::ExitCode};

use clap::Args;

/// A record that can't be judged must not look like one that was, and failed.
const UNUSABLE: u8 = 2;

#[derive(Args)]
pub struct Arguments {
    /// A folder that `ferry bench` wrote.
    #[arg(value_name = "DIR")]
    folder: PathBuf,
    /// Print the findings as JSON. A wait that never ended is null.
    #[arg(long)]
    json: bool,
    /// A JSON list of faults that were done to the hosts from outside; see docs/hosts.md.
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
}

pub fn run(arguments: &Arguments) -> anyhow::Result<ExitCode> {
    let findings = match check(arguments) {
        Ok(findings) => findings,
        Err(error) => {
            eprintln!("can't audit {}: {error:#}", arguments.folder.display());
            return Ok(ExitCode::from(UNUSABLE));
        }
    };
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&findings)?);
    } else {
        print!("{findings}");
    }
    Ok(if findings.is_clean() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn check(arguments: &Arguments) -> anyhow::Result<audit::Findings> {
    let outside = match &arguments.faults {
        Some(file) => serde_json::from_slice(&std::fs::read(file)?)?,
        None => Vec::new(),
    };
    audit::check_knowing(&arguments.folder, outside)
}
