//! `lock` and `send-many`.

use anyhow::Context;
use bitcoin::{Amount, secp256k1::rand};
use quay_state::{Action, Lock, LockId, LockState, Network, RequestId, Secret, Timeout};
use serde_json::json;

use super::{
    Report, Session, Size, coins,
    lock_arguments::{NewLock, Payments},
    record::{Made, Payment},
    wording::Wording,
};
use crate::Bridge;

/// How many locks `lock list` shows.
const LISTED_MAX: usize = 100;

pub(super) fn new_secret() -> Report {
    let secret = Secret(rand::random());
    Report {
        text: format!("Secret:  {secret}\nHash:    {}", secret.hash()),
        json: json!({ "secret": secret, "hash": secret.hash() }),
    }
}

pub(super) async fn show(bridge: &Bridge, lock: LockId) -> anyhow::Result<Report> {
    bridge.quay.refresh().await?;
    let row = bridge.quay.read_lock(lock).await?.value;
    let row = row.context("Quay has no such lock; it deletes one 30 days after it has ended")?;
    Ok(report(bridge.quay.network(), lock, &row))
}

pub(super) async fn unlock(
    bridge: &Bridge,
    lock: LockId,
    secret: Secret,
) -> anyhow::Result<Report> {
    bridge.quay.refresh().await?;
    Ok(report(bridge.quay.network(), lock, &bridge.quay.unlock(lock, secret).await?.value))
}

fn report(network: &Network, id: LockId, lock: &Lock) -> Report {
    let (terms, timeout) = (&lock.terms, lock.terms.timeout);
    let (state, secret, words) = match lock.state {
        LockState::Open => ("open", None, format!("open until {}", Wording::timeout(timeout))),
        LockState::Overdue { .. } => ("overdue", None, "overdue, and about to return".into()),
        LockState::Unlocked { secret, .. } => {
            ("unlocked", Some(secret), format!("unlocked by the secret {secret}"))
        }
        LockState::Returned { declined: false, .. } => ("returned", None, "returned".into()),
        LockState::Returned { declined: true, .. } => ("declined", None, "declined".into()),
    };
    let (timeout_s, timeout_height) = match timeout {
        Timeout::TimeS(time_s) => (Some(time_s), None),
        Timeout::KeelchainHeight(height) => (None, Some(height)),
    };
    let (from, to) = (network.address_of(lock.payer), network.address_of(terms.to));
    let (amount, hash) = (terms.amount, terms.hash);
    Report {
        text: format!(
            "Lock {id} is {words}.\n  {} from {from}\n  for {to}\n  under the hash {hash}{}",
            coins(amount),
            Wording::memo(&terms.memo),
        ),
        json: json!({
            "lock": id, "state": state, "from": from, "to": to, "amount": amount, "hash": hash,
            "timeout_s": timeout_s, "timeout_height": timeout_height, "memo": terms.memo, "secret": secret,
        }),
    }
}

impl Session {
    pub(super) async fn make_lock(&mut self, asked: NewLock) -> anyhow::Result<Report> {
        let (lock, fee) = self.pay_once(asked.action(self.bridge.quay.network())?).await?;
        let (amount, to) = (asked.amount, asked.to.account());
        Ok(Report {
            text: format!(
                "Locked {} for {to}, for a fee of {}.\nLock: {lock}",
                coins(amount),
                coins(fee)
            ),
            json: json!({ "lock": lock, "to": to, "amount": amount, "fee": fee }),
        })
    }

    pub(super) async fn send_many(&mut self, asked: Payments) -> anyhow::Result<Report> {
        let action = asked.action(self.bridge.quay.network())?;
        let (count, total) = (asked.pairs.len() / 2, action.terms().context("it pays")?.amount);
        let (request, fee) = self.pay_once(action).await?;
        Ok(Report {
            text: format!(
                "Made {count} payments of {} in all, for a fee of {}.",
                coins(total),
                coins(fee)
            ),
            json: json!({ "request": request, "payments": count, "amount": total, "fee": fee }),
        })
    }

    /// Makes a payment, unless an earlier run of this command has. Returns its request, and its fee.
    async fn pay_once(&mut self, action: Action) -> anyhow::Result<(RequestId, Amount)> {
        let network = self.bridge.quay.network();
        let (plain_fee, is_devnet) =
            (crate::policies::least_fee(network.fee, &action), network.devnet);
        let (payment, fee) =
            (Payment::of(&action).context("it pays")?, plain_fee + self.fee_of_id());
        let accepted = self.accepted_under_id(Size::Coins(payment.amount()), &action).await?;
        if let Some(Made::OnQuay(request, _)) = self.made_before(payment, accepted)? {
            return Ok((request, fee));
        }
        let words = Wording { is_devnet }.action(&action)?;
        self.confirm_new(&format!("{words}\nThe fee is {}.", coins(fee)))?;
        Ok((self.pay_under_id(self.signer.sign(plain_fee, action)).await?.0, fee))
    }

    pub(super) async fn decline(&mut self, lock: LockId) -> anyhow::Result<Report> {
        let row = show(&self.bridge, lock).await?;
        if row.json["state"] != "declined" {
            self.confirm(&format!("{}\nGive it back to its payer.", row.text))?;
            let fee = self.bridge.quay.network().fee;
            self.carry_out(self.signer.sign(fee, Action::Decline { lock })).await?;
        }
        show(&self.bridge, lock).await
    }

    pub(super) async fn list_locks(&mut self) -> anyhow::Result<Report> {
        let locks = self.bridge.locks_of(self.signer.id(), LISTED_MAX).await?;
        let lines = locks.iter().map(|(id, lock)| report(self.bridge.quay.network(), *id, lock));
        Ok(Report::list(
            "locks",
            lines.collect(),
            "No lock is open, or has ended in the last 30 days.",
        ))
    }
}
