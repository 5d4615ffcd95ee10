//! Promise 5: what a client was told, against the history that stands.

use audit::Promise::{Backed, Final, Paid};
use audit::record::{Answer, Entry, Read, Submission};
use quay_state::{Action, Digest, Outcome, bridge::BridgeAction};

use crate::plays::both_ways;
use crate::story::{assert_broke, assert_numbers, certified};

fn withdrawal(entries: &mut [Entry]) -> &mut Submission {
    let found = entries.iter_mut().find_map(|entry| match entry {
        Entry::Submission(sent) => {
            matches!(sent.request.action, Action::Bridge(BridgeAction::Withdraw { .. }))
                .then_some(sent)
        }
        _ => None,
    });
    found.unwrap()
}

fn first_read(entries: &mut [Entry]) -> &mut Read {
    entries
        .iter_mut()
        .find_map(|it| if let Entry::Read(read) = it { Some(read) } else { None })
        .unwrap()
}

#[test]
fn a_read_from_before_the_clients_own_request() {
    let read_again_at = |later_ms| {
        both_ways().audit_doctored(|entries| {
            let sent_ms = withdrawal(entries).ended_ms + later_ms;
            let stale = Read { sent_ms, ended_ms: sent_ms + 1, ..first_read(entries).clone() };
            entries.retain(|entry| !matches!(entry, Entry::Read(_)));
            entries.push(Entry::Read(stale));
        })
    };
    assert!(read_again_at(0).unwrap().is_clean(), "it raced the confirmation");
    assert_broke(&read_again_at(1).unwrap(), &[Final], "then read block 1");
}

#[test]
fn a_read_from_before_an_earlier_read() {
    let findings = both_ways().audit_doctored(|entries| {
        entries.retain(|entry| !matches!(entry, Entry::Submission(_)));
        let stale = Read { sent_ms: u64::MAX, ended_ms: u64::MAX, ..first_read(entries).clone() };
        entries.push(Entry::Read(stale));
    });
    assert_broke(&findings.unwrap(), &[Final], "then read block 1");
}

#[test]
fn an_answer_from_a_block_that_was_replaced() {
    let findings = both_ways().audit_doctored(|entries| {
        first_read(entries).answer.as_mut().unwrap().0.header = Digest([7; 32]);
    });
    assert_broke(&findings.unwrap(), &[Final], "was then replaced");
}

#[test]
fn a_confirmed_request_that_is_dropped() {
    let findings = both_ways().audit_doctored(|entries| withdrawal(entries).request.nonce.0 += 1);
    assert_broke(&findings.unwrap(), &[Final], "no block holds it");
}

#[test]
fn a_confirmed_request_that_is_moved_to_another_block() {
    let findings = both_ways().audit_doctored(|entries| {
        let Answer::Confirmed { height, .. } = &mut withdrawal(entries).answer else { return };
        height.0 -= 1;
    });
    assert_broke(&findings.unwrap(), &[Final], "but is in");
}

#[test]
fn an_outcome_that_the_order_of_requests_does_not_give() {
    let findings = both_ways().audit_doctored(|entries| {
        let Answer::Confirmed { outcome, .. } = &mut withdrawal(entries).answer else { return };
        *outcome = Outcome::Accepted { number: Some(1) };
    });
    assert_broke(&findings.unwrap(), &[Final], "the requests before it give");
}

#[test]
fn two_certified_blocks_at_one_height() {
    let story = both_ways();
    for keeps_both in [true, false] {
        let findings = story.audit_doctored(|entries| {
            let Entry::QuayBlocks { at_ms, run } = entries[1].clone() else { return };
            let mut block = run.blocks[0].clone();
            block.header.time_ms += 1;
            let twin = Entry::QuayBlocks { at_ms, run: certified(&story.genesis.network(), block) };
            if keeps_both { entries.push(twin) } else { entries[1] = twin }
        });
        let words = if keeps_both { "two Quay blocks" } else { "drops its confirmed parent" };
        assert_broke(&findings.unwrap(), &[Final], words);
    }
}

#[test]
fn a_request_that_is_replayed_or_forged() {
    let mut story = both_ways();
    let requests = story.quay.iter().flat_map(|played| &played.body.requests);
    let paying = requests.into_iter().find(|it| it.fee > bitcoin::Amount::ZERO).unwrap().clone();
    story.quay.last_mut().unwrap().body.requests.push(paying);
    assert_broke(&story.audit(), &[Backed, Paid, Final], "uses a nonce a second time");

    let mut story = both_ways();
    let quay_state::Authorization::Key(signature) = &mut story.quay[0].body.requests[0].signature
    else {
        unreachable!()
    };
    signature.0[0] ^= 1;
    assert_broke(&story.audit(), &[Final], "has a forgery");
}

#[test]
fn a_request_that_landed_but_was_called_expired() {
    let findings = both_ways().audit_doctored(|entries| {
        let mut again = withdrawal(entries).clone();
        let expiry_s = again.request.expiry_s;
        again.answer = Answer::Rejected(quay_state::Rejection::Expired { expiry_s });
        entries.push(Entry::Submission(again));
    });
    assert_broke(&findings.unwrap(), &[Final], "proven never to have");
}

#[test]
fn a_request_that_is_never_answered_waits_for_ever() {
    let findings = both_ways().audit_doctored(|entries| {
        let mut lost = withdrawal(entries).clone();
        lost.request.nonce.0 += 1_000;
        (lost.answer, lost.ended_ms) =
            (Answer::Failed("no node answered".into()), lost.due_ms + 3_000);
        entries.push(Entry::Submission(lost));
    });
    let numbers = [
        ("unfinished", 1.0),
        ("quay_confirm_ms_max", f64::INFINITY),
        ("withdrawal_wait_blocks_max", f64::INFINITY),
        ("quay_stall_ms_max", 1_000.0),
    ];
    assert_numbers(&findings.unwrap(), &numbers);
}
