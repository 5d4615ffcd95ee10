//! A copy of Quay, as kept by every sequencer, relay and operator.
//!
//! The state and its Merkle trie live in memory, shared between the confirmed head and the forks
//! above it. The disk holds a log of recent blocks and an occasional checkpoint of the whole state;
//! starting up loads the checkpoint and replays the log. If the disk fails it goes on from memory.
//!
//! An operator's replica may be [light](Replica::is_light), and hold only the bridge's tables.
//!
//! No call needs a runtime, so the same code runs in a seeded simulator.
//! [`Replica::open`], [`Replica::confirm`] and [`Replica::install`] wait for the disk, and reads of
//! old blocks may.
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod attested;
mod checkpoints;
mod confirm;
mod error;
mod executed;
mod forks;
mod handle;
mod hash_pool;
mod history;
mod light;
mod loaded_head;
mod log;
mod new_folder;
mod old_blocks;
mod open;
mod options;
mod pieces;
mod pins;
mod reads;
mod rules;
mod saved_state;
mod signatures;
mod snapshot;
pub mod stopped;
mod sync;
mod tree;
mod writer;

pub use confirm::Recorder;
pub use error::{ConfirmError, HistoryError, InvalidBlock, SnapshotError, StoreError};
pub use executed::{Applied, Built, Executed, Head, prove_outcome, prove_outcomes};
pub use handle::Replica;
pub use light::Execute;
pub use log::Form;
pub use new_folder::{CarriedBlock, write_folder};
pub use options::{Flush, Options};
pub use signatures::{all_signed, check_signatures};
pub use snapshot::{Restore, Snapshot};
pub use sync::Peers;
pub use tree::{Row, Tree};
