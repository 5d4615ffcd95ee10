//! Every transaction of an operator's key on Keelchain's best chain, in memory.
//!
//! A block's postings are entered together, after every call that they need. So a reading may fail or
//! be dropped at any point, and the next one goes on from the same block.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, ensure};
use bitcoin::{Amount, OutPoint, Transaction};
use books::Item;
use keel_client::{Client, Connected, Event, Follower, Mode, RpcBlockId};
use quay_state::State;
use tx_graph::{ClaimTag, OperatorId};

use super::posting::{Inputs, Posting, Rules};

/// The output of a Claim that holds its stake.
#[derive(Debug, Clone, Copy)]
pub(super) struct TakeConnector {
    pub stake: Amount,
    pub mined: u32,
    pub spent: Option<u32>,
}

pub(super) struct Journal {
    keelchain: Client,
    start: u32,
    cursor: Option<RpcBlockId>,
    /// In order of block height.
    postings: Vec<Posting>,
    /// The time in the header of each block that has a posting, by height.
    times_s: BTreeMap<u32, u32>,
    take_connectors: BTreeMap<OutPoint, TakeConnector>,
    /// Outputs that the key has had since the start. One that isn't here is older.
    made: BTreeSet<OutPoint>,
    /// Outputs that it paid as upkeep. A migration's fee comes back if it is never swept.
    upkeep: BTreeMap<OutPoint, Amount>,
}

impl Journal {
    /// An empty journal, which will read the blocks after height `start`.
    pub fn new(keelchain: Client, start: u32) -> Self {
        let (cursor, postings, times_s, take_connectors, made, upkeep) = Default::default();
        Self { keelchain, start, cursor, postings, times_s, take_connectors, made, upkeep }
    }

    pub fn start(&self) -> u32 {
        self.start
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

    pub fn take_connector(&self, outpoint: &OutPoint) -> Option<TakeConnector> {
        self.take_connectors.get(outpoint).copied()
    }

    /// Reads up to Keelchain's tip, and returns that.
    pub async fn catch_up(&mut self, state: &State, id: OperatorId) -> anyhow::Result<RpcBlockId> {
        let rules = Rules::new(state, id)?;
        let cursor = match self.cursor {
            Some(cursor) => Some(cursor),
            None => self.keelchain.block_at(self.start).await?,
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
        self.find_silent_endings(&rules, tip).await?;
        let own = self.keelchain.block_at(buried.height.0).await?;
        ensure!(
            tip.height >= buried.height.0 && own.is_some_and(|it| it.hash == buried.hash),
            "its Keelchain node lacks block {}, which Quay takes as buried",
            buried.height
        );
        Ok(tip)
    }

    async fn connect(&mut self, rules: &Rules<'_>, block: &Connected) -> anyhow::Result<()> {
        let (height, mut postings) = (block.id.height, Vec::new());
        self.forget_after(height - 1);
        let (spent, made): (Vec<_>, Vec<_>) =
            block.activity.iter().partition(|it| it.spent_by.is_some());
        self.made.extend(made.iter().map(|it| it.outpoint));
        let spent = BTreeMap::from_iter(spent.iter().map(|it| (it.outpoint, &it.output)));
        for transaction in &block.transactions {
            let mut inputs = self.spend_take_connectors(height, transaction).await?;
            for outpoint in transaction.input.iter().map(|it| it.previous_output) {
                let own = spent.get(&outpoint).and_then(|it| Some((rules.holding(it)?, it.value)));
                inputs.own.extend(own);
                inputs.older.extend(own.filter(|_| !self.made.contains(&outpoint)));
                inputs.upkeep += self.upkeep.get(&outpoint).copied().unwrap_or_default();
            }
            if let Some(lot) = inputs.redeemed_by(transaction) {
                inputs.lot = self.value_of(lot).await?;
            }
            let posting = rules.post(height, transaction, &inputs);
            if posting.get(Item::Upkeep) < 0 {
                let paid = (0..).zip(&transaction.output).filter(|(_, it)| rules.is_upkeep(it));
                self.upkeep
                    .extend(paid.map(|(vout, it)| (OutPoint::new(posting.txid, vout), it.value)));
            }
            if rules.claimed_by(transaction, &inputs).is_some() {
                let take_connector = TakeConnector {
                    stake: transaction.output[0].value,
                    mined: height,
                    spent: None,
                };
                self.take_connectors
                    .insert(ClaimTag::take_connector_of(posting.txid), take_connector);
            }
            postings.push(posting);
        }
        if !postings.is_empty() {
            self.times_s.insert(height, block.header.time);
        }
        self.postings.extend(postings);
        Ok(())
    }

    fn forget_after(&mut self, height: u32) {
        self.postings.truncate(self.postings.partition_point(|it| it.block <= height));
        self.take_connectors.retain(|_, take_connector| take_connector.mined <= height);
        self.take_connectors.values_mut().for_each(|take_connector| {
            take_connector.spent = take_connector.spent.filter(|it| *it <= height)
        });
    }

    /// Notes the Take connectors that a transaction spends, and looks up the lot that it takes.
    async fn spend_take_connectors(
        &mut self,
        height: u32,
        spend: &Transaction,
    ) -> anyhow::Result<Inputs> {
        let spent = Vec::from_iter(spend.input.iter().map(|it| it.previous_output));
        let mut inputs = Inputs::default();
        // A Take spends the lot and then the Take connector, and a Challenge the Take connector and
        // then the Release connector.
        if let [lot, take_connector] = spent[..]
            && self.take_connectors.contains_key(&take_connector)
            && !self.take_connectors.contains_key(&lot)
            && !self.made.contains(&lot)
        {
            inputs.lot = self.value_of(lot).await?;
        }
        for outpoint in &spent {
            if let Some(take_connector) = self.take_connectors.get_mut(outpoint) {
                take_connector.spent = Some(height);
                inputs.own.push((Item::Staked, take_connector.stake));
            }
        }
        Ok(inputs)
    }

    /// Posts the transactions that ended this key's claims without touching any of its scripts,
    /// which the follower therefore missed: a Challenge, a Veto, or a Take that pays a rotated-to
    /// key.
    async fn find_silent_endings(
        &mut self,
        rules: &Rules<'_>,
        tip: RpcBlockId,
    ) -> anyhow::Result<()> {
        let open = self
            .take_connectors
            .iter()
            .filter(|(_, take_connector)| take_connector.spent.is_none());
        let open = Vec::from_iter(open.map(|(outpoint, _)| *outpoint));
        if open.is_empty() {
            return Ok(());
        }
        let mut endings = BTreeMap::new();
        for spender in self.keelchain.spenders(&open).await?.into_iter().flatten() {
            let Some(block) = spender.block else { continue };
            let block = self.keelchain.header_info(block).await?.context("a block is gone")?;
            if block.id.height <= tip.height {
                endings.insert(spender.txid, (block.id, self.transaction(spender.txid).await?));
            }
        }
        let is_still_best = self.keelchain.block_at(tip.height).await? == Some(tip);
        ensure!(is_still_best, "Keelchain had a reorg meanwhile");
        for (RpcBlockId { height, hash }, spend) in endings.into_values() {
            self.times_s.insert(height, self.keelchain.header(hash).await?.time);
            let inputs = self.spend_take_connectors(height, &spend).await?;
            let place = self.postings.partition_point(|it| it.block <= height);
            self.postings.insert(place, rules.post(height, &spend, &inputs));
        }
        Ok(())
    }

    async fn value_of(&self, lot: OutPoint) -> anyhow::Result<Amount> {
        Ok(self.transaction(lot.txid).await?.tx_out(lot.vout as usize)?.value)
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
        let terms = DepositTerms { account: By::Operator(0).key().id().0, refund_key };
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
        let mut journal = Journal::new(Client::new("http://127.0.0.1:0"), 0);
        journal.connect(&Rules::new(&world.state, id).unwrap(), &block).await.unwrap();
        let totals = [Item::Upkeep, Item::PaidIn].map(|it| journal.total(it));
        assert_eq!(totals, [-units(refund.fee()), units(coin.value)]);
    }
}
