//! The chain of rosters. Each follows from the last by one [`Change`], which anyone who knows the
//! founders can check, so nobody needs Quay's word for an operator's key.

use std::sync::Arc;

use bitcoin::XOnlyPublicKey;
use tx_graph::{OperatorId, RosterId};

use crate::bridge::{BridgeRefusal, Change, RosterVersion};

/// The rosters that a wallet or a signer has worked out for itself, from the founders on.
#[derive(Debug, Clone)]
pub struct RosterChain(Vec<Arc<RosterVersion>>);

impl RosterChain {
    /// Starts from founders that are known from the genesis.
    pub fn new(founders: Arc<RosterVersion>) -> Self {
        Self(vec![founders])
    }

    /// The version with this id, if the chain has got that far.
    pub fn get(&self, id: RosterId) -> Option<&Arc<RosterVersion>> {
        self.0.get(id.0 as usize)
    }

    /// The newest version.
    pub fn latest(&self) -> &RosterVersion {
        self.0.last().expect("a roster chain starts with the founders")
    }

    /// The id that the next version will have.
    pub fn next_id(&self) -> RosterId {
        RosterId(self.0.len() as u32)
    }

    /// Adds the version that `change` makes, if it is duly signed.
    pub fn extend(&mut self, change: Change) -> Result<(), BridgeRefusal> {
        self.0.push(Arc::new(self.latest().amend(change)?));
        Ok(())
    }

    /// Every change since the founders, in order: enough to rebuild this chain.
    pub fn changes(&self) -> impl Iterator<Item = &Change> {
        self.0.iter().filter_map(|roster_version| roster_version.change())
    }

    /// Whether `key` has ever been an operator's.
    pub fn has_seated(&self, key: &XOnlyPublicKey) -> bool {
        self.0.iter().any(|version| version.roster().operators.values().any(|seated| seated == key))
    }

    /// Whether `operator` had given up its seat, by its own signature, when `roster` began.
    pub fn has_resigned(&self, operator: OperatorId, roster: RosterId) -> bool {
        self.changes().take(roster.0 as usize).any(|change| {
            matches!(change, Change::Left { operator: who, .. }
                | Change::Rotated { operator: who, .. } if *who == operator)
        })
    }
}
