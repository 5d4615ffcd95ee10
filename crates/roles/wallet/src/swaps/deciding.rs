//! What each side of a swap does next, given what both ledgers show. No I/O.

use bitcoin::Txid;
use quay_state::{Lock, LockState, Secret};
use serde::{Deserialize, Serialize};
use tx_graph::Coin;

use super::{
    swap::{Side, Swap},
    terms::{CLAIM_BLOCKS, COMEBACK_BLOCKS, UNLOCK_BLOCKS},
};

/// Quay keeps a lock's row for 30 days after it has ended, so it has it until this long after the refund's
/// height, even if Keelchain runs at half its pace.
const ROW_KEPT_BLOCKS: u32 = 14 * 144;

/// How far a swap has got, for either side. The last five are endings.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// Quay holds the lock, and Keelchain has no funding in a block.
    Locked,
    /// The funding is mined, and is not deep enough yet, or not claimed.
    Funded,
    /// The secret is out.
    Claiming,
    /// It is off, and this side's coins are on their way back.
    Unwinding,
    /// This side has the other's coins.
    Swapped,
    /// The claimer's lock has returned.
    Returned,
    /// The funder has taken its coins back.
    Refunded,
    /// The funder's coins never left.
    Cancelled,
    /// The other side has both. This side was away for too long, or a reorg was deeper than it chose.
    Lost,
}

impl Stage {
    /// Whether nothing is left to do, short of a reorg deeper than the swap's confirmations.
    pub fn has_ended(self) -> bool {
        !matches!(self, Self::Locked | Self::Funded | Self::Claiming | Self::Unwinding)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum LockSight {
    /// Quay doesn't answer.
    Unknown,
    Live,
    Unlocked,
    Returned,
    /// It has no row: it ended over 30 days ago, or the node's state is from before it was made.
    Forgotten,
}

impl LockSight {
    pub fn of(row: Option<&Lock>) -> Self {
        match row.map(|lock| lock.state) {
            None => Self::Forgotten,
            Some(LockState::Open | LockState::Overdue { .. }) => Self::Live,
            Some(LockState::Unlocked { .. }) => Self::Unlocked,
            Some(LockState::Returned { .. }) => Self::Returned,
        }
    }

    fn is_gone(self) -> bool {
        matches!(self, Self::Returned | Self::Forgotten)
    }
}

/// A transaction that Keelchain has. One in the mempool has no depth.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Seen {
    pub txid: Txid,
    pub depth: u32,
}

/// What has become of the swap's coin.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Funding {
    None,
    /// Another transaction spends it.
    Displaced(Seen),
    /// `spend` is of the swap's `output`, and has the secret unless it is the refund.
    Made {
        by: Seen,
        output: Coin,
        spend: Option<(Seen, Option<Secret>)>,
    },
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Sight {
    pub tip: u32,
    pub lock: LockSight,
    pub funding: Funding,
}

/// What must be in Keelchain's mempool, at the going rate.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Send {
    Funding,
    /// A spend of the swap's coin back to its owner.
    Cancellation,
    Claim(Coin),
    Refund(Coin),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Decision {
    pub stage: Stage,
    /// Whether it needs no more looks, since its ending is buried.
    pub is_final: bool,
    pub send: Option<Send>,
    pub unlocks: bool,
}

impl Decision {
    fn wait(stage: Stage) -> Self {
        Self { stage, is_final: false, send: None, unlocks: false }
    }

    fn send(stage: Stage, send: Send) -> Self {
        Self { send: Some(send), ..Self::wait(stage) }
    }

    fn end(stage: Stage) -> Self {
        Self { is_final: true, ..Self::wait(stage) }
    }
}

impl Swap {
    /// Takes in a secret that Keelchain shows. A reorg or an eviction can't make it secret again.
    pub fn learn(&mut self, funding: Funding) {
        if let Funding::Made { spend: Some((_, Some(shown))), .. } = funding {
            match &mut self.side {
                Side::Claimer { has_shown, .. } => *has_shown = true,
                Side::Funder { secret, .. } => *secret = Some(shown),
            }
        }
    }

    pub fn decide(&self, mut sight: Sight, burial_blocks: u32) -> Decision {
        if sight.lock == LockSight::Forgotten
            && sight.tip < self.refund_height.saturating_add(ROW_KEPT_BLOCKS)
        {
            sight.lock = LockSight::Unknown;
        }
        let burial_blocks = burial_blocks.max(self.confirmations);
        match self.side {
            Side::Claimer { has_shown, .. } => self.as_claimer(sight, has_shown, burial_blocks),
            Side::Funder { has_agreed, secret } => {
                let decision = self.as_funder(sight, (has_agreed, secret.is_some()), burial_blocks);
                let unlocks =
                    secret.is_some() && matches!(sight.lock, LockSight::Live | LockSight::Unknown);
                Decision { unlocks: unlocks && decision.stage != Stage::Refunded, ..decision }
            }
        }
    }

    /// Whether a funding that has this depth at `tip` may be claimed once it is deep enough. Only
    /// Keelchain decides that, so a claimer needs no memory of whether it has shown its secret.
    fn has_time(&self, tip: u32, depth: u32) -> bool {
        let deep_at = tip.saturating_sub(depth).saturating_add(self.confirmations);
        tip.max(deep_at.saturating_add(COMEBACK_BLOCKS)).saturating_add(CLAIM_BLOCKS)
            <= self.refund_height
    }

    fn as_claimer(&self, sight: Sight, has_shown: bool, burial_blocks: u32) -> Decision {
        let Sight { tip, lock, funding } = sight;
        let is_out = has_shown || lock == LockSight::Unlocked;
        match funding {
            Funding::Made { spend: Some((claim, Some(_))), .. }
                if claim.depth >= self.confirmations =>
            {
                // The funder may be away, and the lock is its by now.
                let unlocks = lock == LockSight::Live;
                let is_final =
                    claim.depth >= burial_blocks && lock != LockSight::Unknown && !unlocks;
                Decision { stage: Stage::Swapped, is_final, send: None, unlocks }
            }
            Funding::Made { spend: Some((Seen { depth: 1.., .. }, Some(_))), .. } => {
                Decision::wait(Stage::Claiming)
            }
            _ if lock.is_gone() => Decision::end(Stage::Returned),
            Funding::Made { by, output, spend: None | Some((Seen { depth: 0, .. }, _)) }
                if is_out || by.depth >= self.confirmations && self.has_time(tip, by.depth) =>
            {
                Decision::send(Stage::Claiming, Send::Claim(output))
            }
            _ if lock == LockSight::Unlocked
                && tip > self.refund_height.saturating_add(UNLOCK_BLOCKS) =>
            {
                Decision::end(Stage::Lost)
            }
            Funding::None | Funding::Made { by: Seen { depth: 0, .. }, .. }
                if self.has_time(tip, 0) =>
            {
                Decision::wait(Stage::Locked)
            }
            Funding::Made { by, .. } if self.has_time(tip, by.depth) => {
                Decision::wait(Stage::Funded)
            }
            _ => Decision::wait(Stage::Unwinding),
        }
    }

    fn as_funder(
        &self,
        sight: Sight,
        (has_agreed, has_secret): (bool, bool),
        burial_blocks: u32,
    ) -> Decision {
        let Sight { tip, lock, funding } = sight;
        let is_paid = lock == LockSight::Unlocked;
        match funding {
            // A funding that was mined after the lock had returned would be a gift, so one that is
            // late must never be mined.
            Funding::None | Funding::Made { by: Seen { depth: 0, .. }, .. } => {
                let is_on = !lock.is_gone() && self.has_time(tip, 0);
                match has_agreed && (is_paid || is_on) {
                    true => Decision::send(Stage::Locked, Send::Funding),
                    false => Decision::send(Stage::Unwinding, Send::Cancellation),
                }
            }
            Funding::Displaced(by) if by.depth >= burial_blocks => Decision::end(Stage::Cancelled),
            Funding::Displaced(Seen { depth: 0, .. }) => {
                Decision::send(Stage::Unwinding, Send::Cancellation)
            }
            Funding::Displaced(_) => Decision::wait(Stage::Unwinding),
            Funding::Made { spend: Some((refund, None)), .. } if refund.depth >= burial_blocks => {
                Decision::end(Stage::Refunded)
            }
            Funding::Made { by, .. } if is_paid => {
                let stage =
                    if by.depth >= self.confirmations { Stage::Swapped } else { Stage::Claiming };
                Decision { is_final: by.depth >= burial_blocks, ..Decision::wait(stage) }
            }
            Funding::Made { spend: Some((claim, Some(_))), .. }
                if claim.depth >= burial_blocks && lock.is_gone() =>
            {
                Decision::end(if lock == LockSight::Returned {
                    Stage::Lost
                } else {
                    Stage::Swapped
                })
            }
            Funding::Made { .. } if has_secret && !lock.is_gone() => {
                Decision::wait(Stage::Claiming)
            }
            Funding::Made { output, spend: None | Some((Seen { depth: 0, .. }, _)), .. }
                if tip >= self.refund_height =>
            {
                Decision::send(Stage::Unwinding, Send::Refund(output))
            }
            Funding::Made { by, .. } if self.has_time(tip, by.depth) => {
                Decision::wait(Stage::Funded)
            }
            Funding::Made { .. } => Decision::wait(Stage::Unwinding),
        }
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::{
        Amount, OutPoint, TapNodeHash,
        hashes::{Hash, sha256},
    };
    use quay_state::RequestId;

    use super::*;

    fn swap(side: Side) -> Swap {
        let key = "79be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798";
        Swap {
            lock: RequestId([1; 32]),
            amount: Amount::ONE_BTC,
            refund_height: 1_000,
            confirmations: 4,
            coin: OutPoint::null(),
            salt: 0,
            claim: TapNodeHash::all_zeros(),
            claimers_marker: Default::default(),
            refund_key: key.parse().unwrap(),
            side,
        }
    }

    /// A change to the decisions must be made in `clients/typescript/src/swaps/deciding.ts` too.
    #[test]
    fn each_side_decides_as_the_typescript_client_does() {
        use LockSight::{Forgotten, Live, Returned, Unknown, Unlocked};
        const CASES: &str =
            include_str!("../../../../../clients/typescript/test/swap-decisions.json");
        #[derive(Deserialize)]
        struct Cases {
            tips: Vec<u32>,
            depths: Vec<u32>,
            sha256: sha256::Hash,
        }
        let Cases { tips, depths, sha256 } = serde_json::from_str(CASES).unwrap();
        let secrets = [None, Some(Secret([2; 32]))];
        let sides = [false, true].into_iter().flat_map(|flag| {
            let [one, other] = secrets.map(|secret| Side::Funder { has_agreed: flag, secret });
            [Side::Claimer { has_shown: flag }, one, other]
        });
        let seen = depths.iter().map(|depth| Seen { txid: Txid::all_zeros(), depth: *depth });
        let spends = seen.clone().flat_map(|by| secrets.map(|secret| Some((by, secret))));
        let output = Coin { outpoint: OutPoint::null(), value: Amount::ONE_BTC };
        let mut fundings = vec![Funding::None];
        for by in seen {
            let spends = [None].into_iter().chain(spends.clone());
            fundings.push(Funding::Displaced(by));
            fundings.extend(spends.map(|spend| Funding::Made { by, output, spend }));
        }
        let locks = [Unknown, Live, Unlocked, Returned, Forgotten];
        let mut decisions = String::new();
        for swap in sides.map(swap) {
            for (tip, lock) in tips.iter().flat_map(|tip| locks.map(|lock| (*tip, lock))) {
                for &funding in &fundings {
                    let Decision { stage, is_final, send, unlocks } =
                        swap.decide(Sight { tip, lock, funding }, 6);
                    let send = match send {
                        None => "null",
                        Some(Send::Funding) => "funding",
                        Some(Send::Cancellation) => "cancellation",
                        Some(Send::Claim(_)) => "claim",
                        Some(Send::Refund(_)) => "refund",
                    };
                    decisions +=
                        &format!("{} {is_final} {send} {unlocks}\n", serde_json::json!(stage));
                }
            }
        }
        assert_eq!(sha256::Hash::hash(decisions.as_bytes()), sha256);
    }

    #[test]
    fn a_node_that_is_too_far_behind_to_have_the_lock_ends_no_swap() {
        let secret = Some(Secret([2; 32]));
        let output = Coin { outpoint: OutPoint::null(), value: Amount::ONE_BTC };
        let deep = Seen { txid: Txid::all_zeros(), depth: 6 };
        let sight = |tip, spend| Sight {
            tip,
            lock: LockSight::of(None),
            funding: Funding::Made { by: deep, output, spend },
        };
        let funder = swap(Side::Funder { has_agreed: true, secret });
        let claimer = swap(Side::Claimer { has_shown: true });
        // The second is in a halt that has outlasted both timeouts.
        for tip in [950, 1_000 + 2 * UNLOCK_BLOCKS] {
            let claimed = funder.decide(sight(tip, Some((deep, secret))), 6);
            assert_eq!(claimed, Decision { unlocks: true, ..Decision::wait(Stage::Claiming) });
            let dropped = claimer.decide(sight(tip, None), 6);
            assert_eq!(dropped, Decision::send(Stage::Claiming, Send::Claim(output)));
        }
        let month_later = sight(950 + 30 * 144, Some((deep, secret)));
        assert_eq!(funder.decide(month_later, 6), Decision::end(Stage::Swapped));
    }
}
