//! The version of each thing that one release writes and another may read.
//!
//! Encodings are positional, so bytes of one version may decode as something else under another.
//! Each reader checks the version before it decodes anything. `docs/operating/upgrading.md` says
//! when to raise one.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

/// The blocks and the checkpoint of a copy of Quay.
pub const REPLICA: Format = Format { name: "the copy of Quay", version: 3, if_older: RUN_UPGRADE };
/// The remedy for a copy of Quay that an earlier release wrote.
pub const RUN_UPGRADE: &str = "run `ferryd upgrade --config FILE` with the node's configuration, or \
    `ferry devnet upgrade` for a kept devnet. docs/operating/upgrading.md has the steps";
/// A sequencer's votes and recent blocks.
pub const ENGINE: Format = Format {
    name: "the consensus engine's folder",
    version: 1,
    if_older: "move it away, on one sequencer at a time, and it syncs from its peers",
};
/// A watcher's graphs.
pub const MIRROR: Format =
    Format { name: "the mirror of graphs", version: 1, if_older: KEEP_AND_GO_BACK };
/// The graphs that an operator has signed.
pub const SIGNING_LOG: Format =
    Format { name: "the signing log", version: 1, if_older: KEEP_AND_GO_BACK };
/// What an operator has checked of Quay.
pub const STANDING: Format =
    Format { name: "the operator's standing", version: 1, if_older: KEEP_AND_GO_BACK };
/// Quay's first state. Older versions are converted as they are read, since a file's hash is its
/// network's id.
pub const GENESIS: Format = Format { name: "the genesis", version: 3, if_older: KEEP_AND_GO_BACK };
/// `network.json`.
pub const NETWORK_FILE: Format = Format {
    name: "the network file",
    version: 1,
    if_older: "get a new one from where you got this one",
};
/// The command line's wallet. Version 2 only adds to version 1, which is read too.
pub const WALLET_FILE: Format = Format {
    name: "the wallet file",
    version: 2,
    if_older: "keep it, and use `ferry wallet restore` with another file",
};
/// The messages on the sequencers' links. It is in their handshake, so others only fail to connect.
pub const LINKS_VERSION: u32 = 4;
/// Every HTTP call. It is the `/v1/` of each route.
pub const WIRE: Format = Format {
    name: "the node's wire format",
    version: 1,
    if_older: "use a node that has been upgraded, or a release as old as its",
};

/// The header in which a node names its own [`WIRE`] version, when a call has another.
pub const WIRE_HEADER: &str = "ferry-wire-version";

const KEEP_AND_GO_BACK: &str = "keep it, and run the release that wrote it";

/// One kind of file or message.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Format {
    name: &'static str,
    /// The one version that this release reads and writes.
    pub version: u32,
    if_older: &'static str,
}

/// Something is of a version that this release doesn't read. It has been left as it was.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("{name} is of version {found}, and this release has version {own}: {remedy}")]
pub struct OtherVersion {
    name: &'static str,
    found: u32,
    own: u32,
    remedy: &'static str,
}

impl Format {
    /// Whether this release reads the version `found`.
    pub fn check(self, found: u32) -> Result<(), OtherVersion> {
        let remedy = match found.cmp(&self.version) {
            Ordering::Equal => return Ok(()),
            Ordering::Less => self.if_older,
            Ordering::Greater => "install a newer release",
        };
        Err(OtherVersion { name: self.name, found, own: self.version, remedy })
    }
}

/// Checks the value of an answer's [`WIRE_HEADER`], if it has one.
pub fn check_wire(header: Option<impl AsRef<[u8]>>) -> Result<(), OtherVersion> {
    let found = header.and_then(|it| str::from_utf8(it.as_ref()).ok()?.parse().ok());
    found.map_or(Ok(()), |found| WIRE.check(found))
}

/// The `version` of a JSON file. Read it alone first, as the other fields may be anything.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Stamp {
    /// Of the file's format.
    pub version: u32,
}
