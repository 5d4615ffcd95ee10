//! Making a payment once, however often its command is interrupted and run again.
//!
//! A payment stays in the wallet's file from before it is sent until its result has been printed.
//! A command that finds its own payment there finishes that one, and makes no other.

use anyhow::{Context, bail, ensure};
use bitcoin::{Amount, ScriptBuf, Transaction, TxOut};
use keel_client::Refusal;
use ledger::{AccountAddress, AccountId, Action, Request, RequestId, bridge::BridgeAction};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{Report, Session, coins};
use crate::{Error, paying};

const RESUMED: &str = "An earlier run of this command made this payment and was interrupted, so no \
                       other is made. To pay a second time, run it again once it has finished.";
const LANDED: &str = "An earlier run of this command was told that this payment was rejected. It has \
                      landed after all, so no other is made.";

/// What a command pays. Fees are left out, as they may differ from one run to the next.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Payment {
    Deposit { amount: Amount },
    Send { to: AccountId, amount: Amount },
    Withdrawal { script: ScriptBuf, amount: Amount },
}

/// How a payment was made.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Made {
    /// Quay accepted this request, and gave this number to what it made.
    OnQuay(RequestId, Option<u64>),
    /// This transaction is signed, and may have been sent.
    OnKeelchain(Transaction),
}

impl Payment {
    fn of(action: &Action) -> Option<Self> {
        match action.clone() {
            Action::Transfer { to, amount } => Some(Self::Send { to, amount }),
            Action::Bridge(BridgeAction::Withdraw { script, amount, .. }) => {
                Some(Self::Withdrawal { script, amount })
            }
            _ => None,
        }
    }
}

impl Session {
    pub(super) async fn send(
        &mut self,
        to: AccountAddress,
        amount: Amount,
    ) -> anyhow::Result<Report> {
        let network = self.bridge.quay.network();
        let (key, fee) = (to.on(network)?, network.fee);
        ensure!(amount > Amount::ZERO, "the amount must be more than nothing");
        let id = match self.resume(Payment::Send { to: key, amount }) {
            Some(Made::OnQuay(id, _)) => id,
            _ => {
                self.pay_on_quay(self.signer.sign(fee, Action::Transfer { to: key, amount }))
                    .await?
                    .0
            }
        };
        Ok(Report {
            text: format!("Sent {} to {to}, for a fee of {}.", coins(amount), coins(fee)),
            json: json!({ "request": id, "to": to, "amount": amount, "fee": fee }),
        })
    }

    /// Notes that this command is for `payment`, and returns how an earlier run made it, if one did.
    pub(super) fn resume(&mut self, payment: Payment) -> Option<Made> {
        let mut unreported = self.memory().unreported.iter();
        let made = unreported.find(|(it, _)| *it == payment).map(|(_, made)| made.clone());
        self.payment = Some(payment);
        self.is_resumed = made.is_some();
        made.inspect(|_| eprintln!("{RESUMED}"))
    }

    /// Forgets this command's payment. Call it once the user has been told the result.
    pub(super) fn finish(&mut self) -> anyhow::Result<()> {
        let Some(payment) = self.payment.take() else { return Ok(()) };
        self.memory().unreported.retain(|(it, _)| *it != payment);
        self.save()
    }

    /// Pays `output` from the wallet's Keelchain coins, unless an earlier run did.
    pub(super) async fn pay_on_keelchain(&mut self, output: TxOut) -> anyhow::Result<Transaction> {
        let payment = Payment::Deposit { amount: output.value };
        let keelchain = self.bridge.keelchain.clone();
        let transaction = match self.resume(payment.clone()) {
            Some(Made::OnKeelchain(transaction)) => transaction,
            _ => {
                let transaction = paying::payment(&keelchain, &self.keys, vec![output]).await?;
                self.memory().unreported.push((payment, Made::OnKeelchain(transaction.clone())));
                self.save()?;
                transaction
            }
        };
        match keelchain.send(&transaction).await {
            Ok(_) | Err(keel_client::Error::Refused(Refusal::AlreadyMined, _)) => Ok(transaction),
            Err(error @ keel_client::Error::Refused(..)) => {
                // A node says the same of a mined transaction whose outputs are all spent.
                if keelchain.transaction(transaction.compute_txid()).await?.is_some() {
                    return Ok(transaction);
                }
                self.finish()?;
                Err(error.into())
            }
            Err(error) => Err(error).context("it may have been sent; run the same command again"),
        }
    }

    /// Returns the id of the request that landed, and the number of what it made.
    pub(super) async fn pay_on_quay(
        &mut self,
        request: Request,
    ) -> anyhow::Result<(RequestId, Option<u64>)> {
        let request = self.in_place_of_rejected(request).await?;
        Ok((request.id(), self.carry_out(request).await?))
    }

    /// Saves the request before sending it, so that a later run sends the same one again.
    pub(super) async fn carry_out(&mut self, request: Request) -> anyhow::Result<Option<u64>> {
        self.memory().pending = Some(request.clone());
        self.save()?;
        let outcome = self.bridge.carry_out(request.clone()).await;
        if let Err(Error::Quay(error @ quay_client::Error::Unavailable(_))) = outcome {
            return Err(error).context(
                "the request may still land; run the same command again, which won't pay twice",
            );
        }
        let memory = self.memory();
        memory.pending = None;
        if let Some(payment) = Payment::of(&request.action) {
            let is_proven = !matches!(outcome, Err(Error::Quay(_)));
            memory.rejections.retain(|it| !is_proven && *it != request);
            memory.rejections.extend((!is_proven).then(|| request.clone()));
            let made = outcome.as_ref().map(|number| Made::OnQuay(request.id(), *number));
            memory.unreported.extend(made.ok().map(|made| (payment, made)));
        }
        self.save()?;
        Ok(outcome?)
    }

    /// Gives a payment the nonce of the last one, if that was rejected. Nothing proves a rejection,
    /// and nodes that lied could otherwise land both it and the user's second try. If this very
    /// payment has landed after all, its request is returned, which gives its outcome again.
    async fn in_place_of_rejected(&mut self, request: Request) -> anyhow::Result<Request> {
        let rejections = self.memory().rejections.clone();
        let Some(nonce) = rejections.last().map(|it| it.nonce) else { return Ok(request) };
        if self.bridge.quay.account(&self.signer.id()).await?.value.nonces.is_spent(nonce) {
            for earlier in rejections {
                if Payment::of(&earlier.action) == self.payment
                    && self.bridge.quay.outcome(earlier.id()).await?.is_some()
                {
                    eprintln!("{LANDED}");
                    self.is_resumed = true;
                    return Ok(earlier);
                }
            }
            self.memory().rejections.clear();
            self.save()?;
            bail!(
                "nothing was sent, because the request that was last reported as rejected has landed \
                 after all; look at `ferry wallet balance` and `status` before you try again"
            );
        }
        let network = self.bridge.quay.network().id;
        Ok(self.keys.account.sign(network, nonce, request.fee, request.action))
    }
}
