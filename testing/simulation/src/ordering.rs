//! Consensus, reduced to what the bridge needs of it: leaders take turns, and a block is confirmed
//! if a quorum's own views agree with its facts. The engine has a simulator of its own.

use quay_state::{
    SequencerIndex, State,
    bridge::{Facts, Member, PlanStage},
};

use crate::{Cheat, Seat, Trouble, cheats, stage::SimulationStage};

/// How many leaders get a try in one tick. Quay can then gain on Keelchain after an outage.
const TRIES_PER_TICK: usize = 3;
/// With nothing to order, a block is still made this often, so that plans' deadlines pass.
const IDLE_TICKS: u32 = 4;

#[derive(Default)]
pub(crate) struct Ordering {
    /// How many leaders were passed over.
    skips: u32,
    made_tick: u32,
    /// Whether time alone has made something due, so that even an empty block is worth making.
    is_due: bool,
}

fn seat(index: SequencerIndex) -> Seat {
    Seat::Member(Member::Sequencer(index))
}

impl Ordering {
    pub(crate) fn step(&mut self, stage: &mut SimulationStage, turn_ticks: u32) {
        for _ in 0..TRIES_PER_TICK {
            let state = stage.quay.state();
            let leader = self.leader(&state, stage.tick / turn_ticks);
            if !self.lead(stage, &state, leader) {
                self.skips += 1;
            }
        }
    }

    /// Lets time pass until nodes next act, with an empty block in each tick if Quay has a quorum.
    /// It stops early for a block that would change something, and for a new turn if work waits.
    pub(crate) fn idle(&mut self, stage: &mut SimulationStage, turn_ticks: u32) {
        let (state, until) = (stage.quay.state(), stage.pace.next_tick(stage.tick));
        let is_up = |it: &SequencerIndex| {
            let node = stage.node(seat(*it));
            node.is_ready && node.is_running() && !node.has(Trouble::OffQuay)
        };
        let has_quorum = state.sequencers().filter(is_up).count() >= state.quorum();
        let has_work = stage.quay.has_requests(until) || state.tip() != stage.keel.tip();
        let mut leader = self.leader(&state, stage.tick / turn_ticks);
        while has_quorum && stage.tick < until {
            if stage.tick.is_multiple_of(turn_ticks) {
                if has_work {
                    return;
                }
                leader = self.leader(&state, stage.tick / turn_ticks);
            }
            if !stage.quay.confirm_idle((leader, stage.now_ms())) {
                self.is_due = true;
                return stage.pace.stir(stage.tick);
            }
            stage.tick += 1;
        }
        stage.tick = until;
    }

    fn leader(&self, state: &State, turn: u32) -> SequencerIndex {
        let nth = (turn + self.skips) as usize % state.sequencers().count();
        state.sequencers().nth(nth).expect("a genesis has sequencers")
    }

    /// Returns whether the leader keeps its turn.
    fn lead(&mut self, stage: &mut SimulationStage, state: &State, leader: SequencerIndex) -> bool {
        if !is_present(stage, leader) {
            return false;
        }
        let node = stage.node(seat(leader));
        let mut facts = node.feed.view().news(state).ok().flatten();
        let taking_until = (!node.does(Cheat::Censor)).then_some(stage.tick);
        if node.does(Cheat::FalseFacts) {
            facts = facts.map(|facts| cheats::falsify(stage, state, facts));
        }
        let is_timing =
            state.open_plans.iter().any(|(_, it)| matches!(it, PlanStage::Signing { .. }));
        let has_work = facts.is_some()
            || self.is_due
            || taking_until.is_some_and(|tick| stage.quay.has_requests(tick))
            || (is_timing && stage.tick >= self.made_tick + IDLE_TICKS);
        if !has_work {
            return true;
        }
        let present: Vec<_> = state.sequencers().filter(|it| is_present(stage, *it)).collect();
        let votes =
            present.iter().filter(|it| votes_for(stage, state, (**it, leader), facts.as_ref()));
        if votes.count() < state.quorum() {
            if present.len() >= state.quorum() {
                stage.coverage.reach("quay: facts voted down");
            }
            return false;
        }
        if facts.is_some()
            && stage.keel.block_id(state.tip()) != Some(state.keelchain().tip)
            && stage.quay.log[stage.quay.height()].proposer != leader
        {
            stage.coverage.reach("reorg: learnt at a handoff");
        }
        if facts.as_ref().is_some_and(|it| it.tip.height.since(state.tip()) > 1) {
            stage.coverage.reach("quay: learns of several blocks at once");
        }
        if state.work_budget().is_some() {
            stage.coverage.reach("quay: has a budget of work");
        }
        stage.quay.confirm((leader, stage.now_ms()), facts, taking_until);
        (self.made_tick, self.is_due) = (stage.tick, false);
        if is_news(stage) {
            stage.pace.stir(stage.tick);
        }
        present.into_iter().for_each(|index| stage.node_mut(seat(index)).height += 1);
        true
    }
}

/// Whether the newest block did more than carry what cheats keep sending.
fn is_news(stage: &SimulationStage) -> bool {
    let block = &stage.quay.log[stage.quay.height()];
    let is_a_cheats = |account| {
        stage.nodes.iter().any(|(seat, node)| !node.is_honest() && stage.account(*seat) == account)
    };
    block.facts.is_some()
        || !block.events.is_empty()
        || block.requests.iter().any(|(request, _)| !is_a_cheats(request.account))
}

fn is_present(stage: &mut SimulationStage, index: SequencerIndex) -> bool {
    let node = stage.node(seat(index));
    node.is_ready && node.height == stage.quay.height() && stage.reaches_quay(seat(index))
}

/// A cheat votes for whatever a cheat proposes, and one that lies about facts for nothing else.
fn votes_for(
    stage: &SimulationStage,
    state: &State,
    (voter, leader): (SequencerIndex, SequencerIndex),
    facts: Option<&Facts>,
) -> bool {
    let voter = stage.node(seat(voter));
    if !voter.is_honest() && !stage.node(seat(leader)).is_honest() {
        return true;
    }
    !voter.does(Cheat::FalseFacts)
        && facts.is_none_or(|facts| voter.feed.view().agrees(state, facts) == Ok(true))
}
