//! Sequencers that ask, as fast as the links allow, for what is dear to answer.

use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use commonware_codec::Encode;
use consensus::{Channel, Seat, Taps};
use harness::cluster::Disk;
use harness::quay::{Load, TestbedPlan};
use quay_state::{MAX_BLOCK_BYTES, QuayHeight, Subtrie, codec};
use sequencer::Tuning;
use tokio::task::JoinSet;

use crate::quay::setup::{LOAD, Quay, plan};
use crate::quay::slow_to_read::{blocks_gained, production, take_over};

async fn repeat(taps: Taps, channel: Channel, victim: Seat, message: Bytes) {
    loop {
        (0..4).for_each(|_| taps.outbox(channel).send(victim, message.clone()));
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

/// The block is the cheat's own, and was never proposed. It asks with 42 bytes.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn asking_for_a_full_block_again_and_again_neither_halts_nor_grows_a_sequencer() {
    let quay = Quay::start(production(4)).await;
    let (taps, victims) = (take_over(&quay, quay.all()[0]).await, [1, 2].map(Seat));
    let peak_bytes = || quay.cluster.usage(quay.all()[1]).peak_rss_bytes;
    let (before, mut block) = (peak_bytes(), quay.quay.network.genesis_block());
    block.body.facts = Some(vec![0; MAX_BLOCK_BYTES - 2048].into());
    block.header.body = block.body.digest();
    let block = sequencer::blocks::encode(&block);
    // The number of the question, and the tags of a request and of a block's digest.
    let question = Bytes::from([&[0; 10][..], &block.id.digest].concat());
    let mut floods = JoinSet::new();
    for victim in victims {
        let (taps, block) = (taps.clone(), block.encode());
        floods.spawn(repeat(taps.clone(), Channel::BlockRepair, victim, question.clone()));
        floods.spawn(async move {
            loop {
                taps.outbox(Channel::Blocks).send(victim, block.clone());
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        });
    }
    let (gained, grown) = (blocks_gained(&quay, quay.all()[3], 3).await, peak_bytes() - before);
    println!("blocks in each 10 s: {gained:?}; a victim grew by {} MiB", grown >> 20);
    assert!(gained.iter().all(|blocks| *blocks > 0), "blocks in each 10 s: {gained:?}");
    assert!(grown < 256 << 20, "it grew by {} MiB", grown >> 20);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn questions_about_snapshots_dont_keep_a_sequencer_with_no_disk_from_getting_one() {
    let tuning = Tuning { history_blocks: 256, ..Tuning::default() };
    let quay =
        Quay::start(TestbedPlan { sequencers: 10, wallets: 400_000, tuning, ..plan() }).await;
    let _traffic = quay.load(Load { transfers_a_second: 100.0, ..LOAD }).unwrap();
    let (cheats, lost) = (&quay.all()[..3], quay.all()[9]);
    quay.cluster.kill(&[lost]);
    let mut taps = Vec::new();
    for &cheat in cheats {
        taps.push(take_over(&quay, cheat).await);
    }
    quay.next_block(|block| block.header.height > QuayHeight(600)).await.unwrap();
    let mut floods = JoinSet::new();
    // The cheats are flooded too, which stands for their not answering.
    for (seat, &node) in (0..).zip(&quay.all()[..9]) {
        let offer = quay.client(&[node]).unwrap().snapshot(QuayHeight::GENESIS).await.unwrap();
        // `Message::Question(0, Question::Piece { .. })`.
        let question =
            codec::encode(&(0u8, 0u64, 1u8, offer.evidence().height, Subtrie::default()));
        for taps in &taps {
            let question = question.clone().into();
            floods.spawn(repeat(taps.clone(), Channel::Snapshots, Seat(seat), question));
        }
    }
    tokio::time::sleep(Duration::from_secs(3)).await;
    let began = std::time::Instant::now();
    let back = quay.restart(&[lost], Disk::Empty).await;
    println!("{back:?} after {:?}", began.elapsed());
    back.unwrap();
}

/// The processor time of each thread of the process that runs in `folder`, by the thread's name.
fn ticks_by_thread(folder: &Path) -> Vec<(String, u64)> {
    let read = |path: PathBuf| std::fs::read_to_string(path).unwrap_or_default();
    let mut processes = std::fs::read_dir("/proc").unwrap().flatten().map(|it| it.path());
    let named = format!("{}/", folder.display());
    let process = processes.find(|it| read(it.join("cmdline")).contains(&named)).unwrap();
    let ticks = |thread: PathBuf| {
        let stat = read(thread.join("stat"));
        let times = stat.rsplit(')').next().unwrap().split_whitespace().skip(11).take(2);
        (read(thread.join("comm")), times.map(|it| it.parse::<u64>().unwrap()).sum())
    };
    std::fs::read_dir(process.join("task")).unwrap().flatten().map(|it| ticks(it.path())).collect()
}

/// Nothing reads these messages, so all their cost is the links'.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_peers_flood_is_decrypted_away_from_the_thread_that_votes_and_grows_a_node_little() {
    let quay = Quay::start(production(4)).await;
    let (taps, victim) = (take_over(&quay, quay.all()[0]).await, quay.all()[1]);
    let before = quay.cluster.usage(victim).peak_rss_bytes;
    let junk = Bytes::from(vec![0; MAX_BLOCK_BYTES]);
    let mut floods = JoinSet::new();
    for channel in [Channel::Requests, Channel::Votes] {
        floods.spawn(repeat(taps.clone(), channel, Seat(1), junk.clone()));
    }
    let gained = blocks_gained(&quay, quay.all()[3], 2).await;
    let grown = quay.cluster.usage(victim).peak_rss_bytes - before;
    let threads = ticks_by_thread(&quay.cluster.folder_of(victim));
    let (links, others): (Vec<_>, Vec<_>) = threads.iter().partition(|it| it.0.trim() == "links");
    let [links, others] = [links, others].map(|it| it.iter().map(|it| it.1).sum::<u64>());
    println!("links: {links} ticks; all else: {others}; it grew by {} MiB", grown >> 20);
    assert!(gained.iter().all(|blocks| *blocks > 0), "blocks in each 10 s: {gained:?}");
    assert!(grown < 256 << 20, "{victim} grew by {} MiB", grown >> 20);
    assert!(others < links / 2, "{victim}'s links took {links} ticks, and all else {others}");
}
