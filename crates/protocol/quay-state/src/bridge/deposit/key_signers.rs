//! Choosing who signs with an address's shared keys: three sequencers of each group, and one operator.

use std::collections::BTreeMap;

use tx_graph::{OperatorId, RosterId, SeatGroups, Sweep, SweepPath};

use crate::bridge::{KeySigning, Member, Signers, SweepPlan};
use crate::{SequencerIndex, State};

impl State {
    /// Whether the key path of `roster`'s addresses has shared keys, in place of every operator's own.
    pub(super) fn has_deposit_keys(&self, roster: RosterId) -> bool {
        self.roster_version(roster).is_ok_and(|version| version.deposit_keys().is_some())
    }

    /// Who would sign with `roster`'s deposit keys in the plan with this `number`, if enough of their
    /// holders are present. It has no inputs yet.
    pub(super) fn key_signers(
        &self,
        roster: RosterId,
        (coordinator, signers): (SequencerIndex, &Signers),
        number: u64,
    ) -> Option<KeySigning> {
        let mut sequencers = Vec::new();
        for group in self.roster_version(roster).ok()?.seat_groups()?.each() {
            // A replaced sequencer's successor has none of its pair keys.
            let holds_keys = |seat: &_| !self.has_replaced_any(std::iter::once(seat), roster);
            let holders = group.into_iter().map(SequencerIndex).filter(holds_keys);
            sequencers.extend(self.most_reliable(holders, SeatGroups::SIGNERS, coordinator)?);
        }
        sequencers.sort_unstable();
        let operator = self.key_operator(roster, (coordinator, signers), number)?;
        Some(KeySigning { roster, sequencers, operator, inputs: 0 })
    }

    /// The most reliable holder of `roster`'s operators' key. Equals take turns, to share the work.
    /// It is one of the lots' signers, since no operator moves coins into lots that it doesn't guard.
    fn key_operator(
        &self,
        roster: RosterId,
        (coordinator, signers): (SequencerIndex, &Signers),
        number: u64,
    ) -> Option<OperatorId> {
        let holders = &self.dealt_key(roster)?.holders;
        let mut able = signers.operators.clone();
        able.retain(|id| {
            holders.contains(id) && !self.is_left_out_by(Member::Operator(*id), coordinator)
        });
        let first = number.checked_rem(able.len() as u64)?;
        able.rotate_left(first as usize);
        able.into_iter().min_by_key(|id| self.track_record(Member::Operator(*id), coordinator))
    }

    /// Who would sign the inputs that `sweep` spends by shared keys. Two rosters can have the same
    /// keys, and their inputs are then signed together.
    pub(super) fn key_signings(
        &self,
        sweep: &Sweep,
        by: (SequencerIndex, &Signers),
    ) -> Option<Vec<KeySigning>> {
        let mut inputs = BTreeMap::<_, u16>::new();
        for deposit in sweep.deposits.iter().filter(|deposit| deposit.path == SweepPath::Covenant) {
            *inputs.entry(deposit.roster).or_default() += 1;
        }
        let mut by_key = BTreeMap::new();
        for (roster, count) in inputs.into_iter().filter(|(id, _)| self.has_deposit_keys(*id)) {
            let key = self.context(roster).ok()?.deposit_signers().joint_key();
            by_key.entry(key).or_insert(self.key_signers(roster, by, sweep.plan)?).inputs += count;
        }
        Some(by_key.into_values().collect())
    }

    /// Whether `roster`'s key path would need a sequencer that is doubted, and its rescue would not.
    pub(super) fn is_rescue_surer(&self, roster: RosterId, by: (SequencerIndex, &Signers)) -> bool {
        let has_doubted = |seats: Vec<SequencerIndex>| {
            seats.into_iter().any(|seat| self.is_doubted(Member::Sequencer(seat)))
        };
        let sealers = || self.sealers(self.roster_version(roster).ok()?.roster().seal_key?, by.0);
        self.has_deposit_keys(roster)
            && self
                .key_signers(roster, by, 0)
                .is_some_and(|signing| has_doubted(signing.sequencers))
            && sealers().is_some_and(|sealers| !has_doubted(sealers))
    }

    /// Whether `plan` can no longer get a signature from one of the signers of its shared keys.
    pub(super) fn has_lost_a_key_signer(&self, plan: &SweepPlan) -> bool {
        plan.key_signings.iter().any(|signing| {
            signing.members().any(|member| self.is_given_up_by(member, plan.coordinator))
                || self.has_replaced_any(signing.sequencers.iter(), signing.roster)
        })
    }

    /// Who would sign with `plan`'s shared keys if they were chosen now.
    pub(super) fn fresh_key_signings(&self, plan: &SweepPlan) -> Option<Vec<KeySigning>> {
        self.key_signings(&plan.sweep, (plan.coordinator, &plan.signers))
    }
}
