//! Moving an operator's own coins, on either ledger.

use anyhow::{Context, ensure};
use bitcoin::{Address, Amount, ScriptBuf, address::NetworkUnchecked};
use node_runtime::Unreported;
use quay_state::{
    Outcome,
    bridge::{BridgeAction, Hold, OperatorStatus, Traffic},
    keys,
};
use tx_graph::{Coin, Draft, output::KeyOutput};

use super::operator_client::{OperatorClient, coins};
use crate::decide::is_fee_reserve;

/// Keeps each transaction well under the size that is relayed.
const INPUTS_MAX: usize = 1_000;

impl OperatorClient {
    pub(super) async fn withdraw(
        &self,
        amount: Amount,
        address: Option<Address<NetworkUnchecked>>,
    ) -> anyhow::Result<()> {
        let own = KeyOutput::wallet(self.key());
        let script = address.map_or_else(|| Ok(own.script_pubkey().into()), script_of)?;
        let fee_rate = self.row(&keys::keelchain(&())).await?.fee_rate;
        let fee_max = self.settings.quote(fee_rate, Traffic::default(), &script, amount);
        let fee_max = fee_max.map_err(|refusal| anyhow::anyhow!("the withdrawal {refusal}"))?;
        let unreported =
            Unreported::of(&self.config.data_dir, &format!("withdraw {amount} {script}"));
        let (network, action) =
            (self.quay.network(), BridgeAction::Withdraw { script, amount, fee_max });
        let fresh = self.signer.sign(network.fee, action.into());
        // The cap may differ from an earlier run's. Under one nonce, only one of the two can land.
        let nonce = unreported.read_or_keep(fresh.nonce)?;
        let sent = self.quay.submit(self.account.sign(network.id, nonce, fresh.fee, fresh.action));
        let id = match sent.await.with_context(|| unreported.advice())?.value {
            Outcome::Accepted { number } => number.context("Quay gave no number")?,
            Outcome::Refused(refusal) => {
                unreported.forget()?;
                anyhow::bail!("Quay refused the request: it {refusal}")
            }
        };
        println!(
            "Withdrawal {id} pays {}, for a fee of at most {}.",
            coins(amount),
            coins(fee_max)
        );
        unreported.forget()
    }

    /// The confirmed coins of one of this key's scripts.
    pub(super) async fn coins_of(&self, output: &KeyOutput) -> anyhow::Result<Vec<Coin>> {
        let keelchain = keel_client::Client::new(&self.config.keelchain);
        let found = keelchain.scan(&[output.script_pubkey().into()]).await?.unspents;
        Ok(found.iter().map(|it| Coin { outpoint: it.outpoint, value: it.output.value }).collect())
    }

    /// Sends the coins of a key that has given up its seat to `address`. An exiting operator keeps
    /// its stake outputs, which a claim may still need, and its fee reserve. A receipt that has
    /// credit is never sent, since that would forfeit the credit.
    pub(super) async fn drain(&self, address: Address<NetworkUnchecked>) -> anyhow::Result<()> {
        let ((id, operator), key) = (self.seat().await?, self.key());
        ensure!(!operator.is_sitting(), "operator {id} still sits, and needs its coins");
        let mut outputs = vec![KeyOutput::wallet(key)];
        if operator.operator_status == OperatorStatus::Gone {
            outputs.extend([KeyOutput::stake_output(key), KeyOutput::receipt(key)]);
        }
        let receipts = self.receipts(id).await?;
        let has_fees_to_pay =
            operator.is_serving() || receipts.iter().any(|(_, it)| it.hold != Some(Hold::Frozen));
        let is_kept = |coin: &Coin| {
            receipts.iter().any(|(receipt, _)| receipt == coin)
                || (has_fees_to_pay && is_fee_reserve(&self.settings.params, coin))
        };
        let mut inputs = Vec::new();
        for output in outputs {
            let found = self.coins_of(&output).await?.into_iter();
            inputs.extend(found.filter(|coin| !is_kept(coin)).map(|coin| output.spend(coin)));
        }
        let keelchain = keel_client::Client::new(&self.config.keelchain);
        let (script, fee_rate) = (script_of(address)?, keelchain.fee_rate().await?);
        let mut sent = Amount::ZERO;
        for inputs in inputs.chunks(INPUTS_MAX) {
            let draft = Draft::emptying(inputs.to_vec(), &script, fee_rate)?;
            sent += draft.unsigned().output.iter().map(|output| output.value).sum();
            keelchain.send(&draft.sign(&self.keypair)?.finish()?).await?;
        }
        println!("Sent {}.", coins(sent));
        if has_fees_to_pay {
            println!(
                "Its small coins are kept for fees. Drain it again once its credit is cashed."
            );
        }
        Ok(())
    }
}

pub(super) fn script_of(address: Address<NetworkUnchecked>) -> anyhow::Result<ScriptBuf> {
    let address = address.require_network(keel_client::NETWORK);
    Ok(address.context("that is not a Keelchain address")?.script_pubkey())
}
