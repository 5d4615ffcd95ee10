//! The two ways on for a payout that lacks coins or limit: more of those, or the owners' signatures.

use std::time::Duration;

use anyhow::{bail, ensure};
use bitcoin::Amount;
use params::coins;
use quay_state::{AccountId, Request, key_fee};
use tokio::time::Instant;
use wallet::Bridge;

use super::{
    journal::Journal,
    key_rows::{KeyRows, on_quay},
    outlook::Outlook,
    payout::{Payout, PayoutState},
    sender::Sender,
};
use crate::invalid::Invalid;

/// Held payouts are looked at this often though nothing seems to have changed. Fees move, and so does
/// the set of held payouts.
const LOOK_EVERY: Duration = Duration::from_secs(10);
/// How long owners have to sign a request: over a weekend.
const OWNERS_LIFETIME: Duration = Duration::from_hours(72);

/// The held payouts, as of the last look at them.
#[derive(Default)]
pub(crate) struct Holding {
    /// When that was, and the balance, the allowance and the number of held payouts then.
    looked: Option<(Instant, (Amount, Amount, u32))>,
    held: Vec<Payout>,
}

impl Holding {
    /// Settles the held payouts whose keys are used, and releases those that `sender` can afford.
    pub async fn look(
        &mut self,
        journal: &Journal,
        (bridge, account): (&Bridge, AccountId),
        sender: Option<&Sender>,
    ) -> anyhow::Result<()> {
        let count = journal.count_open().await?[&PayoutState::Held.to_string()];
        if count == 0 {
            *self = Self::default();
            return Ok(());
        }
        let (outlook, fee) =
            (Outlook::read(&bridge.quay, account).await?, bridge.quay.network().fee);
        let mut allowance =
            sender.map_or(Amount::ZERO, |sender| outlook.allowance(sender.key.public_key(), fee));
        let now = (outlook.balance(), allowance, count);
        if self.looked.is_some_and(|(at, then)| then == now && at.elapsed() < LOOK_EVERY) {
            return Ok(());
        }
        let mut held = journal.in_state(PayoutState::Held, None, u32::MAX).await?;
        let keys = Vec::from_iter(held.iter().map(|payout| payout.key.clone()));
        let rows = KeyRows::read(bridge, account, &keys).await?;
        held.retain(|payout| rows.get(&payout.key).is_none());
        rows.settle(journal, bridge).await?;
        // The oldest go first, but one that is too large doesn't hold up the rest.
        let is_afforded = |payout: &mut Payout| {
            let fees = outlook.fees_of(&payout.order, bridge).map(|fees| fees.quay + fees.operator);
            let left = allowance
                .checked_sub(Amount::from_sat(payout.order.amount) + fees.unwrap_or_default());
            left.inspect(|left| allowance = *left).is_some()
        };
        let released = Vec::from_iter(held.extract_if(.., is_afforded).map(|payout| payout.key));
        if !released.is_empty() {
            journal.update(released, |record, _| record.release()).await?;
        }
        (self.looked, self.held) = (Some((Instant::now(), now)), held);
        Ok(())
    }

    /// Fails while any payout is held.
    pub fn check(&self) -> anyhow::Result<()> {
        let Some(oldest) = self.held.first() else { return Ok(()) };
        let units =
            self.held.iter().fold(0, |sum: u64, payout| sum.saturating_add(payout.order.amount));
        bail!(
            "{} for {} in all, such as the payout {:?}, since {}; add coins, wait for the limit, or \
             have the owners sign /v1/payouts/KEY/unsigned",
            self.held.len(),
            coins(Amount::from_sat(units)),
            oldest.key,
            oldest.reason.as_deref().unwrap_or("it lacks coins"),
        )
    }
}

/// A request for the account's owners to sign, which pays the payout with this `key` under that key.
pub(crate) async fn unsigned_request(
    journal: &Journal,
    bridge: &Bridge,
    account: AccountId,
    key: String,
) -> anyhow::Result<Request> {
    let record = journal.records(&[key]).await?.remove(0);
    let Payout { key, order, state, .. } = &record.payout;
    let is_open = matches!(state, PayoutState::Pending | PayoutState::Held | PayoutState::Stopped);
    ensure!(is_open, Invalid(format!("that payout is {state}, so there is nothing to approve")));
    ensure!(!record.is_given_up, Invalid("that payout's key is being closed".into()));
    ensure!(!record.is_unkeyed(), Invalid("a request with no key may yet pay that payout".into()));
    let (network, outlook) = (bridge.quay.network(), Outlook::read(&bridge.quay, account).await?);
    let action = order.action(network, outlook.fees_of(order, bridge)?.operator_max)?;
    let plain = bridge.propose(account, action, OWNERS_LIFETIME).await?;
    let (fee, action) =
        (plain.fee + key_fee(network.fee), plain.action.under(on_quay(account, key)));
    Ok(Request { fee, action, ..plain })
}
