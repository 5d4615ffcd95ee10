//! Writes that fail, flipped bits and truncated files.

use std::path::{Path, PathBuf};

use harness::bridge::{OPERATOR, WATCHER};
use harness::cluster::{DATA_FOLDER, Disk, NodeId};

use crate::machines::rig::{A_SEQUENCER, Rig, THE_RELAY, play, until};

async fn until_it_ends_saying(rig: &Rig, node: NodeId, words: &str) {
    let cluster = rig.cluster();
    let has_said =
        async || (!cluster.is_running(node) && cluster.log(node).contains(words)).then_some(());
    until(words, has_said).await;
}

async fn fail_every_write(rig: &Rig) {
    for node in [rig.guard, THE_RELAY, A_SEQUENCER] {
        rig.cluster().set_writable(node, false).unwrap();
    }
    let old_lots = rig.lots().await;
    rig.assert_all_report(rig.guard, "disk_failed").await;
    rig.restart(THE_RELAY).await;
    rig.assert_all_report(THE_RELAY, "disk_failed").await;
    until_it_ends_saying(rig, A_SEQUENCER, "Free or mend the disk").await;
    rig.cluster().set_writable(A_SEQUENCER, true).unwrap();
    rig.restart(A_SEQUENCER).await;

    // More claims than there were lots when the disk failed, so some are on lots made since.
    until("new lots", async || (rig.lots().await > old_lots + 2).then_some(())).await;
    rig.pass_blocks(8).await;
    rig.assert_challenges_more_than(old_lots).await;
    for node in [rig.guard, THE_RELAY] {
        rig.cluster().set_writable(node, true).unwrap();
        rig.until_alarm(node, "disk_failed", false).await;
    }
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

fn flip_a_bit_in_each_page(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.iter_mut().skip(60).step_by(4_096).skip(1).for_each(|byte| *byte ^= 4);
    bytes
}

fn flip_bits_all_over(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.iter_mut().step_by(64).for_each(|byte| *byte ^= 4);
    bytes
}

fn truncate(bytes: Vec<u8>) -> Vec<u8> {
    bytes[..bytes.len().min(10_000) / 2].to_vec()
}

fn spoil(files: impl IntoIterator<Item = PathBuf>, damage: fn(Vec<u8>) -> Vec<u8>) {
    for file in files {
        std::fs::write(&file, damage(std::fs::read(&file).unwrap())).unwrap();
    }
}

async fn damage_every_file(rig: &Rig) {
    let cluster = rig.cluster();
    let data = |node| cluster.folder_of(node).join(DATA_FOLDER);
    for damage in [flip_a_bit_in_each_page, truncate] {
        for node in [THE_RELAY, A_SEQUENCER, rig.guard] {
            cluster.kill(&[node]);
            let repairs = || cluster.log(node).matches("the file is damaged").count();
            let (before, stores) = (repairs(), files(&data(node)).into_iter());
            spoil(stores.filter(|file| file.extension().is_some_and(|it| it == "redb")), damage);
            rig.restart(node).await;
            until("word of the damage", async || (repairs() > before).then_some(())).await;
        }
    }

    // The engine's files hold votes, so it is for a person to say that they may go.
    let engine = data(A_SEQUENCER).join("engine.v1");
    cluster.kill(&[A_SEQUENCER]);
    spoil(files(&engine), flip_bits_all_over);
    cluster.start(&[A_SEQUENCER], Disk::Kept).unwrap();
    let remedy = format!("{} is damaged: move that folder away", engine.display());
    until_it_ends_saying(rig, A_SEQUENCER, &remedy).await;
    assert!(rig.diagnosis(A_SEQUENCER).await.contains(&remedy));
    std::fs::remove_dir_all(engine).unwrap();
    rig.restart(A_SEQUENCER).await;
    rig.assert_challenges_more_than(0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_watcher_that_can_write_nothing_says_so_and_challenges_claims_on_new_lots() {
    play(WATCHER, None, fail_every_write).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn an_operator_that_can_write_nothing_says_so_and_challenges_claims_on_new_lots() {
    play(OPERATOR, None, fail_every_write).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_watcher_with_damaged_files_repairs_them_and_challenges() {
    play(WATCHER, None, damage_every_file).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn an_operator_with_damaged_files_repairs_them_and_challenges() {
    play(OPERATOR, None, damage_every_file).await;
}
