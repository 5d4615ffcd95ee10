use std::sync::Arc;

use bitcoin::{
    TapTweakHash,
    hashes::{Hash, HashEngine, sha256},
    secp256k1::{Parity, Scalar, SecretKey},
};
use secp256k1::{PublicKey, musig::KeyAggCache};

use crate::{Error, Keypair, SECP, XOnlyPublicKey, tweaks::Tweaks};

/// Keys that sign together, and their MuSig2 key. The order in which they are given is immaterial.
#[derive(Clone, Debug)]
pub struct KeySet {
    keys: Arc<[XOnlyPublicKey]>,
    pub(crate) points: Arc<[PublicKey]>,
    pub(crate) cache: KeyAggCache,
    joint_key: XOnlyPublicKey,
    tweaks: Arc<Tweaks>,
}

impl KeySet {
    /// Aggregates the keys, which costs about one signature check for each.
    pub fn new(keys: impl IntoIterator<Item = XOnlyPublicKey>) -> Result<Self, Error> {
        let mut keys: Vec<_> = keys.into_iter().collect();
        keys.sort_by_cached_key(XOnlyPublicKey::serialize);
        if let Some(pair) = keys.windows(2).find(|pair| pair[0] == pair[1]) {
            return Err(Error::DuplicateKey(pair[0]));
        }
        if keys.is_empty() {
            return Err(Error::NoKeys);
        }
        let points: Arc<[PublicKey]> = keys.iter().map(even_point).collect();
        let cache = KeyAggCache::new(&points.iter().collect::<Vec<_>>());
        let joint_key = XOnlyPublicKey::from_slice(&cache.agg_pk().to_byte_array())
            .expect("both versions of the library encode keys alike");
        Ok(Self { keys: keys.into(), points, cache, joint_key, tweaks: Arc::default() })
    }

    /// The key that only all of the signers together can sign for.
    pub fn joint_key(&self) -> XOnlyPublicKey {
        self.joint_key
    }

    /// The signers, sorted.
    pub fn keys(&self) -> &[XOnlyPublicKey] {
        &self.keys
    }

    /// The joint key under `tweak`. It is remembered for a while, by every clone, so that asking
    /// again or signing for it takes no multiplication. `None` for a tweak that no hash gives.
    pub fn output_key(&self, tweak: TapTweakHash) -> Option<(XOnlyPublicKey, Parity)> {
        let tweaked = self
            .tweaks
            .get(tweak)
            .or_else(|| self.tweak(tweak).inspect(|tweaked| self.tweaks.keep(tweak, *tweaked)))?;
        let point = tweaked.agg_pk_full().serialize_uncompressed();
        let point = bitcoin::secp256k1::PublicKey::from_slice(&point)
            .expect("both versions of the library encode points alike");
        Some(point.x_only_public_key())
    }

    pub(crate) fn tweaked(&self, tweak: TapTweakHash) -> Option<KeyAggCache> {
        self.tweaks.get(tweak).or_else(|| self.tweak(tweak))
    }

    fn tweak(&self, tweak: TapTweakHash) -> Option<KeyAggCache> {
        let (mut cache, tweak) =
            (self.cache, secp256k1::Scalar::from_be_bytes(tweak.to_byte_array()));
        cache.pubkey_xonly_tweak_add(&tweak.ok()?).ok().map(|_| cache)
    }

    /// The secret of the joint key, from the secrets of all its signers (others are ignored).
    ///
    /// A test network's genesis holds every secret, and with this it signs thousands of graphs at
    /// the cost of one signer. The weights are those of BIP 327.
    pub fn joint_keypair(&self, keypairs: &[Keypair]) -> Result<Keypair, Error> {
        let list: Vec<u8> = self.points.iter().flat_map(PublicKey::serialize).collect();
        let list_hash = tagged_hash("KeyAgg list", &[&list]);
        let mut terms = Vec::with_capacity(self.keys.len());
        for (position, (key, point)) in self.keys.iter().zip(self.points.iter()).enumerate() {
            let keypair = keypairs.iter().find(|keypair| keypair.x_only_public_key().0 == *key);
            let secret = even_secret(keypair.ok_or(Error::MissingSecret(*key))?);
            let weight = match position {
                1 => Scalar::ONE,
                _ => Scalar::from_be_bytes(tagged_hash(
                    "KeyAgg coefficient",
                    &[&list_hash, &point.serialize()],
                ))
                .expect("nobody can find a hash above the curve's order"),
            };
            terms.push(secret.mul_tweak(&weight).expect("nobody can find a hash of zero"));
        }
        let add = |sum: SecretKey, term: SecretKey| {
            sum.add_tweak(&term.into()).expect("hashed weights don't cancel")
        };
        let secret = terms.into_iter().reduce(add).ok_or(Error::NoKeys)?;
        let keypair = secret.keypair(&SECP);
        assert_eq!(keypair.x_only_public_key().0, self.joint_key, "the weights are the library's");
        Ok(keypair)
    }
}

/// Signers are known by x-only keys, so each signs as the point with an even y.
pub(crate) fn even_secret(keypair: &Keypair) -> SecretKey {
    match keypair.x_only_public_key().1 {
        Parity::Even => keypair.secret_key(),
        Parity::Odd => keypair.secret_key().negate(),
    }
}

fn even_point(key: &XOnlyPublicKey) -> PublicKey {
    PublicKey::from_byte_array_uncompressed(key.public_key(Parity::Even).serialize_uncompressed())
        .expect("both versions of the library encode points alike")
}

pub(crate) fn tagged_hash(tag: &str, parts: &[&[u8]]) -> [u8; 32] {
    let tag = sha256::Hash::hash(tag.as_bytes()).to_byte_array();
    let mut engine = sha256::Hash::engine();
    for part in [&tag[..], &tag[..]].iter().chain(parts) {
        engine.input(part);
    }
    sha256::Hash::from_engine(engine).to_byte_array()
}
