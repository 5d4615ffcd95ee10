use bitcoin::{Amount, FeeRate, TxOut};
use params::DUST_VALUE;
use serde::{Deserialize, Serialize};

use crate::{
    Coin, Context, Draft, Error, EscapeKind,
    fee::{self, Fee},
};

/// Escape payout: baton, escape outputs → next baton, users, escape change.
///
/// It pays a batch out of escaped lots, with no operator. The users' fees go to the baton, which pays the
/// miner and rounds up change that would be dust. So the vault loses no more than the batch's escrow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EscapePayout {
    /// The lane's baton.
    pub baton: Coin,
    /// Escape outputs that hold at least what the users get, and their fees.
    pub escape_outputs: Vec<Coin>,
    /// The batch. With none, the payout only joins its escape outputs.
    pub users: Vec<TxOut>,
    /// What they paid on top, on Quay.
    pub user_fees: Amount,
    /// The fee rate.
    pub fee_rate: FeeRate,
}

impl EscapePayout {
    /// Where the users' outputs begin. The escape change, if any, follows them.
    pub const FIRST_USER_VOUT: u32 = 1;

    /// The kind of the change of escape outputs of these kinds: the newest. A payout that was sealed
    /// before an upgrade thus keeps its id.
    pub fn change_kind(spent: impl IntoIterator<Item = EscapeKind>) -> EscapeKind {
        spent.into_iter().max().unwrap_or_default()
    }

    /// The seal alone signs it.
    pub fn draft(&self, context: &Context) -> Result<Draft, Error> {
        self.moving(context, |_| Ok((context, EscapeKind::Recoverable)), context)
    }

    /// Like [`Self::draft`], where the baton was made under the `old` roster and each escape output
    /// under its own. The next baton and the change go under the `new`.
    pub fn moving<'a>(
        &self,
        old: &Context,
        made_under: impl Fn(&Coin) -> Result<(&'a Context, EscapeKind), Error>,
        new: &Context,
    ) -> Result<Draft, Error> {
        if self.users.is_empty() && self.escape_outputs.len() < 2 {
            return Err(Error::Empty("user"));
        }
        let (baton, mut kinds) = (new.baton(), Vec::new());
        let held = fee::sum(self.escape_outputs.iter().map(|coin| coin.value))?;
        let escrow = fee::sum(self.users.iter().map(|user| user.value).chain([self.user_fees]))?;
        let change = fee::less(held, escrow)?;
        let mut inputs = vec![old.baton().spend(self.baton)];
        for coin in &self.escape_outputs {
            let (context, kind) = made_under(coin)?;
            inputs.push(context.escape_paths(kind).escape_output.spend(*coin));
            kinds.push(kind);
        }
        let escape_output = &new.escape_paths(Self::change_kind(kinds)).escape_output;
        let mut outputs = self.users.clone();
        if change > Amount::ZERO {
            outputs.push(escape_output.holding(change.max(DUST_VALUE)));
        }
        let outputs = Fee::at(self.fee_rate).rest_to(baton.script_pubkey(), 0, &inputs, outputs)?;
        Draft::v3(inputs, outputs)
    }
}
