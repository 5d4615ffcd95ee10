//! Blocks. A header commits to the state after its block, so one certificate proves any read.

use serde::{Deserialize, Serialize};

use crate::{Blob, Digest, QuayHeight, Request, SequencerIndex, Successor};

/// The largest encoded block.
pub const MAX_BLOCK_BYTES: usize = 4 * 1024 * 1024;

/// The most that a body's facts and requests take together. The rest is for the header and lengths.
pub const MAX_BODY_BYTES: usize = MAX_BLOCK_BYTES - 2048;

const BODY_NAMESPACE: &str = "quay/body";

/// Where, when and by whom a block is made: all that execution sees besides the body.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Slot {
    /// The block's height.
    pub height: QuayHeight,
    /// The parent's digest, which a Quay commitment names.
    pub parent: Digest,
    /// The proposer's clock, in milliseconds of Unix time.
    pub time_ms: u64,
    /// Who collects the fees.
    pub proposer: SequencerIndex,
}

impl Slot {
    /// The slot of a block that is executed outside any chain of headers, as in a test or a benchmark.
    pub const fn new(height: QuayHeight, time_ms: u64, proposer: SequencerIndex) -> Self {
        Self { height, parent: Digest([0; 32]), time_ms, proposer }
    }
}

/// What sequencers vote on.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// One more than the parent's.
    pub height: QuayHeight,
    /// The parent's digest. The genesis has the network's id here.
    pub parent: Digest,
    /// Milliseconds of Unix time, never less than the parent's.
    pub time_ms: u64,
    /// The sequencer that made the block.
    pub proposer: SequencerIndex,
    /// The digest of the block's [`Body`].
    pub body: Digest,
    /// The Merkle root of the state after this block.
    pub state_root: Digest,
    /// The size of that state's keys and values: all that an honest snapshot can hold.
    pub state_bytes: u64,
    /// The Merkle root of this block's outcomes, keyed by request id.
    pub outcomes_root: Digest,
    /// Who takes a seat after this block, which is then the last that its committee confirms.
    pub successor: Option<Successor>,
}

impl Header {
    /// The block's name.
    pub fn digest(&self) -> Digest {
        Digest::of("quay/header", self)
    }

    /// The slot that the block was made in.
    pub fn slot(&self) -> Slot {
        Slot {
            height: self.height,
            parent: self.parent,
            time_ms: self.time_ms,
            proposer: self.proposer,
        }
    }
}

/// A block's input to the state machine.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Body {
    /// What the proposer saw on Keelchain. Facts take effect before the requests.
    pub facts: Option<Blob>,
    /// Applied in order.
    pub requests: Vec<Request>,
}

impl Body {
    /// What [`Header::body`] holds.
    pub fn digest(&self) -> Digest {
        Digest::of(BODY_NAMESPACE, self)
    }

    /// The digest of the body whose encoding this is, without decoding it.
    pub fn digest_of_encoded(bytes: &[u8]) -> Digest {
        Digest::of_encoded(BODY_NAMESPACE, bytes)
    }
}

/// A header and its body.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// Commits to the body.
    pub header: Header,
    /// The facts and requests.
    pub body: Body,
}

impl Block {
    /// The header's digest. It names the body too only if [`Block::is_intact`].
    pub fn digest(&self) -> Digest {
        self.header.digest()
    }

    /// Whether the body is the one that the header names.
    pub fn is_intact(&self) -> bool {
        self.body.digest() == self.header.body
    }
}
