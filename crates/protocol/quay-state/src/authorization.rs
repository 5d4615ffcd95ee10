//! What shows that an account agrees to a request.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Signature;

/// It is no part of a request's id, so signatures can be gathered after the request is named.
///
/// The binary encoding starts with the variant's number, so that accounts with several keys can add
/// one. In JSON, `Key` is the bare signature, and any other variant would be an object.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum Authorization {
    /// One signature, by the key that is the account's id.
    Key(Signature),
}

impl From<Signature> for Authorization {
    fn from(signature: Signature) -> Self {
        Self::Key(signature)
    }
}

impl Serialize for Authorization {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Key(signature) if to.is_human_readable() => signature.serialize(to),
            _ => Self::serialize(self, to),
        }
    }
}

impl<'de> Deserialize<'de> for Authorization {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            Signature::deserialize(from).map(Self::Key)
        } else {
            Self::deserialize(from)
        }
    }
}
