//! An operator's work follows what changed, however many lots there are.

use crew::Crew;
use quay_state::{SequencerIndex, State};
use testkit::world::coins;

/// The rows that the operators and a sequencer visit in ten quiet blocks. One operator has credit
/// that pays for no lot, and so looks for one at each pass.
fn rows_visited_when_idle(veto_operators: u16, lots: usize) -> u64 {
    let mut crew = Crew::new(4, veto_operators, vec![coins(250); lots], coins(1_000));
    crew.world.earn(0, coins(5));
    crew.run(8);
    if crew.world.state.current_trees().count() == 1 {
        crew.world.donate(12);
        crew.run(1);
    }
    // The world checks its invariants at each request, which visits every row.
    crew.takes_requests = false;
    let mut visited = 0;
    for _ in 0..10 {
        crew.world.mine(1);
        let before = State::rows_visited();
        crew.ticks(20);
        let (state, view) = (&crew.world.state, &crew.world.view);
        assert_eq!(cosigner::takes::to_seal(state, view, SequencerIndex(0)), []);
        visited += State::rows_visited() - before;
    }
    visited
}

/// Both vaults want more spare stake outputs than they are founded with, and the smaller is given the tree
/// that the larger buys for Quay. So both have as many stake trees, whose rows are read too.
#[test]
fn idle_operators_visit_no_more_rows_in_a_vault_ten_times_as_large() {
    for veto_operators in [0, 1] {
        let [few, many] = [120, 1_200].map(|lots| rows_visited_when_idle(veto_operators, lots));
        assert!(few > 0, "no row was counted");
        assert_eq!(few, many, "with a veto of {veto_operators}");
    }
}
