//! What each account should hold. Every event of Quay's is checked before it is booked.

use std::collections::BTreeMap;

use bitcoin::{Amount, OutPoint, Txid};
use params::KeelHeight;
use quay_state::{
    AccountId, Action, Event, Request, State,
    bridge::{BridgeEvent, Lot, LotStatus, Member, Reservation, SweepPlanId, WithdrawalId},
};
use tx_graph::{Claimant, OperatorId};

use super::{
    asked::{Asked, End, Part},
    chain::Reading,
    locks::Locks,
};
use crate::{
    Scenario, Violation,
    founding::{account, user_account},
    quay::Confirmed,
    roles::{Paid, Users, payee},
    stage::SimulationStage,
};

/// The week for which `docs/operating/membership.md` has an exiting operator wait for another's
/// claim to end.
const EXITING_OPERATOR_PATIENCE_BLOCKS: u32 = 1_008;

pub(super) struct Accounts {
    plans: Vec<crate::Withdrawal>,
    balances: BTreeMap<AccountId, Amount>,
    sequencers: Vec<AccountId>,
    bonds: BTreeMap<OperatorId, Amount>,
    rotations: BTreeMap<OperatorId, OperatorId>,
    cashed: BTreeMap<OperatorId, Amount>,
    /// What each operator's fees have repaid to others, for Quay's stake outputs.
    pub(super) charged: BTreeMap<OperatorId, Amount>,
    /// All that went into escrow, less what went back to its user.
    escrowed: Amount,
    locks: Locks,
    /// The confirmed withdrawals, numbered as in the scenario.
    pub(super) withdrawals: BTreeMap<usize, Asked>,
    /// Who has bought each deposit's mint.
    lenders: BTreeMap<OutPoint, AccountId>,
    /// The Sweep of each minted deposit, and what it was minted.
    pub(super) minted: BTreeMap<OutPoint, (Txid, Amount)>,
}

impl Accounts {
    pub(super) fn new(scenario: &Scenario, genesis: &State) -> Self {
        Self {
            plans: scenario.withdrawals.clone(),
            balances: genesis.accounts.iter().map(|(id, it)| (*id, it.balance)).collect(),
            sequencers: genesis.rules().sequencers.clone(),
            bonds: genesis.operators.iter().map(|(id, it)| (*id, it.bond)).collect(),
            rotations: BTreeMap::new(),
            cashed: BTreeMap::new(),
            charged: BTreeMap::new(),
            escrowed: Amount::ZERO,
            locks: Locks::default(),
            withdrawals: BTreeMap::new(),
            lenders: BTreeMap::new(),
            minted: BTreeMap::new(),
        }
    }

    /// Each operator's newest key.
    pub(super) fn operators(&self) -> impl Iterator<Item = OperatorId> {
        self.bonds.keys().copied().filter(|id| !self.rotations.contains_key(id))
    }

    /// That key, and those before it. They share their credit.
    pub(super) fn keys_of(&self, operator: OperatorId) -> Vec<OperatorId> {
        let earlier = |id: &OperatorId| self.rotations.iter().find(|it| it.1 == id).map(|it| *it.0);
        std::iter::successors(Some(operator), earlier).collect()
    }

    pub(super) fn balance_of(&self, account: AccountId) -> Amount {
        self.balances.get(&account).copied().unwrap_or_default()
    }

    pub(super) fn bond_of(&self, operator: OperatorId) -> Amount {
        self.bonds.get(&operator).copied().unwrap_or_default()
    }

    pub(super) fn cashed_by(&self, operator: OperatorId) -> Amount {
        self.cashed.get(&operator).copied().unwrap_or_default()
    }

    /// What the part of this amount paid on top.
    pub(super) fn fee_of(&self, withdrawal: usize, amount: Amount) -> Amount {
        let mut parts =
            self.withdrawals.get(&withdrawal).into_iter().flat_map(|it| it.parts.values());
        parts.find(|part| part.amount == amount).map_or(Amount::ZERO, |part| part.fee)
    }

    /// What Quay would owe if no operator had been repaid and the escape output had paid nobody.
    pub(super) fn owed(&self) -> Amount {
        self.balances.values().chain(self.bonds.values()).copied().sum::<Amount>() + self.escrowed
    }

    pub(super) fn enter(
        &mut self,
        stage: &SimulationStage,
        block: &Confirmed,
        (buried, users): (&Reading, &Users),
    ) -> Result<(), Violation> {
        let mut debits: Vec<_> =
            block.requests.iter().map(|(it, _)| (it.account, it.fee)).collect();
        let kept = |request: &Request| request.fee - burned(request, block.state.rules().fee);
        let fees = block.requests.iter().map(|(request, _)| kept(request)).sum();
        self.credit(self.sequencers[usize::from(block.proposer.0)], fees);
        self.sequencers.clone_from(&block.state.rules().sequencers);
        for (from, to, amount) in self.locks.enter(block)? {
            debits.push((from, amount));
            self.credit(to, amount);
        }
        for event in &block.events {
            let Event::Bridge(event) = event else { continue };
            if let BridgeEvent::Escrowed { account, amount, fee, .. } = *event {
                debits.push((account, amount + fee));
            }
            if let BridgeEvent::Advanced { lender, paid, .. }
            | BridgeEvent::FeeReturned { lender, amount: paid, .. } = *event
            {
                debits.push((lender, paid));
            }
            if let BridgeEvent::Joined { account, .. } = *event {
                debits.push((account, block.state.settings().bond));
            }
            self.enter_seat(&block.state, event)?;
            self.enter_withdrawal(stage, event, buried)?;
            self.enter_event(stage, event, (buried, users))?;
        }
        for (account, debit) in debits {
            *self.balances.entry(account).or_default() -= debit;
        }
        let known = self.balances.keys().chain(block.state.accounts.iter().map(|(id, _)| id));
        for &account in known {
            let (held, due) = (
                block.state.balance(&account),
                self.balances.get(&account).copied().unwrap_or_default(),
            );
            if held != due {
                return Err(Violation::WrongBalance { account, held, due });
            }
        }
        self.check_members(stage, &block.state)
    }

    fn enter_seat(&mut self, state: &State, event: &BridgeEvent) -> Result<(), Violation> {
        let account_of = |id| account(Member::Operator(id).into());
        match *event {
            BridgeEvent::Joined { operator, .. } => {
                _ = self.bonds.insert(operator, state.settings().bond)
            }
            BridgeEvent::Rotated { operator, rotated_to, .. } => {
                let bond = self.bonds.insert(operator, Amount::ZERO).unwrap_or_default();
                let balance = self.balances.insert(account_of(operator), Amount::ZERO);
                self.credit(account_of(rotated_to), balance.unwrap_or_default());
                self.bonds.insert(rotated_to, bond);
                self.rotations.insert(operator, rotated_to);
            }
            BridgeEvent::Retired { operator, .. } => {
                let claimant = Claimant::Operator(operator);
                let is_awaited = |lot: &Lot| {
                    lot.plan().is_none_or(|id| may_be_swept(state, id))
                        && !is_left_to_another(state, lot, operator)
                };
                if state
                    .lots
                    .iter()
                    .any(|(_, lot)| is_awaited(lot) && lot.stake_outputs.contains_key(&claimant))
                {
                    let reason = "was let go while it could still claim a lot";
                    return Err(Violation::Wronged { operator, reason });
                }
                let bond = self.bonds.insert(operator, Amount::ZERO).unwrap_or_default();
                self.credit(account_of(operator), bond);
            }
            _ => {}
        }
        Ok(())
    }

    fn check_members(&self, stage: &SimulationStage, state: &State) -> Result<(), Violation> {
        for (&operator, row) in state.operators.iter().filter(|(id, _)| stage.is_honest(**id)) {
            if row.ejected || row.suspicion.is_some() || row.bond != self.bonds[&operator] {
                return Err(Violation::Wronged {
                    operator,
                    reason: "was held to have claimed falsely",
                });
            }
            if row.barred_until > KeelHeight(0) {
                return Err(Violation::Wronged { operator, reason: "was barred" });
            }
        }
        Ok(())
    }

    fn credit(&mut self, account: AccountId, amount: Amount) {
        *self.balances.entry(account).or_default() += amount;
    }

    fn enter_event(
        &mut self,
        stage: &SimulationStage,
        event: &BridgeEvent,
        (buried, users): (&Reading, &Users),
    ) -> Result<(), Violation> {
        match *event {
            BridgeEvent::Minted { deposit, amount, sweep, .. } => {
                let owner = self.mint(stage, (buried, users), deposit, (sweep, amount));
                let owner = owner.map_err(|reason| Violation::Deposit { deposit, reason })?;
                self.credit(self.lenders.get(&deposit).copied().unwrap_or(owner), amount);
            }
            BridgeEvent::Advanced { deposit, lender, paid, .. } => {
                let owner = self.advance(users, deposit, (lender, paid));
                self.credit(owner.map_err(|reason| Violation::Deposit { deposit, reason })?, paid);
            }
            BridgeEvent::FeeReturned { deposit, lender, amount, .. } => {
                let made = users.deposits.iter().find(|it| it.coin.outpoint == deposit);
                let made = made.filter(|_| self.lenders.get(&deposit) == Some(&lender));
                let reason = "had a fee returned by someone who didn't advance it";
                let made = made.ok_or(Violation::Deposit { deposit, reason })?;
                self.credit(user_account(made.plan.user), amount);
            }
            BridgeEvent::Refunded { deposit, .. } | BridgeEvent::DepositLost { deposit, .. } => {
                check_refund(stage, buried, deposit)?;
            }
            BridgeEvent::CashedIn { operator, amount } => {
                *self.cashed.entry(operator).or_default() += amount;
                let payee = self.rotations.get(&operator).copied().unwrap_or(operator);
                self.credit(account(Member::Operator(payee).into()), amount);
            }
            BridgeEvent::StakesRepaid { payer, operator, amount } => {
                *self.charged.entry(payer).or_default() += amount;
                self.credit(account(Member::Operator(operator).into()), amount);
            }
            BridgeEvent::Forfeited { operator, .. } if stage.is_honest(operator) => {
                return Err(Violation::Wronged { operator, reason: "forfeited a receipt" });
            }
            BridgeEvent::Slashed { operator, reporter, bounty, .. } => {
                self.bonds.insert(operator, Amount::ZERO);
                reporter.inspect(|reporter| self.credit(*reporter, bounty));
            }
            BridgeEvent::Alarm(ref alarm) => return Err(Violation::FalseAlarm(alarm.to_string())),
            _ => {}
        }
        Ok(())
    }

    fn enter_withdrawal(
        &mut self,
        stage: &SimulationStage,
        event: &BridgeEvent,
        buried: &Reading,
    ) -> Result<(), Violation> {
        match *event {
            BridgeEvent::Escrowed { withdrawal, ref script, amount, fee, .. } => {
                let nth = (0..self.plans.len()).find(|nth| payee(*nth) == *script);
                let nth =
                    nth.ok_or(Violation::Withdrawal { withdrawal, reason: "was never asked for" })?;
                let fresh = || Asked { at: stage.keel.tip(), parts: BTreeMap::new() };
                let asked = self.withdrawals.entry(nth).or_insert_with(fresh);
                asked.parts.insert(withdrawal, Part { amount, fee, end: None });
                self.escrowed += amount + fee;
            }
            BridgeEvent::Paid { withdrawal, payout, .. } => {
                let (nth, amount, _) = self.end(withdrawal, End::Paid)?;
                let mut payments = buried.payments.iter();
                let found = payments
                    .find(|it| (it.txid, it.withdrawal, it.amount) == (payout, nth, amount));
                let reason = "was written off with no buried payout";
                found.ok_or(Violation::Withdrawal { withdrawal, reason })?;
            }
            BridgeEvent::Reclaimed { withdrawal, .. } => {
                let (nth, amount, fee) = self.end(withdrawal, End::Reclaimed)?;
                if stage.signed.could_be_paid(withdrawal, &stage.keel) {
                    let reason = "was reclaimed while a sealed payout could still be mined";
                    return Err(Violation::Withdrawal { withdrawal, reason });
                }
                self.give_back(nth, amount + fee);
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns the account that gets the advance.
    fn advance(
        &mut self,
        users: &Users,
        deposit: OutPoint,
        (lender, paid): (AccountId, Amount),
    ) -> Result<AccountId, &'static str> {
        let made = users.deposits.iter().find(|it| it.coin.outpoint == deposit);
        let made =
            made.filter(|it| paid < it.coin.value).ok_or("was advanced more than was paid")?;
        if self.minted.contains_key(&deposit) || self.lenders.insert(deposit, lender).is_some() {
            return Err("was advanced after it had been credited");
        }
        Ok(user_account(made.plan.user))
    }

    /// Returns the account that the deposit was paid for.
    fn mint(
        &mut self,
        stage: &SimulationStage,
        (buried, users): (&Reading, &Users),
        deposit: OutPoint,
        (sweep, amount): (Txid, Amount),
    ) -> Result<AccountId, &'static str> {
        let paid = users.deposits.iter().find(|it| it.coin.outpoint == deposit);
        let is_over_cap =
            |paid: &Paid| amount + paid.terms.fee_cap.fee_max(paid.coin.value) < paid.coin.value;
        if paid.is_some_and(is_over_cap) {
            return Err("was charged more than its cap");
        }
        let paid = paid.map(|it| (user_account(it.plan.user), it.coin.value));
        let migration_fee = buried.migration_fees.get(&deposit);
        let migration_fee =
            migration_fee.map(|(id, value)| (account(Member::Operator(*id).into()), *value));
        let (owner, value) = paid.or(migration_fee).ok_or("was never made")?;
        let spender = stage.keel.chain().spender(&deposit).map(|by| by.transaction.txid);
        let gained = buried.sweeps.get(&sweep).filter(|_| spender == Some(sweep));
        let gained = *gained.ok_or("was minted with no buried Sweep")?;
        if self.minted.insert(deposit, (sweep, amount)).is_some() {
            return Err("was minted twice");
        }
        let minted: Amount = self.minted.values().filter(|it| it.0 == sweep).map(|it| it.1).sum();
        if minted > gained || amount > value {
            return Err("was minted for more than the vault gained");
        }
        Ok(owner)
    }

    /// Returns the part's withdrawal, amount and fee.
    fn end(
        &mut self,
        withdrawal: WithdrawalId,
        end: End,
    ) -> Result<(usize, Amount, Amount), Violation> {
        let mut all = self.withdrawals.iter_mut();
        let found = all.find_map(|(nth, asked)| Some((*nth, asked.parts.get_mut(&withdrawal)?)));
        let open = found.filter(|(_, part)| part.end.is_none());
        let (nth, part) =
            open.ok_or(Violation::Withdrawal { withdrawal, reason: "ended twice" })?;
        part.end = Some(end);
        Ok((nth, part.amount, part.fee))
    }

    fn give_back(&mut self, withdrawal: usize, amount: Amount) {
        self.escrowed -= amount;
        self.credit(user_account(self.plans[withdrawal].user), amount);
    }

    /// The first withdrawal whose parts don't add up to what its user asked for.
    pub(super) fn misread(&self) -> Option<WithdrawalId> {
        let wrong =
            self.withdrawals.iter().find(|(nth, it)| it.amount() != self.plans[**nth].amount);
        wrong.and_then(|(_, asked)| asked.parts.keys().next().copied())
    }
}

fn check_refund(
    stage: &SimulationStage,
    buried: &Reading,
    deposit: OutPoint,
) -> Result<(), Violation> {
    let spender = stage.keel.chain().spender(&deposit).map(|by| by.transaction.txid);
    let is_swept = spender.is_some_and(|it| buried.sweeps.contains_key(&it));
    if is_swept || !stage.keel.is_spent_for_good(&deposit) {
        let reason = "was written off with no buried Refund";
        return Err(Violation::Deposit { deposit, reason });
    }
    Ok(())
}

/// A Sweep that Quay gave up on may have been withheld, so it counts until its deposits time out.
fn may_be_swept(state: &State, id: SweepPlanId) -> bool {
    state.open_plans.contains(&id)
        || state.plans.get(&id).is_none_or(|plan| {
            let mut spenders =
                plan.sweep.deposits.iter().map(|it| state.spender(&it.coin.outpoint));
            state.tip() <= plan.ordered + state.params().refund_blocks
                || spenders.any(|by| by.is_some_and(|by| by.txid == plan.txid))
        })
}

/// Whether another key is claiming the lot, and the exiting operator has waited as long as it must.
fn is_left_to_another(state: &State, lot: &Lot, exiting_operator: OperatorId) -> bool {
    let left_at =
        state.operators.get(&state.rotated_to(exiting_operator)).and_then(|it| it.left_at);
    left_at.is_some_and(|at| state.tip().since(at) > EXITING_OPERATOR_PATIENCE_BLOCKS)
        && matches!(lot.status, LotStatus::Reserved(Reservation { operator, .. })
            | LotStatus::Released { operator, .. } if operator != exiting_operator)
}

/// The part of a request's fee that nobody gets: half of the least fee for each row that it can add.
fn burned(request: &Request, least_fee: Amount) -> Amount {
    let rows = match request.action.plain() {
        Action::PayMany { payments } => 1 + payments.len() as u64,
        Action::Lock(_) => 3,
        _ => 1,
    };
    request.fee.min(least_fee / 2 * rows)
}
