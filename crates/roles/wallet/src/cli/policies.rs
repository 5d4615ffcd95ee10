//! `policy` and `rotate`: choosing the keys that act for an account.

use anyhow::{Context, ensure};
use quay_state::{AccountAddress, Action, BadAccount, HotKey, Payee, Policy, USUAL_LIFETIME, keys};
use serde_json::json;

use super::{
    Report, Session, coins,
    policy_arguments::{NewPolicy, Rotation},
    wording::Wording,
};
use crate::{Error, Link};

impl Session {
    pub(super) fn wording(&self) -> Wording {
        Wording { is_devnet: self.bridge.quay.network().devnet }
    }

    pub(super) async fn show_policy(&self) -> anyhow::Result<Report> {
        let account = self.signer.id();
        let policy = self.bridge.policy(account).await?;
        let mut report = self.wording().policy(&policy);
        if let Some(hot) = &policy.hot_key {
            let spending = self.bridge.quay.read(&keys::hot_spending(&account)).await?;
            let time_ms = spending.evidence.head.header.time_ms;
            let left = spending.value.unwrap_or_default().left_of(hot.daily_limit, time_ms);
            report.text += &format!("\nIt may spend {} more now.", coins(left));
            report.json["hot_key"]["left"] = json!(left);
        }
        if !policy.has_key(self.keys.account.public_key()) {
            report.text += "\nThis wallet's key is none of those.";
        }
        Ok(report)
    }

    pub(super) fn policy_from(&self, asked: NewPolicy) -> anyhow::Result<Policy> {
        let network = self.bridge.quay.network();
        let payee = |text: &String| -> anyhow::Result<Payee> {
            Ok(match text.parse::<AccountAddress>() {
                Err(BadAccount::NoPrefix) => {
                    Payee::Script(text.parse::<Link>()?.address.script_pubkey())
                }
                account => Payee::Account(account?.on(network)?),
            })
        };
        let payees =
            asked.allow.iter().map(|it| payee(it).with_context(|| format!("can't allow {it}")));
        let payees = payees.collect::<Result<_, _>>()?;
        let hot_key = asked.hot_key.map(|it| it.on(network)).transpose()?.zip(asked.daily_limit);
        checked(Policy {
            threshold: asked.threshold,
            owners: asked.owners.iter().map(|it| it.on(network)).collect::<Result<_, _>>()?,
            hot_key: hot_key.map(|(key, daily_limit)| HotKey { key, daily_limit, payees }),
        })
    }

    pub(super) async fn policy_after(&self, rotation: &Rotation) -> anyhow::Result<Policy> {
        let (network, own) = (self.bridge.quay.network(), self.keys.account.public_key());
        let old = rotation.old.map_or(Ok(own), |it| it.on(network))?;
        let new = rotation.new.on(network)?;
        ensure!(
            new != old,
            "the new key is the old one; `ferry wallet new --account` makes another"
        );
        let mut policy = self.bridge.policy(self.signer.id()).await?;
        let mut keys =
            policy.owners.iter_mut().chain(policy.hot_key.as_mut().map(|it| &mut it.key));
        *keys.find(|key| **key == old).with_context(|| {
            format!(
                "{} is no key of the account's; see `ferry wallet policy show`",
                network.address_of(old)
            )
        })? = new;
        checked(policy)
    }

    pub(super) async fn set_policy(&mut self, policy: Policy) -> anyhow::Result<Report> {
        let (account, own) = (self.signer.id(), self.keys.account.public_key());
        let now = self.bridge.policy(account).await?;
        ensure!(
            now.threshold == 1 && now.owners.contains(&own),
            "this wallet's key can't change the policy alone; add --unsigned FILE, for the owners to sign"
        );
        let action = Action::SetPolicy(policy.clone().into());
        let mut request = self.bridge.propose(account, action, USUAL_LIFETIME).await?;
        self.confirm(&self.wording().request(&request)?)?;
        self.keys.account.approve(self.bridge.quay.network().id, &mut request);
        self.carry_out(request).await?;
        if !policy.has_key(own) {
            eprintln!(
                "This wallet's key no longer acts for the account. Its deposit address still mints to \
                 the account, and this keeps it open:\n\n  ferry wallet addresses --account {} \
                 --descriptor \"{}\" --range 0..1\n\nIts Keelchain key is as it was. Whoever has that \
                 can spend this wallet's Keelchain coins, and take a deposit to that address that times \
                 out. If it has leaked, move those coins now, and give out the new wallet's address.",
                self.wording().account(account),
                self.keys.descriptor,
            );
        }
        Ok(self.wording().policy(&policy))
    }
}

fn checked(policy: Policy) -> anyhow::Result<Policy> {
    policy.check().map_err(|why| Error::Refused(why.into()))?;
    Ok(policy)
}
