//! `balance` and `status`. Each shows what it can while a ledger is down, and says what it can't.

use std::time::Duration;

use bitcoin::Amount;
use serde_json::json;

use super::{
    Report, Session, coins,
    crossings::{deposit_line, withdrawal_line},
};
use crate::DepositProgress;

/// How long Quay's nodes may all stay silent before the wallet does without them.
const QUAY_PATIENCE: Duration = Duration::from_secs(10);
/// How many withdrawals `status` lists, unless it is asked for all.
const WITHDRAWALS_SHOWN: usize = 20;

impl Session {
    pub(super) async fn balance(&mut self) -> anyhow::Result<Report> {
        let (quay, keelchain) = (self.quay_balance().await, self.keelchain_balance().await);
        if let (Err(quay), Err(keelchain)) = (&quay, &keelchain) {
            anyhow::bail!("{quay:#}; and {keelchain:#}");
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
        let confirmed = self.bridge.coins(&self.keys).await?.iter().map(|it| it.value).sum();
        let arriving = self.bridge.arriving(self.keys.script()).await?;
        Ok((confirmed, arriving.iter().map(|(_, value)| *value).sum()))
    }

    pub(super) async fn status(&mut self, shows_all: bool) -> anyhow::Result<Report> {
        if let Err(error) = self.connect_promptly().await {
            return self.status_without_quay(error).await;
        }
        let (mut deposits, mut withdrawals) = (Vec::new(), Vec::new());
        for address in self.addresses().await?.into_iter().rev() {
            let outpoints = self.bridge.deposits_to(&address).await?;
            for &outpoint in &outpoints {
                let progress = self.bridge.deposit_progress(outpoint).await?;
                deposits.push(deposit_line(outpoint, progress));
            }
            if !outpoints.is_empty() {
                // Quay may have stopped looking out for the address; this finds what it missed.
                let opening = self.bridge.open(&self.signer, &address);
                let _is_tried_again = tokio::time::timeout(QUAY_PATIENCE, opening).await;
            }
        }
        let most = if shows_all { usize::MAX } else { WITHDRAWALS_SHOWN };
        let found = self.bridge.withdrawals_of(&self.signer.id(), most.saturating_add(1)).await?;
        for (id, row) in found.iter().take(most) {
            let progress = self.bridge.withdrawal_progress(row).await?;
            withdrawals.push(withdrawal_line(*id, row, progress));
        }
        let mut report = Report::list("deposits", deposits, "No recent deposits.");
        let mut rest = Report::list("withdrawals", withdrawals, "No recent withdrawals.");
        report.text += &format!("\n{}", rest.text);
        if found.len() > most {
            report.text += "\nThere are older withdrawals; `status --all` lists them.";
        }
        report.json["withdrawals"] = rest.json["withdrawals"].take();
        report.json["more_withdrawals"] = json!(found.len() > most);
        Ok(report)
    }

    /// The deposits that are not swept, which are the ones that may need a refund.
    async fn status_without_quay(&self, why: anyhow::Error) -> anyhow::Result<Report> {
        let mut deposits = Vec::new();
        for address in self.addresses().await?.into_iter().rev() {
            for outpoint in self.bridge.unspent_deposits(&address).await? {
                let progress = match self.bridge.progress_on_keelchain(outpoint, true).await? {
                    DepositProgress::Signing { refund_height } => {
                        DepositProgress::Unswept { refund_height }
                    }
                    progress => progress,
                };
                deposits.push(deposit_line(outpoint, progress));
            }
        }
        let mut report = Report::list("deposits", deposits, "No deposit is waiting to be swept.");
        report.text += &format!("\nSwept deposits and withdrawals can't be shown: {why:#}");
        (report.json["withdrawals"], report.json["quay_error"]) =
            (json!(null), json!(format!("{why:#}")));
        Ok(report)
    }

    async fn connect_promptly(&mut self) -> anyhow::Result<()> {
        self.connect_within(QUAY_PATIENCE).await?;
        if !matches!(tokio::time::timeout(QUAY_PATIENCE, self.settle()).await, Ok(Ok(()))) {
            eprintln!("An earlier request still has no answer, and may yet land.");
        }
        Ok(())
    }
}
