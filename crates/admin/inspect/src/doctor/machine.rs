//! Checking the machine: ports, disk and open files.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::Path;

use node_runtime::{Health, OPEN_FILES_WANTED};
use rustix::process::{Resource, getrlimit};

use super::finding::Finding;
use super::subject::{Role, Subject};
use crate::caller::Caller;

/// A replica's history alone may grow to this.
const FREE_MIB_MIN: u64 = 256;
/// Room to write a new checkpoint beside the old, several times over at the peak.
const FREE_MIB_WANTED: u64 = 4_096;
/// Nobody calls a watcher but its monitor.
const WATCHER_OPEN_FILES: u64 = 256;

/// Where the subject answers on this machine, if it runs.
pub(super) fn own_url(subject: &Subject) -> String {
    let mut address = subject.listen;
    match address {
        _ if !address.ip().is_unspecified() => {}
        SocketAddr::V4(_) => address.set_ip(Ipv4Addr::LOCALHOST.into()),
        SocketAddr::V6(_) => address.set_ip(Ipv6Addr::LOCALHOST.into()),
    }
    format!("http://{address}")
}

/// The health of a node of this role at the subject's address, if one runs there.
pub(super) async fn find_running(subject: &Subject, caller: &Caller) -> Option<Health> {
    let health = caller.health(&own_url(subject)).await.ok()?.body;
    let is_candidate = subject.role == Role::Sequencer && health.role == "candidate";
    (is_candidate || health.role == subject.role.name()).then_some(health)
}

pub(super) fn ports(subject: &Subject, running: Option<&Health>) -> Finding {
    if running.is_some() {
        return Finding::fine(format!("it is running at {}", subject.listen));
    }
    let mut addresses = std::iter::once(subject.listen).chain(subject.peer_listen);
    match addresses.try_for_each(|address| node_runtime::listen(address).map(drop)) {
        Ok(()) => Finding::fine("it isn't running, and its ports are free"),
        Err(error) => Finding::failure(
            format!("{error:#}"),
            "Stop what has the port (`ss -ltnp` names it), or give an address of this machine.",
        ),
    }
}

pub(super) fn disk(subject: &Subject) -> Finding {
    const MAKE_ROOM: &str =
        "Free some space, or move `data_dir`. docs/operating/sizing.md says how much.";
    const ALLOW: &str = "Make `data_dir` a folder that the node's user owns.";
    // The node makes the folder itself, so the nearest that exists is the one that must do.
    let folder = subject.data_dir.ancestors().find(|it| it.exists()).unwrap_or(Path::new("."));
    let shown = folder.display();
    let free_mib = match rustix::fs::statvfs(folder) {
        Ok(disk) => disk.f_bavail.saturating_mul(disk.f_frsize) >> 20,
        Err(error) => return Finding::failure(format!("can't look at {shown}: {error}"), ALLOW),
    };
    let found = format!("{shown} has {free_mib} MiB free");
    if free_mib < FREE_MIB_MIN {
        Finding::failure(found, MAKE_ROOM)
    } else if let Err(error) = node_runtime::check_writable(folder) {
        Finding::failure(format!("{error:#}"), ALLOW)
    } else if converter::Folder::is_old(&subject.replica_folder()) {
        Finding::failure(
            format!("{shown} holds an earlier release's copy of Quay"),
            "Run `ferryd upgrade`, as docs/operating/upgrading.md says.",
        )
    } else if is_another_bridges(subject) {
        Finding::failure(
            format!("{shown} holds another bridge's data"),
            "Give each bridge a `data_dir` of its own.",
        )
    } else if free_mib < FREE_MIB_WANTED && subject.role != Role::Watcher {
        Finding::warning(found, MAKE_ROOM)
    } else {
        Finding::fine(found)
    }
}

/// A running node's files can't be read, and it has checked them itself.
fn is_another_bridges(subject: &Subject) -> bool {
    let (folder, network) = (subject.replica_folder(), &subject.network);
    match subject.role {
        _ if !folder.exists() => false,
        Role::Watcher => watcher::Mirror::is_of_another_network(&folder, network.id),
        _ => replica::stopped::is_of_another_network(&folder, network).unwrap_or(false),
    }
}

/// A node raises its own soft limit, so only the hard one matters.
pub(super) fn open_files(subject: &Subject) -> Finding {
    let wanted = if subject.role == Role::Watcher { WATCHER_OPEN_FILES } else { OPEN_FILES_WANTED };
    match getrlimit(Resource::Nofile).maximum.filter(|limit| *limit < wanted) {
        None => Finding::fine(format!("it may open the {wanted} files that it can need")),
        Some(limit) => Finding::failure(
            format!("it may open {limit} files, and can need {wanted}"),
            "Raise `nofile` in /etc/security/limits.conf, or use the unit in deploy/systemd/.",
        ),
    }
}

/// Where Linux names the congestion control that new connections get.
pub(super) const CONGESTION_CONTROL_FILE: &str = "/proc/sys/net/ipv4/tcp_congestion_control";

/// Judges the `algorithm` of a sequencer's machine. All but BBR take a lost packet for congestion, so
/// between continents they carry only a few thousand requests a second on a connection.
pub(super) fn congestion_control(algorithm: &str) -> Finding {
    let found = format!("its connections use {}", algorithm.trim());
    if algorithm.starts_with("bbr") {
        return Finding::fine(found);
    }
    let remedy = "If any sequencer is far away, copy deploy/sysctl/60-ferry-sequencer.conf to \
                  /etc/sysctl.d/, run `sysctl --system`, and restart the node.";
    Finding::warning(found, remedy)
}
