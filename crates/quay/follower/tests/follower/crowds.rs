//! Followers of a node whose room, or whose disk, cheats have taken.

use std::time::Duration;

use axum::Extension;
use axum::extract::Path;
use axum::routing::get;
use node_runtime::{Caller, Monitor};
use quay_client::wire::{Call, Follow};
use quay_state::{AccountId, Action, Amount, Nonce, QuayHeight};
use tokio::sync::mpsc;

use crate::follower::chain::{Chain, FEE, payer, serve};
use crate::follower::following::reaches;

const ROOM_BYTES: usize = 128 << 20;
const OPERATORS: u8 = 39;
const SEQUENCERS: u8 = 3;

/// Each cheat holds as much as it can without being the greediest, as answers that it never takes
/// would, and comes back when it is hung up on. The operators are plain addresses here.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cheats_that_sit_on_all_of_a_nodes_room_dont_keep_a_large_block_from_a_follower() {
    let (leader, follower) = (Chain::started(), Chain::at_genesis());
    let run = leader.grow((0..12_000).map(|nonce| leader.pay(nonce, 1)).collect());
    assert!(quay_state::codec::encoded_bytes(&run) > 1 << 20);
    let (seated, mut all_seated) = mpsc::unbounded_channel();
    let sit = async move |Extension(caller): Extension<Caller>, Path(cheat): Path<u8>| {
        let shares = if cheat < SEQUENCERS { node_runtime::SHARES_MAX } else { 1 };
        if cheat < SEQUENCERS {
            caller.vouch(cheat, shares);
        }
        let share_bytes = (ROOM_BYTES - (2 << 20)) / usize::from(OPERATORS + 32 * SEQUENCERS);
        let _held = caller.charge(shares * share_bytes).await?;
        let _ = seated.send(());
        std::future::pending::<Option<()>>().await
    };
    let sit = get(async move |caller, cheat| sit(caller, cheat).await.unwrap_or(()));
    let url = serve(leader.router().route("/sit/{cheat}", sit));
    for cheat in 0..OPERATORS + SEQUENCERS {
        let address = std::net::IpAddr::from([127, 0, 1, cheat]);
        let http = reqwest::Client::builder().no_proxy().local_address(address).build().unwrap();
        let url = format!("{url}/sit/{cheat}");
        tokio::spawn(async move {
            loop {
                let _hung_up_on = http.get(&url).send().await;
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        });
        all_seated.recv().await;
    }

    let client = leader.client(&[url]);
    tokio::spawn(follower::follow(follower.replica.clone(), client, &Monitor::new("test")));
    let caught_up = reaches(&follower.replica, &leader.replica);
    assert!(tokio::time::timeout(Duration::from_secs(60), caught_up).await.is_ok());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stranger_that_asks_for_old_blocks_by_the_thousand_doesnt_hold_up_a_follower() {
    let (leader, follower) = (Chain::started(), Chain::at_genesis());
    leader.grow((0..12_000).map(|nonce| leader.pay(nonce, 1)).collect());
    let url = leader.serve();
    let client = leader.client(std::slice::from_ref(&url));
    tokio::spawn(follower::follow(follower.replica.clone(), client, &Monitor::new("test")));
    (0..300).for_each(|_| drop(leader.grow(Vec::new())));
    reaches(&follower.replica, &leader.replica).await;
    let call = quay_state::codec::encode(&Follow { after: QuayHeight(1) });
    for _connection in 0..8 {
        let http = reqwest::Client::builder().no_proxy().http2_prior_knowledge();
        let http = http.local_address(std::net::IpAddr::from([127, 0, 1, 1]));
        let http = http.http2_initial_stream_window_size(0).build().unwrap();
        for _ in 0..1_000 {
            let call = http.post(format!("{url}{}", Follow::PATH)).body(call.clone());
            tokio::spawn(async move {
                loop {
                    let _never_read = call.try_clone().unwrap().send().await;
                }
            });
        }
    }
    tokio::time::sleep(Duration::from_secs(3)).await;
    let began = std::time::Instant::now();
    for _ in 0..3 {
        leader.grow(Vec::new());
        reaches(&follower.replica, &leader.replica).await;
    }
    println!("three blocks took {:?}", began.elapsed());
    assert!(began.elapsed() < Duration::from_secs(10));
}

#[tokio::test]
async fn a_snapshot_comes_in_chunks_that_never_make_its_follower_greedy() {
    let leader = Chain::started();
    let pay = |nth: u64| {
        let to = AccountId(std::array::from_fn(|at| nth.to_be_bytes()[at % 8]));
        let action = Action::transfer(to, Amount::ONE_SAT);
        payer().sign(leader.replica.network().id, Nonce(nth), FEE, action)
    };
    leader.grow((0..12_000).map(pay).collect());
    let mut download = leader.client(&[leader.serve()]).snapshot(QuayHeight(2)).await.unwrap();
    let chunk = download.next().await.unwrap();
    assert!(
        !chunk.last && quay_state::codec::encoded_bytes(&chunk) < node_runtime::UNSAMPLED_BYTES
    );
}

#[tokio::test]
async fn a_follower_with_a_members_key_asks_for_blocks_as_that_member() {
    let (leader, follower) = (Chain::started(), Chain::at_genesis());
    leader.grow(Vec::new());
    let key = "01".repeat(32).parse().unwrap();
    let own = node_runtime::Credentials::of_member(None, key, move |proven| {
        (proven == key.x_only_public_key().0).then(|| ("operator 7".to_owned(), 1))
    });
    let members_only = async |Extension(caller): Extension<Caller>,
                              call: axum::extract::Request| {
        caller.is_vouched().then_some(call).ok_or(axum::http::StatusCode::TOO_MANY_REQUESTS)
    };
    let routes = leader.router().layer(axum::middleware::map_request(members_only));
    let listener = node_runtime::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let urls = [format!("http://{}", listener.local_addr().unwrap())];
    tokio::spawn(node_runtime::serve_with(listener, own, routes, node_runtime::Shutdown::new()));

    let options = quay_client::Options { member_key: Some(key), ..Default::default() };
    let network = leader.replica.network().clone();
    let client = quay_client::Client::with_options(network, urls, options).unwrap();
    tokio::spawn(follower::follow(follower.replica.clone(), client, &Monitor::new("test")));
    reaches(&follower.replica, &leader.replica).await;
}
