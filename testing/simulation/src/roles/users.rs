//! Users, who deposit, withdraw and take the timeout paths. They always reach both ledgers.

use bitcoin::{
    Amount, OutPoint, ScriptBuf, Transaction, TxOut, WPubkeyHash, XOnlyPublicKey, hashes::Hash,
};
use quay_state::{
    AccountId, State,
    bridge::{AddressId, BridgeAction, WithdrawalStatus},
};
use tx_graph::{
    Coin, DepositTerms, Draft, FeeCap, Payment, Refund, RosterId,
    output::{DepositOutput, KeyOutput},
};

use crate::{
    Deposit, Scenario, TICKS_PER_BLOCK, Withdrawal, founding::user_account, stage::SimulationStage,
};

pub(crate) struct Users {
    withdrawals: Vec<Withdrawal>,
    /// The deposits still to be made, each with the coin that will pay it.
    planned: Vec<(Deposit, Coin)>,
    pub(crate) deposits: Vec<Paid>,
    /// Whether they ask for advances.
    fast: bool,
}

/// A deposit whose payment is signed.
#[derive(Clone)]
pub(crate) struct Paid {
    pub(crate) plan: Deposit,
    pub(crate) coin: Coin,
    pub(crate) purse: Coin,
    pub(crate) roster: RosterId,
    pub(crate) terms: DepositTerms,
    payment: Transaction,
}

/// Each withdrawal pays a script of its own, so Keelchain alone shows what it was paid.
pub(crate) fn payee(withdrawal: usize) -> ScriptBuf {
    ScriptBuf::new_p2wpkh(&WPubkeyHash::hash(&withdrawal.to_be_bytes()))
}

impl Users {
    /// Where each deposit that was made is, or would be.
    pub(crate) fn outpoints(&self) -> std::collections::BTreeSet<bitcoin::OutPoint> {
        self.deposits.iter().map(|it| it.coin.outpoint).collect()
    }

    pub(crate) fn new(scenario: &Scenario, purses: Vec<Coin>) -> Self {
        let planned = scenario.deposits.iter().copied().zip(purses).collect();
        Self {
            withdrawals: scenario.withdrawals.clone(),
            planned,
            deposits: Vec::new(),
            fast: !scenario.lenders.is_empty(),
        }
    }

    pub(crate) fn step(&mut self, stage: &mut SimulationStage) {
        let (tick, state) = (stage.tick, stage.quay.state());
        for (plan, purse) in self.planned.extract_if(.., |(it, _)| it.pay_tick == tick) {
            self.deposits.push(Paid::new(stage, &state, (plan, self.fast), purse));
        }
        for (nth, plan) in self.withdrawals.iter().enumerate().filter(|(_, it)| it.tick == tick) {
            let (script, amount, fee_max) = (payee(nth), plan.amount, Amount::ONE_BTC);
            let backlog = state.waiting();
            let has_room = backlog.check_room(state.settings(), &script, amount).is_ok();
            let has_coins = state.liquid().covers(state.settings(), amount);
            if !has_coins {
                stage.coverage.reach("user: finds operators short of coins");
            }
            let action = match has_coins && (has_room || backlog.are_operators_paying()) {
                true => BridgeAction::Withdraw { script, amount, fee_max },
                false => BridgeAction::WithdrawWithoutDeadline { script, amount, fee_max },
            };
            stage.quay.post(tick, user_account(plan.user), action);
        }
        if tick % TICKS_PER_BLOCK == 1 {
            if !state.unsweeps.is_empty() {
                self.find_returned(stage);
            }
            self.deposits.iter().for_each(|deposit| deposit.tend(stage, &state));
            self.reclaim(stage, &state);
        }
    }

    /// What an Unsweep pays to a user's address is a deposit like any other.
    fn find_returned(&mut self, stage: &SimulationStage) {
        let chain = stage.keel.chain();
        for nth in 0..self.deposits.len() {
            let old = self.deposits[nth].clone();
            let script = &old.payment.output[old.coin.outpoint.vout as usize].script_pubkey;
            for (outpoint, output, mined) in chain.coins_of(script) {
                if self.deposits.iter().all(|it| it.coin.outpoint != outpoint) {
                    let coin = Coin { outpoint, value: output.value };
                    let payment = mined.transaction.body.clone();
                    let purse = Coin { outpoint: payment.input[0].previous_output, ..coin };
                    self.deposits.push(Paid { coin, purse, payment, ..old });
                }
            }
        }
    }

    fn reclaim(&self, stage: &mut SimulationStage, state: &State) {
        use WithdrawalStatus::{Batched, Queued};
        let overdue = state.withdrawals.iter().filter(|(_, row)| {
            matches!(row.status, Queued | Batched(_))
                && row.reclaim.is_none()
                && row.requested + state.params().reclaim_blocks <= state.tip()
        });
        for (&withdrawal, row) in overdue {
            let plan =
                self.withdrawals.iter().enumerate().find(|(nth, _)| payee(*nth) == row.script);
            if let Some(form) = plan.and_then(|(_, plan)| plan.reclaim) {
                stage.quay.post(
                    stage.tick,
                    row.account,
                    BridgeAction::Reclaim { withdrawal, form },
                );
            }
        }
    }

    /// A payment that takes back the coin behind a deposit that is mined above `fork`.
    pub(crate) fn double_spend(&self, stage: &SimulationStage, fork: u32) -> Option<Transaction> {
        let mined = |it: &Paid| stage.keel.chain().transaction(&it.coin.outpoint.txid);
        let deposit =
            self.deposits.iter().find(|it| mined(it).is_some_and(|it| it.height > fork))?;
        Some(pay(stage, deposit.purse, Vec::new()))
    }
}

impl Paid {
    fn new(
        stage: &SimulationStage,
        state: &State,
        (plan, fast): (Deposit, bool),
        purse: Coin,
    ) -> Self {
        // With the standard cap, the least deposits would never be in a Sweep when fees are high.
        let is_least = plan.value == state.settings().deposit_min;
        let fee_cap = if is_least { FeeCap::High } else { FeeCap::Standard };
        let (account, refund_key) = (user_account(plan.user).0, key(stage));
        let terms = DepositTerms { account, refund_key, fast, fee_cap };
        let roster = state.roster_id();
        // With too few operators left for a new roster, a user can still pay an old address.
        let roster = if state.context(roster).is_ok() { roster } else { RosterId::default() };
        let context = state.context(roster).expect("founding checks the first roster");
        let payment =
            pay(stage, purse, vec![DepositOutput::new(context, &terms).holding(plan.value)]);
        let coin = Coin { outpoint: OutPoint::new(payment.compute_txid(), 0), value: plan.value };
        Self { plan, coin, purse, roster, terms, payment }
    }

    fn tend(&self, stage: &mut SimulationStage, state: &State) {
        let Self { roster, terms, .. } = *self;
        if stage.tick >= self.plan.open_tick
            && !state.addresses.contains(&AddressId::of(roster, &terms))
        {
            let action = BridgeAction::open(roster, terms);
            stage.quay.post(stage.tick, AccountId(terms.account), action);
        }
        let chain = stage.keel.chain();
        let depth = chain.coin(&self.coin.outpoint).map(|(_, mined)| stage.keel.depth(mined));
        if chain.spender(&self.purse.outpoint).is_none() {
            stage.keel.submit(self.payment.clone());
        } else if depth.is_some_and(|depth| depth >= state.params().refund_blocks.into()) {
            let destination = KeyOutput::wallet(terms.refund_key).script_pubkey().into();
            let refund =
                Refund { deposit: self.coin, terms, destination, fee_rate: stage.keel.fee_rate(1) };
            if let Ok(draft) = state.context(roster).and_then(|context| refund.draft(context)) {
                stage.keel.submit(signed(stage, draft));
            }
        }
    }
}

fn key(stage: &SimulationStage) -> XOnlyPublicKey {
    stage.cast.user.x_only_public_key().0
}

fn pay(stage: &SimulationStage, purse: Coin, outputs: Vec<TxOut>) -> Transaction {
    let payment = Payment { funding: vec![purse], outputs, fee_rate: stage.keel.fee_rate(2) };
    signed(
        stage,
        payment.draft(&KeyOutput::wallet(key(stage))).expect("a purse has a coin to spare"),
    )
}

fn signed(stage: &SimulationStage, draft: Draft) -> Transaction {
    draft.sign(&stage.cast.user).and_then(Draft::finish).expect("it needs only the user's key")
}
