//! Locks that are unlocked, declined and left to return, and a request that pays many.

use audit::Promise::Backed;
use params::KeelHeight;
use quay_state::{
    AccountId, Action, Amount, Forge, ForgeCoins, LockId, LockState, LockTerms, Payment, Secret,
    SequencerIndex, State, Timeout,
};
use testkit::world::{By, World, coins};

use crate::plays::begin;
use crate::story::{BLOCK_MS, Story, assert_broke, assert_clean};

const SECRET: Secret = Secret([8; 32]);

/// The first of its locks is unlocked while it is overdue, the second is declined, and the third returns.
fn played() -> (World, [LockId; 3]) {
    let (mut world, to) = (begin(), By::Stranger.key().id());
    // The audit must be the one to find a planted bug.
    (world.must_be_solvent, world.checks_invariants) = (false, false);
    let fee = world.state.rules().fee * 4;
    let payments = vec![Payment { to, amount: coins(1), memo: String::new() }; 2];
    assert!(world.request(By::User, fee, Action::PayMany { payments }).is_accepted());
    let timeout = Timeout::KeelchainHeight(KeelHeight(world.state.tip().0 + 2));
    let locks = [1, 2, 3].map(|count| {
        let (amount, hash, memo) = (coins(count), SECRET.hash(), String::new());
        let terms = LockTerms { to, amount, hash, timeout, memo };
        assert!(world.request(By::User, fee, Action::Lock(terms.into())).is_accepted());
        *world.state.locks.iter().find(|(_, it)| it.terms.amount == amount).unwrap().0
    });
    // The audit reads the clock from a story's headers, which are dated as the blocks were mined.
    let mine = |world: &mut World, nth: usize| {
        world.time_ms = world.keelchain.chain().history().len() as u64 * BLOCK_MS;
        world.proposer = SequencerIndex((nth % world.state.rules().sequencers.len()) as u8);
        world.mine(1);
    };
    (0..3).for_each(|nth| mine(&mut world, nth));
    let unlock = Action::Unlock { lock: locks[0], secret: SECRET };
    assert!(world.request(By::User, Amount::ZERO, unlock).is_accepted());
    assert!(world.request(By::Stranger, fee, Action::Decline { lock: locks[1] }).is_accepted());
    (3..40).for_each(|nth| mine(&mut world, nth));
    assert_eq!(world.state.locked(), Amount::ZERO);
    (world, locks)
}

#[test]
fn the_books_follow_each_way_that_a_lock_ends() {
    let (world, _) = played();
    assert_clean(&Story::of(&world).audit(), &[]);
    assert!(world.margin().is_some() && world.state.check_invariants().is_ok());
}

#[test]
fn a_lock_that_is_unlocked_and_returned_too() {
    let (world, [unlocked, _, returned]) = played();
    let has_returned =
        |state: &State| state.locks.get(&returned).is_some_and(|it| !it.holds_coins());
    let mut story = Story::of(&world).falsify(has_returned, |state| {
        let end = LockState::Returned { declined: false, time_ms: state.time_ms };
        state.locks.update(&unlocked, |lock| lock.state = end);
        state.credit(By::User.key().id(), coins(1));
        assert_eq!(state.balance(&AccountId::LOCKS), Amount::ZERO);
    });
    story.has_reads = false;
    assert_broke(&story.audit(), &[Backed], "was unlocked, and has returned too");
}
