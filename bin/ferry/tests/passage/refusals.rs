//! Converting a folder when something is amiss. Each leaves the old files as they were.

use std::{collections::BTreeMap, fs, path::Path, path::PathBuf};

use converter::FinalState;

use super::town::{Town, start_line, with_a_final_state};

pub fn files_in(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    paths.filter(|it| it.is_file()).map(|it| (it.clone(), fs::read(it).unwrap())).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_on_an_unconverted_folder_says_what_to_run() {
    for town in ["bb0feab3", "b1c5baa3", "2212981f"].map(Town::stored_by) {
        for name in ["s0", "o0", "relay", "lender"] {
            let party = town.party(name);
            let refusal = party.fail(&start_line(name)).await;
            assert!(refusal.contains("run `ferryd upgrade --config FILE`"), "{refusal}");
        }
        assert!(town.upgrade("o2", "").await.unwrap_err().contains("no node answers"));
        town.remove_flush("o0");
        let findings = town.party("o0").output("doctor --config operator.toml", &[]).await;
        assert!(findings.contains("an earlier release's copy of Quay"), "{findings}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn that_refusal_names_both_versions_and_touches_no_file() {
    let town = Town::stored_by("2212981f");
    let (party, data) = (town.party("o0"), town.party("o0").folder.join("data"));
    let before = files_in(&data);
    town.remove_flush("o0");
    let refusal = party.fail(&start_line("o0")).await;
    assert!(refusal.contains("of version 2, and this release has version 3"), "{refusal}");
    let after = files_in(&data);
    let is_same = before.iter().all(|(path, bytes)| after.get(path) == Some(bytes));
    assert!(is_same, "the refusal has rewritten its files");
}

/// A service's unit moves `data_dir`, so its configuration alone names a folder that it never used.
#[tokio::test(flavor = "multi_thread")]
async fn a_folder_that_the_node_never_used_is_not_called_ready() {
    let town = Town::unpack();
    for name in ["s0", "o0"] {
        let data = town.party(name).folder.join("data");
        fs::rename(&data, data.with_extension("elsewhere")).unwrap();
        let refusal = town.upgrade(name, "").await.unwrap_err();
        assert!(refusal.contains("holds no copy of Quay"), "{refusal}");
    }
    assert!(town.upgrade("watcher", "").await.unwrap().contains("needs no converting"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_false_state_and_a_running_node_are_refused() {
    let (town, file) = with_a_final_state().await;
    let (data, forged) = (town.party("o0").folder.join("data"), file.with_extension("forged"));
    let before = files_in(&data);
    let forgeries: [(fn(&mut FinalState), _); 4] = [
        (|it| drop(it.entries.remove(3)), "don't have the root"),
        (|it| it.entries.push(it.entries[3].clone()), "don't have the root"),
        (|it| it.head.header.height.0 -= 1, "not certified"),
        (|it| _ = it.head.certificate.signatures.pop(), "not certified"),
    ];
    for (forge, reason) in forgeries {
        let mut state = FinalState::read(&file).unwrap().unwrap();
        forge(&mut state);
        fs::write(&forged, state.to_file()).unwrap();
        let refusal = town.upgrade("o0", &format!("--from {}", forged.display())).await;
        assert!(refusal.as_ref().is_err_and(|it| it.contains(reason)), "{refusal:?}");
    }
    assert!(files_in(&data) == before);

    let _open = store::Store::open(&data.join("blocks.v1.redb")).unwrap();
    let refusal = town.upgrade("o0", &format!("--from {}", file.display())).await.unwrap_err();
    assert!(refusal.contains("its node is running"), "{refusal}");
    assert!(files_in(&data).keys().eq(before.keys()));
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_folder_that_is_converted_while_quay_cant_have_gone_on_passes_for_the_original() {
    let (town, file) = with_a_final_state().await;
    town.upgrade("s2", &format!("--from {}", file.display())).await.unwrap();
    let _latecomer = town.replay_the_halt_at(&["s3"]);
    town.upgrade("s0", "").await.unwrap();
    let is_marked = |name| town.party(name).folder.join("data/engine.v1/original").exists();
    assert_eq!(["s1", "s2", "s0"].map(is_marked), [true, false, false]);
}

/// The genesis stands for any state before the last: the sequencers' engines hold later blocks.
#[tokio::test(flavor = "multi_thread")]
async fn sequencers_that_all_start_from_too_early_a_state_drop_no_block() {
    let town = Town::unpack();
    let (names, mut nodes) = (["s0", "s2", "s1"], vec![town.start("keelchain")]);
    let replica = |name| town.party(name).folder.join("data/replica");
    let old_nodes = town.replay_the_halt();
    for name in names {
        town.upgrade(name, "").await.unwrap();
    }
    old_nodes.cancel();
    for name in names {
        fs::rename(replica(name), replica(name).with_extension("whole")).unwrap();
        nodes.push(town.start(name));
    }
    for name in names {
        let waits = || town.party(name).read("log").contains("under the earlier release's rules");
        let health = town.until(name, "/health", |it| waits() && it["height"].is_u64()).await;
        assert!(health["height"] == 0 && health["ready"] == false, "{health}");
    }
    for (name, mut node) in names.into_iter().zip(nodes.split_off(1)) {
        node.kill().await.unwrap();
        fs::remove_dir_all(replica(name)).unwrap();
        fs::rename(replica(name).with_extension("whole"), replica(name)).unwrap();
        nodes.push(town.start(name));
    }
    // No operator runs to witness their restart.
    for name in names {
        town.until(name, "/health", |it| it["alarms"]["history_lost"].is_string()).await;
        town.party(name).write("data/accept-history", "");
    }
    let last = town.stored["answers"]["/v1/head"]["header"]["height"].as_u64();
    town.until("s0", "/health", |it| it["height"].as_u64() > last).await;
}
