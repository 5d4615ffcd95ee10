//! Checks a whole certified state against the books. This is what shows coins that no client asked
//! about.

use std::collections::{BTreeMap, HashMap};

use anyhow::ensure;
use bitcoin::{Amount, OutPoint, SignedAmount};
use quay_proof::{Hasher, Leaf};
use quay_state::bridge::{
    Archive, Lot, LotStatus, Operator, OperatorStatus, Signers, SweepPlanId, WithdrawalId,
    WithdrawalStatus,
};
use quay_state::{AccountId, Entry, Header, QuayHeight};
use rayon::slice::ParallelSliceMut;
use tx_graph::{Claimant, Covenant, OperatorId, Payout};

use super::archive::{Certified, Rebuilt};
use super::rows::check_row;
use super::stake_shares::StakeShares;
use crate::books::Books;
use crate::chain::{Kind, Role, ScriptIndex};
use crate::findings::{Promise, Violations};
use crate::{rows::Row, units::signed};

/// What a snapshot says of the operators. The last one closes the run.
#[derive(Debug, Default)]
pub struct Closing {
    pub height: QuayHeight,
    /// The worth of all receipts.
    pub credit: Amount,
    /// The lots that are promised to operators.
    pub promised: Vec<(OperatorId, u64)>,
    pub lot_values: HashMap<u64, Amount>,
    /// The worth of all lots and escape outputs that are in the vault.
    pub vault: Amount,
    /// The Keelchain height up to which Quay has counted those.
    pub buried: u32,
    /// How much less Quay gives each operator than it earned.
    pub underpaid: BTreeMap<OperatorId, SignedAmount>,
}

/// A snapshot on its way in. What it finds counts only once its root is checked.
pub struct Snapshot<'a> {
    books: &'a Books<'a>,
    header: Header,
    leaves: Vec<([u8; 32], [u8; 32])>,
    found: Violations,
    closing: Closing,
    operators: HashMap<AccountId, OperatorId>,
    /// The operators that are gone with their bonds.
    gone: Vec<OperatorId>,
    /// The lots in which such an operator has a stake output, each with its plan if it has no
    /// buried Sweep.
    claimable: Vec<(OperatorId, u64, Option<SweepPlanId>)>,
    /// The Keelchain height at which each plan was ordered, and the one that Quay has reached.
    ordered: HashMap<SweepPlanId, u32>,
    tip: u32,
    /// Each operator's balance, receipts and released lots, and an exiting operator's bond.
    worth: HashMap<OperatorId, Amount>,
    receipts: HashMap<OutPoint, Amount>,
    stake_shares: StakeShares,
    owed: Amount,
    funded_accounts: usize,
    has_withdrawal: Vec<bool>,
    archive: Archive,
    covenants: HashMap<Signers, Option<ScriptIndex>>,
}

impl<'a> Snapshot<'a> {
    pub fn new(books: &'a Books<'a>, header: Header) -> Self {
        Self {
            books,
            leaves: Vec::new(),
            found: Violations::default(),
            closing: Closing { height: header.height, ..Closing::default() },
            header,
            operators: books.seats.iter().map(|(id, seat)| (seat.account, *id)).collect(),
            gone: Vec::new(),
            claimable: Vec::new(),
            ordered: HashMap::new(),
            tip: 0,
            worth: HashMap::new(),
            receipts: HashMap::new(),
            stake_shares: StakeShares::default(),
            owed: Amount::ZERO,
            funded_accounts: 0,
            has_withdrawal: vec![false; books.withdrawals.parts.len()],
            archive: Archive::default(),
            covenants: HashMap::new(),
        }
    }

    pub fn add(&mut self, entry: &Entry) -> anyhow::Result<()> {
        let (books, at) = (self.books, self.header.height);
        let leaf = Leaf::new(&entry.key, &entry.value);
        self.leaves.push((leaf.path.0, leaf.value_hash.0));
        let row = Row::decode(&entry.key, Some(&entry.value))?;
        check_row(books, at, &row, &mut self.found);
        match row {
            Row::Account(id, Some(account)) => {
                self.funded_accounts +=
                    usize::from(books.accounts.at(&id, at).balance.is_positive());
                self.owe(self.operators.get(&id).copied(), account.balance);
            }
            Row::Withdrawal(id, Some(row)) => {
                if let Some(has) = self.has_withdrawal.get_mut(id.0 as usize) {
                    *has = true;
                }
                if !matches!(row.status, WithdrawalStatus::Paid(_) | WithdrawalStatus::Reclaimed(_))
                {
                    self.owe(None, row.amount + row.fee);
                }
            }
            Row::Receipt((operator, outpoint), Some(receipt)) => {
                self.receipts.insert(outpoint, receipt.credit);
                self.closing.credit += receipt.credit;
                self.owe(Some(books.rotated_to_at(operator, at)), receipt.credit);
            }
            Row::Operator(id, Some(operator)) => self.add_operator(id, &operator),
            Row::Tally((account, what), Some(tally)) => {
                if let Some(id) = self.operators.get(&account) {
                    self.stake_shares.add(books.rotated_to_at(*id, at), what, tally.amount);
                }
            }
            Row::Archive((), Some(archive)) => self.archive = archive,
            Row::Lot(_, Some(lot)) => self.add_lot(&lot),
            Row::Plan(id, Some(plan)) => _ = self.ordered.insert(id, plan.ordered.0),
            Row::Keelchain((), Some(keelchain)) => {
                (self.tip, self.closing.buried) =
                    (keelchain.tip.height.0, keelchain.buried.height.0);
            }
            Row::EscapeOutput(outpoint, Some(escape_output)) => {
                let context = books.notes.contexts.get(&escape_output.roster);
                let script =
                    context.and_then(|it| books.chain.script(it.escape_output().script_pubkey()));
                self.add_to_vault(outpoint, (escape_output.value, script, Role::EscapeOutput));
            }
            _ => {}
        }
        Ok(())
    }

    fn owe(&mut self, operator: Option<OperatorId>, amount: Amount) {
        self.owed += amount;
        if let Some(operator) = operator {
            *self.worth.entry(operator).or_default() += amount;
        }
    }

    fn add_operator(&mut self, id: OperatorId, operator: &Operator) {
        let (books, at) = (self.books, self.header.height);
        let seat = books.seats.get(&id);
        let has_left = seat.and_then(|it| it.left).is_some_and(|(left, _)| left <= at);
        self.owe(has_left.then_some(id), operator.bond);
        self.gone.extend((operator.operator_status == OperatorStatus::Gone).then_some(id));
        let bond = seat.map(|seat| seat.bond_at(at));
        let lacking = signed(bond.unwrap_or_default()) - signed(operator.bond);
        *self.closing.underpaid.entry(id).or_default() += lacking.max(SignedAmount::ZERO);
    }

    fn add_lot(&mut self, lot: &Lot) {
        let tx_graph::Lot { number, outpoint, value, .. } = lot.output;
        self.closing.lot_values.insert(number, value);
        // Rows come in any order, so it isn't yet known which of these are gone.
        self.claimable.extend(lot.stake_outputs.keys().filter_map(|claimant| match claimant {
            Claimant::Operator(id) => Some((*id, number, lot.plan())),
            Claimant::Quay => None,
        }));
        match &lot.status {
            LotStatus::Planned(_) => return,
            LotStatus::Reserved(held) => self.closing.promised.push((held.operator, number)),
            LotStatus::Released { operator, .. } => {
                self.closing.promised.push((*operator, number));
                self.owe(Some(self.books.rotated_to_at(*operator, self.header.height)), value);
            }
            LotStatus::Free | LotStatus::Escaping { .. } | LotStatus::Migrating(_) => {}
        }
        let (books, signers) = (self.books, &lot.signers);
        let script = self.covenants.entry(signers.clone());
        let script = *script.or_insert_with(|| covenant_script(books, signers));
        self.add_to_vault(outpoint, (value, script, Role::Lot));
    }

    fn add_to_vault(&mut self, outpoint: OutPoint, said: (Amount, Option<ScriptIndex>, Role)) {
        self.closing.vault += said.0;
        let output = self.books.chain.output(&outpoint);
        if output.map(|it| (it.value, Some(it.script), it.role)) != Some(said) {
            let text =
                format!("Quay counts {outpoint} in the vault, but Keelchain has no such output");
            self.found.add(Promise::Backed, text);
        }
    }

    /// A planned lot holds an exiting operator's bond too, until its deposits have timed out.
    fn check_exiting_operators(&mut self) {
        let refund_blocks = u32::from(self.books.founding.settings.params.refund_blocks);
        for (id, lot, plan) in self.claimable.iter().filter(|(id, ..)| self.gone.contains(id)) {
            let ordered = plan.and_then(|plan| self.ordered.get(&plan));
            if ordered.is_none_or(|ordered| self.tip <= ordered + refund_blocks) {
                let text =
                    format!("operator {id} has its bond back, and can still claim lot {lot}");
                self.found.add(Promise::Earned, text);
            }
        }
    }

    /// Credit stays in a Payout's receipt until a spend of that is buried, and is no more than the
    /// Payout states. Quay could otherwise pay it as a balance while a Release can still spend it.
    /// A Payout that partial facts have put off has no receipt yet: its escrow is still in its withdrawals'
    /// rows, which `check_row` demands.
    fn check_receipts(&mut self) {
        let (chain, buried) = (self.books.chain, self.closing.buried);
        for &index in self.books.withdrawals.paid_by.keys() {
            let (payout, is_buried) = (&chain[index], |height: u32| height <= buried);
            let receipt = OutPoint::new(payout.txid, Payout::RECEIPT_VOUT);
            let is_held = matches!(payout.kind, Kind::Payout(_))
                && chain.height_of(index).is_some_and(is_buried)
                && !self.books.is_put_off(index, self.header.height)
                && !chain.spend_of(&receipt).is_some_and(|(_, height)| is_buried(height));
            let fault = match self.receipts.get(&receipt) {
                None if is_held => "has lost its credit with no buried spend",
                Some(credit) if Some(*credit) > payout.stated_credit => {
                    "is worth more than its Payout states"
                }
                _ => continue,
            };
            self.found.add(Promise::Earned, format!("receipt {receipt} {fault}"));
        }
    }

    pub fn finish(
        mut self,
        rebuilt: &mut Rebuilt,
        found: &mut Violations,
    ) -> anyhow::Result<Closing> {
        let (books, at) = (self.books, self.header.height);
        self.leaves.par_sort_unstable();
        let is_distinct = self.leaves.windows(2).all(|pair| pair[0].0 != pair[1].0);
        let leaves = std::mem::take(&mut self.leaves);
        ensure!(
            is_distinct
                && nomt_core::update::build_trie::<Hasher>(0, leaves, |_| ())
                    == self.header.state_root.0,
            "the snapshot at Quay block {at} is not the state that was certified"
        );
        self.check_exiting_operators();
        self.check_receipts();
        found.absorb(std::mem::take(&mut self.found));

        let numbered = (0..).map(WithdrawalId).zip(&self.has_withdrawal);
        let mut gone = Vec::from_iter(numbered.filter(|(_, has)| !**has).map(|(id, _)| id));
        gone.iter().for_each(|id| check_row(books, at, &Row::Withdrawal(*id, None), found));
        gone.retain(|id| books.withdrawals.get(*id).is_some_and(|part| part.escrowed_at <= at));
        self.check_totals(found)?;
        rebuilt.expect(books, Certified { at, archive: self.archive, gone }, found);
        Ok(self.closing)
    }

    /// What only the whole state shows: rows that are missing, and sums.
    fn check_totals(&mut self, found: &mut Violations) -> anyhow::Result<()> {
        let (books, at) = (self.books, self.header.height);
        let mut report =
            |promise, text| found.add(promise, format!("after Quay block {at}, {text}"));
        let missing = books.accounts.funded_at(at) - self.funded_accounts;
        if missing > 0 {
            report(Promise::Final, format!("{missing} accounts that had coins are gone"));
        }
        let page = books.page(at)?;
        let excess = (signed(self.owed) - (page.issued - page.redeemed)).to_sat();
        if excess > 0 {
            report(Promise::Backed, format!("Quay owes {excess} units that no deposit paid for"));
        }
        if signed(self.closing.vault) != page.vault {
            let (said, real) = (self.closing.vault.to_sat(), page.vault.to_sat());
            report(
                Promise::Backed,
                format!("Quay's vault has {said} units, and Keelchain's {real}"),
            );
        }
        self.stake_shares.faults(books, at).into_iter().for_each(|it| report(Promise::Earned, it));
        for (id, operator) in &books.seats {
            let holding = books.accounts.at(&operator.account, at);
            let worth = signed(self.worth.get(id).copied().unwrap_or_default());
            let excess = worth - (holding.balance + holding.due + self.stake_shares.gain_of(*id));
            if excess.is_positive() {
                let (id, units) = (id.0, excess.to_sat());
                report(
                    Promise::Earned,
                    format!("operator {id} has {units} units that it never paid out"),
                );
            } else {
                *self.closing.underpaid.entry(*id).or_default() -= excess;
            }
        }
        Ok(())
    }
}

/// The script of a lot under these signers, if they are enough to guard one: every seat's operator, or
/// some of them with a quorum of sequencers.
fn covenant_script(books: &Books, signers: &Signers) -> Option<ScriptIndex> {
    let context = books.notes.contexts.get(&signers.roster)?;
    let roster = context.roster();
    let is_whole = signers.operators.iter().eq(roster.operators.keys())
        && signers.operators.len() == books.notes.roster_chain.get(signers.roster)?.seats();
    let has_substitutes = signers.substitutes.len() >= params::quorum(roster.sequencers.len());
    (is_whole || (has_substitutes && !signers.operators.is_empty())).then_some(())?;
    let operators = signers.operators.iter().map(|id| roster.operators.get(id));
    let substitutes = signers.substitutes.iter().map(|it| roster.sequencers.get(usize::from(it.0)));
    let keys =
        operators.chain(substitutes).map(Option::<&_>::copied).collect::<Option<Vec<_>>>()?;
    books.chain.script(Covenant::new(context, keys).ok()?.lot().script_pubkey())
}
