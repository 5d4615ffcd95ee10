//! What one Keelchain transaction did to an operator's books.

use std::collections::BTreeSet;

use anyhow::Context;
use bitcoin::{
    Amount, OutPoint, Script, ScriptBuf, Transaction, TxOut, Txid, transaction::Version,
};
use books::{Item, units};
use quay_state::{State, bridge::Settings};
use tx_graph::{
    ClaimTag, Claimant, DepositTerms, EscapeKind, OperatorId, Payout, RosterAnnouncement,
    output::{DepositOutput, KeyOutput},
};

/// The gains and losses that show on Keelchain.
pub(super) const INCOME: [Item; 7] = [
    Item::Earned,
    Item::PayoutFees,
    Item::ClaimFees,
    Item::WalletFees,
    Item::BumpFees,
    Item::Upkeep,
    Item::StakesLost,
];

/// A transaction, and what it added to each item.
#[derive(Debug, Clone)]
pub(super) struct Posting {
    pub block: u32,
    pub txid: Txid,
    pub what: &'static str,
    pub changes: Vec<(Item, i64)>,
}

impl Posting {
    pub fn get(&self, item: Item) -> i64 {
        self.changes.iter().find(|it| it.0 == item).map_or(0, |it| it.1)
    }

    pub fn profit(&self) -> i64 {
        INCOME.into_iter().map(|item| self.get(item)).sum()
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

    /// What the key's outputs gained, of all kinds.
    fn net(&self) -> i64 {
        [Item::Wallet, Item::StakeOutputs, Item::Receipts, Item::Staked]
            .map(|it| self.get(it))
            .iter()
            .sum()
    }
}

/// What a transaction spends, as far as it bears on the books.
#[derive(Default)]
pub(super) struct Inputs {
    /// The key's own coins, stake outputs, receipts and Take connectors.
    pub own: Vec<(Item, Amount)>,
    /// The part of those that it had before the books start.
    pub older: Vec<(Item, Amount)>,
    /// The value of the lot that it spends, if it is a Take or a Redeem.
    pub lot: Amount,
    /// What it spends of the outputs that the key paid as upkeep.
    pub upkeep: Amount,
}

/// Tells an operator's outputs from others.
pub(super) struct Rules<'a> {
    id: OperatorId,
    settings: &'a Settings,
    own: [(ScriptBuf, Item); 3],
    batons: BTreeSet<&'a Script>,
    /// What operators take turns to pay: Quay's stake outputs, the fees of migrations, and roster
    /// announcements.
    upkeep: BTreeSet<ScriptBuf>,
}

impl<'a> Rules<'a> {
    pub fn new(state: &'a State, id: OperatorId) -> anyhow::Result<Self> {
        let key = state.latest_roster_version().operators_so_far().find(|it| it.0 == id);
        let (key, me) = key.map(|it| it.1).zip(state.operators.get(&id)).context("no such seat")?;
        let terms = DepositTerms { account: me.account.0, refund_key: key };
        let announcement_script = RosterAnnouncement::announcement_script(state.founding_context());
        let (mut batons, mut upkeep) = (BTreeSet::new(), BTreeSet::from([announcement_script]));
        for context in state.rosters.iter().filter_map(|(id, _)| state.context(*id).ok()) {
            batons.insert(context.baton().script_pubkey());
            upkeep.extend(
                EscapeKind::ALL
                    .map(|kind| context.escape_paths(kind).stake_output.script_pubkey().into()),
            );
            upkeep.insert(DepositOutput::new(context, &terms).script_pubkey().into());
        }
        let own = [
            (KeyOutput::wallet(key), Item::Wallet),
            (KeyOutput::stake_output(key), Item::StakeOutputs),
            (KeyOutput::receipt(key), Item::Receipts),
        ];
        let own = own.map(|(output, item)| (output.script_pubkey().into(), item));
        Ok(Self { id, settings: state.settings(), own, batons, upkeep })
    }

    pub fn scripts(&self) -> Vec<ScriptBuf> {
        self.own.iter().map(|(script, _)| script.clone()).collect()
    }

    pub fn is_upkeep(&self, output: &TxOut) -> bool {
        self.upkeep.contains(&output.script_pubkey)
    }

    /// Which item of the books an output counts under, if it pays this key.
    pub fn holding(&self, output: &TxOut) -> Option<Item> {
        self.own.iter().find(|it| it.0 == output.script_pubkey).map(|it| it.1)
    }

    /// The lot that it claims, if it is one of the key's Claims.
    pub fn claimed_by(&self, transaction: &Transaction, inputs: &Inputs) -> Option<u64> {
        let tag = ClaimTag::read(transaction).filter(|_| inputs.has(Item::StakeOutputs))?;
        (tag.claimant == Claimant::Operator(self.id)).then_some(tag.lot)
    }

    pub fn post(&self, block: u32, transaction: &Transaction, inputs: &Inputs) -> Posting {
        let txid = transaction.compute_txid();
        let mut posting = Posting { block, txid, what: "Received", changes: Vec::new() };
        inputs.own.iter().for_each(|(item, value)| posting.add(*item, -units(*value)));
        for output in &transaction.output {
            self.holding(output).inspect(|item| posting.add(*item, units(output.value)));
        }
        let is_burnt = |it: &TxOut| {
            it.script_pubkey.is_op_return() || it.script_pubkey == ScriptBuf::new_p2a()
        };
        if inputs.own.is_empty() {
            let (received, refunded) = (posting.net(), posting.net().min(units(inputs.upkeep)));
            if refunded > 0 {
                posting.what = "Refund";
                posting.add(Item::Upkeep, refunded);
            }
            posting.add(Item::PaidIn, received - refunded);
        } else if let Some(credit) = self.credit_of(transaction, inputs) {
            self.post_payout(&mut posting, transaction, credit);
        } else if self.claimed_by(transaction, inputs).is_some() {
            posting.what = "Claim";
            posting.add(Item::Staked, units(transaction.output[0].value));
            posting.add(Item::ClaimFees, posting.net());
        } else if inputs.has(Item::Staked) && transaction.output.iter().all(is_burnt) {
            posting.what = "Challenge or Veto";
            posting.add(Item::StakesLost, posting.net());
        } else {
            self.post_spend(&mut posting, transaction, inputs);
        }
        for (item, value) in &inputs.older {
            [*item, Item::PaidIn].into_iter().for_each(|item| posting.add(item, units(*value)));
        }
        posting
    }

    fn credit_of(&self, transaction: &Transaction, inputs: &Inputs) -> Option<Amount> {
        let [baton, receipt, ..] = &transaction.output[..] else { return None };
        let is_payout = inputs.own.len() < transaction.input.len()
            && self.batons.contains(&*baton.script_pubkey)
            && self.holding(receipt) == Some(Item::Receipts);
        Payout::credit_stated_by(transaction).filter(|_| is_payout)
    }

    /// Posts a Payout. Whatever the operator puts into batons is counted with the miner's fee.
    fn post_payout(&self, posting: &mut Posting, payout: &Transaction, credit: Amount) {
        let mut users = &payout.output[Payout::FIRST_USER_VOUT as usize..];
        if credit == Amount::ZERO {
            users = &[];
        } else if let [before @ .., last] = users
            && self.holding(last) == Some(Item::Wallet)
            && !self.could_be_users(users, credit)
        {
            users = before;
        }
        let fronted = sum(users.iter());
        // A withdrawal to the key's own wallet is money that comes in from Quay.
        let paid_in = sum(users.iter().filter(|it| self.holding(it).is_some()));
        posting.what = "Payout";
        posting.add(Item::Fronted, fronted);
        posting.add(Item::Earned, units(credit) - fronted);
        posting.add(Item::PaidIn, paid_in);
        posting.add(Item::PayoutFees, posting.net() + fronted - paid_in);
    }

    /// Whether withdrawals of these amounts could have earned `credit`. If not, a last output that
    /// pays the wallet is change. Change can be mistaken for a withdrawal only if it is less than
    /// the batch's fee for bytes.
    fn could_be_users(&self, outputs: &[TxOut], credit: Amount) -> bool {
        let millionths = u64::from(self.settings.fee_millionths);
        let least = outputs.iter().map(|it| it.value + it.value / 1_000_000 * millionths);
        outputs.iter().all(|it| it.value >= self.settings.withdrawal_min)
            && least.sum::<Amount>() <= credit
    }

    fn post_spend(&self, posting: &mut Posting, transaction: &Transaction, inputs: &Inputs) {
        let others = transaction.output.iter().filter(|it| self.holding(it).is_none());
        let upkeep = sum(others.clone().filter(|it| self.is_upkeep(it)));
        let (sent, lot) = (sum(others) - upkeep, units(inputs.lot));
        let has_others_input = inputs.own.len() < transaction.input.len();
        let (what, fee) = match () {
            () if lot > 0 && inputs.has(Item::Receipts) => ("Redeem", Item::ClaimFees),
            () if lot > 0 => ("Take", Item::ClaimFees),
            () if inputs.has(Item::Staked) => ("Stake taken back", Item::ClaimFees),
            () if inputs.has(Item::Receipts) && has_others_input => ("Release", Item::ClaimFees),
            () if inputs.has(Item::Receipts) => ("Merge or Cash", Item::ClaimFees),
            () if inputs.has(Item::StakeOutputs) => ("Stake outputs split", Item::ClaimFees),
            () if has_others_input => ("Fee bump", Item::BumpFees),
            () => ("Coins sorted", Item::WalletFees),
        };
        posting.what = if sent > 0 && lot == 0 { "Sent" } else { what };
        posting.add(Item::Repaid, lot);
        posting.add(Item::Upkeep, -upkeep);
        posting.add(Item::PaidOut, -sent);
        posting.add(fee, posting.net() + upkeep + sent - lot);
    }
}

impl Inputs {
    /// The lot that the transaction spends, if it is a Redeem: one other's input, and then only
    /// receipts. A Release may have that shape too, but is of version 3.
    pub fn redeemed_by(&self, transaction: &Transaction) -> Option<OutPoint> {
        let (first, rest) = transaction.input.split_first()?;
        let is_redeem = transaction.version == Version::TWO
            && self.has(Item::Receipts)
            && self.own.len() == rest.len()
            && self.own.iter().all(|it| it.0 == Item::Receipts);
        is_redeem.then_some(first.previous_output)
    }

    pub fn has(&self, item: Item) -> bool {
        self.own.iter().any(|it| it.0 == item)
    }
}

fn sum<'a>(outputs: impl Iterator<Item = &'a TxOut>) -> i64 {
    outputs.map(|it| units(it.value)).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "the change counts as paid to users")] // Known issue N941.
    fn change_that_is_less_than_a_batchs_fees_is_no_withdrawal() {
        let output = |tag, units| TxOut {
            value: Amount::from_sat(units),
            script_pubkey: ScriptBuf::from(vec![tag]),
        };
        let own = [(0, Item::Wallet), (1, Item::StakeOutputs), (2, Item::Receipts)];
        let rules = Rules {
            id: OperatorId(0),
            settings: &Settings::new(params::Params::production()),
            own: own.map(|(tag, item)| (output(tag, 0).script_pubkey, item)),
            batons: BTreeSet::new(),
            upkeep: BTreeSet::new(),
        };
        let fronted = |change| {
            let payout = Transaction {
                version: Version(3),
                lock_time: bitcoin::absolute::LockTime::ZERO,
                input: Vec::new(),
                output: vec![output(3, 330), output(2, 330), output(4, 900_000), output(0, change)],
            };
            let txid = payout.compute_txid();
            let mut posting = Posting { block: 1, txid, what: "", changes: Vec::new() };
            rules.post_payout(&mut posting, &payout, Amount::from_sat(1_200_000));
            posting.get(Item::Fronted)
        };
        assert_eq!(fronted(5_000_000), 900_000);
        assert_eq!(fronted(144_765), 900_000, "the change counts as paid to users");
    }
}
