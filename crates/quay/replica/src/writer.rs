//! What a replica's one writer keeps between blocks.

use std::sync::Arc;

use quay_state::{Header, QuayHeight, State};

use crate::{Flush, attested::AttestedWriter, checkpoints::Checkpoints, log::Record};

/// A lazy replica flushes when this much waits: some 80 blocks at rest, a few under full load.
const MAX_UNFLUSHED_BYTES: u64 = 64 << 10;

/// Takes the states before and after a certified block.
pub(crate) type Observer = Arc<dyn Fn(&State, &State, &Header) + Send + Sync>;

pub(crate) struct Writer {
    /// See [`crate::Replica::observe_blocks`].
    pub(crate) observer: Observer,
    pub(crate) checkpoints: Checkpoints,
    pub(crate) attested: AttestedWriter,
    pub(crate) unflushed: Vec<Record>,
    pub(crate) unflushed_bytes: u64,
    pub(crate) logged_rules: u32,
    /// The log has no block below this, if it has been pruned in this run.
    pub(crate) pruned_below: Option<QuayHeight>,
}

impl Writer {
    pub(crate) fn new(checkpoints: Checkpoints, logged_rules: u32) -> Self {
        let observer = Arc::new(|_: &State, _: &State, _: &Header| {});
        let (attested, unflushed, unflushed_bytes, pruned_below) = Default::default();
        Self {
            observer,
            checkpoints,
            attested,
            unflushed,
            unflushed_bytes,
            logged_rules,
            pruned_below,
        }
    }

    pub(crate) fn is_flush_due(&self, flush: Flush) -> bool {
        match flush {
            Flush::EveryBlock => true,
            Flush::Lazily => self.unflushed_bytes >= MAX_UNFLUSHED_BYTES,
        }
    }
}
