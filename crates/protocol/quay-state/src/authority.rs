//! What the keys on a request may do to its account. See `journal/policies.md`.

use bitcoin::Amount;

use crate::{
    AccountId, Action, HotKey, Nonce, Payee, Policy, PolicyRefusal, Request, State,
    bridge::BridgeAction,
};

/// In whose right a request is made.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Authority {
    /// Enough owners, or the id's own key if the account has no policy.
    Owners,
    /// The hot key, which has this much of its daily limit left.
    HotKey { left: Amount },
}

impl HotKey {
    /// Whether it may sign `action`, if the daily limit covers that.
    pub fn allows(&self, action: &Action) -> bool {
        use BridgeAction::*;
        let may_pay = |payee: Payee| self.payees.is_empty() || self.payees.contains(&payee);
        match action.plain() {
            Action::CloseKey { .. } => true,
            Action::Transfer { to, .. } => may_pay(Payee::Account(*to)),
            Action::Bridge(Withdraw { script, .. } | WithdrawWithoutDeadline { script, .. }) => {
                may_pay(Payee::Script(script.clone()))
            }
            // Lenders' fees would be outside the limit.
            Action::Bridge(OpenAddress { fast, .. }) => !fast,
            Action::Bridge(OpenAddressFor { .. } | Reclaim { .. } | Cancel { .. }) => true,
            _ => false,
        }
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
        Some(Authority::HotKey {
            left: spending.map_or(limit, |it| it.left_of(limit, self.time_ms)),
        })
    }

    /// Whether the key that is the account's id still acts for it alone. Only that key can accept a seat.
    pub(crate) fn has_its_first_key(&self, account: AccountId) -> bool {
        self.policies.get(&account).is_none_or(|it| it.is_quorum([account].into_iter()))
    }

    /// A thief with a member's key could use a first policy to stop the member from rotating its seat.
    pub(crate) fn may_set_policy(
        &self,
        account: AccountId,
        policy: &Policy,
    ) -> Result<(), PolicyRefusal> {
        if !self.policies.contains(&account) && self.member(account).is_ok() {
            return Err(PolicyRefusal::Member);
        }
        policy.check()
    }

    /// A new hot key starts with its whole limit, which a thief may have used up under the old one.
    pub(crate) fn set_policy(&mut self, account: AccountId, policy: &Policy) {
        let old = self.policies.insert(account, policy.clone()).and_then(|old| old.hot_key);
        if old.map(|hot| hot.key) != policy.hot_key.as_ref().map(|hot| hot.key) {
            self.hot_spending.remove(&account);
        }
    }
}
