//! A second process with the key of a sequencer that took its seat by a replacement.

use std::sync::Arc;

use harness::bridge::{Blueprint, Bridge, SEQUENCER};
use harness::cluster::{CONFIG_FILE, Cluster, NodeId};
use replica::Replica;

use super::crew::{Crew, FERRY};
use crate::old_seal::seat_a_newcomer;
use crate::operating::site::{run, until};

#[tokio::test(flavor = "multi_thread")]
async fn a_newcomers_twin_is_refused_though_its_state_is_from_before_the_seat() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::new(FERRY, folder.path()).unwrap();
    let (bridge, _) = Bridge::found(cluster, Blueprint::new(4, 2, 0, 1_000), &[]).await.unwrap();
    bridge.start_nodes().await.unwrap();
    bridge.start_mining().await.unwrap();
    let crew = Crew::new(Arc::new(bridge)).unwrap();
    seat_a_newcomer(&crew, 1).await;

    let cluster = &crew.bridge.cluster;
    let file = cluster.folder_of(NodeId { role: SEQUENCER, index: 1 }).join(CONFIG_FILE);
    let genesis = follower::read_genesis(&sequencer::Config::load(&file).unwrap().genesis_file);
    let data = folder.path().join("twin");
    let replica = Replica::open(&data.join("replica"), genesis.unwrap(), Default::default());
    let survey = async || crew.quay.survey_handovers().await.since(0).to_vec();
    replica.unwrap().learn(&until(survey, |it| !it.is_empty()).await).unwrap();

    let mut twin = tokio::process::Command::new(FERRY);
    twin.args([SEQUENCER, "--config"]).arg(&file).env("FERRY_SEQUENCER_DATA_DIR", &data);
    for setting in ["FERRY_SEQUENCER_API_LISTEN", "FERRY_SEQUENCER_PEER_LISTEN"] {
        twin.env(setting, cluster.new_address().unwrap().to_string());
    }
    let (is_success, said) = run(&mut twin).await;
    assert!(!is_success && said.contains("another process is running with this key"), "{said}");
}
