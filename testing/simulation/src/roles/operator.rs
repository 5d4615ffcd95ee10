//! An operator: shows [`Operator`] both ledgers, and performs its duties.

use std::collections::BTreeMap;

use bitcoin::{Transaction, Txid};
use crew::probe;
use operator::{Duty, Keys, Observation, Operator, Policy, Trust, TrustRecord, VetoShare, Vetoer};
use params::KeelHeight;
use quay_state::{
    State,
    bridge::{Approval, Member},
};
use tx_graph::{Draft, OperatorId, RosterId};

use super::{Watch, replica::OperatorReplica};
use crate::{
    Disk, Trouble, Violation,
    cheats::{self, Schemer},
    keel::Parcel,
    requests::Requests,
    stage::SimulationStage,
};

pub(crate) struct OperatorRole {
    me: Member,
    life: u32,
    wallet_coins: u64,
    operator: Operator,
    vetoer: Vetoer,
    trust: Trust,
    replica: OperatorReplica,
    keys_made_for: Option<(KeelHeight, RosterId, Option<KeelHeight>)>,
    requests: Requests,
    sealed: BTreeMap<Txid, Transaction>,
    watch: Watch,
    schemer: Option<Schemer>,
}

impl OperatorRole {
    pub(crate) fn new(stage: &SimulationStage, id: OperatorId, wallet_coins: u64) -> Self {
        Self::on_disk(stage, id, wallet_coins, OperatorReplica::default())
    }

    fn on_disk(
        stage: &SimulationStage,
        id: OperatorId,
        wallet_coins: u64,
        replica: OperatorReplica,
    ) -> Self {
        let me = Member::Operator(id);
        let node = stage.node(me);
        let record = TrustRecord { foothold: replica.foothold, ..TrustRecord::default() };
        let veto = stage.cast.context.roster().veto_key.map(|_| stage.cast.veto);
        let keys = Keys { id, keypair: stage.keypair(me), veto };
        let retired_keys = stage.quay.state().earlier_keys(id).collect();
        let (coins, payout_fee_max) = (wallet_coins, stage.payout_fee_max);
        let policy = Policy { coins, retired_keys, payout_fee_max, ..Policy::default() };
        Self {
            vetoer: Vetoer::new(keys, &policy),
            operator: Operator::new(keys, policy, &stage.quay.state()).expect("it has had a seat"),
            trust: Trust::new(keys, State::clone(&stage.quay.log[0].state), record),
            replica,
            life: node.life,
            keys_made_for: None,
            requests: Requests::default(),
            sealed: BTreeMap::new(),
            watch: Watch::new(stage, me.into()),
            schemer: (!node.is_honest()).then(|| Schemer::new(id)),
            me,
            wallet_coins,
        }
    }

    pub(crate) fn step(&mut self, stage: &mut SimulationStage) -> Result<(), Violation> {
        let (me, id) = (self.me, self.operator.keys().id);
        if !stage.node(me).is_running() || !stage.state_of(me).operators.contains(&id) {
            return Ok(());
        }
        if self.life != stage.node(me).life {
            let disk = match stage.node(me).disk {
                Disk::Kept => self.replica.restarted(stage, me),
                Disk::Old | Disk::Empty => OperatorReplica::from_attested_block(stage, me),
            };
            let restarted = Self::on_disk(stage, id, self.wallet_coins, disk);
            *self = Self { schemer: self.schemer.take(), ..restarted };
            stage.keel.note_start(id);
        }
        if self.schemer.is_none() {
            self.watch.step(stage);
        }
        self.requests.drop_answered(stage, me);
        if self.trust.has_started() {
            self.replica.change_kind(stage, me, self.trust.wants_full());
        }
        self.check_quay(stage);
        self.level_wallet(stage);
        let mut duties = self.decide(stage);
        self.make_deposit_keys(stage);
        if let Some(schemer) = &mut self.schemer {
            schemer.step(stage, &mut duties, &mut self.requests);
        }
        duties.into_iter().for_each(|duty| self.perform(stage, duty));
        self.requests.send(stage, me);
        match self.trust.facts().breach().or(self.operator.breach()) {
            _ if self.schemer.is_some() => Ok(()),
            Some(breach) => Err(Violation::FalseAlarm(breach.to_string())),
            None if self.trust.is_quarantined() => {
                Err(Violation::FalseAlarm(format!("operator {id} is in quarantine")))
            }
            _ => Ok(()),
        }
    }

    /// A cheat has the last word before each block, as if it knew just when the block would come.
    pub(crate) fn before_block(&mut self, stage: &mut SimulationStage) {
        if let Some(schemer) = self.schemer.as_mut().filter(|_| stage.node(self.me).is_running()) {
            schemer.before_block(stage);
        }
    }

    /// What a cheat has arranged with the miner goes on while its node is down.
    pub(crate) fn after_block(&mut self, stage: &mut SimulationStage) {
        self.schemer.iter_mut().for_each(|schemer| schemer.after_block(stage));
    }

    pub(crate) fn veto_shares(&self) -> (OperatorId, Vec<VetoShare>) {
        let shares = if self.schemer.is_none() { self.vetoer.shares() } else { Vec::new() };
        (self.operator.keys().id, shares)
    }

    pub(crate) fn hear(
        &mut self,
        stage: &mut SimulationStage,
        shares: &[(OperatorId, Vec<VetoShare>)],
    ) {
        for (from, shares) in shares.iter().filter(|(_, shares)| !shares.is_empty()) {
            if self.vetoer.lacks_shares()
                && stage.reaches_quay(self.me)
                && stage.reaches_quay(Member::Operator(*from))
                && let Some(key) = stage.state_of(self.me).key_of(Member::Operator(*from))
            {
                self.vetoer.hear_shares(key, shares);
            }
        }
    }

    /// Does its part for the operators' key, at most once for each state that could call for one.
    fn make_deposit_keys(&mut self, stage: &mut SimulationStage) {
        let (node, state) = (stage.node(self.me), stage.state_of(self.me));
        let dealt = state.dealt_key(state.roster_id()).map(|dealt| dealt.dealt);
        let occasion = (state.tip(), state.roster_id(), dealt);
        let Some(cosigner) = node.cosigner.as_ref().filter(|_| node.is_ready) else { return };
        if self.keys_made_for.replace(occasion) != Some(occasion) {
            for action in cosigner.deposit_key_duties(&state).unwrap_or_default() {
                let action = cheats::spoil_deposit_keys(stage, self.me, action);
                stage.request(self.me, action.into());
            }
        }
    }

    fn check_quay(&mut self, stage: &mut SimulationStage) {
        let old_spends = self.trust.facts().questions(&stage.node(self.me).feed.view());
        if !old_spends.is_empty() && stage.reaches_keelchain(self.me) {
            let view = stage.node(self.me).feed.view();
            probe::answer(&stage.keel_of(self.me).ledger, &view, self.trust.facts_mut());
        }
        let (node, had_started) = (stage.node(self.me), self.trust.has_started());
        let state = self.replica.state(stage, self.me);
        let head = self.replica.head(stage, self.me, &state);
        self.trust.follow(&self.replica.chain(stage, self.me), head);
        if !node.has(Trouble::OffKeelchain) {
            probe::answer(
                &stage.keel_of(self.me).ledger,
                &node.feed.view(),
                self.trust.facts_mut(),
            );
        }
        self.trust.check(head, &node.feed.view());
        self.replica.foothold = self.trust.foothold().or(self.replica.foothold);
        if !had_started && self.trust.has_started() {
            if state.first_needed_block() > state.keelchain().founded {
                let take_connectors = Operator::escape_connectors(&state).into_iter();
                let open = take_connectors.filter(|(_, take_connector)| {
                    stage.keel.chain().coin(take_connector).is_some()
                });
                self.operator.remember_claims(open);
            }
            if self.replica.has_skipped_blocks() {
                stage.coverage.reach("trust: starts from an attested block");
            }
        }
    }

    fn level_wallet(&mut self, stage: &mut SimulationStage) {
        let wallet = self.operator.wallet_mut();
        let needs_scan = wallet.follow(&stage.node(self.me).feed.view());
        if needs_scan
            && stage.reaches_keelchain(self.me)
            && let own = stage.keel_of(self.me)
            && let Some(tip) = own.block_id(own.tip())
        {
            wallet.restore(tip, &probe::scan(&own.ledger, wallet));
        }
    }

    fn decide(&mut self, stage: &mut SimulationStage) -> Vec<Duty> {
        let (state, feed) = (self.replica.state(stage, self.me), stage.node(self.me).feed.clone());
        let (checked, trusted) = self.trust.states();
        let observation = Observation {
            state: &state,
            checked: &checked,
            trusted: trusted.as_deref(),
            view: &feed.view(),
            open_claims: &self.watch.open,
            pending: &self.requests.pending(),
            sealed: &Vec::from_iter(self.sealed.keys().copied()),
            is_caught_up: self.trust.has_started(),
            is_betrayed: self.trust.facts().is_betrayed(),
            now_ms: stage.now_ms(),
        };
        // Its mirror holds what its copy of Quay does.
        let mirror = |id| {
            Some((
                State::clone(&state),
                state.lots.get(&id)?.clone(),
                state.graphs.get(&id)?.clone(),
            ))
        };
        let briefing = self.operator.briefing(self.trust.vetoers_state(), observation.view);
        let vetoes = self.vetoer.review(observation.view, &briefing, mirror, observation.now_ms);
        self.operator.hear_vetoer(self.vetoer.findings());
        let questions =
            self.operator.questions(&observation).filter(|_| stage.reaches_keelchain(self.me));
        let mut duties = Vec::from_iter((!vetoes.is_empty()).then_some(Duty::Send(vetoes)));
        let mempool = questions.map(|it| stage.mempool_of(self.operator.keys().id, &it));
        duties.extend(self.operator.step(&observation, mempool.as_ref()));
        if stage.reports_floats {
            duties.extend(self.operator.report_float(&observation));
        }
        // Cheats withhold their attestations.
        let request = self.trust.request(&self.operator, &observation);
        if let Some(request) = request.filter(|_| self.schemer.is_none()) {
            self.requests.post(stage, self.me, request);
        }
        duties
    }

    fn perform(&mut self, stage: &mut SimulationStage, duty: Duty) {
        let parcel = match duty {
            Duty::Request(action) => return self.requests.add(action),
            Duty::Send(transactions) => Parcel::Each(transactions),
            Duty::SendPackage(package) => Parcel::Package(package.to_vec()),
            Duty::StoreUnsweep { unsweep, operator, draft } => {
                let approval = Approval::Unsweep { unsweep, operator };
                let sealed =
                    stage.seal(self.me, approval, vec![*draft]).and_then(|mut it| it.pop());
                let state = self.trust.facts().checked();
                let action =
                    sealed.and_then(|it| state.store_unsweep_request((unsweep, operator), &it));
                return action.into_iter().for_each(|it| self.requests.add(it));
            }
            Duty::SendSealed { approval, draft, claim } => {
                let Some(sealed) = self.seal(stage, approval, *draft) else { return };
                for input in &sealed.input {
                    stage.keel.note_try(self.operator.keys().id, input.previous_output);
                }
                match claim {
                    Some(claim) => {
                        if self.replica.is_light() {
                            stage.coverage.reach("trust: a light operator claims");
                        }
                        Parcel::Package(vec![claim, sealed])
                    }
                    None => Parcel::Each(vec![sealed]),
                }
            }
        };
        stage.send(self.me, parcel);
    }

    fn seal(
        &mut self,
        stage: &mut SimulationStage,
        approval: Approval,
        draft: Draft,
    ) -> Option<Transaction> {
        let txid = draft.txid();
        if !self.sealed.contains_key(&txid) {
            let sealed = stage.seal(self.me, approval, vec![draft])?.pop()?;
            self.sealed
                .insert(txid, sealed.finish().expect("its duty says it lacks only the seal"));
        }
        self.sealed.get(&txid).cloned()
    }
}
