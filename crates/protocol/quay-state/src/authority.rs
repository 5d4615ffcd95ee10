//! What the keys on a request may do to its account. See `journal/policies.md`.

use bitcoin::Amount;

use crate::{
    AccountId, Action, HotKey, MAX_NONCE_RUNS, Nonce, Payee, Policy, PolicyRefusal, Request, State,
    bridge::BridgeAction, policy_fee, signatures_fee,
};

/// The runs of nonces that are left for the owners, however many hot keys in a row have leaked.
const OWNERS_RUNS: usize = 64;

/// In whose right a request is made.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Authority {
    /// Enough owners, or the id's own key if the account has no policy.
    Owners,
    /// The hot key, with what is `left` of its daily limit. It may take only what the account can
    /// `spare` beyond the fee for replacing it, or its thief could keep the owners from doing that.
    HotKey { left: Amount, spare: Amount },
}

impl HotKey {
    /// Whether it may sign `action`, if the daily limit covers that.
    pub fn allows(&self, action: &Action) -> bool {
        use BridgeAction::*;
        let may_pay = |payee: Payee| self.payees.is_empty() || self.payees.contains(&payee);
        match action.plain() {
            Action::CloseKey { .. } | Action::CloseInvoice { .. } => true,
            Action::Transfer { to, .. } => may_pay(Payee::Account(*to)),
            Action::PayMany { payments } => {
                payments.iter().all(|payment| may_pay(Payee::Account(payment.to)))
            }
            Action::Lock(terms) => may_pay(Payee::Account(terms.to)),
            // It may not decline: its thief could give any incoming lock away, past the limit.
            Action::Unlock { .. } => true,
            Action::Bridge(Withdraw { script, .. } | WithdrawWithoutDeadline { script, .. }) => {
                may_pay(Payee::Script(script.clone()))
            }
            Action::Bridge(Reclaim { .. } | Cancel { .. }) => true,
            Action::Bridge(action) => action.is_opening(),
            _ => false,
        }
    }
}

impl Policy {
    /// What its owners pay to replace a key, where the least fee is `fee`. A hot key must leave that.
    pub fn rotation_fee(&self, fee: Amount) -> Amount {
        policy_fee(fee, self) + signatures_fee(fee, self.threshold.into())
    }
}

impl State {
    /// The right that the request's keys have, if any. Their signatures are checked apart.
    pub(crate) fn authority(&self, request: &Request) -> Option<Authority> {
        let keys = || request.signatures().map(|it| it.key);
        let Some(policy) = self.policies.get(&request.account) else {
            return keys().eq([request.account]).then_some(Authority::Owners);
        };
        if policy.is_quorum(keys()) {
            return Some(Authority::Owners);
        }
        let hot = policy.hot_key.as_ref().filter(|hot| {
            keys().eq([hot.key]) && request.nonce < Nonce::OWNERS && hot.allows(&request.action)
        });
        let limit = hot?.daily_limit;
        let spending = self.hot_spending.get(&request.account);
        let kept = policy.rotation_fee(self.rules().fee);
        Some(Authority::HotKey {
            spare: self.balance(&request.account).checked_sub(kept).unwrap_or_default(),
            left: spending.map_or(limit, |it| it.left_of(limit, self.time_ms)),
        })
    }

    /// Whether the key that is the account's id still acts for it alone. Only that key can accept a seat.
    pub(crate) fn has_its_first_key(&self, account: AccountId) -> bool {
        self.policies.get(&account).is_none_or(|it| it.is_quorum([account].into_iter()))
    }

    /// The unexpired runs of nonces past which the hot key may begin no more. It gets half of the
    /// room that it found, so its thief leaves some for the owners and for the key that replaces it.
    pub(crate) fn hot_runs_max(&self, account: AccountId) -> usize {
        let found = self.inherited_runs.get(&account);
        let found = found.filter(|(_, expiry)| !expiry.has_passed(self.time_ms));
        let runs = found.map_or(0, |(runs, _)| *runs as usize);
        runs.midpoint(MAX_NONCE_RUNS).min(MAX_NONCE_RUNS - OWNERS_RUNS)
    }

    fn policy_of(&self, account: AccountId) -> Policy {
        self.policies.get(&account).map_or_else(|| Policy::of_one_key(account), Policy::clone)
    }

    pub(crate) fn may_set_policy(
        &self,
        &Request { account, nonce, .. }: &Request,
        policy: &Policy,
    ) -> Result<(), PolicyRefusal> {
        // A thief with a member's key could use a first policy to stop the member from rotating its seat.
        if !self.policies.contains(&account) && self.member(account).is_ok() {
            return Err(PolicyRefusal::Member);
        }
        policy.check()?;
        // A policy names every key, so one that was signed before a key leaked would bring that back.
        let current = self.policy_of(account).nonces_to_replace();
        if !current.contains(&nonce)
            && policy.keys().any(|key| self.replaced_keys.contains(&(account, key)))
        {
            return Err(PolicyRefusal::ReplacedKey { from: current.start });
        }
        Ok(())
    }

    /// A new hot key starts with its whole limit and with room for its nonces, since a thief may have
    /// used both up under the old one.
    pub(crate) fn set_policy(&mut self, account: AccountId, policy: &Policy) {
        let old = self.policy_of(account);
        self.policies.insert(account, policy.clone());
        for key in old.keys().filter(|key| !policy.has_key(*key)) {
            self.replaced_keys.insert((account, key), ());
        }
        for key in policy.keys() {
            self.replaced_keys.remove(&(account, key));
        }
        if old.hot_key.map(|hot| hot.key) != policy.hot_key.as_ref().map(|hot| hot.key) {
            self.hot_spending.remove(&account);
            let nonces = &self.accounts.get(&account).expect("it has just paid a fee").nonces;
            let found = (nonces.live_run_count(self.time_ms) as u32, nonces.latest_expiry());
            self.inherited_runs.insert(account, found);
        }
    }
}
