//! What a node's configuration can set.

use std::num::NonZeroU32;

use quay_state::QuayHeight;
use serde::{Deserialize, Deserializer, Serialize, de::Error};

/// When confirmed blocks reach the disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flush {
    /// Before anyone is told of them. Blocks that arrive together are flushed together.
    EveryBlock,
    /// In groups. A crash loses those above [`crate::Replica::durable_height`], so this is only for
    /// a replica whose blocks are on the same disk already, as a sequencer's are. No configuration
    /// can choose it: a follower's blocks may be the last copy.
    Lazily,
}

/// A replica's trade between disk space, disk traffic and time to start.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Options {
    /// When confirmed blocks reach the disk. The node's role sets it.
    #[serde(skip_serializing, deserialize_with = "no_setting")]
    pub flush: Flush,
    /// How much of the block log to keep. A request's outcome can be looked up for as long as its
    /// block is kept. Blocks after the last checkpoint are kept whatever this says.
    pub history_bytes: u64,
    /// Blocks above this height are saved as they leave the log, and are still served. The node's
    /// role sets it, and by default none are.
    #[serde(skip)]
    pub old_blocks_after: QuayHeight,
    /// The most that is kept of those. The oldest go first.
    pub old_blocks_bytes: u64,
    /// Whether it keeps a state from which an operator can execute the blocks that nobody has attested.
    /// The node's role sets it.
    #[serde(skip)]
    pub keeps_attested_checkpoint: bool,
    /// How much the log grows between checkpoints. A restart executes those blocks again. A sixteenth of
    /// the state's size is taken off, for the time that loading it takes, but a 64th of it always remains.
    pub checkpoint_bytes: u64,
    /// Whether checkpoints are written on a thread of their own. A simulator has no threads.
    pub background_checkpoints: bool,
    /// The version of Quay's rules that this member votes to halt for, if not the one in force.
    ///
    /// Its gain has no figure: it is how members agree on an upgrade. It is unset by default because
    /// Quay halts once a quorum has set it. Set it when the next release is ready to be installed.
    /// See `journal/changing-the-rules.md`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vote_for_rules: Option<NonZeroU32>,
    /// Has a devnet's node act as a release whose rules have this number, and are otherwise the same.
    ///
    /// It lets tests run two releases side by side. Any other network refuses it, since the node
    /// would misjudge a real release's blocks. See `journal/changing-the-rules.md`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pretend_rules: Option<NonZeroU32>,
}

/// Earlier releases wrote `flush` into configurations, so it is the first thing that an unconverted
/// node is refused for.
fn no_setting<'de, D: Deserializer<'de>>(_: D) -> Result<Flush, D::Error> {
    Err(D::Error::custom(format!("remove `flush`, or {}", params::formats::RUN_UPGRADE)))
}

impl Default for Options {
    fn default() -> Self {
        Self {
            flush: Flush::EveryBlock,
            history_bytes: 256 << 20,
            old_blocks_after: QuayHeight(u64::MAX),
            old_blocks_bytes: 16 << 30,
            keeps_attested_checkpoint: false,
            checkpoint_bytes: 32 << 20,
            background_checkpoints: true,
            vote_for_rules: None,
            pretend_rules: None,
        }
    }
}
