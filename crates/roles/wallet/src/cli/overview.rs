//! `balance` and `status`. Each shows what it can while a ledger is down, and says what it can't.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bitcoin::{Amount, OutPoint};
use quay_state::bridge::{Cursor, Finished};
use serde_json::json;

use super::{Report, Session, coins};
use crate::archive::CHECKED_MAX;
use crate::{DepositProgress, Error, Warning};

/// How long Quay's nodes may all stay silent before the wallet does without them.
const QUAY_PATIENCE: Duration = Duration::from_secs(10);
/// How many withdrawals and old deposits `status` lists, unless it is asked for all.
const CROSSINGS_SHOWN: usize = 20;

impl Session {
    pub(super) async fn balance(&mut self) -> anyhow::Result<Report> {
        let (quay, keelchain) = (self.quay_balance().await, self.keelchain_balance().await);
        if let (Err(quay), Err(keelchain)) = (&quay, &keelchain) {
            anyhow::bail!("{quay:#}; and {keelchain:#}");
        }
        if quay.is_ok() && self.bridge.has_halted().await.is_ok_and(|has_halted| has_halted) {
            self.warn(vec![Warning::QuayHalted]);
        }
        let account = self.bridge.quay.network().address_of(self.signer.id());
        let mut report = Report::identity(account, &self.keys);
        let on_quay = quay.as_ref().map(|balance| coins(*balance));
        let on_keelchain = keelchain.as_ref().map(|(confirmed, arriving)| match *arriving {
            Amount::ZERO => format!("{} confirmed", coins(*confirmed)),
            _ => format!("{} confirmed, and {} on the way", coins(*confirmed), coins(*arriving)),
        });
        for (label, shown) in [("On Quay:", on_quay), ("On Keelchain:", on_keelchain)] {
            let shown = shown.unwrap_or_else(|error| format!("unknown: {error:#}"));
            report.text += &format!("\n{label:20}{shown}");
        }
        report.text +=
            "\nThat address is publicly this account's. `ferry wallet address` gives a new one.";
        let (confirmed, arriving) = keelchain.ok().unzip();
        (report.json["quay"], report.json["keelchain"]) = (json!(quay.ok()), json!(confirmed));
        report.json["keelchain_arriving"] = json!(arriving);
        Ok(report)
    }

    async fn quay_balance(&mut self) -> anyhow::Result<Amount> {
        self.connect_promptly().await?;
        Ok(self.bridge.quay.account(&self.signer.id()).await?.value.balance)
    }

    /// What is confirmed and not being spent, and what waits for a block.
    async fn keelchain_balance(&self) -> anyhow::Result<(Amount, Amount)> {
        Ok(crate::balance(&self.bridge.keelchain, &self.keys).await?)
    }

    pub(super) async fn status(&mut self, shows_all: bool) -> anyhow::Result<Report> {
        let mut report = self.crossings(shows_all).await?;
        // This comes last, since a line may be the last word on its payment.
        match self.payment_lines().await {
            Ok(lines) if lines.is_empty() => {}
            Ok(lines) => {
                let mut payments = Report::list("payments", lines, "");
                report.text += &format!("\n{}", payments.text);
                report.json["payments"] = payments.json["payments"].take();
            }
            Err(error) => {
                report.text += &format!("\nPayments on Keelchain can't be shown: {error:#}");
                report.json["payments_error"] = json!(format!("{error:#}"));
            }
        }
        Ok(report)
    }

    async fn crossings(&mut self, shows_all: bool) -> anyhow::Result<Report> {
        if let Err(error) = self.connect_promptly().await {
            return self.status_without_quay(error).await;
        }
        self.learn_pace().await;
        self.warn(Vec::from_iter(self.pace.standstill));
        let most = if shows_all { usize::MAX } else { CROSSINGS_SHOWN };
        // The state is read first, so that a crossing which leaves it meanwhile is in the archive.
        let ((mut deposits, listed, is_cut), keelchain_error) = match self.deposit_lines().await {
            Err(error @ Error::Keelchain(_)) => (Default::default(), Some(error.to_string())),
            lines => (lines?, None),
        };
        let (account, asked) = (self.signer.id(), most.saturating_add(1));
        let mut rows = BTreeMap::from_iter(self.bridge.withdrawals_of(&account, asked).await?);
        let (finished_deposits, finished_withdrawals) = tokio::join!(
            self.bridge.finished_of(account, Cursor::deposits(), asked),
            self.bridge.finished_of(account, Cursor::WITHDRAWALS, asked),
        );
        let lists = finished_deposits.zip(finished_withdrawals).map(<[_; 2]>::from);
        let (has_indexer, lists) = (lists.is_some(), lists.unwrap_or_default());
        let is_whole = lists.iter().all(|it| it.is_whole);
        let is_too_long = !shows_all && lists.iter().any(|it| it.total > CHECKED_MAX);
        let mut finished = lists.map(|it| it.crossings);
        let more_deposits = finished[0].len() > most;
        finished[0].truncate(most);
        for crossing in finished.into_iter().flatten() {
            match crossing {
                Finished::Withdrawal(id, row) => _ = rows.entry(id).or_insert(row),
                Finished::Deposit(outpoint, _) if listed.contains(&outpoint) => {}
                Finished::Deposit(outpoint, row) => {
                    let progress = self.bridge.progress_by_row(outpoint, Some(row)).await?;
                    deposits.push(self.deposit_line(outpoint, progress));
                }
            }
        }
        let mut withdrawals = Vec::new();
        for (id, row) in rows.iter().rev().take(most) {
            let progress = self.bridge.progress_as_far_as_known(*id, row).await?;
            withdrawals.push(self.withdrawal_line(*id, Some(row), progress));
        }
        let if_none = match keelchain_error {
            Some(_) => "No deposit can be shown.",
            None => "No recent deposits.",
        };
        let mut report = Report::list("deposits", deposits, if_none);
        let mut rest = Report::list("withdrawals", withdrawals, "No recent withdrawals.");
        report.text += &format!("\n{}", rest.text);
        if more_deposits || rows.len() > most {
            report.text += "\nThere are older crossings; `status --all` lists them.";
        }
        if !is_whole {
            let why = match (has_indexer, is_too_long) {
                (false, _) => "No indexer answers",
                (true, true) => "Only `status --all` checks so long a list",
                (true, false) => "The indexer has a gap",
            };
            let blocks = self.bridge.settings().finished_blocks;
            report.text += &format!(
                "\n{why}, so crossings that ended over {blocks} blocks ago may be left out."
            );
        }
        if is_cut {
            report.text += "\nNo node has named every recent deposit, so some may be left out.";
        }
        if let Some(error) = keelchain_error {
            report.text +=
                &format!("\nDeposits and payouts that are under way can't be shown: {error}");
            report.json["keelchain_error"] = json!(error);
        }
        report.json["withdrawals"] = rest.json["withdrawals"].take();
        report.json["more_withdrawals"] = json!(rows.len() > most);
        report.json["indexer_answered"] = json!(has_indexer);
        report.json["has_archive"] = json!(is_whole && !is_cut);
        Ok(report)
    }

    /// The deposits that Keelchain or Quay's state names, and whether some may be left out.
    async fn deposit_lines(&self) -> Result<(Vec<Report>, BTreeSet<OutPoint>, bool), Error> {
        let (mut lines, mut listed) = (Vec::new(), BTreeSet::new());
        let addresses = self.addresses().await?;
        let deposits = self.bridge.deposits_to(&addresses).await?;
        for (address, outpoints) in addresses.iter().zip(deposits).rev() {
            for &outpoint in &outpoints {
                lines.push(
                    self.deposit_line(outpoint, self.bridge.deposit_progress(outpoint).await?),
                );
            }
            if !outpoints.is_empty() {
                // Quay may have stopped watching the address. Opening it again finds what it
                // missed.
                let opening = self.bridge.open(&self.signer, address);
                let _is_tried_again = tokio::time::timeout(QUAY_PATIENCE, opening).await;
            }
            listed.extend(outpoints);
        }
        let (others, is_all) = match self.bridge.other_deposits(self.keys.terms(), &listed).await {
            Err(Error::Quay(quay_client::Error::Unavailable(_))) => (Vec::new(), false),
            others => others?,
        };
        for (outpoint, progress) in others {
            listed.insert(outpoint);
            lines.push(self.deposit_line(outpoint, progress));
        }
        Ok((lines, listed, !is_all))
    }

    /// The deposits that are not swept, which are the ones that may need a refund.
    async fn status_without_quay(&self, why: anyhow::Error) -> anyhow::Result<Report> {
        let (announcements, posted) = self.known_announcements().await;
        let mut deposits = Vec::new();
        for (outpoint, _) in
            self.bridge.unspent_at(&Vec::from_iter(announcements.into_keys())).await?
        {
            let progress = match self.bridge.progress_on_keelchain(outpoint, true).await? {
                DepositProgress::Signing { refund_height } => {
                    DepositProgress::Unswept { refund_height }
                }
                progress => progress,
            };
            deposits.push(self.deposit_line(outpoint, progress));
        }
        let mut report = Report::list("deposits", deposits, "No deposit is waiting to be swept.");
        if let Err(error) = posted {
            report.text += &format!("\nSome may be left out: {error:#}");
            report.json["keelchain_error"] = json!(format!("{error:#}"));
        }
        report.text += &format!("\nSwept deposits and withdrawals can't be shown: {why:#}");
        (report.json["withdrawals"], report.json["quay_error"]) =
            (json!(null), json!(format!("{why:#}")));
        Ok(report)
    }

    pub(super) async fn connect_promptly(&mut self) -> anyhow::Result<()> {
        self.connect_within(QUAY_PATIENCE).await?;
        if !matches!(tokio::time::timeout(QUAY_PATIENCE, self.settle()).await, Ok(Ok(()))) {
            eprintln!("An earlier request still has no answer, and may yet land.");
        }
        Ok(())
    }
}
