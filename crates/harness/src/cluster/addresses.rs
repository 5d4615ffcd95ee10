//! Addresses that no other program will take, even while their node is down.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::sync::atomic::{AtomicU16, Ordering};

use anyhow::Context;

/// Ports below Linux's ephemeral range, which no outgoing connection is given.
const PORTS: std::ops::Range<u16> = 12_000..32_768;

/// One loopback IP address, owned by whoever holds its first port.
pub(super) struct Addresses {
    _claim: TcpListener,
    host: Ipv4Addr,
    next_port: AtomicU16,
}

impl Addresses {
    pub(super) fn claim() -> anyhow::Result<Self> {
        // Starting from the process id keeps a new cluster away from the one that just ended.
        let [_, _, high, low] = std::process::id().to_be_bytes();
        (1..=254)
            .map(|last| Ipv4Addr::new(127, high.max(1), low, last))
            .find_map(|host| {
                let claim = TcpListener::bind((host, PORTS.start)).ok()?;
                Some(Self { _claim: claim, host, next_port: AtomicU16::new(PORTS.start + 1) })
            })
            .context("no loopback address is free")
    }

    pub(super) fn next(&self) -> anyhow::Result<SocketAddr> {
        loop {
            let port = self.next_port.fetch_add(1, Ordering::Relaxed);
            anyhow::ensure!(PORTS.contains(&port), "the cluster has used all of its ports");
            // Another program may listen on this port of every address. The probe must not listen:
            // a child being started holds a copy of it for a moment, and would keep the node out.
            let probe = tokio::net::TcpSocket::new_v4()?;
            probe.set_reuseaddr(true)?;
            if probe.bind((self.host, port).into()).is_ok() {
                return Ok((self.host, port).into());
            }
        }
    }
}
