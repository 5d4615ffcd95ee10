//! The follower's order of events, through reorgs and restarts of either side.

use crate::funded::FundedNode;
use bitcoin::Amount;
use bitcoin::secp256k1::rand::rngs::StdRng;
use bitcoin::secp256k1::rand::{Rng, SeedableRng};
use futures::StreamExt;
use keel_client::{BlockGiver, Client, Connected, Error, Event, Follower, Mode, Reorg, RpcBlockId};
use keelchain::{Config, Purse};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

async fn connected(follower: &mut Follower) -> Connected {
    match follower.next().await {
        Ok(Event::Connected(connected)) => connected,
        other => panic!("expected a new block, got {other:?}"),
    }
}

#[tokio::test]
async fn each_mode_takes_its_share_of_a_block() {
    let keel = FundedNode::start(Config::for_tests());
    let coin = keel.coins(1).await[0];
    let cursor = keel.client.tip().await.unwrap();
    let payment = keel.payment(coin, 10);
    let txid = keel.client.send(&payment).await.unwrap();
    keel.controls.fund(&[Purse::new("other").output(Amount::ONE_BTC)]).await.unwrap();
    let take = async |mode| connected(&mut Follower::new(keel.client.clone(), cursor, mode)).await;
    let scripts = vec![keel.purse.script().to_owned()];

    let bare = take(Mode::Headers).await;
    assert!(bare.is_tip && bare.transactions.is_empty() && bare.activity.is_empty());
    assert_eq!(take(Mode::Full).await.transactions.len(), 3);
    let filtered = take(Mode::Activity(scripts.clone())).await;
    let [spend, receipt] = &filtered.activity[..] else { panic!("{filtered:?}") };
    assert_eq!((spend.outpoint, spend.spent_by), (coin, Some(txid)));
    assert_eq!(spend.output, keel.purse.output(Amount::ONE_BTC));
    assert_eq!(
        (receipt.txid(), receipt.spent_by, &receipt.output),
        (txid, None, &payment.output[0])
    );
    let transactions = vec![payment];
    assert_eq!(take(Mode::Transactions(scripts)).await, Connected { transactions, ..filtered });
}

#[tokio::test]
async fn a_follower_takes_the_blocks_that_it_is_given_and_outlives_their_giver() {
    let keel = FundedNode::start(Config::for_tests());
    let (giver, cursor) = (BlockGiver::default(), keel.client.tip().await.unwrap());
    let mut follower =
        Follower::new(keel.client.clone(), cursor, Mode::Full).taking_from(giver.taker());
    let mine = async || {
        keel.controls.mine(1).await.unwrap();
        keel.client.block(keel.client.tip().await.unwrap().hash).await.unwrap()
    };
    // A block with no coinbase can't have come from the node.
    let emptied = |block: &bitcoin::Block| bitcoin::Block { txdata: Vec::new(), ..*block };

    let first = mine().await;
    giver.give(emptied(&first));
    assert_eq!(connected(&mut follower).await.transactions, []);

    let block = mine().await;
    assert_eq!(connected(&mut follower).await.transactions, block.txdata, "the giver hangs");

    let block = mine().await;
    giver.give(emptied(&first));
    assert_eq!(connected(&mut follower).await.transactions, block.txdata, "it gives another");

    giver.give(block);
    drop(giver);
    let block = mine().await;
    assert_eq!(connected(&mut follower).await.transactions, block.txdata, "it has crashed");
}

#[tokio::test]
async fn crowded_blocks_give_the_same_transactions_as_sparse_ones() {
    let keel = FundedNode::start(Config::for_tests());
    let mut coins = keel.coins(404).await.into_iter();
    let cursor = keel.client.tip().await.unwrap();
    let mode = Mode::Transactions(vec![keel.purse.script().to_owned()]);
    let mut follower = Follower::new(keel.client.clone(), cursor, mode);
    // The first reading meets a crowded block unawares, and the second expects one.
    for _reading in 0..2 {
        let mut blocks = Vec::new();
        for count in [1, 200, 1] {
            let sent = Vec::from_iter(coins.by_ref().take(count).map(|it| keel.payment(it, 10)));
            keel.client.send_all(&sent).await.unwrap();
            keel.controls.fund(&[Purse::new("other").output(Amount::ONE_BTC)]).await.unwrap();
            blocks.push(sent);
        }
        for sent in blocks {
            assert_eq!(connected(&mut follower).await.transactions, sent);
        }
    }
}

#[tokio::test]
async fn a_saved_cursor_resumes_across_a_reorg_and_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    let config = Config { data: Some(folder.path().into()), ..Config::for_tests() };
    let keel = FundedNode::start(config.clone());
    keel.controls.mine(5).await.unwrap();
    let saved = keel.client.tip().await.unwrap();
    let reorged = keel.controls.reorg(&Reorg { depth: 3, ..Reorg::default() }).await.unwrap();
    drop(keel);

    let keel = FundedNode::start(config);
    let mut follower = Follower::new(keel.client, saved, Mode::Full);
    for lost in reorged.disconnected.iter().rev() {
        let event = follower.next().await.unwrap();
        assert!(matches!(event, Event::Disconnected { block, .. } if block.hash == *lost));
    }
    for new in reorged.connected {
        assert_eq!(connected(&mut follower).await.id.hash, new);
    }
    assert_eq!(follower.poll(Duration::ZERO).await, Ok(None));
}

#[tokio::test]
async fn a_cursor_of_another_chain_is_an_error() {
    let [keel, other] = [(); 2].map(|()| FundedNode::start(Config::for_tests()));
    other.coins(1).await;
    let foreign = other.client.tip().await.unwrap();
    let mut follower = Follower::new(keel.client.clone(), foreign, Mode::Headers);
    assert_eq!(follower.next().await, Err(Error::UnknownCursor(foreign)));
}

/// Keeps a chain from a follower's events, checking that each fits, until it ends at `goal`.
async fn mirror(follower: Follower, mut goal: watch::Receiver<Option<RpcBlockId>>) -> usize {
    let mut chain = vec![follower.cursor()];
    let next = async |mut follower: Follower| Some((follower.next().await, follower));
    let mut events = Box::pin(futures::stream::unfold(follower, next));
    while chain.last() != goal.borrow().as_ref() {
        let event = tokio::select! {
            Some(event) = events.next() => event.expect("the cursor is known"),
            _ = goal.changed() => continue,
        };
        match &event {
            Event::Connected(Connected { id, header, .. }) => {
                assert_eq!(Some(header.prev_blockhash), chain.last().map(|tip| tip.hash));
                assert_eq!((id.hash, id.height as usize), (header.block_hash(), chain.len()));
                chain.push(*id);
            }
            Event::Disconnected { block, .. } => assert_eq!(chain.pop(), Some(*block)),
        }
        assert_eq!(chain.last(), Some(&event.cursor()));
    }
    chain.len()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn live_followers_keep_order_through_racing_reorgs_and_restarts() {
    let folder = tempfile::tempdir().unwrap();
    // An address of its own, so that no other test's socket takes the port during a restart.
    let home = ([127, 75, 1, 1], 0).into();
    let data = Some(folder.path().into());
    let config = Config { data, rpc: home, control: home, ..Config::for_tests() };
    let mut keel = FundedNode::start(config.clone());
    let config = keel.node.pin_ports(config);
    let scripts = vec![keel.purse.script().to_owned()];
    let (goal, watched) = watch::channel(None);
    let modes =
        [Mode::Headers, Mode::Full, Mode::Activity(scripts.clone()), Mode::Transactions(scripts)];
    let genesis = keel.client.genesis().await.unwrap();
    let follower = |mode| Follower::new(keel.client.clone(), genesis, mode);
    let followers = modes.map(follower).into_iter().chain([follower(Mode::Full).pipelined()]);
    let mirrors = Vec::from_iter(followers.map(|it| tokio::spawn(mirror(it, watched.clone()))));

    let mut random = StdRng::seed_from_u64(1);
    keel.controls.mine(5).await.unwrap();
    for round in 1..=60 {
        keel.coins(1).await;
        let reorg =
            Reorg { depth: random.gen_range(1..=5), remine: random.r#gen(), ..Reorg::default() };
        keel.controls.reorg(&reorg).await.unwrap();
        if round % 20 == 10 {
            drop(keel);
            keel = FundedNode::start(config.clone());
        }
    }
    let tip = keel.client.tip().await.unwrap();
    goal.send_replace(Some(tip));
    for mirror in mirrors {
        let length = tokio::time::timeout(Duration::from_secs(80), mirror).await.unwrap().unwrap();
        assert_eq!(length, tip.height as usize + 1);
    }
}

/// A client whose link holds each `getblock` for `hold`, and pauses after each KiB of answers.
async fn behind_a_slow_link(keel: &FundedNode, hold: Duration, pause: Duration) -> Client {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(listener.local_addr().unwrap());
    let target = keel.node.rpc_url().to_string().replace("http://", "").replace('/', "");
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let far = TcpStream::connect(&target).await.unwrap();
            let ((calls, to_caller), (answers, to_node)) = (near.into_split(), far.into_split());
            let is_for_a_block = |bytes: &[u8]| bytes.windows(10).any(|it| it == b"\"getblock\"");
            tokio::spawn(pass_on(calls, to_node, move |it| hold * is_for_a_block(it).into()));
            tokio::spawn(pass_on(answers, to_caller, move |_| pause));
        }
    });
    client
}

async fn pass_on(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    delay: impl Fn(&[u8]) -> Duration,
) -> std::io::Result<()> {
    let mut bytes = [0; 1024];
    while let count @ 1.. = from.read(&mut bytes).await? {
        tokio::time::sleep(delay(&bytes[..count])).await;
        to.write_all(&bytes[..count]).await?;
    }
    Ok(())
}

#[tokio::test]
async fn an_answer_that_keeps_coming_is_waited_for() {
    let keel = FundedNode::start(Config::for_tests());
    keel.coins(200).await;
    let client = behind_a_slow_link(&keel, Duration::ZERO, Duration::from_millis(150)).await;
    let (client, scripts) =
        (client.with_timeout(Duration::from_secs(4)), [keel.purse.script().to_owned()]);
    let patient = client.patient(0);
    let (hasty, patient) = tokio::join!(client.scan(&scripts), patient.scan(&scripts));
    assert!(matches!(hasty, Err(Error::Unreachable(_))), "the control");
    assert_eq!(patient.unwrap().unspents.len(), 200);
}

#[tokio::test]
async fn a_follower_outwaits_a_node_that_is_slow_to_begin() {
    let keel = FundedNode::start(Config::for_tests());
    let cursor = keel.client.tip().await.unwrap();
    keel.coins(1).await;
    let client = behind_a_slow_link(&keel, Duration::from_millis(1_500), Duration::ZERO).await;
    let client = client.with_timeout(Duration::from_millis(500));
    let mut follower = Follower::new(client, cursor, Mode::Full);
    let block = tokio::time::timeout(Duration::from_secs(60), connected(&mut follower)).await;
    assert!(block.unwrap().is_tip);
}
