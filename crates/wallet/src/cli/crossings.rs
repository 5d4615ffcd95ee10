//! `deposit` and `withdraw`.

use std::io::{IsTerminal, stdin};

use anyhow::{Context, ensure};
use bitcoin::{Amount, OutPoint, TxOut};
use ledger::bridge::{Withdrawal, WithdrawalId};
use serde_json::json;

use super::{
    Deposit, Report, Session, Withdraw, coins,
    payments::{Made, Payment},
};
use crate::{Bridge, DepositAddress, DepositProgress, Warning, WithdrawalProgress};

impl Session {
    pub(super) async fn deposit(&mut self, asked: Deposit) -> anyhow::Result<Report> {
        let least = self.bridge.settings().deposit_min;
        ensure!(
            asked.amount.is_none_or(|it| it >= least),
            "the smallest deposit is {}",
            coins(least)
        );
        let address = self.open_address().await?;
        // The address may be under a roster newer than the last save.
        self.learn_rosters().await?;
        let (shown, fast) = (address.address(), self.choose_speed(&address, &asked).await?);
        self.warn(self.bridge.deposit_warnings().await?);
        let Some(value) = asked.amount else {
            return Ok(Report {
                text: format!(
                    "Pay {} or more, from any Keelchain wallet, as often as you like, to\n\n  {shown}\n\n\
                     Then follow it with `ferry wallet status`.",
                    coins(least)
                ),
                json: json!({ "address": shown, "minimum": least, "fast": fast }),
            });
        };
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

    pub(super) fn quote_advance(&self, amount: Amount) -> Report {
        let settings = self.bridge.settings();
        let (fee, blocks) = (settings.advance_fee(amount, 1), settings.params.burial_blocks + 1);
        let text = format!(
            "A fast deposit of {} costs up to {} more. A lender then pays you after 1 confirmation \
             instead of {blocks}, or later and for less if it is large. If none does, it costs nothing more.",
            coins(amount),
            coins(fee),
        );
        Report { text, json: json!({ "amount": amount, "advance_fee": fee }) }
    }

    /// Returns whether the address is now fast. If so, the fee is shown before anything is paid.
    async fn choose_speed(
        &self,
        address: &DepositAddress,
        asked: &Deposit,
    ) -> anyhow::Result<bool> {
        let was_fast = self.bridge.is_fast(address).await?;
        let fast = asked.fast || was_fast && !asked.slow;
        if fast {
            eprintln!("{}", self.quote_advance(asked.amount.unwrap_or(Amount::ONE_BTC)).text);
            eprintln!("Deposits to this address stay fast until you add --slow.");
        }
        if fast != was_fast {
            let changed = self.bridge.set_fast(&self.signer, address, fast).await;
            changed.context("can't change between fast and slow, which costs Quay's fee")?;
        }
        Ok(fast)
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
        let parts = asked.amount.to_sat().div_ceil(self.bridge.settings().batch_max.to_sat());
        let is_done = |progress: &_| {
            !matches!(
                progress,
                WithdrawalProgress::Waiting { .. } | WithdrawalProgress::Sent { .. }
            )
        };
        self.follow_withdrawals((first..first + parts).map(WithdrawalId), is_done).await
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
            let look = async |bridge: &Bridge| match bridge.read_withdrawal(id).await? {
                Some(row) => bridge.withdrawal_progress(&row).await,
                None => Ok(WithdrawalProgress::Ended),
            };
            let progress = self.follow(&format!("withdrawal {id}"), look, &is_done).await?;
            lines.push(withdrawal_line(
                id,
                self.bridge.read_withdrawal(id).await?.as_ref(),
                progress,
            ));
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
    row: Option<&Withdrawal>,
    progress: WithdrawalProgress,
) -> Report {
    let mut json = json!(progress);
    (json["withdrawal"], json["amount"], json["fee"]) =
        (json!(id), json!(row.map(|it| it.amount)), json!(row.map(|it| it.fee)));
    let size = row.map_or_else(String::new, |it| format!(", of {}", coins(it.amount)));
    Report { text: format!("Withdrawal {id}{size}: {progress}"), json }
}
