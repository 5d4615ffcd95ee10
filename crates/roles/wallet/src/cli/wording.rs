//! Requests and policies in words, for someone who is about to sign one.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::bail;
use bitcoin::{Address, Script};
use quay_state::{
    AccountAddress, AccountId, Action, Payee, Payment, Policy, Request, Timeout,
    bridge::{BridgeAction, ReclaimForm},
};
use serde_json::json;

use super::report::Report;
use crate::coins;

/// It needs no network file, so an owner's machine can do without one.
pub(super) struct Wording {
    pub(super) is_devnet: bool,
}

impl Wording {
    pub(super) fn account(&self, id: AccountId) -> AccountAddress {
        AccountAddress::new(id, self.is_devnet)
    }

    /// All that a request does. It fails for any kind that a wallet doesn't make.
    pub(super) fn request(&self, request: &Request) -> anyhow::Result<String> {
        let (account, fee) = (self.account(request.account), coins(request.fee));
        let action = self.action(request.action.plain())?;
        Ok(format!("From the account {account}, for a fee of {fee}:\n{action}"))
    }

    /// Quoting shows control characters, which could otherwise rewrite the terminal's line.
    pub(super) fn memo(memo: &str) -> String {
        if memo.is_empty() { String::new() } else { format!(", with the memo {memo:?}") }
    }

    pub(super) fn timeout(timeout: Timeout) -> String {
        match timeout {
            Timeout::TimeS(time_s) => {
                let time = UNIX_EPOCH + Duration::from_secs(time_s.0.into());
                humantime::format_rfc3339_seconds(time).to_string()
            }
            Timeout::KeelchainHeight(height) => format!("Keelchain block {height}"),
        }
    }

    pub(super) fn action(&self, action: &Action) -> anyhow::Result<String> {
        let sending = |to: AccountId, amount, memo: &str| {
            format!("Send {} to {}{}.", coins(amount), self.account(to), Self::memo(memo))
        };
        Ok(match action {
            Action::Transfer { to, amount, memo } => sending(*to, *amount, memo),
            Action::PayMany { payments } => {
                let lines = payments.iter().map(|it| sending(it.to, it.amount, &it.memo) + "\n");
                let (count, total) = (payments.len(), coins(Payment::total(payments)));
                format!("{}That is {count} payments of {total} in all.", String::from_iter(lines))
            }
            Action::Lock(terms) => format!(
                "Lock {} for {} until {}, under the hash {}{}.",
                coins(terms.amount),
                self.account(terms.to),
                Self::timeout(terms.timeout),
                terms.hash,
                Self::memo(&terms.memo),
            ),
            Action::Decline { lock } => format!("Give the lock {lock} back to its payer."),
            Action::Bridge(action) if let Some(asked) = action.withdrawing() => format!(
                "Withdraw {} to {}{}, with at most {} on top for its operator.",
                coins(asked.amount),
                address(asked.script),
                if asked.has_deadline { "" } else { ", with no deadline" },
                coins(asked.fee_max),
            ),
            Action::Bridge(BridgeAction::Cancel { withdrawal }) => {
                format!("Cancel withdrawal {withdrawal}.")
            }
            Action::Bridge(BridgeAction::Reclaim { withdrawal, form }) => match form {
                ReclaimForm::OnQuay => format!("Get withdrawal {withdrawal} back on Quay."),
                ReclaimForm::FromVault => {
                    format!("Have withdrawal {withdrawal} paid out of the vault.")
                }
            },
            Action::CloseInvoice { code } => format!("Close the invoice {code:?} unpaid."),
            Action::SetPolicy(policy) => {
                format!("Replace all of its keys.\n{}", self.policy(policy).text)
            }
            _ => bail!("that is no request that a wallet makes"),
        })
    }

    pub(super) fn policy(&self, policy: &Policy) -> Report {
        let owners = Vec::from_iter(policy.owners.iter().map(|it| self.account(*it).to_string()));
        let mut text = format!(
            "A request needs {} of these owners:\n  {}",
            policy.threshold,
            owners.join("\n  ")
        );
        let mut json = json!({ "threshold": policy.threshold, "owners": owners, "hot_key": null });
        if let Some(hot) = &policy.hot_key {
            let (key, limit) = (self.account(hot.key), hot.daily_limit);
            let payees = Vec::from_iter(hot.payees.iter().map(|payee| match payee {
                Payee::Account(id) => self.account(*id).to_string(),
                Payee::Script(script) => address(script),
            }));
            text +=
                &format!("\nOr this hot key, for up to {} in any 24 hours:\n  {key}", coins(limit));
            if !payees.is_empty() {
                text += &format!("\nIt may pay only:\n  {}", payees.join("\n  "));
            }
            json["hot_key"] = json!({ "key": key, "daily_limit": limit, "payees": payees });
        }
        Report { text, json }
    }
}

fn address(script: &Script) -> String {
    Address::from_script(script, keel_client::NETWORK)
        .map_or_else(|_| script.to_string(), |it| it.to_string())
}
