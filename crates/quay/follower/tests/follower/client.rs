//! What the client promises, at one honest node and among dishonest ones.

use std::time::Duration;

use quay_client::wire::{Code, MAX_BATCH};
use quay_client::{Client, Error, Options};
use quay_state::{AccountId, Amount, Fate, QuayHeight, Rejection, keys};

use crate::follower::chain::{Chain, SHOP, payer};

#[tokio::test]
async fn a_busy_wallet_has_thousands_in_flight() {
    let chain = Chain::started();
    let client = chain.client(&[chain.serve()]);
    let wallet = client.signer(payer());
    let transfers = (0..3000).map(|_| client.transfer(&wallet, SHOP, Amount::ONE_SAT));
    let outcomes = futures::future::try_join_all(transfers).await.unwrap();

    assert!(outcomes.iter().all(|outcome| outcome.value.is_accepted()));
    assert_eq!(client.account(&SHOP).await.unwrap().value.balance.to_sat(), 3000);
}

#[tokio::test]
async fn a_resend_gets_the_first_outcome_and_a_rival_or_a_forgery_does_not() {
    let chain = Chain::started();
    let client = chain.client(&[chain.serve(), chain.serve()]);
    let request = chain.pay(1, 50);
    assert!(client.outcome(request.id()).await.unwrap().is_none());
    let first = client.submit(request.clone()).await.unwrap();
    client.submit(chain.pay(2, 1)).await.unwrap();

    let again = client.submit(request.clone()).await.unwrap();
    let looked_up = client.outcome(request.id()).await.unwrap().unwrap();
    assert_eq!([again.evidence.height, looked_up.evidence.height], [first.evidence.height; 2]);

    let rival = client.submit(chain.pay(1, 51)).await;
    assert!(matches!(rival, Err(Error::Undetermined(Fate::NonceSpent))), "{rival:?}");
    let mut forgery = request;
    let quay_state::Authorization::Key(signature) = &mut forgery.signature else { unreachable!() };
    signature.0[0] ^= 1;
    let forgery = client.submit(forgery).await;
    assert!(matches!(forgery, Err(Error::Rejected(Rejection::BadSignature))), "{forgery:?}");
    assert_eq!(client.account(&SHOP).await.unwrap().value.balance.to_sat(), 51);
}

#[tokio::test]
async fn reads_that_share_a_call_each_get_their_own_row_and_see_their_callers_payment() {
    let chain = Chain::started();
    let client = chain.client(&[chain.serve(), chain.serve()]);
    let wallet = client.signer(payer());
    let pay_and_look = async |nth: u8| {
        let mut to = AccountId([0xee; 32]);
        to.0[0] = nth;
        client.transfer(&wallet, to, Amount::from_sat(nth.into())).await.unwrap();
        // This caller leaves once its read is queued.
        assert!(futures::FutureExt::now_or_never(client.account(&SHOP)).is_none());
        assert_eq!(client.account(&to).await.unwrap().value.balance.to_sat(), u64::from(nth));
    };
    futures::future::join_all((1..=255).map(pay_and_look)).await;
}

#[tokio::test]
async fn many_rows_and_absences_are_proved_in_one_call() {
    let chain = Chain::started();
    let client = chain.client(&[chain.serve()]);
    let mut wanted = vec![keys::accounts(&AccountId([0; 32])); MAX_BATCH];
    wanted[5] = keys::accounts(&payer().id());

    let rows = client.read_many(&wanted).await.unwrap().value;
    assert_eq!(rows.iter().flatten().count(), 1);
    assert_eq!(rows[5].as_ref().unwrap().balance, Amount::ONE_BTC);

    wanted.push(keys::accounts(&SHOP));
    let refused = client.read_many(&wanted).await;
    assert!(matches!(refused, Err(Error::Refused(problem)) if problem.code == Code::TooLarge));
}

#[tokio::test]
async fn a_node_below_the_floor_gives_no_answer_until_it_catches_up() {
    let (ahead, behind) = (Chain::started(), Chain::started());
    let run = ahead.grow(vec![ahead.pay(1, 50)]);
    let options = Options { timeout: Duration::from_secs(3), ..Options::default() };
    let client =
        Client::with_options(ahead.replica.network().clone(), [behind.serve()], options).unwrap();
    client.raise_floor(QuayHeight(2));

    assert!(matches!(client.account(&SHOP).await, Err(Error::Unavailable(_))));
    behind.replica.confirm(vec![run]).unwrap();
    assert_eq!(client.account(&SHOP).await.unwrap().value.balance.to_sat(), 50);
}

#[tokio::test]
async fn the_stream_leaves_a_node_that_holds_blocks_back() {
    let (one, other) = (Chain::started(), Chain::started());
    let mut blocks = one.client(&[one.serve(), other.serve()]).blocks(QuayHeight::GENESIS);
    let source = blocks.next().await.unwrap().evidence.node;

    let run = [&other, &one][source].grow(Vec::new());
    let next = blocks.next().await.unwrap();
    assert_eq!((next.value, next.evidence.node), (run, 1 - source));
}

#[tokio::test]
async fn two_certificates_for_one_height_stop_the_client() {
    let (one, other) = (Chain::started(), Chain::started());
    one.grow(vec![one.pay(1, 50)]);
    other.grow(vec![one.pay(1, 60)]);
    let client = one.client(&[one.serve(), other.serve()]);

    while client.head().await.is_ok() {}
    assert!(matches!(client.account(&SHOP).await, Err(Error::Fork(_))));
}

#[tokio::test]
async fn first_choices_take_the_calls_and_the_rest_serve_when_they_fail() {
    let chain = Chain::started();
    let node_asked = async |urls: [String; 3]| {
        let read_patience = std::time::Duration::from_secs(20);
        let options =
            quay_client::Options { first_choices: 1, read_patience, ..Default::default() };
        let client =
            quay_client::Client::with_options(chain.replica.network().clone(), urls, options);
        client.unwrap().head().await.unwrap().evidence.node
    };
    for _ in 0..10 {
        assert_eq!(node_asked([chain.serve(), chain.serve(), chain.serve()]).await, 0);
    }
    let broken = crate::follower::chain::serve(axum::Router::new());
    assert_ne!(node_asked([broken, chain.serve(), chain.serve()]).await, 0);
}
