//! The scripts on an Escape's way, with the leaves by which a bridge that has lost its seal gets out.
//! See `journal/recovery-leaves.md`.

use std::sync::Arc;

use bitcoin::Amount;
use params::{Params, quorum};
use serde::{Deserialize, Serialize};

use super::SealedOutput;
use crate::{Condition, Leaf, Roster, RosterId, Sealer};

/// Which scripts an Escape's stake output, connector and escape output have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EscapeKind {
    /// Only the seal spends them, and a lot has one Escape. Release bb0feab3 made these.
    SealOnly,
    /// Each has a recovery leaf too, and a lot has spare Escapes.
    #[default]
    Recoverable,
}

impl EscapeKind {
    /// Every kind that may be on Keelchain.
    pub const ALL: [Self; 2] = [Self::SealOnly, Self::Recoverable];

    /// The kind of a tree of Quay's, and so of its lots. The size of its stake outputs shows
    /// whether they pay for spares.
    pub fn of(params: &Params, stake_size: Amount) -> Self {
        if stake_size == params.escape_stake() { Self::SealOnly } else { Self::Recoverable }
    }
}

/// All that an escape output's script follows from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EscapeScript {
    /// The roster that it was made under.
    pub roster: RosterId,
    /// Whether it has a recovery leaf.
    pub kind: EscapeKind,
}

/// The scripts of one kind, which all of a roster's lots share.
#[derive(Debug)]
pub struct EscapePaths {
    /// The roots, branches and stake outputs of Quay's trees.
    pub stake_output: SealedOutput,
    /// The output that holds an escaped lot.
    pub escape_output: SealedOutput,
    /// The connector's leaf for the seal.
    pub(super) sealed_leaf: Arc<Leaf>,
    /// The connector's recovery leaf.
    pub(super) recovery_leaf: Option<Arc<Leaf>>,
}

impl EscapePaths {
    /// A recovery leaf takes so many `sequencers`. One that moves a lot's coins also takes every
    /// operator: one side of a fork can make lots whose Vetoes no honest operator holds, so only its
    /// refusal to sign guards those. A stake output's takes over two thirds, since it may be under
    /// an older roster. An escape output's waits, so that Quay has time to pay users from it.
    pub(crate) fn new(
        kind: EscapeKind,
        (roster, sequencers): (&Roster, usize),
        params: &Params,
        sealer: &Sealer,
    ) -> Self {
        let wait = Condition::Older(params.escape_blocks);
        let leaf = |wait: Option<Condition>, operators| {
            let signers = [
                Condition::Threshold(sequencers, roster.sequencers.clone()),
                Condition::Threshold(operators, roster.operator_keys()),
            ];
            let conditions = wait.into_iter().chain(signers).collect();
            (kind == EscapeKind::Recoverable).then(|| Leaf::new(conditions, None))
        };
        let operators = roster.operators.len();
        let recovery_leaf = leaf(Some(wait.clone()), operators);
        Self {
            stake_output: SealedOutput::new("quay-seed", sealer, leaf(None, quorum(operators))),
            escape_output: SealedOutput::new("harbour", sealer, recovery_leaf.clone()),
            sealed_leaf: Leaf::new(vec![wait], Some(sealer)),
            recovery_leaf,
        }
    }
}
