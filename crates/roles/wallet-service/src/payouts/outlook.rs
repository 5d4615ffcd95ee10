//! One proven read of Quay that prices, dates and judges any number of payouts.

use std::time::Duration;

use anyhow::{Context, ensure};
use bitcoin::{Amount, FeeRate};
use quay_client::{Client, Proven};
use quay_state::{
    Account, AccountId, Action, Blob, Expiry, Fate, HotSpending, Key, Policy, Request,
    bridge::Traffic, codec, keys,
};
use serde::de::DeserializeOwned;
use wallet::Bridge;

use super::order::{Order, Payee};

pub(crate) struct Outlook {
    pub time_ms: u64,
    account: Option<Account>,
    deleted: Option<Expiry>,
    policy: Policy,
    hot_spending: HotSpending,
    fee_rate: FeeRate,
    traffic: Traffic,
}

/// What a payout costs on top of its amount.
pub(crate) struct Fees {
    pub quay: Amount,
    /// The operator's, at today's quote.
    pub operator: Amount,
    pub operator_max: Amount,
}

impl Outlook {
    pub async fn read(quay: &Client, account: AccountId) -> anyhow::Result<Self> {
        let (own, deleted) = (keys::accounts(&account), keys::deleted_accounts(&()));
        let (policy, chain, traffic) =
            (keys::policies(&account), keys::keelchain(&()), keys::traffic(&()));
        let spending = keys::hot_spending(&account);
        let wanted = [
            own.bytes(),
            deleted.bytes(),
            policy.bytes(),
            chain.bytes(),
            traffic.bytes(),
            spending.bytes(),
        ];
        let Proven { value: rows, evidence } =
            quay.read_encoded(wanted.into_iter().cloned().collect()).await?;
        Ok(Self {
            time_ms: evidence.head.header.time_ms,
            account: decode(&own, &rows[0])?,
            deleted: decode(&deleted, &rows[1])?,
            policy: decode(&policy, &rows[2])?.unwrap_or(Policy::of_one_key(account)),
            fee_rate: decode(&chain, &rows[3])?.context("Quay has no bridge")?.fee_rate,
            traffic: decode(&traffic, &rows[4])?.unwrap_or_default(),
            hot_spending: decode(&spending, &rows[5])?.unwrap_or_default(),
        })
    }

    /// Fails unless `key` can pay with no other's signature.
    pub fn check_key(&self, key: AccountId) -> anyhow::Result<()> {
        let is_hot = self.policy.hot_key.as_ref().is_some_and(|it| it.key == key);
        ensure!(
            self.policy.has_key(key),
            "this wallet's key is not one of the account's any more, or not yet"
        );
        ensure!(
            is_hot || self.policy.threshold == 1,
            "this wallet's key can't pay alone; use the hot key"
        );
        Ok(())
    }

    /// Whether `key` is a hot key whose allow-list lacks the action's payee.
    pub fn forbids(&self, key: AccountId, action: &Action) -> bool {
        self.policy.hot_key.as_ref().is_some_and(|it| it.key == key && !it.allows(action))
    }

    pub fn balance(&self) -> Amount {
        self.account.as_ref().map_or(Amount::ZERO, |it| it.balance)
    }

    /// The hot key's daily limit and what is left of that, if the account has a hot key.
    pub fn daily_limit(&self) -> Option<(Amount, Amount)> {
        let limit = self.policy.hot_key.as_ref()?.daily_limit;
        Some((limit, self.hot_spending.left_of(limit, self.time_ms)))
    }

    /// The most that `key` can spend now, fees included, where the least fee is `fee`.
    pub fn allowance(&self, key: AccountId, fee: Amount) -> Amount {
        let is_hot = self.policy.hot_key.as_ref().is_some_and(|hot| hot.key == key);
        let Some((_, left)) = self.daily_limit().filter(|_| is_hot) else { return self.balance() };
        self.balance().checked_sub(self.policy.rotation_fee(fee)).unwrap_or_default().min(left)
    }

    /// This machine's clock may be far ahead, and a request that is dated too early is only made again.
    pub fn expiry_after(&self, lifetime: Duration) -> Expiry {
        Expiry::after(self.time_ms, lifetime)
    }

    pub fn fate_of(&self, request: &Request) -> Fate {
        request.fate(self.time_ms, self.account.as_ref(), self.deleted)
    }

    pub fn fees_of(&self, order: &Order, bridge: &Bridge) -> anyhow::Result<Fees> {
        let network = bridge.quay.network();
        let quay = order.quay_fee(network)?;
        let Payee::Address(address) = order.payee(network)? else {
            return Ok(Fees { quay, operator: Amount::ZERO, operator_max: Amount::ZERO });
        };
        let (script, amount) = (address.script_pubkey(), Amount::from_sat(order.amount));
        let operator = bridge.settings().quote(self.fee_rate, self.traffic, &script, amount)?;
        let operator_max = order.fee_max.map_or(operator + operator / 4, Amount::from_sat);
        Ok(Fees { quay, operator, operator_max })
    }
}

fn decode<V: DeserializeOwned>(_: &Key<V>, row: &Option<Blob>) -> anyhow::Result<Option<V>> {
    row.as_deref().map(codec::decode).transpose().context("Quay is of another release")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_is_dated_by_quays_clock_alone() {
        let (policy, fee_rate) = (Policy::of_one_key(AccountId([1; 32])), FeeRate::ZERO);
        let (account, deleted, traffic, hot_spending) = <_>::default();
        let outlook =
            Outlook { time_ms: 5_000, account, deleted, policy, hot_spending, fee_rate, traffic };
        assert_eq!(outlook.expiry_after(Duration::from_secs(15)), Expiry(20));
    }
}
