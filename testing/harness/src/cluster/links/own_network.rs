//! A network namespace of this process's own, in which trunks may add devices and routes.

use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, ensure};

/// Set in a process that [`enter_own_network`] has moved, and in its children.
const INSIDE: &str = "FERRY_OWN_NETWORK";

/// Starts this program again, with the same arguments, in a new network namespace that has only
/// loopback. Returns in the new program. Call it before doing anything that must not be repeated.
///
/// The namespace belongs to a new user namespace, so this needs no root.
pub fn enter_own_network() -> anyhow::Result<()> {
    if is_inside() {
        return ip("link set lo up");
    }
    let error = Command::new("unshare")
        .args(["--user", "--map-root-user", "--net", "--"])
        .arg(std::env::current_exe()?)
        .args(std::env::args_os().skip(1))
        .env(INSIDE, "1")
        .exec();
    Err(error).context("can't run `unshare`, which is part of util-linux")
}

fn is_inside() -> bool {
    std::env::var_os(INSIDE).is_some()
}

/// Runs `ip` with these space-separated arguments. Refuses to change the machine's own network.
pub(super) fn ip(arguments: &str) -> anyhow::Result<()> {
    ensure!(is_inside(), "links between regions need a call to `enter_own_network` first");
    let output = Command::new("ip").args(arguments.split(' ')).output();
    let output = output.context("can't run `ip`, which is part of iproute2")?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`ip {arguments}` failed: {}", complaint.trim());
    Ok(())
}
