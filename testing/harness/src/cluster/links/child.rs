//! Proxies in a child process, which reads one change a line and answers each with an empty line.

use std::io::{BufRead, Read, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::Context;

use super::proxies::{Change, Proxies};
use crate::cluster::Usage;

/// Run some of a test cluster's proxies, until standard input closes.
#[derive(clap::Args)]
pub struct ProxyProcess;

impl ProxyProcess {
    /// Runs the command.
    pub fn main(self) -> anyhow::Result<()> {
        let proxies = Proxies::new()?;
        for line in std::io::stdin().lock().lines() {
            proxies.apply(serde_json::from_str(&line?)?)?;
            writeln!(std::io::stdout())?;
        }
        Ok(())
    }
}

/// The parent's end.
pub(super) struct ChildProxies(Child);

impl ChildProxies {
    pub fn start(program: &Path) -> anyhow::Result<Self> {
        let mut command = Command::new(program);
        command.arg("proxies");
        let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        Ok(Self(child.context("can't start a process for proxies")?))
    }

    /// Returns once the change is in force.
    pub fn apply(&mut self, change: &Change) -> anyhow::Result<()> {
        let line = serde_json::to_string(change)? + "\n";
        let Child { stdin: Some(input), stdout: Some(output), .. } = &mut self.0 else {
            unreachable!("both are piped")
        };
        let answered = input.write_all(line.as_bytes()).and_then(|()| output.read_exact(&mut [0]));
        answered.context("a process of proxies has ended")
    }

    pub fn is_running(&mut self) -> bool {
        self.0.try_wait().is_ok_and(|status| status.is_none())
    }

    pub fn usage(&self) -> Usage {
        Usage::of_process(self.0.id())
    }
}

impl Drop for ChildProxies {
    fn drop(&mut self) {
        let _already_gone = self.0.kill();
        let _status = self.0.wait();
    }
}
