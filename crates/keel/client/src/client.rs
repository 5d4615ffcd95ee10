//! Reading Keelchain through Bitcoin Core's calls.

use crate::error::{check, found};
use crate::nodes::Nodes;
use crate::transport::Transport;
use crate::types::Hex;
use crate::{Activity, Coin, Cookie, Error, HeaderInfo, Located, RpcBlockId, Scan};
use backon::{ExponentialBuilder, Retryable};
use bitcoin::block::Header;
use bitcoin::{Amount, Block, BlockHash, FeeRate, OutPoint, ScriptBuf, Transaction, Txid};
use corepc_types::v31;
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use std::collections::{BTreeMap, HashSet};
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

/// Room for 400,000 outputs, and an end to a relay that never stops.
const SCAN_PAGES_MAX: usize = 100;
const ANOTHER_BLOCK: &str = "it is another block";

/// The pauses between tries for the node's one scan double from the first to the second.
const SCAN_PAUSES: [Duration; 2] = [Duration::from_millis(50), Duration::from_secs(1)];
/// The indexes that the calls here rely on, by the names of Core's options.
const INDEXES: [&str; 2] = ["txindex", "txospenderindex"];
/// Keelchain's, while its blocks have room.
const NORMAL_FEE_RATE: FeeRate = FeeRate::from_sat_per_vb_u32(10);

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
/// Takes a timeout of 5 seconds past 20 minutes, which is enough for a scan of any set of coins.
pub(crate) const DOUBLINGS_MAX: u32 = 8;

/// A client of a Keelchain node, with any others to move on to if that one falls silent or behind.
/// Clones share their connections and that choice. No call but a scan is repeated for having
/// failed at the same node: that is the caller's choice.
#[derive(Debug, Clone)]
pub struct Client {
    pub(crate) transport: Transport,
    pub(crate) normal_fee_rate: FeeRate,
}

#[derive(Deserialize)]
struct FoundActivity {
    activity: Vec<Activity>,
}

impl Client {
    /// Connects on first use.
    pub fn new(urls: impl Into<crate::NodeUrls>) -> Self {
        Self {
            transport: Transport::new(urls.into(), DEFAULT_TIMEOUT),
            normal_fee_rate: NORMAL_FEE_RATE,
        }
    }

    /// The going rate while the node has no estimate; 10 units a vbyte unless set.
    pub fn with_normal_fee_rate(self, normal_fee_rate: FeeRate) -> Self {
        Self { normal_fee_rate, ..self }
    }

    /// Logs in with this cookie file, and not with the one that the environment names.
    pub fn with_cookie_file(mut self, file: PathBuf) -> Self {
        let mut all = self.transport.nodes.all.clone();
        all.iter_mut()
            .for_each(|node| node.cookie = Cookie::new(&node.url.with_login(), Some(file.clone())));
        self.transport.nodes = Nodes::new(all);
        self
    }

    /// A POST to the node in use, logged in, for a proxy that passes on others' calls.
    pub fn raw_request(&self) -> Result<reqwest::RequestBuilder, Error> {
        let nodes = &self.transport.nodes;
        nodes.all[*nodes.choice().borrow()].request()
    }

    /// How long a call may take before it counts as unanswered; 30 s unless set.
    pub fn with_timeout(mut self, timeout: Duration) -> Self {
        self.transport.timeout = timeout;
        self
    }

    /// How long a call may take before it counts as unanswered.
    pub fn timeout(&self) -> Duration {
        self.transport.timeout
    }

    /// A client for large answers. It gives a call up only if the answer comes at under a kilobyte a
    /// second, or the node is silent for the timeout. That is doubled for each of the caller's
    /// `failures` so far, since a large answer also takes long to begin.
    pub fn patient(&self, failures: u32) -> Self {
        let timeout = self.timeout().saturating_mul(1 << failures.min(DOUBLINGS_MAX));
        let mut patient = self.clone().with_timeout(timeout);
        patient.transport.is_patient = true;
        patient
    }

    /// The best chain's newest block.
    #[tasks::boxed]
    pub async fn tip(&self) -> Result<RpcBlockId, Error> {
        let info: v31::GetBlockchainInfo =
            self.transport.call("getblockchaininfo", json!([])).await?;
        let info = info.into_model().map_err(Error::malformed)?;
        Ok(RpcBlockId { height: info.blocks, hash: info.best_block_hash })
    }

    /// The height of the best header, which is past the tip while the node is catching up.
    #[tasks::boxed]
    pub async fn header_height(&self) -> Result<u32, Error> {
        let info: v31::GetBlockchainInfo =
            self.transport.call("getblockchaininfo", json!([])).await?;
        Ok(info.into_model().map_err(Error::malformed)?.headers)
    }

    /// The indexes that the node lacks, or has not finished building.
    #[tasks::boxed]
    pub async fn missing_indexes(&self) -> Result<Vec<&'static str>, Error> {
        let kept: v31::GetIndexInfo = self.transport.call("getindexinfo", json!([])).await?;
        let is_missing = |name: &&str| !kept.0.get(*name).is_some_and(|index| index.synced);
        Ok(INDEXES.into_iter().filter(is_missing).collect())
    }

    /// The tip, as soon as it isn't `known`, or when `wait` has passed.
    #[tasks::boxed]
    pub async fn wait_for_tip(
        &self,
        known: BlockHash,
        wait: Duration,
    ) -> Result<RpcBlockId, Error> {
        // To Core a timeout of 0 means for ever.
        let wait_ms = u32::try_from(wait.as_millis()).unwrap_or(u32::MAX).max(1);
        self.transport.call_waiting("waitfornewblock", json!([wait_ms, known]), wait).await
    }

    /// The best chain's block at this height, if it is that long.
    #[tasks::boxed]
    pub async fn block_at(&self, height: u32) -> Result<Option<RpcBlockId>, Error> {
        const OUT_OF_RANGE: i32 = -8;
        match self.transport.call("getblockhash", json!([height])).await {
            Err(Error::Rpc { code: OUT_OF_RANGE, .. }) => Ok(None),
            outcome => Ok(Some(RpcBlockId { height, hash: outcome? })),
        }
    }

    /// Block 0: the cursor of a follower that wants everything.
    #[tasks::boxed]
    pub async fn genesis(&self) -> Result<RpcBlockId, Error> {
        self.block_at(0).await?.ok_or_else(|| Error::malformed("it has no genesis"))
    }

    /// The heights of each branch that a reorg has left behind.
    #[tasks::boxed]
    pub async fn lost_branches(&self) -> Result<Vec<RangeInclusive<u32>>, Error> {
        let tips: v31::GetChainTips = self.transport.call("getchaintips", json!([])).await?;
        let tips = tips.into_model().map_err(Error::malformed)?.0.into_iter();
        let heights = tips.filter_map(|tip| {
            Some(tip.height.checked_sub(tip.branch_length.checked_sub(1)?)?..=tip.height)
        });
        Ok(heights.collect())
    }

    /// Where a block of any branch stands, if Keelchain knows it.
    #[tasks::boxed]
    pub async fn header_info(&self, hash: BlockHash) -> Result<Option<HeaderInfo>, Error> {
        let info: Option<HeaderInfo> =
            found(self.transport.call("getblockheader", json!([hash, true])).await)?;
        check(info.is_none_or(|it| it.id.hash == hash), ANOTHER_BLOCK).map(|()| info)
    }

    /// The header of a block of any branch.
    #[tasks::boxed]
    pub async fn header(&self, hash: BlockHash) -> Result<Header, Error> {
        header_of(hash, self.transport.call("getblockheader", json!([hash, false])).await?)
    }

    /// A block of any branch.
    #[tasks::boxed]
    pub async fn block(&self, hash: BlockHash) -> Result<Block, Error> {
        let Hex::<Block>(block) = self.transport.call("getblock", json!([hash, 0])).await?;
        check(block.block_hash() == hash, ANOTHER_BLOCK).map(|()| block)
    }

    /// A transaction of the best chain or the mempool.
    #[tasks::boxed]
    pub async fn transaction(&self, txid: Txid) -> Result<Option<Located>, Error> {
        transaction_of(txid, self.transport.call("getrawtransaction", json!([txid, 1])).await)
    }

    /// The best chain's blocks at these heights, in one round trip.
    pub(crate) async fn blocks_at(&self, heights: &[u32]) -> Result<Vec<RpcBlockId>, Error> {
        let hashes = self
            .transport
            .batch("getblockhash", heights.iter().map(|it| json!([it])).collect::<Vec<_>>())
            .await?;
        heights
            .iter()
            .zip(hashes)
            .map(|(&height, hash)| Ok(RpcBlockId { height, hash: hash? }))
            .collect()
    }

    /// `header` for many blocks, in one round trip.
    pub(crate) async fn headers(&self, blocks: &[BlockHash]) -> Result<Vec<Header>, Error> {
        let calls = Vec::from_iter(blocks.iter().map(|hash| json!([hash, false])));
        let answers = self.transport.batch::<Hex<_>>("getblockheader", calls).await?;
        blocks.iter().zip(answers).map(|(hash, answer)| header_of(*hash, answer?)).collect()
    }

    /// `activity` for each of many blocks, in one round trip.
    pub(crate) async fn activity_by_block(
        &self,
        blocks: &[BlockHash],
        scripts: &[ScriptBuf],
    ) -> Result<Vec<Vec<Activity>>, Error> {
        let descriptors = descriptors(scripts);
        let calls = Vec::from_iter(blocks.iter().map(|hash| json!([[hash], descriptors, false])));
        let answers = self.transport.batch::<FoundActivity>("getdescriptoractivity", calls).await?;
        answers.into_iter().map(|answer| Ok(answer?.activity)).collect()
    }

    /// Some transactions of each of these blocks, which may be orphans.
    pub(crate) async fn transactions_in(
        &self,
        blocks: &[(BlockHash, Vec<Txid>)],
    ) -> Result<Vec<Vec<Transaction>>, Error> {
        let calls = blocks
            .iter()
            .flat_map(|(block, txids)| txids.iter().map(move |txid| json!([txid, 0, block])));
        let answers =
            self.transport.batch::<Hex<_>>("getrawtransaction", Vec::from_iter(calls)).await?;
        let mut answers = answers.into_iter().map(|answer| Ok(answer?.0));
        blocks.iter().map(|(_, txids)| answers.by_ref().take(txids.len()).collect()).collect()
    }

    /// An unspent output. `with_mempool` counts what the mempool makes and spends.
    #[tasks::boxed]
    pub async fn coin(
        &self,
        outpoint: OutPoint,
        with_mempool: bool,
    ) -> Result<Option<Coin>, Error> {
        self.transport.call("gettxout", json!([outpoint.txid, outpoint.vout, with_mempool])).await
    }

    /// `coin` for many outpoints in one round trip. The tip may move between them.
    #[tasks::boxed]
    pub async fn coins(
        &self,
        outpoints: &[OutPoint],
        with_mempool: bool,
    ) -> Result<Vec<Option<Coin>>, Error> {
        let calls =
            Vec::from_iter(outpoints.iter().map(|it| json!([it.txid, it.vout, with_mempool])));
        self.transport.batch("gettxout", calls).await?.into_iter().collect()
    }

    /// The confirmed coins of these scripts. A relay answers a large scan in pages, and a coin that is
    /// spent before its page is read is then left out.
    #[tasks::boxed]
    pub async fn scan(&self, scripts: &[ScriptBuf]) -> Result<Scan, Error> {
        self.scan_from(scripts, Amount::ZERO).await
    }

    /// As [`Client::scan`], but a relay may leave out coins under `value_min`.
    async fn scan_from(&self, scripts: &[ScriptBuf], value_min: Amount) -> Result<Scan, Error> {
        let asked = descriptors(scripts);
        let ScanPage { mut scan, mut next_after } = self.scan_page(json!(["start", asked])).await?;
        for _ in 0..SCAN_PAGES_MAX {
            let Some(mut after) = next_after else {
                return check_scan(&scan, scripts).map(|()| scan);
            };
            if value_min > Amount::ZERO {
                after.insert("amount_min".into(), value_min.to_btc().into());
            }
            let page = self.scan_page(json!(["start", asked, after])).await?;
            let tip_height = scan.tip.height;
            scan.unspents
                .extend(page.scan.unspents.into_iter().filter(|it| it.height <= tip_height));
            next_after = page.next_after;
        }
        Err(Error::malformed("a scan has too many pages"))
    }

    /// Core runs one scan at a time, and any of its callers can abort that. So this tries again, for
    /// as long as one call may take.
    async fn scan_page(&self, params: Value) -> Result<ScanPage, Error> {
        let attempt = || async {
            let reply: Box<RawValue> = self.transport.call("scantxoutset", params.clone()).await?;
            let ScanEnd { success } =
                serde_json::from_str(reply.get()).map_err(Error::malformed)?;
            success.then_some(()).ok_or(Error::ScanUnfinished)?;
            serde_json::from_str(reply.get()).map_err(Error::malformed)
        };
        let pauses = ExponentialBuilder::new()
            .with_min_delay(SCAN_PAUSES[0])
            .with_max_delay(SCAN_PAUSES[1])
            .with_jitter()
            .without_max_times();
        let started = tokio::time::Instant::now();
        let goes_on =
            |error: &Error| *error == Error::ScanUnfinished && started.elapsed() < self.timeout();
        attempt.retry(pauses).when(goes_on).await
    }

    /// The `OP_RETURN` scripts that directly follow an unspent payment of `value_min` or more to
    /// `script`, each after the height of its block.
    #[tasks::boxed]
    pub async fn memos(
        &self,
        script: ScriptBuf,
        value_min: Amount,
    ) -> Result<Vec<(u32, ScriptBuf)>, Error> {
        let found = self.scan_from(&[script], value_min).await?.unspents;
        let mut makers = BTreeMap::<_, Vec<_>>::new();
        for paid in found.iter().filter(|it| it.output.value >= value_min) {
            let next = paid.outpoint.vout as usize + 1;
            makers.entry((paid.height, paid.outpoint.txid)).or_default().push(next);
        }
        let mut memos = Vec::new();
        for ((height, txid), places) in makers {
            let Some(maker) = self.transaction(txid).await? else { continue };
            let outputs = places.into_iter().filter_map(|it| maker.transaction.output.get(it));
            let scripts =
                outputs.map(|output| &output.script_pubkey).filter(|it| it.is_op_return());
            memos.extend(scripts.map(|it| (height, it.clone())));
        }
        Ok(memos)
    }

    /// What these blocks of the best chain did to these scripts, in order; then the mempool, if
    /// `with_mempool`.
    #[tasks::boxed]
    pub async fn activity(
        &self,
        blocks: &[BlockHash],
        scripts: &[ScriptBuf],
        with_mempool: bool,
    ) -> Result<Vec<Activity>, Error> {
        let params = json!([blocks, descriptors(scripts), with_mempool]);
        Ok(self.transport.call::<FoundActivity>("getdescriptoractivity", params).await?.activity)
    }
}

#[derive(Deserialize)]
struct ScanEnd {
    success: bool,
}

#[derive(Deserialize)]
struct ScanPage {
    #[serde(flatten)]
    scan: Scan,
    /// What to ask a relay for next. A node never gives it.
    next_after: Option<serde_json::Map<String, Value>>,
}

/// A coin that is another's, or is listed twice, would count towards a balance.
fn check_scan(scan: &Scan, scripts: &[ScriptBuf]) -> Result<(), Error> {
    let (asked, mut seen) = (HashSet::<_>::from_iter(scripts), HashSet::new());
    scan.unspents.iter().try_for_each(|it| {
        check(asked.contains(&it.output.script_pubkey), "a scan has a coin of another script")?;
        check(seen.insert(it.outpoint), "a scan has a coin twice")
    })
}

pub(crate) fn transaction_of(
    txid: Txid,
    answer: Result<Located, Error>,
) -> Result<Option<Located>, Error> {
    let located = found(answer)?;
    let is_it = located.as_ref().is_none_or(|it| it.transaction.compute_txid() == txid);
    check(is_it, "it is another transaction").map(|()| located)
}

fn header_of(hash: BlockHash, Hex(header): Hex<Header>) -> Result<Header, Error> {
    check(header.block_hash() == hash, ANOTHER_BLOCK).map(|()| header)
}

fn descriptors(scripts: &[ScriptBuf]) -> Vec<String> {
    scripts.iter().map(|script| format!("raw({})", const_hex::encode(script))).collect()
}
