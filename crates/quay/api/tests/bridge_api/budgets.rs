//! No route of the API works outside its caller's budget. Sequencers, operators and relays all serve these.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::body::Body;
use axum::response::Response;
use futures::{FutureExt, StreamExt};
use node_runtime::Job;
use quay_client::wire::*;
use quay_state::bridge::{CrossingId, Demand, WithdrawalId};
use quay_state::{Action, Amount, Blob, Nonce, QuayHeight, codec};
use serde_json::json;
use testkit::world::By;

use crate::archive::serve;
use crate::databases::Engine;
use crate::history::Story;
use crate::pages::address;
use crate::served::Served;

const KINDS: [Job; 3] = [Job::Ordinary, Job::Blocks, Job::Keelchain];

/// The paths that a router has, which it shows only when it is printed.
pub fn paths_of(router: &axum::Router) -> BTreeSet<String> {
    let printed = format!("{router:?}");
    let paths = printed.split('"').filter(|it| it.starts_with('/') && it.len() > 1);
    paths.filter(|it| !it.contains("fallback")).map(str::to_owned).collect()
}

/// A call that `path` takes: its target, and its body if it is a POST.
pub async fn sample(path: &str, served: &mut Served) -> (String, Option<Vec<u8>>) {
    let (user, network, min_height) =
        (address(By::User), served.replica.network().clone(), QuayHeight(1));
    let mut newest = async |kind, field: &str| {
        let page = served.get(&format!("/v1/history/items?kind={kind}&limit=1")).await;
        page["items"][0][field].as_str().unwrap().to_owned()
    };
    let (id, outpoint) = (newest("transfer", "request").await, newest("deposit", "outpoint").await);
    let pay = Action::transfer(By::Stranger.key().id(), Amount::ONE_SAT);
    let request = By::User.key().sign(network.id, Nonce(2_000_000), network.fee, pay);
    let keys = Vec::from_iter((0..20).map(|nth| Blob::from(vec![nth])));
    let body = match path.trim_start_matches("/v1/rules-4") {
        Submit::PATH => {
            Some(codec::encode(&Submit { min_height, requests: vec![request], is_repeat: true }))
        }
        Read::PATH => Some(codec::encode(&Read { min_height, keys })),
        Lookup::PATH => Some(codec::encode(&Lookup {
            min_height,
            id: serde_json::from_value(json!(id)).unwrap(),
        })),
        Follow::PATH | FollowLight::PATH | "/v1/binary/follow-rules-4" => {
            Some(codec::encode(&Follow { after: min_height }))
        }
        Snapshot::PATH => Some(codec::encode(&Snapshot { min_height })),
        Piece::PATH => {
            let height = served.replica.snapshot().unwrap().header.height;
            Some(codec::encode(&Piece { height, subtrie: Default::default() }))
        }
        Handovers::PATH => Some(codec::encode(&Handovers { from: 0 })),
        AttestedCheckpoint::PATH => Some(codec::encode(&AttestedCheckpoint)),
        HoldCheckpoint::PATH => Some(codec::encode(&HoldCheckpoint { height: min_height })),
        Newest::PATH => Some(codec::encode(&Newest)),
        quay_client::wire::Wake::PATH => Some(codec::encode(&quay_client::wire::Wake)),
        Demand::PATH => Some(codec::encode(&Demand {
            amount: bitcoin::Amount::ONE_BTC,
            parts: 1,
            has_deadline: true,
        })),
        Search::PATH => Some(codec::encode(&Search::One(CrossingId::Withdrawal(WithdrawalId(0))))),
        ListDeposits::PATH => Some(codec::encode(&ListDeposits { account: user.id(), min_height })),
        FillGap::PATH => Some(codec::encode(&FillGap { first: 0, end: 1 })),
        ListGapEnds::PATH => Some(codec::encode(&ListGapEnds)),
        CopyHistory::PATH => {
            Some(codec::encode(&CopyHistory { network: network.id, cursor: "0-0".into() }))
        }
        "/v1/rows" => Some(json!(keys).to_string().into()),
        "/v1/requests" => Some(json!(request).to_string().into()),
        _ => None,
    };
    let query = match path {
        "/v1/blocks" => "?after=1".into(),
        "/v1/history/search" => "?q=0".into(),
        "/v1/bridge/quotes/deposit" => "?amount=100000000".into(),
        "/v1/bridge/quotes/withdrawal" => {
            "?amount=100000000&address=bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080".into()
        }
        "/v1/bridge/address" => format!(
            "?account={user}&refund_key=79be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798"
        ),
        _ => String::new(),
    };
    let target =
        path.replace("requests/{id}", &format!("requests/{id}")).replace("{outpoint}", &outpoint);
    let target = target.replace("request/{id}", &format!("request/{id}"));
    let target = target.replace("withdrawals/{id}", "withdrawals/0").replace("{type}", "account");
    (target.replace("{id}", &user.to_string()) + &query, body)
}

/// Each route is called while all of its caller's places are taken. It may answer, or wait for a place,
/// but it may start no job on another thread, and its answer's stream must find those places taken too.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_route_works_outside_its_callers_budget() {
    let mut served = Story::told(Engine::Sqlite).await.served;
    let (threads, escapes) = (Arc::<AtomicUsize>::default(), Arc::<AtomicUsize>::default());
    let (started, escaped) = (threads.clone(), escapes.clone());
    let watch_streams = axum::middleware::map_response(move |answer: Response| {
        let escaped = escaped.clone();
        let note = move |_: &_| {
            let is_outside = matches!(Job::Ordinary.place().now_or_never(), Some(None));
            escaped.fetch_add(is_outside.into(), Ordering::Relaxed);
        };
        std::future::ready(
            answer.map(|body| Body::from_stream(body.into_data_stream().inspect(note))),
        )
    });
    let take_all = async || {
        let all_of = |kind: Job| std::iter::from_fn(move || kind.place().now_or_never()?);
        KINDS.into_iter().flat_map(all_of).for_each(|place| place.forget());
    };
    let routes =
        served.router.clone().layer(watch_streams).route("/take-all", axum::routing::get(take_all));
    let (stop, (listening, url)) = (node_runtime::Shutdown::new(), tokio::sync::oneshot::channel());
    let _stops = stop.clone().drop_guard();
    std::thread::spawn(move || {
        // Every thread that this runtime starts is one for a job.
        let mut node = tokio::runtime::Builder::new_current_thread();
        node.enable_all().on_thread_start(move || _ = started.fetch_add(1, Ordering::Relaxed));
        node.build().unwrap().block_on(async {
            listening.send(serve(routes)).unwrap();
            stop.cancelled().await;
        });
    });
    let (url, paths) = (url.await.unwrap(), paths_of(&served.router));
    assert!(paths.contains(Snapshot::PATH) && paths.contains("/v1/blocks/updates"), "{paths:?}");
    let http = tls::client().http2_prior_knowledge().build().unwrap();
    http.get(format!("{url}/take-all")).send().await.unwrap();
    let unlimited = serve(served.router.clone());
    for path in &paths {
        let (target, body) = sample(path, &mut served).await;
        let call = |url: &str| match &body {
            Some(body) => http
                .post(format!("{url}{target}"))
                .header("content-type", "application/json")
                .body(body.clone()),
            None => http.get(format!("{url}{target}")),
        };
        let status = call(&unlimited).send().await.unwrap().status();
        assert!(
            ![400, 404, 405, 415].contains(&status.as_u16()),
            "{path} needs a sample: {status}"
        );
        _ = tokio::time::timeout(Duration::from_millis(200), async {
            call(&url).send().await?.bytes().await
        })
        .await;
        assert_eq!(threads.load(Ordering::Relaxed), 0, "{path} starts a job with no place");
        assert_eq!(escapes.load(Ordering::Relaxed), 0, "{path} streams outside its caller's share");
    }
}
