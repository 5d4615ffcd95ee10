//! Every transaction of an operator's key on Keelchain's best chain, in memory.
//!
//! A block's postings are entered together, after every call that they need. So a reading may fail or
//! be dropped at any point, and the next one goes on from the same block.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, ensure};
use bitcoin::{Amount, OutPoint, Transaction, TxOut};
use books::Item;
use futures::{StreamExt, TryStreamExt, stream};
use keel_client::{Client, Connected, Event, Follower, Mode, RpcBlockId};
use params::KeelHeight;
use quay_state::State;
use tx_graph::{ClaimTag, OperatorId, PromptTake};

use super::last_output::BatchSizes;
use super::posting::{Inputs, Posting, Rules, is_claim};

/// The books start two weeks before the founding, which is time enough to have funded a key for it.
const BEFORE_FOUNDING_BLOCKS: u32 = 14 * books::DAY_BLOCKS;
/// How many of a transaction's inputs are looked up at once.
const LOOKUPS_MAX: usize = 8;

/// An output that the key paid for and may get back, though it has none of the key's scripts.
#[derive(Debug, Clone, Copy)]
pub(super) struct Pledge {
    /// Whether it is a Claim's Take connector. If not, it is a migration fee.
    is_stake: bool,
    value: Amount,
    pub mined: u32,
    pub spent: Option<u32>,
}

pub(super) struct Journal {
    keelchain: Client,
    founded_at: u32,
    cursor: Option<RpcBlockId>,
    /// In order of block height.
    postings: Vec<Posting>,
    /// The time in the header of each block that has a posting, by height.
    times_s: BTreeMap<u32, u32>,
    pledges: BTreeMap<OutPoint, Pledge>,
    /// The lots that the key's prompt Takes have spent, each with the height of that.
    promptly_taken: BTreeMap<OutPoint, u32>,
    /// Outputs that the key has had since the start. One that isn't here is older.
    made: BTreeSet<OutPoint>,
}

impl Journal {
    /// An empty journal, for a bridge that was founded at that block.
    pub fn new(keelchain: Client, KeelHeight(founded_at): KeelHeight) -> Self {
        let (cursor, postings, times_s, pledges, promptly_taken, made) = Default::default();
        Self { keelchain, founded_at, cursor, postings, times_s, pledges, promptly_taken, made }
    }

    /// It reads the blocks after this one.
    pub fn start(&self) -> u32 {
        self.founded_at.saturating_sub(BEFORE_FOUNDING_BLOCKS)
    }

    pub fn postings(&self) -> &[Posting] {
        &self.postings
    }

    pub fn time_s(&self, posting: &Posting) -> u32 {
        self.times_s[&posting.block]
    }

    pub fn after(&self, block: u32) -> impl Iterator<Item = &Posting> {
        self.postings[self.postings.partition_point(|it| it.block <= block)..].iter()
    }

    pub fn total(&self, item: Item) -> i64 {
        self.postings.iter().map(|it| it.get(item)).sum()
    }

    pub fn take_connector(&self, outpoint: &OutPoint) -> Option<Pledge> {
        self.pledges.get(outpoint).copied()
    }

    /// Tells change from withdrawals. It is done anew for each statement, since a block may have
    /// been read with a state that is older than its Payouts.
    pub fn read_last_outputs(&mut self, sizes: &BatchSizes) {
        for posting in &mut self.postings {
            posting.read_last_output(|it, last| {
                sizes.is_withdrawal((it.txid, it.block), it.credit(), last)
            });
        }
    }

    /// Reads up to Keelchain's tip, and returns that.
    pub async fn catch_up(&mut self, state: &State, id: OperatorId) -> anyhow::Result<RpcBlockId> {
        let rules = Rules::new(state, id)?;
        let cursor = match self.cursor {
            Some(cursor) => Some(cursor),
            None => self.keelchain.block_at(self.start()).await?,
        };
        let cursor = cursor.context("its Keelchain node is behind")?;
        let mode = Mode::Transactions(rules.scripts());
        let mut follower = Follower::new(self.keelchain.clone(), cursor, mode);
        loop {
            let polled = follower.poll(Duration::ZERO).await;
            // The cursor may be an orphan that only another of the operator's nodes ever had.
            self.cursor.take_if(|_| matches!(polled, Err(keel_client::Error::UnknownCursor(_))));
            let Some(event) = polled? else { break };
            match &event {
                Event::Connected(block) => self.connect(&rules, block).await?,
                Event::Disconnected { parent, .. } => self.forget_after(parent.height),
            }
            self.cursor = Some(event.cursor());
            if matches!(event, Event::Connected(Connected { is_tip: true, .. })) {
                break;
            }
        }
        let (tip, buried) = (follower.cursor(), state.keelchain().buried);
        self.find_silent_endings(&rules, tip, buried.height.0).await?;
        let own = self.keelchain.block_at(buried.height.0).await?;
        ensure!(
            tip.height >= buried.height.0 && own.is_some_and(|it| it.hash == buried.hash),
            "its Keelchain node lacks block {}, which Quay takes as buried",
            buried.height
        );
        Ok(tip)
    }

    async fn connect(&mut self, rules: &Rules, block: &Connected) -> anyhow::Result<()> {
        let (height, mut postings) = (block.id.height, Vec::new());
        self.forget_after(height - 1);
        let (spent, made): (Vec<_>, Vec<_>) =
            block.activity.iter().partition(|it| it.spent_by.is_some());
        self.made.extend(made.iter().map(|it| it.outpoint));
        let own =
            BTreeMap::from_iter(spent.iter().filter_map(|it| {
                Some((it.outpoint, (rules.holding(&it.output)?, it.output.value)))
            }));
        let is_of_earlier_bridge = self.served_earlier_bridge(height)
            || (height <= self.founded_at
                && made.iter().any(|it| rules.holding(&it.output) != Some(Item::Wallet)));
        for transaction in &block.transactions {
            if let Some((lot, value)) = self.promptly_taken_by(rules, transaction).await? {
                self.promptly_taken.insert(lot, height);
                postings.push(rules.post_prompt_take(height, transaction, value));
                continue;
            }
            let inputs = self.spend(height, transaction, &own).await?;
            let posting = rules.post((height, is_of_earlier_bridge), transaction, &inputs);
            let (txid, is_claim) = (posting.txid, is_claim(transaction, &inputs));
            let is_payment = !inputs.own.is_empty() && posting.credit() == 0;
            for (vout, output) in (0..).zip(&transaction.output) {
                let (outpoint, value) = (OutPoint::new(txid, vout), output.value);
                let is_stake = is_claim && outpoint == ClaimTag::take_connector_of(txid);
                if is_stake || (is_payment && rules.is_migration_fee(output)) {
                    let pledge = Pledge { is_stake, value, mined: height, spent: None };
                    self.pledges.insert(outpoint, pledge);
                }
            }
            postings.push(posting);
        }
        if !postings.is_empty() {
            self.times_s.insert(height, block.header.time);
        }
        self.postings.extend(postings);
        Ok(())
    }

    /// The lot that `transaction` takes and its value, if it is a prompt Take of this key's. Such a
    /// Take spends none of the key's coins, so only the key's signature tells it from a gift.
    async fn promptly_taken_by(
        &self,
        rules: &Rules,
        transaction: &Transaction,
    ) -> anyhow::Result<Option<(OutPoint, Amount)>> {
        if PromptTake::key_of(transaction) != Some(rules.key) {
            return Ok(None);
        }
        let outpoint = transaction.input[0].previous_output;
        let (_, lot) = self.look_up((0, outpoint)).await?;
        Ok(PromptTake::is_signed_by(transaction, &lot, rules.key).then_some((outpoint, lot.value)))
    }

    /// Whether a prompt Take of this key's has spent the lot at `outpoint`.
    pub fn has_promptly_taken(&self, outpoint: OutPoint) -> bool {
        self.promptly_taken.contains_key(&outpoint)
    }

    /// Whether the key had stake outputs or receipts by `height`, though this bridge didn't exist.
    fn served_earlier_bridge(&self, height: u32) -> bool {
        let mut earlier = self.postings.iter().take_while(|it| it.block <= height);
        height <= self.founded_at
            && earlier.any(|it| it.get(Item::StakeOutputs) != 0 || it.get(Item::Receipts) != 0)
    }

    fn forget_after(&mut self, height: u32) {
        self.postings.truncate(self.postings.partition_point(|it| it.block <= height));
        self.promptly_taken.retain(|_, mined| *mined <= height);
        self.pledges.retain(|_, pledge| pledge.mined <= height);
        for pledge in self.pledges.values_mut() {
            pledge.spent = pledge.spent.filter(|it| *it <= height);
        }
    }

    /// Sorts a transaction's inputs, and notes the pledges that it spends. `own` has those that pay
    /// the key's scripts.
    async fn spend(
        &mut self,
        height: u32,
        transaction: &Transaction,
        own: &BTreeMap<OutPoint, (Item, Amount)>,
    ) -> anyhow::Result<Inputs> {
        let (mut inputs, mut others) = (Inputs::default(), Vec::new());
        for (nth, outpoint) in transaction.input.iter().map(|it| it.previous_output).enumerate() {
            match (own.get(&outpoint), self.pledges.get(&outpoint)) {
                (Some(&own), _) => {
                    inputs.own.push(own);
                    inputs.older.extend((!self.made.contains(&outpoint)).then_some(own));
                }
                (None, Some(it)) if it.is_stake => inputs.own.push((Item::Staked, it.value)),
                (None, Some(it)) => inputs.migration_fees.push(it.value),
                (None, None) => others.push((nth, outpoint)),
            }
        }
        if others.len() < transaction.input.len() {
            let lookups = stream::iter(others).map(|it| self.look_up(it));
            inputs.others = lookups.buffered(LOOKUPS_MAX).try_collect().await?;
        }
        for input in &transaction.input {
            self.pledges.entry(input.previous_output).and_modify(|it| it.spent = Some(height));
        }
        Ok(inputs)
    }

    /// Posts the transactions that spent pledges without touching any of the key's scripts, which
    /// the follower therefore missed: a Challenge, a Veto, a Take that pays a rotated-to key, a
    /// drain, or a Sweep. A Sweep waits until it is `buried`, since it mints only then.
    async fn find_silent_endings(
        &mut self,
        rules: &Rules,
        tip: RpcBlockId,
        buried: u32,
    ) -> anyhow::Result<()> {
        let open = self.pledges.iter().filter(|(_, pledge)| pledge.spent.is_none());
        let open = Vec::from_iter(open.map(|(outpoint, _)| *outpoint));
        if open.is_empty() {
            return Ok(());
        }
        let mut endings = BTreeMap::new();
        for (outpoint, spender) in open.iter().zip(self.keelchain.spenders(&open).await?) {
            let Some((txid, Some(block))) = spender.map(|it| (it.txid, it.block)) else { continue };
            let block = self.keelchain.header_info(block).await?.context("a block is gone")?.id;
            let spend = self.transaction(txid).await?;
            // A Refund needs a relative timelock, and a Sweep has none.
            let mut input = spend.input.iter().filter(|it| it.previous_output == *outpoint);
            let is_sweep = !self.pledges[outpoint].is_stake
                && !input.any(|it| it.sequence.is_relative_lock_time());
            if block.height <= tip.height && (!is_sweep || block.height <= buried) {
                endings.insert(txid, (block, spend, is_sweep));
            }
        }
        let is_still_best = self.keelchain.block_at(tip.height).await? == Some(tip);
        ensure!(is_still_best, "Keelchain had a reorg meanwhile");
        for (RpcBlockId { height, hash }, spend, is_sweep) in endings.into_values() {
            self.times_s.insert(height, self.keelchain.header(hash).await?.time);
            let inputs = self.spend(height, &spend, &BTreeMap::new()).await?;
            let posting = match is_sweep {
                true => rules.post_sweep(height, &spend, &inputs),
                false => rules.post((height, self.served_earlier_bridge(height)), &spend, &inputs),
            };
            let place = self.postings.partition_point(|it| it.block <= height);
            self.postings.insert(place, posting);
        }
        Ok(())
    }

    async fn look_up(&self, (nth, spent): (usize, OutPoint)) -> anyhow::Result<(usize, TxOut)> {
        Ok((nth, self.transaction(spent.txid).await?.tx_out(spent.vout as usize)?.clone()))
    }

    async fn transaction(&self, txid: bitcoin::Txid) -> anyhow::Result<Transaction> {
        let found = self.keelchain.transaction(txid).await?;
        Ok(found.with_context(|| format!("its Keelchain node lacks {txid}"))?.transaction)
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::constants::genesis_block;
    use books::units;
    use keel_client::Activity;
    use testkit::world::{By, RATE, World, coins};
    use tx_graph::{DepositTerms, Payment, Refund, output::DepositOutput};

    use super::*;

    #[tokio::test]
    async fn a_refunded_migration_fee_costs_only_its_refunds_fee() {
        let (mut world, id) = (World::new(), OperatorId(0));
        let (coin, context) = (world.operator_coin(0), world.state.latest_context());
        let wallet = context.wallet(id).unwrap();
        let refund_key = world.cast.operators[0].x_only_public_key().0;
        let terms = DepositTerms::new(By::Operator(0).key().id().0, refund_key);
        let outputs = vec![DepositOutput::new(context, &terms).holding(coins(1) / 100)];
        let fee = Payment { funding: vec![coin], outputs, fee_rate: RATE }.draft(wallet).unwrap();
        let (deposit, destination) = (fee.coin(0).unwrap(), wallet.script_pubkey().into());
        let refund = Refund { deposit, terms, destination, fee_rate: RATE }.draft(context).unwrap();
        let (header, output) =
            (genesis_block(bitcoin::Network::Regtest).header, wallet.holding(coin.value));
        let block = Connected {
            id: RpcBlockId { height: 1, hash: header.block_hash() },
            header,
            transactions: vec![fee.unsigned().clone(), refund.unsigned().clone()],
            activity: vec![Activity {
                outpoint: coin.outpoint,
                output,
                spent_by: Some(fee.txid()),
            }],
            is_tip: true,
        };
        // These postings need no call.
        let mut journal = Journal::new(Client::new("http://127.0.0.1:0"), KeelHeight(0));
        journal.connect(&Rules::new(&world.state, id).unwrap(), &block).await.unwrap();
        let totals = [Item::Upkeep, Item::PaidIn].map(|it| journal.total(it));
        assert_eq!(totals, [-units(refund.fee()), units(coin.value)]);
    }
}
