use bitcoin::{Amount, OutPoint, TxOut};
use params::{DUST_VALUE, scale};
use serde::{Deserialize, Serialize};

use crate::{
    Coin, Context, Covenant, Draft, Error, OperatorId, RosterId, Sweep, SweptDeposit, fee,
    output::DepositOutput,
};

/// The most lots that one Unsweep spends, so that its signatures fit in a request.
const LOTS_MAX: usize = 8;
/// The fee is fixed when it is signed, perhaps years ahead, so it is this share of the normal rate.
const FEE_PERCENT: u64 = 1_000;

/// Unsweep: the lots of a Sweep that was mined after it was [due](Sweep::due) → the addresses of its
/// deposits. The seal and one operator sign it, by the lots' script path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unsweep {
    /// The Sweep.
    pub sweep: Sweep,
    /// The first of the Sweep's outputs that it spends.
    pub first_vout: u32,
}

impl Unsweep {
    /// The Unsweeps that together spend all of a Sweep's lots.
    pub fn all_of(sweep: &Sweep) -> impl Iterator<Item = Self> {
        let vouts = (0..sweep.lots.len() as u32).step_by(LOTS_MAX);
        vouts.map(|first_vout| Self { sweep: sweep.clone(), first_vout })
    }

    /// How many lots it spends.
    pub fn lot_count(&self) -> usize {
        self.sweep.lots.len().saturating_sub(self.first_vout as usize).min(LOTS_MAX)
    }

    /// For each output, the deposit that it returns and what it holds before the fee. The lots hold
    /// the deposits end to end, each less its share of the Sweep's fee.
    pub fn returns(&self) -> Result<Vec<(&SweptDeposit, Amount)>, Error> {
        let (deposits, lots) = (&self.sweep.deposits, self.sweep.lots.iter().copied());
        let gross = fee::sum(deposits.iter().map(|it| it.coin.value))?;
        let sweep_fee = fee::less(gross, fee::sum(lots.clone())?)?;
        let fee_each =
            sweep_fee.checked_div(deposits.len() as u64).ok_or(Error::Empty("deposit"))?;
        let mut before = fee::sum(lots.clone().take(self.first_vout as usize))?;
        let mut left = fee::sum(lots.skip(self.first_vout as usize).take(LOTS_MAX))?;
        let mut returns = Vec::new();
        for deposit in deposits {
            let net = fee::less(deposit.coin.value, fee_each)?;
            let skipped = net.min(before);
            let value = (net - skipped).min(left);
            (before, left) = (before - skipped, left - value);
            if value >= DUST_VALUE * 2 {
                returns.push((deposit, value));
            }
        }
        Ok(returns)
    }

    /// `covenant` is that of the lots. Each output pays an equal share of the fee, but no more than
    /// half of what it would hold.
    pub fn draft<'a>(
        &self,
        covenant: &Covenant,
        contexts: impl Fn(RosterId) -> Option<&'a Context>,
        operator: OperatorId,
    ) -> Result<Draft, Error> {
        let context = |roster| contexts(roster).ok_or(Error::UnknownRoster(roster));
        self.sweep.due().ok_or(Error::FeeFromVault)?;
        let (txid, lots) = (self.sweep.txid(covenant, &contexts)?, &self.sweep.lots);
        let own = (0..).zip(lots).skip(self.first_vout as usize).take(LOTS_MAX);
        let coins = Vec::from_iter(
            own.map(|(vout, value)| Coin { outpoint: OutPoint::new(txid, vout), value: *value }),
        );
        let inputs = coins.iter().map(|coin| covenant.lot().spend_by_seal(*coin, operator));
        let inputs = inputs.collect::<Result<Vec<_>, _>>()?;

        let mut outputs = Vec::<TxOut>::new();
        for (deposit, value) in self.returns()? {
            let output = DepositOutput::new(context(deposit.roster)?, &deposit.terms);
            outputs.push(output.holding(value));
        }

        let rate = scale(context(self.sweep.roster)?.params().normal_fee_rate, FEE_PERCENT);
        let share = fee::at(rate, fee::vbytes(&inputs, &outputs))? / outputs.len().max(1) as u64;
        outputs.iter_mut().for_each(|output| output.value -= share.min(output.value / 2));
        Draft::v2(inputs, outputs)
    }
}
