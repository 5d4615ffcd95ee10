//! Reading the books, and taking profit without leaving.

use std::{cmp::Reverse, sync::Arc};

use anyhow::{Context, bail, ensure};
use bitcoin::{Address, Amount, OutPoint, Transaction, TxOut, address::NetworkUnchecked};
use books::Statement;
use node_runtime::{Repeats, Unreported};
use quay_state::{bridge::BridgeAction, keys};
use tx_graph::{Coin, OperatorId, Payment, output::KeyOutput};

use super::burial::{LOOK_GAP, NOT_FINAL};
use super::coins::script_of;
use super::operator_client::{OperatorClient, coins};
use crate::Bookkeeper;
use crate::decide::is_float;

/// How often `send` chooses coins. The running node may pick the same ones at the same moment.
const TRIES: usize = 5;
/// The most inputs of one payment. The node sets no more aside at once, so that Quay's record of
/// them lasts until their spend is buried.
const COINS_MAX: usize = 64;

impl OperatorClient {
    /// Works out the books with no console to ask, by downloading Quay's state.
    pub(super) async fn statement(&self) -> anyhow::Result<Statement> {
        let (id, _) = self.seat().await?;
        let (state, height) = follower::download_newest(&self.quay).await?;
        let keelchain = keel_client::Client::new(&self.config.keelchain);
        let mut bookkeeper =
            Bookkeeper::new(id, self.config.policy.clone(), self.founded_at, keelchain);
        bookkeeper.statement(&state, height).await
    }

    /// Pays `amount` out of the float. Spending a coin that funds one of its Payouts would get the
    /// operator barred, so this signs only once Quay has set the coins aside and shows no funding
    /// lock on them. A key that has never had a seat has no Payouts.
    pub(super) async fn send(
        &self,
        (amount, address): (Amount, Address<NetworkUnchecked>),
        waits: bool,
        again: u8,
    ) -> anyhow::Result<()> {
        let (id, own) = (self.seat_if_any().await?.map(|it| it.0), KeyOutput::wallet(self.key()));
        let keelchain = keel_client::Client::new(&self.config.keelchain);
        let outputs = vec![TxOut { value: amount, script_pubkey: script_of(address)? }];
        let name = format!("send {amount} {}", outputs[0].script_pubkey);
        let unreported = Unreported::of(&self.config.data_dir, &name);
        let repeats = Repeats::of_node(&self.config.data_dir, &name, again);
        let settle = async |payment: &Transaction| {
            if waits {
                return self.see_buried(id, payment).await.with_context(|| unreported.advice());
            }
            println!("{NOT_FINAL}");
            Ok(())
        };
        if let Some(earlier) = unreported.read::<Transaction>()? {
            let _running = unreported.hold()?;
            if self.finish_sending(id, &earlier).await.with_context(|| unreported.advice())? {
                settle(&earlier).await?;
                let txid = earlier.compute_txid();
                let result = format!("An earlier run sent {} in {txid}.", coins(amount));
                unreported.report(&result, &repeats)?;
                repeats.exit();
            }
            unreported.forget()?;
        }
        repeats.check()?;
        // A tenth over the going rate, or the node would take the payment for stuck and replace it.
        let going = keelchain.fee_rate().await?.to_sat_per_kwu();
        let fee_rate = bitcoin::FeeRate::from_sat_per_kwu(going + going.div_ceil(10));
        for _ in 0..TRIES {
            let mut float = self.coins_of(&own).await?;
            float.retain(|coin| is_float(&self.settings.params, coin));
            let aside = self.coins_aside(id).await?;
            float.retain(|coin| !aside.contains(&coin.outpoint));
            let payment = Payment { funding: Vec::new(), outputs: outputs.clone(), fee_rate };
            let payment = fund(payment, self.idle(id, float).await?, &own)?;
            let outpoints = payment.funding.iter().map(|it| it.outpoint).collect();
            if id.is_some() {
                self.ask(Amount::ZERO, BridgeAction::SetAside(outpoints)).await?;
            }
            if self.idle(id, payment.funding.clone()).await? == payment.funding {
                let draft = payment.draft(&own)?;
                let (txid, fee) = (draft.txid(), coins(draft.fee()));
                let signed = draft.sign(&self.keypair)?.finish()?;
                unreported.keep(&signed)?;
                let _running = unreported.hold()?;
                keelchain.send(&signed).await.with_context(|| unreported.advice())?;
                settle(&signed).await?;
                let result = format!("Sent {} in {txid}, for a fee of {fee}.", coins(amount));
                unreported.report(&result, &repeats)?;
                repeats.exit();
            }
        }
        bail!("the node used each choice of coins first, and nothing was sent; try again")
    }

    /// Waits until `payment` is buried, and sends it again whenever Keelchain has dropped it. It
    /// fails if the node takes the coins back first.
    async fn see_buried(
        &self,
        id: Option<OperatorId>,
        payment: &Transaction,
    ) -> anyhow::Result<()> {
        let keelchain = keel_client::Client::new(&self.config.keelchain);
        let (txid, burial_blocks) = (payment.compute_txid(), self.settings.params.burial_blocks);
        println!("Waiting until {txid} is {burial_blocks} blocks deep.");
        let mut was_silent = false;
        loop {
            let found = keelchain.transaction(txid).await;
            match &found {
                Ok(Some(it)) if it.confirmations >= burial_blocks.into() => return Ok(()),
                Ok(None) => {
                    self.quay.refresh().await?;
                    let is_back = self.finish_sending(id, payment).await;
                    let is_back = is_back.with_context(|| format!("Keelchain dropped {txid}"))?;
                    ensure!(is_back, "{txid} is not paid, since its coins are spent otherwise");
                }
                Err(error) if !was_silent => eprintln!("Waiting for Keelchain: {error}"),
                Ok(Some(_)) | Err(_) => {}
            }
            was_silent = found.is_err();
            tokio::time::sleep(LOOK_GAP).await;
        }
    }

    /// Sends a payment that an earlier run signed, unless Keelchain has it. Returns false if
    /// another spend of its coins is buried, so that not even a reorg can mine it.
    async fn finish_sending(
        &self,
        id: Option<OperatorId>,
        payment: &Transaction,
    ) -> anyhow::Result<bool> {
        let keelchain = keel_client::Client::new(&self.config.keelchain);
        let outpoints = Vec::from_iter(payment.input.iter().map(|it| it.previous_output));
        if let Some(spender) = keelchain.spenders(&outpoints).await?.into_iter().flatten().next() {
            let (txid, burial_blocks) = (spender.txid, self.settings.params.burial_blocks.into());
            if txid == payment.compute_txid() {
                return Ok(true);
            }
            let depth = keelchain.transaction(txid).await?.map_or(0, |it| it.confirmations);
            ensure!(
                depth >= burial_blocks,
                "{txid} spends the same coins, so wait until that is {burial_blocks} deep"
            );
            return Ok(false);
        }
        let aside = self.coins_aside(id).await?;
        let coins = outpoints.iter().map(|&outpoint| Coin { outpoint, value: Amount::ZERO });
        let is_idle = self.idle(id, coins.collect()).await?.len() == outpoints.len();
        let is_aside = id.is_none() || outpoints.iter().all(|it| aside.contains(it));
        ensure!(is_aside && is_idle, "an earlier run's coins are no longer set aside");
        keelchain.send(payment).await?;
        Ok(true)
    }

    async fn coins_aside(&self, id: Option<OperatorId>) -> anyhow::Result<Arc<[OutPoint]>> {
        let Some(id) = id else { return Ok(Arc::default()) };
        Ok(self.quay.read(&keys::coins_aside(&id)).await?.value.unwrap_or_default())
    }

    /// Those of `coins` that fund no Payout, and that nothing in the mempool spends.
    async fn idle(&self, id: Option<OperatorId>, coins: Vec<Coin>) -> anyhow::Result<Vec<Coin>> {
        let (keelchain, mut idle) = (keel_client::Client::new(&self.config.keelchain), Vec::new());
        for coins in coins.chunks(COINS_MAX) {
            let outpoints = Vec::from_iter(coins.iter().map(|it| it.outpoint));
            let rows =
                |id| Vec::from_iter(outpoints.iter().map(|it| keys::funding_locks(&(id, *it))));
            let funding_locks = match id {
                Some(id) => self.quay.read_many(&rows(id)).await?.value,
                None => vec![None; coins.len()],
            };
            let calls = funding_locks.into_iter().zip(keelchain.spenders(&outpoints).await?);
            let free = coins.iter().zip(calls).filter(|(_, it)| matches!(it, (None, None)));
            idle.extend(free.map(|(coin, _)| *coin));
        }
        Ok(idle)
    }
}

/// Funds `payment` with the smallest coin that is enough, or else with the largest ones.
fn fund(payment: Payment, mut idle: Vec<Coin>, own: &KeyOutput) -> anyhow::Result<Payment> {
    idle.sort_by_key(|coin| Reverse(coin.value));
    idle.truncate(COINS_MAX);
    let choices = idle.chunks(1).rev().chain((2..=idle.len()).map(|count| &idle[..count]));
    let mut payments = choices.map(|it| Payment { funding: it.to_vec(), ..payment.clone() });
    payments.find(|it| it.draft(own).is_ok()).with_context(|| {
        let free = coins(idle.iter().map(|it| it.value).sum());
        format!("that can't be paid, with its fee, out of the {free} that the wallet has free now")
    })
}
