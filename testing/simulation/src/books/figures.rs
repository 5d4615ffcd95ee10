//! What operators' and lenders' statements should say, from all of Keelchain's transactions and all
//! of Quay's events. It shares no code with those statements, and reads none of Quay's tallies.

use std::collections::{BTreeMap, BTreeSet};

use ::books::{Item, units};
use bitcoin::{Amount, OutPoint, TxOut, transaction::Version};
use keelchain::Verified;
use quay_state::{
    AccountId, Event,
    bridge::{BridgeEvent, Member},
};
use tx_graph::{ClaimTag, Claimant, OperatorId};

use super::{
    Books,
    chain::{End, Move},
};
use crate::{founding::account, roles::Users, stage::SimulationStage};

/// Units by item. A cost is negative.
#[derive(Default)]
pub(super) struct Figures(BTreeMap<Item, i64>);

impl Figures {
    pub(super) fn get(&self, item: Item) -> i64 {
        self.0.get(&item).copied().unwrap_or(0)
    }

    fn add(&mut self, item: Item, units: i64) {
        *self.0.entry(item).or_default() += units;
    }
}

impl Books {
    /// The figures of all the keys of one seat together, since they pass coins and credit on.
    pub(super) fn of_seat(
        &self,
        (stage, users): (&SimulationStage, &Users),
        keys: &[OperatorId],
    ) -> Figures {
        let mut figures = Figures::default();
        let (mut reading, deposits) = (self.founding.clone(), users.outpoints());
        let blocks = (0..=stage.keel.tip().0).filter_map(|height| stage.keel.chain().at(height));
        for it in blocks.flat_map(|block| block.transactions.iter().skip(1)) {
            let (paid, taken) = (reading.payments.len(), reading.taken_by(keys));
            let kind = reading.enter(stage, &deposits, it);
            let repaid = units(reading.taken_by(keys) - taken);
            let payments = reading.payments[paid..].iter();
            let own = payments.filter(|it| it.operator.is_some_and(|id| keys.contains(&id)));
            let mut fronted = 0;
            for it in own {
                fronted += units(it.amount);
                figures.add(Item::Earned, units(self.accounts.fee_of(it.withdrawal, it.amount)));
            }
            figures.add(Item::Fronted, fronted);
            figures.add(Item::Repaid, repaid);
            Seat { stage, keys }.post(&mut figures, (it, kind), fronted - repaid);
        }
        for (fee, (payer, _)) in &reading.migration_fees {
            let minted = self.accounts.minted.get(fee).filter(|_| keys.contains(payer));
            figures.add(Item::Upkeep, minted.map_or(0, |(_, amount)| units(*amount)));
        }
        self.post_quays_side(stage, keys, &mut figures);
        let credited = [Item::Fronted, Item::Earned, Item::CreditLost].map(|it| figures.get(it));
        let repaid = figures.get(Item::Repaid) + figures.get(Item::Cashed);
        figures.add(Item::Owed, credited.iter().sum::<i64>() - repaid);
        figures
    }

    fn post_quays_side(&self, stage: &SimulationStage, keys: &[OperatorId], figures: &mut Figures) {
        let genesis = &stage.quay.log[0].state;
        let accounts = Vec::from_iter(keys.iter().map(|id| account(Member::Operator(*id).into())));
        for (id, own) in keys.iter().zip(&accounts) {
            let bond = genesis.operators.get(id).map_or(Amount::ZERO, |it| it.bond);
            figures.add(Item::MovedOnQuay, units(bond + genesis.balance(own)));
            figures.add(Item::Bond, units(self.accounts.bond_of(*id)));
            figures.add(Item::Balance, units(self.accounts.balance_of(*own)));
            figures.add(Item::Cashed, units(self.accounts.cashed_by(*id)));
            figures.add(Item::RequestFees, -request_fees(stage, *own));
        }
        for event in events(stage) {
            match *event {
                BridgeEvent::Slashed { operator, bond, reporter, bounty } => {
                    let is_reporter = reporter.is_some_and(|it| accounts.contains(&it));
                    figures.add(Item::Bounties, i64::from(is_reporter) * units(bounty));
                    figures.add(Item::BondLost, -i64::from(keys.contains(&operator)) * units(bond));
                }
                BridgeEvent::StakesRepaid { payer, operator, amount } => {
                    let [charged, repaid] =
                        [payer, operator].map(|id| i64::from(keys.contains(&id)) * units(amount));
                    figures.add(Item::StakeShares, repaid - charged);
                    figures.add(Item::Owed, -charged);
                }
                BridgeEvent::Forfeited { operator, amount, .. } if keys.contains(&operator) => {
                    figures.add(Item::CreditLost, -units(amount));
                }
                _ => {}
            }
        }
    }

    pub(super) fn of_lender(&self, stage: &SimulationStage, own: AccountId) -> Figures {
        let (mut figures, mut unminted) = (Figures::default(), BTreeMap::new());
        let mut refunded = BTreeSet::new();
        figures.add(Item::MovedOnQuay, units(stage.quay.log[0].state.balance(&own)));
        figures.add(Item::Balance, units(self.accounts.balance_of(own)));
        figures.add(Item::OfferFees, -request_fees(stage, own));
        for event in events(stage) {
            match *event {
                BridgeEvent::Advanced { deposit, lender, paid, .. }
                | BridgeEvent::FeeReturned { deposit, lender, amount: paid, .. }
                    if lender == own =>
                {
                    figures.add(Item::Advanced, units(paid));
                    *unminted.entry(deposit).or_default() += units(paid);
                }
                BridgeEvent::Refunded { deposit, .. } => _ = refunded.insert(deposit),
                _ => {}
            }
        }
        for (deposit, paid) in unminted {
            let paid: i64 = paid;
            if let Some((_, minted)) = self.accounts.minted.get(&deposit) {
                figures.add(Item::Minted, units(*minted));
                figures.add(Item::Earned, units(*minted) - paid);
            } else if refunded.contains(&deposit) || !stage.quay.state().deposits.contains(&deposit)
            {
                figures.add(Item::WrittenOff, -paid);
            } else if stage.keel.depth_of(deposit.txid) == 0 {
                figures.add(Item::Missing, -paid);
            } else {
                figures.add(Item::Lent, paid);
            }
        }
        figures
    }
}

/// Tells a seat's coins on Keelchain from others.
struct Seat<'a> {
    stage: &'a SimulationStage,
    keys: &'a [OperatorId],
}

impl Seat<'_> {
    /// Posts what a transaction did to the seat's coins, and what that cost it, if it is owed `owed`
    /// more afterwards.
    fn post(&self, figures: &mut Figures, (it, kind): (&Verified, Option<Move>), owed: i64) {
        let held = |(at, output): (OutPoint, &TxOut)| {
            Some((self.holding(at, output)?, units(output.value)))
        };
        let spent = Vec::from_iter(it.spent().zip(&it.prevouts).filter_map(held));
        let changes = spent.iter().map(|(item, value)| (*item, -value));
        let mut gain = owed;
        for (item, change) in changes.chain(it.created().filter_map(held)) {
            figures.add(item, change);
            gain += change;
        }
        // What is not the miner's, in a Payout or a payment, goes to batons, stakes or migrations.
        let (item, fee) = match kind {
            Some(Move::Refund) => (Item::Upkeep, 0),
            Some(Move::PromptTake) if owed != 0 => (Item::ClaimFees, gain),
            _ if spent.is_empty() => (Item::PaidIn, gain),
            Some(Move::Payout(_) | Move::Refill) => (Item::PayoutFees, -units(it.fee)),
            Some(Move::TakeConnector { end: End::Challenged | End::Vetoed, .. }) => {
                (Item::StakesLost, gain)
            }
            _ if spent.iter().any(|(item, _)| *item != Item::Wallet) => (Item::ClaimFees, gain),
            // Only a Branch has an anchor that pays its operator's wallet.
            Some(Move::Bump) if spent.len() == it.prevouts.len() => (Item::ClaimFees, gain),
            Some(Move::Bump) => (Item::BumpFees, gain),
            // A Release's child has its parent's version, and pays only its change.
            _ if it.body.version == Version(3)
                && gain == -units(it.fee)
                && it.body.output.len() == 1 =>
            {
                (Item::ClaimFees, gain)
            }
            _ => (Item::WalletFees, -units(it.fee)),
        };
        figures.add(item, fee);
        figures.add(Item::Upkeep, gain - fee);
    }

    fn holding(&self, at: OutPoint, output: &TxOut) -> Option<Item> {
        let (context, script) = (&self.stage.cast.context, &*output.script_pubkey);
        let maker = self.stage.keel.chain().transaction(&at.txid).filter(|_| at.vout == 0);
        let claimant = maker.and_then(|it| ClaimTag::read(&it.transaction.body));
        self.keys.iter().find_map(|&id| {
            let own = Claimant::Operator(id);
            let is = [
                (Item::Wallet, context.wallet(id).is_ok_and(|it| it.script_pubkey() == script)),
                (Item::Receipts, context.receipt(id).is_ok_and(|it| it.script_pubkey() == script)),
                (Item::StakeOutputs, context.stake_script(own) == Ok(script)),
                (Item::Staked, claimant.is_some_and(|tag| tag.claimant == own)),
            ];
            is.into_iter().find_map(|(item, is_it)| is_it.then_some(item))
        })
    }
}

fn events(stage: &SimulationStage) -> impl Iterator<Item = &BridgeEvent> {
    let all = stage.quay.log.iter().flat_map(|block| &block.events);
    all.filter_map(|event| if let Event::Bridge(event) = event { Some(event) } else { None })
}

fn request_fees(stage: &SimulationStage, own: AccountId) -> i64 {
    let all = stage.quay.log.iter().flat_map(|block| &block.requests);
    all.filter(|(it, _)| it.account == own).map(|(it, _)| units(it.fee)).sum()
}
