//! What users, operators and sequencers do, one step at a time.

use std::{collections::BTreeSet, sync::Arc};

use bitcoin::{Amount, FeeRate, OutPoint, ScriptBuf, Transaction, TxOut};
use quay_state::bridge::{
    Approval, BatchId, BridgeAction, BridgeRefusal, Deposit, LotId, Offer, Payer, SweepPlanId,
    WithdrawalId, WithdrawalStatus,
};
use quay_state::{Forge, Nonce, Outcome};
use tx_graph::{
    Cash, ClaimGraph, Claimant, Coin, DepositTerms, Draft, OperatorId, Payment, Redeem, Release,
    output::{DepositOutput, KeyOutput},
};

use super::{By, World, coins};

pub const RATE: FeeRate = FeeRate::from_sat_per_vb_u32(10);

impl World {
    pub fn terms(&self) -> DepositTerms {
        let (account, refund_key) = (By::User.key().id().0, self.cast.user.x_only_public_key().0);
        DepositTerms { account, refund_key, fast: self.fast, fee_cap: self.fee_cap }
    }

    pub fn user_script(&self) -> ScriptBuf {
        KeyOutput::wallet(self.terms().refund_key).script_pubkey().into()
    }

    pub fn open(&mut self) -> Result<Option<u64>, BridgeRefusal> {
        self.ask(By::User, BridgeAction::open(self.state.roster_id(), self.terms()))
    }

    /// A confirmed coin.
    pub fn fund(&mut self, script: ScriptBuf, value: Amount) -> Coin {
        let outpoint = self.keelchain.faucet(&[TxOut { value, script_pubkey: script }]).unwrap()[0];
        self.mine(1);
        Coin { outpoint, value }
    }

    /// Mines one deposit of each value, all in one block.
    pub fn deposit<const N: usize>(&mut self, values: [Amount; N]) -> [Coin; N] {
        let funding = values.map(|value| self.fund(self.user_script(), value + coins(1)));
        let address = DepositOutput::new(&self.cast.context, &self.terms());
        let payments: [Transaction; N] = std::array::from_fn(|nth| {
            let (funding, outputs) = (vec![funding[nth]], vec![address.holding(values[nth])]);
            let draft = Payment { funding, outputs, fee_rate: RATE }
                .draft(&KeyOutput::wallet(self.terms().refund_key));
            draft.unwrap().sign(&self.cast.user).unwrap().finish().unwrap()
        });
        payments.iter().for_each(|payment| self.send(payment));
        self.mine(1);
        std::array::from_fn(|nth| Coin {
            outpoint: OutPoint::new(payments[nth].compute_txid(), 0),
            value: values[nth],
        })
    }

    pub fn row(&self, deposit: Coin) -> &Deposit {
        self.state.deposits.get(&deposit.outpoint).unwrap()
    }

    pub fn plan_of(&self, deposit: Coin) -> SweepPlanId {
        *self.row(deposit).plans.last().unwrap()
    }

    /// Stores a plan's graphs and signs its Sweep, without sending it.
    pub fn sign_plan(&mut self, id: SweepPlanId) -> Transaction {
        let plan = self.state.plans.get(&id).unwrap().clone();
        let covenant = self.state.covenant(&plan.signers).unwrap();
        for lot in plan.lots.iter().copied() {
            assert!(self.state.approved(Approval::Sweep { plan: id }).is_err());
            let graph = self.state.lot_graph(self.state.lots.get(&lot).unwrap()).unwrap();
            let signatures = Arc::new(self.cast.sign_graph(&covenant, &graph).unwrap());
            self.ask(self.holder(plan.coordinator), BridgeAction::StoreGraph { lot, signatures })
                .unwrap();
        }
        let mut draft = self.sealed(Approval::Sweep { plan: id }).remove(0);
        let rosters: BTreeSet<_> = plan.sweep.deposits.iter().map(|it| it.roster).collect();
        draft = rosters.into_iter().fold(draft, |draft, roster| self.sign_key_path(draft, roster));
        let of_lots = plan
            .migration
            .as_ref()
            .map(|migration| self.state.covenant(&migration.signers).unwrap());
        if let Some(covenant) = of_lots.as_deref() {
            let signatures = self.cast.session(covenant, draft.messages(&covenant.key())).unwrap();
            draft = draft.attach(&covenant.key(), &signatures).unwrap();
        }
        for operator in plan.signers.operators.iter().chain(&plan.exiting_operators) {
            draft = self.signed(draft, operator.0);
        }
        assert_eq!(draft.txid(), plan.txid);
        draft.finish().unwrap()
    }

    pub fn sweep(&mut self, deposit: Coin) {
        let sweep = self.sign_plan(self.plan_of(deposit));
        self.send(&sweep);
    }

    pub fn withdraw(&mut self, amount: Amount) -> WithdrawalId {
        WithdrawalId(self.ask(By::User, self.withdrawal(amount)).unwrap().unwrap())
    }

    /// Asks for all of these in one Quay block, so that they share batches.
    pub fn withdraw_together(&mut self, amounts: &[Amount]) -> Vec<WithdrawalId> {
        let (network, fee) = (self.network_id(), self.state.rules().fee);
        let nonces = (self.blocks..).map(Nonce);
        let sign = |(amount, nonce): (&Amount, _)| {
            By::User.key().sign(network, nonce, fee, self.withdrawal(*amount).into())
        };
        let requests = amounts.iter().zip(nonces).map(sign).collect();
        let outcomes = self.land(requests);
        // Each of the world's requests has the number of its block for a nonce.
        (1..amounts.len()).for_each(|_| _ = self.land(Vec::new()));
        let id = |outcome| match outcome {
            Outcome::Accepted { number } => WithdrawalId(number.unwrap()),
            Outcome::Refused(refusal) => panic!("{refusal}"),
        };
        outcomes.into_iter().map(id).collect()
    }

    pub fn withdraw_without_deadline(&mut self, amount: Amount) -> WithdrawalId {
        let (script, fee_max) = (self.user_script(), coins(2));
        let action = BridgeAction::WithdrawWithoutDeadline { script, amount, fee_max };
        WithdrawalId(self.ask(By::User, action).unwrap().unwrap())
    }

    fn withdrawal(&self, amount: Amount) -> BridgeAction {
        BridgeAction::Withdraw { script: self.user_script(), amount, fee_max: coins(2) }
    }

    pub fn status(&self, id: WithdrawalId) -> WithdrawalStatus {
        self.state.withdrawals.get(&id).unwrap().status
    }

    pub fn batch_of(&self, id: WithdrawalId) -> BatchId {
        let WithdrawalStatus::Batched(batch) = self.status(id) else { panic!("it is in no batch") };
        batch
    }

    pub fn operator_coin(&mut self, operator: u16) -> Coin {
        self.fund(
            self.state
                .latest_context()
                .wallet(OperatorId(operator))
                .unwrap()
                .script_pubkey()
                .into(),
            coins(300),
        )
    }

    /// An approved, sealed and signed Payout, not yet sent.
    pub fn payout(
        &mut self,
        operator: u16,
        batch: BatchId,
        funding: Coin,
    ) -> Result<Transaction, BridgeRefusal> {
        self.payout_to(operator, batch, funding, None)
    }

    /// The same, to only the `count` smallest withdrawals if that is given.
    pub fn payout_to(
        &mut self,
        operator: u16,
        batch: BatchId,
        funding: Coin,
        count: Option<u16>,
    ) -> Result<Transaction, BridgeRefusal> {
        let offer = self.offer(batch, funding);
        let baton = offer.baton;
        let (action, paid) = match count {
            None => (
                BridgeAction::Pay { batch, offer },
                self.state.payable_from(batch, baton).unwrap().clone(),
            ),
            Some(count) => (
                BridgeAction::PayPart { batch, offer, count },
                self.state.divide(batch, baton, count)?.0,
            ),
        };
        self.approved_payout(operator, action, &paid)
    }

    /// The same, of a growing batch and all of the queue.
    pub fn grown_payout(
        &mut self,
        operator: u16,
        batch: BatchId,
        funding: Coin,
    ) -> Result<Transaction, BridgeRefusal> {
        let last = *self.state.queued.iter().next_back().ok_or(BridgeRefusal::AlreadyDone)?.0;
        let (paid, offer) = (self.state.grown(batch, last)?, self.offer(batch, funding));
        self.approved_payout(operator, BridgeAction::PayMore { batch, offer, last }, &paid)
    }

    /// An unsigned offer at the usual rate.
    pub fn offer(&self, batch: BatchId, funding: Coin) -> Offer {
        Offer {
            baton: self.state.baton_for(batch).unwrap(),
            funding: vec![funding],
            receipt_value: Amount::from_sat(20_000),
            fee_rate: RATE,
            signatures: Vec::new(),
        }
    }

    fn approved_payout(
        &mut self,
        operator: u16,
        action: BridgeAction,
        paid: &quay_state::bridge::Batch,
    ) -> Result<Transaction, BridgeRefusal> {
        let (batch, offer) = action.offer().unwrap();
        let payer = Payer::Operator(OperatorId(operator), offer.clone());
        self.ask(By::Operator(operator), action)?;
        let txid = self.state.attempt_draft(paid, &payer)?.txid();
        let draft = self.sealed(Approval::Attempt { batch, txid }).remove(0);
        Ok(self.signed(draft, operator).finish().unwrap())
    }

    /// Has `operator` front a withdrawal, and returns its buried receipt.
    pub fn earn(&mut self, operator: u16, amount: Amount) -> Coin {
        let id = self.withdraw(amount);
        let funding = self.operator_coin(operator);
        self.mine(1);
        let payout = self.payout(operator, self.batch_of(id), funding).unwrap();
        self.send(&payout);
        self.mine(6);
        Coin { outpoint: OutPoint::new(payout.compute_txid(), 1), value: payout.output[1].value }
    }

    pub fn credit(&self, operator: u16) -> Amount {
        self.state.receipts_of(OperatorId(operator)).map(|(_, receipt)| receipt.credit).sum()
    }

    /// An approved and signed Cash, not yet sent.
    pub fn cash(&mut self, operator: u16, receipts: &[Coin]) -> Result<Transaction, BridgeRefusal> {
        let (receipts, funding) = (receipts.to_vec(), Vec::new());
        let cash = Cash { operator: OperatorId(operator), receipts, funding, fee_rate: RATE };
        self.ask(By::Operator(operator), BridgeAction::Cash(cash.clone()))?;
        Ok(self.signed(cash.draft(self.state.latest_context())?, operator).finish()?)
    }

    /// Cashes all of an operator's receipts, and buries that.
    pub fn cash_all(&mut self, operator: u16) {
        let receipts = Vec::from_iter(self.state.receipts_of(OperatorId(operator)).map(|it| it.0));
        let cash = self.cash(operator, &receipts).unwrap();
        self.send(&cash);
        self.mine(6);
    }

    /// Mines the branches down to an operator's stake output, and returns its graph and signed
    /// Claim.
    pub fn claim(&mut self, operator: u16, lot: LotId) -> (ClaimGraph, Transaction) {
        let (row, id) = (self.state.lots.get(&lot).unwrap().clone(), OperatorId(operator));
        let (tree, index) = self.state.stake_output_of(&row, Claimant::Operator(id)).unwrap();
        for branch in tree.branches(self.state.latest_context(), index).unwrap() {
            let _mined_already =
                self.keelchain.submit(self.signed(branch, operator).finish().unwrap());
        }
        self.mine(1);
        let graph = self.state.claim_graph(&row, id).unwrap();
        let claim = self.signed(graph.claim().clone(), operator).finish().unwrap();
        (graph, claim)
    }

    /// Gets a Claim mined with no Release, by paying the miner on the side.
    pub fn mine_alone(&mut self, claim: &Transaction) {
        self.keelchain
            .prioritise(claim.compute_txid(), bitcoin::SignedAmount::from_sat(5_000))
            .unwrap();
        self.send(claim);
        self.mine(1);
    }

    /// An approved, sealed and signed Release, not yet sent.
    pub fn release(
        &mut self,
        operator: u16,
        lot: LotId,
        receipts: &[Coin],
    ) -> Result<Transaction, BridgeRefusal> {
        let release = Release { receipts: receipts.to_vec(), funding: Vec::new(), fee_rate: RATE };
        self.ask(By::Operator(operator), BridgeAction::Release { lot, release: release.clone() })?;
        let claim =
            self.state.claim_graph(self.state.lots.get(&lot).unwrap(), OperatorId(operator))?;
        let txid = release.draft(self.state.latest_context(), &claim)?.txid();
        let draft = self.sealed(Approval::Release { lot, txid }).remove(0);
        Ok(self.signed(draft, operator).finish().unwrap())
    }

    /// Takes away an operator's Claim on a lot, as if it had had no stake output.
    pub fn leave_out(&mut self, operator: u16, lot: LotId) {
        let id = OperatorId(operator);
        self.state
            .lots
            .update(&lot, |it| Arc::make_mut(it).stake_outputs.remove(&Claimant::Operator(id)));
        self.state.graphs.update(&lot, |it| Arc::make_mut(it).claims.remove(&id));
    }

    /// The terms of a Redeem to the operator's own wallet.
    pub fn redeem_terms(operator: u16, receipts: &[Coin]) -> Redeem {
        let operator = OperatorId(operator);
        Redeem { operator, to: operator, receipts: receipts.to_vec(), fee_rate: RATE }
    }

    /// An approved, sealed and signed Redeem, not yet sent.
    pub fn redeem(
        &mut self,
        operator: u16,
        lot: LotId,
        receipts: &[Coin],
    ) -> Result<Transaction, BridgeRefusal> {
        let redeem = Self::redeem_terms(operator, receipts);
        self.ask(By::Operator(operator), BridgeAction::Redeem { lot, redeem: redeem.clone() })?;
        let txid = self.state.redeem_draft(self.state.lots.get(&lot).unwrap(), &redeem)?.txid();
        let draft = self.sealed(Approval::Redeem { operator: redeem.operator, txid }).remove(0);
        Ok(self.signed(draft, operator).finish().unwrap())
    }

    /// A whole claim, from its branches to the burial of its Take.
    pub fn claim_and_take(&mut self, operator: u16, lot: LotId, receipt: Coin) {
        let (graph, claim) = self.claim(operator, lot);
        let release = self.release(operator, lot, &[receipt]).unwrap();
        self.keelchain.submit_package(vec![claim, release]).unwrap();
        self.mine_with_sequencers(36);
        self.take(lot, &graph);
        self.mine(6);
    }

    /// Mines blocks while sequencers send whatever of Quay's own Keelchain will take.
    pub fn mine_with_sequencers(&mut self, blocks: u16) {
        for _ in 0..blocks {
            for draft in self
                .state
                .own_approvals()
                .into_iter()
                .flat_map(|it| self.sealed(it))
                .collect::<Vec<_>>()
            {
                let _too_early_or_mined = self.keelchain.submit(draft.finish().unwrap());
            }
            self.mine(1);
        }
    }

    /// The same, while the user spends `coin`, if it has one, on a child of the first of those that
    /// has an anchor. The child pays enough to replace a Payout that is parked at `fee_times` normal.
    pub fn mine_with_bumps(&mut self, blocks: u16, mut coin: Option<Coin>, fee_times: u32) {
        let own = tx_graph::output::KeyOutput::wallet(self.terms().refund_key);
        let fee_rate = FeeRate::from_sat_per_vb_u32(400 * fee_times);
        for _ in 0..blocks {
            for draft in self
                .state
                .own_approvals()
                .into_iter()
                .flat_map(|it| self.sealed(it))
                .collect::<Vec<_>>()
            {
                let (parent_fee, parent) = (draft.fee(), draft.finish().unwrap());
                let funding = Vec::from_iter(coin);
                let bump = tx_graph::Bump { parent: &parent, parent_fee, funding, fee_rate };
                if let Ok(child) = bump.draft(&own) {
                    let child = child.sign(&self.cast.user).unwrap().finish().unwrap();
                    self.keelchain.submit_package(vec![parent, child]).unwrap();
                    coin = None;
                }
            }
            self.mine_with_sequencers(1);
        }
    }

    /// Honest signers and coordinators sign and send every plan, migrations included.
    pub fn sign_all(&mut self) {
        while let Some(plan) = { self.state.signing_plans().next() } {
            let coordinator = self.holder(self.state.plans.get(&plan).unwrap().coordinator);
            let sweep = self.sign_plan(plan);
            let _may_be_outbid = self.keelchain.submit(sweep);
            self.ask(coordinator, BridgeAction::SweepSent { plan }).unwrap();
        }
    }

    /// Someone gives Quay at least `count` stake outputs, as operators would, and that is buried.
    pub fn donate(&mut self, count: u32) {
        let mut trees = self.state.donated_trees().into_iter();
        let (_, price) = trees.find(|(tree, _)| tree.count >= count).unwrap();
        self.fund(
            self.state.donation_context().stake_script(Claimant::Quay).unwrap().into(),
            price,
        );
        self.mine(6);
    }

    pub fn signed(&self, draft: Draft, operator: u16) -> Draft {
        draft.sign(&self.cast.operators[usize::from(operator)]).unwrap()
    }

    pub fn sealed(&self, approval: Approval) -> Vec<Draft> {
        self.state
            .approved(approval)
            .unwrap()
            .into_iter()
            .map(|it| self.cast.seal(it).unwrap())
            .collect()
    }
}
