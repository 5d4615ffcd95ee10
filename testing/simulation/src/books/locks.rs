//! What each lock is owed to, worked out from the requests.

use std::collections::BTreeMap;

use bitcoin::Amount;
use quay_state::{AccountId, Action, Event, LegRole, LockId, LockTerms, Timeout};

use crate::{Violation, quay::Confirmed};

/// A sender, a receiver and an amount.
type Payment = (AccountId, AccountId, Amount);

/// The locks that hold coins, each with its payer.
#[derive(Default)]
pub(super) struct Locks(BTreeMap<LockId, (AccountId, LockTerms)>);

impl Locks {
    /// The payments of a block's locks, and of its requests that pay many.
    pub(super) fn enter(&mut self, block: &Confirmed) -> Result<Vec<Payment>, Violation> {
        let mut paid = Vec::new();
        for (request, _) in block.requests.iter().filter(|(_, outcome)| outcome.is_accepted()) {
            match request.action.plain() {
                Action::PayMany { payments } => {
                    paid.extend(payments.iter().map(|it| (request.account, it.to, it.amount)));
                }
                Action::Lock(terms) => {
                    paid.push((request.account, AccountId::LOCKS, terms.amount));
                    self.0.insert(request.id(), (request.account, (**terms).clone()));
                }
                Action::Unlock { lock, secret } => paid.push(self.end(*lock, |_, terms| {
                    (secret.hash() == terms.hash).then_some(terms.to).ok_or("took a wrong secret")
                })?),
                Action::Decline { lock } => paid.push(self.end(*lock, |payer, terms| {
                    (request.account == terms.to)
                        .then_some(payer)
                        .ok_or("was declined by a stranger")
                })?),
                _ => {}
            }
        }
        for event in &block.events {
            let Event::Leg(leg) = event else { continue };
            let is_declined = block.requests.iter().any(|(request, outcome)| {
                outcome.is_accepted() && request.action == Action::Decline { lock: leg.source }
            });
            if leg.role == LegRole::Return && !is_declined {
                paid.push(self.end(leg.source, |payer, terms| {
                    let has_passed = match terms.timeout {
                        Timeout::TimeS(time_s) => time_s.has_passed(block.state.time_ms),
                        Timeout::KeelchainHeight(height) => height <= block.state.tip(),
                    };
                    has_passed.then_some(payer).ok_or("returned before its timeout")
                })?);
            }
        }
        Ok(paid)
    }

    /// Pays a lock to the account that `due` gives from its payer and its terms.
    fn end(
        &mut self,
        lock: LockId,
        due: impl FnOnce(AccountId, &LockTerms) -> Result<AccountId, &'static str>,
    ) -> Result<Payment, Violation> {
        let broken = |reason| Violation::Lock { lock, reason };
        let (payer, terms) = self.0.remove(&lock).ok_or(broken("ended twice"))?;
        Ok((AccountId::LOCKS, due(payer, &terms).map_err(broken)?, terms.amount))
    }
}
