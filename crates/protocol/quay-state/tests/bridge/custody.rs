//! Crossings of an account whose keys are rotated, limited or absent.

use quay_state::bridge::{AddressId, BridgeAction, BridgeRefusal, DepositStatus};
use quay_state::{
    Action, Amount, CommitteeRefusal, Forge, HotKey, NetworkId, Nonce, Outcome, Policy,
    PolicyRefusal, Refusal,
};
use testkit::world::{By, World, coins};
use tx_graph::RosterId;

fn set_policy(world: &mut World, by: By, policy: Policy) -> Outcome {
    world.request(by, world.state.rules().fee * 2, Action::SetPolicy(policy.into()))
}

fn open_for_user(world: &mut World) -> Result<Option<u64>, BridgeRefusal> {
    let (account, refund_key) = (By::User.key().id(), world.terms().refund_key);
    world.ask(
        By::Stranger,
        BridgeAction::OpenAddressFor { account, roster: RosterId(0), refund_key },
    )
}

#[test]
fn an_address_that_a_stranger_opened_mints_for_its_account_even_after_a_rotation() {
    let mut world = World::new();
    open_for_user(&mut world).unwrap();
    assert_eq!(open_for_user(&mut world), Err(BridgeRefusal::AlreadyDone));
    let rotation = Policy::of_one_key(By::Operator(0).key().id());
    assert!(set_policy(&mut world, By::User, rotation).is_accepted());
    let before = world.balance(By::User);
    let [deposit] = world.deposit([coins(2)]);
    world.sweep(deposit);
    world.mine(6);
    let DepositStatus::Minted { amount, .. } = world.row(deposit).status else { panic!() };
    assert_eq!(world.balance(By::User), before + amount);
    assert!(!world.state.accounts.contains(&By::Stranger.key().id()));
}

#[test]
fn a_strangers_renewal_keeps_an_address_open() {
    let mut world = World::with(|settings| settings.addresses_max = 4);
    let (roster, terms) = (RosterId(0), world.terms());
    world.open().unwrap();
    let renewals = (0..12).filter(|nth| {
        let refund_key = testkit::keypair(&nth.to_string()).x_only_public_key().0;
        let opening = BridgeAction::OpenAddress { roster, refund_key, fast: false };
        world.ask(By::Stranger, opening).unwrap();
        open_for_user(&mut world).is_ok()
    });
    assert_eq!(renewals.count(), 6);
    assert!(world.state.addresses.contains(&AddressId::of(roster, &terms)));
}

#[test]
fn a_hot_keys_withdrawal_counts_with_its_operators_fee() {
    let (mut world, account) = (World::new(), By::User.key().id());
    let (hot, daily_limit) = (By::Stranger.key().acting_for(account), coins(2));
    let hot_key = Some(HotKey { key: hot.public_key(), daily_limit, payees: vec![] });
    set_policy(&mut world, By::User, Policy { hot_key, ..Policy::of_one_key(account) });
    let (before, fee) = (world.balance(By::User), world.state.rules().fee);
    let (script, amount) = (world.user_script(), coins(1) - fee);
    let action = BridgeAction::Withdraw { script, amount, fee_max: Amount::MAX_MONEY };
    let sign = |nonce| hot.sign(NetworkId([0; 32]), Nonce(nonce), fee, action.clone().into());
    let outcomes = world.land(vec![sign(100), sign(101)]);
    let left = daily_limit - (before - world.balance(By::User));
    assert!(outcomes[0].is_accepted());
    assert!(
        matches!(outcomes[1], Outcome::Refused(Refusal::OverLimit { left: it, .. }) if it == left)
    );
}

#[test]
fn a_members_account_takes_no_policy() {
    let policy = Policy::of_one_key(By::Stranger.key().id());
    for member in [By::Operator(0), By::Sequencer(0)] {
        let outcome = set_policy(&mut World::new(), member, policy.clone());
        assert_eq!(outcome, Outcome::Refused(PolicyRefusal::Member.into()));
    }
}

#[test]
fn a_key_that_was_replaced_cannot_accept_a_seat_for_its_account() {
    let mut world = World::new();
    let ((_, heir), candidacy) = (world.rotated_to(0), world.candidacy(3));
    for account in [heir.account, candidacy.successor.key] {
        world.state.policies.insert(account, Policy::of_one_key(By::Stranger.key().id()));
    }
    assert_eq!(
        (world.bequeath(0, heir), world.endorse(By::Sequencer(0), Some(&candidacy))),
        (Err(BridgeRefusal::BadStatement), Err(CommitteeRefusal::Unsigned))
    );
}
