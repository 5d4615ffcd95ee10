//! Names for things, as distinct types so that one can't be passed for another.

use std::{cmp::Ordering, fmt, num::ParseIntError, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sha2::{Digest as _, Sha256};

use crate::codec;

/// Declares a byte array that reads and prints as hex.
macro_rules! hex_array {
    ($(#[$doc:meta])* $name:ident, $length:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, Hash)]
        pub struct $name(pub [u8; $length]);

        /// Orders by the bytes. Comparing the first eight as one integer nearly always settles it,
        /// without a call.
        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> Ordering {
                let start = |id: &Self| id.0.first_chunk().copied().map(u64::from_be_bytes);
                start(self).cmp(&start(other)).then_with(|| self.0.cmp(&other.0))
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
                Some(self.cmp(other))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(&const_hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl FromStr for $name {
            type Err = const_hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                const_hex::FromHex::from_hex(text).map(Self)
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                codec::serialize_bytes(&self.0, serializer)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                codec::deserialize_array(deserializer).map(Self)
            }
        }
    };
}

hex_array! {
    /// A SHA-256 hash.
    Digest, 32
}
hex_array! {
    /// An account's name, which is the ed25519 public key that it began with.
    AccountId, 32
}
hex_array! {
    /// The digest of a network's genesis. Signatures cover it, so they are void on any other.
    NetworkId, 32
}
hex_array! {
    /// The digest of all of a request but its signature, so signing again makes no new request.
    RequestId, 32
}
hex_array! {
    /// The digest of a name that an account gives to one payment.
    PaymentKey, 32
}
hex_array! {
    /// What unlocks a lock. Its size is fixed, so one that works on another ledger works here.
    Secret, 32
}
hex_array! {
    /// An ed25519 signature.
    Signature, 64
}

hex_array! {
    /// The key in a taproot output's script. It is only compared, so it need not be on the curve.
    OutputKey, 32
}

impl OutputKey {
    /// The key that a taproot script pays.
    pub fn of(script: &bitcoin::Script) -> Option<Self> {
        script.is_p2tr().then(|| script.as_bytes()[2..].try_into().ok().map(Self))?
    }
}

impl Digest {
    /// Hashes a value's encoding. The namespace keeps digests of different kinds of value apart.
    pub fn of<T: Serialize + ?Sized>(namespace: &str, value: &T) -> Self {
        Self(Sha256::digest(codec::encode(&(namespace, value))).into())
    }

    /// [`Digest::of`] the value that `bytes` encode.
    pub(crate) fn of_encoded(namespace: &str, bytes: &[u8]) -> Self {
        let hasher = Sha256::new_with_prefix(codec::encode(namespace));
        Self(hasher.chain_update(bytes).finalize().into())
    }
}

/// A Quay block's position. The genesis is at zero.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct QuayHeight(pub u64);

impl QuayHeight {
    /// The height of the genesis.
    pub const GENESIS: Self = Self(0);

    /// The height of a child. It saturates, because a peer may name any height.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl fmt::Display for QuayHeight {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl FromStr for QuayHeight {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self)
    }
}

/// A sequencer's seat: a position in the genesis' list, which passes to whoever replaces it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SequencerIndex(pub u8);

impl fmt::Display for SequencerIndex {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
