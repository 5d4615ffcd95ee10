//! Who may sign for each account, and what its hot key has spent.

use std::collections::{BTreeSet, HashMap};

use bitcoin::Amount;
use quay_state::bridge::BridgeAction::*;
use quay_state::{AccountId, Action, HotKey, Payee, Policy, Request};

const HOUR_MS: u64 = 60 * 60 * 1_000;

#[derive(Default)]
pub(super) struct Policies {
    /// The date of the block being entered.
    pub time_ms: u64,
    current: HashMap<AccountId, Policy>,
    /// By account and hour, since the account's hot key last changed.
    spent: HashMap<AccountId, HashMap<u64, Amount>>,
}

impl Policies {
    pub fn set(&mut self, account: AccountId, policy: &Policy) {
        let hot_key = |policy: &Policy| policy.hot_key.as_ref().map(|it| it.key);
        if self.current.insert(account, policy.clone()).as_ref().and_then(hot_key)
            != hot_key(policy)
        {
            self.spent.remove(&account);
        }
    }

    /// Whether the keys on `request` may make it.
    pub fn authorize(&self, request: &Request) -> bool {
        let Some(policy) = self.current.get(&request.account) else {
            return request.signatures().any(|it| it.key == request.account);
        };
        let Some(hot) = self.hot_signer(request) else {
            let keys = request.signatures().map(|it| it.key);
            let owners = BTreeSet::from_iter(keys.filter(|key| policy.owners.contains(key)));
            return owners.len() >= policy.threshold.into();
        };
        let payee = match request.action.plain() {
            Action::CloseKey { .. } | Action::CloseInvoice { .. } | Action::Unlock { .. } => {
                return true;
            }
            Action::PayMany { payments } => {
                let is_listed = |to| hot.payees.contains(&Payee::Account(to));
                return hot.payees.is_empty() || payments.iter().all(|it| is_listed(it.to));
            }
            Action::Lock(terms) => Payee::Account(terms.to),
            Action::Transfer { to, .. } => Payee::Account(*to),
            Action::Bridge(Withdraw { script, .. } | WithdrawWithoutDeadline { script, .. }) => {
                Payee::Script(script.clone())
            }
            Action::Bridge(
                OpenAddress { fast: false, .. }
                | OpenAddressFor { .. }
                | OpenAddressWith { .. }
                | Reclaim { .. }
                | Cancel { .. },
            ) => return true,
            _ => return false,
        };
        hot.payees.is_empty() || hot.payees.contains(&payee)
    }

    /// Whether the keys on `request` may spend `amount` more.
    pub fn cover(&self, request: &Request, amount: Amount) -> bool {
        self.hot_signer(request).is_none_or(|hot| {
            let (now, hours) = (self.time_ms / HOUR_MS, self.spent.get(&request.account));
            let day = (now.saturating_sub(24)..=now).filter_map(|hour| hours?.get(&hour));
            amount.checked_add(day.copied().sum()).is_some_and(|sum| sum <= hot.daily_limit)
        })
    }

    /// What the keys on `request` must leave in its account: for a hot key, the fee for replacing it.
    pub fn kept_from(&self, request: &Request, fee: Amount) -> Amount {
        let policy = self.hot_signer(request).and(self.current.get(&request.account));
        policy.map_or(Amount::ZERO, |it| {
            quay_state::policy_fee(fee, it) + fee * u64::from(it.threshold.saturating_sub(1))
        })
    }

    pub fn spend(&mut self, request: &Request, amount: Amount) {
        if self.hot_signer(request).is_some() {
            let hours = self.spent.entry(request.account).or_default();
            *hours.entry(self.time_ms / HOUR_MS).or_default() += amount;
        }
    }

    fn hot_signer(&self, request: &Request) -> Option<&HotKey> {
        let hot = self.current.get(&request.account)?.hot_key.as_ref()?;
        request.signatures().map(|it| it.key).eq([hot.key]).then_some(hot)
    }
}
