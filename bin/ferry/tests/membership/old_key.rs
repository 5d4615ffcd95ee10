//! What the owner of a key that has given up its seat is told.

use std::sync::Arc;

use harness::bridge::{Blueprint, Bridge};
use harness::cluster::Cluster;
use tx_graph::OperatorId;

use super::crew::{Crew, FERRY};

#[tokio::test(flavor = "multi_thread")]
async fn no_bond_is_asked_for_a_key_that_has_rotated() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::new(FERRY, folder.path()).unwrap();
    let (bridge, _) = Bridge::found(cluster, Blueprint::new(4, 2, 0, 1_000), &[]).await.unwrap();
    bridge.start_nodes().await.unwrap();
    bridge.start_mining().await.unwrap();
    let crew = Crew::new(Arc::new(bridge)).unwrap();
    crew.rotate(1, 2).await.unwrap();
    let has_rotated = |it: &quay_state::State| it.sitting_operators().all(|id| id != OperatorId(1));
    crew.until("the key has rotated", has_rotated).await.unwrap();
    let refusal = format!("{:#}", crew.operator(1, "bond").await.unwrap_err());
    assert!(refusal.contains("this key takes no bond"), "{refusal}");
}
