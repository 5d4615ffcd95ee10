//! The order of one tick, and when a run is over.

use graph::OperatorId;
use ledger::SequencerIndex;

use crate::{
    Fault, Report, Scenario, Seat, TICKS_PER_BLOCK, Violation,
    books::Books,
    founding::{Founded, found},
    keel::Keel,
    ordering::Ordering,
    quay::Quay,
    roles::{Handovers, OperatorRole, SequencerRole, Shifts, Users, Watch},
    stage::Stage,
};

/// The longest chain of waits once faults heal: a withdrawal times out (18), its Void is buried
/// (6), an Escape matures and is buried (42), and a payout (6) earns a claim (42). The rest is for
/// the blocks that each transaction takes to be mined.
const DRAIN_BLOCKS_MAX: u32 = 150;

pub(crate) struct World<'a> {
    scenario: &'a Scenario,
    stage: Stage,
    ordering: Ordering,
    sequencers: Vec<SequencerRole>,
    operators: Vec<OperatorRole>,
    watcher: Watch,
    users: Users,
    shifts: Shifts,
    handovers: Handovers,
    books: Books,
}

impl<'a> World<'a> {
    pub(crate) fn new(scenario: &'a Scenario) -> Self {
        let Founded { cast, keelchain, state, purses } =
            found(scenario).expect("a scenario can be founded");
        let stage = Stage::new(scenario, cast, (Keel::new(keelchain), Quay::new(state)));
        let operator = |id| OperatorRole::new(&stage, OperatorId(id), scenario.wallet_coins);
        Self {
            sequencers: (0..scenario.sequencers)
                .map(|it| SequencerRole::new(SequencerIndex(it), 0))
                .collect(),
            operators: (0..scenario.operators).map(operator).collect(),
            ordering: Ordering::default(),
            watcher: Watch::new(&stage, Seat::Watcher),
            users: Users::new(scenario, purses),
            shifts: Shifts::new(scenario),
            handovers: Handovers::new(scenario),
            books: Books::new(scenario, &stage),
            scenario,
            stage,
        }
    }

    pub(crate) fn run(mut self) -> Result<Report, Violation> {
        let mut healed_tick = self.healed_tick();
        loop {
            let _span = tracing::info_span!("at", block = self.stage.keel.tip().0).entered();
            self.step()?;
            let tick = self.stage.tick;
            if !self.handovers.are_over() {
                healed_tick = healed_tick.max(tick);
            }
            if tick > healed_tick
                && self.shifts.are_over()
                && tick % TICKS_PER_BLOCK == TICKS_PER_BLOCK / 2
            {
                match self.books.unfinished(&self.stage, &self.users) {
                    None => break,
                    Some(work) if tick > healed_tick + DRAIN_BLOCKS_MAX * TICKS_PER_BLOCK => {
                        return Err(Violation::Unfinished(work));
                    }
                    Some(_) => {}
                }
            }
        }
        self.books.close(&self.stage)?;
        let Stage { keel, quay, coverage, .. } = self.stage;
        Ok(Report { keelchain: keel.chain().tip().hash, quay: quay.digest, coverage })
    }

    /// The tick by which every fault has ended, and every user has begun.
    fn healed_tick(&self) -> u32 {
        let ends = self.scenario.faults.iter().map(|(tick, fault)| match fault {
            Fault::Node { ticks, .. } | Fault::Fees { ticks, .. } | Fault::Amnesia { ticks } => {
                tick + ticks
            }
            Fault::Reorg { .. } => *tick,
        });
        let begins = (self.scenario.deposits.iter().map(|it| it.open_tick.max(it.pay_tick)))
            .chain(self.scenario.withdrawals.iter().map(|it| it.tick));
        ends.chain(begins).fold(self.scenario.stormy_blocks * TICKS_PER_BLOCK, u32::max)
    }

    /// Everyone decides before anything that they send arrives, so they race as real nodes do.
    fn step(&mut self) -> Result<(), Violation> {
        let Self { scenario, stage, users, books, .. } = self;
        let tick = stage.tick;
        stage.is_stormy = tick < scenario.stormy_blocks * TICKS_PER_BLOCK;
        for (_, fault) in scenario.faults.iter().filter(|(at, _)| *at == tick) {
            fault.strike(stage, users);
            books.check(stage, users)?;
        }
        scenario.seats().into_iter().for_each(|seat| stage.tend(seat));
        users.step(stage);
        self.shifts.step(stage);
        for id in self.operators.len()..stage.quay.state().operators.len() {
            let id = OperatorId(id as u16);
            self.operators.push(OperatorRole::new(stage, id, scenario.wallet_coins));
        }
        self.ordering.step(stage, scenario.turn_ticks);
        self.handovers.step(stage);
        books.check(stage, users)?;
        scenario.seats().into_iter().for_each(|seat| stage.tend(seat));

        self.sequencers.iter_mut().for_each(|sequencer| sequencer.step(stage));
        let first = stage.dice.usize(0..self.operators.len());
        for nth in (first..self.operators.len()).chain(0..first) {
            self.operators[nth].step(stage)?;
        }
        let shares: Vec<_> = self.operators.iter().map(OperatorRole::veto_shares).collect();
        self.operators.iter_mut().for_each(|operator| operator.hear(stage, &shares));
        self.watcher.step(stage);
        stage.keel.deliver(tick);

        stage.tick += 1;
        if stage.tick.is_multiple_of(TICKS_PER_BLOCK) {
            self.operators.iter_mut().for_each(|operator| operator.before_block(stage));
            stage.keel.mine(tick, stage.now_ms());
            stage.coverage.reach("keelchain: block");
        }
        books.check(stage, users)
    }
}
