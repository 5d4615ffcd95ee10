//! `deposit` and `withdraw`.

use std::{cell::Cell, time::Duration};

use anyhow::{Context, ensure};
use bitcoin::{Address, Amount, FeeRate, OutPoint};
use params::fee_at;
use quay_state::{
    Action,
    bridge::{FastWaits, SizeClass, Withdrawal, WithdrawalId},
    keys,
};
use serde_json::json;
use tx_graph::Draft;

use super::{
    Deposit, Report, Session, Size, Withdraw, coins,
    estimates::Progress,
    record::{Made, Payment},
};
use crate::{Bridge, DepositAddress, DepositProgress, Link, Warning, WithdrawalProgress};

const QUOTE_TIMEOUT: Duration = Duration::from_secs(3);
const NO_DEADLINE: &str = "With no deadline it is outside the promise of a payout within 2 hours: \
    it waits behind all others, and you can reclaim it if nobody pays.";

impl Session {
    pub(super) async fn deposit(&mut self, asked: Deposit) -> anyhow::Result<Report> {
        if let Some(Size::Coins(amount)) = asked.amount {
            self.check_deposit(amount)?;
        }
        self.check_signer_refunds()?;
        let address = self.open_address().await?;
        // The wallet's file was free for another run of this command meanwhile.
        if let Some(result) = self.earlier_result().await? {
            return Ok(result);
        }
        // The address may be under a roster newer than the last save.
        self.learn_rosters().await?;
        let was_fast = self.bridge.is_fast(&address).await?;
        let fast = asked.fast || was_fast && !asked.slow;
        self.warn(self.bridge.deposit_warnings().await?);
        let Some(size) = asked.amount.filter(|_| !asked.uri) else {
            let invitation = self.invite(&address.address(), asked.amount, fast).await?;
            self.change_speed(&address, was_fast, fast, false).await?;
            return Ok(invitation);
        };
        let payment = |amount| Payment::Deposit { amount };
        let size = if asked.psbt { size } else { self.size_to_finish(size, payment) };
        let fee_rate = asked.fee_rate.map(FeeRate::from_sat_per_vb_u32);
        let (output, draft) = self.draft(size, &address.script, fee_rate).await?;
        self.check_deposit(output.value)?;
        if asked.psbt {
            self.check_settled(&[output.script_pubkey]).await?;
            let draft = draft?;
            eprintln!("{}", self.describe_deposit(&draft, fast).await?);
            eprintln!("Check in the other wallet that it pays {}", address.address());
            self.change_speed(&address, was_fast, fast, false).await?;
            return Ok(self.export(&draft));
        }
        let mut txid = if self.resume(payment(output.value))?.is_some() {
            self.change_speed(&address, was_fast, fast, false).await?;
            self.send_again().await?
        } else {
            self.check_settled(&[output.script_pubkey]).await?;
            let draft = draft?;
            self.keys.keypair()?;
            self.confirm(&self.describe_deposit(&draft, fast).await?)?;
            self.change_speed(&address, was_fast, fast, true).await?;
            self.send_first(draft).await?
        };
        eprintln!("Paid {} to the deposit address {}", coins(output.value), address.address());
        self.say_how_to_leave();
        loop {
            let outpoint = OutPoint::new(txid, 0);
            match self.follow_deposit(outpoint, address.opening(fast)).await? {
                DepositProgress::Dropped => txid = self.send_again().await?,
                progress => return Ok(self.deposit_line(outpoint, progress)),
            }
        }
    }

    pub(super) fn check_deposit(&self, amount: Amount) -> anyhow::Result<()> {
        let (least, most) =
            (self.bridge.settings().deposit_min, self.bridge.settings().deposit_max());
        ensure!(amount >= least, "the smallest deposit is {}", coins(least));
        ensure!(amount <= most, "the largest deposit is {}", coins(most));
        Ok(())
    }

    /// What another wallet needs to make a deposit.
    async fn invite(
        &self,
        address: &Address,
        size: Option<Size>,
        fast: bool,
    ) -> anyhow::Result<Report> {
        ensure!(size != Some(Size::All), "a URI takes a number of coins");
        let amount = if let Some(Size::Coins(amount)) = size { Some(amount) } else { None };
        if fast {
            eprintln!("{}", self.fast_terms(amount.unwrap_or(Amount::ONE_BTC)).await);
        }
        let least = self.bridge.settings().deposit_min;
        let uri = Link { address: address.clone(), amount }.to_string();
        let text = match amount {
            Some(_) => uri.clone(),
            None => format!(
                "Pay {} or more, from any Keelchain wallet, as often as you like, to\n\n  {address}\n\n\
                 Then follow it with `ferry wallet status`.",
                coins(least)
            ),
        };
        Ok(Report {
            text,
            json: json!({ "address": address, "uri": uri, "minimum": least, "fast": fast }),
        })
    }

    async fn describe_deposit(&self, draft: &Draft, fast: bool) -> anyhow::Result<String> {
        // The going rate may be over the wallet's cap.
        let progress =
            match draft.fee() < fee_at(self.bridge.keelchain.fee_rate().await?, draft.vbytes()) {
                true => DepositProgress::FeeTooLow,
                false => DepositProgress::Unconfirmed,
            };
        let amount = draft.unsigned().output[0].value;
        let terms =
            if fast { format!("\n{}", self.fast_terms(amount).await) } else { String::new() };
        Ok(format!(
            "Deposit {}, with {} on top for miners. It reaches Quay{}, less the miners' fee for moving \
             it into the vault.{terms}",
            coins(amount),
            coins(draft.fee()),
            self.pace.within(&progress),
        ))
    }

    async fn fast_terms(&self, amount: Amount) -> String {
        self.quote_advance(amount).await.text
            + "\nDeposits to this address stay fast until you add --slow."
    }

    pub(super) async fn quote_deposit(&self, size: Size) -> anyhow::Result<Report> {
        let amount = match size {
            Size::Coins(amount) => amount,
            // The wallet's own script gives the right fee, since it is as long as a deposit's.
            Size::All => self.draft(size, &self.keys.script(), None).await?.0.value,
        };
        Ok(self.quote_advance(amount).await)
    }

    /// After how many confirmations fast deposits of about this size have lately become spendable.
    /// A deposit can be made while Quay is down, so this doesn't wait long for it.
    async fn fast_wait_blocks(&self, amount: Amount) -> Option<u32> {
        let keys = Vec::from_iter(SizeClass::upwards_from(amount).map(|it| keys::fast_waits(&it)));
        let read = async {
            let rows = self.bridge.quay.read_many(&keys).await.ok()?.value;
            let tip = self.bridge.quay.read(&keys::keelchain(&())).await.ok()?.value?.tip;
            FastWaits::expected_blocks(rows.into_iter().flatten(), tip.height)
        };
        tokio::time::timeout(QUOTE_TIMEOUT, read).await.ok()?
    }

    async fn quote_advance(&self, amount: Amount) -> Report {
        let settings = self.bridge.settings();
        let (fee, blocks) = (settings.advance_fee(amount, 1), settings.params.burial_blocks + 1);
        let is_too_small = fee < self.bridge.quay.network().fee;
        let fast_blocks =
            if is_too_small { Some(blocks.into()) } else { self.fast_wait_blocks(amount).await };
        let json = json!({
            "amount": amount,
            "advance_fee": fee,
            "too_small": is_too_small,
            "fast_blocks": fast_blocks,
        });
        if is_too_small {
            let text = format!(
                "A deposit of {} would earn a lender less than Quay's fee, so expect it after \
                 {blocks} confirmations. If one advances it anyway, it costs up to {} more.",
                coins(amount),
                coins(fee),
            );
            return Report { text, json };
        }
        let lately =
            fast_blocks.map(|it| format!(" Lately, those of about this size have needed {it}."));
        let text = format!(
            "A fast deposit of {} costs up to {} more. A lender then pays you after 1 confirmation \
             instead of {blocks}, or later and for less if it is large.{} If none does, it costs nothing more.",
            coins(amount),
            coins(fee),
            lately.unwrap_or_default(),
        );
        Report { text, json }
    }

    /// If the change costs something, it asks first, unless it `is_agreed` with a deposit.
    async fn change_speed(
        &self,
        address: &DepositAddress,
        was_fast: bool,
        fast: bool,
        is_agreed: bool,
    ) -> anyhow::Result<()> {
        if fast != was_fast && !self.bridge.set_fast_for_free(&self.signer, address, fast).await? {
            if !is_agreed {
                let fee = coins(self.bridge.quay.network().fee);
                self.confirm(&format!("Change the address's speed, for a fee of {fee}."))?;
            }
            let changed = self.bridge.set_fast(&self.signer, address, fast).await;
            changed.context("can't change between fast and slow, which costs Quay's fee")?;
        }
        Ok(())
    }

    /// `opening` is that of the deposit's address. Strangers' openings can push an unpaid address out
    /// of Quay's list, so it is sent again at each block while Quay doesn't list a mined deposit.
    async fn follow_deposit(
        &mut self,
        outpoint: OutPoint,
        opening: Action,
    ) -> anyhow::Result<DepositProgress> {
        let signer = self.bridge.quay.signer(self.keys.account.clone());
        let opened_at_depth = Cell::new(0);
        let look = async |bridge: &Bridge| {
            let progress = bridge.deposit_progress(outpoint).await?;
            if let DepositProgress::Signing { .. } = progress
                && let Some(coin) = bridge.keelchain.coin(outpoint, false).await?
                && opened_at_depth.replace(coin.confirmations) != coin.confirmations
                && bridge.quay.read(&keys::deposits(&outpoint)).await?.value.is_none()
            {
                let request = signer.sign(Amount::ZERO, opening.clone());
                let _is_tried_at_the_next_block = bridge.send_opening(request).await;
            }
            Ok(progress)
        };
        self.follow("deposit", look, |it| !it.is_under_way()).await
    }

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
                let budget = self
                    .spendable_on_quay(self.bridge.quay.network().fee + self.fee_of_id())
                    .await?;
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
                self.warn(self.bridge.withdrawal_warnings().await?);
                if asked.quote {
                    return Ok(Report {
                        text: quote,
                        json: json!({ "amount": amount, "fee": fee }),
                    });
                }
                self.check_settled_with(&script).await?;
                // With `all`, nothing is left to pay a higher fee from.
                let fee_max = asked.max_fee.or(fee_of_all).unwrap_or(fee + fee / 4);
                ensure!(fee <= fee_max, "{quote}; raise --max-fee, or wait for fees to fall");
                let wait = self.pace.about(1);
                let usually = if !has_deadline {
                    format!(" {NO_DEADLINE}")
                } else if self.warnings.is_empty() {
                    format!(" It usually takes {wait}.")
                } else {
                    String::new()
                };
                self.confirm(&format!("{quote}, and at most {}.{usually}", coins(fee_max)))?;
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
        let is_done = |progress: &_| {
            !matches!(
                progress,
                WithdrawalProgress::Waiting { .. } | WithdrawalProgress::Sent { .. }
            )
        };
        self.follow_withdrawals((first..first + parts).map(WithdrawalId), is_done).await
    }

    /// A withdrawal's fee, and whether it will have a deadline. It goes without one only if Quay has
    /// no room for it, and its owner has said that it may.
    pub(super) async fn quote_withdrawal(
        &self,
        script: &bitcoin::Script,
        amount: bitcoin::Amount,
        may_lack_deadline: bool,
    ) -> anyhow::Result<(bitcoin::Amount, bool)> {
        let fee = self.bridge.quote_without_deadline(script, amount).await?;
        let Err(refusal) = self.bridge.room_for(script, amount).await? else {
            return Ok((fee, true));
        };
        ensure!(may_lack_deadline, "The withdrawal {refusal}. Or add --no-deadline. {NO_DEADLINE}");
        Ok((fee, false))
    }

    pub(super) fn warn(&mut self, warnings: Vec<Warning>) {
        warnings.iter().for_each(|warning| eprintln!("Warning: {warning}"));
        self.warnings = warnings;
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
        let (mut lines, waits) = (Vec::new(), self.waits);
        for id in ids {
            let look = async |bridge: &Bridge| match bridge.read_withdrawal(id).await? {
                Some(row) if waits => bridge.withdrawal_progress(id, &row).await,
                Some(row) => bridge.progress_as_far_as_known(id, &row).await,
                None => Ok(WithdrawalProgress::Ended),
            };
            let progress = self.follow(&format!("withdrawal {id}"), look, &is_done).await?;
            lines.push(self.withdrawal_line(
                id,
                self.bridge.read_withdrawal(id).await?.as_ref(),
                progress,
            ));
        }
        Ok(Report::list("withdrawals", lines, "No withdrawal has timed out."))
    }

    pub(super) fn deposit_line(&self, outpoint: OutPoint, progress: DepositProgress) -> Report {
        let Report { text, mut json } = self.pace.report(&progress);
        json["deposit"] = json!(outpoint);
        Report { text: format!("Deposit {outpoint}: {text}"), json }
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
