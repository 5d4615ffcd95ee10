//! Members' calls to one another's signers, and how cheats corrupt the answers.

use adversary::Flaw;
use cosigner::{Answer, Call, Part, Refusal, checks};
use quay_state::bridge::{Approval, Member};
use tx_graph::Draft;

use crate::{Cheat, stage::SimulationStage};

impl SimulationStage {
    /// One try at a call. The callee may have acted even if no answer comes.
    pub(crate) fn call(&mut self, caller: Member, callee: Member, call: &Call) -> Option<Answer> {
        self.reply(caller, callee, call)?.ok()
    }

    /// The same, with the callee's reason if it refuses.
    pub(crate) fn reply(
        &mut self,
        caller: Member,
        callee: Member,
        call: &Call,
    ) -> Option<Result<Answer, Refusal>> {
        let is_local = caller == callee;
        if !(is_local || (self.reaches_quay(caller) && self.reaches_quay(callee))) {
            return None;
        }
        let answer = match self.answer(caller, callee, call) {
            Ok(answer) => answer,
            refused => return Some(refused),
        };
        if self.node(callee).is_honest() {
            self.signed.note_answer(
                &self.state_of(callee),
                (callee, self.node(callee).life),
                call,
                &answer,
            );
        }
        spoil(self, (callee, call), answer)
            .filter(|_| is_local || self.reaches_quay(callee))
            .map(Ok)
    }

    /// What [`cosigner::SignerService`] does around its [`cosigner::Cosigner`].
    fn answer(&mut self, caller: Member, callee: Member, call: &Call) -> Result<Answer, Refusal> {
        if callee != caller && self.node(callee).is_ready {
            self.catch_up(callee);
        }
        let state = self.state_of(callee);
        if !self.node(callee).is_ready || self.node(callee).height < self.node(caller).height {
            return Err(Refusal::Behind);
        }
        if let Call::Seal(approval) = call {
            for coin in checks::funding(&state, *approval) {
                let found = self
                    .keel_of(callee)
                    .chain()
                    .coin(&coin.outpoint)
                    .map(|(output, _)| output.value);
                if found != Some(coin.value) || !self.reaches_keelchain(callee) {
                    return Err(Refusal::FundingUnconfirmed(coin.outpoint));
                }
            }
        }
        let node = self.node(callee);
        node.cosigner.as_ref().ok_or(Refusal::Behind)?.answer(&state, &node.feed, caller, call)
    }

    /// One try at gathering a seal for the drafts that `approval` names.
    pub(crate) fn seal(
        &mut self,
        caller: Member,
        approval: Approval,
        drafts: Vec<Draft>,
    ) -> Option<Vec<Draft>> {
        let state = self.state_of(caller);
        let (sealer, mut given) = (state.latest_context().sealer(), Vec::new());
        let sealed = state.sequencers().map(Member::Sequencer).find_map(|sequencer| {
            let Answer::Seal(shares) = self.call(caller, sequencer, &Call::Seal(approval))? else {
                return None;
            };
            let is_valid = self.node(sequencer).is_honest()
                || (drafts.iter().zip(&shares)).all(|(draft, share)| {
                    sealer.verify_share(&draft.seal_sighashes(), share).is_ok()
                });
            given.extend(is_valid.then_some(shares));
            sealer.seal(&drafts, &given)
        })?;
        self.signed.note_seal(&state, approval, &sealed);
        Some(sealed)
    }
}

/// What a cheating `member` makes of the answer that its honest signer gave.
fn spoil(
    stage: &mut SimulationStage,
    (member, call): (Member, &Call),
    mut answer: Answer,
) -> Option<Answer> {
    if let Call::Seal(approval) = call
        && stage.node(member).does(Cheat::StarvePayouts)
        && !checks::funding(&stage.state_of(member), *approval).is_empty()
    {
        return None;
    }
    if matches!(answer, Answer::Heartbeat | Answer::Nonces(_)) {
        return Some(answer);
    }
    if stage.node(member).does(Cheat::WithholdSignatures) {
        stage.coverage.reach("cheat: withholds a share");
        return None;
    }
    if stage.node(member).does(Cheat::RefuseMigrations)
        && !matches!(call, Call::Shares { part: Part::Graph(_), .. })
        && let Some(id) = call.plan()
        && stage.state_of(member).plans.get(&id).is_some_and(|plan| plan.migration.is_some())
    {
        stage.coverage.reach("cheat: refuses a migration");
        return None;
    }
    if stage.node(member).does(Cheat::BadSignatures) {
        stage.coverage.reach("cheat: gives a bad share");
        Flaw::Junk.spoil(&mut answer);
    }
    Some(answer)
}
