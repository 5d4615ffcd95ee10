//! An indexer gives a whole answer, or says that it can't.

use std::time::Duration;

use axum::body::{Body, HttpBody, to_bytes};
use axum::http::{Request, Version};
use indexer::history::{Gap, Position};
use testkit::world::{By, World, coins};
use tower::ServiceExt;

use crate::archive::serve;
use crate::databases::{Engine, on_both};
use crate::history::{SHOP, Story};
use crate::pages::address;
use crate::served::{Served, refounded};

on_both!(a_database_that_fell_behind_keeps_the_checkpoint_that_mends_it);

#[tokio::test]
async fn the_history_answers_from_min_height_or_not_at_all() {
    let mut served = Served::new().indexed(Engine::Sqlite).await;
    let height = served.get("/v1/history/items").await["height"].as_u64().unwrap();
    let [page, export] = ["", "/csv"].map(|end| format!("account/{}{end}?", address(SHOP)));
    for path in [&page, &export, "items?", "stats?", "search?q=1&"] {
        for (floor, status) in [(height, 200), (height + 1, 503)] {
            let answer = served.call(&format!("/v1/history/{path}min_height={floor}")).await;
            assert_eq!(answer.status(), status, "{path}");
        }
    }
}

/// There, a connection that is cut looks like the end of an answer that has no length.
#[tokio::test]
async fn an_export_has_its_length_in_http_1_0() {
    let mut served = Story::told(Engine::Sqlite).await.served;
    let path = format!("/v1/history/account/{}/csv", address(SHOP));
    let whole = to_bytes(served.call(&path).await.into_body(), usize::MAX).await.unwrap();
    let call = Request::get(path).version(Version::HTTP_10).body(Body::empty()).unwrap();
    let body = served.router.clone().oneshot(call).await.unwrap().into_body();
    assert_eq!(body.size_hint().exact(), Some(whole.len() as u64));
    assert_eq!(to_bytes(body, usize::MAX).await.unwrap(), whole);
}

async fn a_database_that_fell_behind_keeps_the_checkpoint_that_mends_it(engine: Engine) {
    let mut served = Served::new().indexed(engine).await;
    served.catch_up().await;
    let (index, held) = (served.index.clone().unwrap(), served.replica.head().height().0);
    for height in [held, held + 5] {
        index.save_checkpoint_part(height, 0, vec![1]).await.unwrap();
    }
    assert_eq!(index.checkpoint_below(held + 1).await.unwrap(), held);
    let gap = Gap { first_height: held + 1, last_height: held + 5 };
    assert_eq!(index.coverage().await.unwrap().gaps, [gap]);
}

#[tokio::test]
async fn a_replay_passes_no_event_that_is_still_to_be_sent() {
    let story = Story::told(Engine::Sqlite).await;
    let index = story.served.index.as_ref().unwrap();
    let [early, reached, late] = [2, 5, 9].map(|height| Position::new(height, 0));
    index.advance("shop", Position::default(), reached).await.unwrap();
    for (after, place) in [(late, reached), (early, early)] {
        index.replay("shop", after).await.unwrap();
        assert_eq!(index.next_for("shop").await.unwrap().0, place);
    }
}

/// A node that follows one side of a fork, and an indexer of the other.
async fn two_sides() -> (Served, Served) {
    let (mut kept, mut lost) = (Served::new(), Served::new().indexed(Engine::Sqlite).await);
    lost.world.withdraw(coins(7));
    lost.catch_up().await;
    kept.world.withdraw(coins(3));
    kept.world.land(Vec::new());
    (kept, lost)
}

#[tokio::test]
async fn an_index_of_blocks_that_quay_dropped_takes_no_more_and_answers_nothing() {
    let (mut kept, mut lost) = two_sides().await;
    kept.index = lost.index.clone();
    assert!(kept.try_catching_up().await.is_err());
    assert_eq!(lost.call("/v1/history/items").await.status(), 500);
}

/// Whether an index of one withdrawal still answers, after its replica skips to a Quay that `seats` of
/// the sequencers restarted. `is_dropped` says whether Quay went on from before that withdrawal.
async fn answers_after_a_skip(is_dropped: bool, seats: std::ops::Range<u8>) -> bool {
    let (mut kept, mut away) = (Served::new(), Served::new().indexed(Engine::Sqlite).await);
    away.world.withdraw(coins(7));
    away.catch_up().await;
    if !is_dropped {
        kept.world.withdraw(coins(7));
        kept.catch_up().await;
    }
    kept.world.restart(seats);
    kept.world.withdraw(coins(3));
    kept.catch_up().await;
    kept.index = away.index.clone();
    kept.world.land(Vec::new());
    let is_recorded = kept.try_catching_up().await.is_ok();
    assert_eq!(away.call("/v1/history/items").await.status() == 200, is_recorded);
    is_recorded
}

#[tokio::test]
async fn nor_does_one_whose_replica_skipped_past_it() {
    assert!(!answers_after_a_skip(true, 0..3).await, "it lists what Quay dropped");
    assert!(answers_after_a_skip(false, 0..3).await, "a restart that dropped nothing");
    assert!(answers_after_a_skip(true, 0..1).await, "one cheat can make an index disown itself");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_side_is_found_out_by_whichever_source_could_fill_the_gap_after_it() {
    for has_blocks in [true, false] {
        let (mut kept, mut lost) = (Served::new().indexed(Engine::Sqlite).await, Served::new());
        lost.world.withdraw(coins(7));
        lost.catch_up().await;
        for amount in 1..4 {
            kept.world.withdraw(coins(amount));
        }
        kept.catch_up().await;
        let (folder, monitor) = (tempfile::tempdir().unwrap(), node_runtime::Monitor::new("test"));
        let (network, genesis) = (kept.replica.network().clone(), kept.world.genesis.clone());
        let [kept_url, lost_url] = [&kept, &lost].map(|it| vec![serve(it.router.clone())]);
        let client = |urls| quay_client::Client::new(network.clone(), urls).unwrap();
        let index = indexer::Index::open(&folder.path().join("index"), network.id).await.unwrap();
        let own = replica::Replica::open(&folder.path().join("own"), &genesis, <_>::default());
        let (own, tip) = (own.unwrap(), lost.replica.head().height());
        let mut heads = own.watch();
        tokio::select! {
            stopped = follower::follow_into(own, Some(index.clone()), client(&lost_url), &monitor) => panic!("{stopped}"),
            _ = heads.wait_for(|it| it.height() == tip) => {}
        }

        index.skip_to(kept.replica.head().height()).await.unwrap();
        let sources = follower::Sources {
            blocks: has_blocks.then(|| (kept_url.clone(), genesis, folder.path().join("replay"))),
            history: (!has_blocks).then(|| client(&kept_url)),
            ..<_>::default()
        };
        let verdict = async {
            while index.coverage().await.is_ok_and(|it| !it.gaps.is_empty()) {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            index.coverage().await
        };
        let verdict = tokio::select! {
            () = follower::keep_whole(index.clone(), kept.replica.clone(), sources, monitor) => unreachable!(),
            verdict = tokio::time::timeout(Duration::from_secs(120), verdict) => verdict.unwrap(),
        };
        assert!(matches!(verdict, Err(indexer::Error::OtherChain(_))), "{verdict:?}");
    }
}

#[tokio::test]
async fn a_cursor_from_a_bridge_that_this_one_replaces_is_refused() {
    let (user, mut given) = (address(By::User), Vec::<(String, u64)>::new());
    let list = format!("/v1/history/account/{user}?order=oldest&kind=withdrawal");
    let export = format!("/v1/history/account/{user}/csv?kind=withdrawal");
    for world in [World::new(), refounded(World::new()), refounded(refounded(World::new()))] {
        let mut served = Served::of(world).indexed(Engine::Sqlite).await;
        let ids = [1, 2].map(|amount| served.world.withdraw(coins(amount)).0);
        let page = served.get(&format!("{list}&limit=1")).await;
        let cursor = page["next_cursor"].as_str().unwrap().to_owned();
        assert_eq!(page["items"][0]["cursor"], cursor);
        assert_eq!(served.get(&format!("{list}&cursor={cursor}")).await["items"][0]["id"], ids[1]);
        let paths = |cursor: &str| {
            let stream = format!("/v1/wallets/{user}/updates?cursor={cursor}.0.0.0");
            [format!("{list}&cursor={cursor}"), format!("{export}&cursor={cursor}"), stream]
        };
        for path in paths(&cursor) {
            assert_eq!(served.call(&path).await.status(), 200, "{path}");
        }
        for (old_cursor, old_id) in &given {
            for path in paths(old_cursor) {
                assert!(served.call(&path).await.status().is_client_error(), "{path}");
            }
            assert!(ids[0] > *old_id);
            assert_eq!(served.call(&format!("withdrawals/{old_id}")).await.status(), 404);
        }
        given.push((cursor, ids[1]));
    }
}
