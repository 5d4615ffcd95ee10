//! Keelchain nodes that have no fee estimate.

use keel_client::Quirks;
use quay_state::keys;

use super::yard::{Yard, until};

#[tokio::test(flavor = "multi_thread")]
async fn with_no_estimate_quays_going_rate_is_what_full_blocks_cost() {
    let yard = Yard::start().await;
    let going_rate = async || Some(yard.read(keys::keelchain(&())).await?.fee_rate);
    let normal = yard.bridge.blueprint.settings.params.normal_fee_rate;
    let controls = &yard.bridge.controls;
    controls.set_quirks(&Quirks { no_estimate: true, ..Quirks::default() }).await.unwrap();
    controls.set_strangers(1.02, 10.0).await.unwrap();
    yard.mine(1).await;
    let near = params::scale(normal, 800)..params::scale(normal, 2_000);
    until("a higher going rate", async || going_rate().await.filter(|it| near.contains(it))).await;
}
