//! The secrets of a bridge's members, and the public keys that follow from them.

use graph::{OperatorId, Roster};
use node::Secret;

use super::Blueprint;
use crate::quay::Committee;

/// Every secret that a genesis depends on.
pub(super) struct Members {
    pub committee: Committee,
    pub operators: Vec<Secret>,
    /// Shared by all operators, where any one of them may veto.
    pub veto: Option<Secret>,
}

impl Members {
    pub fn generate(blueprint: &Blueprint) -> Self {
        Self {
            committee: Committee::generate(blueprint.sequencers),
            operators: (0..blueprint.operators).map(|_| Secret::generate()).collect(),
            veto: (blueprint.settings.params.veto_operators == 1).then(Secret::generate),
        }
    }

    pub fn numbered_operators(&self) -> impl Iterator<Item = (OperatorId, &Secret)> {
        (0..).map(OperatorId).zip(&self.operators)
    }

    pub fn roster(&self) -> Roster {
        let key = |secret| cosigner::keypair(secret).x_only_public_key().0;
        Roster {
            operators: self.numbered_operators().map(|(id, secret)| (id, key(secret))).collect(),
            sequencers: self.committee.0.iter().map(key).collect(),
            veto_key: self.veto.as_ref().map(key),
        }
    }
}
