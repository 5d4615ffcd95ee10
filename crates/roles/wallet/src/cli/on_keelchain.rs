//! `pay`, and getting any payment on Keelchain into a block, once, whatever the mempool does with it.

use anyhow::{Context, bail, ensure};
use bitcoin::{Address, FeeRate, Script, TxOut, Txid};
use serde_json::json;
use tx_graph::Draft;

use super::{Report, Session, Size, coins};
use super::{
    payments::now_ms,
    record::{Made, Payment, Record},
    replacing::{Aim, Resent},
};
use crate::{
    Error,
    paying::{self, Holdings, Order, Outputs},
    versions::{Depth, Effect, Standing, Versions},
};

const MAY_BE_SENT: &str = "it may have been sent; run the same command again";
pub(super) const IS_RESERVED: &str = "nothing was sent, and each payment that is not buried keeps its own coins; \
                           see `ferry wallet status`";

impl Session {
    pub(super) async fn pay(
        &mut self,
        size: Size,
        to: Address,
        as_psbt: bool,
    ) -> anyhow::Result<Report> {
        let script = to.script_pubkey();
        let payment = |amount| Payment::OnKeelchain { script: script.clone(), amount };
        let size = if as_psbt { size } else { self.size_to_finish(size, payment) };
        let (output, draft) = self.draft(size, &script, None).await?;
        let is_begun = !as_psbt && self.resume(payment(output.value))?.is_some();
        let (txid, amount) = if is_begun {
            (self.send_again().await?, self.own_versions()?.payments(self.keys.keychain())[0].value)
        } else {
            self.check_payee(&output).await?;
            self.check_settled(&[script]).await?;
            let (draft, amount) = (draft?, coins(output.value));
            if as_psbt {
                return Ok(self.export(&draft));
            }
            self.keys.keypair()?;
            self.confirm_new(&format!(
                "Pay {amount} to {to}, for a fee of {}.",
                coins(draft.fee())
            ))?;
            (self.send_first(draft).await?, output.value)
        };
        Ok(Report {
            text: format!("Paid {} to {to} in {txid}, which waits for a block.", coins(amount)),
            json: json!({ "txid": txid, "to": to, "amount": amount }),
        })
    }

    /// Fails if the coins are known to be lost there. The wallet knows its own addresses without Quay.
    async fn check_payee(&self, output: &TxOut) -> anyhow::Result<()> {
        if self.addresses().await?.iter().any(|address| address.script == output.script_pubkey) {
            return self.check_deposit(output.value);
        } else if !self.keys.keychain().has(&output.script_pubkey) {
            let verdicts = self.bridge.check_payees(std::slice::from_ref(output)).await;
            verdicts.into_iter().try_for_each(|verdict| verdict.map_err(Error::from))?;
        }
        Ok(())
    }

    /// What the wallet has on Keelchain. A coin that a payment has claimed is not free.
    pub(super) async fn holdings(&self) -> Result<Holdings, Error> {
        let mut holdings = paying::holdings(&self.bridge.keelchain, &self.keys).await?;
        let reserved = self.reserved_coins();
        holdings.free.retain(|own| !reserved.contains(&own.coin.outpoint));
        Ok(holdings)
    }

    /// The output that pays `to`, and the unsigned payment. The payment's error is returned
    /// separately, since the coins may be missing only because an earlier run has made this
    /// payment.
    pub(super) async fn draft(
        &self,
        size: Size,
        to: &Script,
        fee_rate: Option<FeeRate>,
    ) -> anyhow::Result<(TxOut, anyhow::Result<Draft>)> {
        let (holdings, fee_rate) = (
            self.holdings().await?,
            paying::rate_or_going(&self.bridge.keelchain, fee_rate).await?,
        );
        let (change, coins) = (self.next_change(&holdings), holdings.free);
        let count = coins.len();
        let earlier = self.memories().flat_map(|it| &it.buried).copied().collect();
        let draft = |outputs: Outputs| {
            let order = Order { earlier, ..Order::new(coins, outputs, change, fee_rate) };
            match order.draft(&self.keys) {
                Err(error) if self.open_payments().next().is_some() => {
                    Err(error).context(IS_RESERVED)
                }
                draft => Ok(draft?),
            }
        };
        Ok(match size {
            Size::Coins(value) => {
                let output = TxOut { value, script_pubkey: to.into() };
                (output.clone(), draft(Outputs::Exactly(&[output])))
            }
            Size::All => {
                let draft = draft(Outputs::All(to))?;
                let spent = draft.unsigned().input.len();
                if (paying::COINS_A_PAYMENT_MAX..count).contains(&spent) {
                    eprintln!(
                        "Only the largest {spent} of the wallet's {count} outputs fit in one \
                         transaction. To move the rest, run this with --again."
                    );
                }
                (draft.unsigned().output[0].clone(), Ok(draft))
            }
        })
    }

    /// Signs this command's payment, saves it, and sends it.
    pub(super) async fn send_first(&mut self, draft: Draft) -> anyhow::Result<Txid> {
        self.raise_floors(&[draft.txid()]).await?;
        let spent = draft.prevouts();
        let signed = self.keys.sign(draft)?;
        let change = signed.output.get(1);
        if let Some(place) = change.and_then(|to| self.keys.keychain().place_of(&to.script_pubkey))
        {
            self.pass(place);
        }
        self.note_signed(&signed, spent);
        let (payment, began_ms) = (self.payment.clone().context("it is begun")?, now_ms());
        let made = Some(Made::OnKeelchain(Versions::new(signed.clone())));
        let record = Record::new(payment, made, began_ms, self.asked);
        self.memory().unreported.push(record);
        self.began_ms = Some(began_ms);
        self.save()?;
        // A refusal proves nothing: the node has the signed transaction, and can still pass it on.
        self.bridge.keelchain.send(&signed).await.context(MAY_BE_SENT)
    }

    /// This command's payment as the file has it, since `bump` or `cancel` may have added to it.
    pub(super) fn own_versions(&self) -> anyhow::Result<Versions> {
        let is_own = |record: &Record| Some(record.began_ms) == self.began_ms;
        let own = self.open_payments().find(|(_, record)| record.is_some_and(is_own));
        Ok(own.context("`ferry wallet cancel` has forgotten the payment")?.0.clone())
    }

    /// Sends this command's payment again, unless a version is mined, and asks to raise its fee if that
    /// is under the going rate. Returns the version that Keelchain then has.
    pub(super) async fn send_again(&mut self) -> anyhow::Result<Txid> {
        let versions = self.own_versions()?;
        let burial_blocks = self.bridge.settings().params.burial_blocks;
        match self.standing(&versions).await? {
            Standing::Spent { txid, effect: Effect::Pays, depth: Depth::Mined | Depth::Buried } => {
                return Ok(txid);
            }
            Standing::Spent { txid, depth: Depth::Buried, .. } => {
                self.take_record();
                self.save()?;
                bail!("nothing was paid: {txid} has spent the same coins")
            }
            // Until then a reorg could mine this payment in its place.
            Standing::Spent { txid, effect: Effect::Cancels | Effect::Displaces, .. } => {
                bail!(
                    "{txid} spends the same coins; run this again once that is {burial_blocks} deep"
                )
            }
            _ => ensure!(
                !versions.is_cancelled(self.keys.keychain()),
                "the payment is being cancelled; see `ferry wallet status`"
            ),
        }
        let aim = if self.asked.is_all { Aim::PayLess } else { Aim::Pay };
        let held = match self.resend(&versions, aim, None).await? {
            Resent::Done(txid) => return Ok(txid),
            Resent::Wanting(held) => held,
        };
        let raised = match self.next_version(&versions, aim, None, held).await {
            Ok(draft) => self.send_version(&versions, draft).await,
            Err(error) => Err(error),
        };
        match (raised, held) {
            (Err(error), Some(held)) => {
                eprintln!("Its fee is under the going rate, and stays so: {error:#}");
                Ok(held)
            }
            (raised, _) => raised,
        }
    }
}
