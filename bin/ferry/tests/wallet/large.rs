//! A withdrawal of more than the operators hold.

use bitcoin::Amount;
use serde_json::Value;

use super::user::Town;

/// Each of the four operators can front two of these parts of 20 coins, and no third.
#[tokio::test(flavor = "multi_thread")]
async fn a_user_is_told_what_comes_first_and_is_asked_before_going_past_the_two_hours() {
    let town = Town::with(|blueprint| {
        blueprint.settings.batch_max = Amount::from_int_btc(20);
        blueprint.operator_coins = Amount::from_int_btc(50);
    })
    .await;
    town.bridge.start_mining().await.unwrap();
    let alice = town.user("alice").await;
    let gift = bitcoin::TxOut { value: Amount::from_int_btc(310), script_pubkey: alice.script() };
    town.bridge.controls.fund(&[gift]).await.unwrap();
    alice.run("deposit 305").await;

    // An operator that a busy machine has had suspended counts again once it is back.
    let comes_first = |quote: &Value, coins: u64, blocks: u32| {
        quote["first_amount"] == coins * 100_000_000 && quote["first_blocks"] == blocks
    };
    let is_prompt = |quote: &Value| comes_first(quote, 100, 1) && quote["warnings"].is_null();
    alice.until("withdraw 100 --quote", is_prompt).await;
    let is_staged =
        |quote: &Value| comes_first(quote, 160, 2) && quote["expected_blocks"].as_u64() > Some(12);
    alice.until("withdraw 300 --quote", is_staged).await;

    let before = alice.run("balance").await;
    let asked = alice.run_unagreed("withdraw 300").await;
    for words in ["too few coins", "and the rest in", "outside the promise", "nothing was sent"] {
        assert!(asked.contains(words), "{asked}");
    }
    assert_eq!(alice.run("balance").await["quay"], before["quay"]);
    // Quay would refuse this if it asked for a deadline.
    alice.run("withdraw 300 --no-wait").await;
    assert!(alice.run("balance").await["quay"].as_u64() < Some(5 * 100_000_000));
}
