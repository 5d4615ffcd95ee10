//! What Quay proves of the `--id` of a `send` or a `withdraw`.
//!
//! The id is the payment's key on Quay, so it is paid once whatever the wallet's file remembers.

use anyhow::{Context, bail, ensure};
use bitcoin::Amount;
use quay_state::{
    Action, KeyUse, Rejection, Request, RequestId,
    bridge::{WithdrawalId, WithdrawalStatus},
    key_fee,
};

use super::{
    Session, Size,
    payments::IS_RUNNING,
    record::{Made, Payment},
    running::Running,
};
use crate::{Error, lookalikes};

const IS_PAID: &str = "Quay has accepted this payment under that --id already, so nothing is sent.";
const IS_LOST: &str = "nothing was sent, and Quay no longer shows that --id as paid. It has forked or dropped \
                       blocks, so ask the payee what arrived";

/// A payment that Quay has accepted under this command's `--id`.
#[derive(Clone, Copy)]
pub(super) struct Accepted {
    pub(super) amount: Amount,
    request: RequestId,
    withdrawal: Option<u64>,
}

impl Session {
    /// What this command's `--id` adds to its request's fee.
    pub(super) fn fee_of_id(&self) -> Amount {
        self.key.map_or(Amount::ZERO, |_| key_fee(self.bridge.quay.network().fee))
    }

    /// Fails if `id` only looks like another, unless an earlier release has paid it or begun to.
    pub(super) async fn check_new_id(&mut self, id: &str) -> anyhow::Result<()> {
        let Err(fault) = lookalikes::check(id) else { return Ok(()) };
        self.online().await?;
        let is_on_quay = match self.key {
            Some(key) => self.bridge.quay.read(&key.row(self.signer.id())).await?.value.is_some(),
            None => false,
        };
        let is_begun = self.unreported().iter().any(|record| record.asked.id == self.asked.id);
        ensure!(is_on_quay || is_begun, "nothing was sent: that --id {fault}");
        Ok(())
    }

    /// It fails if the `--id` was used for anything but a payment of `size` to the payee of `action`.
    pub(super) async fn accepted_under_id(
        &self,
        size: Size,
        action: &Action,
    ) -> anyhow::Result<Option<Accepted>> {
        let Some(key) = self.key else { return Ok(None) };
        match self.bridge.quay.read(&key.row(self.signer.id())).await?.value {
            None => Ok(None),
            Some(KeyUse::Paid { terms, request, withdrawal, .. }) => {
                ensure!(
                    action.terms().is_some_and(|it| it.payee == terms.payee)
                        && [Size::All, Size::Coins(terms.amount)].contains(&size),
                    "nothing was sent: that --id belongs to another payment, in the request {request}"
                );
                Ok(Some(Accepted { amount: terms.amount, request, withdrawal }))
            }
            Some(KeyUse::Closed) => {
                bail!(
                    "nothing was sent: that --id was closed unpaid. To pay anew, use another --id"
                )
            }
            Some(KeyUse::Inherited) => {
                bail!(
                    "nothing was sent: that --id made a withdrawal on the network that this one replaces"
                )
            }
        }
    }

    /// How `payment` was made, if Quay has `accepted` it or the wallet's file has it as interrupted.
    pub(super) fn made_before(
        &mut self,
        payment: Payment,
        accepted: Option<Accepted>,
    ) -> anyhow::Result<Option<Made>> {
        let id = self.asked.id;
        let Some(accepted) = accepted else {
            let named = id.map(|id| self.memory().named.get(id)).transpose()?.flatten();
            ensure!(!named.is_some_and(|it| it.is_keyed_on_quay), IS_LOST);
            return self.resume(payment);
        };
        let made = Made::OnQuay(accepted.request, accepted.withdrawal);
        let own = self.unreported().iter().find(|it| it.asked.id == id);
        ensure!(own.is_none_or(|it| !Running::is_marked(&self.path, it.began_ms)), IS_RUNNING);
        (self.began_ms, self.is_resumed) = (own.map(|it| it.began_ms), true);
        self.memory().named.note_keyed(id);
        self.save()?;
        eprintln!("{IS_PAID}");
        Ok(Some(made))
    }

    /// Pays under the `--id`, if there is one. Returns the id of the request that landed, and the
    /// number of what it made.
    pub(super) async fn pay_under_id(
        &mut self,
        request: Request,
    ) -> anyhow::Result<(RequestId, Option<u64>)> {
        use quay_client::Error::{Rejected, Undetermined};
        let Some((key, terms)) = self.key.zip(request.action.terms()) else {
            return self.pay_on_quay(request).await;
        };
        let Request { nonce, expiry_s, fee, action, .. } = request;
        let (network, fee) = (self.bridge.quay.network().id, fee + self.fee_of_id());
        let keyed = action.clone().under(key);
        let request = self.keys.account.sign_until(network, (nonce, expiry_s), fee, keyed);
        let paid = self.pay_on_quay(request).await;
        // Another copy of the wallet may have been quicker.
        if let Err(error) = &paid
            && let Some(Error::Quay(Rejected(Rejection::KeyUsed) | Undetermined(_))) =
                error.downcast_ref()
            && let Some(it) = self.accepted_under_id(Size::Coins(terms.amount), &action).await?
        {
            self.is_resumed = true;
            return Ok((it.request, it.withdrawal));
        }
        paid
    }

    /// Fails unless Quay proves that it still has the `--id`'s key, which it has paid. Only while no
    /// node answers at all does the payment's confirmation stand.
    pub(super) async fn check_key_is_kept(&self) -> anyhow::Result<()> {
        const UNCHECKED: &str = "nothing was sent; can't check that --id's payment, since no node \
                                 shows the blocks that this wallet has seen";
        let (quay, Some(key)) = (&self.bridge.quay, self.key) else { return Ok(()) };
        match quay.refresh_if_up().await {
            Err(quay_client::Error::Unavailable(_)) => return Ok(()),
            refreshed => refreshed.context(UNCHECKED)?,
        };
        let row = quay.read(&key.row(self.signer.id())).await.context(UNCHECKED)?;
        ensure!(matches!(row.value, Some(KeyUse::Paid { .. })), IS_LOST);
        Ok(())
    }

    /// Fails if any of the withdrawals that an `--id` made has come back, or may have.
    pub(super) async fn check_not_returned(&self, ids: Vec<u64>) -> anyhow::Result<()> {
        for id in ids {
            let row = self.bridge.read_withdrawal(WithdrawalId(id)).await?;
            let row = row.with_context(|| {
                format!("nothing was sent; no indexer says whether that --id's withdrawal {id} was paid or came back")
            })?;
            ensure!(
                !matches!(row.status, WithdrawalStatus::Reclaimed(_)),
                "nothing was sent, and that --id is not paid in full: its withdrawal {id} is back on \
                 Quay. To pay anew, use another --id"
            );
        }
        Ok(())
    }
}
