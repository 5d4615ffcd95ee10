//! Working out a block's entries, mostly from how the state differs after it. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bitcoin::opcodes::all::OP_PUSHNUM_1;
use bitcoin::script::Builder;
use bitcoin::{OutPoint, Txid};
use quay_state::bridge::{
    AddressId, Archive, BridgeAction, BridgeEvent, DepositStatus, Facts, Lot, LotId, LotStatus,
    Subject, UnburiedSpend, WithdrawalId, WithdrawalStatus,
};
use quay_state::{Action, Event, Outcome, RequestId, State, codec};
use tx_graph::OperatorId;

use super::records::*;
use super::{CertifiedOutcomes, Entry, Position, RunHeaders};

/// A block that has been executed.
#[allow(missing_docs, reason = "each field is as its name says")]
pub struct Executed<'a> {
    pub before: &'a State,
    pub after: &'a State,
    pub block: &'a quay_state::Block,
    pub outcomes: &'a [(RequestId, Outcome)],
    pub events: &'a [Event],
    /// The runs that are being confirmed, one of which has the block.
    pub runs: &'a [RunHeaders],
}

/// What some consecutive blocks add to an index.
pub struct Batch {
    pub(super) heights: RangeInclusive<u64>,
    pub(super) entries: Vec<Entry>,
    pub(super) headers: Vec<quay_state::Header>,
    pub(super) proofs: Vec<(u64, CertifiedOutcomes)>,
    pub(super) before: State,
    pub(super) leaves: Vec<quay_state::Entry>,
    pub(super) after: Archive,
    pub(super) body: Option<Vec<u8>>,
}

/// A thing as it stood before a block, if it did, and as it stands after.
pub(super) type Change = (Option<Record>, Record);

impl Batch {
    /// Adds a block to `batch`, or starts one with it.
    pub fn add(batch: &mut Option<Self>, executed: &Executed<'_>) {
        let Executed { before, after, block, .. } = *executed;
        let height = block.header.height.0;
        let batch = batch.get_or_insert_with(|| Self {
            heights: height..=height,
            entries: Vec::new(),
            headers: Vec::new(),
            proofs: Vec::new(),
            before: before.clone(),
            leaves: Vec::new(),
            after: Archive::default(),
            body: None,
        });
        batch.heights = *batch.heights.start()..=height;
        batch.headers.push(block.header.clone());
        let entries = executed.entries();
        if entries.iter().any(|it| it.record.kind() == Kind::Transfer) {
            let proof = CertifiedOutcomes::among(executed.runs, height, executed.outcomes.to_vec());
            batch.proofs.extend(proof.map(|it| (height, it)));
        }
        batch.entries.extend(entries);
        batch.leaves.extend(after.finished_since(before.archive().leaves).unwrap_or_default());
        batch.after.clone_from(after.archive());
    }

    /// Has the index keep the blocks themselves too, encoded with their certificates.
    pub fn keeping(self, body: Option<Vec<u8>>) -> Self {
        Self { body, ..self }
    }
}

impl Executed<'_> {
    /// The block's entries, starting with one for the block itself. A block that changed nothing of
    /// note has none.
    fn entries(&self) -> Vec<Entry> {
        let mut changes = Vec::new();
        if self.after.has_bridge() {
            let facts = self.block.body.facts.as_ref().and_then(|it| codec::decode(it).ok());
            changes.extend(self.keelchain_blocks());
            changes.extend(self.deposits());
            changes.extend(self.false_claims(facts.as_ref()));
            changes.extend(self.approved_claims(facts.as_ref()));
            changes.extend(self.withdrawals());
        }
        changes.extend(self.requests().map(|record| (None, record)));
        changes.extend(self.locks());
        changes.extend(self.legs().map(|record| (None, record)));
        let header = &self.block.header;
        let entry = |(number, (before, record)): (u32, Change)| {
            let position = Position::new(header.height.0, number);
            Entry::new(position, header.time_ms, before.as_ref(), record)
        };
        let mut entries = Vec::from_iter((1..).zip(changes).map(entry));
        let adjusted =
            self.adjustments(&entries).into_iter().map(|it| (None, Record::Adjustment(it)));
        entries.extend((entries.len() as u32 + 1..).zip(adjusted).map(entry));
        if !entries.is_empty() {
            entries.insert(0, entry((0, (None, self.summary()))));
        }
        entries
    }

    fn summary(&self) -> Record {
        let requests = &self.block.body.requests;
        Record::Block(Block {
            digest: self.block.digest(),
            proposer: self.block.header.proposer.0.into(),
            requests: requests.len() as u32,
            fees: requests.iter().fold(0, |sum, it| it.fee.to_sat().saturating_add(sum)),
            keelchain_height: self.after.keelchain.get(&()).map_or(0, |it| it.tip.height.0),
        })
    }

    fn keelchain_blocks(&self) -> impl Iterator<Item = Change> {
        use KeelchainBlockStep::*;
        let (old, new) = (self.before.keelchain(), self.after.keelchain());
        let both = [(old.buried, new.buried, Buried), (old.tip, new.tip, Seen)];
        both.into_iter().filter(|(old, new, _)| old != new).map(|(_, id, state)| {
            let block = KeelchainBlock { keelchain_height: id.height.0, hash: id.hash, state };
            (None, Record::KeelchainBlock(block))
        })
    }

    fn deposits(&self) -> impl Iterator<Item = Change> {
        let Self { before, after, .. } = *self;
        let watches = after.watches.changes_since(&before.watches);
        let spent =
            watches.filter(|(_, _, new)| new.is_some_and(|it| it.subject == Subject::Deposit));
        let rows = after.deposits.changes_since(&before.deposits).map(|(outpoint, ..)| *outpoint);
        let outpoints = BTreeSet::from_iter(rows.chain(spent.map(|(outpoint, ..)| *outpoint)));
        outpoints.into_iter().filter_map(|outpoint| {
            use DepositStep::*;
            let old = deposit(before, outpoint);
            if old.as_ref().is_some_and(|it| matches!(it.state, Minted | Refunded | Lost)) {
                return None;
            }
            let forgotten = || old.clone().map(|it| Deposit { state: Forgotten, ..it });
            let mut new = deposit(after, outpoint).or_else(forgotten)?;
            if let Some(old) = &old {
                new.address.clone_from(&old.address);
                if new.txid == old.txid {
                    new.txid_height = new.txid_height.or(old.txid_height);
                }
                (new != *old).then_some(())?;
                if new.lender != old.lender {
                    new.state = Advanced;
                }
            }
            Some((old.map(Record::Deposit), Record::Deposit(new)))
        })
    }

    fn withdrawals(&self) -> impl Iterator<Item = Change> {
        let Self { before, after, .. } = *self;
        let rows = after.withdrawals.changes_since(&before.withdrawals).map(|(id, ..)| *id);
        let mut ids = BTreeSet::from_iter(rows);
        for (id, old, new) in after.batches.changes_since(&before.batches) {
            if before.mined_payout(*id) != after.mined_payout(*id) {
                ids.extend(old.into_iter().chain(new).flat_map(|it| it.withdrawals.iter()));
            }
        }
        for (_, old, new) in after.mined_parts.changes_since(&before.mined_parts) {
            ids.extend(old.into_iter().chain(new).flatten().flat_map(|it| it.withdrawals.iter()));
        }
        // A request's outcome has the number of its first part, and the others follow it.
        let requests = BTreeMap::from_iter(self.outcomes().filter_map(|(id, request, outcome)| {
            let is_withdrawal =
                matches!(request.action.plain(), Action::Bridge(it) if it.withdrawing().is_some());
            let Outcome::Accepted { number } = outcome else { return None };
            Some((number.filter(|_| is_withdrawal)?, (id, request.fee.to_sat())))
        }));
        ids.into_iter().filter_map(move |id| {
            let (old, mut new) = (withdrawal(before, id), withdrawal(after, id)?);
            match &old {
                Some(old) => (new != *old).then_some(())?,
                None => {
                    new.request = requests.range(..=id.0).next_back().map(|(_, it)| it.0);
                    new.request_fee = requests.get(&id.0).map(|(_, fee)| *fee);
                }
            }
            Some((old.map(Record::Withdrawal), Record::Withdrawal(new)))
        })
    }

    /// The changes to claims that Quay approved. A claim that has lapsed can still take its lot, so
    /// it keeps its state.
    fn approved_claims(&self, facts: Option<&Facts>) -> Vec<Change> {
        let Self { before, after, .. } = *self;
        let lapsed =
            after.lapsed_claims.changes_since(&before.lapsed_claims).map(|(key, ..)| key.0);
        let lots = after.lots.changes_since(&before.lots).map(|(id, ..)| *id);
        let mut changes = Vec::new();
        for id in BTreeSet::from_iter(lots.chain(lapsed)) {
            let (old, mut new) = (approved(before, id), approved(after, id));
            let lot = before.lots.get(&id);
            let taker = lot.and_then(|lot| spender(facts, lot.output.outpoint));
            let promptly_taken = lot.zip(taker).and_then(|(lot, taker)| {
                Some(before.claim_with_prompt_take(lot, taker)?.take_connector()?.txid)
            });
            for (&txid, claim) in &old {
                new.entry(txid).or_insert_with(|| {
                    let spend_txid = match promptly_taken == Some(txid) {
                        true => taker,
                        false => spender(facts, tx_graph::ClaimTag::take_connector_of(txid)),
                    };
                    let is_taken = spend_txid.is_some() && spend_txid == taker;
                    let state = if is_taken { ClaimStep::Taken } else { ClaimStep::Cancelled };
                    Claim { state, spend_txid, ..claim.clone() }
                });
            }
            let changed = new.into_values().filter(|claim| old.get(&claim.txid) != Some(claim));
            changes.extend(
                changed
                    .map(|it| (old.get(&it.txid).cloned().map(Record::Claim), Record::Claim(it))),
            );
        }
        changes
    }

    /// The changes to false claims. Quay follows one false claim of each operator, and its others
    /// are found on Keelchain.
    fn false_claims(&self, facts: Option<&Facts>) -> Vec<Change> {
        let mut claims = Vec::new();
        for (&id, old, new) in self.after.operators.changes_since(&self.before.operators) {
            let Some((old, new)) = old.zip(new) else { continue };
            let [old_lot, new_lot] = [old, new].map(|it| it.suspicion.as_ref().map(|it| it.lot));
            let slashing = self.events.iter().find_map(|event| match *event {
                Event::Bridge(BridgeEvent::Slashed { operator, bond, reporter, .. })
                    if operator == id =>
                {
                    Some((bond.to_sat(), reporter.map(|it| self.after.address_of(it))))
                }
                _ => None,
            });
            let told = facts.and_then(|it| it.false_claims.iter().find(|it| it.operator == id));
            let told = told.map(|it| Claim::unapproved(self.before, it.txid, id, it.lot));
            if let Some((bond, reporter)) = slashing {
                let state = ClaimStep::Slashed;
                claims.extend(told.map(|it| Claim { state, bond: Some(bond), reporter, ..it }));
            } else if old_lot != new_lot && !new.ejected {
                claims.extend(old.suspicion.as_ref().and_then(|it| self.cleared(id, it)));
                claims.extend(told.filter(|_| new_lot.is_some()));
            }
        }
        claims.into_iter().map(|claim| (None, Record::Claim(claim))).collect()
    }

    /// What became of a false claim that Quay no longer holds against its operator, unless Quay approved it.
    fn cleared(
        &self,
        operator: OperatorId,
        suspicion: &quay_state::bridge::Suspicion,
    ) -> Option<Claim> {
        let lot = self.after.lots.get(&suspicion.lot).or(self.before.lots.get(&suspicion.lot));
        let claimant = tx_graph::Claimant::Operator(operator);
        let claim = Claim::unapproved(self.before, suspicion.txid, operator, suspicion.lot);
        let is_approved = lot.is_some_and(|lot| lot.answered.contains(&claimant));
        (!is_approved).then_some(Claim { state: ClaimStep::Reorged, ..claim })
    }

    /// The block's transfers and other requests. Free ones are left out, but for reclaims and cancels: anyone
    /// could fill a disk with them.
    fn requests(&self) -> impl Iterator<Item = Record> {
        self.outcomes().filter_map(|(id, request, outcome)| {
            use BridgeAction::*;
            let (account, fee) = (self.after.address_of(request.account), request.fee.to_sat());
            let action = match request.action.plain() {
                Action::Transfer { .. } if outcome.is_accepted() => {
                    return self.transfer(id, request);
                }
                Action::Bridge(Withdraw { .. } | WithdrawWithoutDeadline { .. })
                    if outcome.is_accepted() =>
                {
                    return None;
                }
                Action::Bridge(Reclaim { .. }) => "reclaim",
                Action::Bridge(Cancel { .. }) => "cancel",
                _ if fee == 0 => return None,
                Action::Transfer { .. } => "transfer",
                Action::Bridge(Withdraw { .. } | WithdrawWithoutDeadline { .. }) => "withdraw",
                Action::Bridge(action) if action.is_opening() => "open_address",
                Action::Bridge(Advance(_)) => "advance",
                Action::Bridge(Seat(_)) => "seat",
                Action::SetPolicy(_) => "set_policy",
                Action::CloseKey { .. } => "close_key",
                Action::CloseInvoice { .. } => "close_invoice",
                Action::PayMany { .. } => "pay_many",
                Action::Lock(_) => "lock",
                Action::Unlock { .. } => "unlock",
                Action::Decline { .. } => "decline",
                _ => "other",
            };
            let refusal =
                if let Outcome::Refused(why) = outcome { Some(why.to_string()) } else { None };
            Some(Record::Request(Request {
                request: id,
                account,
                action: action.into(),
                fee,
                refusal,
            }))
        })
    }

    /// The transfers that Quay made for locks, and for requests that pay many.
    fn legs(&self) -> impl Iterator<Item = Record> {
        let legs = self.events.iter().filter_map(|event| match event {
            Event::Leg(leg) => Some(leg.as_request()),
            _ => None,
        });
        legs.filter_map(|leg| self.transfer(leg.id(), &leg))
    }

    fn transfer(&self, id: RequestId, request: &quay_state::Request) -> Option<Record> {
        let Action::Transfer { to, amount, memo } = request.action.plain() else { return None };
        Some(Record::Transfer(Transfer {
            request: id,
            from: self.after.address_of(request.account),
            to: self.after.address_of(*to),
            amount: amount.to_sat(),
            memo: memo.clone(),
            fee: request.fee.to_sat(),
            nonce: request.nonce.0,
            salt: 0,
            expiry_s: request.expiry_s.0,
            key: request.action.key(),
        }))
    }

    fn outcomes(&self) -> impl Iterator<Item = (RequestId, &quay_state::Request, &Outcome)> {
        let requests = self.block.body.requests.iter().zip(self.outcomes);
        requests.map(|(request, (id, outcome))| (*id, request, outcome))
    }
}

impl Claim {
    pub(super) fn unapproved(state: &State, txid: Txid, operator: OperatorId, lot: LotId) -> Self {
        Self {
            txid,
            operator: Some(operator.0),
            lot: lot.0,
            value: state.lots.get(&lot).map(|lot| lot.output.value.to_sat()),
            state: ClaimStep::Unapproved,
            spend_txid: None,
            bond: None,
            reporter: None,
        }
    }
}

fn approved(state: &State, id: LotId) -> BTreeMap<Txid, Claim> {
    let Some(lot) = state.lots.get(&id) else { return BTreeMap::new() };
    state.claims_on(lot).filter_map(|status| claim(lot, status)).map(|it| (it.txid, it)).collect()
}

fn claim(lot: &Lot, status: &LotStatus) -> Option<Claim> {
    let (take_connector, operator, state) = match status {
        LotStatus::Reserved(held) => {
            (held.take_connector, Some(held.operator.0), ClaimStep::Approved)
        }
        LotStatus::Released { operator, take_connector, .. } => {
            (*take_connector, Some(operator.0), ClaimStep::Released)
        }
        LotStatus::Escaping { take_connector, .. } => (*take_connector, None, ClaimStep::Approved),
        _ => return None,
    };
    Some(Claim {
        txid: take_connector.txid,
        operator,
        lot: lot.output.number,
        value: Some(lot.output.value.to_sat()),
        state,
        spend_txid: None,
        bond: None,
        reporter: None,
    })
}

fn spender(facts: Option<&Facts>, outpoint: OutPoint) -> Option<Txid> {
    facts?.spends.iter().find(|it| it.outpoints.contains(&outpoint)).map(|it| it.by.txid)
}

fn deposit(state: &State, outpoint: OutPoint) -> Option<Deposit> {
    use DepositStep::*;
    let (row, spender) = (state.deposits.get(&outpoint)?, state.unburied_spend(&outpoint));
    let (step, txid, mint) = match (row.status, spender) {
        (DepositStatus::Minted { amount, sweep, at }, _) => {
            (Minted, Some(sweep), Some((amount, at)))
        }
        (DepositStatus::Refunded { refund, .. }, _) => (Refunded, Some(refund), None),
        (DepositStatus::Lost { spend, .. }, _) => (Lost, Some(spend), None),
        (_, Some((by, UnburiedSpend::Sweep))) => (Swept, Some(by.txid), None),
        (_, Some((by, UnburiedSpend::Refund))) => (Refunding, Some(by.txid), None),
        (_, Some((by, UnburiedSpend::Unknown))) => (Diverted, Some(by.txid), None),
        _ if row.mined.is_none() => (Reorged, None, None),
        (DepositStatus::Unsweepable, _) => (Unsweepable, None, None),
        (DepositStatus::Waiting, _) => (Waiting, None, None),
    };
    let address = state.addresses.get(&AddressId::of(row.roster, &row.terms));
    let script = address.map(|it| Builder::new().push_opcode(OP_PUSHNUM_1).push_slice(it.key.0));
    let credited = mint.map(|(_, at)| row.advance.map_or(at, |it| it.at));
    Some(Deposit {
        outpoint,
        account: state.address_of(row.account()),
        address: script.map(|it| Address(it.into_script())),
        value: row.value.to_sat(),
        state: step,
        mined_height: row.mined.map(|it| it.0),
        txid,
        txid_height: spender.map(|(by, _)| by.height.0),
        minted: mint.map(|(amount, _)| amount.to_sat()),
        advanced: row.advance.map(|it| it.paid.to_sat()),
        lender: row.advance.map(|it| state.address_of(it.lender)),
        waited_blocks: row.mined.zip(credited).map(|(mined, at)| mined.depth_at(at)),
    })
}

fn withdrawal(state: &State, id: WithdrawalId) -> Option<Withdrawal> {
    use WithdrawalStep::*;
    let row = state.withdrawals.get(&id)?;
    let payout = state.payout_of(id, row.status);
    let step = match row.status {
        WithdrawalStatus::Paid(_) => Paid,
        WithdrawalStatus::Reclaimed(_) => Reclaimed,
        _ if payout.is_some() => Mined,
        _ if row.reclaim.is_some() => Reclaiming,
        _ => Waiting,
    };
    Some(Withdrawal {
        id: id.0,
        account: state.address_of(row.account),
        address: Address(row.script.clone()),
        amount: row.amount.to_sat(),
        fee: row.fee.to_sat(),
        request: None,
        request_fee: None,
        state: step,
        txid: payout.map(|by| by.txid),
        txid_height: payout.map(|by| by.height.0),
        waited_blocks: payout.filter(|_| step == Paid).map(|by| by.height.since(row.requested)),
    })
}
