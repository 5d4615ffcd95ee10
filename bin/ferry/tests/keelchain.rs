//! `ferry keelchain` under kill -9: every block that anyone was told of is still there.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use bitcoin::{Amount, BlockHash};
use keel_client::{Client, Controls, MiningPace, Reorg, RpcBlockId};
use keelchain::Purse;

struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

fn spawn(data: &Path) -> Process {
    let child = Command::new(env!("CARGO_BIN_EXE_ferry"))
        .args("keelchain --rpc 127.0.0.1:0 --control 127.0.0.1:0 --spacing on_demand".split(' '))
        .args(["--background-fill", "0.1", "--data"])
        .arg(data)
        .stdout(Stdio::piped())
        .spawn();
    Process(child.expect("ferry starts"))
}

fn start(data: &Path) -> (Process, Client, Controls) {
    let mut process = spawn(data);
    let mut lines = BufReader::new(process.0.stdout.take().expect("it is piped")).lines();
    let mut url = || {
        let line = lines.next().expect("the chain opens").expect("text");
        line.split_once(' ').expect("a name and an address").1.to_owned()
    };
    (process, Client::new(url()), Controls::new(url()))
}

#[tokio::test]
async fn every_announced_block_survives_kill_9() {
    let folder = tempfile::tempdir().unwrap();
    let output = Purse::new("test").output(Amount::ONE_BTC);
    let mut announced: Vec<RpcBlockId> = Vec::new();
    let mut orphaned: Vec<BlockHash> = Vec::new();
    let mut coins = Vec::new();
    for life in 0..24 {
        let (process, client, controls) = start(folder.path());
        let mut tip = client.tip().await.unwrap();
        assert!(announced.iter().all(|block| block.height <= tip.height));
        for block in &announced {
            assert_eq!(client.block(block.hash).await.unwrap().block_hash(), block.hash);
        }
        for hash in &orphaned {
            assert_eq!(client.header_info(*hash).await.unwrap().unwrap().confirmations, None);
        }
        assert!(client.coins(&coins, false).await.unwrap().iter().all(Option::is_some));

        coins.extend(controls.fund(std::slice::from_ref(&output)).await.unwrap());
        controls.mine(3).await.unwrap();
        let reorg = Reorg { depth: 2, remine: true, ..Reorg::default() };
        orphaned.extend(controls.reorg(&reorg).await.unwrap().disconnected);

        // The kill comes while blocks, and in every other life reorgs, are being written: as soon
        // as one is announced, or a few milliseconds later.
        controls.set_pace(MiningPace::Fixed(Duration::from_millis(1))).await.unwrap();
        tokio::spawn(async move { while life % 2 == 1 && controls.reorg(&reorg).await.is_ok() {} });
        for _ in 0..3 {
            tip = client.wait_for_tip(tip.hash, Duration::from_secs(60)).await.unwrap();
            announced.push(tip);
        }
        std::thread::sleep(Duration::from_millis(life % 3 * 2));
        drop(process);
    }
}

#[tokio::test]
async fn a_kill_during_the_first_start_leaves_a_folder_that_opens() {
    for after_ms in 0..20 {
        let folder = tempfile::tempdir().unwrap();
        let first = spawn(folder.path());
        std::thread::sleep(Duration::from_millis(after_ms * 2));
        drop(first);
        let (_process, client, _) = start(folder.path());
        assert_eq!(client.tip().await.unwrap().height, 0);
    }
}

#[test]
fn two_processes_cannot_share_a_folder() {
    let folder = tempfile::tempdir().unwrap();
    let _first = start(folder.path());
    assert!(!spawn(folder.path()).0.wait().unwrap().success());
}
