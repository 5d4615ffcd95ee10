//! Scenarios of a young bridge in a dear fee market, with operators that have just enough.

use bitcoin::Amount;
use fastrand::Rng;
use params::Params;
use quay_state::bridge::Settings;

use super::{
    Deposit, Fault, Scenario, TICKS_PER_BLOCK,
    dice::{between, pick},
    storm,
};

impl Scenario {
    /// The scenario that a seed stands for with small or middling lots, wallets that are poor or
    /// in pieces, and in half of the seeds, fees that rise or stay high. Nobody cheats.
    pub fn draw_hard_times(seed: u64) -> Self {
        let dice = &mut Rng::with_seed(seed);
        let mut scenario = Self::calm(seed, dice);
        // The fee reserve doesn't shrink with the lots, so these keep production's sizes.
        scenario.settings.params.lot_max = Params::test().lot_max;
        let batch_max = Settings::new(scenario.settings.params.clone()).batch_max;
        scenario.settings.batch_max = batch_max;
        let lot_least = batch_max / pick(dice, &[16, 100]);
        let lot = |dice: &mut Rng| between(dice, lot_least, batch_max / 10);
        scenario.lots.clear();
        // Each user can then withdraw a full batch.
        while scenario.lots.iter().copied().sum::<Amount>() < batch_max * 4 {
            scenario.lots.push(lot(dice));
        }
        scenario.deposits.iter_mut().for_each(|it| it.value = lot(dice));
        scenario.withdrawals.iter_mut().for_each(|it| it.amount = it.amount.min(batch_max / 50));
        scenario.withdrawals[0].amount = pick(dice, &[batch_max / 2, batch_max]);
        // Once it has paid a batch, even the largest is too small to have its credit cashed.
        scenario.wallet = batch_max * pick(dice, &[5, 5, 8, 14]) / 4;
        scenario.wallet_shares = match dice.u8(0..3) {
            0 => vec![1],
            1 => [vec![9; dice.usize(5..=7)], vec![4; dice.usize(5..=7)]].concat(),
            _ => (0..dice.usize(9..=80)).map(|_| dice.u64(1..=20)).collect(),
        };
        scenario.must_repay = true;
        if dice.bool() {
            scenario.faults = storm::draw(&scenario, dice);
        }
        if dice.bool() {
            scenario.draw_high_fees(dice);
        }
        scenario
    }

    /// The same scenario, and once its storm is over, a large deposit among many of the least. Just as
    /// their Sweep is sent, fees jump past what those are worth, and stay there until they time out.
    #[must_use]
    pub fn with_a_stuck_pool(mut self) -> Self {
        let dice = &mut Rng::with_seed(self.seed.rotate_left(8));
        let (block, settings) = (self.ticks_per_block, &self.settings);
        let tick = (self.healed_tick() + 3 * block).next_multiple_of(block);
        // A block here holds about 30 payments.
        let values = vec![settings.deposit_min; dice.usize(24..=28)];
        let values = values.into_iter().chain([settings.params.lot_max / dice.u64(2..=20)]);
        let deposits = values.map(|value| Deposit { user: 0, value, pay_tick: tick, open_tick: 0 });
        self.deposits.extend(deposits);
        let ticks = u32::from(settings.params.refund_blocks) * block;
        self.faults.extend([
            (tick - 2 * block, Fault::Fees { times: dice.u8(19..=24), ticks }),
            (tick + 2 * block - 1, Fault::Fees { times: dice.u8(42..=48), ticks }),
        ]);
        self.settings.deposits_per_sweep = 250;
        self
    }

    /// Fees start beyond what an operator pays at once, and never fall until the storm is over.
    fn draw_high_fees(&mut self, dice: &mut Rng) {
        self.faults.retain(|(_, fault)| !matches!(fault, Fault::Fees { .. }));
        let (mut times, percent) = (dice.u32(25..=40), pick(dice, &[100, 105, 110]));
        for block in pick(dice, &[0, 0, 5])..self.stormy_blocks {
            let fees = Fault::Fees { times: times as u8, ticks: 2 * TICKS_PER_BLOCK };
            self.faults.push((block * TICKS_PER_BLOCK, fees));
            times = (times * percent).div_ceil(100).min(u8::MAX.into());
        }
    }
}
