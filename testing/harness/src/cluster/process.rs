//! One child process, which never outlives its parent.

use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, mpsc};
use std::time::Duration;

use anyhow::Context;
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, prlimit};

type Order = (Command, mpsc::SyncSender<io::Result<Child>>);

/// Linux sends the parent-death signal when the *thread* that started a child ends, so every child
/// is started by one thread that lasts as long as the process.
static PARENT_THREAD: LazyLock<mpsc::SyncSender<Order>> = LazyLock::new(|| {
    let (orders, inbox) = mpsc::sync_channel::<Order>(0);
    std::thread::spawn(move || {
        for (mut command, reply) in inbox {
            let _caller_waits = reply.send(command.spawn());
        }
    });
    orders
});

/// What a node has used of the machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Usage {
    /// Time on a core, in user space and in the kernel.
    pub cpu: Duration,
    /// The most memory that was resident at once.
    pub peak_rss_bytes: u64,
    /// The memory that is resident now.
    pub rss_bytes: u64,
}

impl Usage {
    /// What the process `id` has used so far; nothing if it is gone.
    pub fn of_process(id: u32) -> Self {
        let read = |file| std::fs::read_to_string(format!("/proc/{id}/{file}")).unwrap_or_default();
        let number = |text: &str| text.parse::<u64>().unwrap_or(0);
        let (stat, status) = (read("stat"), read("status"));
        // The command's name may hold spaces; `utime` and `stime` are the 12th and 13th after it.
        let after_name = stat.rsplit(')').next().unwrap_or_default();
        let ticks: u64 = after_name.split_whitespace().skip(11).take(2).map(number).sum();
        let bytes = |name| {
            let kib = status.split_whitespace().skip_while(|word| *word != name).nth(1);
            kib.map_or(0, number) * 1024
        };
        Self {
            cpu: Duration::from_millis(ticks * 1000 / rustix::param::clock_ticks_per_second()),
            peak_rss_bytes: bytes("VmHWM:"),
            rss_bytes: bytes("VmRSS:"),
        }
    }

    /// The use of two processes together: their times add up, the higher peak counts, and `other`
    /// is the one that is resident now.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        Self {
            cpu: self.cpu + other.cpu,
            peak_rss_bytes: self.peak_rss_bytes.max(other.peak_rss_bytes),
            rss_bytes: other.rss_bytes,
        }
    }
}

/// A running child. Dropping it is SIGKILL.
pub(super) struct Process(Child);

impl Process {
    pub(super) fn start(
        program: &Path,
        arguments: &[OsString],
        environment: &[(&'static str, OsString)],
        log: &Path,
        (is_writable, is_nice): (bool, bool),
    ) -> anyhow::Result<Self> {
        let log = File::options().create(true).append(true).open(log)?;
        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig", "KILL", "--"]);
        if !is_writable {
            command.args(["prlimit", "--fsize=0:", "--"]);
        }
        if is_nice {
            command.args(["nice", "-n", "10"]);
        }
        command.arg(program).args(arguments).envs(environment.iter().cloned());
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let (reply, started) = mpsc::sync_channel(1);
        PARENT_THREAD.send((command, reply)).expect("the parent thread never ends");
        let child = started.recv().expect("the parent thread answers every order");
        Ok(Self(child.context("can't run `setpriv`, which is part of util-linux")?))
    }

    pub(super) fn signal(&mut self, signal: Signal) -> io::Result<()> {
        // The id of a child that has been waited for may belong to another process by now.
        if self.exit_status().is_none() {
            kill_process(Pid::from_child(&self.0), signal)?;
        }
        Ok(())
    }

    pub(super) fn set_writable(&mut self, is_writable: bool) -> io::Result<()> {
        let usual = getrlimit(Resource::Fsize);
        let current = if is_writable { usual.current } else { Some(0) };
        if self.exit_status().is_none() {
            prlimit(Some(Pid::from_child(&self.0)), Resource::Fsize, Rlimit { current, ..usual })?;
        }
        Ok(())
    }

    /// Whether every thread has come to rest after SIGSTOP.
    pub(super) fn is_still(&self) -> bool {
        let threads = std::fs::read_dir(format!("/proc/{}/task", self.0.id()));
        threads.into_iter().flatten().flatten().all(|thread| {
            std::fs::read_to_string(thread.path().join("stat"))
                .map_or(true, |stat| stat.contains(") T ") || stat.contains(") Z "))
        })
    }

    /// The kernel's list of what is mapped into its memory.
    pub(super) fn mapped_files(&self) -> String {
        std::fs::read_to_string(format!("/proc/{}/maps", self.0.id())).unwrap_or_default()
    }

    pub(super) fn exit_status(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok().flatten()
    }

    pub(super) fn usage(&self) -> Usage {
        Usage::of_process(self.0.id())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _already_gone = self.0.kill();
        let _status = self.0.wait();
    }
}
