//! The final answers that a request gets once it can't land, by the client and over HTTP.

use quay_client::Error;
use quay_state::{
    Action, Amount, Expiry, Fate, Forge, Genesis, MAX_NONCE_RUNS, Nonce, Rejection, Request,
    bridge::Upgrades,
};
use replica::Options;
use serde_json::Value;

use crate::follower::chain::{Chain, SHOP, payer};

/// Dates a block after the expiry of whatever a client's signer has signed so far.
const PAST_EXPIRY_MS: i64 = -122_000;

/// The status and body that `POST /v1/requests` answers with.
async fn post(url: &str, request: &Request) -> (u16, Value) {
    let sent = reqwest::Client::new().post(format!("{url}/v1/requests")).json(request).send();
    let answer = sent.await.unwrap();
    (answer.status().as_u16(), answer.json().await.unwrap())
}

#[tokio::test]
async fn a_held_request_is_settled_by_the_first_block_past_its_expiry() {
    let chain = Chain::started();
    let url = chain.serve();
    let [client, stranger] = [(); 2].map(|()| chain.client(std::slice::from_ref(&url)));
    let pay = Action::transfer(SHOP, Amount::ONE_SAT);
    let held = client.signer(payer()).sign(client.network().fee, pay);
    chain.grow_dated(0, Vec::new());
    assert_eq!(client.fate(&held).await.unwrap().value, Fate::Open);

    let expire = async { chain.grow_dated(PAST_EXPIRY_MS, Vec::new()) };
    let (settled, ()) = tokio::join!(client.settle(&held), expire);
    assert!(matches!(settled, Err(Error::Expired(_))), "{settled:?}");
    let sent = stranger.submit(held.clone()).await;
    assert!(matches!(sent, Err(Error::Expired(_))), "{sent:?}");
    let (status, body) = post(&url, &held).await;
    assert_eq!((status, body["code"].as_str()), (410, Some("expired")));
    assert!(body["proof"]["head"]["header"]["time_ms"].as_u64() >= Some(held.expiry_s.time_ms()));
    assert!(chain.propose(vec![held]).body.requests.is_empty());
}

#[tokio::test]
async fn a_rejected_request_that_a_cheat_lands_in_time_is_settled_by_its_outcome() {
    let chain = Chain::started();
    let client = chain.client(&[chain.serve()]);
    let (fee, signer) = (client.network().fee, client.signer(payer()));
    let overdraft = signer.sign(fee, Action::transfer(SHOP, Amount::MAX_MONEY));
    let rejected = client.submit(overdraft.clone()).await;
    assert!(matches!(rejected, Err(Error::Rejected(Rejection::WouldBeRefused(_)))), "{rejected:?}");
    chain.grow_dated(0, vec![overdraft.clone()]);
    chain.grow_dated(PAST_EXPIRY_MS, Vec::new());

    assert!(!client.settle(&overdraft).await.unwrap().value.is_accepted(), "it paid its fee");
    assert!(client.submit(overdraft).await.is_ok(), "an expired request keeps its first outcome");
}

#[tokio::test]
async fn a_request_whose_nonce_a_rival_spent_is_never_called_paid() {
    let chain = Chain::started();
    let url = chain.serve();
    chain.grow(vec![chain.pay(1, 50)]);
    let (status, body) = post(&url, &chain.pay(1, 51)).await;
    assert_eq!((status, body["code"].as_str()), (410, Some("undetermined")));
}

#[tokio::test]
async fn a_request_with_no_expiry_gets_its_verdict_without_being_sent() {
    let chain = Chain::started();
    let client = chain.client(&[chain.serve()]);
    chain.grow(vec![chain.pay(1, 50)]);
    let old = |nonce| Request { expiry_s: Expiry(0), ..chain.pay(nonce, 50) };
    assert!(matches!(client.submit(old(1)).await, Err(Error::Undetermined(Fate::NonceSpent))));
    assert!(matches!(client.submit(old(2)).await, Err(Error::Expired(_))));
}

#[tokio::test]
async fn a_request_with_no_expiry_is_open_in_a_state_from_before_expiry() {
    let chain = Chain::founded(Options::default(), |genesis| {
        let mut state = genesis.state().unwrap();
        state.upgrades.insert((), Upgrades::at(2));
        Genesis::new(state.rules().clone(), &state)
    });
    chain.grow(Vec::new());
    let old = Request { expiry_s: Expiry(0), ..chain.pay(1, 50) };
    assert_eq!(chain.client(&[chain.serve()]).fate(&old).await.unwrap().value, Fate::Open);
}

#[tokio::test]
async fn a_signer_whose_clock_is_slow_goes_by_quays() {
    let chain = Chain::started();
    let client = chain.client(&[chain.serve()]);
    chain.grow_dated(-3_600_000, Vec::new());
    client.refresh().await.unwrap();
    let paid = client.transfer(&client.signer(payer()), SHOP, Amount::ONE_SAT).await;
    assert!(paid.unwrap().value.is_accepted());
}

#[tokio::test]
async fn programs_that_share_a_key_each_get_every_payment_made() {
    let chain = Chain::started();
    let client = chain.client(&[chain.serve()]);
    let signers = [(); 2].map(|()| client.signer(payer()));
    let pay = |nth: usize| client.transfer(&signers[nth % 2], SHOP, Amount::ONE_SAT);
    futures::future::try_join_all((0..2_000).map(pay)).await.unwrap();
    assert_eq!(client.account(&SHOP).await.unwrap().value.balance.to_sat(), 2_000);
}

#[tokio::test]
async fn a_kept_signer_loses_no_nonce_to_other_programs_gaps() {
    let chain = Chain::started();
    let client = chain.client(&[chain.serve()]);
    let kept = client.signer(payer());
    let first = kept.sign(client.network().fee, Action::transfer(SHOP, Amount::ONE_SAT));
    let Nonce(after) = first.nonce;
    client.submit(first).await.unwrap();
    chain.grow((1..MAX_NONCE_RUNS as u64).map(|run| chain.pay(after + 10 + 2 * run, 1)).collect());

    assert!(client.transfer(&kept, SHOP, Amount::ONE_SAT).await.unwrap().value.is_accepted());
}

#[tokio::test]
async fn a_request_is_undetermined_only_if_no_node_has_its_outcome() {
    let (keeper, forgetful) = (Chain::at_genesis(), Chain::keeping(1));
    for nonce in 0..10 {
        forgetful.replica.confirm(vec![keeper.grow(vec![keeper.pay(nonce, 1)])]).unwrap();
    }
    let paid = keeper.pay(0, 1);
    assert_eq!(forgetful.replica.height_of(&paid.id()), None);
    let urls = [&forgetful, &forgetful, &forgetful, &keeper].map(|it| it.serve());
    for _ in 0..30 {
        assert!(keeper.client(&urls).settle(&paid).await.unwrap().value.is_accepted());
    }
}
