//! A TUN device, and the /16 of loopback addresses that is routed to it.

use std::io;
use std::net::Ipv4Addr;

use anyhow::Context;
use tun_tap::{Iface, Mode};

use crate::cluster::links::geography::CongestionControl;
use crate::cluster::links::own_network::ip;

/// The source address of every call that is routed to a trunk.
pub(super) const CALLERS: Ipv4Addr = Ipv4Addr::LOCALHOST;
/// The Internet's usual limit. Loopback's 65,536 would make slow start 40 times as quick.
const MTU_BYTES: usize = 1500;
/// Packets that the kernel holds while the reading thread has no core: a third of a second of 1 Gbit/s.
const KERNEL_QUEUE_PACKETS: usize = 30_000;

pub(super) struct Device {
    tun: Iface,
    /// The second byte of its addresses.
    subnet: u8,
}

impl Device {
    pub fn new(subnet: u8, congestion_control: CongestionControl) -> anyhow::Result<Self> {
        // This fails outside the process's own network, before anything is made there.
        ip("link show lo")?;
        let name = format!("trunk{subnet}");
        let tun = Iface::without_packet_info(&name, Mode::Tun);
        let tun = tun.context("can't make a TUN device with /dev/net/tun")?;
        std::fs::write(format!("/proc/sys/net/ipv4/conf/{name}/route_localnet"), "1")
            .context("can't route loopback addresses to a TUN device")?;
        ip(&format!("link set {name} mtu {MTU_BYTES} txqueuelen {KERNEL_QUEUE_PACKETS} up"))?;
        // In the table `local`, a longer prefix overrides loopback's claim to all of 127.0.0.0/8.
        ip(&format!(
            "route add table local unicast 127.{subnet}.0.0/16 dev {name} src {CALLERS} \
             congctl {congestion_control}"
        ))?;
        Ok(Self { tun, subnet })
    }

    /// This device's address for the route with this number.
    pub fn stand_in(&self, route: u16) -> Ipv4Addr {
        let [high, low] = route.to_be_bytes();
        Ipv4Addr::new(127, self.subnet, high, low)
    }

    /// The inverse of [`Device::stand_in`].
    pub fn route_of(stand_in: Ipv4Addr) -> u16 {
        let [_, _, high, low] = stand_in.octets();
        u16::from_be_bytes([high, low])
    }

    /// Waits for a packet that a socket has sent to one of this device's addresses.
    pub fn receive(&self) -> io::Result<Vec<u8>> {
        let mut buffer = [0; MTU_BYTES];
        let length = self.tun.recv(&mut buffer)?;
        Ok(buffer[..length].to_vec())
    }

    /// Hands the kernel a packet, as if it had come from the network.
    pub fn deliver(&self, packet: &[u8]) -> io::Result<()> {
        self.tun.send(packet).map(drop)
    }

    /// Deletes the device, which fails every call to it, a waiting [`Device::receive`] included.
    pub fn remove(&self) {
        if let Err(error) = ip(&format!("link delete {}", self.tun.name())) {
            eprintln!("{error:#}");
        }
    }
}
