//! When small lots are gathered into larger ones. Each lot ties up one of Quay's stake outputs, however
//! little it holds. See `journal/small-lots.md`.

use bitcoin::Amount;

use crate::State;

/// The fewest lots worth gathering.
const GATHERED_MIN: usize = 16;
/// A large vault may have one small lot in this many. Claims use most of those up, at no cost in signing.
const LOTS_PER_SMALL: usize = 16;
/// A lot under this share of the largest is not worth a claim's fees, so nothing else uses it up.
const LOT_PER_TINY: u64 = 256;

impl State {
    /// Lots under this value are small: two of them would fit in one.
    pub(super) fn small_lot_limit(&self) -> Amount {
        self.params().lot_max / 2
    }

    /// The value under which lots are to be gathered, if the lots that could be moved have these `values`.
    ///
    /// A migration spends lots of one set of signers only, so a lot that has no like is moved alone, to
    /// join others in the next round. Coordinators may each choose other signers. With more lots than
    /// coordinators some must meet, so the rounds end.
    pub(super) fn gathered_under(&self, values: impl Iterator<Item = Amount> + Clone) -> Amount {
        let least = GATHERED_MIN.max(self.rules().sequencers.len() + 1);
        let small = (self.small_lot_limit(), least.max(self.lots.len() / LOTS_PER_SMALL));
        let tiny = (self.params().lot_max / LOT_PER_TINY, least);
        let are_many = |(limit, count): &(Amount, usize)| {
            values.clone().filter(|value| value < limit).count() >= *count
        };
        [small, tiny].into_iter().find(are_many).map_or(Amount::ZERO, |(limit, _)| limit)
    }
}
