//! One run of the wallet against one bridge.

use std::{
    fmt::Display,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, bail};
use bitcoin::Amount;
use graph::RosterId;
use ledger::{AccountId, Action, Request, Signer};
use serde_json::json;

use super::{Report, WalletFile, coins, file::Memory};
use crate::{Bridge, DepositAddress, Error, Keys, Public};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub(super) struct Session {
    pub(super) bridge: Bridge,
    pub(super) keys: Keys,
    pub(super) signer: Signer,
    waits: bool,
    file: WalletFile,
    path: PathBuf,
}

impl Session {
    /// Touches no network.
    pub(super) fn open(path: &Path, public: Public, waits: bool) -> anyhow::Result<Self> {
        let ((file, keys), bridge) = (WalletFile::load(path)?, Bridge::new(public)?);
        if let Some(memory) = file.networks.get(&bridge.quay.network().id) {
            bridge.quay.raise_floor(memory.floor);
            for (id, change) in (1..).zip(&memory.changes) {
                bridge.remember(RosterId(id), change.clone())?;
            }
        }
        let signer = bridge.quay.signer(keys.account.clone());
        Ok(Self { bridge, keys, signer, waits, file, path: path.into() })
    }

    /// Catches up with Quay, and settles the request that an earlier run left unanswered.
    pub(super) async fn online(mut self) -> anyhow::Result<Self> {
        self.bridge.quay.refresh().await.context("can't reach Quay; is the bridge running?")?;
        self.learn_rosters().await?;
        if let Some(request) = self.memory().pending.clone() {
            match self.carry_out(request).await {
                Ok(_) => eprintln!("An earlier request, which had no answer, was carried out."),
                Err(error) if self.memory().pending.is_some() => return Err(error),
                Err(error) => eprintln!("An earlier request, which had no answer, ended: {error}"),
            }
        }
        Ok(self)
    }

    pub(super) async fn learn_rosters(&mut self) -> anyhow::Result<()> {
        for id in 0..=self.bridge.current_roster().await?.0 {
            self.bridge.roster(RosterId(id)).await?;
        }
        self.save()
    }

    /// The address to pay. After a change of operators there may be none for some blocks.
    pub(super) async fn open_address(&self) -> Result<DepositAddress, Error> {
        let mut has_said_why = false;
        loop {
            match self.bridge.open_address(&self.signer, self.keys.terms()).await {
                Err(Error::Unposted) if self.waits => {}
                opened => return opened,
            }
            if !std::mem::replace(&mut has_said_why, true) {
                eprintln!("The operators have changed. Waiting until Keelchain shows that.");
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// This wallet's address under each roster that it knows.
    pub(super) async fn addresses(&self) -> Result<Vec<DepositAddress>, Error> {
        let mut addresses = Vec::new();
        for roster in (0..self.bridge.lineage().next_id().0).map(RosterId) {
            // A roster with too few operators left has no addresses.
            addresses.extend(self.bridge.address(roster, self.keys.terms()).await.ok());
        }
        Ok(addresses)
    }

    /// Saves the request before sending it, so that a crash can't make the user pay twice unawares.
    pub(super) async fn carry_out(&mut self, request: Request) -> anyhow::Result<Option<u64>> {
        self.memory().pending = Some(request.clone());
        self.save()?;
        let outcome = self.bridge.carry_out(request).await;
        if let Err(Error::Quay(error @ quay_client::Error::Unavailable(_))) = outcome {
            return Err(error).context(
                "the request may still land, so don't repeat it; `ferry wallet status` settles it",
            );
        }
        let memory = self.memory();
        let sent = memory.pending.take().filter(|request| request.fee > Amount::ZERO);
        if let Some(Request { nonce, .. }) = sent {
            let is_proven = !matches!(outcome, Err(Error::Quay(_)));
            memory.rejected = (!is_proven).then_some(nonce);
        }
        self.save()?;
        Ok(outcome?)
    }

    /// Gives a payment the nonce of the last one, if that was rejected. Nothing proves a rejection,
    /// and nodes that lied could otherwise land both it and the user's second try.
    pub(super) async fn in_place_of_rejected(
        &mut self,
        request: Request,
    ) -> anyhow::Result<Request> {
        let Some(nonce) = self.memory().rejected else { return Ok(request) };
        if self.bridge.quay.account(&self.signer.id()).await?.value.nonces.is_spent(nonce) {
            self.memory().rejected = None;
            self.save()?;
            bail!(
                "nothing was sent, because the request that was last reported as rejected has landed \
                 after all; look at `ferry wallet balance` and `status` before you try again"
            );
        }
        let network = self.bridge.quay.network().id;
        Ok(self.keys.account.sign(network, nonce, request.fee, request.action))
    }

    /// Shows each change of `look` until it `is_done`. Outages are waited out.
    pub(super) async fn follow<T: Display + PartialEq>(
        &mut self,
        label: &str,
        look: impl AsyncFn(&Bridge) -> Result<T, Error>,
        is_done: impl Fn(&T) -> bool,
    ) -> anyhow::Result<T> {
        let mut shown = String::new();
        loop {
            let line = match look(&self.bridge).await {
                Ok(progress) if is_done(&progress) || !self.waits => {
                    self.save()?;
                    return Ok(progress);
                }
                Ok(progress) => progress.to_string(),
                Err(
                    error @ (Error::Keelchain(_) | Error::Quay(quay_client::Error::Unavailable(_))),
                ) => {
                    format!("still trying ({error})")
                }
                Err(error) => return Err(error.into()),
            };
            if line != shown {
                eprintln!("  {label}: {line}");
                shown = line;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    pub(super) async fn balance(&self) -> anyhow::Result<Report> {
        let quay = self.bridge.quay.account(&self.signer.id()).await?.value.balance;
        let keelchain: Amount =
            self.bridge.coins(&self.keys).await?.iter().map(|it| it.value).sum();
        let mut report = Report::identity(&self.keys);
        report.text += &format!("\nOn Quay:            {}", coins(quay));
        report.text += &format!("\nOn Keelchain:       {} confirmed", coins(keelchain));
        (report.json["quay"], report.json["keelchain"]) = (json!(quay), json!(keelchain));
        Ok(report)
    }

    pub(super) async fn send(&mut self, to: AccountId, amount: Amount) -> anyhow::Result<Report> {
        let fee = self.bridge.quay.network().fee;
        let request = self.signer.sign(fee, Action::Transfer { to, amount });
        let request = self.in_place_of_rejected(request).await?;
        let id = request.id();
        self.carry_out(request).await?;
        Ok(Report {
            text: format!("Sent {} to {to}, for a fee of {}.", coins(amount), coins(fee)),
            json: json!({ "request": id, "to": to, "amount": amount, "fee": fee }),
        })
    }

    fn memory(&mut self) -> &mut Memory {
        self.file.networks.entry(self.bridge.quay.network().id).or_default()
    }

    fn save(&mut self) -> anyhow::Result<()> {
        let (floor, lineage) = (self.bridge.quay.floor(), self.bridge.lineage());
        let memory = self.memory();
        (memory.floor, memory.changes) = (floor, lineage.changes().cloned().collect());
        self.file.save(&self.path)
    }
}
