//! A TCP segment in an IPv4 packet.

use std::net::Ipv4Addr;

use etherparse::{IpNumber, Ipv4Header, TcpSlice};

/// Where a TCP header keeps its checksum.
const TCP_CHECKSUM_OFFSET: usize = 16;

pub(super) struct Packet {
    header: Ipv4Header,
    bytes: Vec<u8>,
}

impl Packet {
    /// `None` for anything else, such as the kernel's IPv6 router solicitations.
    pub fn parse(bytes: Vec<u8>) -> Option<Self> {
        let (header, segment) = Ipv4Header::from_slice(&bytes).ok()?;
        let is_tcp = header.protocol == IpNumber::TCP && TcpSlice::from_slice(segment).is_ok();
        is_tcp.then_some(Self { header, bytes })
    }

    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn destination(&self) -> Ipv4Addr {
        self.header.destination.into()
    }

    /// Whether it answers the peer and says nothing of its own: no data, no call and no hang-up.
    pub fn only_acknowledges(&self) -> bool {
        let segment = self.segment();
        segment.ack() && segment.payload().is_empty() && !segment.fin() && !segment.rst()
    }

    /// Its bytes with other addresses, and both checksums to match.
    pub fn readdressed(mut self, source: Ipv4Addr, destination: Ipv4Addr) -> Vec<u8> {
        (self.header.source, self.header.destination) = (source.octets(), destination.octets());
        self.header.header_checksum = self.header.calc_header_checksum();
        let checksum = self.segment().calc_checksum_ipv4(source.octets(), destination.octets());
        let checksum = checksum.expect("a packet within the MTU is short enough");
        let (header, segment) = self.bytes.split_at_mut(self.header.header_len());
        header.copy_from_slice(&self.header.to_bytes());
        segment[TCP_CHECKSUM_OFFSET..][..2].copy_from_slice(&checksum.to_be_bytes());
        self.bytes
    }

    fn segment(&self) -> TcpSlice<'_> {
        TcpSlice::from_slice(&self.bytes[self.header.header_len()..]).expect("`parse` checked it")
    }
}
