//! What one Keelchain transaction did to an operator's books.
//!
//! Every input and output is put under some item, and the miner's fee is the difference between
//! their sums. So a posting balances, and what has no known meaning is [`Item::Unexplained`].

use std::collections::BTreeSet;

use anyhow::Context;
use bitcoin::{Amount, ScriptBuf, Transaction, TxOut, Txid, XOnlyPublicKey, transaction::Version};
use books::{Item, units};
use params::DUST_VALUE;
use quay_state::State;
use tx_graph::{
    ClaimTag, DepositTerms, EscapeKind, OperatorId, Payout, RosterAnnouncement, Sweep,
    output::{DepositOutput, KeyOutput},
};

use super::last_output::LastOutput;

/// A transaction, and what it added to each item.
#[derive(Debug, Clone)]
pub(super) struct Posting {
    pub block: u32,
    pub txid: Txid,
    pub what: &'static str,
    pub changes: Vec<(Item, i64)>,
    /// A Payout's last output, if it pays the key's wallet. It is posted as change at first.
    pub last_output: Option<LastOutput>,
}

impl Posting {
    fn new(block: u32, transaction: &Transaction, what: &'static str) -> Self {
        let txid = transaction.compute_txid();
        Self { block, txid, what, changes: Vec::new(), last_output: None }
    }

    pub fn get(&self, item: Item) -> i64 {
        self.changes.iter().find(|it| it.0 == item).map_or(0, |it| it.1)
    }

    /// Posts its [`Self::last_output`] as a withdrawal or as change.
    pub fn read_last_output(&mut self, is_withdrawal: impl FnOnce(&Self, &LastOutput) -> bool) {
        let Some(last) = self.last_output else { return };
        let is_withdrawal = is_withdrawal(self, &last);
        let more = units(last.value) * (i64::from(is_withdrawal) - i64::from(last.is_withdrawal));
        self.last_output = Some(LastOutput { is_withdrawal, ..last });
        self.add(Item::Fronted, more);
        self.add(Item::Earned, -more);
        self.add(Item::PaidIn, more);
    }

    /// The credit that Quay will owe for this transaction once it is buried. Zero unless it is a
    /// Payout.
    pub fn credit(&self) -> i64 {
        self.get(Item::Fronted) + self.get(Item::Earned)
    }

    fn add(&mut self, item: Item, units: i64) {
        match self.changes.iter_mut().find(|it| it.0 == item) {
            Some((_, sum)) => *sum += units,
            None => self.changes.push((item, units)),
        }
    }
}

/// What a transaction spends.
#[derive(Default)]
pub(super) struct Inputs {
    /// The key's own coins, stake outputs, receipts and Take connectors.
    pub own: Vec<(Item, Amount)>,
    /// The part of those that it had before the books start.
    pub older: Vec<(Item, Amount)>,
    /// The migration fees that the key paid.
    pub migration_fees: Vec<Amount>,
    /// The rest, each after its position. They are looked up only if it spends any of the above.
    pub others: Vec<(usize, TxOut)>,
}

impl Inputs {
    pub fn has(&self, item: Item) -> bool {
        self.own.iter().any(|it| it.0 == item)
    }

    /// The value of the lot that a Take or a Redeem spends first. A Release has the shape of a
    /// Redeem, but is of version 3.
    fn lot(&self, transaction: &Transaction) -> Option<Amount> {
        let [(0, lot)] = &self.others[..] else { return None };
        let all = |item| self.has(item) && self.own.iter().all(|it| it.0 == item);
        (all(Item::Staked) || (all(Item::Receipts) && transaction.version == Version::TWO))
            .then_some(lot.value)
    }
}

/// Tells an operator's outputs from others.
pub(super) struct Rules {
    pub key: XOnlyPublicKey,
    own: [(ScriptBuf, Item); 3],
    /// The key's deposit address under each roster.
    migration_fees: BTreeSet<ScriptBuf>,
    /// What else operators take turns to pay: Quay's stake outputs, and roster announcements.
    upkeep: BTreeSet<ScriptBuf>,
    escape_outputs: BTreeSet<ScriptBuf>,
    /// Whether a Sweep mints even if it is mined after it is due, since it can't be unswept.
    mints_late: bool,
}

impl Rules {
    pub fn new(state: &State, id: OperatorId) -> anyhow::Result<Self> {
        let key = state.latest_roster_version().operators_so_far().find(|it| it.0 == id);
        let (key, me) = key.map(|it| it.1).zip(state.operators.get(&id)).context("no such seat")?;
        let terms = DepositTerms::new(me.account.0, key);
        let own = [
            (KeyOutput::wallet(key), Item::Wallet),
            (KeyOutput::stake_output(key), Item::StakeOutputs),
            (KeyOutput::receipt(key), Item::Receipts),
        ];
        let mut rules = Self {
            key,
            own: own.map(|(output, item)| (output.script_pubkey().into(), item)),
            migration_fees: BTreeSet::new(),
            upkeep: [RosterAnnouncement::announcement_script(state.founding_context())].into(),
            escape_outputs: BTreeSet::new(),
            mints_late: state.params().veto_is_on(),
        };
        for context in state.rosters.iter().filter_map(|(id, _)| state.context(*id).ok()) {
            rules.migration_fees.insert(DepositOutput::new(context, &terms).script_pubkey().into());
            for paths in EscapeKind::ALL.map(|kind| context.escape_paths(kind)) {
                rules.upkeep.insert(paths.stake_output.script_pubkey().into());
                rules.escape_outputs.insert(paths.escape_output.script_pubkey().into());
            }
        }
        Ok(rules)
    }

    pub fn scripts(&self) -> Vec<ScriptBuf> {
        self.own.iter().map(|(script, _)| script.clone()).collect()
    }

    pub fn is_migration_fee(&self, output: &TxOut) -> bool {
        self.migration_fees.contains(&output.script_pubkey)
    }

    /// Which item of the books an output counts under, if it pays this key.
    pub fn holding(&self, output: &TxOut) -> Option<Item> {
        self.own.iter().find(|it| it.0 == output.script_pubkey).map(|it| it.1)
    }

    /// `is_of_earlier_bridge` says that the key was then serving a bridge whose scripts are unknown.
    pub fn post(
        &self,
        (block, is_of_earlier_bridge): (u32, bool),
        transaction: &Transaction,
        inputs: &Inputs,
    ) -> Posting {
        let mut posting = Posting::new(block, transaction, "Received");
        inputs.own.iter().for_each(|(item, value)| posting.add(*item, -units(*value)));
        for output in &transaction.output {
            self.holding(output).inspect(|item| posting.add(*item, units(output.value)));
        }
        for (item, value) in &inputs.older {
            [*item, Item::PaidIn].into_iter().for_each(|item| posting.add(item, units(*value)));
        }
        if inputs.own.is_empty() && inputs.migration_fees.is_empty() {
            posting.add(Item::PaidIn, self.own_part(&transaction.output));
            return posting;
        }
        let refunded = units(inputs.migration_fees.iter().copied().sum());
        posting.add(Item::Upkeep, refunded);
        let fee = if let Some(credit) = self.credit_of(transaction, inputs) {
            self.post_payout(&mut posting, (transaction, &inputs.others[0].1), credit)
        } else if is_claim(transaction, inputs) {
            posting.what = "Claim";
            posting.add(Item::Staked, units(transaction.output[0].value));
            // The Release connector goes towards the fee of whatever spends it.
            posting.add(Item::ClaimFees, -units(transaction.output[1].value));
            Item::ClaimFees
        } else {
            self.post_spend(&mut posting, (transaction, inputs), is_of_earlier_bridge)
        };
        let own = units(inputs.own.iter().map(|it| it.1).sum());
        let others = sum(inputs.others.iter().map(|it| &it.1));
        posting.add(fee, sum(&transaction.output) - own - refunded - others);
        posting
    }

    /// Posts a prompt Take of a lot of this value.
    pub fn post_prompt_take(&self, block: u32, take: &Transaction, lot: Amount) -> Posting {
        let (mut posting, received) = (Posting::new(block, take, "Take"), sum(&take.output));
        posting.add(Item::Wallet, received);
        posting.add(Item::Repaid, units(lot));
        posting.add(Item::Owed, -units(lot));
        posting.add(Item::ClaimFees, received - units(lot));
        posting
    }

    /// Posts what a buried Sweep mints of the key's migration fees. Its deposits come first among
    /// its inputs, and share its fee equally. A migration has only one.
    pub fn post_sweep(&self, block: u32, sweep: &Transaction, inputs: &Inputs) -> Posting {
        let own = units(inputs.migration_fees.iter().copied().sum());
        let fee = own + sum(inputs.others.iter().map(|it| &it.1)) - sum(&sweep.output);
        let escaped =
            inputs.others.iter().find(|it| self.escape_outputs.contains(&it.1.script_pubkey));
        let deposits = match Sweep::due_of(sweep) {
            Some(_) => sweep.input.len(),
            None => escaped.map_or(1, |it| it.0.max(1)),
        };
        let minted = own - fee / deposits as i64 * inputs.migration_fees.len() as i64;
        let mut posting = Posting::new(block, sweep, "Migration fee swept");
        if self.mints_late || Sweep::due_of(sweep).is_none_or(|due| block <= due.0) {
            [Item::Upkeep, Item::Balance].into_iter().for_each(|item| posting.add(item, minted));
        }
        posting
    }

    /// Whether a spend of the wallet alone is the child of a Release, which is of version 3, or of a
    /// Branch, whose anchor pays the wallet.
    fn bumps_a_claim(&self, child: &Transaction, inputs: &Inputs) -> bool {
        matches!(&child.output[..], [change] if self.holding(change).is_some())
            && (child.version == Version(3)
                || inputs.own.first().is_some_and(|it| it.1 == DUST_VALUE))
    }

    fn own_part(&self, outputs: &[TxOut]) -> i64 {
        sum(outputs.iter().filter(|it| self.holding(it).is_some()))
    }

    /// A Payout is known by its stamp and its receipt, which are the same on any bridge.
    fn credit_of(&self, transaction: &Transaction, inputs: &Inputs) -> Option<Amount> {
        let receipt = transaction.output.get(Payout::RECEIPT_VOUT as usize)?;
        let is_payout =
            matches!(inputs.others[..], [(0, _)]) && self.holding(receipt) == Some(Item::Receipts);
        Payout::credit_stated_by(transaction).filter(|_| is_payout)
    }

    /// Posts all but the miner's fee, and returns the item for that.
    fn post_payout(
        &self,
        posting: &mut Posting,
        (payout, baton): (&Transaction, &TxOut),
        credit: Amount,
    ) -> Item {
        let rest = &payout.output[Payout::FIRST_USER_VOUT as usize..];
        let has_change = rest.last().is_some_and(|it| self.holding(it) == Some(Item::Wallet));
        let paid = &rest[..rest.len() - usize::from(has_change)];
        let next_baton = &payout.output[Payout::BATON_VOUT as usize];
        posting.what = "Payout";
        posting.add(Item::Upkeep, units(baton.value) - units(next_baton.value));
        if credit == Amount::ZERO {
            // It pays only the batons of new lanes.
            posting.add(Item::Upkeep, -sum(paid));
        } else {
            posting.last_output = has_change.then(|| LastOutput::of(rest)).flatten();
            posting.add(Item::Owed, units(credit));
            posting.add(Item::Fronted, sum(paid));
            posting.add(Item::Earned, units(credit) - sum(paid));
            // A withdrawal to the key's own wallet is money that comes in from Quay.
            posting.add(Item::PaidIn, self.own_part(paid));
        }
        Item::PayoutFees
    }

    /// Posts all but the miner's fee, and returns the item for that. Anchors and Release connectors
    /// belong to nobody, so their dust counts with the fee.
    fn post_spend(
        &self,
        posting: &mut Posting,
        (transaction, inputs): (&Transaction, &Inputs),
        is_of_earlier_bridge: bool,
    ) -> Item {
        let (lot, has_others_input) = (inputs.lot(transaction), !inputs.others.is_empty());
        let is_burnt = |it: &TxOut| {
            it.script_pubkey.is_op_return() || it.script_pubkey == ScriptBuf::new_p2a()
        };
        let is_lost = inputs.has(Item::Staked) && transaction.output.iter().all(is_burnt);
        let fee;
        (posting.what, fee) = match () {
            () if inputs.own.is_empty() => ("Refund", Item::Upkeep),
            () if is_lost => ("Challenge or Veto", Item::StakesLost),
            () if lot.is_some() && inputs.has(Item::Receipts) => ("Redeem", Item::ClaimFees),
            () if lot.is_some() => ("Take", Item::ClaimFees),
            () if inputs.has(Item::Staked) => ("Stake taken back", Item::ClaimFees),
            () if inputs.has(Item::Receipts) && has_others_input => ("Release", Item::ClaimFees),
            () if inputs.has(Item::Receipts) => ("Merge or Cash", Item::ClaimFees),
            () if inputs.has(Item::StakeOutputs) => ("Stake outputs split", Item::ClaimFees),
            () if has_others_input => ("Fee bump", Item::BumpFees),
            () if self.bumps_a_claim(transaction, inputs) => ("Fee bump", Item::ClaimFees),
            () => ("Coins sorted", Item::WalletFees),
        };
        for (_, TxOut { value, .. }) in &inputs.others {
            if lot.is_some() {
                posting.add(Item::Repaid, units(*value));
                posting.add(Item::Owed, -units(*value));
            } else {
                let item = if *value <= DUST_VALUE { fee } else { Item::Unexplained };
                posting.add(item, units(*value));
            }
        }
        for (vout, output) in transaction.output.iter().enumerate() {
            let (script, next) = (&output.script_pubkey, transaction.output.get(vout + 1));
            let item = match () {
                () if self.holding(output).is_some() => continue,
                () if is_burnt(output) => fee,
                () if self.upkeep.contains(script) || self.is_migration_fee(output) => Item::Upkeep,
                () if !is_of_earlier_bridge => Item::PaidOut,
                // Only a roster announcement has this shape.
                () if next.is_some_and(|it| it.script_pubkey.is_op_return()) => Item::Upkeep,
                // That bridge's other upkeep looks like any payment to a Taproot address.
                () if script.is_p2tr() => Item::Unexplained,
                () => Item::PaidOut,
            };
            posting.add(item, -units(output.value));
            if lot.is_none() && matches!(item, Item::PaidOut | Item::Unexplained) {
                posting.what = "Sent";
            }
        }
        fee
    }
}

/// Only the key can spend its stake output. The number in the tag may be an earlier bridge's.
pub(super) fn is_claim(transaction: &Transaction, inputs: &Inputs) -> bool {
    inputs.has(Item::StakeOutputs) && ClaimTag::read(transaction).is_some()
}

fn sum<'a>(outputs: impl IntoIterator<Item = &'a TxOut>) -> i64 {
    outputs.into_iter().map(|it| units(it.value)).sum()
}
