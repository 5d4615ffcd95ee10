//! The link between two regions, which carries IP packets between the nodes' own sockets.
//!
//! Both ends therefore run the kernel's TCP, with its handshake, slow start and retransmissions.
//! Each direction is a TUN device that one /16 of loopback addresses is routed to. A caller dials a
//! stand-in for the callee in one /16, and the callee sees a stand-in for the caller in the other.
//! The last two bytes of both stand-ins are the route's number. `journal/packet-links.md` has the
//! alternatives.

mod counts;
mod delay_line;
mod device;
mod packet;
mod wire;

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, bail};
pub use counts::PacketCounts;
use delay_line::DelayLine;
use device::{CALLERS, Device};
use packet::Packet;
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;
use wire::{Fate, Wire};

use super::geography::Trunk;
use super::rules::{End, Rules};

/// The second byte of the first trunk's addresses. Clusters listen on lower ones.
pub(in crate::cluster) const FIRST_SUBNET: u8 = 128;

/// The two directions of one trunk. Dropping it ends their threads and removes their devices.
pub(super) struct OpenTrunk {
    /// For packets that leave the lower-numbered region, and for those that leave the other.
    devices: [Arc<Device>; 2],
    routes: Arc<RwLock<Vec<Route>>>,
}

#[derive(Clone, Copy)]
struct Route {
    caller: End,
    callee: End,
    callee_address: Ipv4Addr,
    /// The stand-in that the caller dials.
    entry: Ipv4Addr,
    /// The stand-in that the callee answers.
    mirror: Ipv4Addr,
}

impl OpenTrunk {
    /// Opens the cluster's `number`th trunk, which obeys `rules` and adds to `counts`.
    pub fn new(
        number: usize,
        trunk: Trunk,
        rules: &watch::Receiver<Rules>,
        counts: &Arc<Mutex<PacketCounts>>,
    ) -> anyhow::Result<Self> {
        let device = |side: usize| {
            let subnet = u8::try_from(usize::from(FIRST_SUBNET) + 2 * number + side);
            let subnet = subnet.context("a cluster has at most 64 links between regions")?;
            anyhow::Ok(Arc::new(Device::new(subnet, trunk.congestion_control)?))
        };
        let open = Self { devices: [device(0)?, device(1)?], routes: Arc::default() };
        for side in 0..2 {
            let direction = Direction {
                source: open.devices[side].clone(),
                routes: open.routes.clone(),
                rules: rules.clone(),
                wire: Wire::new(trunk),
                // The far device routes to the packets' new source, as the kernel's filter demands.
                line: DelayLine::start(open.devices[1 - side].clone(), counts.clone()),
                counts: counts.clone(),
            };
            std::thread::Builder::new().name("trunk-in".into()).spawn(|| direction.carry())?;
        }
        Ok(open)
    }

    /// The address that `caller`, on `side` of the trunk, dials to reach `callee` at `target`.
    pub fn route(
        &self,
        (caller, side): (End, usize),
        callee: End,
        target: SocketAddr,
    ) -> anyhow::Result<SocketAddr> {
        let IpAddr::V4(callee_address) = target.ip() else { bail!("trunks carry only IPv4") };
        let mut routes = self.routes.write();
        let number = u16::try_from(routes.len()).context("a trunk has at most 65,536 routes")?;
        let [entry, mirror] = [side, 1 - side].map(|side| self.devices[side].stand_in(number));
        routes.push(Route { caller, callee, callee_address, entry, mirror });
        Ok((entry, target.port()).into())
    }
}

impl Drop for OpenTrunk {
    fn drop(&mut self) {
        self.devices.iter().for_each(|device| device.remove());
    }
}

struct Direction {
    source: Arc<Device>,
    routes: Arc<RwLock<Vec<Route>>>,
    rules: watch::Receiver<Rules>,
    wire: Wire,
    line: DelayLine,
    counts: Arc<Mutex<PacketCounts>>,
}

impl Direction {
    /// Runs until the device is removed.
    fn carry(mut self) {
        while let Ok(bytes) = self.source.receive() {
            if let Some((due, bytes)) = Packet::parse(bytes).and_then(|packet| self.admit(packet)) {
                self.line.push(due, bytes);
            }
        }
    }

    /// When `packet` arrives, and its bytes then; `None` if it never does.
    fn admit(&mut self, packet: Packet) -> Option<(Instant, Vec<u8>)> {
        let route = *self.routes.read().get(usize::from(Device::route_of(packet.destination())))?;
        let (from, to, source, destination) = if packet.destination() == route.entry {
            (route.caller, route.callee, route.mirror, route.callee_address)
        } else {
            (route.callee, route.caller, route.entry, CALLERS)
        };
        let rules = self.rules.borrow();
        // A node that is cut off one way still hears, which takes its acknowledgements.
        if rules.cuts(from, to) && (rules.cuts(to, from) || !packet.only_acknowledges()) {
            return None;
        }
        let (fate, mut counts) = (self.wire.send(Instant::now(), packet.len()), self.counts.lock());
        counts.offered += 1;
        match fate {
            Fate::Lost => counts.lost += 1,
            Fate::Overflowed => counts.overflowed += 1,
            Fate::Arrives(at) => {
                drop(counts);
                return Some((at + rules.delay(from, to), packet.readdressed(source, destination)));
            }
        }
        None
    }
}
