//! The rota: which operators execute every block and attest, and which step in when those don't.
//!
//! Quay enforces none of this. It takes an attestation from any sitting operator.

use tx_graph::OperatorId;

use super::targets::STRIDE_BYTES;
use crate::State;
use crate::bridge::Member;

/// How many operators are on duty at once, and how many are the first to step in.
const GROUP_OPERATORS: usize = 3;
/// A week. Each operator that comes on duty downloads the state, so turns are long.
const TURN_BLOCKS: u32 = 1_008;
/// The second group steps in once an attestation has been awaited for this many Keelchain blocks, or
/// this many bytes of blocks are unattested.
const SECOND_GROUP_AFTER: (u32, u64) = (3, 1 << 30);
/// The same for everyone else. Sequencers keep 16 GiB of blocks, and the last honest operator must
/// have them all before they are dropped.
const EVERYONE_AFTER: (u32, u64) = (6, 4 << 30);

impl State {
    /// Whether it is this operator's turn to attest.
    pub fn is_on_attestation_duty(&self, operator: OperatorId) -> bool {
        self.rota_group(operator) == Some(0)
    }

    /// Whether this operator should execute every block, because it is on duty or must step in. It has
    /// awaited an attestation for `waited_blocks` of Keelchain's.
    pub fn calls_on(&self, operator: OperatorId, waited_blocks: u32) -> bool {
        let (blocks_max, bytes_max) = match self.rota_group(operator) {
            Some(0) => return true,
            Some(1) => SECOND_GROUP_AFTER,
            _ => EVERYONE_AFTER,
        };
        waited_blocks >= blocks_max || self.unattested_bytes() >= bytes_max
    }

    /// Whether no operator may be light. With the veto on, attestations count for nothing. Before the
    /// first, and after an upgrade, there is no attested block to execute from.
    pub fn needs_every_operator_full(&self) -> bool {
        let version = self.upgrades().version;
        let voters = self.rules().sequencers.iter().filter(|id| self.signal_of(**id) > version);
        self.params().veto_is_on()
            || !self.attestation.contains(&())
            || voters.count() > self.cheats_max()
    }

    /// The operator's group in this turn, from 0. One that isn't sitting has none, nor has one that has
    /// been unavailable for a whole block. A shorter absence would have the next download the state in vain.
    fn rota_group(&self, operator: OperatorId) -> Option<usize> {
        let seated = self.latest_roster_version().roster().operators.keys();
        let turn = (self.tip().0 / TURN_BLOCKS) as usize;
        let first = (turn * GROUP_OPERATORS).checked_rem(seated.len())?;
        let in_turn = seated.clone().skip(first).chain(seated.take(first));
        let is_absent = |member| {
            self.away_since.get(&member).is_some_and(|since| *since < self.tip())
                && self.is_unavailable(member)
        };
        let mut available = in_turn.filter(|id| !is_absent(Member::Operator(**id)));
        Some(available.position(|id| *id == operator)? / GROUP_OPERATORS)
    }

    fn unattested_bytes(&self) -> u64 {
        let row = self.attesting.get(&());
        let strides = row.map_or(0, |row| row.strides.saturating_sub(row.attested_strides));
        strides.saturating_mul(STRIDE_BYTES)
    }
}
