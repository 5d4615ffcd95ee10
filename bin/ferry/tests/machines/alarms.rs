//! Duties that a node can't do for want of something else, which it would otherwise retry in silence.

use harness::bridge::{Blueprint, Bridge, KEELCHAIN_NODE, OPERATOR, SEQUENCER, WATCHER};
use harness::cluster::{CONFIG_FILE, Cluster, Disk, NodeId};
use tokio::process::Command;

use crate::machines::rig::{FERRY, Rig, play, until};

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_lose_both_ledgers_raise_alarms_until_those_are_back() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::new(FERRY, folder.path()).unwrap();
    let (bridge, _) = Bridge::found(cluster, Blueprint::new(4, 2, 1, 500), &[]).await.unwrap();
    bridge.start_nodes().await.unwrap();
    let cluster = &bridge.cluster;
    let survivors = [SEQUENCER, OPERATOR, WATCHER].map(|role| NodeId { role, index: 0 });
    let lost = Vec::from_iter(cluster.nodes().into_iter().filter(|id| !survivors.contains(id)));
    assert!(lost.contains(&KEELCHAIN_NODE));
    cluster.kill(&lost);
    let until_alarms = async |node, names: &[&str]| {
        let look = async || {
            let alarms = cluster.health(node).await.ok()?.alarms;
            alarms.keys().eq(names).then_some(())
        };
        until(&format!("{names:?} on {node}"), look).await;
    };
    for node in &survivors[..2] {
        until_alarms(*node, &["keelchain_lost", "quay_stalled"]).await;
    }
    cluster.kill(&survivors[1..2]);
    let mut doctor = Command::new(FERRY);
    doctor.arg("doctor").arg("--config").arg(cluster.folder_of(survivors[0]).join(CONFIG_FILE));
    let said = String::from_utf8(doctor.output().await.unwrap().stdout).unwrap();
    assert!(
        said.contains("no peer is up to compare it with"),
        "its own clock is no peer's: {said}"
    );
    cluster.kill(&survivors[..1]);
    until_alarms(survivors[2], &["keelchain_lost", "mirror_stale"]).await;

    cluster.start(&[&lost, &survivors[..2]].concat(), Disk::Kept).unwrap();
    until_alarms(survivors[2], &[]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_challenge_that_is_overdue_raises_an_alarm_until_it_is_mined() {
    let trial = async |rig: &Rig| {
        let (cluster, params) = (rig.cluster(), &rig.bridge.blueprint.settings.params);
        cluster.pause(&[rig.guard]).unwrap();
        rig.start_false_claims().await;
        rig.pass_blocks(u32::from(params.release_blocks) + 8).await;
        cluster.resume(&[rig.guard]).unwrap();
        let was_raised =
            async || cluster.log(rig.guard).contains("claim_unchallenged").then_some(());
        until("the alarm", was_raised).await;
        rig.until_alarm(rig.guard, "claim_unchallenged", false).await;
    };
    play(WATCHER, None, trial).await;
}
