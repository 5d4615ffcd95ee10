//! Holding what Quay says of Keelchain against the operator's own view.
//!
//! Executing a block shows that it follows from its facts, but not that they are true. Only buried
//! facts move money, and those can be checked on any branch that Quay may have been looking at.

use std::collections::VecDeque;

use bitcoin::{OutPoint, Txid};
use ledger::{
    State,
    bridge::{Alarm, BlockId, Facts, Spend, View},
};

/// A week of ten-minute blocks, in which the operator's Keelchain node may be away.
const UNCHECKED_MAX: usize = 1_024;

/// Why an operator no longer trusts Quay with its coins.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it and its fields")]
pub enum Breach {
    #[error("Quay took {outpoint} as spent by {by}, which Keelchain doesn't show")]
    FalseFact { outpoint: OutPoint, by: Txid },
    #[error("Quay has gone {UNCHECKED_MAX} Keelchain blocks beyond what this operator can check")]
    Unchecked,
    #[error("{0} carries a seal that this operator's copy of Quay never approved")]
    RogueSeal(Txid),
    #[error(transparent)]
    Recorded(Alarm),
}

/// The buried facts that the view has yet to bear out, and the last state before them.
pub struct Scrutiny {
    checked: State,
    unchecked: VecDeque<(BlockId, Vec<Spend>)>,
    breach: Option<Breach>,
}

impl Scrutiny {
    /// Starts from a state that is taken on trust, as a snapshot is.
    pub fn new(state: State) -> Self {
        Self { checked: state, unchecked: VecDeque::new(), breach: None }
    }

    /// Takes the facts of Quay's next block.
    pub fn hear(&mut self, facts: Facts) {
        let Facts { buried, mut spends, .. } = facts;
        spends.retain(|spend| spend.by.height <= buried.height);
        if self.unchecked.len() >= UNCHECKED_MAX {
            self.breach.get_or_insert(Breach::Unchecked);
        } else if !spends.is_empty() {
            self.unchecked.push_back((buried, spends));
        }
    }

    /// Checks what the view can. If nothing is left in doubt, `state` becomes the checked one, so
    /// all the facts that led to it must have been heard.
    pub fn check(&mut self, view: &View, state: &State) {
        while self.breach.is_none()
            && let Some((buried, spends)) = self.unchecked.front()
            && (view.holds(*buried) || buried.height < view.first())
        {
            let mut visible = spends.iter().filter(|spend| spend.by.height >= view.first());
            self.breach = visible.find_map(|Spend { by, outpoints }| {
                let outpoint = *outpoints.iter().find(|it| view.spender(it) != Some(*by))?;
                Some(Breach::FalseFact { outpoint, by: by.txid })
            });
            self.unchecked.pop_front();
        }
        if self.breach.is_none() && self.unchecked.is_empty() {
            self.checked = state.clone();
        }
    }

    /// The newest state that rests on no fact in doubt.
    pub fn checked(&self) -> &State {
        &self.checked
    }

    /// The lie that it found, if any. It is never forgiven.
    pub fn breach(&self) -> Option<&Breach> {
        self.breach.as_ref()
    }
}
