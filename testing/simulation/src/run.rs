//! The order of one tick, and when a run is over.

use bitcoin::BlockHash;
use quay_state::{Digest, SequencerIndex};
use tx_graph::OperatorId;

use crate::{
    Scenario, Seat, TICKS_PER_BLOCK, Violation,
    books::Books,
    coverage::Coverage,
    founding::{Founded, found},
    keel::Keel,
    ordering::Ordering,
    quay::Quay,
    roles::{Handovers, Lenders, OperatorRole, SequencerRole, Shifts, Users, Watch},
    stage::SimulationStage,
};

/// What the longest chain of waits takes beyond its timeouts: four burials, and the blocks that each
/// transaction takes to be mined.
const DRAIN_SLACK_BLOCKS: u32 = 60;

pub(crate) struct Run<'a> {
    scenario: &'a Scenario,
    stage: SimulationStage,
    ordering: Ordering,
    sequencers: Vec<SequencerRole>,
    operators: Vec<OperatorRole>,
    watcher: Watch,
    users: Users,
    lenders: Lenders,
    shifts: Shifts,
    handovers: Handovers,
    books: Books,
}

impl<'a> Run<'a> {
    pub(crate) fn new(scenario: &'a Scenario) -> Self {
        let Founded { cast, keelchain, state, purses } =
            found(scenario).expect("a scenario can be founded");
        let stage = SimulationStage::new(scenario, cast, (Keel::new(keelchain), Quay::new(state)));
        let operator = |id| OperatorRole::new(&stage, OperatorId(id), scenario.wallet_coins);
        Self {
            sequencers: (0..scenario.sequencers)
                .map(|it| SequencerRole::new(SequencerIndex(it), 0))
                .collect(),
            operators: (0..scenario.operators).map(operator).collect(),
            ordering: Ordering::default(),
            watcher: Watch::new(&stage, Seat::Watcher),
            users: Users::new(scenario, purses),
            lenders: Lenders::new(scenario),
            shifts: Shifts::new(scenario),
            handovers: Handovers::new(scenario),
            books: Books::new(scenario, &stage),
            scenario,
            stage,
        }
    }

    pub(crate) fn run(mut self) -> Result<Report, Violation> {
        let (mut healed_tick, ticks_per_block) =
            (self.scenario.healed_tick(), self.scenario.ticks_per_block);
        let mut has_only_repayment = false;
        loop {
            let _span = tracing::info_span!("at", block = self.stage.keel.tip().0).entered();
            self.ordering.idle(&mut self.stage, self.scenario.turn_ticks);
            self.step()?;
            let tick = self.stage.tick;
            if !self.handovers.are_over() {
                healed_tick = healed_tick.max(tick);
            }
            if tick > healed_tick
                && self.shifts.are_over()
                && tick % ticks_per_block == TICKS_PER_BLOCK / 2
            {
                let unfinished = self.books.unfinished(&self.stage, &self.users);
                has_only_repayment |= unfinished.is_none();
                let Some(work) = unfinished.or_else(|| self.books.unrepaid(&self.stage)) else {
                    break;
                };
                if tick > healed_tick + self.drain_blocks_max() * ticks_per_block
                    && !(has_only_repayment && self.books.is_repaying(&self.stage))
                {
                    return Err(Violation::Unfinished(work));
                }
            }
        }
        self.books.close(&self.stage)?;
        self.books.check_statements(&self.stage, &self.users)?;
        self.stage.coverage.add("quay: block, empty or not", self.stage.quay.blocks);
        let SimulationStage { keel, quay, coverage, .. } = self.stage;
        Ok(Report { keelchain: keel.chain().tip().hash, quay: quay.digest, coverage })
    }

    /// The longest chain of waits once faults heal: a withdrawal times out, its Escape matures, and
    /// a payout earns a claim.
    fn drain_blocks_max(&self) -> u32 {
        let params = &self.scenario.settings.params;
        u32::from(params.reclaim_blocks + params.escape_blocks + params.take_blocks)
            + DRAIN_SLACK_BLOCKS
    }

    /// Everyone decides before anything that they send arrives, so they race as real nodes do.
    fn step(&mut self) -> Result<(), Violation> {
        let Self { scenario, stage, users, books, .. } = self;
        let tick = stage.tick;
        stage.is_stormy = tick < scenario.stormy_ticks();
        for (_, fault) in scenario.faults.iter().filter(|(at, _)| *at == tick) {
            fault.strike(stage, users);
            books.check(stage, users)?;
        }
        scenario.seats().into_iter().for_each(|seat| stage.tend(seat));
        users.step(stage);
        crate::roles::lock_and_unlock(stage, scenario.locks);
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
        self.lenders.step(stage);
        stage.keel.deliver(tick);

        stage.tick += 1;
        if stage.tick.is_multiple_of(scenario.ticks_per_block) {
            self.operators.iter_mut().for_each(|operator| operator.before_block(stage));
            stage.move_own_nodes();
            stage.keel.mine(tick, stage.now_ms());
            self.operators.iter_mut().for_each(|operator| operator.after_block(stage));
            stage.coverage.reach("keelchain: block");
            if stage.keel.is_mempool_tight() {
                stage.coverage.reach("keelchain: block under a floor above the normal rate");
            }
        }
        books.check(stage, users)
    }
}

/// A run in which every promise held and all work finished.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Report {
    /// Keelchain's last block. It commits to every transaction and signature that was mined.
    pub keelchain: BlockHash,
    /// A hash of every Quay block's body.
    pub quay: Digest,
    /// What the run went through.
    pub coverage: Coverage,
}
