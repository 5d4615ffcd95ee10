//! A captured Quay certifies forged requests, and the test may attest for the other operator.

use harness::{bridge::OPERATOR, cluster::NodeId};
use quay_state::{AccountId, Action, Amount, Nonce, Request, Signature, bridge::BridgeAction};

use crate::trust::{
    captors::{Captors, GUARD, secret},
    forging::attested_by,
};

const ACCOMPLICE: NodeId = NodeId { role: OPERATOR, index: 1 };

/// Makes one block of `action`, signed by the accomplice, and of `others`.
fn confirm(captors: &Captors, action: BridgeAction, mut others: Vec<Request>) {
    let (key, head) =
        (operator::account_key(&secret(&captors.bridge, ACCOMPLICE)), captors.replica.head());
    let (network, nonce) = (captors.replica.network().id, Nonce(head.height().0));
    others.push(key.sign(network, nonce, Amount::ZERO, action.into()));
    captors.certify_with(None, 0, others);
}

fn attest(captors: &Captors) {
    let head = captors.replica.head();
    let Some(target) = head.state().attestation_target(head.executed.digest()) else { return };
    let keypair = cosigner::keypair(&secret(&captors.bridge, ACCOMPLICE));
    let signature = target.sign(head.state().latest_roster_version(), &keypair);
    confirm(captors, BridgeAction::Attest { height: target.height, signature }, Vec::new());
    assert_eq!(captors.replica.head().state().attested_height(), target.height);
}

/// Certifies a large block of forged transfers, which with the veto off is Quay's target.
async fn assert_a_forgery_is_refused(veto_operators: u16, is_attested: bool) {
    let mut captors = Captors::start(veto_operators).await;
    captors.start_guard().await;
    attest(&captors);
    captors.until_heard().await;
    captors.go_silent();
    let head = captors.replica.head();
    let richest = head.state().accounts.iter().max_by_key(|(_, account)| account.balance);
    let (account, fee) = (*richest.unwrap().0, head.state().rules().fee);
    let forged = |nonce| Request {
        account,
        nonce: Nonce(nonce),
        expiry_s: quay_state::Expiry::LATEST,
        fee,
        action: Action::transfer(AccountId([7; 32]), Amount::ONE_SAT),
        signature: Signature([1; 64]).into(),
    };
    confirm(&captors, BridgeAction::AskForAttestation, (0..64).map(forged).collect());
    assert_eq!(captors.replica.head().executed.requests(), 65);
    if is_attested {
        attest(&captors);
    }
    captors.serve();
    captors.until_alarm("quay_invalid_block", "signature").await;
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    assert!(attested_by(&captors, GUARD).iter().all(|height| *height <= head.height()));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_honest_operator_attests_to_no_forged_request() {
    assert_a_forgery_is_refused(0, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_operator_takes_no_forged_request_though_another_has_attested_to_it() {
    assert_a_forgery_is_refused(0, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_with_the_veto_on() {
    assert_a_forgery_is_refused(1, true).await;
}
