//! The secrets of a bridge's members, and the public keys that follow from them.

use std::sync::Arc;

use node_runtime::Secret;
use params::Params;
use quay_state::bridge::{FoundersKeys, RosterVersion};
use signing::frost::{Formation, Group};
use tx_graph::{OperatorId, Roster};

use super::Blueprint;
use crate::quay::Committee;

/// Every secret that a genesis depends on.
pub(super) struct Members {
    pub committee: Committee,
    pub operators: Vec<Secret>,
    pub lenders: Vec<Secret>,
    /// Shared by all operators, where any one of them may veto.
    pub veto: Option<Secret>,
    /// Made ahead, so that the first roster has it. A lone sequencer can't have one.
    pub seal_group: Option<Arc<Group>>,
}

impl Members {
    pub fn generate(blueprint: &Blueprint) -> Self {
        let committee = Committee::generate(blueprint.sequencers);
        let keypairs: Vec<_> = committee.0.iter().map(cosigner::keypair).collect();
        let make = || Formation::run_alone(&keypairs, params::quorum(keypairs.len())).ok();
        Self {
            committee,
            seal_group: blueprint.settings.frost_rescue.then(make).flatten().map(Arc::new),
            operators: (0..blueprint.operators).map(|_| Secret::generate()).collect(),
            lenders: (0..blueprint.lenders).map(|_| Secret::generate()).collect(),
            veto: (blueprint.settings.params.veto_operators == 1).then(Secret::generate),
        }
    }

    pub fn numbered_operators(&self) -> impl Iterator<Item = (OperatorId, &Secret)> {
        (0..).map(OperatorId).zip(&self.operators)
    }

    /// The deposit keys, made ahead so that the bridge has them from its first block.
    pub fn deposit_keys(&self, params: &Params) -> Option<FoundersKeys> {
        let secrets = self.committee.0.iter().chain(&self.operators).map(cosigner::keypair);
        let founders = RosterVersion::new(self.roster(), params.clone());
        FoundersKeys::make(&founders, &Vec::from_iter(secrets))
    }

    pub fn roster(&self) -> Roster {
        let key = |secret| cosigner::keypair(secret).x_only_public_key().0;
        Roster {
            operators: self.numbered_operators().map(|(id, secret)| (id, key(secret))).collect(),
            sequencers: self.committee.0.iter().map(key).collect(),
            veto_key: self.veto.as_ref().map(key),
            seal_key: self.seal_group.as_deref().map(Group::key),
        }
    }
}
