//! `--unsigned` and `submit`: the two ends of a request that an account's owners sign.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use bitcoin::Amount;
use quay_state::{
    Action, Fate, Outcome,
    bridge::{BridgeAction, ReclaimForm},
};
use serde_json::json;

use super::{
    Command, Replace, Report, Session, Size, Withdraw, arguments::Target, coins,
    policy_arguments::PolicyCommand, proposal_file::Proposal,
};
use crate::{Bridge, Error, Public, WithdrawalProgress};

impl Session {
    /// Writes the request that `command` would send.
    pub(super) async fn propose(
        &self,
        command: Command,
        path: &Path,
        lifetime: Duration,
    ) -> anyhow::Result<Report> {
        let network = self.bridge.quay.network();
        let action = match command {
            Command::Invoice(super::InvoiceCommand::Close { invoice }) => invoice.closing(),
            Command::Send { amount, to, memo } => {
                let (to, memo) = (to.account(), super::memos::memo_for(to, memo)?);
                ensure!(
                    memo.len() <= quay_state::MAX_MEMO_BYTES,
                    quay_state::Rejection::MemoTooLong
                );
                Action::Transfer { to: to.on(network)?, amount: exactly(amount)?, memo }
            }
            Command::SendMany(payments) => payments.action(network)?,
            Command::Lock(super::LockCommand::Make(asked)) => asked.action(network)?,
            Command::Lock(super::LockCommand::Decline { lock }) => Action::Decline { lock },
            Command::Withdraw(asked @ Withdraw { quote: false, .. }) => {
                self.withdrawal_for(asked).await?.into()
            }
            Command::Cancel(Replace { target: Some(Target::Withdrawal(first)), .. }) => {
                let mut parts = self.queued_parts(first).await?;
                BridgeAction::Cancel { withdrawal: one_of(&mut parts)? }.into()
            }
            Command::Reclaim { from_vault, fee_rate: None } => {
                self.reclaim_for(from_vault).await?.into()
            }
            Command::Policy(PolicyCommand::Set(asked)) => {
                Action::SetPolicy(self.policy_from(asked)?.into())
            }
            Command::Rotate(rotation) => {
                Action::SetPolicy(self.policy_after(&rotation).await?.into())
            }
            _ => bail!(UNSIGNED_USE),
        };
        let request = self.bridge.propose(self.signer.id(), action, lifetime).await?;
        let proposal = Proposal { network: network.id, devnet: network.devnet, request };
        proposal.create(path)?;
        Ok(proposal.report(format!(
            "{}\nNothing was sent. Have the owners run `ferry wallet sign {}`.",
            proposal.describe()?,
            path.display()
        )))
    }

    async fn withdrawal_for(&self, asked: Withdraw) -> anyhow::Result<BridgeAction> {
        let (size, to) = asked.payee.resolve()?;
        let script = to.context("name the address to pay, after the amount")?.script_pubkey();
        let amount = exactly(size)?;
        let (fee, has_deadline) = self.quote_withdrawal(&script, amount, asked.no_deadline).await?;
        let fee_max = asked.max_fee.unwrap_or(fee + fee / 4);
        ensure!(fee <= fee_max, "it costs {} now; raise --max-fee", coins(fee));
        let forecast = self.forecast(amount, has_deadline).await;
        if !self.bridge.have_operators_coins_for(amount).await? {
            eprintln!(
                "Warning: {} It has no deadline.{}",
                crate::Warning::TooFewCoins,
                self.expectation(forecast, amount)
            );
        }
        Ok(match has_deadline {
            true => BridgeAction::Withdraw { script, amount, fee_max },
            false => BridgeAction::WithdrawWithoutDeadline { script, amount, fee_max },
        })
    }

    async fn reclaim_for(&self, from_vault: bool) -> anyhow::Result<BridgeAction> {
        let mut due = Vec::new();
        for (id, row) in self.bridge.withdrawals_of(&self.signer.id(), usize::MAX).await? {
            if self.bridge.withdrawal_progress(id, &row).await? == WithdrawalProgress::Reclaimable {
                due.push(id);
            }
        }
        let form = if from_vault { ReclaimForm::FromVault } else { ReclaimForm::OnQuay };
        Ok(BridgeAction::Reclaim { withdrawal: one_of(&mut due)?, form })
    }
}

pub(super) const UNSIGNED_USE: &str = "--unsigned goes with `send`, `withdraw`, `cancel` of a withdrawal, \
                                       `reclaim`, `send-many`, `lock make`, `lock decline`, `invoice close`, \
                                       `policy set` and `rotate`";

fn exactly(size: Size) -> anyhow::Result<Amount> {
    match size {
        Size::Coins(amount) if amount > Amount::ZERO => Ok(amount),
        _ => bail!("owners sign for a number of coins, which is more than nothing"),
    }
}

fn one_of<T>(withdrawals: &mut Vec<T>) -> anyhow::Result<T> {
    if withdrawals.len() > 1 {
        let count = withdrawals.len();
        eprintln!(
            "A request names one withdrawal, of these {count}. Run this again once it is submitted."
        );
    }
    withdrawals.pop().context("no withdrawal has timed out")
}

/// Sends the request that the files hold, with the signatures of them all. It lands once, however
/// often this is run.
pub(super) async fn submit(public: Public, paths: &[PathBuf]) -> anyhow::Result<Report> {
    let mut copies = Vec::new();
    for path in paths {
        let Proposal { network, request, .. } = Proposal::read(path)?;
        ensure!(network == public.network.id, "{} is for another network", path.display());
        copies.push(request);
    }
    let request = copies.first().context("name a file")?;
    let id = request.id();
    ensure!(copies.iter().all(|it| it.id() == id), "the files hold different requests");
    let bridge = Bridge::new(public)?;
    bridge.quay.refresh().await.context("can't reach Quay; is the bridge running?")?;
    // A request that has landed may itself have changed the keys that could sign it.
    let answer = match bridge.quay.fate(request).await?.value {
        Fate::Open => bridge.quay.submit(bridge.complete(request, &copies).await?).await,
        _ => bridge.quay.settle(request).await,
    };
    use quay_client::Error::{Held, Rejected, Unavailable, Undetermined};
    let number = match answer.map(|it| it.value) {
        Ok(Outcome::Accepted { number }) => number,
        Ok(Outcome::Refused(refusal)) => bail!(Error::Refused(refusal)),
        Err(error @ (Rejected(_) | Held(_) | Unavailable(_))) => bail!(
            "{error}. It can still land until it expires, so submit the same file again, and sign no \
             other for this payment"
        ),
        Err(Undetermined(Fate::NonceSpent)) if matches!(request.action, Action::SetPolicy(_)) => {
            bail!(
                "the account's policy has changed since this was written, so it can't land now. If \
                 `ferry wallet policy show` lacks its change, write a new one"
            )
        }
        Err(error) => bail!(error),
    };
    let made = number.map(|it| format!(" It made withdrawal {it}.")).unwrap_or_default();
    Ok(Report {
        text: format!("Request {id} was carried out.{made}"),
        json: json!({ "request": id, "withdrawal": number }),
    })
}
