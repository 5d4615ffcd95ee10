//! Asking Keelchain once whether a Payout's funding is confirmed.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use quay_state::{State, bridge::Approval};
use tokio::sync::OnceCell;

use crate::{Refusal, checks};

/// The Payouts whose funding this node has seen confirmed, or is asking about. A seal never
/// expires, so a check when the Payout is approved is as good as one when the seal is asked for.
#[derive(Default)]
pub struct Funding(Mutex<BTreeMap<Approval, Arc<OnceCell<()>>>>);

impl Funding {
    /// Succeeds if `approval` has no funding, or if that is confirmed or has been.
    pub(crate) async fn check(
        &self,
        keelchain: &keel_client::Client,
        state: &State,
        approval: Approval,
    ) -> Result<(), Refusal> {
        let coins = checks::funding(state, approval);
        if coins.is_empty() {
            return Ok(());
        }
        let look = async || {
            let outpoints: Vec<_> = coins.iter().map(|coin| coin.outpoint).collect();
            let found = keelchain.coins(&outpoints, false).await.map_err(|_| Refusal::Behind)?;
            coins.iter().zip(found).try_for_each(|(coin, found)| match found {
                Some(found) if found.output.value == coin.value => Ok(()),
                _ => Err(Refusal::FundingUnconfirmed(coin.outpoint)),
            })
        };
        self.entry(state, approval).get_or_try_init(look).await.copied()
    }

    fn entry(&self, state: &State, approval: Approval) -> Arc<OnceCell<()>> {
        let mut seen = self.0.lock();
        // A late batch has an offer from every operator, so a pass for each new one would be quadratic.
        if !seen.contains_key(&approval) && seen.len() >= 2 * state.attempts.len() {
            seen.retain(|earlier, _| !checks::funding(state, *earlier).is_empty());
        }
        seen.entry(approval).or_default().clone()
    }
}
