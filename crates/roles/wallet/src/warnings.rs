//! What a user should know before a crossing takes its money.

use std::{
    fmt,
    time::{Duration, Instant, SystemTime},
};

use quay_state::keys;
use serde::Serialize;

use crate::{Bridge, Error};

/// News of a block takes a moment to reach Quay, and two blocks can come together.
const LAG_BLOCKS_MAX: u32 = 2;
/// A payment on Quay needs no Keelchain, so a silent node must not hold one up.
const KEELCHAIN_PATIENCE: Duration = Duration::from_secs(3);
/// A Quay that is awake makes a block about every second, and a few absent leaders add a second each.
const HALTED_AFTER: Duration = Duration::from_secs(10);
/// How long to watch for a new block before trusting this machine's clock that the last one is old.
const SECOND_LOOK_AFTER: Duration = Duration::from_secs(3);

/// Why a crossing that is begun now will probably not end well.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "its `Display` describes each variant")]
pub enum Warning {
    QuayHalted,
    DeepReorg,
    QuayBehind,
    NobodySweeps,
    NobodyPays,
    TooFewCoins,
}

impl Warning {
    /// Whether no crossing can move at all.
    pub fn is_standstill(self) -> bool {
        matches!(self, Self::QuayHalted | Self::DeepReorg | Self::QuayBehind)
    }
}

impl fmt::Display for Warning {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::QuayHalted => {
                "Quay has halted, or the nodes that answer are cut off from it: they show no new block. \
                 Nothing on Quay moves until they do."
            }
            Self::DeepReorg => {
                "A reorg has undone a block that Quay took for final, and the bridge has stopped. Nothing \
                 is minted, paid or reclaimed. Payments on Quay, and refunds, still work."
            }
            Self::QuayBehind => {
                "Quay is not following Keelchain. Nothing is minted, paid or reclaimed until it does."
            }
            Self::NobodySweeps => {
                "The last deposits waited unswept or the operators are away, and none has been swept \
                 since. You may have to refund this."
            }
            Self::NobodyPays => {
                "The last withdrawals waited unpaid or the operators are away, and none has been paid \
                 since. You may have to reclaim this."
            }
            Self::TooFewCoins => {
                "Operators have too few coins to promise the 2 hours for all of this. It waits \
                 until they are repaid."
            }
        })
    }
}

impl Bridge {
    /// What speaks against a deposit just now.
    pub async fn deposit_warnings(&self) -> Result<Vec<Warning>, Error> {
        let delays = self.quay.read(&keys::delays(&())).await?.value.unwrap_or_default();
        self.warnings((!delays.are_deposits_moving()).then_some(Warning::NobodySweeps)).await
    }

    /// What speaks against a withdrawal just now.
    pub async fn withdrawal_warnings(&self) -> Result<Vec<Warning>, Error> {
        let delays = self.quay.read(&keys::delays(&())).await?.value.unwrap_or_default();
        let backlog = self.row(&keys::backlog(&()), "backlog").await?;
        self.warnings((!delays.are_withdrawals_moving(&backlog)).then_some(Warning::NobodyPays))
            .await
    }

    async fn warnings(&self, own: Option<Warning>) -> Result<Vec<Warning>, Error> {
        Ok(self.standstill().await?.into_iter().chain(own).collect())
    }

    /// Why no crossing can move just now, if none can.
    pub async fn standstill(&self) -> Result<Option<Warning>, Error> {
        if self.has_deep_reorg().await? {
            return Ok(Some(Warning::DeepReorg));
        }
        // A Quay that has stopped can't report that itself.
        let tip = tokio::time::timeout(KEELCHAIN_PATIENCE, self.keelchain.tip()).await;
        let tip = tip.ok().and_then(Result::ok).map_or(0, |tip| tip.height);
        let lag_blocks = tip.saturating_sub(self.seen_by_quay().await?.tip.height.0);
        if lag_blocks > LAG_BLOCKS_MAX {
            return Ok(Some(Warning::QuayBehind));
        }
        Ok(self.has_halted().await?.then_some(Warning::QuayHalted))
    }

    pub(crate) async fn has_deep_reorg(&self) -> Result<bool, Error> {
        Ok(self.quay.read(&keys::deep_reorg(&())).await?.value.is_some())
    }

    /// Whether the newest block that any node shows is old, and none follows it.
    pub(crate) async fn has_halted(&self) -> Result<bool, Error> {
        let head = self.quay.read(&keys::roster_id(&())).await?.evidence.head;
        let made = SystemTime::UNIX_EPOCH + Duration::from_millis(head.header.time_ms);
        if !made.elapsed().is_ok_and(|age| age > HALTED_AFTER.max(self.quay.network().rest_max())) {
            return Ok(false);
        }
        self.quay.wake();
        let began = Instant::now();
        while self.quay.refresh_if_up().await? <= head.header.height {
            if began.elapsed() > SECOND_LOOK_AFTER {
                return Ok(true);
            }
            tokio::time::sleep(SECOND_LOOK_AFTER / 10).await;
        }
        Ok(false)
    }
}
