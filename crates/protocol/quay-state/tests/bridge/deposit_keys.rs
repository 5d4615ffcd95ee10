//! Making the deposit keys, who holds them, and what a captured Quay can't show a wallet.

use std::sync::Arc;

use bitcoin::Amount;
use quay_state::bridge::{
    BridgeAction, BridgeRefusal, Change, Dealing, DepositKeyAction, FoundersKeys, Member,
    RosterChain, Statement,
};
use signing::{Keypair, frost::Formation};
use testkit::world::{By, World, coins};
use testkit::{Cast, keypair};
use tx_graph::{DepositKeys, Draft, OperatorId, RosterId, output::DepositOutput};

fn keys(world: &World) -> Option<DepositKeys> {
    world.state.latest_roster_version().deposit_keys().cloned()
}

fn dealing_of(world: &World, dealer: OperatorId) -> Dealing {
    world.state.latest_roster_version().deal(&world.cast.operators[usize::from(dealer.0)])
}

fn deal(world: &mut World, by: OperatorId, dealing: Dealing) -> Result<(), BridgeRefusal> {
    world.ask(By::Operator(by.0), DepositKeyAction::Deal(dealing).into()).map(drop)
}

/// The chain that a wallet has replayed from the founders.
fn wallets_chain(world: &World) -> RosterChain {
    let mut rosters = world.state.rosters.iter().map(|(_, roster)| roster);
    let mut chain = RosterChain::new(rosters.next().unwrap().clone());
    rosters.for_each(|roster| chain.extend(roster.change().unwrap().clone()).unwrap());
    chain
}

fn make_frost_key(world: &mut World) {
    while let Some(formation) = world.state.seal_key_in_the_making() {
        let missing = formation.missing()[0];
        let seat = Formation::members(&formation).iter().position(|key| *key == missing).unwrap();
        let contribution = formation.contribution(&world.cast.sequencers[seat]).unwrap();
        let by = world.holder(quay_state::SequencerIndex(seat as u8));
        world.ask(by, BridgeAction::MakeSealKey(contribution)).unwrap();
    }
}

#[test]
fn the_keys_are_adopted_once_every_pair_agrees_and_over_two_thirds_hold_the_dealing() {
    let mut world = World::with_frost(4);
    (0..3).for_each(|seat| world.post_pair_keys(seat));
    world.deal().unwrap();
    (0..3).for_each(|operator| world.acknowledge_dealings(operator));
    assert_eq!(keys(&world), None, "one holder of three pairs has posted nothing");
    world.post_pair_keys(3);
    assert_eq!((keys(&world).unwrap().pairs.len(), world.state.roster_id()), (6, RosterId(1)));

    let mut world = World::with_frost(4);
    (0..4).for_each(|seat| world.post_pair_keys(seat));
    world.deal().unwrap();
    (0..2).for_each(|operator| world.acknowledge_dealings(operator));
    assert_eq!(keys(&world), None, "half of the operators are too few");
    world.acknowledge_dealings(2);
    assert!(keys(&world).is_some());
    world.mine(12);
    assert_eq!((world.state.dealer(), world.state.roster_id()), (None, RosterId(1)));

    world.acknowledge_dealings(3);
    assert_eq!(world.state.dealt_key(RosterId(1)).unwrap().holders.len(), 4);
}

#[test]
fn retired_seats_neither_hold_up_a_dealing_nor_undo_it_by_coming_back() {
    let mut world = World::with_frost(4);
    let silent = [2, 3].map(|id| Member::Operator(OperatorId(id)));
    world.make_unavailable(&silent);
    world.mine(2 * world.state.params().escape_blocks + 1);
    (2..4).for_each(|gone| _ = world.retire(0, gone).unwrap());
    world.deal().unwrap();
    (0..2).for_each(|operator| world.acknowledge_dealings(operator));
    (2..4).for_each(|back| {
        _ = world.ask(By::Operator(back), BridgeAction::ReportPresence).unwrap();
    });
    world.mine(12);
    assert_eq!(world.state.dealer(), None, "an accepted dealing is never replaced");
    (0..4).for_each(|seat| world.post_pair_keys(seat));
    assert!(keys(&world).is_some());
}

#[test]
fn keys_that_are_made_ahead_of_a_genesis_are_those_that_the_founders_would_make() {
    let mut world = World::with_frost(12);
    let ahead = FoundersKeys::make(world.state.latest_roster_version(), &world.cast.signers());
    while world.state.dealer() != Some(OperatorId(0)) {
        world.mine(1);
    }
    world.make_deposit_keys();
    assert_eq!(ahead.unwrap().roster.change(), world.state.latest_roster_version().change());
}

#[test]
fn they_wait_for_the_frost_key_and_come_in_the_same_block() {
    let mut world = World::new();
    (0..4).for_each(|seat| world.post_pair_keys(seat));
    world.deal().unwrap();
    (0..4).for_each(|operator| world.acknowledge_dealings(operator));
    assert_eq!(world.state.roster_id(), RosterId(0));
    make_frost_key(&mut world);
    assert_eq!((keys(&world).is_some(), world.state.roster_id()), (true, RosterId(2)));
}

#[test]
fn none_are_made_with_the_veto_on_or_without_frost_or_groups_of_four() {
    let vetoing = World::of(Cast::new(4, 4, 1).unwrap().with_frost().unwrap(), |_| {});
    let no_frost = World::with(|settings| settings.frost_rescue = false);
    for mut world in [vetoing, no_frost, World::with_frost(7)] {
        let founders = world.state.latest_roster_version();
        assert!(FoundersKeys::make(founders, &world.cast.signers()).is_none());
        assert!(world.state.pair_keys_to_post(&world.cast.sequencers[0]).is_empty());
        for dealer in (0..4).map(OperatorId) {
            let dealing = dealing_of(&world, dealer);
            assert_eq!(deal(&mut world, dealer, dealing), Err(BridgeRefusal::NotYours));
        }
    }
}

#[test]
fn a_pair_key_counts_only_as_both_of_its_own_holders_post_it() {
    let mut world = World::with_frost(12);
    let key_of = |seat: usize| world.cast.sequencers[seat].x_only_public_key().0;
    let (partner, stranger, key) = (key_of(3), key_of(1), keypair("false").x_only_public_key().0);
    let post = |partner| BridgeAction::from(DepositKeyAction::PostPairKey { partner, key });
    assert_eq!(world.ask(By::Sequencer(0), post(stranger)), Err(BridgeRefusal::Unknown));
    assert_eq!(world.ask(By::Operator(0), post(partner)), Err(BridgeRefusal::NotYours));
    assert!(world.ask(By::User, post(partner)).is_err());
    world.ask(By::Sequencer(0), post(partner)).unwrap();
    assert_eq!(world.ask(By::Sequencer(0), post(partner)), Err(BridgeRefusal::AlreadyDone));

    (0..12).for_each(|seat| world.post_pair_keys(seat));
    world.deal().unwrap();
    (0..4).for_each(|operator| world.acknowledge_dealings(operator));
    world.mine(1);
    assert_eq!(keys(&world), None);

    // Replacing the cheat ends the dispute, and takes no new dealing.
    world.replace(0).unwrap();
    (0..12).for_each(|seat| world.post_pair_keys(seat));
    make_frost_key(&mut world);
    assert!(keys(&world).is_some_and(|keys| !keys.pairs.contains(&key)));
}

#[test]
fn a_dealer_of_rubbish_or_a_dead_one_costs_a_turn() {
    let mut world = World::with_frost(4);
    (0..4).for_each(|seat| world.post_pair_keys(seat));
    let cheat = world.state.dealer().unwrap();
    let (other, mut rubbish) = (OperatorId((cheat.0 + 1) % 4), dealing_of(&world, cheat));
    let out_of_turn = dealing_of(&world, other);
    assert_eq!(deal(&mut world, other, out_of_turn.clone()), Err(BridgeRefusal::NotYours));
    assert_eq!(deal(&mut world, cheat, out_of_turn), Err(BridgeRefusal::BadStatement));
    let own = rubbish.copies[&cheat];
    let short = Dealing { copies: [(cheat, own)].into(), ..rubbish.clone() };
    assert_eq!(deal(&mut world, cheat, short), Err(BridgeRefusal::Unbuildable));

    rubbish.copies.values_mut().for_each(|copy| *copy = own);
    deal(&mut world, cheat, rubbish.clone()).unwrap();
    (0..4).for_each(|operator| world.acknowledge_dealings(operator));
    assert_eq!((keys(&world), world.state.dealer()), (None, None));
    world.mine(3);
    assert_eq!(world.state.dealer(), Some(other));

    world.make_unavailable(&[Member::Operator(other)]);
    let operators = world.state.latest_roster_version().operators_digest();
    assert_ne!(world.deal().unwrap(), other);
    let stale = DepositKeyAction::Acknowledge { operators, key: rubbish.key };
    assert_eq!(world.ask(By::Operator(cheat.0), stale.into()), Err(BridgeRefusal::Unknown));
    (0..4).filter(|id| *id != other.0).for_each(|operator| world.acknowledge_dealings(operator));
    assert_ne!(keys(&world).unwrap().operators, rubbish.key);
}

#[test]
fn a_change_of_members_replaces_just_the_keys_that_a_leaver_holds() {
    let mut world = World::with_deposit_keys(12);
    let first = keys(&world).unwrap();
    world.leave(3).unwrap();
    assert_eq!(keys(&world), None);
    world.make_deposit_keys();
    let second = keys(&world).unwrap();
    assert!(second.pairs == first.pairs && second.operators != first.operators);
    assert!(world.state.deposit_keypairs(RosterId(3), &world.cast.operators[3]).is_empty());

    let leaver = world.cast.sequencers[5];
    world.replace(5).unwrap();
    make_frost_key(&mut world);
    assert_eq!((keys(&world), world.state.dealer()), (None, None));
    world.make_deposit_keys();
    let third = keys(&world).unwrap();
    let changed = third.pairs.iter().zip(&second.pairs).filter(|(new, old)| new != old);
    assert_eq!((changed.count(), third.operators), (3, second.operators));
    let held = |roster, own| world.state.deposit_keypairs(roster, own).len();
    let (old, new) = (RosterId(3), world.state.roster_id());
    assert_eq!([held(old, &leaver), held(new, &leaver)], [3, 0]);
    assert_eq!(
        [held(old, &world.cast.sequencers[5]), held(new, &world.cast.sequencers[5])],
        [0, 3]
    );
}

/// Every set of the 12 sequencers, with no operator and with all four, pools the secrets that its
/// members can derive. A smallest set that has them all then takes a real deposit.
#[test]
fn only_nine_sequencers_with_an_operator_have_the_key_paths_secret() {
    let mut world = World::with_deposit_keys(12);
    let (roster, Cast { sequencers, operators, .. }) = (RosterId(1), world.cast.clone());
    let secrets = |own: &Keypair| [world.state.deposit_keypairs(roster, own), vec![*own]].concat();
    let of_sequencers = Vec::from_iter(sequencers.iter().map(secrets));
    let of_operators = Vec::from_iter(operators.iter().flat_map(secrets));
    let key_path = world.state.context(roster).unwrap().deposit_signers();
    let mut able = [0; 13];
    for set in 0..1u32 << 12 {
        let members = (0..12).filter(|seat| set >> seat & 1 == 1);
        let alone = Vec::from_iter(members.flat_map(|seat| of_sequencers[seat].clone()));
        assert!(key_path.joint_keypair(&alone).is_err(), "{set:b} needs no operator");
        let with_all = [alone, of_operators.clone()].concat();
        able[set.count_ones() as usize] += usize::from(key_path.joint_keypair(&with_all).is_ok());
    }
    assert_eq!(able, [0, 0, 0, 0, 0, 0, 0, 0, 0, 64, 48, 12, 1]);

    let [deposit] = world.deposit([coins(2)]);
    let address = DepositOutput::new(&world.cast.context, &world.terms());
    let outputs = vec![address.holding(deposit.value - Amount::from_sat(10_000))];
    let theft = Draft::v3(vec![address.spend_by_covenant(deposit)], outputs).unwrap();
    let by_operators = world.cast.joint_keypair(world.cast.context.covenant()).unwrap();
    assert!(theft.clone().sign(&by_operators).and_then(Draft::finish).is_err());
    for operator in operators {
        let secret = world.key_path_secret(roster, &[&sequencers[..9], &[operator]].concat());
        let signed = theft.clone().sign(&secret.unwrap()).unwrap().finish().unwrap();
        world.keelchain.clone().submit(signed).unwrap();
    }
}

#[test]
fn a_wallet_takes_no_operators_key_on_quays_word() {
    let mut world = World::with_deposit_keys(4);
    let first = world.state.latest_roster_version().change().unwrap().clone();
    let Change::DepositKeys { keys: true_keys, dealer, signature } = first.clone() else {
        panic!()
    };
    let own = keypair("the sequencers' own");
    let own_keys = DepositKeys { operators: own.x_only_public_key().0, ..true_keys };
    let signed_by = |signer: &Keypair, dealer, chain: &RosterChain| {
        let dealt = Statement::Deal(own_keys.operators, chain.latest().operators_digest());
        let signature = chain.latest().sign(signer, dealt);
        Change::DepositKeys { keys: own_keys.clone(), dealer, signature }
    };
    let mut chain = wallets_chain(&world);
    let swapped = Change::DepositKeys { keys: own_keys.clone(), dealer, signature };
    assert_eq!(chain.extend(swapped), Err(BridgeRefusal::BadStatement));
    for signer in [own, world.cast.sequencers[0]] {
        let forged = signed_by(&signer, dealer, &chain);
        assert_eq!(chain.extend(forged), Err(BridgeRefusal::BadStatement));
    }

    // A leaver knows the first key, and has a key of its own that once sat.
    let leaver = OperatorId((dealer.0 + 1) % 4);
    world.leave(leaver.0).unwrap();
    let mut chain = wallets_chain(&world);
    assert_eq!(chain.extend(first), Err(BridgeRefusal::BadStatement), "a replayed dealing");
    let by_leaver = signed_by(&world.cast.operators[usize::from(leaver.0)], leaver, &chain);
    assert_eq!(chain.extend(by_leaver), Err(BridgeRefusal::NotSitting));
    world.make_deposit_keys();
    assert!(wallets_chain(&world).latest().deposit_keys().is_some());
}

/// Nine sequencers and one operator could otherwise spend deposits that the veto guards from them.
#[test]
fn with_the_veto_on_a_wallet_takes_no_deposit_keys_even_from_a_seated_operator() {
    for (veto_operators, is_taken) in [(0, true), (1, false), (2, false)] {
        let world =
            World::of(Cast::new(4, 4, veto_operators).unwrap().with_frost().unwrap(), |_| {});
        let Dealing { key, signature, .. } = dealing_of(&world, OperatorId(0));
        let pairs = (0..6).map(|pair| keypair(&pair.to_string()).x_only_public_key().0).collect();
        let keys = DepositKeys { pairs, operators: key };
        let change = Change::DepositKeys { keys, dealer: OperatorId(0), signature };
        let mut chain =
            RosterChain::new(Arc::clone(world.state.rosters.get(&RosterId(0)).unwrap()));
        assert_eq!(chain.extend(change).is_ok(), is_taken);
    }
}
