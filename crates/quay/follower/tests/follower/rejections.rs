//! Some nodes reject a request, while another has taken it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::BoxFuture;
use node_runtime::Monitor;
use quay_api::{Sink, TurnedAway};
use quay_client::{Client, Error, Options};
use quay_state::{AccountKey, Action, Amount, Nonce, Rejection, Request};
use tokio::sync::{mpsc, watch};

use crate::follower::chain::{Chain, FEE, SHOP, payer, serve};

/// Takes every request, and leaves it to the test whether one lands.
struct Holder(mpsc::Sender<Request>);

impl Sink for Holder {
    fn submit(&self, requests: Vec<Request>) -> BoxFuture<'_, Vec<Result<(), TurnedAway>>> {
        let hold = |request| self.0.try_send(request).map_err(|_| TurnedAway::Busy);
        let verdicts = requests.into_iter().map(hold).collect();
        Box::pin(async { verdicts })
    }
}

/// A client that asks a holder first and then three honest nodes, and what the holder takes.
fn behind_a_holder(chain: &Arc<Chain>, timeout_s: u64) -> (Client, mpsc::Receiver<Request>) {
    let (holder, held) = mpsc::channel(64);
    let holder = Arc::new(Holder(holder));
    let holder = serve(quay_api::router(chain.replica.clone(), holder, &Monitor::new("test")));
    let urls = [holder, chain.serve(), chain.serve(), chain.serve()];
    let options = Options {
        first_choices: 1,
        submit_patience: Duration::from_millis(100),
        timeout: Duration::from_secs(timeout_s),
        ..Options::default()
    };
    (Client::with_options(chain.replica.network().clone(), urls, options).unwrap(), held)
}

fn pauper() -> AccountKey {
    AccountKey::from_seed([21; 32])
}

fn unpayable(chain: &Chain) -> Request {
    let action = Action::transfer(SHOP, Amount::ONE_SAT);
    pauper().sign(chain.replica.network().id, Nonce(1), FEE, action)
}

fn gift(chain: &Chain) -> Request {
    let action = Action::transfer(pauper().id(), Amount::from_sat(10));
    payer().sign(chain.replica.network().id, Nonce(1), FEE, action)
}

#[tokio::test]
async fn a_request_that_one_node_holds_and_lands_is_not_reported_rejected() {
    let chain = Chain::started();
    let (client, mut held) = behind_a_holder(&chain, 60);
    let land_later = async {
        let copy = held.recv().await.unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
        chain.grow(vec![gift(&chain), copy]);
    };

    let (answer, ()) = tokio::join!(client.submit(unpayable(&chain)), land_later);
    assert!(answer.unwrap().value.is_accepted());
}

#[tokio::test]
async fn a_payment_that_a_silent_node_may_land_later_is_not_reported_rejected() {
    let chain = Chain::started();
    let (client, _held) = behind_a_holder(&chain, 60);
    let answer = client.submit(unpayable(&chain)).await;
    assert!(matches!(answer, Err(Error::Held(Rejection::FeeUnpayable { .. }))), "{answer:?}");
}

/// An honest node that counts its verdicts, and gives none until `after` have been given.
struct InTurn {
    chain: Arc<Chain>,
    given: watch::Sender<usize>,
    after: usize,
}

impl Sink for InTurn {
    fn submit(&self, requests: Vec<Request>) -> BoxFuture<'_, Vec<Result<(), TurnedAway>>> {
        Box::pin(async {
            self.given.subscribe().wait_for(|given| *given >= self.after).await.unwrap();
            if self.after > 0 {
                // By now the client has the others' verdict.
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
            self.given.send_modify(|given| *given += 1);
            self.chain.submit(requests).await
        })
    }
}

#[tokio::test]
async fn a_node_that_is_only_slow_to_reject_a_payment_leaves_no_doubt() {
    let (chain, given) = (Chain::started(), watch::Sender::new(0));
    let node = |after| {
        Arc::new(InTurn { chain: chain.clone(), given: given.clone(), after }) as Arc<dyn Sink>
    };
    let urls = [2, 0, 0, 0].map(|after| {
        serve(quay_api::router(chain.replica.clone(), node(after), &Monitor::new("test")))
    });
    // The client would hang up on the first node if the second ran out of time too.
    let (submit_patience, timeout) = (Duration::from_secs(20), Duration::from_secs(180));
    let options = Options { first_choices: 1, submit_patience, timeout, ..Options::default() };
    let client = Client::with_options(chain.replica.network().clone(), urls, options).unwrap();
    let answer = client.submit(unpayable(&chain)).await;
    assert!(matches!(answer, Err(Error::Rejected(Rejection::FeeUnpayable { .. }))), "{answer:?}");
}

#[tokio::test]
async fn a_doubted_request_is_not_sent_again_when_its_reason_passes() {
    let chain = Chain::started();
    let (client, mut held) = behind_a_holder(&chain, 60);
    let fund_later = async {
        held.recv().await.unwrap();
        tokio::time::sleep(Duration::from_millis(2500)).await;
        chain.grow(vec![gift(&chain)]);
    };

    let (answer, ()) = tokio::join!(client.submit(unpayable(&chain)), fund_later);
    assert!(matches!(answer, Err(Error::Held(_))), "{answer:?}");
}

#[tokio::test]
async fn a_rejection_that_is_in_doubt_at_the_deadline_is_an_unknown_outcome() {
    let chain = Chain::started();
    let (client, _held) = behind_a_holder(&chain, 2);
    let answer = client.submit(unpayable(&chain)).await;
    assert!(matches!(answer, Err(Error::Unavailable(_))), "{answer:?}");
}

/// Turns every request away, and counts them.
#[derive(Default)]
struct Overloaded(AtomicUsize);

impl Sink for Overloaded {
    fn submit(&self, requests: Vec<Request>) -> BoxFuture<'_, Vec<Result<(), TurnedAway>>> {
        self.0.fetch_add(requests.len(), Ordering::Relaxed);
        let why = Rejection::Overloaded { retry_seconds: u8::MAX };
        Box::pin(async move { vec![Err(TurnedAway::Rejected(why)); requests.len()] })
    }
}

/// A client that asks `first` and then three overloaded nodes, and the sink that those share.
fn among_the_overloaded(chain: &Chain, first: Arc<dyn Sink>) -> (Client, Arc<Overloaded>) {
    let rest = Arc::new(Overloaded::default());
    (client_of(chain, first, rest.clone()), rest)
}

fn client_of(chain: &Chain, first: Arc<dyn Sink>, rest: Arc<dyn Sink>) -> Client {
    let urls = [first, rest.clone(), rest.clone(), rest]
        .map(|sink| serve(quay_api::router(chain.replica.clone(), sink, &Monitor::new("test"))));
    let options = Options { first_choices: 1, ..Options::default() };
    Client::with_options(chain.replica.network().clone(), urls, options).unwrap()
}

#[tokio::test]
async fn overloaded_nodes_give_a_verdict_and_are_asked_once_each_at_most() {
    let chain = Chain::started();
    let (client, rest) = among_the_overloaded(&chain, Arc::new(Overloaded::default()));
    let answer = client.submit(gift(&chain)).await;
    let capped = Rejection::Overloaded { retry_seconds: quay_client::wire::RETRY_SECONDS_MAX };
    assert!(matches!(&answer, Err(Error::Rejected(why)) if *why == capped), "{answer:?}");
    assert!(rest.0.load(Ordering::Relaxed) <= 3);
}

#[tokio::test]
async fn a_request_that_waits_in_one_queue_outlasts_the_overload_of_the_others() {
    let chain = Chain::started();
    let (holder, mut held) = mpsc::channel(64);
    let (client, rest) = among_the_overloaded(&chain, Arc::new(Holder(holder)));
    let land_later = async {
        let copy = held.recv().await.unwrap();
        // Longer than a client gives a rejected request's copies.
        tokio::time::sleep(Duration::from_secs(6)).await;
        let asked = rest.0.load(Ordering::Relaxed);
        chain.grow(vec![copy]);
        asked
    };

    let (answer, asked) = tokio::join!(client.submit(gift(&chain)), land_later);
    assert!(answer.unwrap().value.is_accepted());
    assert!(asked <= 6, "it was sent {asked} times more");
}

/// Has room only for requests that another node may hold, and lands those.
struct ForRepeats(Overloaded, Arc<dyn Sink>);

impl Sink for ForRepeats {
    fn submit(&self, requests: Vec<Request>) -> BoxFuture<'_, Vec<Result<(), TurnedAway>>> {
        self.0.submit(requests)
    }

    fn submit_again(&self, requests: Vec<Request>) -> BoxFuture<'_, Vec<Result<(), TurnedAway>>> {
        self.1.submit(requests)
    }
}

#[tokio::test]
async fn a_request_that_a_node_sits_on_gets_past_the_overload_of_the_others() {
    let chain = Chain::started();
    let (holder, _held) = mpsc::channel(64);
    let rest = Arc::new(ForRepeats(Overloaded::default(), chain.clone()));
    let client = client_of(&chain, Arc::new(Holder(holder)), rest);
    assert!(client.submit(gift(&chain)).await.unwrap().value.is_accepted());
}

/// A client whose first node sits on requests, while the others have no room at all.
fn stalled_client(chain: &Chain, holder: mpsc::Sender<Request>) -> Client {
    let sinks: [Arc<dyn Sink>; 4] = std::array::from_fn(|nth| match nth {
        0 => Arc::new(Holder(holder.clone())) as Arc<dyn Sink>,
        _ => Arc::new(Overloaded::default()),
    });
    let urls = sinks
        .map(|sink| serve(quay_api::router(chain.replica.clone(), sink, &Monitor::new("test"))));
    let timeout = Duration::from_secs(5);
    let options = Options { first_choices: 1, timeout, ..Options::default() };
    Client::with_options(chain.replica.network().clone(), urls, options).unwrap()
}

#[tokio::test]
#[should_panic(expected = "it has no verdict: Err(Unavailable(")] // Known issue K13. Known issue K71.
async fn a_request_that_a_node_sits_on_is_answered_though_the_others_have_no_room_at_all() {
    let (chain, (holder, _held)) = (Chain::started(), mpsc::channel(64));
    let answer = stalled_client(&chain, holder).submit(gift(&chain)).await;
    let answer = answer.map(drop);
    assert!(matches!(answer, Ok(()) | Err(Error::Expired(_))), "it has no verdict: {answer:?}");
}

#[tokio::test]
async fn such_a_request_has_its_verdict_at_its_expiry() {
    let (chain, (holder, mut held)) = (Chain::started(), mpsc::channel(64));
    let client = stalled_client(&chain, holder);
    let request = client.signer(payer()).sign(FEE, gift(&chain).action);
    let expire = async {
        held.recv().await;
        chain.grow_dated(-122_000, Vec::new());
        client.settle(&request).await
    };
    let answer = tokio::select! {
        answer = expire => answer,
        Ok(landed) = client.submit(request.clone()) => Ok(landed),
    };
    assert!(matches!(answer, Err(Error::Expired(_))), "{answer:?}");
}

#[tokio::test]
async fn the_json_api_says_when_to_try_again() {
    let (chain, sink) = (Chain::started(), Arc::new(Overloaded::default()));
    let url = serve(quay_api::router(chain.replica.clone(), sink, &Monitor::new("test")));
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let answer = http.post(format!("{url}/v1/requests")).json(&gift(&chain)).send().await.unwrap();
    assert_eq!(answer.status(), 429);
    assert_eq!(answer.headers()["retry-after"], "255");
}
