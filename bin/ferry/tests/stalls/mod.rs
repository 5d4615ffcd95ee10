//! A lone honest operator, as a real process, must go on paying. Each test states what should hold.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bitcoin::{Amount, ScriptBuf, WPubkeyHash, hashes::Hash};
use harness::{
    bridge::{Blueprint, Bridge, GENESIS_FILE, KEELCHAIN_NODE, OPERATOR, SEQUENCER, Wallets},
    cluster::{CONFIG_FILE, Cluster, Disk, KEY_FILE, NodeId},
};
use keel_client::Reorg;
use node_runtime::Secret;
use params::{DUST_VALUE, Params};
use quay_state::{
    Request, Signer,
    bridge::{BridgeAction, Newcomer, SeatAction, Statement},
    keys,
};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::{Mutex, watch},
    time::sleep,
};
use tx_graph::{Claimant, Context, DepositTerms, OperatorId};

const HONEST: NodeId = NodeId { role: OPERATOR, index: 0 };
const PATIENCE: Duration = Duration::from_secs(120);

/// Four sequencers and production's timeouts. Of two operators, only the first will run.
struct Yard {
    bridge: Bridge,
    quay: quay_client::Client,
    withdrawals: u8,
    _folder: TempDir,
}

impl Yard {
    async fn start() -> Self {
        let (folder, mut blueprint) =
            (tempfile::tempdir().unwrap(), Blueprint::new(4, 2, 0, 2_000));
        blueprint.settings = quay_state::bridge::Settings::new(Params::production());
        (blueprint.deposits, blueprint.inflow) = (0, Amount::ZERO);
        let cluster = Cluster::new(env!("CARGO_BIN_EXE_ferry"), folder.path()).unwrap();
        let (bridge, _) = Bridge::found(cluster, blueprint, &[]).await.unwrap();
        let sequencers = bridge.cluster.nodes_of(SEQUENCER);
        bridge.start_sequencers(PATIENCE).await.unwrap();
        let urls = Vec::from_iter(sequencers.iter().map(|it| bridge.cluster.url(*it)));
        let quay = quay_client::Client::new(bridge.public.network.clone(), &urls).unwrap();
        Self { bridge, quay, withdrawals: 0, _folder: folder }
    }

    fn edit_config(&self, old: &str, new: &str) {
        let file = self.bridge.cluster.folder_of(HONEST).join(CONFIG_FILE);
        let config = std::fs::read_to_string(&file).unwrap();
        assert!(config.contains(old), "{config}");
        std::fs::write(file, config.replace(old, new)).unwrap();
    }

    async fn start_operator(&self) -> bool {
        self.bridge.cluster.start(&[HONEST], Disk::Kept).unwrap();
        self.bridge.cluster.wait_ready(&[HONEST], PATIENCE).await.is_ok()
    }

    fn wallet(&self) -> tx_graph::output::KeyOutput {
        let public = &self.bridge.public;
        let context = Context::new(public.roster.clone(), public.settings.params.clone()).unwrap();
        context.wallet(OperatorId(0)).unwrap().clone()
    }

    fn withdrawal(&self, signer: &Signer, script: ScriptBuf, amount: Amount) -> Request {
        let action = BridgeAction::Withdraw { script, amount, fee_max: Amount::ONE_BTC };
        signer.sign(self.quay.network().fee, action.into())
    }

    async fn until_quay_is_level(&self) {
        let tip = self.bridge.keelchain.tip().await.unwrap().hash;
        let began = Instant::now();
        while self.quay.read(&keys::keelchain(&())).await.unwrap().value.unwrap().tip.hash != tip {
            assert!(began.elapsed() < PATIENCE, "Quay doesn't follow Keelchain");
            sleep(Duration::from_millis(100)).await;
        }
    }

    /// Waits until the operator has no problem and this height of its `/health` is Keelchain's, but no
    /// longer than `limit`. `accepted` sees each height that it shows, and can make it wait on.
    async fn let_it_reach_the_tip(
        &self,
        name: &str,
        limit: Duration,
        mut accepted: impl FnMut(u64) -> bool,
    ) {
        let tip = self.bridge.keelchain.tip().await.unwrap().height;
        let mut is_there = |health: node_runtime::Health| {
            let height = health.details.get(name).and_then(|it| it.as_u64());
            height.is_some_and(|it| accepted(it) && it == u64::from(tip))
                && health.problems().is_empty()
        };
        let began = Instant::now();
        while began.elapsed() < limit
            && !self.bridge.cluster.health(HONEST).await.is_ok_and(&mut is_there)
        {
            sleep(Duration::from_millis(20)).await;
        }
    }

    /// Withdraws 2 coins, and mines 12 blocks that are `gap` apart. Returns the one that pays it.
    async fn blocks_to_pay(&mut self, gap: Duration) -> Option<u32> {
        self.until_quay_is_level().await;
        self.withdrawals += 1;
        let script = ScriptBuf::new_p2wpkh(&WPubkeyHash::from_byte_array([self.withdrawals; 20]));
        let signer = self.quay.signer(Wallets::key(0));
        let request = self.withdrawal(&signer, script.clone(), Amount::from_int_btc(2));
        assert!(self.quay.submit(request).await.unwrap().value.is_accepted());
        for block in 1..=12 {
            sleep(gap).await;
            self.bridge.controls.mine(1).await.unwrap();
            let scan = self.bridge.keelchain.scan(std::slice::from_ref(&script)).await.unwrap();
            if !scan.unspents.is_empty() {
                return Some(block);
            }
        }
        None
    }
}

/// A stranger pays `count` outputs of 330 units to the operator's wallet. Later one block is reorged.
/// The operator's Keelchain node is 100 Mbit/s away, so that the result doesn't depend on the CPU.
/// On loopback it takes about 800,000 outputs.
async fn pays_after_dust_and_a_reorg(count: usize) {
    let mut yard = Yard::start().await;
    let node = yard.bridge.cluster.address(KEELCHAIN_NODE);
    let (link, _) = narrow_link(node, 100 * 125_000).await;
    yard.edit_config(&node.to_string(), &link.to_string());
    yard.edit_config("info,", "info,operator=debug,");
    assert!(yard.start_operator().await);
    let dust = yard.wallet().holding(DUST_VALUE);
    for _ in 0..count / 20_000 {
        yard.bridge.controls.fund(&vec![dust.clone(); 20_000]).await.unwrap();
        sleep(Duration::from_secs(1)).await;
    }
    yard.until_quay_is_level().await;
    sleep(Duration::from_secs(5)).await;
    let before = yard.blocks_to_pay(Duration::from_secs(2)).await;
    println!("before the reorg a withdrawal is paid in block {before:?}");
    assert!(before.is_some(), "the dust alone stopped it");

    yard.bridge.controls.mine(6).await.unwrap();
    yard.until_quay_is_level().await;
    sleep(Duration::from_secs(3)).await;
    yard.bridge.controls.reorg(&Reorg { depth: 1, ..Reorg::default() }).await.unwrap();
    let after = yard.blocks_to_pay(Duration::from_secs(5)).await;
    let health = yard.bridge.cluster.health(HONEST).await.unwrap();
    println!("after it, in block {after:?}. Its problems: {:?}", health.problems());
    let log = yard.bridge.cluster.log(HONEST);
    let failed = Vec::from_iter(log.lines().filter(|it| it.contains("can't scan for coins")));
    println!("{} scans failed; the last: {:?}", failed.len(), failed.last());
    assert!(after.is_some(), "a withdrawal went unpaid for 12 blocks");
}

#[tokio::test(flavor = "multi_thread")]
async fn dust_control_a_little_and_a_reorg_stop_no_payout() {
    pays_after_dust_and_a_reorg(20_000).await;
}

/// The dust and its fees come to 1.5 coins.
#[tokio::test(flavor = "multi_thread")]
async fn dust_and_a_reorg_stop_no_payout() {
    pays_after_dust_and_a_reorg(200_000).await;
}

/// A proxy for `target` whose connections share so many bytes a second of answers. It counts them.
async fn narrow_link(target: SocketAddr, bytes_a_second: u64) -> (SocketAddr, Arc<AtomicU64>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, carried) = (listener.local_addr().unwrap(), Arc::new(AtomicU64::new(0)));
    let (free_at, counter) = (Arc::new(Mutex::new(tokio::time::Instant::now())), carried.clone());
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let (free_at, counter) = (free_at.clone(), counter.clone());
            tokio::spawn(async move {
                let (mut calls, mut to_caller) = near.into_split();
                let (mut answers, mut to_node) = TcpStream::connect(target).await?.into_split();
                let down = async {
                    let mut bytes = vec![0; 64 << 10];
                    while let count @ 1.. = answers.read(&mut bytes).await? {
                        let due = {
                            let mut free_at = free_at.lock().await;
                            let idle_since =
                                tokio::time::Instant::now() - Duration::from_millis(20);
                            let takes =
                                Duration::from_secs_f64(count as f64 / bytes_a_second as f64);
                            *free_at = (*free_at).max(idle_since) + takes;
                            *free_at
                        };
                        tokio::time::sleep_until(due).await;
                        to_caller.write_all(&bytes[..count]).await?;
                        counter.fetch_add(count as u64, Relaxed);
                    }
                    std::io::Result::Ok(())
                };
                tokio::select! {
                    ended = down => ended,
                    ended = tokio::io::copy(&mut calls, &mut to_node) => ended.map(drop),
                }
            });
        }
    });
    (address, carried)
}

/// A proxy for `target` that holds every call which names one of `methods`, until the sender is dropped.
async fn holding_link(
    target: SocketAddr,
    methods: &'static [&str],
) -> (SocketAddr, watch::Sender<()>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, (hold, held)) = (listener.local_addr().unwrap(), watch::channel(()));
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let mut held = held.clone();
            tokio::spawn(async move {
                let (mut calls, mut to_caller) = near.into_split();
                let (mut answers, mut to_node) = TcpStream::connect(target).await?.into_split();
                let up = async {
                    let mut bytes = vec![0; 64 << 10];
                    while let count @ 1.. = calls.read(&mut bytes).await? {
                        let call = String::from_utf8_lossy(&bytes[..count]);
                        if methods.iter().any(|it| call.contains(&format!("{it:?}"))) {
                            let _released = held.changed().await;
                        }
                        to_node.write_all(&bytes[..count]).await?;
                    }
                    std::io::Result::Ok(())
                };
                tokio::select! {
                    ended = up => ended,
                    ended = tokio::io::copy(&mut answers, &mut to_caller) => ended.map(drop),
                }
            });
        }
    });
    (address, hold)
}

/// The node still tells its tip. The first operator gets no scan, and the second no block.
#[tokio::test(flavor = "multi_thread")]
async fn operators_whose_large_calls_go_unanswered_say_so_until_the_answers_come() {
    let (yard, mut holds) = (Yard::start().await, Vec::new());
    let (cluster, other) = (&yard.bridge.cluster, NodeId { role: OPERATOR, index: 1 });
    let cases: [(_, &[_], _); 2] =
        [(HONEST, &["scantxoutset"], "wallet_behind"), (other, &["getblock"], "keelchain_lost")];
    let node = cluster.address(KEELCHAIN_NODE);
    yard.bridge.controls.mine(7).await.unwrap();
    for (operator, methods, _) in cases {
        let (link, hold) = holding_link(node, methods).await;
        let file = cluster.folder_of(operator).join(CONFIG_FILE);
        let config = std::fs::read_to_string(&file).unwrap();
        std::fs::write(file, config.replace(&node.to_string(), &link.to_string())).unwrap();
        cluster.start(&[operator], Disk::Kept).unwrap();
        holds.push(hold);
    }
    for is_raised in [true, false] {
        for (operator, _, alarm) in cases {
            let (began, health) = (Instant::now(), async || cluster.health(operator).await);
            while !health().await.is_ok_and(|it| it.alarms.contains_key(alarm) == is_raised) {
                assert!(began.elapsed() < PATIENCE, "{alarm} is to be raised: {is_raised}");
                sleep(Duration::from_millis(250)).await;
            }
        }
        holds.clear();
    }
}

/// The operator starts 20 full blocks after the bridge was founded, so many megabits a second from
/// its Keelchain node. It needs each block twice, which is 80 MB in all.
async fn starts_behind_a_link_of(megabits: u64) {
    let mut yard = Yard::start().await;
    yard.bridge.controls.set_strangers(1.0, 1.0).await.unwrap();
    for _ in 0..20 {
        yard.bridge.controls.mine(1).await.unwrap();
    }
    yard.bridge.controls.set_strangers(0.0, 1.0).await.unwrap();
    let node = yard.bridge.cluster.address(KEELCHAIN_NODE);
    let (link, carried) = narrow_link(node, megabits * 125_000).await;
    yard.edit_config(&node.to_string(), &link.to_string());
    assert!(yard.start_operator().await);
    yard.let_it_reach_the_tip("keelchain_height", Duration::from_secs(45), |_| true).await;
    let paid = yard.blocks_to_pay(Duration::from_secs(5)).await;
    let health = yard.bridge.cluster.health(HONEST).await.unwrap();
    println!(
        "{megabits} Mbit/s: paid in block {paid:?}; {} MB carried; its view is at {}, of {}; problems {:?}",
        carried.load(Relaxed) / 1_000_000,
        health.details["keelchain_height"],
        yard.bridge.keelchain.tip().await.unwrap().height,
        health.problems(),
    );
    assert!(paid.is_some(), "a withdrawal went unpaid for 12 blocks");
}

#[tokio::test(flavor = "multi_thread")]
async fn link_control_it_catches_up_over_a_gigabit() {
    starts_behind_a_link_of(1_000).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn link_of_forty_megabits_is_enough_to_catch_up() {
    starts_behind_a_link_of(40).await;
}

/// Two deposits use up the 2,048 stake outputs that the harness founds an operator with, and it has
/// 18 blocks to buy more. Meanwhile a stranger may keep a few more tiny batches waiting than the
/// operator has coins of float.
async fn buys_stake_outputs(has_stream: bool) {
    let yard = Yard::start().await;
    assert!(yard.start_operator().await);
    let (bridge, folder) = (&yard.bridge, yard.bridge.cluster.folder());
    let options = replica::Options::default();
    let replica =
        follower::open_replica(&folder.join(GENESIS_FILE), &folder.join("own"), &options).unwrap();
    let monitor = node_runtime::Monitor::new("stranger");
    tokio::spawn(follower::follow(replica.clone(), yard.quay.clone(), &monitor));
    let (signer, refund_key) = (yard.quay.signer(Wallets::key(0)), Wallets::refund_key(0));
    let terms = DepositTerms::new(signer.id().0, refund_key.x_only_public_key().0);
    let user = wallet::Bridge::with_client(bridge.public.clone(), yard.quay.clone());
    let script_pubkey = user.open_address(&signer, terms).await.unwrap().script;

    let (wallet, mut longest_blocks) = (yard.wallet().script_pubkey().to_owned(), 0);
    let waits = || {
        let head = replica.head();
        let unmined = head.state().batches.iter().filter(|(_, it)| it.mined.is_none());
        Vec::from_iter(unmined.map(|(_, it)| head.state().tip().since(it.made)))
    };
    for block in 0..28 {
        if block == 9 {
            let (value, script_pubkey) = (Amount::from_int_btc(512_000), script_pubkey.clone());
            bridge
                .controls
                .faucet(&vec![bitcoin::TxOut { value, script_pubkey }; 2])
                .await
                .unwrap();
        }
        let coins = bridge.keelchain.scan(std::slice::from_ref(&wallet)).await.unwrap().unspents;
        let float = coins.iter().filter(|it| it.output.value > Amount::from_int_btc(3)).count();
        while has_stream && block >= 5 && waits().len() < 2 * float + 2 {
            let script = ScriptBuf::new_p2wpkh(&WPubkeyHash::all_zeros());
            let one = || yard.withdrawal(&signer, script.clone(), Amount::from_sat(10_000));
            futures::future::join_all((0..145).map(|_| yard.quay.submit(one()))).await;
            sleep(Duration::from_millis(150)).await;
        }
        sleep(Duration::from_secs(3)).await;
        longest_blocks = waits().into_iter().fold(longest_blocks, u32::max);
        bridge.controls.mine(1).await.unwrap();
        yard.until_quay_is_level().await;
        sleep(Duration::from_millis(300)).await;
    }
    let head = replica.head();
    let (state, me) = (head.state(), Claimant::Operator(OperatorId(0)));
    let (left, wanted) = (state.stake_outputs_left(me), state.stake_outputs_wanted());
    let problems = bridge.cluster.health(HONEST).await.unwrap().problems();
    println!(
        "18 blocks later it has {left} stake outputs, of {wanted} wanted. \
         No batch waited over {longest_blocks} blocks. Its problems: {problems:?}"
    );
    assert!(left > 0, "it bought no stake outputs");
}

#[tokio::test(flavor = "multi_thread")]
async fn stream_control_it_buys_stake_outputs_when_left_alone() {
    buys_stake_outputs(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn stream_of_tiny_withdrawals_doesnt_keep_it_from_buying_stake_outputs() {
    buys_stake_outputs(true).await;
}

/// The runbook says of a Keelchain node that is behind: "let it sync. The alarm clears by itself."
#[tokio::test(flavor = "multi_thread")]
async fn behind_by_a_few_blocks_its_keelchain_node_doesnt_end_the_operator() {
    let yard = Yard::start().await;
    let cluster = &yard.bridge.cluster;
    assert!(yard.start_operator().await);
    cluster.start(&[KEELCHAIN_NODE], Disk::Kept).unwrap();
    cluster.wait_ready(&[KEELCHAIN_NODE], PATIENCE).await.unwrap();
    cluster.copy_disk(KEELCHAIN_NODE).unwrap();
    yard.bridge.controls.mine(2).await.unwrap();
    yard.until_quay_is_level().await;
    sleep(Duration::from_secs(5)).await;
    assert!(cluster.is_running(HONEST), "a plain restart of the node ended it");

    cluster.start(&[KEELCHAIN_NODE], Disk::Old).unwrap();
    sleep(Duration::from_secs(15)).await;
    assert!(cluster.nodes_of(SEQUENCER).into_iter().all(|it| cluster.is_running(it)));
    let log = cluster.log(HONEST);
    assert!(
        cluster.is_running(HONEST),
        "it exited: {:?}",
        Vec::from_iter(log.lines().rev().take(4))
    );
}

/// Operator 1 fills 25 blocks with dust, which the honest operator's watcher follows one by one.
/// It then rotates its key, so that every watcher reads its whole window again.
async fn watches_on_after_a_rotation(is_dust_on_a_stake_script: bool) {
    let yard = Yard::start().await;
    let (bridge, cheat) = (&yard.bridge, NodeId { role: OPERATOR, index: 1 });
    let node = bridge.cluster.address(KEELCHAIN_NODE);
    let (link, carried) = narrow_link(node, 200 * 125_000).await;
    yard.edit_config(&node.to_string(), &link.to_string());
    assert!(yard.start_operator().await);
    let context = Context::new(bridge.public.roster.clone(), Params::production()).unwrap();
    let script = match is_dust_on_a_stake_script {
        true => context.stake_script(Claimant::Operator(OperatorId(1))).unwrap(),
        false => context.wallet(OperatorId(1)).unwrap().script_pubkey(),
    };
    let dust = bitcoin::TxOut { value: DUST_VALUE, script_pubkey: script.into() };
    for _ in 0..25 {
        bridge.controls.fund(&vec![dust.clone(); 20_000]).await.unwrap();
        yard.let_it_reach_the_tip("watched_height", Duration::from_secs(3), |_| true).await;
    }
    let problems = async || bridge.cluster.health(HONEST).await.unwrap().problems();
    for _ in 0..40 {
        bridge.controls.mine(1).await.unwrap();
        sleep(Duration::from_millis(250)).await;
    }
    yard.let_it_reach_the_tip("watched_height", Duration::from_secs(10), |_| true).await;
    let read_to = u64::from(bridge.keelchain.tip().await.unwrap().height);
    assert_eq!(problems().await, Vec::<String>::new(), "the dust alone stopped it");

    let old = Secret::unlock(&bridge.cluster.folder_of(cheat).join(KEY_FILE), true).unwrap();
    let new = Secret::generate();
    let (old_pair, new_pair) = (cosigner::keypair(&old), cosigner::keypair(&new));
    let (old_key, key) = (old_pair.x_only_public_key().0, new_pair.x_only_public_key().0);
    let founders =
        yard.quay.read(&keys::rosters(&Default::default())).await.unwrap().value.unwrap();
    let account = operator::account_key(&new);
    let proof = founders.sign(&new_pair, Statement::Succeed(old_key, account.id()));
    let url = bridge.cluster.url(cheat);
    let newcomer = Newcomer { key, account: account.id(), proof, url };
    let rotation = SeatAction::Rotate {
        acceptance: newcomer.acceptance(&account),
        rotated_to: Box::new(newcomer),
        signature: founders.sign(&old_pair, Statement::Rotate(key)),
    };
    let signer = yard.quay.signer(operator::account_key(&old));
    let request = signer.sign(Amount::ZERO, BridgeAction::Seat(rotation).into());
    assert!(yard.quay.submit(request).await.unwrap().value.is_accepted());
    let (earlier, rotated_at) = (carried.load(Relaxed), Instant::now());
    // The tip counts only once it has been seen to go back.
    let mut has_begun = false;
    let mut is_again = |height| {
        has_begun |= height < read_to;
        has_begun
    };
    for _ in 0..12 {
        bridge.controls.mine(1).await.unwrap();
        yard.let_it_reach_the_tip("watched_height", Duration::from_secs(10), &mut is_again).await;
    }
    // A problem that comes back has no condition to wait for.
    sleep(Duration::from_secs(120).saturating_sub(rotated_at.elapsed())).await;
    let (problems, carried) = (problems().await, (carried.load(Relaxed) - earlier) / 1_000_000);
    println!("12 blocks and {carried} MB after the rotation, its problems are {problems:?}");
    assert_eq!(problems, Vec::<String>::new());
}

#[tokio::test(flavor = "multi_thread")]
async fn watcher_control_it_reads_its_window_again_past_other_dust() {
    watches_on_after_a_rotation(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn watcher_reads_its_window_again_past_dust_on_a_cheats_stake_script() {
    watches_on_after_a_rotation(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_pays_through_a_node_that_has_no_estimate_and_aborts_scans() {
    let mut yard = Yard::start().await;
    let quirks = keel_client::Quirks {
        no_estimate: true,
        scan_ms: 20,
        aborted_scans: 3,
        ..Default::default()
    };
    yard.bridge.controls.set_quirks(&quirks).await.unwrap();
    assert!(yard.start_operator().await);
    assert!(yard.blocks_to_pay(Duration::from_secs(2)).await.is_some(), "it never paid");
}
