//! Steps of the wall clock, made by libfaketime, which is told to leave the monotonic clock alone.

use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use harness::bridge::{KEELCHAIN, OPERATOR, SEQUENCER, WATCHER};
use harness::cluster::NodeId;

use crate::machines::rig::{A_SEQUENCER, Rig, play};

const STALL_MAX: Duration = Duration::from_secs(3);
const HOUR_S: i32 = 3_600;

pub fn libfaketime() -> PathBuf {
    let arch = std::env::consts::ARCH;
    let folders = [&format!("/usr/lib/{arch}-linux-gnu"), "/usr/lib64", "/usr/lib"];
    let mut files =
        folders.into_iter().map(|it| PathBuf::from(it).join("faketime/libfaketimeMT.so.1"));
    files.find(|file| file.exists()).expect("scripts/setup installs libfaketime")
}

/// Sets the clocks, and watches Quay until well after the step has been noticed.
async fn set_clocks(rig: &Rig, nodes: &[NodeId], ahead_s: i32) {
    let cluster = rig.cluster();
    for node in nodes {
        let [draft, file] = ["clock.new", "clock"].map(|it| cluster.folder_of(*node).join(it));
        std::fs::write(&draft, format!("{ahead_s:+}")).unwrap();
        std::fs::rename(draft, file).unwrap();
    }
    let noticed = async {
        rig.until_alarm(A_SEQUENCER, "clock_wrong", ahead_s != 0).await;
        tokio::time::sleep(STALL_MAX + Duration::from_millis(500)).await;
    };
    let watch = async {
        let (mut last, mut since) = (None, Instant::now());
        loop {
            let height = cluster.health(A_SEQUENCER).await.unwrap().details["height"].as_u64();
            if std::mem::replace(&mut last, height) != height {
                since = Instant::now();
            }
            assert!(since.elapsed() < STALL_MAX, "Quay stalled with clocks at {ahead_s:+} s");
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        () = noticed => {}
        () = watch => {}
    }
    let public = &rig.bridge.public;
    let quay = quay_client::Client::new(public.network.clone(), &public.quay_urls).unwrap();
    let made =
        SystemTime::UNIX_EPOCH + Duration::from_millis(quay.head().await.unwrap().value.time_ms);
    assert!(made.elapsed().is_ok_and(|age| age.as_secs() < 60), "block time has been dragged");
}

async fn step_an_hour_each_way(rig: &Rig) {
    let all = Vec::from_iter(rig.cluster().nodes().into_iter().filter(|id| id.role != KEELCHAIN));
    let half = &rig.cluster().nodes_of(SEQUENCER)[2..];
    for (nodes, ahead_s) in [(&all[..], HOUR_S), (half, -HOUR_S)] {
        set_clocks(rig, nodes, ahead_s).await;
        rig.assert_all_report(A_SEQUENCER, "clock_wrong").await;
        set_clocks(rig, nodes, 0).await;
    }
    set_clocks(rig, &all, -HOUR_S).await;
    rig.assert_challenges_more_than(0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn steps_of_an_hour_stall_neither_quay_nor_a_watcher() {
    play(WATCHER, Some(libfaketime()), step_an_hour_each_way).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn steps_of_an_hour_stall_neither_quay_nor_an_operator() {
    play(OPERATOR, Some(libfaketime()), step_an_hour_each_way).await;
}
