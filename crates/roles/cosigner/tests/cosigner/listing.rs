//! Whom an honest sequencer lists, and for how long.

use cosigner::attendance::{Lister, is_published};
use quay_state::{
    Forge, SequencerIndex,
    bridge::{DepositStatus, Member, Migration, SweepPlan},
};
use testkit::world::{World, coins};
use tx_graph::output::DepositOutput;

use super::table::operator;

const ME: SequencerIndex = SequencerIndex(0);
const DAY_BLOCKS: u32 = 144;

/// Sequencer 0, which coordinates every plan.
struct Coordinator {
    world: World,
    lister: Lister,
    /// A real plan, whose height a test may change.
    plan: SweepPlan,
}

impl Coordinator {
    fn new() -> Self {
        let mut world = World::new();
        world.open().unwrap();
        let [deposit] = world.deposit([coins(2)]);
        let plan = SweepPlan::clone(world.state.plans.get(&world.plan_of(deposit)).unwrap());
        world.sweep(deposit);
        world.mine(6);
        Self { lister: Lister::new(ME, &world.state), world, plan }
    }

    fn publish(&mut self) {
        let list = self.lister.list(&self.world.state);
        if !is_published(&self.world.state, ME, &list) {
            self.world.amend_list(ME.0, |published| *published = list);
        }
    }

    fn mine(&mut self, blocks: u32) {
        for _ in 0..blocks {
            self.world.mine(1);
            self.publish();
        }
    }

    fn lists(&self, member: Member) -> bool {
        self.world.state.is_left_out_by(member, ME)
    }

    /// `member` spoils a plan of this block, and then answers a heartbeat.
    fn spoil(&mut self, member: Member) {
        self.plan.ordered = self.world.state.tip();
        self.lister.note_spoiler(&self.world.state, &self.plan, member);
        self.lister.note_answer(member, false);
        self.publish();
    }

    /// Mines until `member` is no longer listed, and returns how many blocks that took.
    fn blocks_listed(&mut self, member: Member) -> u32 {
        let mut blocks = 0;
        while self.lists(member) {
            self.mine(1);
            blocks += 1;
        }
        blocks
    }
}

#[test]
fn a_daily_blip_that_spoils_a_plan_never_costs_more_than_a_block() {
    let mut coordinator = Coordinator::new();
    for _ in 0..8 {
        coordinator.spoil(operator(3));
        assert_eq!(coordinator.blocks_listed(operator(3)), 1);
        coordinator.mine(DAY_BLOCKS - 1);
        assert!(coordinator.world.state.lists.is_empty());
    }
}

#[test]
fn missed_heartbeats_that_spoil_nothing_are_forgotten_at_the_first_answer() {
    let mut coordinator = Coordinator::new();
    for _ in 0..10 {
        coordinator.lister.note_silence(&coordinator.world.state, operator(3));
        coordinator.mine(5);
        assert!(coordinator.lists(operator(3)));
        assert!(coordinator.lister.note_answer(operator(3), false), "the others should hear of it");
        coordinator.publish();
        assert!(coordinator.world.state.lists.is_empty());
    }
}

#[test]
fn a_member_that_keeps_spoiling_is_listed_for_longer_up_to_a_limit() {
    let mut coordinator = Coordinator::new();
    let listed = [(); 6].map(|()| {
        coordinator.spoil(operator(3));
        coordinator.blocks_listed(operator(3))
    });
    assert_eq!(listed, [1, 4, 16, 64, 64, 64]);
}

/// A light operator must refuse such a migration, so attesters that withhold could have it listed for hours.
#[test]
fn strikes_dont_add_up_for_migrations_that_may_lack_an_attestation() {
    for (is_attested, expected) in [(false, [1, 1, 1]), (true, [1, 4, 16])] {
        let mut coordinator = Coordinator::new();
        let signers = coordinator.plan.signers.clone();
        coordinator.plan.migration = Some(Migration { signers, lots: Default::default() });
        let listed = [(); 3].map(|()| {
            assert!(coordinator.world.state.target_height().is_some());
            if is_attested {
                coordinator.world.state.attesting.remove(&());
            }
            coordinator.spoil(operator(3));
            coordinator.blocks_listed(operator(3))
        });
        assert_eq!(listed, expected);
    }
}

#[test]
fn plans_that_fail_together_are_one_strike() {
    let mut coordinator = Coordinator::new();
    coordinator.spoil(operator(3));
    coordinator.spoil(operator(3));
    coordinator.mine(1);
    let Coordinator { world, lister, plan } = &mut coordinator;
    assert!(!lister.note_spoiler(&world.state, plan, operator(3)));
    lister.note_answer(operator(3), false);
    coordinator.publish();
    assert_eq!(coordinator.blocks_listed(operator(3)), 1, "the late plan must still end");
}

#[test]
fn a_member_that_ends_a_plan_by_missing_heartbeats_is_struck() {
    let mut coordinator = Coordinator::new();
    coordinator.world.deposit([coins(2)]);
    coordinator.lister.note_silence(&coordinator.world.state, operator(3));
    coordinator.lister.note_answer(operator(3), false);
    coordinator.publish();
    assert_eq!(coordinator.blocks_listed(operator(3)), 1);
}

#[test]
fn a_member_that_died_in_a_plan_gets_no_second_one_before_heartbeats_find_it_dead() {
    let mut coordinator = Coordinator::new();
    coordinator.lister.note_spoiler(&coordinator.world.state, &coordinator.plan, operator(3));
    coordinator.mine(3);
    assert!(coordinator.lists(operator(3)));
    coordinator.lister.note_answer(operator(3), false);
    coordinator.publish();
    assert!(!coordinator.lists(operator(3)));
}

/// A cheat that is let back first must not keep the honest operators out.
#[test]
fn listings_that_leave_no_plan_all_end_with_the_block_and_their_strikes_stay() {
    let mut coordinator = Coordinator::new();
    let operators = [0, 1, 2, 3].map(operator);
    for _ in 0..4 {
        operators.into_iter().for_each(|member| coordinator.spoil(member));
        assert!(coordinator.world.state.signers_for(ME).is_none());
        coordinator.mine(1);
        let is_any_listed = operators.iter().any(|member| coordinator.lists(*member));
        assert!(!is_any_listed, "the listings still stop every plan");
    }
    coordinator.spoil(operator(3));
    assert_eq!(coordinator.blocks_listed(operator(3)), 64);
}

/// The newcomer can sign every other plan, so no listing is cut short for their sake.
#[test]
fn an_older_address_does_not_time_out_while_its_operators_serve_the_longest_listing() {
    let mut coordinator = Coordinator::new();
    coordinator.world.join();
    let founders = [0, 1, 2, 3].map(operator);
    for _ in 0..8 {
        coordinator.blocks_listed(founders[0]);
        founders.into_iter().for_each(|member| coordinator.spoil(member));
    }
    coordinator.world.strike(1, &founders);
    coordinator.mine(10);
    assert!(coordinator.lists(founders[0]), "nothing needs it yet");
    let world = &mut coordinator.world;
    let address = DepositOutput::new(world.state.founding_context(), &world.terms());
    let deposit = world.fund(address.script_pubkey().into(), coins(5));
    assert!(world.row(deposit).plans.is_empty());
    assert_eq!(coordinator.blocks_listed(founders[0]), 1);
    coordinator.world.sweep(deposit);
    coordinator.mine(6);
    assert!(matches!(coordinator.world.row(deposit).status, DepositStatus::Minted { .. }));
}

#[test]
fn a_restarted_sequencer_still_lists_the_silent_and_forgets_its_strikes() {
    let mut coordinator = Coordinator::new();
    coordinator.lister.note_silence(&coordinator.world.state, operator(2));
    coordinator.spoil(operator(3));
    coordinator.lister = Lister::new(ME, &coordinator.world.state);
    coordinator.publish();
    assert!(coordinator.lists(operator(2)) && !coordinator.lists(operator(3)));
}
