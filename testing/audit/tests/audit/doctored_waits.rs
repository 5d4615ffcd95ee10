//! Promise 3: a Quay that has a quorum must confirm what it is sent.

use audit::Findings;
use audit::Promise::Paid;
use audit::record::{Answer, Entry, Fault, FaultKind};
use quay_state::Action;

use crate::plays::{begin, both_ways};
use crate::story::{Story, assert_broke, assert_clean};

/// The story's first request is due at 5 ms past its block. A transfer is sent `after_ms` later and
/// is still unanswered after `wait_ms`. Two of four sequencers are paused for `paused_ms` of that.
fn unanswered(story: &Story, after_ms: u64, wait_ms: u64, paused_ms: Option<[u64; 2]>) -> Findings {
    unanswered_beside(story, after_ms, wait_ms, |due_ms| {
        paused_ms.map(|[from_ms, until_ms]| {
            Entry::Fault(Fault {
                from_ms: due_ms + from_ms,
                until_ms: Some(due_ms + until_ms),
                role: "sequencer".into(),
                victims: vec![1, 2],
                kind: FaultKind::Pause,
            })
        })
    })
}

/// The same, with an entry that is made from the time when the transfer was due.
fn unanswered_beside(
    story: &Story,
    after_ms: u64,
    wait_ms: u64,
    entry: impl FnOnce(u64) -> Option<Entry>,
) -> Findings {
    let doctor = |entries: &mut Vec<Entry>| {
        let first = entries.iter().find_map(|it| match it {
            Entry::Submission(sent) => Some(sent.clone()),
            _ => None,
        });
        let mut lost = first.unwrap();
        lost.request.action = Action::transfer(lost.request.account, lost.request.fee);
        lost.due_ms += after_ms;
        (lost.answer, lost.ended_ms) = (Answer::Failed("no answer".into()), lost.due_ms + wait_ms);
        entries.extend(entry(lost.due_ms));
        entries.push(Entry::Submission(lost));
    };
    story.audit_doctored(doctor).unwrap()
}

#[test]
fn a_stall_breaks_promise_3_unless_the_quorum_was_gone() {
    let story = both_ways();
    let stalled = |wait_ms, paused_ms| unanswered(&story, 100_000, wait_ms, paused_ms);
    assert_clean(&stalled(20_000, None), &[("quay_stall_ms_max", 20_000.0)]);
    assert_broke(&stalled(20_001, None), &[Paid], "Quay confirmed nothing for 20001 ms");
    assert_clean(&stalled(90_000, Some([15_000, 75_000])), &[]);
    assert_broke(&stalled(90_000, Some([0, 65_000])), &[Paid], "nothing for 24999 ms");
}

#[test]
fn so_does_a_request_that_is_left_out_while_blocks_go_on() {
    let mut world = begin();
    world.mine(40);
    let story = Story::of(&world);
    assert_clean(&unanswered(&story, 0, 30_000, None), &[("quay_stall_ms_max", 1_000.0)]);
    assert_broke(&unanswered(&story, 0, 30_001, None), &[Paid], "a request stayed unconfirmed");
}

fn absence(length_ms: u64) -> impl FnOnce(u64) -> Option<Entry> {
    move |due_ms| {
        Some(Entry::Absence { from_ms: due_ms + 1_000, until_ms: due_ms + 1_000 + length_ms })
    }
}

#[test]
fn a_pause_of_the_machine_is_taken_out_of_a_stall_and_the_rest_still_counts() {
    let story = both_ways();
    let stalled = |wait_ms| unanswered_beside(&story, 100_000, wait_ms, absence(60_500));
    let numbers = [("quay_stall_ms_max", 20_000.0), ("machine_paused_ms", 60_000.0)];
    assert_clean(&stalled(80_000), &numbers);
    assert_broke(&stalled(80_001), &[Paid], "Quay confirmed nothing for 20001 ms");
}

#[test]
fn the_harnesss_absence_excuses_nothing_if_keelchain_went_on_or_had_no_block_due() {
    let mut world = begin();
    world.mine(40);
    let while_mining = unanswered_beside(&Story::of(&world), 0, 30_001, absence(25_000));
    assert_broke(&while_mining, &[Paid], "a request stayed unconfirmed for 30001 ms");
    let brief = unanswered_beside(&both_ways(), 100_000, 20_001, absence(1_500));
    assert_broke(&brief, &[Paid], "Quay confirmed nothing for 20001 ms");
}

#[test]
fn a_step_of_the_wall_clock_is_reported_and_excuses_nothing() {
    let step = |at_ms| Some(Entry::ClockStep { at_ms, by_ms: 60_000 });
    let findings = unanswered_beside(&both_ways(), 100_000, 20_001, step);
    assert_broke(&findings, &[Paid], "Quay confirmed nothing for 20001 ms");
    assert_eq!(findings.numbers["machine_clock_stepped_ms"], 60_000.0);
}
