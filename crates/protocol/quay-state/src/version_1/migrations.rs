//! An old plan names no path for the lots that it migrates, since only their covenant could, and no
//! kind for the escape outputs that it sweeps.

use bitcoin::{Amount, XOnlyPublicKey};
use tx_graph::{Coin, EscapeKind, EscapeScript, RosterId, SweepPath, SweptDeposit};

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
    let ((coordinator, signers, (plan, day, roster, deposits, swept, lots, migrated)), rest) =
        codec::decode_prefix::<(SequencerIndex, Signers, Sweep)>(old)?;
    let kind = EscapeKind::SealOnly;
    let swept = Vec::from_iter(
        swept.into_iter().map(|(roster, coin)| (EscapeScript { roster, kind }, coin)),
    );
    let migrated = migrated.map(|lots| (lots, SweepPath::Covenant));
    let sweep = (plan, day, roster, deposits, swept, lots, migrated);
    Ok([&codec::encode(&(coordinator, signers, sweep)), rest].concat())
}
