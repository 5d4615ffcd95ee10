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
/// The third steps in after this many blocks, and twice as many groups with each further block. So
/// about as many download the state as have failed, and the last of 40 operators waits 9 blocks.
const THIRD_GROUP_AFTER_BLOCKS: u32 = 6;
/// Everyone steps in once this many bytes are unattested. Sequencers keep 16 GiB of blocks, and the last
/// honest operator must have them all before they are dropped.
const EVERYONE_AFTER_BYTES: u64 = 4 << 30;
/// A smaller roster takes its turns in the order of its ids: too few can step in to slow Quay.
const SPREAD_OPERATORS_MIN: usize = 4 * GROUP_OPERATORS;

impl State {
    /// Whether it is this operator's turn to attest.
    pub fn is_on_attestation_duty(&self, operator: OperatorId) -> bool {
        self.rota_group(operator) == Some(0)
    }

    /// Whether this operator should execute every block, because it is on duty or must step in. It has
    /// awaited an attestation for `waited_blocks` of Keelchain's.
    pub fn calls_on(&self, operator: OperatorId, waited_blocks: u32) -> bool {
        let seats = self.latest_roster_version().roster().operators.len();
        let last_group = (seats.saturating_sub(1) / GROUP_OPERATORS).max(2);
        let (blocks_max, bytes_max) = match self.rota_group(operator).unwrap_or(last_group) {
            0 => return true,
            1 => SECOND_GROUP_AFTER,
            group => (THIRD_GROUP_AFTER_BLOCKS + (group - 1).ilog2(), EVERYONE_AFTER_BYTES),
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
        let mut in_turn = spread(self.latest_roster_version().roster().operators.keys());
        let turn = (self.tip().0 / TURN_BLOCKS) as usize;
        let first = (turn * GROUP_OPERATORS).checked_rem(in_turn.len())?;
        in_turn.rotate_left(first);
        let is_absent = |member| {
            self.away_since.get(&member).is_some_and(|since| *since < self.tip())
                && self.is_unavailable(member)
        };
        let mut available = in_turn.into_iter().filter(|id| !is_absent(Member::Operator(*id)));
        Some(available.position(|id| id == operator)? / GROUP_OPERATORS)
    }

    fn unattested_bytes(&self) -> u64 {
        let row = self.attesting.get(&());
        let strides = row.map_or(0, |row| row.strides.saturating_sub(row.attested_strides));
        strides.saturating_mul(STRIDE_BYTES)
    }
}

/// The rota's order, which takes an operator from each third of the roster in turn. Operators that joined
/// together have adjacent ids, and are the likeliest to share an owner or a region, and so an outage.
fn spread<'a>(seated: impl ExactSizeIterator<Item = &'a OperatorId>) -> Vec<OperatorId> {
    let is_small = seated.len() < SPREAD_OPERATORS_MIN;
    let stride = if is_small { 1 } else { seated.len().div_ceil(GROUP_OPERATORS) };
    let mut placed = Vec::from_iter(seated.enumerate().map(|(nth, id)| (nth % stride, *id)));
    placed.sort_unstable();
    placed.into_iter().map(|(_, id)| id).collect()
}
