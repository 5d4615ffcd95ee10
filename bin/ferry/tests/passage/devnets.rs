//! The devnets that releases 0.2.0 and 0.3.0 kept, and then halted as docs/operating/upgrading.md says.

use std::{fs, path::Path, process::Command};

use serde_json::Value;
use tempfile::TempDir;

use super::refusals::files_in;
use crate::ceremony::party::Party;

/// A party whose folder `devnet` is the one that `release` kept, at a loopback address of this process's own.
fn unpack(release: &str) -> (Party, TempDir) {
    let folder = tempfile::tempdir().unwrap();
    let (devnet, stored) = (folder.path().join("devnet"), Path::new(env!("CARGO_MANIFEST_DIR")));
    fs::create_dir(&devnet).unwrap();
    let archive = stored.join(format!("../../stored/{release}-devnet.tar.xz"));
    assert!(
        Command::new("tar")
            .arg("-xf")
            .arg(archive)
            .current_dir(&devnet)
            .status()
            .unwrap()
            .success()
    );

    let kept: Value =
        serde_json::from_slice(&fs::read(devnet.join("devnet.json")).unwrap()).unwrap();
    let old =
        kept["bridge"]["cluster"]["first_unused"].as_str().unwrap().split(':').next().unwrap();
    let [_, _, high, low] = std::process::id().to_be_bytes();
    let new = format!("127.{}.{low}.254", high.max(1));
    let nodes = fs::read_dir(&devnet).unwrap().map(|node| node.unwrap().path());
    for folder in nodes.filter(|node| node.is_dir()).chain([devnet.clone()]) {
        for (file, bytes) in files_in(&folder) {
            if let Ok(text) = String::from_utf8(bytes) {
                fs::write(file, text.replace(old, &new)).unwrap();
            }
        }
        // Unpacking made copies of the folders that were originals.
        if folder.join("data/engine.v1/original").exists() {
            sequencer::mark_as_original(&folder.join("data")).unwrap();
        }
    }
    (Party { name: release.into(), folder: folder.path().into() }, folder)
}

async fn goes_on(release: &str) {
    let (owner, _folder) = unpack(release);
    let report = owner.run("devnet upgrade --dir devnet").await;
    assert!(!report.contains("missed blocks"), "{report}");
    owner.run("devnet upgrade --dir devnet").await;
    owner.write(
        "use",
        "set -e; ferry wallet balance --json >balance.json
         ferry wallet withdraw 1 --yes; ferry wallet deposit 1 --yes; ferry wallet statement",
    );
    let mut devnet = tokio::process::Command::new(crate::ceremony::party::FERRY);
    devnet.args([
        "devnet",
        "--dir",
        "devnet",
        "--web",
        "127.0.0.1:0",
        "--keep",
        "--exec",
        "sh use",
    ]);
    let used = devnet.current_dir(&owner.folder).kill_on_drop(true).output();
    let used = tokio::time::timeout(crate::ceremony::party::PATIENCE, used).await.unwrap().unwrap();
    assert!(used.status.success(), "{used:?}");
    let on_quay = |file| serde_json::from_str::<Value>(&owner.read(file)).unwrap()["quay"].take();
    assert!(on_quay("balance.json").is_u64());
    assert_eq!(on_quay("balance.json"), on_quay("devnet/balance.json"));
}

#[tokio::test]
async fn a_devnet_that_was_kept_under_rules_3_goes_on() {
    goes_on("b1c5baa3").await;
}

#[tokio::test]
async fn a_devnet_that_was_kept_under_rules_4_goes_on() {
    goes_on("2212981f").await;
}

#[tokio::test]
async fn a_devnet_that_has_saved_no_final_state_is_told_to_halt_first() {
    let (owner, _folder) = unpack("2212981f");
    let nodes = fs::read_dir(owner.folder.join("devnet")).unwrap().map(|node| node.unwrap().path());
    for folder in nodes.flat_map(|node| [node.join("data"), node.join("data/replica")]) {
        for name in ["checkpoint.v2.redb", "checkpoint-copy.v2.redb"] {
            let _most_have_none = fs::remove_file(folder.join(name));
        }
    }
    let refusal = owner.fail("devnet upgrade --dir devnet").await;
    assert!(refusal.contains("the vote has not halted this devnet"), "{refusal}");
}
