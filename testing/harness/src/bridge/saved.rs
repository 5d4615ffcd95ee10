//! Starting a bridge again from its nodes' disks, in a later process.

use std::path::{Path, PathBuf};

use quay_state::bridge::{Change, KeelBlockId};
use serde::{Deserialize, Serialize};

use super::{
    Blueprint, Bridge, KEELCHAIN, KEELCHAIN_NODE, LENDER, OPERATOR, PUBLIC_FILE, SEQUENCER,
    START_TIMEOUT, WATCHER, Wallets, controls_of,
};
use crate::cluster::{Disk, SavedCluster};
use crate::quay::RELAY;

/// What a bridge knows that is not in its folder or its blueprint.
#[derive(Serialize, Deserialize)]
pub struct SavedBridge {
    cluster: SavedCluster,
    founded_on: KeelBlockId,
    #[serde(default)]
    first_change: Option<Change>,
}

impl Bridge {
    /// What [`SavedBridge::reopen`] needs.
    pub fn saved(&self) -> SavedBridge {
        SavedBridge {
            cluster: self.cluster.saved(),
            founded_on: self.founded_on,
            first_change: self.first_change.clone(),
        }
    }
}

impl SavedBridge {
    /// Starts Keelchain again, and leaves the other nodes as [`Bridge::found`] does.
    pub async fn reopen(
        &self,
        program: PathBuf,
        folder: &Path,
        blueprint: Blueprint,
    ) -> anyhow::Result<Bridge> {
        let roles = [KEELCHAIN, SEQUENCER, OPERATOR, WATCHER, LENDER, RELAY];
        let cluster = self.cluster.reopen(program, folder, &roles)?;
        cluster.start(&[KEELCHAIN_NODE], Disk::Kept)?;
        cluster.wait_ready(&[KEELCHAIN_NODE], START_TIMEOUT).await?;
        Ok(Bridge {
            public: serde_json::from_slice(&std::fs::read(folder.join(PUBLIC_FILE))?)?,
            wallets: Wallets::new(blueprint.wallets, blueprint.locked),
            founded_on: self.founded_on,
            first_change: self.first_change.clone(),
            keelchain: keel_client::Client::new(cluster.url(KEELCHAIN_NODE)),
            controls: controls_of(&cluster, KEELCHAIN_NODE)?,
            cluster,
            blueprint,
        })
    }
}
