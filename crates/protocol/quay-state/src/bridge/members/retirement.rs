//! Retiring a seat that has been silent for weeks, so that the rest can still admit newcomers.
//!
//! Silence can't be proved, so a retirement takes nothing but the seat's say in admissions and
//! dealings. Its key stays in every later address and lot. See `journal/retiring-a-seat.md`.

use std::collections::BTreeMap;

use bitcoin::{XOnlyPublicKey, secp256k1::schnorr::Signature};
use params::KeelHeight;
use tx_graph::OperatorId;

use crate::State;
use crate::bridge::{Admission, BridgeRefusal, Member, Retirement, Statement, Step};

/// A seat may be retired once it has been away for this many times an Escape's wait: four weeks.
const ESCAPE_WAITS_AWAY: u32 = 2;

impl State {
    /// The first height at which `operator`'s seat may be retired, if it stays away.
    pub fn retirable_at(&self, operator: OperatorId) -> Option<KeelHeight> {
        let member = Member::Operator(operator);
        let since = self.away_since.get(&member).filter(|_| self.is_away(member))?;
        Some(*since + ESCAPE_WAITS_AWAY * u32::from(self.params().escape_blocks))
    }

    /// Whether `operator`'s seat is retired. A retirement lapses if its asker gives up its own seat.
    pub fn is_retired(&self, operator: OperatorId) -> bool {
        let retirement = self.retired_seats.get(&operator);
        retirement.is_some_and(|row| self.latest_roster_version().upholds(operator, row))
    }

    /// How far `key` has got towards a seat.
    pub fn admission_of(&self, key: XOnlyPublicKey) -> Admission {
        let retired = BTreeMap::from_iter(self.retired_seats.iter().map(|(id, row)| (*id, *row)));
        self.latest_roster_version().admission(self.consents_to(key).collect(), retired)
    }
}

impl Step<'_> {
    pub(super) fn retire_seat(
        &mut self,
        asker: OperatorId,
        operator: OperatorId,
        signature: Signature,
    ) -> Result<(), BridgeRefusal> {
        if self.params().veto_is_on() {
            return Err(BridgeRefusal::VetoNeedsEverySeat);
        } else if self.is_retired(operator) {
            return Err(BridgeRefusal::AlreadyDone);
        }
        self.check_sitting(operator).map_err(|_| BridgeRefusal::Unknown)?;
        let allowed_at = self.retirable_at(operator).filter(|_| asker != operator);
        self.wait_for(allowed_at.ok_or(BridgeRefusal::NotAway)?)?;
        self.latest_roster_version().check_said(asker, Statement::Retire(operator), &signature)?;
        self.retired_seats.insert(operator, Retirement { asker, signature });
        Ok(())
    }
}
