//! Making a FROST key and signing with it, with cheats in each round.

use std::sync::Arc;

use bitcoin::{TapSighash, hashes::Hash};
use signing::{
    Error, Keypair, Message, SECP, Shares, Signature, XOnlyPublicKey, entropy,
    frost::{Aggregator, Batch, Contribution, Formation, Group},
};

fn members(count: u8) -> Vec<Keypair> {
    (1..=count).map(|seed| Keypair::from_seckey_slice(&SECP, &[seed; 32]).unwrap()).collect()
}

fn key(keypair: &Keypair) -> XOnlyPublicKey {
    keypair.x_only_public_key().0
}

fn sighashes() -> Vec<TapSighash> {
    (0..4).map(|seed| TapSighash::hash(&[seed])).collect()
}

fn formation(members: &[Keypair]) -> Formation {
    Formation::new(members.iter().map(key).collect(), 3).unwrap()
}

fn play_round(formation: &mut Formation, members: &[Keypair]) {
    for member in members {
        formation.take(&key(member), formation.contribution(member).unwrap()).unwrap();
    }
}

fn sign(
    group: &Arc<Group>,
    signers: &[Keypair],
    tamper: impl Fn(usize, &mut Shares),
) -> Result<Vec<Signature>, Error> {
    let batch = Batch::new(group.clone(), signers.iter().map(key), sighashes())?;
    let (mut aggregator, mut secrets) = (Aggregator::new(batch.clone()), Vec::new());
    for signer in signers {
        let (secret, nonces) = batch.begin(group.share(signer)?.into(), entropy)?;
        aggregator.add_nonces(&key(signer), &nonces)?;
        secrets.push(secret);
    }
    let all = aggregator.aggregate_nonces()?;
    for (nth, secret) in secrets.into_iter().enumerate() {
        let mut shares = secret.sign(&all)?;
        tamper(nth, &mut shares);
        aggregator.add_shares(&key(&signers[nth]), &shares)?;
    }
    aggregator.finish()
}

/// Several sizes, so that keys of both parities are met.
#[test]
fn any_quorum_signs_from_the_public_record_and_its_own_keys_alone() {
    for (count, threshold) in [(2, 2), (4, 3), (5, 4), (7, 5), (12, 9)] {
        let members = members(count);
        let made = postcard::to_stdvec(&Formation::run_alone(&members, threshold).unwrap());
        let group: Arc<Group> = postcard::from_bytes::<Group>(&made.unwrap()).unwrap().into();
        let messages = sighashes().into_iter().map(|sighash| Message { sighash, tweak: None });
        let messages: Vec<_> = messages.collect();
        for quorum in members.windows(threshold) {
            let signatures = sign(&group, quorum, |_, _| {}).unwrap();
            signing::verify(&group.key(), &messages, &signatures).unwrap();
        }
        let too_few = sign(&group, &members[..threshold - 1], |_, _| {});
        assert!(matches!(too_few, Err(Error::Threshold { .. })));
        assert_eq!(key(&group.joint_keypair(&members).unwrap()), group.key());
    }
}

#[test]
fn three_bad_shares_are_all_named() {
    let members = members(12);
    let group = Formation::run_alone(&members, 9).unwrap().into();
    let spoil = |nth, shares: &mut Shares| {
        let mut bytes = shares.bytes.to_vec();
        bytes[63] ^= u8::from(nth % 3 == 1);
        shares.bytes = bytes.into();
    };
    let culprits = [1, 4, 7].map(|nth| key(&members[nth])).to_vec();
    assert_eq!(sign(&group, &members[..9], spoil), Err(Error::BadShares(culprits)));
}

#[test]
fn a_signer_refuses_a_list_that_lacks_its_own_nonces() {
    let members = members(2);
    let group = Arc::new(Formation::run_alone(&members, 2).unwrap());
    let batch = Batch::new(group.clone(), members.iter().map(key), sighashes()).unwrap();
    let begin = |member| batch.begin(group.share(member).unwrap().into(), entropy).unwrap();
    let mut aggregator = Aggregator::new(batch.clone());
    members.iter().for_each(|it| aggregator.add_nonces(&key(it), &begin(it).1).unwrap());
    let all = aggregator.aggregate_nonces().unwrap();
    assert_eq!(begin(&members[0]).0.sign(&all), Err(Error::BadAggregatedNonces));
}

#[test]
fn a_key_waits_for_every_member_in_every_round() {
    let members = members(4);
    let mut formation = formation(&members);
    for _round in 0..3 {
        let first = formation.contribution(&members[0]).unwrap();
        play_round(&mut formation, &members[..3]);
        assert_eq!(formation.take(&key(&members[0]), first), Err(Error::OutOfTurn));
        assert_eq!(formation.finish().unwrap_err(), Error::Waiting(vec![key(&members[3])]));
        play_round(&mut formation, &members[3..]);
    }
    assert_eq!(formation.finish().unwrap().key(), Formation::run_alone(&members, 3).unwrap().key());
}

#[test]
fn other_members_share_no_polynomial_and_take_no_message_of_these() {
    let members = members(5);
    let (old, mut new) =
        (formation(&members[..4]), formation(&[&members[..3], &members[4..]].concat()));
    let opening = |it: &Formation| it.contribution(&members[0]).unwrap();
    let past_the_name = |it| postcard::to_stdvec(&opening(it)).unwrap().split_off(32);
    assert_ne!(past_the_name(&old), past_the_name(&new));
    assert_eq!(new.take(&key(&members[0]), opening(&old)), Err(Error::OutOfTurn));
}

/// A copied opening is how a member would cancel the others' keys without knowing its own.
#[test]
fn nobody_deals_after_a_copied_opening() {
    let members = members(4);
    let mut formation = formation(&members);
    play_round(&mut formation, &members[..3]);
    formation.take(&key(&members[3]), formation.contribution(&members[1]).unwrap()).unwrap();
    assert_eq!(formation.contribution(&members[0]), Err(Error::BadContribution(key(&members[3]))));
}

#[test]
fn a_member_that_is_dealt_a_bad_point_names_the_dealer_and_never_confirms() {
    let members = members(4);
    let garbled = |formation: &Formation| {
        let mut bytes = postcard::to_stdvec(&formation.contribution(&members[3]).unwrap()).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        postcard::from_bytes(&bytes).unwrap()
    };
    // These boxes open, but hold points of another polynomial.
    let copied = |formation: &Formation| formation.contribution(&members[2]).unwrap();
    let cheats: [&dyn Fn(&Formation) -> Contribution; 2] = [&garbled, &copied];
    for (cheat, victims) in cheats.into_iter().zip([1, 3]) {
        let mut formation = formation(&members);
        play_round(&mut formation, &members);
        play_round(&mut formation, &members[..3]);
        formation.take(&key(&members[3]), cheat(&formation)).unwrap();
        let complaints = members[..3].iter().filter_map(|it| formation.contribution(it).err());
        let expected = vec![Error::BadContribution(key(&members[3])); victims];
        assert_eq!(complaints.collect::<Vec<_>>(), expected);
    }
}
