//! Turning a key's credit into a balance on Quay, with no node running.

use std::sync::Arc;

use anyhow::Context as _;
use bitcoin::{Amount, Transaction};
use params::fee_at;
use quay_state::{
    bridge::{BridgeAction, Receipt},
    keys,
};
use tx_graph::{Cash, Coin, Context, OperatorId, RosterId, output::KeyOutput};

use super::burial::{NOT_FINAL, is_barred, unbarred};
use super::operator_client::{OperatorClient, coins};
use crate::decide::{RECEIPTS_MAX, is_fee_reserve};

/// More than the size of a Cash of the most receipts.
const CASH_VBYTES_MAX: u64 = 5_000;

impl OperatorClient {
    /// Cashes all of this key's free receipts. Each Cash is signed only once Quay has confirmed its
    /// approval.
    pub(super) async fn cash(&self, waits: bool) -> anyhow::Result<()> {
        let ((id, operator), context) = (self.seat().await?, self.latest_context().await?);
        let keelchain = keel_client::Client::new(&self.config.keelchain);
        let (free, held): (Vec<_>, Vec<_>) =
            self.receipts(id).await?.into_iter().partition(|(_, it)| it.hold.is_none());
        let mut wallet = self.coins_of(&KeyOutput::wallet(self.key())).await?;
        let fee_rate = keelchain.fee_rate().await?;
        let fee_reserve_suffices = |coin: &Coin| {
            is_fee_reserve(&self.settings.params, coin)
                && coin.value > fee_at(fee_rate, CASH_VBYTES_MAX)
        };
        // Spending a coin that funds one of its Payouts would get a serving operator barred.
        wallet.retain(|coin| !operator.is_serving() || is_fee_reserve(&self.settings.params, coin));
        // The fee reserve goes first, so that `drain` needn't wait for a large coin's change.
        wallet.sort_by_key(|coin| (fee_reserve_suffices(coin), coin.value));
        let sign = async |cash: &Cash| {
            let at = async |fee_rate| {
                let cash = Cash { fee_rate, ..cash.clone() };
                let draft = cash.draft(&context)?;
                self.ask(Amount::ZERO, BridgeAction::Cash(cash)).await?;
                Ok(draft.sign(&self.keypair)?.finish()?)
            };
            unbarred(&keelchain, cash.fee_rate, at).await
        };
        let (mut cashes, mut signed) = (Vec::new(), Vec::new());
        for receipts in free.chunks(RECEIPTS_MAX) {
            let funding = vec![wallet.pop().context(
                "this key's wallet has no coin for the fee: pay it 0.05 coin, and run this again",
            )?];
            let receipts = receipts.iter().map(|(coin, _)| *coin).collect();
            let cash = Cash { operator: id, receipts, funding, fee_rate };
            let transaction = sign(&cash).await?;
            keelchain.send(&transaction).await?;
            signed.push(transaction);
            cashes.push(cash);
        }
        let worth = |all: &[(Coin, Receipt)]| coins(all.iter().map(|(_, it)| it.credit).sum());
        if waits {
            let first = signed.clone();
            let again = async || {
                let mut minable = Vec::new();
                for (cash, transaction) in cashes.iter().zip(&mut signed) {
                    if !has_its_inputs(&keelchain, transaction).await? {
                        continue;
                    }
                    // Sending the same Cash again needs no Quay.
                    if is_barred(&keelchain, transaction).await {
                        *transaction = sign(cash).await?;
                    }
                    minable.push(transaction.clone());
                }
                Ok(minable)
            };
            let buried = self.bury(first, again).await?;
            let inputs = Vec::from_iter(buried.iter().flat_map(|it| &it.input));
            let is_spent =
                |coin: &Coin| inputs.iter().any(|it| it.previous_output == coin.outpoint);
            let (cashed, rest): (Vec<_>, Vec<_>) = free.into_iter().partition(|it| is_spent(&it.0));
            println!("Cashed {}.", worth(&cashed));
            if !rest.is_empty() {
                println!(
                    "For another {}, a rival such as the node's own Cash came first. Run this again once that is buried.",
                    worth(&rest)
                );
            }
        } else {
            println!("Cashing {}. {NOT_FINAL}", worth(&free));
        }
        if !held.is_empty() {
            println!("Another {} are reserved for a claim, or frozen.", worth(&held));
        }
        Ok(())
    }

    /// This key's receipts that are unspent on Keelchain and have credit on Quay.
    pub(super) async fn receipts(&self, id: OperatorId) -> anyhow::Result<Vec<(Coin, Receipt)>> {
        let mut receipts = Vec::new();
        for found in self.coins_of(&KeyOutput::receipt(self.key())).await?.chunks(RECEIPTS_MAX) {
            let rows = Vec::from_iter(found.iter().map(|it| keys::receipts(&(id, it.outpoint))));
            let rows = self.quay.read_many(&rows).await?.value;
            receipts.extend(found.iter().zip(rows).filter_map(|(coin, row)| Some((*coin, row?))));
        }
        Ok(receipts)
    }

    /// The scripts of the newest roster that has any. A roster has none if too many of its
    /// operators were ejected.
    async fn latest_context(&self) -> anyhow::Result<Arc<Context>> {
        let RosterId(newest) = self.row(&keys::roster_id(&())).await?;
        for id in (0..=newest).rev().map(RosterId) {
            if let Ok(context) = self.row(&keys::rosters(&id)).await?.context() {
                return Ok(context.clone());
            }
        }
        anyhow::bail!("Quay has no roster with any scripts")
    }
}

/// Whether its inputs are all there, and unspent even in the mempool.
async fn has_its_inputs(
    keelchain: &keel_client::Client,
    transaction: &Transaction,
) -> anyhow::Result<bool> {
    let outpoints = Vec::from_iter(transaction.input.iter().map(|it| it.previous_output));
    Ok(keelchain.coins(&outpoints, true).await?.iter().all(Option::is_some))
}
