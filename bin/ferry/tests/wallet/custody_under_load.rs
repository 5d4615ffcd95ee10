//! A hot key's limit, and cancellations, with many requests in flight while a sequencer is killed.

use bitcoin::Amount;
use futures::future::join_all;
use harness::bridge::SEQUENCER;
use quay_state::bridge::{BridgeAction, WithdrawalId, WithdrawalStatus};
use quay_state::{Action, Refusal};
use wallet::Bridge;

use super::user::{PATIENCE, Town};
use crate::verdicts::answer;

fn kill_a_sequencer(town: &Town) {
    town.bridge.cluster.kill(&town.bridge.cluster.nodes_of(SEQUENCER)[..1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn of_hundreds_of_payments_at_once_a_hot_key_makes_just_those_that_its_limit_covers() {
    let town = Town::start().await;
    let (firm, bob) = (town.funded_user("firm").await, town.user("bob").await);
    firm.run("deposit 9").await;
    let (owner, hot) = (bob.account(), firm.account());
    firm.run(&format!(
        "policy set --threshold 1 --owner {owner} --hot-key {hot} --daily-limit 2.005"
    ))
    .await;
    let bridge = Bridge::new(town.bridge.public.clone()).unwrap();
    bridge.quay.refresh().await.unwrap();

    let (signer, fee) = (bridge.quay.signer(firm.key()), bridge.quay.network().fee);
    let (payee, amount) = (bob.key().id(), Amount::ONE_BTC / 100);
    let pay = async |nth| {
        let answer = answer(&bridge.quay, signer.sign(fee, Action::transfer(payee, amount))).await;
        if nth == 0 {
            kill_a_sequencer(&town);
        }
        assert!(matches!(answer, Ok(_) | Err(Refusal::OverLimit { .. })), "{answer:?}");
        u64::from(answer.is_ok())
    };
    assert_eq!(join_all((0..400).map(&pay)).await.into_iter().sum::<u64>(), 200);
    assert_eq!(bridge.quay.account(&payee).await.unwrap().value.balance, amount * 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn withdrawals_whose_cancels_race_their_batches_are_paid_or_returned_and_never_both() {
    let town = Town::with(|blueprint| blueprint.settings.finished_blocks = 2_000).await;
    town.bridge.start_mining().await.unwrap();
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    alice.run("deposit 9").await;
    let bridge = Bridge::new(town.bridge.public.clone()).unwrap();
    bridge.quay.refresh().await.unwrap();
    let (signer, fee) = (bridge.quay.signer(alice.key()), bridge.quay.network().fee);
    let balance = async || bridge.quay.account(&signer.id()).await.unwrap().value.balance;
    let before = balance().await;

    let race = async |nth: u64| {
        let amount = Amount::from_sat(1_000_000 + nth);
        let number =
            answer(&bridge.quay, bridge.withdrawal(&signer, bob.script(), amount, amount)).await;
        let withdrawal = WithdrawalId(number.unwrap().unwrap());
        if nth == 30 {
            kill_a_sequencer(&town);
        }
        let cancel = signer.sign(Amount::ZERO, BridgeAction::Cancel { withdrawal }.into());
        (withdrawal, answer(&bridge.quay, cancel).await.is_ok())
    };
    let ending = async |(id, is_cancelled)| loop {
        let row = bridge.read_withdrawal(id).await.unwrap().unwrap();
        match (row.status, is_cancelled) {
            (WithdrawalStatus::Reclaimed(_), true) => return None,
            (WithdrawalStatus::Paid(_), false) => return Some(row),
            (WithdrawalStatus::Reclaimed(_), false) | (_, true) => panic!("{id} is {row:?}"),
            _ => tokio::time::sleep(std::time::Duration::from_millis(200)).await,
        }
    };
    let mut raced = Vec::new();
    for wave in 0..10 {
        raced.extend(join_all((6 * wave..6 * wave + 6).map(&race)).await);
    }
    let endings = tokio::time::timeout(PATIENCE, join_all(raced.into_iter().map(&ending))).await;
    let paid = Vec::from_iter(endings.unwrap().into_iter().flatten());
    println!("{} of 60 were paid", paid.len());

    let spent: Amount = paid.iter().map(|row| row.amount + row.fee).sum();
    assert_eq!(balance().await, before - spent - fee * 60);
    let coins = bridge.keelchain.scan(&[bob.script()]).await.unwrap().unspents;
    let mut received = Vec::from_iter(coins.iter().map(|it| it.output.value));
    received.sort_unstable();
    assert_eq!(received, Vec::from_iter(paid.iter().map(|row| row.amount)));
}
