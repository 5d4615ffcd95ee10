//! Which nodes were honest and working at each time, by the record's faults.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use quay_state::bridge::Member;
use tx_graph::OperatorId;

use crate::pauses::Pauses;
use crate::record::{Fault, FaultKind};

const SEQUENCER: &str = "sequencer";
const OPERATOR: &str = "operator";
const KEELCHAIN: &str = "keelchain";

/// The faults that take a node away or turn it hostile. Delays, lag, reorgs and fees excuse nothing.
pub struct Faults(Vec<Fault>);

impl Faults {
    pub fn new(mut faults: Vec<Fault>, has_spare_nodes: bool) -> Self {
        use FaultKind::{Cheat, Cut, Kill, Pause, Split, Stick};
        faults.retain(|it| match it.kind {
            Kill { .. } | Pause | Cut { .. } | Cheat { .. } => true,
            Stick | Split => !has_spare_nodes,
            _ => false,
        });
        // Only a fault on the miner, which is node 0, takes Keelchain away from everyone.
        faults.retain(|it| it.role != KEELCHAIN || it.victims.iter().all(|index| *index == 0));
        Self(faults)
    }

    fn during(&self, role: &str, span_ms: RangeInclusive<u64>) -> impl Iterator<Item = &Fault> {
        self.0.iter().filter(move |fault| {
            fault.role == role
                && fault.from_ms <= *span_ms.end()
                && fault.until_ms.is_none_or(|until_ms| until_ms >= *span_ms.start())
        })
    }

    /// Whether it never cheated in the whole run.
    pub fn is_honest(&self, operator: OperatorId) -> bool {
        !self.during(OPERATOR, 0..=u64::MAX).any(|fault| {
            matches!(fault.kind, FaultKind::Cheat { .. })
                && fault.victims.contains(&operator.0.into())
        })
    }

    /// Whether it was running, in reach and honest for the whole span.
    pub fn is_sound(&self, operator: OperatorId, span_ms: RangeInclusive<u64>) -> bool {
        !self.during(OPERATOR, span_ms).any(|fault| fault.victims.contains(&operator.0.into()))
    }

    /// Whether it was running, in reach and honest at that moment.
    pub fn is_member_sound(&self, member: Member, at_ms: u64) -> bool {
        let (role, index) = match member {
            Member::Operator(id) => (OPERATOR, id.0.into()),
            Member::Sequencer(seat) => (SEQUENCER, seat.0.into()),
        };
        !self.during(role, at_ms..=at_ms).any(|fault| fault.victims.contains(&index))
    }

    /// When each fault of operators that touches the span began.
    pub fn operator_onsets_ms(&self, span_ms: RangeInclusive<u64>) -> impl Iterator<Item = u64> {
        self.during(OPERATOR, span_ms).map(|fault| fault.from_ms)
    }

    /// Whether a quorum of sound sequencers could reach Keelchain at every moment of the span. They
    /// need not be the same ones throughout.
    pub fn has_quorum(&self, sequencers: usize, span_ms: RangeInclusive<u64>) -> bool {
        let onsets = self.during(SEQUENCER, span_ms.clone()).map(|fault| fault.from_ms);
        let is_enough = |at_ms| self.has_quorum_at(sequencers, at_ms);
        let is_cut = |fault: &Fault| matches!(fault.kind, FaultKind::Cut { .. });
        onsets.map(|at_ms| at_ms.max(*span_ms.start())).all(is_enough)
            && !self.during(KEELCHAIN, span_ms).any(is_cut)
    }

    /// Whether Keelchain was down or out of everyone's reach at some moment of the span.
    pub fn was_keelchain_away(&self, span_ms: RangeInclusive<u64>) -> bool {
        self.during(KEELCHAIN, span_ms).next().is_some()
    }

    /// The longest that the machine ran, within the span, with a quorum of sound sequencers
    /// throughout. What becomes of Keelchain is no reason for Quay to stop.
    pub fn longest_quorum_ms(
        &self,
        sequencers: usize,
        span_ms: RangeInclusive<u64>,
        pauses: &Pauses,
    ) -> u64 {
        let faults = self.during(SEQUENCER, span_ms.clone());
        let changes =
            faults.flat_map(|it| [Some(it.from_ms), it.until_ms.map(|ms| ms.saturating_add(1))]);
        let changes = changes.flatten().filter(|at_ms| span_ms.contains(at_ms));
        let moments = BTreeSet::from_iter(changes.chain([*span_ms.start(), *span_ms.end()]));
        let (mut since_ms, mut longest_ms) = (None, 0);
        for at_ms in moments {
            let began_ms = since_ms.unwrap_or(at_ms);
            longest_ms = longest_ms.max(pauses.running_ms(began_ms, at_ms));
            since_ms = self.has_quorum_at(sequencers, at_ms).then_some(began_ms);
        }
        longest_ms
    }

    fn has_quorum_at(&self, sequencers: usize, at_ms: u64) -> bool {
        let is_sound = |index: &usize| {
            !self.during(SEQUENCER, at_ms..=at_ms).any(|it| it.victims.contains(index))
        };
        (0..sequencers).filter(is_sound).count() >= params::quorum(sequencers)
    }
}
