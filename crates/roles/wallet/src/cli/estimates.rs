//! How long a crossing has left. Blocks come at random, so the time since the last one tells nothing,
//! and an estimate falls only when a block is mined.

use std::{fmt::Display, time::Duration};

use serde::Serialize;
use serde_json::json;

use super::Report;
use crate::{DepositProgress, Warning, WithdrawalProgress};

pub(super) const REAL_BLOCK: Duration = Duration::from_secs(600);

/// How the bridge is doing.
#[derive(Clone, Copy, Default)]
pub(super) struct BridgePace {
    pub(super) burial_blocks: u32,
    /// Unknown on a devnet that has yet to mine two blocks.
    pub(super) block: Option<Duration>,
    pub(super) are_deposits_moving: bool,
    pub(super) are_withdrawals_moving: bool,
    /// Why nothing moves at all, if nothing does.
    pub(super) standstill: Option<Warning>,
}

/// A stage of a crossing.
pub(super) trait Progress: Display + Serialize {
    /// Blocks until the coins arrive. None if they have, or if nothing says when they will.
    fn blocks_left(&self, pace: &BridgePace) -> Option<u32>;

    /// Whether it waits for blocks, and for Quay to see them.
    fn is_under_way(&self) -> bool;
}

impl Progress for DepositProgress {
    fn blocks_left(&self, pace: &BridgePace) -> Option<u32> {
        match *self {
            Self::Unconfirmed if pace.are_deposits_moving => Some(pace.burial_blocks + 1),
            Self::Signing { .. } if pace.are_deposits_moving => Some(pace.burial_blocks),
            Self::Swept { depth, .. } => pace.burial_blocks.checked_sub(depth).filter(|it| *it > 0),
            _ => None,
        }
    }

    fn is_under_way(&self) -> bool {
        matches!(
            self,
            Self::Unconfirmed
                | Self::FeeTooLow
                | Self::Signing { .. }
                | Self::Swept { .. }
                | Self::Diverted { .. }
        )
    }
}

impl Progress for WithdrawalProgress {
    fn blocks_left(&self, pace: &BridgePace) -> Option<u32> {
        match self {
            Self::Waiting { .. } if pace.are_withdrawals_moving => Some(1),
            Self::Sent { fee_too_low: false, .. } => Some(1),
            _ => None,
        }
    }

    fn is_under_way(&self) -> bool {
        matches!(self, Self::Waiting { .. } | Self::Sent { .. } | Self::Reclaiming { .. })
    }
}

impl BridgePace {
    /// Such as "about 70 minutes".
    pub(super) fn about(&self, blocks: u32) -> String {
        let (count, noun) = match self.block.map(|it| (it * blocks).as_secs_f64()) {
            None => (f64::from(blocks), "block"),
            Some(seconds) if seconds < 120.0 => (seconds.round().max(1.0), "second"),
            Some(seconds) => ((seconds / 60.0).round(), "minute"),
        };
        format!("about {count} {noun}{}", if count > 1.0 { "s" } else { "" })
    }

    fn blocks_left(&self, progress: &impl Progress) -> Option<u32> {
        progress.blocks_left(self).filter(|_| self.standstill.is_none())
    }

    /// Such as " in about 70 minutes", or nothing if there is no telling.
    pub(super) fn within(&self, progress: &impl Progress) -> String {
        self.blocks_left(progress).map_or_else(String::new, |it| format!(" in {}", self.about(it)))
    }

    pub(super) fn report(&self, progress: &impl Progress) -> Report {
        let mut report = Report { text: progress.to_string(), json: json!(progress) };
        if self.standstill.is_some() && progress.is_under_way() {
            report.text += "; no telling when, since the bridge stands still";
        }
        if let Some(blocks) = self.blocks_left(progress) {
            report.text += &format!("; {} left", self.about(blocks));
            report.json["blocks_left"] = blocks.into();
            report.json["seconds_left"] = json!(self.block.map(|it| (it * blocks).as_secs()));
        }
        report
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deposit_counts_down_in_minutes_unless_nobody_sweeps() {
        let stalled =
            BridgePace { burial_blocks: 6, block: Some(REAL_BLOCK), ..BridgePace::default() };
        let moving = BridgePace { are_deposits_moving: true, ..stalled };
        let swept = |depth| DepositProgress::Swept { depth, burial_blocks: 6 };
        assert_eq!(moving.within(&DepositProgress::Unconfirmed), " in about 70 minutes");
        assert!(moving.report(&swept(4)).text.ends_with("; about 20 minutes left"));
        assert_eq!(moving.report(&swept(4)).json["seconds_left"], 1_200);
        assert_eq!(moving.within(&swept(6)), "");
        assert_eq!(stalled.within(&DepositProgress::Unconfirmed), "");
        assert_eq!(moving.within(&DepositProgress::FeeTooLow), "");
        let stopped = BridgePace { standstill: Some(Warning::DeepReorg), ..moving };
        assert!(stopped.report(&swept(4)).json["blocks_left"].is_null());
    }
}
