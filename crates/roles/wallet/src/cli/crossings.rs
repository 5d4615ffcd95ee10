//! `withdraw`, and what it shares with `deposit`.

use std::{
    cell::OnceCell,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use quay_state::bridge::{Withdrawal, WithdrawalId};
use serde_json::json;

use super::{
    Report, Session, Size, Withdraw, coins,
    record::{Made, Payment},
};
use crate::{Bridge, Warning, WithdrawalProgress};

const NO_DEADLINE: &str = "With no deadline it is outside the promise of a payout within 2 hours: \
    it waits behind all others, and you can reclaim it if nobody pays.";
/// How long `withdraw` goes on waiting for one that has timed out, since an operator can pay it until it
/// is reclaimed. A devnet's whole timeout is shorter than one stall of its machine.
const OVERDUE_PATIENCE: Duration = Duration::from_secs(60);

impl Session {
    pub(super) async fn withdraw(&mut self, asked: Withdraw) -> anyhow::Result<Report> {
        let (size, to) = asked.payee.resolve()?;
        let to = to.unwrap_or(self.keys.address());
        let script = to.script_pubkey();
        let payment = |amount| Payment::Withdrawal { script: script.clone(), amount };
        let (amount, fee_max) = <_>::default();
        let action =
            quay_state::bridge::BridgeAction::Withdraw { script: script.clone(), amount, fee_max };
        let accepted = self.accepted_under_id(size, &action.into()).await?;
        let size = accepted.map_or(size, |it| Size::Coins(it.amount));
        let size = if asked.quote { size } else { self.size_to_finish(size, payment) };
        let (amount, fee_of_all) = match size {
            Size::Coins(amount) => (amount, None),
            Size::All => {
                let budget =
                    self.all_on_quay(self.bridge.quay.network().fee + self.fee_of_id()).await?;
                let (amount, fee) = self.bridge.quote_within(&script, budget).await?;
                (amount, Some(fee))
            }
        };
        let payment = payment(amount);
        let first = match (!asked.quote)
            .then(|| self.made_before(payment, accepted))
            .transpose()?
            .flatten()
        {
            Some(Made::OnQuay(_, number)) => number,
            _ => {
                let (fee, has_deadline) =
                    self.quote_withdrawal(&script, amount, asked.no_deadline).await?;
                let quote = format!("Withdrawing {} to {to} costs {}", coins(amount), coins(fee));
                let forecast = self.warn_of_withdrawal(amount, has_deadline).await?;
                let expectation = self.expectation(forecast, amount);
                if asked.quote {
                    return Ok(Report {
                        text: format!("{quote}.{expectation}"),
                        json: json!({
                            "amount": amount,
                            "fee": fee,
                            "expected_blocks": forecast.map(|wait| wait.last_blocks),
                            "first_amount": forecast.map(|wait| wait.first_amount),
                            "first_blocks": forecast.map(|wait| wait.first_blocks),
                        }),
                    });
                }
                self.check_settled_with(&script).await?;
                // With `all`, nothing is left to pay a higher fee from.
                let fee_max = asked.max_fee.or(fee_of_all).unwrap_or(fee + fee / 4);
                ensure!(fee <= fee_max, "{quote}; raise --max-fee, or wait for fees to fall");
                let usually =
                    if has_deadline { expectation } else { format!(" {NO_DEADLINE}{expectation}") };
                self.confirm_new(&format!("{quote}, and at most {}.{usually}", coins(fee_max)))?;
                let request = if has_deadline {
                    self.bridge.withdrawal(&self.signer, script, amount, fee_max)
                } else {
                    self.bridge.withdrawal_without_deadline(&self.signer, script, amount, fee_max)
                };
                self.pay_under_id(request).await?.1
            }
        };
        let first = first.context("Quay gave the withdrawal no number")?;
        // A number that was given in lost blocks is given again.
        if self.is_resumed
            && let Some(row) = self.bridge.read_withdrawal(WithdrawalId(first)).await?
        {
            ensure!(
                row.account == self.signer.id() && row.script == to.script_pubkey(),
                "nothing was sent, and Quay no longer shows the withdrawal that an interrupted run of \
                 this command made. It has forked or dropped blocks, so ask the payee what arrived"
            );
        }
        self.say_how_to_leave();
        let parts = self.bridge.settings().part_count(amount);
        if self.key.is_some() && self.is_resumed {
            self.check_not_returned((first..first + parts).collect()).await?;
        }
        let overdue_since = OnceCell::new();
        let is_done = |progress: &_| match progress {
            WithdrawalProgress::Waiting { .. } | WithdrawalProgress::Sent { .. } => false,
            WithdrawalProgress::Reclaimable => {
                overdue_since.get_or_init(Instant::now).elapsed() >= OVERDUE_PATIENCE
            }
            _ => true,
        };
        // One that is only late can still be paid, which `--no-wait` leaves to `status`.
        let waits = self.waits;
        let has_failed = |progress: &_| match progress {
            WithdrawalProgress::Reclaiming { .. } | WithdrawalProgress::Reclaimed => true,
            WithdrawalProgress::Mined { .. } | WithdrawalProgress::Paid { .. } => false,
            _ => waits,
        };
        let ids = (first..first + parts).map(WithdrawalId);
        self.follow_withdrawals(ids, is_done, has_failed).await
    }

    /// A withdrawal's fee, and whether it will have a deadline. It goes without one if the lanes have
    /// no room and its owner has said that it may, or if operators lack the coins. Its owner is then
    /// told the wait, and asked.
    pub(super) async fn quote_withdrawal(
        &self,
        script: &bitcoin::Script,
        amount: bitcoin::Amount,
        may_lack_deadline: bool,
    ) -> anyhow::Result<(bitcoin::Amount, bool)> {
        let fee = self.bridge.quote_without_deadline(script, amount).await?;
        let Err(refusal) = self.bridge.room_for(script, amount).await? else {
            return Ok((fee, self.bridge.have_operators_coins_for(amount).await?));
        };
        ensure!(may_lack_deadline, "The withdrawal {refusal}. Or add --no-deadline. {NO_DEADLINE}");
        Ok((fee, false))
    }

    pub(super) fn warn(&mut self, warnings: Vec<Warning>) {
        warnings.iter().for_each(|warning| eprintln!("Warning: {warning}"));
        self.warnings = warnings;
    }

    pub(super) fn say_how_to_leave(&self) {
        if self.waits {
            eprintln!("Ctrl-C ends only the waiting; `ferry wallet status` shows the rest.");
        }
    }

    pub(super) async fn follow_withdrawals(
        &mut self,
        ids: impl IntoIterator<Item = WithdrawalId>,
        is_done: impl Fn(&WithdrawalProgress) -> bool,
        has_failed: impl Fn(&WithdrawalProgress) -> bool,
    ) -> anyhow::Result<Report> {
        let (mut lines, waits) = (Vec::new(), self.waits);
        for id in ids {
            let look = async |bridge: &Bridge| match bridge.read_withdrawal(id).await? {
                Some(row) if waits => bridge.withdrawal_progress(id, &row).await,
                Some(row) => bridge.progress_as_far_as_known(id, &row).await,
                None => Ok(WithdrawalProgress::Ended),
            };
            let progress = self.follow(&format!("withdrawal {id}"), look, &is_done).await?;
            self.is_undelivered |= has_failed(&progress);
            lines.push(self.withdrawal_line(
                id,
                self.bridge.read_withdrawal(id).await?.as_ref(),
                progress,
            ));
        }
        Ok(Report::list("withdrawals", lines, "No withdrawal has timed out."))
    }

    pub(super) fn withdrawal_line(
        &self,
        id: WithdrawalId,
        row: Option<&Withdrawal>,
        progress: WithdrawalProgress,
    ) -> Report {
        let Report { text, mut json } = self.pace.report(&progress);
        (json["withdrawal"], json["amount"], json["fee"]) =
            (json!(id), json!(row.map(|it| it.amount)), json!(row.map(|it| it.fee)));
        let size = row.map_or_else(String::new, |it| format!(", of {}", coins(it.amount)));
        Report { text: format!("Withdrawal {id}{size}: {text}"), json }
    }
}
