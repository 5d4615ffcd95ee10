//! What shows that an account agrees to a request.

use std::fmt;

use serde::de::{self, IntoDeserializer, value::SeqAccessDeserializer};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{AccountId, Signature, codec};

/// The most owners that a policy has, and so the most signatures on a request.
pub const MAX_OWNERS: usize = 15;

/// It is no part of a request's id, so signatures can be gathered after the request is named. It
/// names its keys, so they can be checked in batches with no state. Whether those keys may act for
/// the account is for [`State::admit`](crate::State::admit) to say.
///
/// The binary encoding starts with the variant's number. JSON has the bare signature, or the list.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum Authorization {
    /// One signature, by the key that is the account's id.
    Key(Signature),
    /// Signatures by keys of the account's policy, in ascending order of the keys.
    Keys(#[serde(deserialize_with = "codec::at_most::<MAX_OWNERS, _, _>")] Vec<KeySignature>),
}

/// One key's signature on a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeySignature {
    /// An ed25519 public key.
    pub key: AccountId,
    /// Its signature.
    pub signature: Signature,
}

/// No signature yet.
impl Default for Authorization {
    fn default() -> Self {
        Self::Keys(Vec::new())
    }
}

impl From<Signature> for Authorization {
    fn from(signature: Signature) -> Self {
        Self::Key(signature)
    }
}

impl Authorization {
    /// Each signature with its key, on a request of `account`'s.
    pub(crate) fn of(&self, account: AccountId) -> impl Iterator<Item = KeySignature> + Clone {
        let (own, others) = match self {
            Self::Key(it) => (Some(KeySignature { key: account, signature: *it }), &[][..]),
            Self::Keys(all) => (None, &all[..]),
        };
        own.into_iter().chain(others.iter().copied())
    }
}

impl Serialize for Authorization {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self {
            _ if !to.is_human_readable() => Self::serialize(self, to),
            Self::Key(signature) => signature.serialize(to),
            Self::Keys(all) => all.serialize(to),
        }
    }
}

impl<'de> Deserialize<'de> for Authorization {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() { from.deserialize_any(Json) } else { Self::deserialize(from) }
    }
}

/// An untagged enum would hide what is wrong with a signature.
struct Json;

impl<'de> de::Visitor<'de> for Json {
    type Value = Authorization;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a signature, or a list of keys with their signatures")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Authorization, E> {
        Signature::deserialize(text.into_deserializer()).map(Authorization::Key)
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, items: A) -> Result<Authorization, A::Error> {
        codec::at_most::<MAX_OWNERS, _, _>(SeqAccessDeserializer::new(items))
            .map(Authorization::Keys)
    }
}
