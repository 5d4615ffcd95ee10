//! Sharing the coins that reached the new bridge among the old one's creditors.

use std::collections::BTreeMap;

use bitcoin::Amount;
use quay_state::AccountId;
use serde::Serialize;

use super::books::{Books, Column};

/// One amount for each rank of debt, in the order in which they are paid.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub(crate) struct Ranks {
    pub balances: Amount,
    pub bonds: Amount,
    pub unbacked_credit: Amount,
}

/// Who gets what.
pub(crate) struct Shares {
    pub opening_balances: BTreeMap<AccountId, Amount>,
    pub owed: Ranks,
    pub shortfall: Ranks,
    /// What is owed to nobody, such as burned fees.
    pub surplus: Amount,
}

impl Shares {
    /// Pays each rank in full before the next. The first that `assets` don't cover shares what is
    /// left in proportion, rounded down.
    pub(super) fn of(books: &Books, assets: Amount) -> anyhow::Result<Self> {
        let (mut opening_balances, mut left) = (BTreeMap::<_, Amount>::new(), assets);
        let mut pay = |column: &Column| {
            let owed = Amount::from_sat(column.values().sum::<u128>().try_into()?);
            let paid = owed.min(left);
            left -= paid;
            for (account, units) in column.iter().filter(|(_, units)| **units > 0) {
                let share = units * u128::from(paid.to_sat()) / u128::from(owed.to_sat());
                *opening_balances.entry(*account).or_default() +=
                    Amount::from_sat(share.try_into()?);
            }
            anyhow::Ok([owed, owed - paid])
        };
        let ranks = [pay(&books.balances)?, pay(&books.bonds)?, pay(&books.unbacked_credit)?];
        let [owed, shortfall] = [0, 1].map(|which| {
            let [balances, bonds, unbacked_credit] = ranks.map(|it| it[which]);
            Ranks { balances, bonds, unbacked_credit }
        });
        opening_balances.retain(|_, amount| *amount > Amount::ZERO);
        let surplus = assets - opening_balances.values().copied().sum();
        Ok(Self { opening_balances, owed, shortfall, surplus })
    }
}
