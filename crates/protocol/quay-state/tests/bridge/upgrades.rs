//! Agreeing on new rules. The world has 4 sequencers, so 3 are a quorum and 1 may cheat.

use params::KeelHeight;
use quay_state::{
    AccountId, Action, Amount, Forge, LockTerms, NetworkId, Nonce, Rejection, Secret, Timeout,
    bridge::{BridgeAction, BridgeRefusal, Facts, Member, Upgrades},
};
use testkit::world::{By, World};

/// `escape_blocks` and `release_blocks` in tests.
const LONG_NOTICE: u16 = 36;
const SHORT_NOTICE: u16 = 12;

fn under_version_1() -> World {
    let mut world = World::new();
    world.state.upgrades.insert((), Upgrades::at(1));
    world
}

fn signal(world: &mut World, members: impl IntoIterator<Item = By>, version: u32) {
    for by in members {
        world.ask(by, BridgeAction::Signal { version }).unwrap();
    }
    world.mine(1);
}

fn start(world: &World) -> Option<KeelHeight> {
    world.state.upgrades().next.map(|it| it.starts_at)
}

fn assert_starts_in(world: &mut World, blocks: u16) {
    let version = world.state.upgrades().version;
    assert_eq!(start(world), Some(world.state.tip() + blocks));
    world.mine(blocks - 1);
    assert_eq!(world.state.upgrades().version, version);
    world.mine(1);
    assert_eq!(world.state.upgrades(), Upgrades::at(version + 1));
}

#[test]
fn a_transfer_that_nobody_could_spend_is_rejected() {
    let world = World::new();
    let (burn, fee) =
        (Action::transfer(AccountId([0; 32]), Amount::ONE_SAT), world.state.rules().fee);
    let request = By::User.key().sign(NetworkId([0; 32]), Nonce(1 << 40), fee, burn);
    assert_eq!(world.state.admit(&request), Err(Rejection::Unspendable));
}

#[test]
fn all_operators_and_less_than_a_quorum_of_sequencers_start_nothing() {
    let mut world = under_version_1();
    signal(&mut world, (0..4).map(By::Operator).chain((0..2).map(By::Sequencer)), u32::MAX);
    assert!(world.ask(By::User, BridgeAction::Signal { version: 2 }).is_err());
    world.mine(2 * LONG_NOTICE);
    assert_eq!(world.state.upgrades(), Upgrades::at(1));
}

#[test]
fn a_cheating_sequencer_and_all_operators_neither_block_new_rules_nor_put_them_off() {
    let mut world = under_version_1();
    signal(&mut world, (0..3).map(By::Sequencer), 2);
    for version in [2, 1, 9, 1] {
        signal(&mut world, (0..4).map(By::Operator).chain([By::Sequencer(3)]), version);
    }
    assert_starts_in(&mut world, LONG_NOTICE - 4);
}

#[test]
fn a_lock_outlasts_an_upgrade() {
    let (mut world, secret, to) = (under_version_1(), Secret([8; 32]), By::Stranger.key().id());
    let (amount, timeout) = (Amount::ONE_BTC, Timeout::KeelchainHeight(world.state.tip() + 100u16));
    let terms = LockTerms { to, amount, hash: secret.hash(), timeout, memo: String::new() };
    let (fee, before) = (world.state.rules().fee * 3, world.state.balance(&to));
    assert!(world.request(By::User, fee, Action::Lock(terms.into())).is_accepted());
    signal(&mut world, (0..3).map(By::Sequencer), 2);
    assert_starts_in(&mut world, LONG_NOTICE);
    let lock = *world.state.locks.iter().next().unwrap().0;
    assert!(world.request(By::User, Amount::ZERO, Action::Unlock { lock, secret }).is_accepted());
    assert_eq!(world.state.balance(&to), before + amount);
}

#[test]
fn the_notice_is_short_only_while_every_member_is_ready() {
    let mut world = under_version_1();
    signal(&mut world, (0..4).map(By::Sequencer).chain((1..4).map(By::Operator)), 2);
    let latest = start(&world);
    assert_eq!(latest, Some(world.state.tip() + LONG_NOTICE));
    signal(&mut world, [By::Operator(0)], 2);
    assert!(start(&world) < latest);
    signal(&mut world, [By::Operator(0)], 1);
    assert_eq!(start(&world), latest);
    signal(&mut world, [By::Operator(0)], 2);
    assert_starts_in(&mut world, SHORT_NOTICE);
}

#[test]
fn losing_the_quorum_cancels_the_schedule_and_regaining_it_gives_the_whole_notice_again() {
    let mut world = under_version_1();
    signal(&mut world, (0..3).map(By::Sequencer), 2);
    world.mine(LONG_NOTICE - 1);
    signal(&mut world, [By::Sequencer(0)], 1);
    assert_eq!(world.state.upgrades(), Upgrades::at(1));
    signal(&mut world, [By::Sequencer(3)], 2);
    assert_starts_in(&mut world, LONG_NOTICE);
}

#[test]
fn versions_start_one_at_a_time_and_each_with_its_own_notice() {
    let mut world = under_version_1();
    signal(&mut world, (0..3).map(By::Sequencer), 3);
    assert_starts_in(&mut world, LONG_NOTICE);
    world.mine(1);
    assert_starts_in(&mut world, LONG_NOTICE);
    let again = world.ask(By::Sequencer(0), BridgeAction::Signal { version: 2 });
    assert_eq!(again, Err(BridgeRefusal::AlreadyDone));
}

#[test]
fn a_newcomer_to_a_seat_does_not_inherit_its_signal() {
    let mut world = under_version_1();
    signal(&mut world, (0..3).map(By::Sequencer), 2);
    world.replace(0).unwrap();
    world.mine(1);
    assert_eq!(start(&world), None);
}

#[test]
fn blocks_that_were_mined_while_quay_was_down_are_no_notice() {
    let mut world = under_version_1();
    signal(&mut world, (0..3).map(By::Sequencer), 2);
    (0..2 * LONG_NOTICE).for_each(|_| _ = world.keelchain.mine(world.time_ms));
    world.mine(1);
    // A proposer that catches up names the block before its newest, which voters may lack.
    assert_starts_in(&mut world, LONG_NOTICE - 1);
}

/// Whether a voter that is `ahead` of Quay agrees to the next block, from a leader that says that
/// Keelchain is only `admitted` blocks further.
fn agrees_to_a_lag(has_notice: bool, ahead: u16, admitted: u16) -> bool {
    let mut world = under_version_1();
    signal(&mut world, (0..3).filter(|_| has_notice).map(By::Sequencer), 2);
    (0..=ahead).for_each(|_| _ = world.keelchain.mine(world.time_ms));
    world.follow();
    let facts = world.view.news(&world.state).unwrap().unwrap();
    let facts = Facts { reached: Some(facts.tip.height + admitted), ..facts };
    world.view.agrees(&world.state, &facts).unwrap()
}

#[test]
fn a_leader_is_refused_only_for_hiding_a_long_halt_during_a_notice() {
    assert!(!agrees_to_a_lag(true, 13, 6));
    assert!(agrees_to_a_lag(true, 13, 7), "the notice starts again");
    assert!(agrees_to_a_lag(true, 12, 0), "its view may only be slow");
    assert!(agrees_to_a_lag(false, 40, 0), "there is no notice to use up");
}

/// Sequencer 0 cheats, and stops once the new rules start. Sequencer 3 has ignored the notice.
#[test]
#[should_panic(expected = "too few honest sequencers know the new rules")] // Known issue K61.
fn a_cheats_signal_starts_no_rules_that_a_quorum_of_honest_sequencers_lacks() {
    let mut world = under_version_1();
    signal(&mut world, (0..3).map(By::Sequencer), 2);
    let lacking = world.state.unprepared().filter(|it| matches!(it, Member::Sequencer(_))).count();
    world.mine(LONG_NOTICE);
    let able = if world.state.upgrades().version == 2 { 3 - lacking } else { 3 };
    assert!(able >= world.state.quorum(), "too few honest sequencers know the new rules");
}
