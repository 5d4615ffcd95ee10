//! `deposit` and `withdraw`.

use std::io::{IsTerminal, stdin};

use anyhow::{Context, ensure};
use bitcoin::{Amount, OutPoint, TxOut};
use ledger::bridge::{Withdrawal, WithdrawalId};
use serde_json::json;

use super::{
    Report, Session, Withdraw, coins,
    payments::{Made, Payment},
};
use crate::{Bridge, DepositProgress, Error, Warning, WithdrawalProgress};

impl Session {
    pub(super) async fn deposit(&mut self, amount: Option<Amount>) -> anyhow::Result<Report> {
        let address = self.open_address().await?;
        // The address may be under a roster newer than the last save.
        self.learn_rosters().await?;
        let (shown, least) = (address.address(), self.bridge.settings().deposit_min);
        self.warn(self.bridge.deposit_warnings().await?);
        let Some(value) = amount else {
            return Ok(Report {
                text: format!(
                    "Pay {} or more, from any Keelchain wallet, as often as you like, to\n\n  {shown}\n\n\
                     Then follow it with `ferry wallet status`.",
                    coins(least)
                ),
                json: json!({ "address": shown, "minimum": least }),
            });
        };
        ensure!(value >= least, "the smallest deposit is {}", coins(least));
        self.ask_to_go_on()?;
        let output = TxOut { value, script_pubkey: address.script };
        let (mut versions, mut txid) = self.pay_on_keelchain(output).await?;
        eprintln!("Paid {} to the deposit address {shown}", coins(value));
        self.say_how_to_leave();
        loop {
            let outpoint = OutPoint::new(txid, 0);
            match self.follow_deposit(outpoint).await? {
                DepositProgress::Dropped => txid = self.send_again(&mut versions).await?,
                progress => return Ok(deposit_line(outpoint, progress)),
            }
        }
    }

    async fn follow_deposit(&mut self, outpoint: OutPoint) -> anyhow::Result<DepositProgress> {
        use DepositProgress::*;
        let look = async |bridge: &Bridge| match bridge.deposit_progress(outpoint).await? {
            Unconfirmed if bridge.keelchain.transaction(outpoint.txid).await?.is_none() => {
                Ok(Dropped)
            }
            progress => Ok(progress),
        };
        let is_done =
            |progress: &_| !matches!(progress, Unconfirmed | Signing { .. } | Swept { .. });
        self.follow("deposit", look, is_done).await
    }

    pub(super) async fn withdraw(&mut self, asked: Withdraw) -> anyhow::Result<Report> {
        let to = asked.to.clone().unwrap_or(self.keys.address());
        let payment = Payment::Withdrawal { script: to.script_pubkey(), amount: asked.amount };
        let first = match (!asked.quote).then(|| self.resume(payment)).transpose()?.flatten() {
            Some(Made::OnQuay(_, number)) => number,
            _ => {
                let (script, amount) = (to.script_pubkey(), asked.amount);
                let fee = self.bridge.quote(&script, amount).await?;
                let quote = format!("Withdrawing {} to {to} costs {}", coins(amount), coins(fee));
                self.warn(self.bridge.withdrawal_warnings().await?);
                if asked.quote {
                    return Ok(Report {
                        text: quote,
                        json: json!({ "amount": amount, "fee": fee }),
                    });
                }
                let fee_max = asked.max_fee.unwrap_or(fee + fee / 4);
                ensure!(fee <= fee_max, "{quote}; raise --max-fee, or wait for fees to fall");
                eprintln!("{quote}, and at most {}", coins(fee_max));
                self.ask_to_go_on()?;
                let request = self.bridge.withdrawal(&self.signer, script, amount, fee_max);
                self.pay_on_quay(request).await?.1
            }
        };
        let first = first.context("Quay gave the withdrawal no number")?;
        self.say_how_to_leave();
        let confirmed =
            || format!("withdrawal {first} is confirmed; `ferry wallet status` follows it");
        let row = self.bridge.read_withdrawal(WithdrawalId(first)).await;
        if let Err(Error::Missing(_)) = row {
            return Ok(Report::list("withdrawals", Vec::new(), "It ended long ago."));
        }
        let more = row.with_context(confirmed)?.parts_after;
        let is_done = |progress: &_| {
            !matches!(
                progress,
                WithdrawalProgress::Waiting { .. } | WithdrawalProgress::Sent { .. }
            )
        };
        self.follow_withdrawals((first..=first + u64::from(more)).map(WithdrawalId), is_done).await
    }

    fn warn(&mut self, warnings: Vec<Warning>) {
        warnings.iter().for_each(|warning| eprintln!("Warning: {warning}"));
        self.warnings = warnings;
    }

    /// After a warning, a person is asked. A script can't be, and finds the warnings in a quote.
    fn ask_to_go_on(&self) -> anyhow::Result<()> {
        if !self.warnings.is_empty() && stdin().is_terminal() {
            eprint!("Go on all the same? [y/N] ");
            let answer = stdin().lines().next().transpose()?.unwrap_or_default();
            ensure!(["y", "yes"].contains(&&*answer.trim().to_lowercase()), "nothing was sent");
        }
        Ok(())
    }

    fn say_how_to_leave(&self) {
        if self.waits {
            eprintln!("Ctrl-C ends only the waiting; `ferry wallet status` shows the rest.");
        }
    }

    pub(super) async fn follow_withdrawals(
        &mut self,
        ids: impl IntoIterator<Item = WithdrawalId>,
        is_done: impl Fn(&WithdrawalProgress) -> bool,
    ) -> anyhow::Result<Report> {
        let mut lines = Vec::new();
        for id in ids {
            let look = async |bridge: &Bridge| {
                bridge.withdrawal_progress(&bridge.read_withdrawal(id).await?).await
            };
            let progress = self.follow(&format!("withdrawal {id}"), look, &is_done).await?;
            lines.push(withdrawal_line(id, &self.bridge.read_withdrawal(id).await?, progress));
        }
        Ok(Report::list("withdrawals", lines, "No withdrawal has timed out."))
    }
}

pub(super) fn deposit_line(outpoint: OutPoint, progress: DepositProgress) -> Report {
    let mut json = json!(progress);
    json["deposit"] = json!(outpoint);
    Report { text: format!("Deposit {outpoint}: {progress}"), json }
}

pub(super) fn withdrawal_line(
    id: WithdrawalId,
    row: &Withdrawal,
    progress: WithdrawalProgress,
) -> Report {
    let mut json = json!(progress);
    (json["withdrawal"], json["amount"], json["fee"]) =
        (json!(id), json!(row.amount), json!(row.fee));
    Report { text: format!("Withdrawal {id}, of {}: {progress}", coins(row.amount)), json }
}
