//! Withdrawing from an operator's account on Quay, and getting back what nobody pays.

use anyhow::{anyhow, ensure};
use bitcoin::{Address, Amount, ScriptBuf, address::NetworkUnchecked};
use node_runtime::{Repeats, Unreported};
use quay_state::{
    bridge::{BridgeAction, ReclaimForm, Withdrawal, WithdrawalId, WithdrawalStatus},
    keys,
};
use tx_graph::output::KeyOutput;

use super::coins::script_of;
use super::operator_client::{OperatorClient, coins};

impl OperatorClient {
    pub(super) async fn withdraw(
        &self,
        amount: Amount,
        address: Option<Address<NetworkUnchecked>>,
        again: u8,
    ) -> anyhow::Result<()> {
        let own = ScriptBuf::from(KeyOutput::wallet(self.key()).script_pubkey());
        let script = address.map_or(Ok(own), script_of)?;
        let order = format!("withdraw {amount} {script}");
        let unreported = Unreported::of(&self.config.data_dir, &order);
        let repeats = Repeats::of_node(&self.config.data_dir, &order, again);
        let action = async || {
            let fee_rate = self.row(&keys::keelchain(&())).await?.fee_rate;
            let traffic = self.row(&keys::traffic(&())).await?;
            let fee = self.settings.quote(fee_rate, traffic, &script, amount);
            let fee = fee.map_err(|refusal| anyhow!("the withdrawal {refusal}"))?;
            // The fee may move before the request lands.
            let fee_max = fee + fee / 4;
            eprintln!("The fee is {} now, and {} at most.", coins(fee), coins(fee_max));
            Ok(BridgeAction::Withdraw { script, amount, fee_max }.into())
        };
        let result = |id: Option<u64>| {
            let name = id.map_or("The withdrawal".to_owned(), |id| format!("Withdrawal {id}"));
            format!("{name} pays {}.", coins(amount))
        };
        books::pay_once((&self.quay, &self.signer), (&unreported, &repeats), action, result)
            .await?;
        repeats.exit()
    }

    pub(super) async fn reclaim(&self, from_vault: bool) -> anyhow::Result<()> {
        let (form, fate) = match from_vault {
            true => (
                ReclaimForm::FromVault,
                "is being paid out of the vault, unless an operator returns",
            ),
            false => (
                ReclaimForm::OnQuay,
                "is on its way back to the account, unless a Payout is mined first",
            ),
        };
        let request = |withdrawal, row: &Withdrawal| {
            (row.reclaim != Some(form)).then_some(BridgeAction::Reclaim { withdrawal, form })
        };
        self.ask_for_each_withdrawal(request, fate).await
    }

    pub(super) async fn cancel(&self) -> anyhow::Result<()> {
        let request = |withdrawal, _: &Withdrawal| Some(BridgeAction::Cancel { withdrawal });
        self.ask_for_each_withdrawal(request, "is back in the account, with its fee").await
    }

    /// Sends the `request` for each open withdrawal of this account's that needs one, and prints its
    /// `fate`. It tries them all before it fails for any.
    async fn ask_for_each_withdrawal(
        &self,
        request: impl Fn(WithdrawalId, &Withdrawal) -> Option<BridgeAction>,
        fate: &str,
    ) -> anyhow::Result<()> {
        let (state, _) = follower::download_newest(&self.quay).await?;
        let open = Vec::from_iter(state.withdrawals.iter().filter(|(_, it)| {
            it.account == self.signer.id()
                && !matches!(it.status, WithdrawalStatus::Paid(_) | WithdrawalStatus::Reclaimed(_))
        }));
        if open.is_empty() {
            println!("{} has no open withdrawal.", self.address());
        }
        let mut failed = 0;
        for &(&id, row) in &open {
            if let Some(action) = request(id, row)
                && let Err(error) = self.ask(Amount::ZERO, action).await
            {
                eprintln!("Withdrawal {id}: {error:#}");
                failed += 1;
            } else {
                println!("Withdrawal {id}, of {}, {fate}.", coins(row.amount));
            }
        }
        ensure!(failed == 0, "it failed for {failed} of {} withdrawals", open.len());
        Ok(())
    }
}
