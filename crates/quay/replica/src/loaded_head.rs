//! Heads that come from rows, and not from executing a block.

use std::sync::Arc;

use quay_proof::CertifiedHeader;
use quay_state::{Digest, Genesis, Network, State, bridge::RULES_VERSION};

use crate::{Executed, Head, StoreError};

impl Head {
    /// The head of `network` before its first block.
    pub fn of_genesis(genesis: &Genesis, network: &Network) -> Result<Self, StoreError> {
        let executed = Executed::loaded(network.genesis_block().header, genesis.state()?, None)
            .converted(genesis.earlier_version().is_some());
        Ok(Self { executed: Arc::new(executed), certificate: None })
    }

    /// The head with `state` after the block `head`. The caller checks both. If today's rules begin with
    /// the next block, `state` was converted from the one that `head` names.
    pub fn saved(head: CertifiedHeader, state: State) -> Self {
        let is_converted = state.rules_began.get(&RULES_VERSION) > Some(&head.header.height);
        let executed = Executed::loaded(head.header, state, None).converted(is_converted);
        Self { executed: Arc::new(executed), certificate: Some(head.certificate) }
    }

    /// The Merkle root of the state that it holds. After a conversion that is not its header's.
    pub fn own_root(&self) -> Digest {
        self.executed.tree().root()
    }
}
