//! What is left of the setting `sealed_takes`.

use serde::{Deserialize, Serialize};

/// A value that is always encoded as `true`. Every Take needs Quay's seal, but the network's id and
/// the rosters' origin are hashes over the [`Params`](crate::Params), this byte included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "bool", into = "bool")]
pub struct AlwaysSealed;

impl From<AlwaysSealed> for bool {
    fn from(_: AlwaysSealed) -> Self {
        true
    }
}

impl TryFrom<bool> for AlwaysSealed {
    type Error = &'static str;

    fn try_from(is_sealed: bool) -> Result<Self, Self::Error> {
        is_sealed.then_some(Self).ok_or("sealed_takes can't be false: every Take needs Quay's seal")
    }
}
