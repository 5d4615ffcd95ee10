use std::{collections::BTreeMap, sync::Arc};

use bitcoin::{TapSighash, hashes::Hash};
use frost_secp256k1_tr::{SigningPackage, round1, round2};
use rand_chacha::{ChaCha20Rng, rand_core::SeedableRng};

use super::{Aggregator, Batch, Formation, SecretNonces};
use crate::{AggregatedNonces, Error, Keypair, Nonces, SECP};

/// Enough for the signatures' nonces to come with both parities.
const SIGHASHES: u8 = 16;

/// A session of three members out of four, after its first round.
struct Begun {
    batch: Batch,
    signers: Vec<(Keypair, SecretNonces, Nonces)>,
    all: AggregatedNonces,
}

fn begin(seed: u8) -> Begun {
    let members = [1, 2, 3, 4].map(|it| Keypair::from_seckey_slice(&SECP, &[seed + it; 32]));
    let members = members.map(Result::unwrap);
    let group = Arc::new(Formation::run_alone(&members, 3).unwrap());
    let key = |keypair: &Keypair| keypair.x_only_public_key().0;
    let sighashes = (0..SIGHASHES).map(|it| TapSighash::hash(&[it])).collect();
    let batch = Batch::new(group.clone(), members[1..].iter().map(key), sighashes).unwrap();
    let mut aggregator = Aggregator::new(batch.clone());
    let draw = |keypair: &Keypair| {
        let share = Arc::new(group.share(keypair).unwrap());
        let (secret, public) = batch.begin(share, || keypair.secret_bytes()).unwrap();
        aggregator.add_nonces(&key(keypair), &public).unwrap();
        (*keypair, secret, public)
    };
    let signers = members[1..].iter().map(draw).collect();
    Begun { signers, all: aggregator.aggregate_nonces().unwrap(), batch }
}

#[test]
fn a_signers_nonces_and_shares_are_those_of_the_librarys_own_ciphersuite() {
    for Begun { batch, signers, all } in (0..8).map(begin) {
        let mut commitments = vec![BTreeMap::new(); SIGHASHES.into()];
        let draw = |(keypair, _, public): &(Keypair, _, Nonces)| {
            let key = batch.group.package(keypair).unwrap();
            let mut random = ChaCha20Rng::from_seed(keypair.secret_bytes());
            let (mut secrets, mut bytes) = (Vec::new(), Vec::new());
            for each in &mut commitments {
                let (secret, own) = round1::commit(key.signing_share(), &mut random);
                bytes.extend([own.hiding(), own.binding()].map(|it| it.serialize().unwrap()));
                secrets.push(secret);
                each.insert(*key.identifier(), own);
            }
            assert_eq!(public.bytes, bytes.concat());
            (key, secrets)
        };
        let drawn: Vec<_> = signers.iter().map(draw).collect();
        for ((_, secret, _), (key, secrets)) in signers.into_iter().zip(drawn) {
            let share = |nth: usize| {
                let sighash = batch.sighashes[nth].as_byte_array();
                let package = SigningPackage::new(commitments[nth].clone(), sighash);
                round2::sign(&package, &secrets[nth], &key).unwrap().serialize()
            };
            let shares: Vec<_> = (0..SIGHASHES.into()).flat_map(share).collect();
            assert_eq!(secret.sign(&all).unwrap().bytes, shares);
        }
    }
}

#[test]
fn a_signer_refuses_a_nonce_that_is_off_the_curve() {
    let Begun { signers, all, .. } = begin(0);
    let mut bytes = all.bytes.to_vec();
    *bytes.last_mut().unwrap() ^= 2;
    let all = AggregatedNonces { bytes: bytes.into(), ..all };
    for (_, secret, _) in signers {
        assert_eq!(secret.sign(&all), Err(Error::BadAggregatedNonces));
    }
}
