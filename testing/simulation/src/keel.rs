//! Keelchain, the transactions on their way to it, and what nodes ask of it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bitcoin::{Amount, Block, FeeRate, OutPoint, SignedAmount, Transaction, Txid};
use crew::probe;
use keelchain::{
    Ledger, Strangers,
    chain::{Chain, Mined},
};
use operator::{Mempool, Spending};
use params::{KeelHeight, Params};
use quay_state::bridge::KeelBlockId;
use tx_graph::{ClaimTag, OperatorId};

use crate::Seat;

/// A block that no reorg of the simulation removes. It is not read from the bridge's settings.
pub(crate) const BURIED_DEPTH: u32 = 6;
/// What the deepest reorg costs. Every deadline leaves room for that.
const LOST_BLOCKS_BORNE: u32 = BURIED_DEPTH;
/// An operator believes a going rate of up to 20 times the normal one, however young its batch.
const BELIEVED_AT_ONCE: FeeRate = FeeRate::from_sat_per_vb_u32(200);

/// What one call sends.
#[derive(Clone)]
pub(crate) enum Parcel {
    /// Each in turn.
    Each(Vec<Transaction>),
    /// A parent and its child, as one.
    Package(Vec<Transaction>),
}

/// What members' own nodes have, where that is not Keelchain's best chain.
#[derive(Default)]
pub(crate) struct OwnNodes {
    /// Keelchain as it was just before each of its last blocks, newest first.
    pub(crate) past: VecDeque<Ledger>,
    pub(crate) copies: BTreeMap<Seat, Keel>,
}

pub(crate) struct Keel {
    pub(crate) ledger: Ledger,
    /// The tick at which a fee spike ends.
    pub(crate) crowded_until: u32,
    /// The tick until which the mempool is lost before each block.
    pub(crate) forgetful_until: u32,
    /// The newest block that a reorg made, or that was mined from a lost mempool.
    pub(crate) calm_since: KeelHeight,
    /// The heights of all such blocks. They gave nobody's transaction a fair chance.
    lost: BTreeSet<KeelHeight>,
    /// The highest going rate that an operator was told at each tip.
    pub(crate) quoted: BTreeMap<KeelHeight, FeeRate>,
    /// The tips at which each operator sent a spend of an output, or saw one in the mempool that paid
    /// the going rate.
    tried: BTreeMap<(OperatorId, OutPoint), BTreeSet<KeelHeight>>,
    /// The tips at which each operator started, and so forgot those.
    started: BTreeSet<(OperatorId, KeelHeight)>,
    /// Each with the tick at which it arrives.
    in_flight: Vec<(u32, Parcel)>,
    /// What a miner of another branch may have heard of, each with the tip at which it was last sent.
    heard: BTreeMap<Txid, (KeelHeight, Transaction)>,
    /// The tip at which each of those was first sent.
    pub(crate) first_sent: BTreeMap<Txid, KeelHeight>,
    /// All that it has ever heard of that could be Sweeps of deposits.
    kept: BTreeMap<Txid, Transaction>,
}

impl Keel {
    pub(crate) fn new(ledger: Ledger) -> Self {
        let calm_since = KeelHeight(ledger.chain().tip().height);
        let (quoted, tried, in_flight, heard) = Default::default();
        Self {
            ledger,
            crowded_until: 0,
            forgetful_until: 0,
            calm_since,
            lost: BTreeSet::new(),
            quoted,
            tried,
            started: BTreeSet::new(),
            in_flight,
            heard,
            first_sent: BTreeMap::new(),
            kept: BTreeMap::new(),
        }
    }

    pub(crate) fn chain(&self) -> &Chain {
        self.ledger.chain()
    }

    pub(crate) fn tip(&self) -> KeelHeight {
        KeelHeight(self.chain().tip().height)
    }

    pub(crate) fn depth(&self, mined: &Mined) -> u32 {
        KeelHeight(mined.height).depth_at(self.tip())
    }

    /// How deep a transaction lies: 0 if it isn't mined.
    pub(crate) fn depth_of(&self, txid: Txid) -> u32 {
        self.chain().transaction(&txid).map_or(0, |mined| self.depth(mined))
    }

    pub(crate) fn is_spent_for_good(&self, outpoint: &OutPoint) -> bool {
        self.chain().spender(outpoint).is_some_and(|by| self.depth(by) >= BURIED_DEPTH)
    }

    pub(crate) fn block_id(&self, height: KeelHeight) -> Option<KeelBlockId> {
        self.chain().at(height.0).map(|block| KeelBlockId { height, hash: block.hash })
    }

    pub(crate) fn block(&self, height: KeelHeight) -> Option<Block> {
        let block = self.chain().at(height.0)?;
        let txdata = block.transactions.iter().map(|it| it.body.clone()).collect();
        Some(Block { header: block.header, txdata })
    }

    /// The going rate, times `times`.
    pub(crate) fn fee_rate(&self, times: u64) -> FeeRate {
        let units = self.ledger.estimate_units_per_vbyte() * times;
        FeeRate::from_sat_per_vb(units).expect("no block is bid up that far")
    }

    pub(crate) fn is_mempool_tight(&self) -> bool {
        let normal = keelchain::Rules::default().normal_units_per_vbyte;
        self.ledger.mempool().floor_units_per_vbyte() > u64::from(normal)
    }

    /// Notes the answer to an operator's questions.
    pub(crate) fn note_answer(&mut self, operator: OperatorId, answer: &Mempool) {
        let highest = self.quoted.entry(self.tip()).or_insert(answer.fee_rate);
        *highest = answer.fee_rate.max(*highest);
        let believed = answer.fee_rate.min(BELIEVED_AT_ONCE);
        for (outpoint, spending) in &answer.spendings {
            if matches!(spending, Spending::Waiting(it) if it.mining_rate() >= believed) {
                self.note_try(operator, *outpoint);
            }
        }
    }

    pub(crate) fn note_try(&mut self, operator: OperatorId, outpoint: OutPoint) {
        let tip = self.tip();
        self.tried.entry((operator, outpoint)).or_default().insert(tip);
    }

    pub(crate) fn note_start(&mut self, operator: OperatorId) {
        self.started.insert((operator, self.tip()));
    }

    /// How many blocks up to `tip` came after a try at spending `outpoint` that `operator` remembers.
    pub(crate) fn missed_blocks(
        &self,
        operator: OperatorId,
        outpoint: OutPoint,
        tip: KeelHeight,
    ) -> u32 {
        let mut starts = self.started.range((operator, KeelHeight(0))..(operator, tip));
        let since = starts.next_back().map_or(KeelHeight(0), |(_, at)| *at);
        self.tried
            .get(&(operator, outpoint))
            .map_or(0, |tips| tips.range(since..tip).count() as u32)
    }

    pub(crate) fn spending(&self, outpoint: &OutPoint) -> Spending {
        probe::spending(&self.ledger, outpoint)
    }

    pub(crate) fn post(&mut self, arrival_tick: u32, parcel: Parcel) {
        self.in_flight.push((arrival_tick, parcel));
    }

    pub(crate) fn deliver(&mut self, tick: u32) {
        let due: Vec<_> = self.in_flight.extract_if(.., |(arrival, _)| *arrival <= tick).collect();
        for (_, parcel) in due {
            match parcel {
                Parcel::Each(all) => all.into_iter().for_each(|it| _ = self.submit(it)),
                Parcel::Package(all) => {
                    all.iter().for_each(|transaction| self.leak(transaction));
                    let _refusals_are_usual = self.ledger.submit_package(all);
                }
            }
        }
    }

    /// Returns whether the mempool took it.
    pub(crate) fn submit(&mut self, transaction: Transaction) -> bool {
        self.leak(&transaction);
        self.ledger.submit(transaction).is_ok()
    }

    /// Pays the miner on the side, as if the transaction's rate were that much higher.
    pub(crate) fn bribe(&mut self, transaction: &Transaction, rate: FeeRate) {
        let units = rate.to_sat_per_vb_ceil() * transaction.vsize() as u64;
        let bribe = SignedAmount::from_sat(units.cast_signed());
        let _may_be_refused = self.ledger.prioritise(transaction.compute_txid(), bribe);
    }

    /// Pays the miner on the side, as if the transaction's fee were that much lower.
    pub(crate) fn oppose(&mut self, transaction: &Transaction, payment: Amount) {
        let by = SignedAmount::from_sat(-payment.to_sat().cast_signed());
        let _may_be_refused = self.ledger.prioritise(transaction.compute_txid(), by);
    }

    /// The opposite of [`Self::oppose`].
    pub(crate) fn favour(&mut self, transaction: &Transaction, payment: Amount) {
        let by = SignedAmount::from_sat(payment.to_sat().cast_signed());
        let _may_be_refused = self.ledger.prioritise(transaction.compute_txid(), by);
    }

    /// The size of the largest transaction that it has lately heard of that spends `outpoint`.
    pub(crate) fn rival_vbytes_max(&self, outpoint: OutPoint) -> u64 {
        let heard = self.heard.values().map(|(_, transaction)| transaction);
        let rivals = heard.filter(|it| it.input.iter().any(|it| it.previous_output == outpoint));
        rivals.map(|it| it.vsize() as u64).max().unwrap_or(0)
    }

    /// Lets a later reorg mine it.
    pub(crate) fn leak(&mut self, transaction: &Transaction) {
        let txid = transaction.compute_txid();
        let tip = self.tip();
        self.heard.insert(txid, (tip, transaction.clone()));
        self.first_sent.entry(txid).or_insert(tip);
        if has_commitment(transaction) {
            self.kept.entry(txid).or_insert_with(|| transaction.clone());
        }
    }

    /// Mines the first of these Sweeps that it has heard of, and nothing else.
    pub(crate) fn mine_kept_sweep(&mut self, mut txids: impl Iterator<Item = Txid>, now_ms: u64) {
        let Some(sweep) = txids.find_map(|txid| self.kept.get(&txid)) else { return };
        self.ledger.clear_mempool();
        let _may_be_ruled_out = self.ledger.submit(sweep.clone());
        self.ledger.mine(now_ms);
        self.note_reorg(self.tip().0 - 1);
    }

    /// Transactions that lost an input to one that is mined above `fork`, and Claims mined there.
    pub(crate) fn losers(&self, fork: u32) -> Vec<Transaction> {
        let has_lost = |txid: &Txid, transaction: &Transaction| {
            let spenders =
                transaction.input.iter().map(|it| self.chain().spender(&it.previous_output));
            spenders.flatten().any(|by| {
                by.height > fork
                    && (by.transaction.txid != *txid || ClaimTag::read(transaction).is_some())
            })
        };
        let losers = self.heard.iter().filter(|(txid, (_, it))| has_lost(txid, it));
        losers.map(|(_, (_, transaction))| transaction.clone()).collect()
    }

    /// Notes that a new branch has grown from the block at `fork`.
    pub(crate) fn note_reorg(&mut self, fork: u32) {
        self.calm_since = self.tip();
        self.lost.extend((fork + 1..=self.calm_since.0).map(KeelHeight));
    }

    /// How many of the blocks after `since`, up to `until`, count towards a deadline: those that were
    /// mined in the usual way and stand, and as many others as every deadline leaves room for.
    pub(crate) fn counted_blocks(&self, since: KeelHeight, until: KeelHeight) -> u32 {
        let lost = self.lost.iter().filter(|height| since < **height && **height <= until).count();
        until.since(since) - (lost as u32).saturating_sub(LOST_BLOCKS_BORNE)
    }

    pub(crate) fn mine(&mut self, tick: u32, now_ms: u64) {
        if tick >= self.crowded_until {
            self.ledger.set_strangers(Strangers::NONE);
        }
        if tick < self.forgetful_until {
            self.ledger.clear_mempool();
            self.calm_since = self.tip() + 1u32;
            self.lost.insert(self.calm_since);
        }
        self.ledger.mine(now_ms);
        let tip = self.tip();
        self.heard.retain(|_, (sent, _)| tip.since(*sent) <= Params::PAYOUT_BLOCKS.into());
        self.first_sent.retain(|txid, _| self.heard.contains_key(txid));
    }
}

/// A Sweep that spends only deposits ends with an output that commits to them.
pub(crate) fn has_commitment(transaction: &Transaction) -> bool {
    transaction.output.last().is_some_and(|output| output.script_pubkey.is_op_return())
}
