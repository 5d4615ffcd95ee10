//! What became of each operator's Claim, as the spends of its lot and its Take connector show.

use std::collections::HashMap;

use bitcoin::{Amount, OutPoint, SignedAmount};
use quay_state::bridge::LotId;
use tx_graph::{ClaimTag, Claimant, OperatorId};

use crate::books::Books;
use crate::chain::{Kind, TransactionIndex};
use crate::checks::{Closing, Vault};
use crate::units::signed;

/// An operator's Claim on the final chain.
pub(super) struct Claim {
    pub operator: OperatorId,
    pub lot: u64,
    pub mined: u32,
    pub stake: Amount,
    pub is_false: bool,
    pub fate: Fate,
    /// Whether it is false, and its Take connector and its lot were both there when its Take fell
    /// due.
    pub has_matured: bool,
    is_theft: bool,
}

/// A lot's Take on the final chain.
pub(super) struct Taken {
    pub operator: OperatorId,
    pub value: Amount,
    pub height: u32,
    pub index: TransactionIndex,
}

#[derive(Clone, Copy)]
pub(super) enum Fate {
    /// Its Take connector is unspent, and its lot is in the vault.
    Standing,
    /// Its Take connector is unspent, but its lot has been taken or migrated, so it can do nothing
    /// more.
    Overtaken,
    /// It took its lot at this height.
    Taken(u32),
    /// A Challenge or a Veto burnt its stake at this height.
    Killed(u32),
    /// Its operator spent the Take connector some other way.
    Dropped,
}

impl Claim {
    /// How many blocks were to spare when it was killed. A false claim that nobody killed counts
    /// too: it is below zero once the lot is taken, and until then has what a Challenge in the
    /// block after `tip` would.
    pub fn slack_blocks(&self, take_blocks: u32, tip: u32) -> Option<i64> {
        let spare = |at: u32| i64::from(self.mined + take_blocks) - 1 - i64::from(at);
        match self.fate {
            Fate::Killed(at) => Some(spare(at)),
            Fate::Taken(at) if self.is_false || self.is_theft => Some(spare(at).min(-1)),
            Fate::Standing if self.is_false => Some(spare(tip + 1)),
            Fate::Dropped if self.has_matured => Some(-1),
            Fate::Standing | Fate::Overtaken | Fate::Taken(_) | Fate::Dropped => None,
        }
    }
}

/// In the order of the chain.
pub(super) fn mined_claims(
    books: &Books,
    vault: &Vault,
    closing: &Closing,
    taken: &HashMap<u64, Taken>,
) -> Vec<Claim> {
    let chain = books.chain;
    // Quay's word that a lot is gone counts only if its other lots add up to Keelchain's vault.
    let buried = chain.mined().filter(|(height, _)| *height <= closing.buried);
    let held: SignedAmount = buried.map(|(_, index)| chain[index].vault_change).sum();
    let is_gone = |lot| held == signed(closing.vault) && !closing.lot_values.contains_key(&lot);
    let claims = chain.mined().filter_map(|(mined, index)| {
        let claim = &chain[index];
        let Kind::Claim(ClaimTag { lot, claimant: Claimant::Operator(operator) }) = claim.kind
        else {
            return None;
        };
        let spend = chain.spend_of(&OutPoint::new(claim.txid, 0));
        let kept =
            |by: TransactionIndex| chain[by].outputs.iter().map(|it| it.value).sum::<Amount>();
        let value = lot_value(books, closing, taken, lot).unwrap_or(Amount::ONE_SAT);
        let is_false = !books.is_backed(operator, lot, value);
        let own_take = taken.get(&lot).filter(|take| take.operator == operator);
        let spend = own_take.map(|take| (take.index, take.height)).or(spend);
        let fate = match spend {
            None if taken.contains_key(&lot) || (is_false && is_gone(lot)) => Fate::Overtaken,
            None => Fate::Standing,
            Some((by, at)) if matches!(chain[by].kind, Kind::Take { .. }) => Fate::Taken(at),
            Some((by, at)) if kept(by) <= params::ANCHOR_VALUE => Fate::Killed(at),
            Some(_) => Fate::Dropped,
        };
        let due = mined + u32::from(books.founding.settings.params.take_blocks);
        let has_matured = is_false
            && spend.map_or(chain.height() + 1, |(_, at)| at) >= due
            && taken.get(&lot).map_or(!is_gone(lot), |take| take.height >= due);
        let is_theft = spend.is_some_and(|(by, _)| vault.thefts.contains(&by));
        Some(Claim {
            operator,
            lot,
            mined,
            stake: claim.outputs[0].value,
            is_false,
            fate,
            has_matured,
            is_theft,
        })
    });
    claims.collect()
}

/// From whichever knows of the lot: a Take, the last snapshot or the genesis.
fn lot_value(
    books: &Books,
    closing: &Closing,
    taken: &HashMap<u64, Taken>,
    lot: u64,
) -> Option<Amount> {
    let founding_value = books.founding.lots.get(&LotId(lot)).map(|it| it.value);
    taken
        .get(&lot)
        .map(|take| &take.value)
        .or(closing.lot_values.get(&lot))
        .copied()
        .or(founding_value)
}
