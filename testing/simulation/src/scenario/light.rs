//! Scenarios in which the drawn operators are light.

use std::collections::BTreeSet;

use quay_state::bridge::Member;
use tx_graph::OperatorId;

use super::{Cheat, Fault, Scenario, Seat, Shift};

/// How many operators the rota has on duty. They are the first founders.
const ON_DUTY: u16 = 3;

impl Scenario {
    /// The same scenario with three more founders, who are on duty to attest, so that the drawn operators
    /// are light until they have to step in. In odd seeds with a fixed roster, those three neither attest
    /// nor pay. With the veto on, every operator is full, and nothing changes.
    #[must_use]
    pub fn with_light_operators(mut self) -> Self {
        if self.settings.params.veto_is_on() {
            return self;
        }
        let renumber = |id: &mut OperatorId| id.0 += ON_DUTY;
        let renumbered = |mut member| {
            if let Member::Operator(id) = &mut member {
                renumber(id);
            }
            member
        };
        self.cheats =
            self.cheats.into_iter().map(|(member, how)| (renumbered(member), how)).collect();
        for (_, fault) in &mut self.faults {
            if let Fault::Node { seat: Seat::Member(member), .. } = fault {
                *member = renumbered(*member);
            }
        }
        for (_, shift) in &mut self.shifts {
            if let Shift::Leave(id) | Shift::Rotate(id) = shift {
                renumber(id);
            }
        }
        if self.seed % 2 == 1 && self.shifts.is_empty() {
            let on_duty = (0..ON_DUTY).map(|id| Member::Operator(OperatorId(id)));
            self.cheats.extend(on_duty.map(|member| (member, BTreeSet::from([Cheat::NeverPay]))));
        }
        Self { operators: self.operators + ON_DUTY, has_light_operators: true, ..self }
    }
}
