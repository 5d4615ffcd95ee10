//! A sequencer's duties to the bridge: its Sweep plans, its heartbeats, and its duties for each
//! block.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Transaction, Txid};
use cosigner::{
    Call,
    attendance::{Attendance, Lister, is_in_touch, is_published},
    checks, duties, takes,
};
use quay_state::{
    SequencerIndex, State,
    bridge::{Approval, BridgeAction, KeelBlockId, Member, SignerList, SweepPlanId},
};
use sequencer::bridge::lateness::LagGrace;
use tx_graph::Draft;

use super::signing::{PATIENCE_TICKS, Progress, Signing};
use crate::{Cheat, cheats, keel::Parcel, stage::SimulationStage};

const HEARTBEAT_TICKS: u32 = 2;
/// A withheld Sweep may come out before its rival is mined, or long after. `None` races the Refund.
const WITHHELD_BLOCKS: [Option<u32>; 8] =
    [Some(2), Some(2), Some(2), Some(2), Some(3), Some(8), Some(30), None];

pub(crate) struct SequencerRole {
    index: SequencerIndex,
    life: u32,
    attendance: Attendance,
    /// Made at first use, when the node has caught up.
    lister: Option<Lister>,
    /// The list that it last sent and Quay may lack, and the tick at which it is sent again.
    offered: Option<(SignerList, u32)>,
    /// Whom a cheat lists falsely in this Keelchain block.
    slandered: BTreeSet<Member>,
    lag_grace: LagGrace,
    block_duties_done_for: Option<(KeelBlockId, usize)>,
    /// The Quay commitments that it has sent since the last Keelchain block.
    commitments_sent: Vec<(OutPoint, Txid)>,
    signing: BTreeMap<SweepPlanId, Signing>,
    /// Each with the tick at which it is next sent.
    sweeps: BTreeMap<SweepPlanId, (Transaction, u32)>,
}

impl SequencerRole {
    pub(crate) fn new(index: SequencerIndex, life: u32) -> Self {
        let (attendance, lag_grace, commitments_sent, signing, sweeps) = Default::default();
        Self {
            index,
            life,
            attendance,
            lister: None,
            offered: None,
            slandered: BTreeSet::new(),
            lag_grace,
            block_duties_done_for: None,
            commitments_sent,
            signing,
            sweeps,
        }
    }

    fn me(&self) -> Member {
        Member::Sequencer(self.index)
    }

    pub(crate) fn step(&mut self, stage: &mut SimulationStage) {
        let node = stage.node(self.me());
        if self.life != node.life {
            *self = Self::new(self.index, node.life);
        }
        if !node.is_running() || !node.is_ready {
            return;
        }
        let state = stage.state_of(self.me());
        if !node.does(Cheat::Lazy) {
            self.send_commitments(stage, &state);
            self.sign_plans(stage, &state);
            self.send_sweeps(stage, &state);
        }
        if stage.fit_state(self.me()).is_none() {
            return;
        }
        if stage.tick.is_multiple_of(HEARTBEAT_TICKS) {
            self.call_roll(stage, &state);
        }
        let due_at = duties::block_duties_due_at(&state);
        if self.block_duties_done_for.replace(due_at) != Some(due_at) {
            self.commitments_sent.clear();
            self.do_block_duties(stage, &state);
            self.slandered = cheats::slander(stage, &state, self.me());
        }
        self.publish_list(stage, &state);
    }

    fn send_commitments(&mut self, stage: &mut SimulationStage, state: &State) {
        for key @ (baton, txid) in state.unmined_commitments() {
            let approval = Approval::Commitment { baton, txid };
            if !self.commitments_sent.contains(&key)
                && let Ok(drafts) = state.approved(approval)
                && let Some(sealed) = stage.seal(self.me(), approval, drafts)
                && let Ok(finished) = sealed.into_iter().map(Draft::finish).collect()
                && stage.send(self.me(), Parcel::Each(finished))
            {
                self.commitments_sent.push(key);
            }
        }
    }

    fn sign_plans(&mut self, stage: &mut SimulationStage, state: &State) {
        self.lag_grace.note(state);
        let mut earlier = std::mem::take(&mut self.signing);
        for id in duties::plans_to_sign(state, self.index) {
            if self.sweeps.contains_key(&id) {
                continue;
            }
            let begun = earlier.remove(&id).filter(|it| state.plans.get(&id) == Some(&it.plan));
            let mut signing = begun.unwrap_or_else(|| Signing::new(state, id));
            match signing.step(stage, state) {
                Progress::Signed(sweep) => self.keep(stage, id, sweep),
                Progress::Waiting(mut culprits) => {
                    culprits.retain(|(member, refusal)| {
                        refusal.as_ref().filter(|_| stage.own_nodes.is_some()).is_none_or(|it| {
                            let now = (state, &*stage.node(self.me()).feed.view(), stage.now_ms());
                            !self.lag_grace.excuses(now, &signing.plan, *member, it)
                        })
                    });
                    self.blame(stage, &signing, culprits.into_iter().map(|it| it.0).collect());
                    self.signing.insert(id, signing);
                }
            }
        }
    }

    fn keep(&mut self, stage: &mut SimulationStage, plan: SweepPlanId, sweep: Transaction) {
        let mut due = stage.tick;
        if stage.node(self.me()).does(Cheat::WithholdSweep) {
            let blocks = match stage.dice.choice(WITHHELD_BLOCKS).flatten() {
                Some(blocks) => blocks,
                None => stage.cast.context.params().refund_blocks.into(),
            };
            due += blocks * stage.pace.ticks_per_block();
            stage.keel.leak(&sweep);
            stage.keel.bribe(&sweep, stage.keel.fee_rate(20));
            stage.request(self.me(), BridgeAction::SweepSent { plan });
            stage.coverage.reach("cheat: withholds a Sweep");
        }
        self.sweeps.insert(plan, (sweep, due));
    }

    fn send_sweeps(&mut self, stage: &mut SimulationStage, state: &State) {
        let me = self.me();
        let is_honest = stage.node(me).is_honest();
        self.sweeps.retain(|id, (sweep, _)| match is_honest {
            true => state.plans.contains(id),
            false => {
                !sweep.input.iter().any(|it| stage.keel.is_spent_for_good(&it.previous_output))
            }
        });
        for (&id, (sweep, due)) in &mut self.sweeps {
            let awaits_mining = |plan| {
                let view = stage.node(me).feed.view();
                duties::awaits_mining(plan, &view)
                    && (stage.own_nodes.is_none()
                        || checks::view_has_reached(state, &view, plan).is_ok())
            };
            if *due <= stage.tick
                && state.plans.get(&id).is_none_or(|plan| awaits_mining(plan))
                && stage.send(me, Parcel::Each(vec![sweep.clone()]))
            {
                *due = stage.tick + PATIENCE_TICKS;
                if duties::plans_to_sign(state, self.index).any(|it| it == id) {
                    stage.request(me, BridgeAction::SweepSent { plan: id });
                }
            }
        }
    }

    /// Lists them, unless this node is cut off or would have refused the plan itself.
    fn blame(&mut self, stage: &mut SimulationStage, signing: &Signing, culprits: Vec<Member>) {
        let Some(state) = stage.fit_state(self.me()).filter(|_| !culprits.is_empty()) else {
            return;
        };
        let answered = self.who_answers(stage, state.sequencers().map(Member::Sequencer));
        let feed = stage.node(self.me()).feed.clone();
        if is_in_touch(&answered, state.quorum())
            && checks::plan_fits_chain(&state, &feed.view(), &signing.plan, &signing.sweep).is_ok()
        {
            for member in culprits {
                self.lister(&state).note_spoiler(&state, &signing.plan, member);
            }
        }
    }

    fn call_roll(&mut self, stage: &mut SimulationStage, state: &State) {
        let answered = self.who_answers(stage, state.members());
        let lister = self.lister(state);
        let expected = Vec::from_iter(state.members().filter(|member| !lister.is_silent(*member)));
        answered.iter().for_each(|member| _ = lister.note_answer(*member, false));
        for member in self.attendance.record(expected, &answered, state.quorum()) {
            self.lister(state).note_silence(state, member);
        }
    }

    fn who_answers(
        &self,
        stage: &mut SimulationStage,
        asked: impl Iterator<Item = Member>,
    ) -> BTreeSet<Member> {
        asked.filter(|member| stage.call(self.me(), *member, &Call::Heartbeat).is_some()).collect()
    }

    fn lister(&mut self, state: &State) -> &mut Lister {
        self.lister.get_or_insert_with(|| Lister::new(self.index, state))
    }

    fn publish_list(&mut self, stage: &mut SimulationStage, state: &State) {
        let mut list = self.lister(state).list(state);
        list.silent.extend(&self.slandered);
        let is_offered = |(offered, due): &(SignerList, u32)| *offered == list && stage.tick < *due;
        if is_published(state, self.index, &list) {
            self.offered = None;
        } else if !self.offered.as_ref().is_some_and(is_offered) {
            self.offered = Some((list.clone(), stage.tick + PATIENCE_TICKS));
            stage.request(self.me(), BridgeAction::PublishList(Box::new(list)));
        }
    }

    fn seal_takes(&self, stage: &mut SimulationStage, state: &State) {
        let due = takes::to_seal(state, &stage.node(self.me()).feed.view(), self.index);
        for lot in due {
            let approval = Approval::Take { lot };
            let drafts = state.approved(approval).ok();
            let sealed = drafts.and_then(|it| stage.seal(self.me(), approval, it));
            if let Some(store) = sealed.and_then(|it| takes::store(lot, &it)) {
                stage.coverage.reach("signing: a Take's seal is stored");
                stage.request(self.me(), store);
            }
        }
    }

    fn do_block_duties(&self, stage: &mut SimulationStage, state: &State) {
        let (me, seen) = (self.me(), stage.going_rate_of(self.me()));
        if state.should_report_presence(me) {
            stage.request(me, BridgeAction::ReportPresence);
        }
        if stage.node(me).does(Cheat::Lazy) {
            return;
        }
        let keypair = stage.keypair(me);
        if let Some(Ok(contribution)) = duties::seal_key_contribution(state, &keypair) {
            stage.request(me, contribution);
            stage.coverage.reach("signing: a sequencer helps to make a FROST key");
        }
        for post in state.pair_keys_to_post(&keypair) {
            let post = cheats::spoil_deposit_keys(stage, me, post);
            stage.request(me, post.into());
        }
        for message in duties::seal_repair_messages(state, &keypair).flatten() {
            stage.request(me, message);
        }
        if duties::fee_rate_moved(state, self.index, seen) && stage.reaches_keelchain(me) {
            stage.request(me, BridgeAction::ReportFeeRate(seen));
        }
        // Work takes no time here, so a Quay that is behind stands for one that is overloaded.
        let budget = state.is_behind_keelchain().then_some(quay_state::WorkBudget::MIN);
        if state.work_budgets.get(&self.index) != budget.as_ref() {
            stage.report_work_budget(me, budget);
        }
        self.seal_takes(stage, state);
        let own = duties::own_to_send(state, &stage.node(me).feed.view(), self.index);
        for approval in own {
            let sealed = state.approved(approval).ok().and_then(|it| stage.seal(me, approval, it));
            let finished =
                sealed.into_iter().flatten().map(Draft::finish).collect::<Result<_, _>>();
            stage.send(me, Parcel::Each(finished.expect("Quay's own need nothing but the seal")));
        }
    }
}
