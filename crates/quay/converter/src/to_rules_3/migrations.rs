//! An old plan names no path for the lots that it migrates, since only their covenant could, and no
//! kind for the escape outputs that it sweeps.

use bitcoin::{OutPoint, XOnlyPublicKey};
use quay_state::codec::{self, DecodeError};

use super::escape_outputs::SEAL_ONLY;

/// The prefix of that table.
pub(super) const PLANS: u8 = 36;
/// The encoding of the path by which all of a lot's signers spend it.
const BY_COVENANT: u8 = 0;

type RosterId = u32;
type Coin = (OutPoint, u64);
/// The roster, the operators and the sequencers that stand in for absent ones.
type Signers = (RosterId, Vec<u16>, Vec<u8>);
/// The roster, the account and refund key, the coin, and the operator that rescues it, if any.
type SweptDeposit = (RosterId, ([u8; 32], XOnlyPublicKey), Coin, Option<u16>);
/// The covenant, roster and coins.
type MigratedLots = (XOnlyPublicKey, RosterId, Vec<Coin>);
/// The plan's number, the day, roster, deposits, escape outputs, new lots and old lots.
type Sweep =
    (u64, u32, RosterId, Vec<SweptDeposit>, Vec<(RosterId, Coin)>, Vec<u64>, Option<MigratedLots>);

pub(super) fn plan(old: &[u8]) -> Result<Vec<u8>, DecodeError> {
    let ((coordinator, signers, (plan, day, roster, deposits, swept, lots, migrated)), rest) =
        codec::decode_prefix::<(u8, Signers, Sweep)>(old)?;
    let swept = Vec::from_iter(swept.into_iter().map(|(roster, coin)| (roster, SEAL_ONLY, coin)));
    let migrated = migrated.map(|lots| (lots, BY_COVENANT));
    let sweep = (plan, day, roster, deposits, swept, lots, migrated);
    Ok([&codec::encode(&(coordinator, signers, sweep)), rest].concat())
}
