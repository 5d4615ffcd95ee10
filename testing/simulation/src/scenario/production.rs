//! A seed's scenario at production's timing: its timeouts, blocks of ten minutes, turns of thirty
//! seconds, and strangers who never give up.

use bitcoin::Amount;
use fastrand::Rng;
use params::Params;
use quay_state::bridge::{Member, Settings};

use super::{Cheat, Disk, Fault, Scenario, Seat, TICK_MS, TICKS_PER_BLOCK, Trouble, dice::pick};

const BLOCK_TICKS: u32 = (600_000 / TICK_MS) as u32;
const TURN_MS: u64 = 30_000;
/// Takes come 144 blocks in and Refunds 288, so some storms are this many times as long.
const STRETCHES: [u32; 3] = [1, 1, 4];
/// A squeeze lasts from a few hours to over two days.
const SQUEEZE_BLOCKS: std::ops::RangeInclusive<u32> = 20..=320;
/// In one seed of this many, the operators stay away for longer than an Escape takes.
const DESERTED_ONE_IN: u32 = 40;
const FLOODED_LOT_MAX: Amount = Amount::from_int_btc(4);

impl Scenario {
    /// The scenario that a seed stands for at production's timing. In one of eight operators come
    /// and go, and in another sequencers are replaced.
    pub fn draw_production(seed: u64) -> Self {
        let mut scenario = match seed % 16 {
            0 | 1 => Self::draw_shifting(seed),
            2 | 3 => Self::draw_replacing(seed),
            _ => Self::draw(seed),
        };
        let dice = &mut Rng::with_seed(seed.rotate_left(16));
        scenario.take_production_settings();
        scenario.slow_down(dice);
        if dice.bool() {
            let ticks = dice.u32(SQUEEZE_BLOCKS) * BLOCK_TICKS;
            let squeeze = Fault::Squeeze { times: pick(dice, &[3, 10, 10]), ticks };
            scenario.faults.retain(|(_, fault)| !matches!(fault, Fault::Fees { .. }));
            scenario.faults.push((dice.u32(0..scenario.stormy_ticks() / 2), squeeze));
        }
        if dice.u32(0..DESERTED_ONE_IN) == 0 {
            scenario.desert(dice);
        }
        scenario.draw_thief(&mut Rng::with_seed(seed.rotate_left(48)));
        scenario.draw_pinner(&mut Rng::with_seed(seed.rotate_left(40)));
        scenario.faults.sort_by_key(|(tick, _)| *tick);
        scenario
    }

    fn take_production_settings(&mut self) {
        let (drawn, usual) = (&mut self.settings, Settings::new(Params::production()));
        let Params { release_blocks, take_blocks, refund_blocks, escape_blocks, .. } = usual.params;
        let params = drawn.params.clone();
        drawn.params =
            Params { release_blocks, take_blocks, refund_blocks, escape_blocks, ..params };
        drawn.signing_ms = Settings::least_signing_ms(self.sequencers.into(), TURN_MS);
        drawn.history_blocks = usual.history_blocks;
        (self.ticks_per_block, self.turn_ticks) = (BLOCK_TICKS, (TURN_MS / TICK_MS) as u32);
    }

    /// Moves all that is planned to any tick of the same part of its block. What was drawn for one
    /// tick stays together. Half of the short troubles keep their length in seconds.
    fn slow_down(&mut self, dice: &mut Rng) {
        let (times, stretch, seed) =
            (BLOCK_TICKS / TICKS_PER_BLOCK, pick(dice, &STRETCHES), dice.u64(..));
        let move_on = |tick: &mut u32| {
            *tick = *tick * stretch * times + Rng::with_seed(seed ^ u64::from(*tick)).u32(0..times);
        };
        self.stormy_blocks = self.stormy_blocks * stretch + 1;
        for (tick, fault) in &mut self.faults {
            move_on(tick);
            if let Some(ticks) = fault.ticks_mut() {
                let is_brief = *ticks < 3 * TICKS_PER_BLOCK && dice.bool();
                *ticks *= if is_brief { 1 } else { times };
            }
        }
        for deposit in &mut self.deposits {
            let delay = (deposit.open_tick - deposit.pay_tick) * times;
            move_on(&mut deposit.pay_tick);
            deposit.open_tick = deposit.pay_tick + delay;
        }
        self.withdrawals.iter_mut().for_each(|it| move_on(&mut it.tick));
        self.shifts.iter_mut().for_each(|(tick, _)| move_on(tick));
        self.replacements.iter_mut().for_each(|(tick, _)| move_on(tick));
    }

    /// In half of the seeds that have a cheating operator, one gives up its other cheats for a theft.
    fn draw_thief(&mut self, dice: &mut Rng) {
        let Some(thief) = self.draw_cheating_operator(dice) else { return };
        let params = &self.settings.params;
        let cheat = match self.forges_take_seals {
            false => Cheat::CensorChallenge,
            // Only a small lot's Challenge can be put under a floor.
            true if params.lot_max <= FLOODED_LOT_MAX && dice.bool() => Cheat::RaiseFloor,
            true => pick(dice, &[Cheat::ParkRelease, Cheat::OutbidChallenge, Cheat::RaiseFloor]),
        };
        if cheat == Cheat::ParkRelease {
            // No run waits for a cheat's approved claim.
            self.stormy_blocks += u32::from(params.take_blocks + params.release_blocks * 2);
        }
        self.cheats.insert(thief, [cheat].into());
    }

    /// In as many, one also pins Sweeps.
    fn draw_pinner(&mut self, dice: &mut Rng) {
        if let Some(pinner) = self.draw_cheating_operator(dice) {
            self.cheats.entry(pinner).or_default().insert(Cheat::PinSweeps);
        }
    }

    fn draw_cheating_operator(&self, dice: &mut Rng) -> Option<Member> {
        let operators = self.cheats.keys().filter(|it| matches!(it, Member::Operator(_)));
        dice.choice(Vec::from_iter(operators.copied())).filter(|_| dice.bool())
    }

    fn desert(&mut self, dice: &mut Rng) {
        let blocks = u32::from(self.settings.params.escape_blocks) + self.stormy_blocks + 40;
        let (tick, ticks) = (dice.u32(0..self.stormy_ticks() / 2), blocks * BLOCK_TICKS);
        let trouble = Trouble::Crashed(pick(dice, &[Disk::Kept, Disk::Empty]));
        let mut seats = self.seats();
        seats.retain(|seat| matches!(seat, Seat::Member(Member::Operator(_))));
        self.faults
            .extend(seats.into_iter().map(|seat| (tick, Fault::Node { seat, trouble, ticks })));
    }
}
