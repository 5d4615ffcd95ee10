//! The trait through which consensus learns what has happened on Keelchain.

use params::KeelHeight;
use parking_lot::Mutex;
use quay_state::{Blob, Digest, State};
use tokio::sync::watch;

/// A sequencer's own view of Keelchain. Calls must answer from memory, without waiting.
pub trait FactSource: Send + Sync + 'static {
    /// Changes whenever the other calls may answer differently.
    fn changes(&self) -> watch::Receiver<()>;

    /// What this node has seen and `parent` doesn't yet record. New facts cause a block even when
    /// no request waits.
    fn facts(&self, parent: &State) -> Option<Blob>;

    /// The height of the newest Keelchain block that this node has, or `None` if it follows no Keelchain.
    fn tip(&self) -> Option<KeelHeight> {
        None
    }

    /// As [`FactSource::facts`], but with no Keelchain block above `shared`.
    fn facts_up_to(&self, parent: &State, _shared: KeelHeight) -> Option<Blob> {
        self.facts(parent)
    }

    /// Whether this node has seen `facts` too, or `None` if it can't tell yet. A block gets no vote
    /// from it until the answer is yes.
    fn agrees(&self, parent: &State, facts: &Blob) -> Option<bool>;
}

/// The facts in a leader's last block. During an upgrade's notice, voters refuse those of a leader
/// that is far behind them, and it can't vote for theirs. If each only repeated its own, a quorum
/// that needs them all would make no block.
#[derive(Default)]
pub struct LastFacts(Mutex<Option<Blob>>);

impl LastFacts {
    /// What to put in the next block: `facts`, unless a notice runs and the last one had the same.
    pub fn offer(&self, parent: &State, facts: Option<Blob>) -> Option<Blob> {
        let mut last = self.0.lock();
        *last = facts.filter(|it| parent.upgrades().next.is_none() || last.as_ref() != Some(it));
        last.clone()
    }
}

/// The parent of the last block with facts that this node made or voted for.
///
/// If Quay is still at that parent when this node leads, the block found no quorum. A reorg does
/// that, and so do cheats that report a tip and then withhold their votes. Were every leader to try the same
/// facts, each would time out in turn, with the timeouts doubling, and no request would be confirmed.
#[derive(Default)]
pub(crate) struct TriedFacts(Mutex<Option<Digest>>);

impl TriedFacts {
    /// Notes facts on top of `parent`, and says whether they are the first.
    pub(crate) fn note(&self, parent: Digest) -> bool {
        self.0.lock().replace(parent) != Some(parent)
    }
}

/// The fact source of a Quay with no bridge: it sees nothing and agrees to nothing.
#[derive(Default)]
pub struct Blind(watch::Sender<()>);

impl FactSource for Blind {
    fn changes(&self) -> watch::Receiver<()> {
        self.0.subscribe()
    }

    fn facts(&self, _: &State) -> Option<Blob> {
        None
    }

    fn agrees(&self, _: &State, _: &Blob) -> Option<bool> {
        Some(false)
    }
}
