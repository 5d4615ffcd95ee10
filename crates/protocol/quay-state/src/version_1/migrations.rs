//! An old plan names no path for the lots that it migrates, since only their covenant could.

use bitcoin::{Amount, XOnlyPublicKey};
use tx_graph::{Coin, RosterId, SweepPath, SweptDeposit};

use crate::{
    SequencerIndex,
    bridge::Signers,
    codec::{self, DecodeError},
};

/// The prefix of that table.
pub(super) const PLANS: u8 = 36;

/// The covenant, roster and coins.
type MigratedLots = (XOnlyPublicKey, RosterId, Vec<Coin>);
/// The plan's number, the day, roster, deposits, escape outputs, new lots and old lots.
type Sweep = (
    u64,
    u32,
    RosterId,
    Vec<SweptDeposit>,
    Vec<(RosterId, Coin)>,
    Vec<Amount>,
    Option<MigratedLots>,
);

pub(super) fn plan(old: &[u8]) -> Result<Vec<u8>, DecodeError> {
    let ((_, _, (.., migrated)), rest) =
        codec::decode_prefix::<(SequencerIndex, Signers, Sweep)>(old)?;
    let path = migrated.map(|_| codec::encode(&SweepPath::Covenant)).unwrap_or_default();
    Ok([&old[..old.len() - rest.len()], &path, rest].concat())
}
