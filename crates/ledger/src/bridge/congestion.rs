//! Asking signers for no more plans at once than they can sign in time.
//!
//! Signers that are short of CPU would otherwise be given a queue in which every plan lapses just
//! before its end, and is signed again. Deposits wait unplanned instead, which costs nothing. See
//! `journal/short-of-cpu.md`.

use super::Step;
use crate::State;

impl State {
    /// How many plans may be being signed at once.
    pub(super) fn signing_window(&self) -> usize {
        self.congestion.get(&()).map_or(self.settings().signing_plans_max, |most| *most) as usize
    }
}

impl Step<'_> {
    /// Notes the end of a plan's signing, which had until `until_ms`. The plan must still be counted.
    ///
    /// A slow plan takes one place off those in use and a prompt one adds one, so honest coordinators
    /// outweigh the cheats.
    pub(super) fn resize_signing_window(&mut self, until_ms: u64) {
        let (signing_ms, window) = (self.settings().signing_ms, self.signing_window());
        let is_prompt = until_ms.saturating_sub(self.slot.time_ms) > signing_ms / 2;
        let window = match is_prompt {
            true => window + 1,
            false => {
                window.min(self.plans_being_signed()).saturating_sub(1).max(self.cheats_max() + 2)
            }
        };
        if window < self.settings().signing_plans_max as usize {
            self.congestion.insert((), window as u32);
        } else if self.congestion.contains(&()) {
            self.congestion.remove(&());
        }
    }
}
