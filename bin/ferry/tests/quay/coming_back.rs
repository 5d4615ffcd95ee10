//! "A node that comes back with an old or empty disk catches up before it votes or answers."

use std::time::Duration;

use harness::bridge::{OPERATOR, SEQUENCER};
use harness::cluster::{Disk, NodeId};
use harness::quay::{Load, RELAY, TestbedPlan, add_relay};
use quay_state::Amount;
use sequencer::Tuning;
use tokio::time::{sleep, timeout};

use crate::quay::backups::{block_1, small_bridge};
use crate::quay::setup::{LOAD, Quay, plan};

fn small(history_blocks: u64) -> TestbedPlan {
    let tuning = Tuning { history_blocks, ..Tuning::default() };
    TestbedPlan { sequencers: 4, wallets: 100, turn_ms: 100, tuning, ..plan() }
}

async fn pass_blocks(quay: &Quay, blocks: u64) {
    let client = quay.client(quay.all()).unwrap();
    let goal = client.refresh().await.unwrap().0 + blocks;
    while client.head().await.unwrap().value.height.0 < goal {
        sleep(Duration::from_millis(100)).await;
    }
}

// A follower that needs a snapshot, while some of the nodes that it lists are down.

/// Two relays fall behind all the blocks that the sequencers keep. Each lists `sequencers` of those,
/// and as many nodes that are down as `down` gives it. Returns which are ready a minute later.
async fn catch_up(sequencers: usize, down: [usize; 2]) -> [bool; 2] {
    let quay = Quay::start(small(32)).await;
    let _traffic = quay.load(Load { transfers_a_second: 50.0, ..LOAD }).unwrap();
    let relays = [0, 1].map(|index| NodeId { role: RELAY, index });
    for (relay, down) in relays.into_iter().zip(down) {
        let up = quay.all()[..sequencers].iter().map(|&id| quay.cluster.url(id));
        let down = (0..down).map(|_| format!("http://{}", quay.cluster.new_address().unwrap()));
        add_relay(&quay.cluster, relay, up.chain(down).collect(), None).unwrap();
    }
    quay.restart(&relays, Disk::Kept).await.unwrap();
    // Long enough for them to have flushed some blocks.
    sleep(Duration::from_secs(12)).await;
    quay.cluster.kill(&relays);
    pass_blocks(&quay, 330).await;
    // A sequencer that copies a snapshot drops all older blocks, which saves filling 256 MiB.
    for &id in quay.all() {
        quay.restart(&[id], Disk::Empty).await.unwrap();
    }
    quay.cluster.start(&relays, Disk::Kept).unwrap();
    let _some_may_be = quay.cluster.wait_ready(&relays, Duration::from_secs(60)).await;
    let mut are_ready = [false; 2];
    for relay in relays {
        let health = quay.cluster.health(relay).await.unwrap();
        println!("{relay}: {health:?}");
        are_ready[relay.index] = health.ready;
    }
    are_ready
}

/// The guide sets `upstream` to the network file's list: the sequencers, and then the operators.
/// The first relay is the control.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_relay_gets_a_snapshot_from_healthy_sequencers_while_operators_are_down() {
    assert_eq!(catch_up(4, [1, 2]).await, [true; 2]);
}

/// `config/relay.toml` lists two nodes, and says that "one honest node is enough to follow Quay".
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_relay_gets_a_snapshot_from_one_honest_node_of_two() {
    assert_eq!(catch_up(1, [0, 1]).await, [true; 2]);
}

// A relay on an old backup, whose first answer is from a sequencer with an old state.

/// Backs a relay up, leaves sequencer 0 behind, and confirms a payment. Returns the stopped relay and
/// the payer's balance. A cheat could give sequencer 0's answers without being cut off.
async fn back_up_and_pay(quay: &Quay) -> (NodeId, Amount) {
    let relay = quay.quay.add_relay(&quay.cluster, quay.all()).unwrap();
    quay.restart(&[relay], Disk::Kept).await.unwrap();
    quay.cluster.links().unwrap().cut(&quay.all()[..1], quay.all(), false);
    // Long enough for the relay to have flushed all that sequencer 0 has.
    sleep(Duration::from_secs(12)).await;
    quay.cluster.copy_disk(relay).unwrap();
    let client = quay.client(&[relay]).unwrap();
    let paid = client.submit(quay.transfer(1, Amount::ONE_BTC)).await.unwrap();
    assert!(paid.value.is_accepted());
    let balance = client.account(&quay.wallets.ids()[1]).await.unwrap().value.balance;
    quay.cluster.kill(&[relay]);
    (relay, balance)
}

/// The payer's balance as the relay first gives it, if it gives any within 20 s.
async fn first_answer(quay: &Quay, relay: NodeId) -> Option<Amount> {
    quay.cluster.start(&[relay], Disk::Old).unwrap();
    quay.cluster.wait_ready(&[relay], Duration::from_secs(20)).await.ok()?;
    println!("{:?}", quay.cluster.health(relay).await.unwrap());
    let client = quay.client(&[relay]).unwrap();
    client.refresh().await.unwrap();
    Some(client.account(&quay.wallets.ids()[1]).await.unwrap().value.balance)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_relay_on_an_old_backup_shows_no_old_balance_while_the_others_are_down() {
    let quay = Quay::start(TestbedPlan { with_links: true, ..small(2048) }).await;
    let (relay, balance) = back_up_and_pay(&quay).await;
    assert_eq!(first_answer(&quay, relay).await, Some(balance), "the control");
    quay.cluster.kill(&quay.all()[1..]);
    let shown = first_answer(&quay, relay).await;
    assert!(shown.is_none_or(|it| it == balance), "it shows {shown:?}, and the truth is {balance}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_while_quay_runs_and_the_others_are_half_a_second_away() {
    let quay = Quay::start(TestbedPlan { with_links: true, ..small(2048) }).await;
    let (relay, balance) = back_up_and_pay(&quay).await;
    // Only the relay's links are slowed, each by 250 ms one way, and it has a direct one to 0.
    let far = NodeId { role: RELAY, index: 1 };
    let mut upstream = quay.cluster.routed_urls(far, quay.all()).unwrap();
    upstream[0] = quay.cluster.url(quay.all()[0]);
    add_relay(&quay.cluster, far, upstream, None).unwrap();
    let data = |id| quay.cluster.folder_of(id).join(harness::cluster::DATA_FOLDER);
    quay.cluster.pause(quay.all()).unwrap();
    quay.cluster.start(&[relay], Disk::Old).unwrap();
    quay.cluster.kill(&[relay]);
    quay.cluster.resume(quay.all()).unwrap();
    _ = std::fs::remove_dir_all(data(far));
    std::fs::rename(data(relay), data(far)).unwrap();
    quay.cluster.copy_disk(far).unwrap();
    quay.cluster.links().unwrap().delay(&[far], Duration::from_millis(250));
    assert_eq!(first_answer(&quay, far).await, Some(balance));
}

// Every sequencer loses its disk, and the operators keep theirs.

async fn begins_a_second_chain(restarts_operators: bool) -> bool {
    let (_folder, bridge) = small_bridge().await;
    let cluster = &bridge.cluster;
    let [sequencers, operators] = [SEQUENCER, OPERATOR].map(|role| cluster.nodes_of(role));
    let first = block_1(&bridge).await;
    // Long enough for the operators to have flushed some blocks.
    sleep(Duration::from_secs(12)).await;
    cluster.kill(&sequencers);
    if restarts_operators {
        cluster.start(&operators, Disk::Kept).unwrap();
        for &id in &operators {
            while cluster.health(id).await.is_err() {
                sleep(Duration::from_millis(50)).await;
            }
        }
    }
    cluster.start(&sequencers, Disk::Empty).unwrap();
    let second = timeout(Duration::from_secs(20), block_1(&bridge)).await.ok();
    println!("block 1 was {first}, and is now {second:?}");
    if second.is_some() {
        sleep(Duration::from_secs(25)).await;
    }
    for id in [sequencers[0], operators[0]] {
        println!("{id}: {:?}", cluster.health(id).await.unwrap());
    }
    second.is_some_and(|second| second != first)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sequencers_with_no_disks_begin_no_second_chain_while_restarted_operators_are_up() {
    assert!(!begins_a_second_chain(false).await, "the control");
    assert!(!begins_a_second_chain(true).await, "they confirmed a second block 1");
}
