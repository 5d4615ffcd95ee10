//! The `[bridge]` section of a sequencer's configuration.

use std::num::{NonZeroU64, NonZeroUsize};

use quay_state::{SequencerIndex, bridge::Member};
use serde::{Deserialize, Serialize};
use tx_graph::OperatorId;

/// Where a sequencer finds the rest of the bridge.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Its own Keelchain node, which it believes.
    pub keelchain_url: keel_client::NodeUrls,
    /// Each sequencer's API, in the order of the genesis, its own included.
    pub sequencer_urls: Vec<String>,
    /// Each founding operator's API, by id. An address that an operator gives Quay overrides it.
    pub operator_urls: Vec<String>,
    /// What sequencers may set differently.
    #[serde(default)]
    pub tuning: Tuning,
}

/// Limits and timeouts, none of which can affect safety.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// Threads for signing and for adding up shares.
    pub threads: NonZeroUsize,
    /// How far a signer may fall behind the others before it is listed. Keep it under a tenth of
    /// the genesis' `signing_ms`.
    pub patience_ms: NonZeroU64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            threads: NonZeroUsize::MIN.saturating_add(3),
            patience_ms: NonZeroU64::MIN.saturating_add(999),
        }
    }
}

impl Config {
    pub(crate) fn twins(&self, me: cosigner::Identity) -> cosigner::twins::Search {
        cosigner::twins::Search::new(me, &self.sequencer_urls, &self.operator_urls)
    }

    pub(super) fn urls(&self) -> impl Iterator<Item = (Member, &String)> {
        let sequencers = (0..=u8::MAX).map(|index| Member::Sequencer(SequencerIndex(index)));
        let operators = (0..=u16::MAX).map(|id| Member::Operator(OperatorId(id)));
        sequencers.zip(&self.sequencer_urls).chain(operators.zip(&self.operator_urls))
    }
}
