//! A captured Quay certifies forged requests, and the test answers for the other operator.

use std::time::Duration;

use axum::{Router, body::Body, routing::get};
use bitcoin::secp256k1::{Message, Secp256k1};
use futures::{StreamExt, stream};
use harness::{
    bridge::{OPERATOR, SEQUENCER},
    cluster::NodeId,
};
use node_runtime::Shutdown;
use quay_state::{
    AccountId, Action, Amount, Block, Digest, Nonce, Request, SequencerIndex, Signature,
    bridge::FalseClaim,
};
use tx_graph::OperatorId;

use crate::trust::{
    captors::{Captors, GUARD, LOT, secret},
    guarded,
};

const ACCOMPLICE: NodeId = NodeId { role: OPERATOR, index: 1 };
/// The two operators take turns of this many blocks.
const TURN_BLOCKS: u64 = 8;

/// The next block, in `turn_of`'s turn: a large one, of forged transfers.
async fn forged_block(captors: &Captors, turn_of: NodeId) -> Block {
    while (captors.replica.head().height().0 + 1) / TURN_BLOCKS % 2 != turn_of.index as u64 {
        captors.certify(None, 0);
    }
    captors.until_heard().await;
    let head = captors.replica.head();
    let richest = head.state().accounts.iter().max_by_key(|(_, account)| account.balance);
    let (account, fee) = (*richest.unwrap().0, head.state().rules().fee);
    let action = Action::transfer(AccountId([7; 32]), Amount::ONE_SAT);
    let signature = Signature([1; 64]);
    let forged = |it| Request {
        account,
        nonce: Nonce(it),
        expiry_s: quay_state::Expiry::LATEST,
        fee,
        action: action.clone(),
        signature: signature.into(),
    };
    let built =
        captors.replica.build(&head.executed, 0, SequencerIndex(0), None, (0..64).map(forged));
    let block = built.unwrap().block;
    assert_eq!(block.body.requests.len(), 64);
    block
}

/// Certifies that block. `attester` signs that it checked it, and that is served at the accomplice's address.
async fn forge(captors: &Captors, turn_of: NodeId, attester: NodeId) {
    forge_through(captors, turn_of, attester, ACCOMPLICE).await;
}

/// The same, if whoever answers at that address has `holder`'s key.
async fn forge_through(captors: &Captors, turn_of: NodeId, attester: NodeId, holder: NodeId) {
    let (block, network) = (forged_block(captors, turn_of).await, captors.replica.network());
    let message = Digest::of("bridge/attestation", &(network.id, block.header.body));
    let keypair = cosigner::keypair(&secret(&captors.bridge, attester));
    let signed =
        Secp256k1::new().sign_schnorr_no_aux_rand(&Message::from_digest(message.0), &keypair);
    let routes = Router::new()
        .route("/v1/attestations/{height}", get(async move || signed.serialize().to_vec()));
    serve_as(captors, holder, routes);
    captors.replica.confirm(vec![captors.certified(block)]).unwrap();
}

/// Serves `routes` at the accomplice's address, with `holder`'s key.
fn serve_as(captors: &Captors, holder: NodeId, routes: Router) {
    let keypair = cosigner::keypair(&secret(&captors.bridge, holder));
    let own = node_runtime::Credentials::of_member(None, keypair, |_| None);
    let listener = node_runtime::listen(captors.bridge.cluster.address(ACCOMPLICE)).unwrap();
    tokio::spawn(node_runtime::serve_with(listener, own, routes, Shutdown::new()));
}

async fn assert_refused(captors: &Captors) {
    captors.until_alarm("quay_invalid_block", "signature").await;
    let (address, height) =
        (captors.bridge.cluster.address(GUARD), captors.replica.head().height());
    let asked =
        tls::client().build().unwrap().get(format!("http://{address}/v1/attestations/{height}"));
    assert_eq!(asked.timeout(Duration::from_secs(30)).send().await.unwrap().status(), 404);
}

#[tokio::test(flavor = "multi_thread")]
async fn twelve_sequencers_pass_no_forged_request_by_attesting_to_it_themselves() {
    let captors = guarded(0).await;
    forge(&captors, ACCOMPLICE, NodeId { role: SEQUENCER, index: 0 }).await;
    assert_refused(&captors).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_honest_operator_attests_to_no_forged_request() {
    let captors = guarded(0).await;
    forge(&captors, GUARD, ACCOMPLICE).await;
    assert_refused(&captors).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn with_the_veto_on_one_operators_attestation_passes_no_forged_request() {
    let captors = guarded(1).await;
    forge(&captors, ACCOMPLICE, ACCOMPLICE).await;
    assert_refused(&captors).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the operator took the forged request")] // Known issue K46.
async fn nor_with_it_off() {
    let captors = guarded(0).await;
    forge(&captors, ACCOMPLICE, ACCOMPLICE).await;
    tokio::select! {
        () = captors.until_heard() => panic!("the operator took the forged request"),
        () = assert_refused(&captors) => {}
    }
}

/// With the accomplice's own key at that address, the attestation is taken: see the test above.
#[tokio::test(flavor = "multi_thread")]
async fn nobody_on_a_link_can_stand_in_for_an_attester() {
    let captors = guarded(0).await;
    forge_through(&captors, ACCOMPLICE, ACCOMPLICE, NodeId { role: SEQUENCER, index: 0 }).await;
    assert_refused(&captors).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_ejected_operators_attestation_counts_for_nothing() {
    let mut captors = guarded(0).await;
    let mut facts = captors.mine_and_look().await;
    let state = captors.replica.head().state().clone();
    let unsent = state.claim_graph(state.lots.get(&LOT).unwrap(), OperatorId(1)).unwrap();
    let (txid, height) = (unsent.claim().txid(), facts.buried.height);
    facts.false_claims.push(FalseClaim { operator: OperatorId(1), lot: LOT, txid, height });
    captors.tell(&facts).await;
    assert_eq!(captors.replica.head().state().latest_roster_version().roster().operators.len(), 1);
    forge(&captors, ACCOMPLICE, ACCOMPLICE).await;
    assert_refused(&captors).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_attester_that_never_ends_its_answer_is_not_waited_for() {
    let captors = guarded(0).await;
    let block = forged_block(&captors, ACCOMPLICE).await;
    let (called, mut calls) = tokio::sync::mpsc::unbounded_channel();
    let begin = async move || {
        _ = called.send(());
        let body = stream::iter([Ok::<_, std::io::Error>("0")]).chain(stream::pending());
        ([("content-length", "64")], Body::from_stream(body))
    };
    serve_as(&captors, ACCOMPLICE, Router::new().route("/v1/attestations/{height}", get(begin)));
    captors.replica.confirm(vec![captors.certified(block)]).unwrap();
    calls.recv().await.unwrap();
    let refused = captors.until_alarm("quay_invalid_block", "signature");
    tokio::time::timeout(Duration::from_secs(5), refused).await.unwrap();
}
