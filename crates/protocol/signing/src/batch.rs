use std::{collections::BTreeMap, sync::Arc};

use bitcoin::hashes::Hash;
use secp256k1::{musig::KeyAggCache, schnorr};
use serde::{Deserialize, Serialize};

use crate::{
    Error, KeySet, Message, Signature, XOnlyPublicKey,
    key_set::tagged_hash,
    single::{tweak_each, verify_each},
};

/// Names a batch by its signers and its messages, so that two nodes that derived different
/// transactions find out before either is blamed for a bad share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SigningBatchId(pub(crate) [u8; 32]);

/// Messages that one set of keys signs in one session. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Batch {
    id: SigningBatchId,
    signers: KeySet,
    messages: Arc<[Message]>,
    tweaked: Arc<[KeyAggCache]>,
    holders: Arc<[Holder]>,
}

/// One party to a session. It answers once a round, for all of its keys.
#[derive(Debug)]
pub(crate) struct Holder {
    /// The key that the party is known by, which need not be one of the signing keys.
    pub(crate) name: XOnlyPublicKey,
    /// The places of its keys in the [`KeySet`].
    pub(crate) places: Vec<usize>,
}

impl Batch {
    /// Each signer builds the batch from messages that it derived itself, never from a peer's.
    pub fn new(signers: &KeySet, messages: Vec<Message>) -> Result<Self, Error> {
        let tweaked = tweak_each(signers.cache, &messages, |_, tweak| signers.tweaked(tweak))?;
        let mut contents = signers.joint_key().serialize().to_vec();
        for (message, cache) in messages.iter().zip(&tweaked) {
            contents.extend(message.sighash.to_byte_array());
            contents.extend(cache.agg_pk().to_byte_array());
        }
        let own = |(place, key): (usize, &_)| Holder { name: *key, places: vec![place] };
        Ok(Self {
            holders: signers.keys().iter().enumerate().map(own).collect(),
            id: SigningBatchId(tagged_hash("ferrybridge/batch", &[&contents])),
            signers: signers.clone(),
            messages: messages.into(),
            tweaked: tweaked.into(),
        })
    }

    /// The same batch with [shared](crate::shared) keys. `holders` gives, for each signing key, the
    /// own key of the party that signs with it in this session.
    pub fn held_by(
        self,
        holders: &BTreeMap<XOnlyPublicKey, XOnlyPublicKey>,
    ) -> Result<Self, Error> {
        let mut places = BTreeMap::<_, Vec<_>>::new();
        for (place, key) in self.signers.keys().iter().enumerate() {
            let name = holders.get(key).ok_or(Error::MissingSecret(*key))?;
            places.entry(*name).or_default().push(place);
        }
        let holders = places.into_iter().map(|(name, places)| Holder { name, places }).collect();
        Ok(Self { holders, ..self })
    }

    pub(crate) fn holders(&self) -> &[Holder] {
        &self.holders
    }

    /// The party known by `name`, and its place among the parties.
    pub(crate) fn holder(&self, name: &XOnlyPublicKey) -> Result<(usize, &Holder), Error> {
        let found = self.holders.iter().enumerate().find(|(_, holder)| holder.name == *name);
        found.ok_or(Error::NotASigner(*name))
    }

    /// The name that every message of a session carries.
    pub fn id(&self) -> SigningBatchId {
        self.id
    }

    /// Who signs.
    pub fn signers(&self) -> &KeySet {
        &self.signers
    }

    /// What they sign.
    pub fn messages(&self) -> &[Message] {
        &self.messages
    }

    /// Checks the finished signatures: one check a message, however many signers there are.
    pub fn verify(&self, signatures: &[Signature]) -> Result<(), Error> {
        verify_each(&self.messages, signatures, |index, signature| {
            let signature = schnorr::Signature::from_byte_array(signature.serialize());
            let sighash = self.messages[index].sighash.as_byte_array();
            schnorr::verify(&signature, sighash, &self.tweaked[index].agg_pk()).is_ok()
        })
    }

    /// Each sighash with the joint key as tweaked for it.
    pub(crate) fn entries(&self) -> impl Iterator<Item = (&[u8; 32], &KeyAggCache)> {
        self.messages.iter().map(|message| message.sighash.as_byte_array()).zip(self.tweaked.iter())
    }
}
