//! A bridge with the shipped turns and nothing to do, on which someone is always away.

use std::time::{Duration, Instant};

use bitcoin::Amount;
use harness::{bridge::Wallets, cluster::Disk};
use params::QUAY_REST_MAX;
use quay_state::{Action, bridge::Settings, keys};

use super::yard::{PATIENCE, Yard, operator, sequencer, until};

const TURN_MS: u64 = 30_000;
/// Several times what a leader that is awake takes between blocks.
const RESTED: Duration = Duration::from_secs(3);

async fn start() -> Yard {
    let yard = Yard::with(|blueprint| {
        blueprint.turn_ms = TURN_MS;
        blueprint.settings.signing_ms = Settings::least_signing_ms(4, TURN_MS);
    })
    .await;
    yard.cross().await;
    yard
}

async fn height(yard: &Yard) -> u64 {
    yard.quay.head().await.unwrap().value.height.0
}

/// Returns once no block has come for [`RESTED`].
async fn until_it_rests(yard: &Yard) {
    until("a rest", async || {
        let before = height(yard).await;
        until("a block", async || (height(yard).await > before).then_some(())).await;
        let newest = height(yard).await;
        tokio::time::sleep(RESTED).await;
        (height(yard).await == newest).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_bridge_rests_with_no_alarm_and_then_sweeps_a_deposit_by_one_plan() {
    let yard = start().await;
    let cluster = &yard.bridge.cluster;
    cluster.kill(&[operator(3)]);
    until("a listing", async || (yard.listers_of(operator(3)).await == 4).then_some(())).await;
    until_it_rests(&yard).await;
    let before = height(&yard).await;
    tokio::time::sleep(3 * QUAY_REST_MAX).await;
    let blocks = height(&yard).await - before;
    assert!((2..=10).contains(&blocks), "{blocks} blocks, where a Quay that is awake makes 75");
    for node in (0..3).flat_map(|index| [operator(index), sequencer(index)]) {
        assert_eq!(cluster.health(node).await.unwrap().problems(), [""; 0], "{node}");
    }
    yard.cross().await;
    assert_eq!(yard.read(keys::counters(&())).await.unwrap().plans, 2);
    assert_eq!(yard.named_in_logs("spoilt a plan"), [].into());
}

/// Each of these waits for a block that no request causes.
#[tokio::test(flavor = "multi_thread")]
async fn a_rejection_and_a_followers_start_wake_quay() {
    let yard = start().await;
    let cluster = &yard.bridge.cluster;
    let stranger = yard.quay.signer(quay_state::AccountKey::from_seed([77; 32]));
    let unfunded = Action::transfer(Wallets::key(0).id(), Amount::ONE_SAT);
    let unfunded = stranger.sign(yard.quay.network().fee, unfunded);
    for node in [sequencer(1), operator(1)] {
        until_it_rests(&yard).await;
        let url = format!("{}/v1/requests", cluster.url(node));
        let answer = reqwest::Client::new().post(url).json(&unfunded).send().await.unwrap();
        assert_eq!(answer.status(), 422, "{node}: {:?}", answer.text().await);
    }

    cluster.kill(&[sequencer(3), operator(2)]);
    until("a listing", async || (yard.listers_of(operator(2)).await == 3).then_some(())).await;
    until_it_rests(&yard).await;
    let (before, began) = (height(&yard).await, Instant::now());
    cluster.start(&[operator(2)], Disk::Kept).unwrap();
    cluster.wait_ready(&[operator(2)], PATIENCE).await.unwrap();
    let has_woken = height(&yard).await > before + 1 || began.elapsed() < QUAY_REST_MAX - RESTED;
    assert!(has_woken, "it waited for the rest to end");
}
