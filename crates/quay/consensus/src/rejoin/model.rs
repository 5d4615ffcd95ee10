//! An exhaustive check of [`Doubt`] against a model of the engine, with four sequencers.
//!
//! The model lets every sequencer cast each vote that the engine could, and receive each certificate
//! as late as it likes. `journal/pipelined-views.md` says what it leaves out.

use std::collections::BTreeSet;
use std::num::NonZeroU32;

use commonware_consensus::types::{TermLength, View, ViewDelta};

use super::{Doubt, Reach};

const SEQUENCERS: usize = 4;
const QUORUM: usize = 3;
/// Sequencers move through this many turns, and votes are judged in one more.
const TURNS: usize = 3;

#[derive(Clone, Copy)]
struct Engine {
    views_a_turn: u64,
    lookahead: u64,
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct World {
    /// For each sequencer and turn: the furthest view that it was in, or 0.
    furthest: [[u64; TURNS]; SEQUENCERS],
    /// For each turn: the view of the skip certificate that a sequencer left it by.
    skipped: [Option<u64>; TURNS],
}

/// How a restarted sequencer could contradict its forgotten run.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Conflict {
    VotesTwice,
    FinalizesAfterASkip,
    SkipsAfterFinalizing,
}

impl Engine {
    fn turn(self, view: u64) -> usize {
        ((view - 1) / self.views_a_turn) as usize
    }

    fn first_view(self, turn: usize) -> u64 {
        turn as u64 * self.views_a_turn + 1
    }

    fn reach(self, lookahead: u64) -> Reach {
        let views = NonZeroU32::new(self.views_a_turn as u32).unwrap();
        Reach { views_a_turn: TermLength::new(views), lookahead: ViewDelta::new(lookahead) }
    }

    /// How far `sequencer` got in the turn of `view`.
    fn furthest(self, world: &World, sequencer: usize, view: u64) -> Option<u64> {
        world.furthest[sequencer].get(self.turn(view)).copied().filter(|furthest| *furthest > 0)
    }

    fn has_voted_for(self, world: &World, sequencer: usize, view: u64) -> bool {
        self.furthest(world, sequencer, view).is_some_and(|at| view <= at + self.lookahead)
    }

    fn is_notarized(self, world: &World, view: u64) -> bool {
        (0..SEQUENCERS).filter(|voter| self.has_voted_for(world, *voter, view)).count() >= QUORUM
    }

    /// A sequencer votes to finalize a view as it leaves that view by its notarization.
    fn may_have_finalized(self, world: &World, sequencer: usize, view: u64) -> bool {
        let has_left = |at| view < at || at == view && view < current(world, sequencer);
        self.is_notarized(world, view)
            && self.furthest(world, sequencer, view).is_some_and(has_left)
    }

    fn steps(self, world: &World, sequencer: usize) -> Vec<World> {
        let view = current(world, sequencer);
        let (turn, mut steps) = (self.turn(view), Vec::new());
        let mut enter = |view: u64, skipped| {
            let mut next = world.clone();
            next.skipped[turn] = skipped;
            if let Some(furthest) = next.furthest[sequencer].get_mut(self.turn(view)) {
                *furthest = view;
                steps.push(next);
            }
        };
        if self.is_notarized(world, view) {
            enter(view + 1, world.skipped[turn]);
        }
        // The latest view that a quorum can have voted to skip rules out the fewest blocks.
        let mut reached = world.furthest.map(|turns| turns[turn]);
        reached.sort_unstable();
        let skippable = Some(reached[SEQUENCERS - QUORUM]).filter(|view| *view > 0);
        if let Some(skipped) = world.skipped[turn].or(skippable) {
            enter(self.first_view(turn + 1), Some(skipped));
        }
        steps
    }

    /// Every reachable world, with the sequencers in every order.
    fn worlds(self) -> BTreeSet<World> {
        let mut start = World::default();
        start.furthest.iter_mut().for_each(|turns| turns[0] = 1);
        let (mut seen, mut open) = (BTreeSet::from([start.clone()]), vec![start]);
        while let Some(world) = open.pop() {
            let steps = (0..SEQUENCERS).flat_map(|sequencer| self.steps(&world, sequencer));
            let steps = steps.map(|next| self.without_the_past(next));
            open.extend(steps.filter(|next| seen.insert(next.clone())));
        }
        seen
    }

    /// Drops the first turn once a quorum has left it. Whoever is still there may then take its
    /// certificate, and until then is no further on than a sequencer that has.
    fn without_the_past(self, mut world: World) -> World {
        if world.furthest.iter().filter(|turns| turns[1] > 0).count() >= QUORUM {
            for turns in &mut world.furthest {
                let earlier = |view: u64| view.saturating_sub(self.views_a_turn);
                *turns = [earlier(turns[1]).max(1), earlier(turns[2]), 0];
            }
            world.skipped = [world.skipped[1], world.skipped[2], None]
                .map(|view| view.map(|view| view - self.views_a_turn));
        }
        world
    }

    /// The conflicts that the rule allows, if it assumes a lookahead of `assumed`, and lets each of
    /// its bounds fall by `slack`. Sequencer 0 has lost its disk, and 1 and 2 answer it.
    fn conflicts(self, assumed: u64, slack: u64) -> BTreeSet<Conflict> {
        let (views, mut found) = (1..self.first_view(TURNS + 1), BTreeSet::new());
        for world in self.worlds() {
            let can_be_confirmed = |view: &u64| {
                let skipped = world.skipped.get(self.turn(*view)).copied().flatten();
                skipped.is_none_or(|skipped| *view < skipped)
            };
            let confirmable = views.clone().filter(can_be_confirmed).map(Some);
            // Peers may go on before they answer.
            let frontiers = current(&world, 1).max(current(&world, 2))..self.first_view(TURNS);
            for confirmed in confirmable.chain([None]) {
                for frontier in frontiers.clone() {
                    let mut doubt = Doubt::new(View::new(frontier), self.reach(assumed));
                    confirmed.into_iter().for_each(|view| doubt.confirmed(View::new(view)));
                    found.extend(self.judge(&world, doubt, confirmed, slack));
                }
            }
        }
        found
    }

    /// Whatever the rule allows it allows in all later views too, so the first view decides.
    fn judge(
        self,
        world: &World,
        doubt: Doubt,
        confirmed: Option<u64>,
        slack: u64,
    ) -> Vec<Conflict> {
        let first = |may: fn(&Doubt, View) -> bool| {
            (1..).find(|view| may(&doubt, View::new(view + slack))).unwrap()
        };
        let (endorsed, skipped) = (first(Doubt::may_endorse), first(Doubt::may_skip));
        let last = self.first_view(TURNS) - 1;
        let is_void = |skip| confirmed.is_some_and(|view| view >= skip);
        [
            (endorsed..=last)
                .any(|view| self.has_voted_for(world, 0, view))
                .then_some(Conflict::VotesTwice),
            (endorsed..=last)
                .any(|view| self.furthest(world, 0, view).is_some_and(|skip| !is_void(skip)))
                .then_some(Conflict::FinalizesAfterASkip),
            (skipped..=last)
                .any(|view| self.may_have_finalized(world, 0, view))
                .then_some(Conflict::SkipsAfterFinalizing),
        ]
        .into_iter()
        .flatten()
        .collect()
    }

    /// Whether a cheat can halt Quay by showing a restarted sequencer a notarization that only the
    /// cheat holds. Sequencer 3 is the cheat, which then falls silent. The others meet in the furthest
    /// view that any of them is in, and need all three votes to skip it.
    fn can_be_halted(self, assumed: u64) -> bool {
        self.worlds().iter().any(|world| {
            let stuck_in = (0..3).map(|honest| current(world, honest)).max().unwrap();
            let mut shown = (1..self.first_view(TURNS)).filter(|v| self.is_notarized(world, *v));
            shown.any(|notarized| {
                let mut doubt = Doubt::new(View::new(notarized + 1), self.reach(self.lookahead));
                doubt.trust_log_from(self.reach(assumed).earliest_voter(View::new(notarized)));
                !doubt.may_skip(View::new(stuck_in))
            })
        })
    }
}

fn current(world: &World, sequencer: usize) -> u64 {
    world.furthest[sequencer].into_iter().max().unwrap()
}

/// Turns of one view, turns that are shorter than the doubt, and turns that hold all of it.
fn engines() -> impl Iterator<Item = Engine> {
    [(1, 0), (3, 0), (2, 1), (5, 1), (2, 2), (4, 2), (7, 2)]
        .map(|(views_a_turn, lookahead)| Engine { views_a_turn, lookahead })
        .into_iter()
}

#[test]
fn no_vote_that_the_rule_allows_contradicts_a_forgotten_one() {
    for engine in engines() {
        assert_eq!(engine.conflicts(engine.lookahead, 0), BTreeSet::new());
    }
}

#[test]
fn each_bound_is_needed_to_the_last_view() {
    use Conflict::*;
    let engine = Engine { views_a_turn: 5, lookahead: 1 };
    let every_kind = BTreeSet::from([VotesTwice, FinalizesAfterASkip, SkipsAfterFinalizing]);
    assert_eq!(engine.conflicts(1, 1), every_kind);
    assert_eq!(engine.conflicts(0, 0), every_kind);
}

#[test]
fn a_private_notarization_halts_quay_only_if_the_rule_ignores_the_lookahead() {
    assert!(engines().all(|engine| !engine.can_be_halted(engine.lookahead)));
    assert!(Engine { views_a_turn: 5, lookahead: 1 }.can_be_halted(0));
    assert!(Engine { views_a_turn: 7, lookahead: 2 }.can_be_halted(1));
}
