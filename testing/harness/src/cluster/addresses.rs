//! Addresses that no other program will take, even while their node is down.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, TcpListener};
use std::sync::atomic::{AtomicU16, Ordering};

use anyhow::Context;

use super::links::FIRST_SUBNET;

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
            .map(|last| Ipv4Addr::new(127, (high % FIRST_SUBNET).max(1), low, last))
            .find_map(|host| Self::resume(SocketAddrV4::new(host, PORTS.start + 1)).ok())
            .context("no loopback address is free")
    }

    /// Goes on from where [`Self::first_unused`] said that an earlier owner had stopped.
    pub(super) fn resume(first_unused: SocketAddrV4) -> anyhow::Result<Self> {
        let (host, next_port) = (*first_unused.ip(), first_unused.port().into());
        let claim = TcpListener::bind((host, PORTS.start));
        let _claim = claim.with_context(|| format!("another cluster is using {host}"))?;
        Ok(Self { _claim, host, next_port })
    }

    pub(super) fn first_unused(&self) -> SocketAddrV4 {
        SocketAddrV4::new(self.host, self.next_port.load(Ordering::Relaxed))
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
