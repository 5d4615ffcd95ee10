//! Keys that several members hold, and sessions in which one member signs with several.

use std::collections::BTreeMap;

use bitcoin::{TapSighash, TapTweakHash, hashes::Hash};
use signing::shared::{EncryptedSecret, dealt_key, pair_key};
use signing::{Aggregator, Batch, Error, KeySet, Keypair, Message, SECP, Shares, XOnlyPublicKey};

fn keypair(seed: u8) -> Keypair {
    Keypair::from_seckey_slice(&SECP, &[seed; 32]).unwrap()
}

fn public(keypair: &Keypair) -> XOnlyPublicKey {
    keypair.x_only_public_key().0
}

/// Twenty keys have both parities.
#[test]
fn both_holders_derive_the_same_pair_key_and_no_other_pair_or_bridge_has_it() {
    let mut seen = std::collections::BTreeSet::new();
    for (one, other) in (1..20).flat_map(|one| (one + 1..=20).map(move |other| (one, other))) {
        let (one, other) = (keypair(one), keypair(other));
        for domain in [[0; 32], [1; 32]] {
            let key = pair_key(&one, &public(&other), &domain);
            assert_eq!(key, pair_key(&other, &public(&one), &domain));
            assert!(seen.insert(public(&key)));
        }
    }
}

#[test]
fn only_its_recipient_opens_a_dealt_secret_and_only_as_the_key_that_it_is() {
    let (dealer, stranger) = (keypair(1), keypair(99));
    let (dealt, other) = (dealt_key(&dealer, &[0; 32]), dealt_key(&dealer, &[1; 32]));
    assert_eq!(dealt, dealt_key(&dealer, &[0; 32]));
    assert_ne!(dealt, dealt_key(&stranger, &[0; 32]));
    for recipient in (1..20).map(keypair) {
        let copy = EncryptedSecret::new(&dealt, &dealer, &public(&recipient));
        let open = |key, dealer, by| copy.open(&public(key), &public(dealer), by);
        assert_eq!(open(&dealt, &dealer, &recipient).as_ref().map(public), Some(public(&dealt)));
        assert_eq!(open(&dealt, &dealer, &stranger), None);
        assert_eq!(open(&dealt, &stranger, &recipient), None);
        assert_eq!(open(&other, &dealer, &recipient), None);
    }
}

/// Three parties with one, two and three of six keys. `tamper` is given each party's shares.
fn session(tamper: impl Fn(usize, &mut Vec<u8>)) -> Result<(), Error> {
    let (keys, names) =
        ([1, 2, 3, 4, 5, 6].map(keypair), [11, 12, 13].map(|seed| public(&keypair(seed))));
    let holders = keys.iter().zip([0, 1, 1, 2, 2, 2]).map(|(key, by)| (public(key), names[by]));
    let message = |seed: u8| Message {
        sighash: TapSighash::hash(&[seed]),
        tweak: Some(TapTweakHash::hash(&[seed])),
    };
    let batch = Batch::new(&KeySet::new(keys.iter().map(public))?, (0..5).map(message).collect())?
        .held_by(&BTreeMap::from_iter(holders))?;
    let lacking = batch.begin_as(&names[1], &keys[..2], signing::entropy);
    assert_eq!(lacking.err(), Some(Error::MissingSecret(public(&keys[2]))));
    assert_eq!(batch.begin(&keys[0]).err(), Some(Error::NotASigner(public(&keys[0]))));

    let (mut aggregator, mut secrets) = (Aggregator::new(batch.clone()), Vec::new());
    for name in &names {
        let (secret, nonces) = batch.begin_as(name, &keys, signing::entropy)?;
        aggregator.add_nonces(name, &nonces)?;
        secrets.push(secret);
    }
    let sums = aggregator.aggregate_nonces()?;
    for (party, secret) in secrets.into_iter().enumerate() {
        let shares = secret.sign(&sums)?;
        let mut bytes = shares.bytes.to_vec();
        tamper(party, &mut bytes);
        aggregator.add_shares(&names[party], &Shares { bytes: bytes.into(), ..shares })?;
    }
    batch.verify(&aggregator.finish()?)
}

#[test]
fn a_party_signs_with_several_keys_at_once_and_is_named_for_a_bad_share_under_any() {
    assert_eq!(session(|_, _| {}), Ok(()));
    for (cheat, keys) in [(0, 1), (1, 2), (2, 3)] {
        let named = Err(Error::BadShares(vec![public(&keypair(11 + cheat as u8))]));
        for share in 0..5 * keys {
            let spoil = |party, bytes: &mut Vec<u8>| {
                bytes
                    .iter_mut()
                    .skip(share * 32 + 31)
                    .take(usize::from(party == cheat))
                    .for_each(|byte| *byte ^= 1)
            };
            assert_eq!(session(spoil), named);
        }
        let cut = |party, bytes: &mut Vec<u8>| {
            bytes.truncate(bytes.len() - 32 * usize::from(party == cheat))
        };
        assert_eq!(session(cut), named);
    }
}
