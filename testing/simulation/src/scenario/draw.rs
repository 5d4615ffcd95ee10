//! From a seed to its scenario.
//!
//! The tests and `scripts/bugs` name seeds for what they draw. One more random draw, or the same
//! draws in another order, makes each of those seeds a different scenario.

use std::collections::BTreeMap;

use bitcoin::Amount;
use fastrand::Rng;
use params::Params;
use quay_state::{
    SequencerIndex,
    bridge::{Member, ReclaimForm, Settings},
};
use tx_graph::OperatorId;

use super::{
    AMPLE_LOTS, Cheat, Deposit, Scenario, Shift, TICKS_PER_BLOCK, USERS, Withdrawal, cheats,
    dice::{between, pick},
    storm,
};

const LOT_PER_BOND: u64 = 50;

impl Scenario {
    /// The scenario that a seed stands for.
    pub fn draw(seed: u64) -> Self {
        let dice = &mut Rng::with_seed(seed);
        let mut scenario = Self::calm(seed, dice);
        scenario.draw_cheats(dice, false);
        scenario.faults = storm::draw(&scenario, dice);
        // Some jams need several cheats together, which even draws seldom give.
        if dice.u8(0..4) == 0 {
            scenario.draw_cheats(dice, true);
        }
        if dice.u8(0..6) == 0 {
            scenario.draw_burst(dice);
        }
        scenario
    }

    /// The scenario that a seed stands for when operators also come and go. One honest founder stays.
    pub fn draw_shifting(seed: u64) -> Self {
        let dice = &mut Rng::with_seed(seed);
        let mut scenario = Self::calm(seed, dice);
        if dice.u8(0..3) > 0 {
            let is_worst = dice.u8(0..4) == 0;
            scenario.draw_cheats(dice, is_worst);
        }
        let is_honest = |id: &OperatorId| !scenario.cheats.contains_key(&Member::Operator(*id));
        let mut founders: Vec<_> = (0..scenario.operators).map(OperatorId).collect();
        dice.shuffle(&mut founders);
        let stays = founders.iter().copied().find(is_honest);
        founders.retain(|id| Some(*id) != stays);
        let mut shifts = Vec::new();
        for _ in 0..dice.u8(1..=4) {
            let shift = match founders.pop_if(|_| dice.u8(0..3) > 0) {
                Some(id) if is_honest(&id) && dice.bool() => Shift::Rotate(id),
                Some(id) => Shift::Leave(id),
                None => Shift::Join,
            };
            shifts.push((dice.u32(0..scenario.stormy_blocks * TICKS_PER_BLOCK), shift));
        }
        shifts.sort_by_key(|(tick, _)| *tick);
        scenario.shifts = shifts;
        scenario.faults = storm::draw(&scenario, dice);
        scenario
    }

    /// The scenario that a seed stands for when sequencers are also replaced. Cheats go first, as
    /// an old seal that has lost an honest key may need theirs.
    pub fn draw_replacing(seed: u64) -> Self {
        let mut scenario =
            if seed.is_multiple_of(2) { Self::draw(seed) } else { Self::draw_shifting(seed) };
        let dice = &mut Rng::with_seed(seed.rotate_left(32));
        let mut seats: Vec<_> = (0..scenario.sequencers).map(SequencerIndex).collect();
        dice.shuffle(&mut seats);
        seats.sort_by_key(|seat| !scenario.cheats.contains_key(&Member::Sequencer(*seat)));
        seats.truncate(dice.usize(1..=4));
        let ticks = scenario.stormy_blocks * TICKS_PER_BLOCK;
        scenario.replacements = seats.into_iter().map(|seat| (dice.u32(0..ticks), seat)).collect();
        scenario
    }

    /// The same scenario with two lenders, each backed by a founding lot of its own.
    #[must_use]
    pub fn with_lenders(mut self) -> Self {
        let lot_max = self.settings.params.lot_max;
        self.lenders = vec![lot_max / 10, lot_max];
        self.lots.extend(&self.lenders);
        self
    }

    pub(super) fn calm(seed: u64, dice: &mut Rng) -> Self {
        let settings = draw_settings(seed, dice);
        let lot_max = settings.params.lot_max;
        // A long storm also strikes Takes, Escapes and Refunds, which come 40 blocks and more in.
        let stormy_blocks = pick(dice, &[15, 30, 30, 60, 100]);
        let ticks = stormy_blocks * TICKS_PER_BLOCK;
        let deposits = (0..dice.usize(2..=5)).map(|_| draw_deposit(dice, lot_max, 0..ticks));
        let mut deposits: Vec<_> = deposits.collect();
        // One comes as the faults end, to show that they leave nothing jammed.
        deposits.push(draw_deposit(dice, lot_max, ticks..ticks + 1));
        Self {
            forges_take_seals: seed % 7 >= 4,
            withdrawals: draw_withdrawals(dice, &settings, ticks),
            operators: pick(dice, &[3, 3, 4, 5]),
            sequencers: pick(dice, &[4, 4, 4, 4, 4, 4, 5, 7]),
            adds_lanes: false,
            has_light_operators: false,
            reports_floats: false,
            lanes: dice.usize(2..=5),
            lots: (0..dice.usize(4..=7)).map(|_| between(dice, lot_max / 5, lot_max)).collect(),
            spare_stake_outputs: pick(dice, &[3, 40, 40]),
            wallet_coins: pick(dice, &[4, 8, 32]),
            turn_ticks: dice.u32(1..=4),
            wallet: lot_max * pick(dice, &[2, AMPLE_LOTS, AMPLE_LOTS, AMPLE_LOTS]),
            wallet_shares: vec![1],
            must_repay: false,
            has_own_nodes: false,
            payout_fee_max: operator::Policy::default().payout_fee_max,
            uncounted_coin_max: Amount::ZERO,
            lag_percent: pick(dice, &[0, 20, 50]),
            cheats: BTreeMap::new(),
            faults: Vec::new(),
            shifts: Vec::new(),
            lenders: Vec::new(),
            replacements: Vec::new(),
            // It takes no dice, and no seed that a test names has these remainders, so those replay as they did.
            locks: if matches!(seed % 16, 2 | 5) { 12 } else { 0 },
            ticks_per_block: TICKS_PER_BLOCK,
            seed,
            settings,
            stormy_blocks,
            deposits,
        }
    }

    /// A deposit of more lots than an operator has seeds for, while the cheats run stocks down.
    fn draw_burst(&mut self, dice: &mut Rng) {
        (self.spare_stake_outputs, self.settings.stake_stock_min) = (3, dice.u32(1..=4));
        let lot_max = self.settings.params.lot_max;
        let deposit = draw_deposit(dice, lot_max, 0..self.stormy_blocks * TICKS_PER_BLOCK);
        self.deposits.push(Deposit { value: lot_max * dice.u64(6..=20), ..deposit });
        let operators = self.cheats.iter_mut().filter(|it| matches!(it.0, Member::Operator(_)));
        for (_, cheats) in operators {
            cheats.extend([pick(dice, &[Cheat::ImagineStakeOutputs, Cheat::StockNoStakeOutputs])]);
            cheats.extend(dice.bool().then_some(Cheat::DrainBatons));
        }
    }

    /// One operator stays honest, and so does a quorum of the sequencers.
    fn draw_cheats(&mut self, dice: &mut Rng, is_worst: bool) {
        let mut operators: Vec<_> = (0..self.operators).map(OperatorId).collect();
        let mut sequencers: Vec<_> = (0..self.sequencers).map(SequencerIndex).collect();
        dice.shuffle(&mut operators);
        dice.shuffle(&mut sequencers);
        let cheats_max = sequencers.len() - params::quorum(sequencers.len());
        operators.truncate(if is_worst {
            operators.len() - 1
        } else {
            dice.usize(0..operators.len())
        });
        sequencers.truncate(if is_worst { cheats_max } else { dice.usize(0..=cheats_max) });
        let operators =
            operators.into_iter().map(|it| (Member::Operator(it), cheats::OF_OPERATORS));
        let sequencers =
            sequencers.into_iter().map(|it| (Member::Sequencer(it), cheats::OF_SEQUENCERS));
        let cheats = operators.chain(sequencers).map(|(member, choices)| {
            let count = if is_worst { dice.u8(2..=6) } else { dice.u8(1..=3) };
            (member, (0..count).map(|_| pick(dice, choices)).collect())
        });
        self.cheats = cheats.collect();
    }
}

fn draw_settings(seed: u64, dice: &mut Rng) -> Settings {
    let lot_max = Amount::from_int_btc(pick(dice, &[4, 4, 40, 500]));
    let veto_operators = pick(dice, &[0, 0, 0, 0, 0, 0, 1, 2]);
    Settings {
        deposits_per_sweep: pick(dice, &[1, 1, 3, 250]),
        signing_plans_max: pick(dice, &[1, 2, 48]),
        signing_ms: pick(dice, &[3_000, 6_000, 12_000]),
        history_blocks: pick(dice, &[49, 288]),
        bond: lot_max / LOT_PER_BOND,
        frost_rescue: !seed.is_multiple_of(3),
        ..Settings::new(Params { lot_max, veto_operators, ..Params::test() })
    }
}

fn draw_withdrawals(dice: &mut Rng, settings: &Settings, ticks: u32) -> Vec<Withdrawal> {
    let lot_max = settings.params.lot_max;
    // Many small payouts leave an operator more receipts than one Release can spend.
    let (count, most) = match dice.u8(0..20) {
        0 => (40, lot_max / 100),
        _ => (dice.usize(4..=10), lot_max * 3 / 4),
    };
    let withdrawals = (0..count).map(|_| Withdrawal {
        user: dice.usize(0..USERS),
        amount: between(dice, settings.withdrawal_min, most),
        tick: dice.u32(0..=ticks),
        reclaim: pick(dice, &[None, Some(ReclaimForm::OnQuay), Some(ReclaimForm::FromVault)]),
    });
    withdrawals.collect()
}

fn draw_deposit(dice: &mut Rng, lot_max: Amount, ticks: std::ops::Range<u32>) -> Deposit {
    let value = match dice.u8(0..24) {
        0 => Amount::from_sat(dice.u64(20_000..200_000)),
        1 | 2 => between(dice, lot_max, lot_max * 3),
        _ => between(dice, lot_max / 100, lot_max / 2),
    };
    let pay_tick = dice.u32(ticks);
    let open_tick = pay_tick + pick(dice, &[0, 0, 0, 3, 10]) * TICKS_PER_BLOCK;
    Deposit { user: dice.usize(0..USERS), value, pay_tick, open_tick }
}
