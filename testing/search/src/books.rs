//! What must hold after every move, and at the end. The world itself checks the ledger's
//! invariants after every Quay block.

use bitcoin::{Amount, OutPoint, Txid};
use operator::Breach;
use params::KeelHeight;
use quay_state::{
    Event,
    bridge::{Alarm, BridgeAction, BridgeEvent, LotId, LotStatus, WithdrawalId, WithdrawalStatus},
};
use testkit::world::{By, RATE};
use tx_graph::{Cash, ClaimTag, Claimant, Coin, OperatorId};

use crate::{
    game::Game,
    harvest::{DESTROYED, HONEST_CHALLENGED},
    rules::{HONEST, Miners},
};

/// An escape output's change is rounded up to dust.
const ROUNDING: Amount = Amount::from_sat(1_000);

/// How a game was lost.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it and its fields")]
pub enum Fault {
    #[error("Quay owes more than the vault holds")]
    Insolvent,
    #[error("somebody lost {0}, which is in the vault and owed to nobody")]
    Lost(Amount),
    #[error(
        "the vault was robbed on a fork: it holds {vault}, and the two sides can still take {owed}"
    )]
    ForkRobbed { owed: Amount, vault: Amount },
    #[error("an alarm was raised inside the trust assumptions: {0}")]
    Alarm(Alarm),
    #[error("the credit in {0} was forfeited, though its owner didn't destroy it")]
    Forfeited(OutPoint),
    #[error("honest operator {0} stopped: {1}")]
    Stopped(u16, Breach),
    #[error("honest operator {0} {1}")]
    Wronged(u16, &'static str),
    #[error("an honest stake was burnt by {0}, though some miners are honest")]
    StakeBurnt(Txid),
    #[error("operator {operator} fronted {fronted} and earned {earned}, but was repaid {repaid}")]
    Misrepaid { operator: u16, fronted: Amount, earned: Amount, repaid: Amount },
    #[error("lot {0} is closed to every honest operator")]
    Closed(LotId),
    #[error("lot {0} has no Escape")]
    NoEscape(LotId),
    #[error("long after the last move, {0}")]
    Unfinished(String),
    #[error("a panic: {0}")]
    Panic(String),
}

impl Game {
    pub(crate) fn check(&mut self) -> Result<(), Fault> {
        for event in self.crew.world.events.replace(Vec::new()).unwrap() {
            if let Event::Bridge(event) = event {
                self.enter(event)?;
            }
        }
        if !self.world().state.mined_parts.is_empty() {
            self.coverage.reach("Quay: a batch is partly paid");
        }
        if adversary::is_outgrown_payout_mined(&self.world().state) {
            self.coverage.reach("Quay: an outgrown Payout is mined");
        }
        // A fork's sides are held against the vault together, when they have both caught up.
        if self.other_side.is_some() {
            return Ok(());
        }
        if let Some((_, alarm)) = self.world().state.alarms.iter().next() {
            return Err(Fault::Alarm(alarm.clone()));
        }
        let margin = self.world().margin().ok_or(Fault::Insolvent)?;
        if margin > self.books.abandoned + ROUNDING {
            return Err(Fault::Lost(margin - self.books.abandoned));
        }
        self.check_honest_operators()
    }

    fn enter(&mut self, event: BridgeEvent) -> Result<(), Fault> {
        let books = &mut self.books;
        let path = match event {
            BridgeEvent::Credited { operator, amount, .. } => {
                *books.earned.entry(operator).or_default() += amount;
                return Ok(());
            }
            BridgeEvent::CashedIn { operator, amount } => {
                *books.repaid.entry(operator).or_default() += amount;
                "Quay: credit became a balance"
            }
            BridgeEvent::Taken { operator, value, .. } => {
                *books.repaid.entry(operator).or_default() += value;
                "Quay: a lot was taken"
            }
            BridgeEvent::Forfeited { receipt, amount, .. } => {
                books.abandoned += amount;
                let spender = self.world().keelchain.chain().spender(&receipt);
                let kind = spender.and_then(|it| self.hoard.kind_of(&it.transaction.txid));
                if kind != Some(DESTROYED) && self.other_side.is_none() {
                    return Err(Fault::Forfeited(receipt));
                }
                "Quay: credit was forfeited"
            }
            BridgeEvent::Slashed { bond, bounty, .. } => {
                books.abandoned += bond - bounty;
                "Quay: an operator was ejected"
            }
            BridgeEvent::Minted { .. } => "Quay: a deposit was minted",
            BridgeEvent::Migrated { .. } => "Quay: a lot was migrated",
            BridgeEvent::Reclaimed { .. } => "Quay: a withdrawal was reclaimed",
            BridgeEvent::Retired { .. } => "Quay: an exiting operator had its bond back",
            BridgeEvent::Alarm(Alarm::LotStolen { .. }) => "Quay: a lot went to the other side",
            _ => return Ok(()),
        };
        self.note(path, event);
        Ok(())
    }

    fn check_honest_operators(&self) -> Result<(), Fault> {
        for (&id, operator) in &self.crew.operators {
            if let Some(breach) = operator.breach() {
                return Err(Fault::Stopped(id, breach.clone()));
            }
            let mut vetoed = operator.vetoer.shares().into_iter();
            let wrongs = [
                (self.world().seat(id).ejected, "was ejected"),
                (self.world().seat(id).barred_until > KeelHeight(0), "was barred"),
                (
                    vetoed.any(|it| self.books.honest_claims.contains(&it.claim)),
                    "vetoed an honest claim",
                ),
            ];
            if let Some((_, wrong)) = wrongs.into_iter().find(|(is_so, _)| *is_so) {
                return Err(Fault::Wronged(id, wrong));
            }
        }
        let chain = self.world().keelchain.chain();
        let challenges = self.hoard.kept.iter().filter(|it| it.kind == HONEST_CHALLENGED);
        match challenges.map(|it| it.txid).find(|txid| chain.transaction(txid).is_some()) {
            Some(txid) if self.rules.miners == Miners::Shared => Err(Fault::StakeBurnt(txid)),
            _ => Ok(()),
        }
    }

    /// What honest parties still wait for. The `last` withdrawal is not reclaimed, so it must be paid.
    pub(crate) fn unfinished(&self, last: Option<WithdrawalId>) -> Option<String> {
        let state = &self.world().state;
        let is_honest = |operator: &OperatorId| HONEST.contains(&operator.0);
        let withdrawal = state.withdrawals.iter().find(|(id, it)| match it.status {
            WithdrawalStatus::Paid(_) => false,
            WithdrawalStatus::Reclaimed(_) => Some(**id) == last,
            _ => true,
        });
        let claim = state.lots.iter().find(|(_, lot)| match &lot.status {
            LotStatus::Reserved(held) => is_honest(&held.operator),
            LotStatus::Released { operator, .. } => is_honest(operator),
            _ => false,
        });
        let chain = self.world().keelchain.chain();
        let mut take_connectors =
            self.books.honest_claims.iter().map(|claim| ClaimTag::take_connector_of(*claim));
        let is_stake_due = self.rules.miners == Miners::Shared;
        let stake = take_connectors
            .find(|take_connector| is_stake_due && chain.coin(take_connector).is_some());
        let receipt = state.receipts.iter().find(|(key, it)| is_honest(&key.0) && !it.is_free());
        let unmigrated = state.lots.iter().find(|(_, lot)| {
            self.rules.veto_operators == 0
                && matches!(lot.status, LotStatus::Free | LotStatus::Migrating(_))
                && (lot.answered.contains(&Claimant::Quay)
                    || !state.sitting_operators().all(|id| state.has_redeem_path(lot, id)))
        });
        (withdrawal.map(|(id, it)| format!("withdrawal {id} is {:?}", it.status)))
            .or_else(|| claim.map(|(id, _)| format!("an honest claim on lot {id} is still open")))
            .or_else(|| {
                stake.map(|take_connector| format!("an honest stake is left in {take_connector}"))
            })
            .or_else(|| receipt.map(|(key, it)| format!("an honest receipt {key:?} is {it:?}")))
            .or_else(|| unmigrated.map(|(id, _)| format!("lot {id} lacks a newcomer or an Escape")))
    }

    /// With the veto off, the honest operator that never leaves could be repaid from any free lot,
    /// and every lot has an Escape.
    pub(crate) fn check_lots_are_open(&self) -> Result<(), Fault> {
        let state = &self.world().state;
        let mut lots = state.lots.iter().filter(|_| self.rules.veto_operators == 0);
        if let Some((id, _)) = lots.find(|(_, lot)| state.escape_graph(lot).is_err()) {
            return Err(Fault::NoEscape(*id));
        }
        let mut free = state.lots.iter().filter(|(_, lot)| lot.status == LotStatus::Free);
        match free.find(|(_, lot)| !state.is_open_to(lot, OperatorId(HONEST[0]))) {
            Some((id, _)) if self.rules.veto_operators == 0 => Err(Fault::Closed(*id)),
            _ => Ok(()),
        }
    }

    /// Stops the honest operators, and cashes the credit that they had no lot for.
    pub(crate) fn cash_honest_credit(&mut self) -> Result<(), Fault> {
        self.crew.keep_only(|_| false);
        for id in HONEST {
            let (world, operator) = (&mut self.crew.world, OperatorId(id));
            let receipts = Vec::from_iter(world.state.receipts_of(operator).map(|(coin, _)| coin));
            if receipts.is_empty() {
                continue;
            }
            let funding: Vec<Coin> = vec![world.operator_coin(id)];
            let cash = Cash { operator, receipts, funding, fee_rate: RATE };
            let draft = cash.draft(world.state.latest_context()).unwrap();
            let approval = world.ask(By::Operator(id), BridgeAction::Cash(cash));
            approval.map_err(|_| Fault::Wronged(id, "can't cash its credit"))?;
            world.send(&world.signed(draft, id).finish().unwrap());
        }
        self.crew.world.mine(6);
        self.check()
    }

    /// Each honest operator has had back all that it earned, and that covers what Keelchain shows
    /// that it paid the user. No cheat has had more than it earned.
    pub(crate) fn check_repayment(&self) -> Result<(), Fault> {
        let (world, user) = (self.world(), self.world().user_script());
        for (&id, _) in world.state.operators.iter() {
            let wallet = world.state.latest_context().wallet(id).unwrap().script_pubkey();
            let paid = world.keelchain.chain().coins_of(&user).filter(|(_, _, payout)| {
                payout.transaction.prevouts.iter().any(|funding| funding.script_pubkey == *wallet)
            });
            let fronted = paid.map(|(_, output, _)| output.value).sum();
            let [earned, repaid] = [&self.books.earned, &self.books.repaid]
                .map(|sums| sums.get(&id).copied().unwrap_or_default());
            if repaid > earned || (HONEST.contains(&id.0) && repaid < earned.max(fronted)) {
                return Err(Fault::Misrepaid { operator: id.0, fronted, earned, repaid });
            }
        }
        Ok(())
    }
}
