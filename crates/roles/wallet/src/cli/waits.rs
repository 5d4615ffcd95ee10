//! Telling a user how long a withdrawal will take, before it is sent.

use std::time::Duration;

use bitcoin::Amount;
use quay_state::bridge::{Demand, FORECAST_BLOCKS_MAX, Forecast};

use super::{Session, coins};
use crate::{Bridge, Warning};

/// A forecast is only advice, so a withdrawal doesn't wait long for one.
const FORECAST_PATIENCE: Duration = Duration::from_secs(3);

impl Bridge {
    /// How long these withdrawals would wait, on one node's word, if any node says.
    pub async fn forecast(&self, demand: Demand) -> Option<Forecast> {
        tokio::time::timeout(FORECAST_PATIENCE, self.quay.forecast(demand)).await.ok()?.ok()
    }
}

/// Such as "3000 coins in about 10 minutes, and the rest in about 150 minutes". `about` words a
/// number of blocks.
pub fn describe_wait(forecast: &Forecast, amount: Amount, about: impl Fn(u32) -> String) -> String {
    let last = match forecast.last_blocks {
        FORECAST_BLOCKS_MAX.. => "no foreseeable time".into(),
        blocks => about(blocks),
    };
    if forecast.first_amount >= amount {
        return format!("all of it in {last}");
    }
    let first = about(forecast.first_blocks);
    format!("{} in {first}, and the rest in {last}", coins(forecast.first_amount))
}

impl Session {
    pub(super) async fn forecast(&self, amount: Amount, has_deadline: bool) -> Option<Forecast> {
        let parts = self.bridge.settings().part_count(amount);
        self.bridge.forecast(Demand { amount, parts, has_deadline }).await
    }

    /// Prints what speaks against a withdrawal. Returns its forecast, unless the bridge has a trouble
    /// that no forecast allows for.
    pub(super) async fn warn_of_withdrawal(
        &mut self,
        amount: Amount,
        has_deadline: bool,
    ) -> anyhow::Result<Option<Forecast>> {
        let (warnings, has_coins, forecast) = tokio::join!(
            self.bridge.withdrawal_warnings(),
            self.bridge.have_operators_coins_for(amount),
            self.forecast(amount, has_deadline)
        );
        let mut warnings = warnings?;
        let is_sound = warnings.is_empty();
        warnings.extend((!has_coins?).then_some(Warning::TooFewCoins));
        self.warn(warnings);
        Ok(forecast.filter(|_| is_sound))
    }

    /// A sentence with a space before it, or nothing.
    pub(super) fn expectation(&self, forecast: Option<Forecast>, amount: Amount) -> String {
        let wait = |forecast| describe_wait(&forecast, amount, |blocks| self.pace.about(blocks));
        forecast.map(|forecast| format!(" Expect {}.", wait(forecast))).unwrap_or_default()
    }
}
