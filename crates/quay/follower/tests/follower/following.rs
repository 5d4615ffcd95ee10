//! The follower catches up by blocks or by snapshot, and stops at what must never be confirmed.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use axum::Router;
use axum::body::Bytes;
use axum::routing::post;
use node_runtime::Monitor;
use quay_client::Client;
use quay_client::wire::{self, Call, Follow, Piece};
use quay_state::{AccountId, Action, Amount, Digest, Nonce, QuayHeight};
use replica::Replica;

use crate::follower::chain::{Chain, FEE, payer, serve};

pub async fn reaches(follower: &Replica, leader: &Replica) {
    let goal = leader.head().certified();
    follower.watch().wait_for(|head| head.certified() == goal).await.unwrap();
}

fn pruned_chain() -> Arc<Chain> {
    let chain = Chain::keeping(2_000);
    (0..50).for_each(|nonce| drop(chain.grow(vec![chain.pay(nonce, 1)])));
    assert!(chain.replica.oldest() > QuayHeight(1));
    chain
}

#[tokio::test]
async fn a_follower_far_behind_syncs_the_state_and_then_follows_blocks() {
    let (leader, follower, monitor) = (pruned_chain(), Chain::at_genesis(), Monitor::new("test"));
    let following =
        follower::follow(follower.replica.clone(), leader.client(&[leader.serve()]), &monitor);
    assert!(!monitor.is_ready());
    tokio::spawn(following);

    reaches(&follower.replica, &leader.replica).await;
    // It may take this block for one that was there before it asked.
    leader.grow(Vec::new());
    reaches(&follower.replica, &leader.replica).await;
    leader.grow_dated(-1, vec![leader.pay(100, 1)]);
    reaches(&follower.replica, &leader.replica).await;
    // The replica shows a head a moment before the follower hears of it, but never two.
    leader.grow_dated(-1, vec![leader.pay(101, 1)]);
    reaches(&follower.replica, &leader.replica).await;
    assert!(monitor.is_ready());
    assert_eq!(follower.replica.oldest(), QuayHeight(51));
}

#[tokio::test]
async fn a_false_snapshot_is_thrown_away() {
    let (leader, follower) = (pruned_chain(), Chain::at_genesis());
    let head = leader.replica.snapshot().unwrap();
    let mut piece = leader.replica.snapshot_piece(head.header.height, Default::default()).unwrap();
    piece.entries.pop();
    let lie = wire::frames(&[piece]);
    let was_told = Arc::new(AtomicBool::new(false));
    let told = was_told.clone();
    let honest = leader.router();
    let lies_once = axum::middleware::from_fn(
        move |call: axum::extract::Request, next: axum::middleware::Next| {
            let lie = (call.uri().path() == Piece::PATH && !told.swap(true, Ordering::Relaxed))
                .then(|| lie.clone());
            async move {
                match lie {
                    Some(lie) => axum::response::Response::new(lie.into()),
                    None => next.run(call).await,
                }
            }
        },
    );
    let client = leader.client(&[serve(honest.layer(lies_once))]);
    tokio::spawn(follower::follow(follower.replica.clone(), client, &Monitor::new("test")));

    reaches(&follower.replica, &leader.replica).await;
    assert!(was_told.load(Ordering::Relaxed));
    assert!(follower.replica.head().state().entries().eq(leader.replica.head().state().entries()));
}

#[tokio::test]
async fn a_certified_invalid_block_stops_the_follower_with_an_alarm() {
    let (leader, follower, monitor) = (Chain::started(), Chain::started(), Monitor::new("test"));
    let mut block = leader.propose(Vec::new());
    block.header.state_root = Digest([1; 32]);
    let frame = wire::frames(&[leader.certify(block)]);
    let captured =
        Router::new().route(Follow::PATH, post(async || frame)).fallback_service(leader.router());

    follower::follow(follower.replica.clone(), leader.client(&[serve(captured)]), &monitor).await;
    assert!(monitor.health().alarms.contains_key("quay_invalid_block") && !monitor.is_ready());
    assert_eq!(follower.replica.head().height(), QuayHeight(1));
}

#[tokio::test]
async fn a_fork_between_two_nodes_stops_the_follower_with_an_alarm() {
    let (one, other, follower) = (Chain::started(), Chain::started(), Chain::started());
    one.grow(vec![one.pay(1, 50)]);
    other.grow(vec![one.pay(1, 60)]);
    let monitor = Monitor::new("test");

    follower::follow(follower.replica.clone(), one.client(&[one.serve(), other.serve()]), &monitor)
        .await;
    assert!(monitor.health().alarms.contains_key("quay_forked") && !monitor.is_ready());
}

/// The liar's entries are all true, so nothing ever shows it up. A state has a million of them.
#[tokio::test]
async fn a_node_that_drips_a_snapshot_doesnt_hold_a_follower() {
    const GAP: Duration = Duration::from_secs(4);
    let (leader, follower) = (pruned_chain(), Chain::at_genesis());
    let to_strangers = (0..200).map(|nth| {
        let action = Action::transfer(AccountId([nth; 32]), Amount::ONE_SAT);
        payer().sign(leader.replica.network().id, Nonce(100 + u64::from(nth)), FEE, action)
    });
    leader.grow(to_strangers.collect());
    let (replica, count) = (leader.replica.clone(), leader.replica.head().state().row_count());
    let dripped = Arc::new(AtomicUsize::new(0));
    let counter = dripped.clone();
    let drip = async move |call: Bytes| {
        let Piece { height, subtrie } = quay_state::codec::decode(&call).unwrap();
        counter.fetch_add(1, Ordering::Relaxed);
        tokio::time::sleep(GAP).await;
        wire::frames(&[replica.snapshot_piece_for(None, height, subtrie, 1).unwrap()])
    };
    let liar = Router::new().route(Piece::PATH, post(drip)).fallback_service(leader.router());
    // The first choice stands for the draw, which 3 cheats of 12 win one time in four.
    let urls = [serve(liar), leader.serve(), leader.serve(), leader.serve()];
    let options = quay_client::Options { first_choices: 1, ..Default::default() };
    let client = Client::with_options(leader.replica.network().clone(), urls, options).unwrap();
    tokio::spawn(follower::follow(follower.replica.clone(), client, &Monitor::new("test")));

    let caught_up = reaches(&follower.replica, &leader.replica);
    let caught_up = tokio::time::timeout(Duration::from_secs(120), caught_up).await;
    let dripped = dripped.load(Ordering::Relaxed);
    assert!(
        caught_up.is_ok(),
        "after 120 s it has {dripped} of {count} rows, and asks nobody else"
    );
}

/// No honest node can supply what this cheat withholds, so the follower must ask for another offer.
#[tokio::test]
async fn nor_does_one_that_offers_a_state_which_it_alone_holds() {
    let (cheat, leader, follower) = (pruned_chain(), pruned_chain(), Chain::at_genesis());
    (0..40).for_each(|_| drop(leader.grow(Vec::new())));
    let (replica, was_asked) = (cheat.replica.clone(), Arc::new(AtomicBool::new(false)));
    assert!(leader.replica.snapshot_piece(replica.head().height(), Default::default()).is_err());
    let asked = was_asked.clone();
    let first_piece_only = async move |call: Bytes| {
        let Piece { height, subtrie } = quay_state::codec::decode(&call).unwrap();
        let piece = replica.snapshot_piece_for(None, height, subtrie, 1).ok();
        asked.fetch_or(piece.is_some(), Ordering::Relaxed);
        wire::frames(piece.filter(|_| subtrie.depth() == 0).as_slice())
    };
    let cheat =
        Router::new().route(Piece::PATH, post(first_piece_only)).fallback_service(cheat.router());
    let urls = [serve(cheat), leader.serve(), leader.serve(), leader.serve()];
    let options = quay_client::Options { first_choices: 1, ..Default::default() };
    let client = Client::with_options(leader.replica.network().clone(), urls, options).unwrap();
    tokio::spawn(follower::follow(follower.replica.clone(), client, &Monitor::new("test")));
    reaches(&follower.replica, &leader.replica).await;
    assert!(was_asked.load(Ordering::Relaxed));
}

/// A network file lists the operators after the sequencers, and any number of those may be gone.
#[tokio::test]
async fn operators_that_are_gone_dont_keep_a_client_from_a_verdict() {
    let leader = pruned_chain();
    let gone = ["http://127.0.0.1:1", "http://127.0.0.1:2"].map(String::from);
    let urls = (0..4).map(|_| leader.serve()).chain(gone);
    let client = Client::preferring_first(leader.replica.network().clone(), urls).unwrap();
    // It landed in a block that is pruned. `ferry wallet` does nothing else until it has an answer.
    let answer = client.submit(leader.pay(0, 1)).await;
    assert!(matches!(answer, Err(quay_client::Error::Undetermined(_))), "{:?}", answer.map(drop));
}

#[tokio::test]
async fn a_follower_that_gets_blocks_but_stays_far_behind_is_not_ready() {
    let (leader, follower, monitor) = (Chain::started(), Chain::started(), Monitor::new("test"));
    let client = leader.client(&[leader.serve()]);
    tokio::spawn(follower::follow(follower.replica.clone(), client.clone(), &monitor));
    let grow_until = async |is_ready: bool| {
        for _ in 0..60 {
            if monitor.is_ready() == is_ready {
                return;
            }
            leader.grow_dated(-1, Vec::new());
            reaches(&follower.replica, &leader.replica).await;
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        panic!("it never came to say ready: {is_ready}");
    };
    grow_until(true).await;

    // As if another node had shown this block, and the link to this one were slow.
    let newest = QuayHeight(200);
    client.raise_floor(newest);
    grow_until(false).await;
    while leader.replica.head().height() < newest {
        leader.grow_dated(-1, Vec::new());
    }
    grow_until(true).await;
}

#[tokio::test]
async fn a_follower_gets_past_blocks_that_its_only_source_cannot_serve() {
    let (leader, follower) = (Chain::at_genesis(), Chain::at_genesis());
    let memo = "m".repeat(quay_state::MAX_MEMO_BYTES);
    let action = Action::Transfer { to: payer().id(), amount: FEE, memo: memo.as_str().into() };
    // Signing is slow, and neither building a block nor a snapshot checks signatures.
    let model = quay_state::Request { action, fee: FEE * 3, ..leader.pay(0, 1) };
    let mut requests = (0..).map(|it| quay_state::Request { nonce: Nonce(it), ..model.clone() });
    let (mut parent, mut blocks) = (leader.replica.head().executed, Vec::new());
    while quay_state::codec::encoded_bytes(&blocks) <= quay_proof::MAX_RUN_BYTES {
        let (seat, body) = (quay_state::SequencerIndex(0), requests.by_ref().take(8_000));
        let built = leader.replica.build(&parent, 0, seat, None, body).unwrap();
        parent = built.executed;
        blocks.push(built.block);
    }
    let last = leader.certify(blocks.last().unwrap().clone());
    leader.replica.confirm(vec![quay_proof::Run { blocks, ..last }]).unwrap();

    let (client, monitor) = (leader.client(&[leader.serve()]), Monitor::new("test"));
    tokio::spawn(follower::follow(follower.replica.clone(), client, &monitor));
    let caught_up = reaches(&follower.replica, &leader.replica);
    tokio::time::timeout(Duration::from_secs(90), caught_up).await.expect("it is stuck");
}
