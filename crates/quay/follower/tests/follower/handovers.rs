//! Clients and followers that knew only the founders find the committee of today.

use std::time::Duration;

use axum::{Router, extract::Request, middleware::Next, routing::post};
use node_runtime::Monitor;
use quay_client::wire::{self, Call, Lookup, ProvenFinished, Search};
use quay_client::{Client, Error, Options};
use quay_proof::{Certificate, CertificateError, CertifiedHeader, ProofError, Run, Succession};
use quay_state::bridge::{CrossingId, WithdrawalId};
use quay_state::{AccountKey, Action, Amount, Block, Candidacy, Nonce, QuayHeight, SequencerIndex};

use crate::follower::chain::{Chain, SEEDS, SHOP, serve};
use crate::follower::following::reaches;

impl Chain {
    /// Has the others replace the founder in `seat`, with a newcomer whose API is at `url`.
    fn replace(&self, seat: u8, url: &str) -> Run {
        let (succession, key) = (self.replica.succession(), |seed| AccountKey::from_seed(seed));
        let candidacy = Candidacy::sign(
            (SequencerIndex(seat), succession.sitting()[usize::from(seat)]),
            (&key(SEEDS[usize::from(4 + seat)]), &seal_keypair()),
            "localhost:1".parse().unwrap(),
            url.to_owned(),
        );
        let voters = SEEDS.map(key).into_iter().filter(|voter| {
            succession.sitting().contains(&voter.id()) && voter.id() != candidacy.outgoing
        });
        let (network, action) =
            (self.replica.network().id, Action::Endorse(Some(candidacy.clone().into())));
        let vote = |voter: AccountKey| {
            voter.sign(network, Nonce(seat.into()), Amount::ZERO, action.clone())
        };
        self.grow(voters.map(vote).collect())
    }

    /// Replaces every founder, with a few payments after each.
    pub fn turn_over(&self) {
        for seat in 0..4 {
            self.replace(seat, "http://nowhere");
            (0..10).for_each(|nth| drop(self.grow(vec![self.pay(u64::from(seat) * 10 + nth, 1)])));
        }
        assert_eq!(self.replica.succession().epoch(), 4);
    }
}

fn seal_keypair() -> bitcoin::key::Keypair {
    bitcoin::key::Keypair::from_seckey_slice(&bitcoin::key::Secp256k1::new(), &[1; 32]).unwrap()
}

fn certified(block: &Block, certificate: Certificate) -> CertifiedHeader {
    CertifiedHeader { header: block.header.clone(), certificate }
}

#[tokio::test]
async fn a_client_that_slept_through_four_handovers_reads_and_pays() {
    let chain = Chain::started();
    let urls = [chain.serve()];
    let (reader, payer) = (chain.client(&urls), chain.client(&urls));
    reader.refresh().await.unwrap();
    chain.turn_over();
    assert_eq!(reader.account(&SHOP).await.unwrap().value.balance, Amount::from_sat(40));
    assert!(payer.submit(chain.pay(100, 1)).await.unwrap().value.is_accepted());
    assert_eq!((reader.succession().epoch(), payer.succession().epoch()), (4, 4));
}

#[tokio::test]
async fn followers_cross_four_handovers_by_blocks_and_by_snapshot() {
    for (history_bytes, is_operator) in [(u64::MAX, true), (u64::MAX, false), (2_000, false)] {
        let (leader, follower) = (Chain::keeping(history_bytes), Chain::at_genesis());
        leader.turn_over();
        let client = leader.client(&[leader.serve()]);
        let (own, monitor) = (follower.replica.clone(), Monitor::new("test"));
        match is_operator {
            true => tokio::spawn(follower::follow_sharing(own, None, alone(client), &monitor)),
            false => tokio::spawn(follower::follow(own, client, &monitor)),
        };
        reaches(&follower.replica, &leader.replica).await;
        let is_by_blocks = is_operator && history_bytes == u64::MAX;
        assert_eq!(follower.replica.oldest() == QuayHeight(1), is_by_blocks);

        let behind = follower.client(&[follower.serve()]);
        assert_eq!(behind.head().await.unwrap().value, *leader.replica.head().header());
    }
}

#[tokio::test]
async fn a_client_that_follows_seats_calls_the_successor() {
    let (old, new) = (Chain::started(), Chain::started());
    let options = Options { follows_seats: true, ..Options::default() };
    let client = Client::with_options(old.replica.network().clone(), [old.serve()], options);
    let client = client.unwrap();
    new.replica.confirm(vec![old.replace(0, &new.serve())]).unwrap();
    new.grow(vec![new.pay(0, 7)]);
    client.refresh().await.unwrap();
    assert_eq!(client.account(&SHOP).await.unwrap().value.balance, Amount::from_sat(7));
}

#[tokio::test]
async fn and_learns_of_it_from_another_node_if_the_founder_is_gone() {
    let (other, new) = (Chain::started(), Chain::started());
    let options = Options { follows_seats: true, ..Options::default() };
    let client =
        Client::with_options(new.replica.network().clone(), ["http://127.0.0.1:1"], options);
    let client = client.unwrap();
    new.replica.confirm(vec![other.replace(0, &new.serve())]).unwrap();
    new.grow(vec![new.pay(0, 7)]);
    client.learn_handovers_from(&[other.serve()]).await.unwrap();
    assert_eq!(client.account(&SHOP).await.unwrap().value.balance, Amount::from_sat(7));
}

#[tokio::test]
async fn handovers_are_served_as_json_even_by_a_node_that_is_behind() {
    let (chain, monitor) = (Chain::started(), Monitor::new("test"));
    chain.turn_over();
    let _unmet = monitor.condition("caught_up");
    let url = crate::follower::chain::serve(quay_api::router(
        chain.replica.clone(),
        chain.clone(),
        &monitor,
    ));
    let page = reqwest::get(format!("{url}/v1/handovers?from=1")).await.unwrap();
    let page: Vec<CertifiedHeader> = page.json().await.unwrap();
    assert_eq!(page, chain.replica.succession().since(1));
}

#[test]
fn a_committee_has_no_say_outside_its_epoch() {
    let chain = Chain::started();
    let (network, first) = (chain.replica.network().clone(), chain.propose(Vec::new()));
    chain.replace(0, "http://nowhere");
    let (later, succession) = (chain.propose(Vec::new()), chain.replica.succession());
    let by_founders = certified(&later, Certificate::sign(&network, &later.digest(), 9, &SEEDS));
    let too_early = certified(&first, Certificate::sign(&*succession, &first.digest(), 9, &SEEDS));
    let refused = |error| Err(ProofError::Certificate(error));
    assert_eq!(by_founders.verify(&*succession), refused(CertificateError::OutOfOffice(0)));
    assert_eq!(too_early.verify(&*succession), refused(CertificateError::OutOfOffice(1)));
    assert_eq!(too_early.verify(&network), refused(CertificateError::UnknownEpoch(1)));

    let mut relabelled = by_founders;
    relabelled.certificate.epoch = 1;
    assert_eq!(relabelled.verify(&*succession), refused(CertificateError::BadSignature));
}

#[test]
fn a_handover_that_is_forged_or_out_of_order_changes_nothing() {
    let chain = Chain::started();
    chain.turn_over();
    let (real, mut known) =
        (chain.replica.succession(), Succession::new(chain.replica.network().clone()));
    let mut forged = real.since(0)[0].clone();
    forged.header.successor.as_mut().unwrap().key = SHOP;
    assert!(known.learn(&forged).is_err() && known.learn(&real.since(1)[0]).is_err());
    assert_eq!(known.epoch(), 0);
}

/// A follower executes the block, so it knows that nobody voted.
#[test]
fn a_certified_handover_that_no_quorum_asked_for_stops_a_follower() {
    let (chain, other) = (Chain::started(), Chain::started());
    let mut block = chain.propose(Vec::new());
    block.header.successor = other.replace(0, "http://nowhere").blocks.remove(0).header.successor;
    assert!(chain.replica.confirm(vec![chain.certify(block)]).unwrap_err().is_fatal());
    assert_eq!(chain.replica.succession().epoch(), 0);
}

/// `docs/operating/membership.md` says that old keys deceive only a client that talks to no honest
/// node.
#[tokio::test]
async fn retired_keys_deceive_no_client_that_also_asks_honest_nodes() {
    const ROUND_TRIP: Duration = Duration::from_millis(20);
    let (real, forged) = (Chain::started(), Chain::started());
    real.turn_over();
    forged.grow(vec![forged.pay(0, 99_000_000)]);
    (0..100).for_each(|_| drop(forged.grow(Vec::new())));
    let away = axum::middleware::from_fn(async |call: Request, next: Next| {
        tokio::time::sleep(ROUND_TRIP).await;
        next.run(call).await
    });
    // All are equally far, but only the honest have handovers to show.
    let urls = [&real, &real, &real, &forged].map(|it| serve(it.router().layer(away.clone())));
    let client = real.client(&urls);
    client.refresh().await.unwrap();
    assert_eq!(client.succession().epoch(), 4, "it has heard of every handover");
    assert_eq!(client.account(&SHOP).await.unwrap().value.balance, Amount::from_sat(40));
}

/// A quorum of retired keys is also, as a rule, a quorum of the URLs in the network file.
#[tokio::test]
async fn nor_do_they_when_they_are_most_of_its_first_choices_and_the_nearest() {
    let (real, forged) = (Chain::started(), Chain::started());
    real.turn_over();
    forged.grow(vec![forged.pay(0, 99_000_000)]);
    let away = axum::middleware::from_fn(async |call: Request, next: Next| {
        tokio::time::sleep(Duration::from_millis(500)).await;
        next.run(call).await
    });
    let urls = [forged.serve(), forged.serve(), forged.serve(), serve(real.router().layer(away))];
    let options = Options { submit_patience: Duration::from_secs(20), ..Options::default() };
    let client = Client::with_options(real.replica.network().clone(), urls, options).unwrap();
    client.refresh().await.unwrap();
    assert_eq!(client.account(&SHOP).await.unwrap().value.balance, Amount::from_sat(40));
}

#[tokio::test]
async fn a_client_that_kept_its_handovers_is_not_deceived_by_retired_keys_alone() {
    let (real, forged) = (Chain::started(), Chain::started());
    real.turn_over();
    (0..100).for_each(|_| drop(forged.grow(Vec::new())));
    let client = real.client(&[forged.serve()]);
    client.resume(real.replica.succession().since(0), QuayHeight::GENESIS).unwrap();
    assert!(matches!(client.refresh().await, Err(quay_client::Error::OtherNetwork(_))));
}

#[tokio::test]
async fn nor_by_an_archive_that_they_certify_at_a_height_from_their_own_time() {
    let (real, forged) = (Chain::started(), Chain::started());
    real.turn_over();
    for (chain, is_taken) in [(&real, true), (&forged, false)] {
        chain.grow(vec![chain.pay(90, 7)]);
        let peaks = chain.replica.head().read(&[quay_state::keys::archive(&()).bytes().clone()]);
        let frames = wire::frames(&[ProvenFinished {
            earlier: Vec::new(),
            peaks: peaks.unwrap(),
            leaves: Vec::new(),
            is_whole: true,
        }]);
        let client =
            real.client(&[serve(Router::new().route(Search::PATH, post(async || frames)))]);
        client.resume(real.replica.succession().since(0), QuayHeight::GENESIS).unwrap();
        let found = client.finished(&Search::One(CrossingId::Withdrawal(WithdrawalId(0)))).await;
        assert_eq!(found.is_ok(), is_taken, "{found:?}");
    }
}

/// A node that passes a payment on and proves it refused would have it signed again.
/// Of 4 sequencers, 2 that have retired and 1 that cheats are a quorum.
#[tokio::test]
async fn nor_by_an_outcome_from_their_own_time() {
    for replaced in [2, 4] {
        let (real, forged) = (Chain::started(), Chain::started());
        (0..replaced).for_each(|seat| drop(real.replace(seat, "http://nowhere")));
        let payment = real.pay(0, 7);
        forged.grow(vec![payment.clone()]);
        let proof = wire::frames(&forged.replica.outcomes(&[payment.id()]).unwrap());
        let liar = serve(Router::new().route(Lookup::PATH, post(async || proof)));
        let options = Options { timeout: Duration::from_secs(1), ..Options::default() };
        let client = Client::with_options(real.replica.network().clone(), [liar], options).unwrap();
        client.resume(real.replica.succession().since(0), real.replica.head().height()).unwrap();
        let outcome = client.outcome(payment.id()).await.map(|it| it.map(|it| it.value));
        assert!(outcome.is_err(), "{outcome:?}");
    }
}

#[tokio::test]
async fn nor_can_they_stop_it_with_rival_blocks_from_their_own_time() {
    let (real, one, other) = (Chain::started(), Chain::started(), Chain::started());
    real.turn_over();
    one.grow(vec![one.pay(0, 1)]);
    other.grow(vec![other.pay(0, 2)]);
    let client = real.client(&[one.serve(), other.serve(), real.serve()]);
    client.resume(real.replica.succession().since(0), QuayHeight::GENESIS).unwrap();
    assert_eq!(client.refresh().await.unwrap(), real.replica.head().height());
}

#[tokio::test]
async fn a_payment_that_landed_in_a_block_which_nothing_proves_is_not_called_rejected() {
    let chain = Chain::started();
    let (client, payment) = (chain.client(&[chain.serve()]), chain.pay(0, 7));
    chain.grow(vec![payment.clone()]);
    (0..2).for_each(|seat| _ = chain.replace(seat, "http://nowhere"));
    client.refresh().await.unwrap();
    let told = client.submit(payment).await.map(|it| it.value).unwrap_err().to_string();
    assert!(told.contains("may have landed") && !told.contains("rejected"), "{told}");
}

#[tokio::test]
async fn an_outcome_outlasts_a_handover_and_is_forgotten_once_nothing_can_prove_it() {
    let chain = Chain::started();
    let (client, payment) = (chain.client(&[chain.serve()]), chain.pay(0, 7));
    chain.grow(vec![payment.clone()]);
    chain.replace(0, "http://nowhere");
    client.refresh().await.unwrap();
    assert!(client.submit(payment.clone()).await.unwrap().value.is_accepted());

    chain.replace(1, "http://nowhere");
    client.refresh().await.unwrap();
    assert!(client.outcome(payment.id()).await.unwrap().is_none());
    let again = client.submit(payment).await.map(|it| it.value);
    assert!(matches!(again, Err(Error::Undetermined(quay_state::Fate::NonceSpent))), "{again:?}");
}

#[tokio::test]
async fn a_floor_that_retired_keys_raised_falls_when_the_client_hears_that_they_retired() {
    let (real, forged) = (Chain::started(), Chain::started());
    real.turn_over();
    (0..100).for_each(|_| drop(forged.grow(Vec::new())));
    let false_floor = real.client(&[forged.serve()]).refresh().await.unwrap();
    let client = real.client(&[real.serve()]);
    client.resume(&[], false_floor).unwrap();
    assert_eq!(client.refresh().await.unwrap(), real.replica.head().height());
}

/// It keeps four downloads going, across four handovers and then two minutes of an idle Quay.
#[tokio::test]
async fn a_stranger_keeps_no_old_state_on_offer() {
    let chain = Chain::started();
    let ask = |_| {
        (0..32).for_each(|_| chain.grow_dated(120_000, Vec::new()));
        chain.replica.shared_snapshot(QuayHeight::GENESIS).unwrap().header.height
    };
    let held = [(); 4].map(ask);
    let read_on = || {
        held.iter()
            .for_each(|height| drop(chain.replica.snapshot_piece(*height, Default::default())))
    };
    read_on();
    chain.turn_over();
    for age_s in (0..120).rev() {
        read_on();
        chain.grow_dated(age_s * 1_000, Vec::new());
    }
    let snapshot = follower::download(&chain.client(&[chain.serve()])).await.unwrap();
    assert_eq!(snapshot.header(), chain.replica.head().header());
}

/// A folder in the way of the log's new file keeps the log in memory, while checkpoints are saved.
#[test]
fn a_replica_starts_after_a_crash_that_came_while_a_handover_was_logged_only_in_memory() {
    let (chain, folder) = (Chain::started(), tempfile::tempdir().unwrap());
    chain.turn_over();
    let obstacle = folder.path().join("blocks.v3.new");
    std::fs::create_dir(&obstacle).unwrap();
    let options = replica::Options {
        checkpoint_bytes: 2_000,
        background_checkpoints: false,
        ..<_>::default()
    };
    let open = || replica::Replica::open(folder.path(), &chain.genesis, options.clone());
    let own = open().unwrap();
    while own.head().height() < chain.replica.head().height() {
        own.confirm(chain.replica.runs_after(own.head().height(), 1).unwrap()).unwrap();
    }
    assert!(own.succession().epoch() == 4 && own.check_saved().is_err());
    drop(own);
    std::fs::remove_dir(obstacle).unwrap();
    assert_eq!(open().err().map(|it| it.to_string()), None, "it refuses to start");
    assert!(open().unwrap().head().height() > QuayHeight::GENESIS, "it has dropped its state");
}

/// The sources of an operator that knows of no other.
fn alone(client: Client) -> (Client, follower::OtherNodes) {
    (client, std::sync::Arc::new(|_| Vec::new()))
}

/// Its one node tells it of every handover, and then gives it blocks that the founders have signed since.
async fn assert_executes_no_made_up_past<F: Future<Output = follower::Stopped>>(
    follow: impl FnOnce(replica::Replica, quay_client::Client, &Monitor) -> F,
) {
    let (real, forged, own) = (Chain::started(), Chain::at_genesis(), Chain::at_genesis());
    real.turn_over();
    forged.grow(vec![forged.pay(0, 99_000_000)]);
    let blocks = axum::routing::any_service(forged.router());
    let two_faced = Router::new().route(wire::Follow::PATH, blocks);
    let client = real.client(&[serve(two_faced.fallback_service(real.router()))]);
    client.refresh().await.unwrap();
    assert_eq!(client.succession().epoch(), 4, "it has heard of every handover");
    let mut head = own.replica.watch();
    tokio::select! {
        stopped = follow(own.replica.clone(), client, &Monitor::new("test")) => panic!("{stopped}"),
        _ = head.wait_for(|it| it.height() > QuayHeight::GENESIS) => {}
    }
    let paid = own.replica.head().state().balance(&SHOP);
    assert!(paid <= Amount::from_sat(40), "it has executed a made-up past");
}

#[tokio::test]
async fn a_follower_that_knows_of_the_handovers_takes_no_block_on_the_word_of_retired_keys() {
    assert_executes_no_made_up_past(follower::follow).await;
}

#[tokio::test]
async fn an_operators_follower_takes_no_block_on_the_word_of_retired_keys() {
    assert_executes_no_made_up_past(|replica, client, monitor| {
        follower::follow_sharing(replica, None, alone(client), monitor)
    })
    .await;
}

/// Nine old keys can send it just what an honest Quay would in which they had never retired.
#[tokio::test]
#[should_panic(expected = "it believes a made-up balance")] // Known issue K60.
async fn a_new_client_that_hears_only_retired_keys_believes_nothing() {
    let (real, forged) = (Chain::started(), Chain::started());
    real.turn_over();
    forged.grow(vec![forged.pay(0, 99_000_000)]);
    let read = real.client(&[forged.serve()]).account(&SHOP).await;
    assert!(read.is_err(), "it believes a made-up balance");
}
