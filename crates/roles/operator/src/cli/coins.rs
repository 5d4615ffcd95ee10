//! Moving an operator's own coins, on Keelchain.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use anyhow::{Context, ensure};
use bitcoin::{Address, Amount, Script, ScriptBuf, Transaction, Txid, address::NetworkUnchecked};
use params::{KeelHeight, fee_at};
use quay_state::{
    AccountId,
    bridge::{Hold, OperatorStatus},
    keys,
};
use tx_graph::{
    Coin, DepositTerms, Draft, Input, RosterId,
    output::{DepositOutput, KeyOutput},
};

use super::burial::{NOT_FINAL, unbarred};
use super::operator_client::{OperatorClient, coins};
use crate::decide::{COIN_VBYTES, is_fee_reserve};

/// Keeps each transaction well under the size that is relayed.
const INPUTS_MAX: usize = 1_000;
/// More than a transaction's size apart from its inputs, with room for an output that isn't dust.
const FRAME_VBYTES: u64 = 400;
/// How many outputs that are not worth their fees are drained anyway. An operator makes a few itself.
const DUST_MAX: usize = 32;

/// What a drain can move just now, and what it must leave.
struct Drain {
    transactions: Vec<Transaction>,
    /// How many outputs are not worth their fees.
    dust: usize,
    /// The waiting transactions to which it leaves coins.
    rivals: BTreeSet<Txid>,
    has_fees_to_pay: bool,
    has_young_fees: bool,
}

impl OperatorClient {
    /// The confirmed coins of one of this key's scripts.
    pub(super) async fn coins_of(&self, output: &KeyOutput) -> anyhow::Result<Vec<Coin>> {
        let keelchain = keel_client::Client::new(&self.config.keelchain);
        let found = keelchain.scan(&[output.script_pubkey().into()]).await?.unspents;
        Ok(found.iter().map(|it| Coin { outpoint: it.outpoint, value: it.output.value }).collect())
    }

    /// The same, each with the transaction in the mempool that spends it, if any.
    async fn coins_and_spenders(
        &self,
        output: &KeyOutput,
    ) -> anyhow::Result<Vec<(Coin, Option<Txid>)>> {
        let (keelchain, mut found) = (keel_client::Client::new(&self.config.keelchain), Vec::new());
        for coins in self.coins_of(output).await?.chunks(INPUTS_MAX) {
            let outpoints = Vec::from_iter(coins.iter().map(|coin| coin.outpoint));
            let spenders = keelchain.spenders(&outpoints).await?.into_iter();
            found.extend(coins.iter().copied().zip(spenders.map(|it| Some(it?.txid))));
        }
        Ok(found)
    }

    /// The Refunds' inputs, with their values, for this key's migration fees that have timed out, and whether it has
    /// others. It scans Keelchain, since Quay forgets a deposit that is long overdue.
    async fn migration_fees(
        &self,
        account: AccountId,
    ) -> anyhow::Result<(Vec<(Amount, Input)>, bool)> {
        let terms = DepositTerms::new(account.0, self.key());
        let RosterId(newest) = self.row(&keys::roster_id(&())).await?;
        let mut contexts = BTreeMap::<ScriptBuf, _>::new();
        for id in (0..=newest).map(RosterId) {
            if let Ok(context) = self.row(&keys::rosters(&id)).await?.context() {
                let script = DepositOutput::new(context, &terms).script_pubkey().into();
                contexts.insert(script, context.clone());
            }
        }
        let keelchain = keel_client::Client::new(&self.config.keelchain);
        let scan = keelchain.scan(&Vec::from_iter(contexts.keys().cloned())).await?;
        let (mut inputs, mut has_others) = (Vec::new(), false);
        let fees = scan.unspents.iter().filter(|it| it.output.value >= self.settings.deposit_min);
        for fees in Vec::from_iter(fees).chunks(INPUTS_MAX) {
            let outpoints = Vec::from_iter(fees.iter().map(|it| it.outpoint));
            for (fee, spender) in fees.iter().zip(keelchain.spenders(&outpoints).await?) {
                let depth = KeelHeight(fee.height).depth_at(KeelHeight(scan.tip.height));
                let is_free =
                    spender.is_none() && depth >= self.settings.params.refund_blocks.into();
                let context = contexts.get(&fee.output.script_pubkey).filter(|_| is_free);
                let coin = Coin { outpoint: fee.outpoint, value: fee.output.value };
                inputs.extend(
                    context.map(|it| {
                        (coin.value, DepositOutput::new(it, &terms).spend_by_refund(coin))
                    }),
                );
                has_others |= !is_free;
            }
        }
        Ok((inputs, has_others))
    }

    /// Sends the coins of a key that has no seat to `address`. While it `waits`, it drains afresh
    /// whenever a transaction is dropped or stuck, since the node may have taken some of the coins.
    pub(super) async fn drain(
        &self,
        address: Address<NetworkUnchecked>,
        waits: bool,
    ) -> anyhow::Result<()> {
        let script = script_of(address)?;
        let mut drain = self.sign_drain(&script).await?;
        let mut sent = std::mem::take(&mut drain.transactions);
        let worth = |all: &[Transaction]| {
            coins(all.iter().flat_map(|it| &it.output).map(|output| output.value).sum())
        };
        if waits {
            let again = async || {
                self.quay.refresh().await?;
                drain = self.sign_drain(&script).await?;
                Ok(std::mem::take(&mut drain.transactions))
            };
            sent = self.bury(sent, again).await?;
            println!("Sent {}.", worth(&sent));
        } else {
            let keelchain = keel_client::Client::new(&self.config.keelchain);
            for transaction in &sent {
                keelchain.send(transaction).await?;
            }
            println!("Sending {}. {NOT_FINAL} Keep this key until then.", worth(&sent));
        }
        if drain.dust > 0 {
            println!(
                "It left {} outputs that would cost more to spend than they hold.",
                drain.dust
            );
        }
        if drain.has_fees_to_pay {
            println!(
                "Its small coins are kept for fees. Drain it again once its credit is cashed."
            );
        } else if !drain.rivals.is_subset(&sent.iter().map(Transaction::compute_txid).collect()) {
            println!("Another transaction spends some coins. Drain it again once that is mined.");
        }
        if drain.has_young_fees {
            println!(
                "A migration fee is neither swept nor timed out. Drain it again if it times out."
            );
        }
        Ok(())
    }

    /// Signs away what the key can spare to `script`. An exiting operator keeps its stake
    /// outputs, which a claim may still need, and its fee reserve. A receipt that has credit is
    /// never sent, since that would forfeit the credit.
    ///
    /// A coin that a waiting transaction spends is left to it, unless that is stuck under the going
    /// rate. One that spends a receipt with credit, as a Cash does, is never replaced.
    async fn sign_drain(&self, script: &Script) -> anyhow::Result<Drain> {
        let (seat, key) = (self.seat_if_any().await?, self.key());
        let (mut receipts, mut is_serving, mut is_gone) = (Vec::new(), false, true);
        if let Some((id, operator)) = seat {
            ensure!(!operator.is_sitting(), "operator {id} still sits, and needs its coins");
            receipts = self.receipts(id).await?;
            is_serving = operator.is_serving();
            is_gone = operator.operator_status == OperatorStatus::Gone;
        }
        let mut outputs = vec![KeyOutput::wallet(key)];
        outputs.extend((!is_serving).then(|| KeyOutput::stake_output(key)));
        // An ejected operator may have a receipt whose Payout is yet to be buried and credited.
        outputs.extend(is_gone.then(|| KeyOutput::receipt(key)));
        let has_fees_to_pay =
            is_serving || receipts.iter().any(|(_, it)| it.hold != Some(Hold::Frozen));
        let is_kept = |output: &KeyOutput, coin: &Coin| {
            let is_wallet = output.script_pubkey() == KeyOutput::wallet(key).script_pubkey();
            receipts.iter().any(|(receipt, _)| receipt == coin)
                || (has_fees_to_pay && is_wallet && is_fee_reserve(&self.settings.params, coin))
        };
        let keelchain = keel_client::Client::new(&self.config.keelchain);
        let fee_rate = keelchain.fee_rate().await?;
        let mut cashes = self.coins_and_spenders(&KeyOutput::receipt(key)).await?;
        cashes.retain(|(coin, _)| receipts.iter().any(|(receipt, _)| receipt == coin));
        let (mut inputs, mut rivals) = (Vec::new(), BTreeSet::new());
        for output in outputs {
            let mut found = self.coins_and_spenders(&output).await?;
            found.retain(|(coin, _)| !is_kept(&output, coin));
            for txid in BTreeSet::from_iter(found.iter().filter_map(|(_, spender)| *spender)) {
                let entry = keelchain.mempool_entry(txid).await?;
                let is_stuck = entry.is_some_and(|it| it.fee < fee_at(fee_rate, it.vbytes));
                if !is_stuck || cashes.iter().any(|(_, spender)| *spender == Some(txid)) {
                    found.retain(|(_, spender)| *spender != Some(txid));
                    rivals.insert(txid);
                }
            }
            inputs.extend(found.into_iter().map(|(coin, _)| (coin.value, output.spend(coin))));
        }
        let (refunds, has_young_fees) = self.migration_fees(self.signer.id()).await?;
        inputs.extend(refunds);
        let mut transactions = Vec::new();
        // Anyone can pay these scripts dust, which must neither be paid for nor hold up the rest.
        let (found, fee_each) = (inputs.len(), fee_at(fee_rate, COIN_VBYTES));
        inputs.sort_by_key(|(value, _)| Reverse(*value));
        inputs.truncate(inputs.partition_point(|(value, _)| *value > fee_each) + DUST_MAX);
        let mut dust = found;
        for inputs in inputs.chunks(INPUTS_MAX) {
            let value: Amount = inputs.iter().map(|(value, _)| *value).sum();
            if value <= fee_each * inputs.len() as u64 + fee_at(fee_rate, FRAME_VBYTES) {
                break;
            }
            dust -= inputs.len();
            let sign = async |fee_rate| {
                let inputs = inputs.iter().map(|(_, input)| input.clone()).collect();
                Ok(Draft::emptying(inputs, script, fee_rate)?.sign(&self.keypair)?.finish()?)
            };
            transactions.push(unbarred(&keelchain, fee_rate, sign).await?);
        }
        Ok(Drain { transactions, dust, rivals, has_fees_to_pay, has_young_fees })
    }
}

pub(super) fn script_of(address: Address<NetworkUnchecked>) -> anyhow::Result<ScriptBuf> {
    let address = address.require_network(keel_client::NETWORK);
    Ok(address.context("that is not a Keelchain address")?.script_pubkey())
}
