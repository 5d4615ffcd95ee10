//! `ferry wallet withdraw --no-deadline`.

use bitcoin::Amount;

use super::{units, user::Town};

/// The one lane can promise three batches of a tenth of a coin.
#[tokio::test(flavor = "multi_thread")]
async fn a_user_who_is_refused_is_told_of_the_choice_and_is_paid_after_making_it() {
    let town = Town::with(|blueprint| {
        (blueprint.lanes, blueprint.adds_lanes) = (2, false);
        blueprint.settings.batch_max = Amount::ONE_BTC / 10;
    })
    .await;
    town.bridge.start_mining().await.unwrap();
    let alice = town.funded_user("alice").await;
    alice.run("deposit 2").await;
    let before = alice.run("balance").await;

    let refusal = alice.fail("withdraw 0.5").await;
    assert!(
        refusal.contains("--no-deadline") && refusal.contains("outside the promise"),
        "{refusal}"
    );
    assert_eq!(alice.run("balance").await["quay"], before["quay"]);
    alice.run("withdraw 0.5 --no-deadline").await;
    let paid = units(&before["keelchain"]) + 50_000_000;
    alice.until("balance", |balance| units(&balance["keelchain"]) == paid).await;
}
