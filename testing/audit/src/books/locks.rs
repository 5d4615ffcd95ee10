//! Locks. Each ends once: at its payee if the secret is shown in time, and otherwise at its payer.

use std::collections::BTreeSet;

use bitcoin::hashes::{Hash, sha256};
use quay_state::{AccountId, Invoice, LockId, LockTerms, Secret, SequencerIndex, Timeout};

use super::held_locks::{Beat, Held, place_of};
use super::{Books, Verdict};
use crate::findings::{Promise, Violations};
use crate::units::signed;

const YEAR_S: u64 = 365 * 24 * 60 * 60;
const YEAR_BLOCKS: u32 = 365 * 144;
/// The beat in which a timeout falls, and five whole ones.
const GRACE_BEATS: u64 = 6;
const FOUND_OVERDUE_MAX: usize = 2_048;
const RETURNED_MAX: usize = 256;

impl Books<'_> {
    pub(super) fn may_lock(&self, terms: &LockTerms) -> bool {
        let (now_ms, tip) = (self.policies.time_ms, self.tip.height.0);
        let is_timely = match terms.timeout {
            Timeout::TimeS(time_s) => {
                (now_ms / 1_000 + 1..=now_ms.div_ceil(1_000) + YEAR_S).contains(&time_s.0.into())
            }
            Timeout::KeelchainHeight(height) => (tip + 1..=tip + YEAR_BLOCKS).contains(&height.0),
        };
        is_timely && !Invoice::is_meant_by(&terms.memo)
    }

    /// Books a lock whose payer has been debited.
    pub(super) fn enter_lock(
        &mut self,
        id: LockId,
        payer: AccountId,
        terms: &LockTerms,
    ) -> Verdict {
        self.accounts.credit(AccountId::LOCKS, signed(terms.amount));
        let (queue, timeout) = place_of(terms.timeout);
        self.locks.open[queue].insert((timeout, id));
        let held = Held { payer, terms: terms.clone(), made_at: self.height, end: None };
        self.locks.all.insert(id, held);
        Verdict::Transferred
    }

    /// No block may hold an unlock that fails.
    pub(super) fn enter_unlock(
        &mut self,
        id: LockId,
        secret: &Secret,
        found: &mut Violations,
    ) -> Verdict {
        let hash = sha256::Hash::hash(&secret.0).to_byte_array();
        if self.locks.live(&id).is_some_and(|held| held.terms.hash.0 == hash) {
            return self.end_lock(id, true);
        }
        let text = format!("Quay block {} unlocks {id}, which its secret can't open", self.height);
        found.add(Promise::Backed, text);
        Verdict::Refused
    }

    pub(super) fn enter_decline(&mut self, id: LockId, by: AccountId) -> Verdict {
        match self.locks.live(&id) {
            Some(held) if held.terms.to == by => self.end_lock(id, false),
            _ => Verdict::Refused,
        }
    }

    fn end_lock(&mut self, id: LockId, is_paid: bool) -> Verdict {
        let held = self.locks.all.get_mut(&id).expect("it is live");
        held.end = Some((self.height, is_paid));
        let (queue, timeout) = place_of(held.terms.timeout);
        if !self.locks.open[queue].remove(&(timeout, id)) {
            self.locks.overdue.retain(|(_, other)| *other != id);
        }
        let amount = signed(held.terms.amount);
        self.accounts.credit(AccountId::LOCKS, -amount);
        self.accounts.credit(if is_paid { held.terms.to } else { held.payer }, amount);
        Verdict::Transferred
    }

    /// Ends a block.
    pub(super) fn return_locks(&mut self, proposer: SequencerIndex) {
        let (now_ms, locks) = (self.policies.time_ms, &mut self.locks);
        for (open, now) in locks.open.iter_mut().zip([now_ms / 1_000, self.tip.height.0.into()]) {
            let passed = open.iter().take_while(|(timeout, _)| u64::from(*timeout) <= now);
            for place in Vec::from_iter(passed.take(FOUND_OVERDUE_MAX).copied()) {
                open.remove(&place);
                locks.overdue.insert((locks.beats + GRACE_BEATS, place.1));
            }
        }
        let due = locks.overdue.iter().take_while(|(beat, _)| *beat <= locks.beats);
        for (_, id) in Vec::from_iter(due.take(RETURNED_MAX).copied()) {
            self.end_lock(id, false);
        }
        let (network, locks) = (&self.founding.network, &mut self.locks);
        let fresh = || Some(Beat { began_ms: now_ms, proposers: BTreeSet::new() });
        match &mut locks.beat {
            _ if locks.overdue.is_empty() => locks.beat = None,
            None => locks.beat = fresh(),
            Some(beat) => {
                beat.proposers.insert(proposer);
                let seats = network.sequencers.len();
                if beat.proposers.len() > seats - params::quorum(seats)
                    && now_ms >= beat.began_ms + (4 * network.turn_ms).max(2_000)
                {
                    (locks.beats, locks.beat) = (locks.beats + 1, fresh());
                }
            }
        }
    }
}
