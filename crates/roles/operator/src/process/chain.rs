//! The operator's replica, as its [`Trust`](crate::Trust) reads it.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use quay_state::{Block, Digest, QuayHeight, State, codec};
use replica::{Applied, Replica};

use crate::{Chain, ChainBlock, Foothold};

/// How much of the block log is read at a time.
const READ_BYTES: usize = 1 << 20;
/// A busy Quay can fill the block log between two Keelchain blocks, so this many footholds are saved in
/// the length of the log.
const FOOTHOLDS_A_LOG: u64 = 16;
/// The attested block, and the one that waits for an attestation.
const TARGET_STATES_MAX: usize = 2;

pub(super) struct ReplicaChain<'a> {
    pub(super) replica: &'a Replica,
    /// Blocks that the replica has just announced, which needn't be read from its log.
    pub(super) recent: &'a [Arc<Applied>],
    pub(super) target_states: &'a TargetStates,
}

impl Chain for ReplicaChain<'_> {
    fn blocks_after(&self, height: QuayHeight) -> Vec<ChainBlock> {
        match self.recent.iter().find(|applied| applied.block.header.height == height.next()) {
            Some(applied) => vec![summary(&applied.block)],
            None => self.replica.facts_after(height, READ_BYTES).iter().map(summary).collect(),
        }
    }

    /// Neighbours in the log were linked as they came, and their digests are in memory.
    fn parent_after(&self, height: QuayHeight) -> Option<Digest> {
        let logged = self.replica.digest_of(height.next()).and(self.replica.digest_of(height));
        logged.or_else(|| Some(self.replica.facts_after(height, 1).first()?.header.parent))
    }

    fn target_state(&self, height: QuayHeight) -> Option<(Digest, State)> {
        let states = self.target_states.0.lock();
        states.iter().find(|(_, state)| state.target_height() == Some(height)).cloned()
    }
}

fn summary(block: &Block) -> ChainBlock {
    ChainBlock {
        height: block.header.height,
        parent: block.header.parent,
        digest: block.digest(),
        facts: block.body.facts.as_deref().and_then(|facts| codec::decode(facts).ok()),
    }
}

/// A light replica's states after the newest targets of attestation. Blocks come in runs, so such a
/// state may never be the head.
#[derive(Clone, Default)]
pub(super) struct TargetStates(Arc<Mutex<VecDeque<(Digest, State)>>>);

impl TargetStates {
    pub(super) fn of(replica: &Replica) -> Self {
        let states = Self::default();
        let shared = states.0.clone();
        replica.observe_blocks(move |_, after, header| {
            if after.is_light() && after.is_attestation_target() {
                let mut states = shared.lock();
                states.retain(|(_, state)| state.target_height() != after.target_height());
                states.truncate(TARGET_STATES_MAX - 1);
                states.push_front((header.digest(), after.clone()));
            }
        });
        states
    }
}

/// Whether to save `newest` in place of `saved`: once a Keelchain block, once the log has grown by a
/// part of its `history_bytes`, or if the log has dropped `saved`. Damage empties the log, and may leave
/// a gap in its copy.
pub(super) fn is_worth_saving(
    newest: Foothold,
    saved: Foothold,
    (replica, history_bytes): (&Replica, u64),
) -> bool {
    let stride = (history_bytes / FOOTHOLDS_A_LOG).max(1) as usize;
    newest != saved
        && ((newest.buried, newest.roster) != (saved.buried, saved.roster)
            || saved.height < replica.oldest()
            || replica.bytes_after(saved.height, stride) >= stride)
}

#[cfg(test)]
mod tests {
    use quay_proof::{Certificate, Run};
    use quay_state::SequencerIndex;
    use replica::{Options, Restore};
    use testkit::world::World;

    use super::*;

    /// Confirms an empty block.
    fn grow(replica: &Replica, time_ms: u64) -> Foothold {
        let parent = replica.head().executed;
        let block = replica.build(&parent, time_ms, SequencerIndex(0), None, []).unwrap().block;
        let (height, digest) = (block.header.height, block.digest());
        let seeds = [0, 1, 2].map(|index| [index; 32]);
        let certificate = Certificate::sign(replica.network(), &digest, height.0, &seeds);
        replica.confirm(vec![Run { certificate, blocks: vec![block] }]).unwrap();
        Foothold { height, digest, ..Foothold::GENESIS }
    }

    #[test]
    fn a_foothold_is_due_at_the_first_block_of_a_log_that_was_emptied() {
        let (world, folders) = (World::new(), [(); 2].map(|()| tempfile::tempdir().unwrap()));
        let [whole, emptied] = folders
            .each_ref()
            .map(|it| Replica::open(it.path(), &world.genesis, Options::default()).unwrap());
        let [first, second] = [1, 2].map(|nth| grow(&whole, world.time_ms + nth));
        let is_due = |replica, newest, saved| is_worth_saving(newest, saved, (replica, 16 << 20));
        assert!(!is_due(&whole, second, first));

        // This leaves the log as `Replica::mend` does.
        let head = whole.head();
        let mut restore = Restore::new(whole.network(), head.certified().unwrap()).unwrap();
        head.pieces().for_each(|piece| restore.add(piece).unwrap());
        emptied.install(restore.finish().unwrap()).unwrap();
        assert!(is_due(&emptied, second, first), "a later run couldn't get from it to the head");
        let [third, fourth] = [3, 4].map(|nth| grow(&emptied, world.time_ms + nth));
        assert!(is_due(&emptied, third, second));
        assert!(!is_due(&emptied, fourth, third));
    }
}
