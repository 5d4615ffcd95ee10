use commonware_consensus::types::{TermLength, View, ViewDelta};
use commonware_utils::NZU32;

use super::{Doubt, Guard, Reach};

/// Turns are views 1 to 10, 11 to 20, and so on. Votes run up to two views ahead.
fn doubt_at(frontier: u64) -> Doubt {
    let reach = Reach { views_a_turn: TermLength::new(NZU32!(10)), lookahead: ViewDelta::new(2) };
    Doubt::new(View::new(frontier), reach)
}

fn first(allowed: impl Fn(View) -> bool) -> Option<u64> {
    (1..100).find(|&view| allowed(View::new(view)))
}

#[test]
fn nothing_is_signed_before_the_peers_have_answered() {
    let guard = Guard::default();
    assert_eq!(first(|view| guard.may_skip(view) || guard.may_endorse(view)), None);
}

#[test]
fn no_block_is_endorsed_in_the_frontiers_turn_or_the_next() {
    for frontier in [11, 15, 20] {
        assert_eq!(first(|view| doubt_at(frontier).may_endorse(view)), Some(31));
    }
}

#[test]
fn only_a_block_confirmed_beyond_the_frontier_ends_the_doubt_early() {
    let mut doubt = doubt_at(13);
    doubt.confirmed(View::new(15));
    assert_eq!(first(|view| doubt.may_endorse(view)), Some(31));
    doubt.confirmed(View::new(16));
    doubt.confirmed(View::new(25));
    assert_eq!(first(|view| doubt.may_endorse(view)), Some(19));
    let mut doubt = doubt_at(13);
    doubt.confirmed(View::new(21));
    assert_eq!(first(|view| doubt.may_endorse(view)), Some(24));
}

#[test]
fn the_frontier_is_skipped_only_on_the_word_of_the_log() {
    let mut doubt = doubt_at(15);
    assert_eq!(first(|view| doubt.may_skip(view)), Some(18));
    doubt.trust_log();
    assert_eq!(first(|view| doubt.may_skip(view)), Some(15));
}
