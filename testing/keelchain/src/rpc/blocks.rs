//! Calls about blocks.

use super::call::{Answer, Call, Code, Fault, answer};
use super::render::{self, merge};
use crate::chain::{Block, Chain};
use crate::service::Service;
use bitcoin::consensus::serialize;
use bitcoin::{BlockHash, VarInt};
use serde_json::json;
use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

pub(super) fn find<'a>(chain: &'a Chain, hash: &BlockHash) -> Result<&'a Arc<Block>, Fault> {
    chain.block(hash).ok_or_else(|| Code::NotFound.because("Block not found"))
}

pub(super) fn chain_info(chain: &Chain) -> Answer {
    let tip = chain.tip();
    let fields = json!({
        "chain": "regtest",
        "blocks": tip.height,
        "headers": tip.height,
        "bestblockhash": tip.hash,
        "verificationprogress": 1,
        "initialblockdownload": false,
        "size_on_disk": 0,
        "pruned": false,
        "warnings": [],
    });
    answer(merge(fields, render::work(chain, tip)))
}

pub(super) fn hash(chain: &Chain, call: &Call) -> Answer {
    let block = chain.at(call.required(0, "height")?);
    answer(block.ok_or_else(|| Code::InvalidParameter.because("Block height out of range"))?.hash)
}

pub(super) fn header(chain: &Chain, call: &Call) -> Answer {
    let block = find(chain, &call.required(0, "blockhash")?)?;
    if call.verbose(1, "verbose", true)? {
        answer(render::header(chain, block))
    } else {
        answer(const_hex::encode(serialize(&block.header)))
    }
}

pub(super) fn block(service: &Service, call: &Call) -> Answer {
    let block = find(service.ledger.read().chain(), &call.required(0, "blockhash")?)?.clone();
    if !call.verbose(1, "verbosity", true)? {
        return Ok(service.caches.blocks.get(block.hash, || const_hex::encode(block.encode())));
    }
    let frame_bytes = bitcoin::block::Header::SIZE + VarInt::from(block.transactions.len()).size();
    let bodies = || block.transactions.iter().map(|transaction| &transaction.body);
    let size = frame_bytes + bodies().map(|body| body.total_size()).sum::<usize>();
    let stripped = frame_bytes + bodies().map(|body| body.base_size()).sum::<usize>();
    let txids = Vec::from_iter(block.transactions.iter().map(|transaction| transaction.txid));
    let contents = json!({ "size": size, "strippedsize": stripped, "weight": 3 * stripped + size, "tx": txids });
    let header = render::header(service.ledger.read().chain(), &block);
    answer(merge(header, contents))
}

pub(super) fn tips(chain: &Chain) -> Answer {
    let blocks = || chain.history().iter().rev().map(|tenure| &tenure.block);
    let parents: HashSet<_> = blocks().map(|block| block.header.prev_blockhash).collect();
    let tips = blocks().filter(|block| !parents.contains(&block.hash)).map(|tip| {
        let length = chain.ancestry(tip).take_while(|it| chain.confirmations(it).is_none()).count();
        let status = if length == 0 { "active" } else { "valid-fork" };
        json!({ "height": tip.height, "hash": tip.hash, "branchlen": length, "status": status })
    });
    answer(Vec::from_iter(tips))
}

/// The waiting half of `waitfornewblock`, which holds no thread. Bad arguments end it at once, and
/// `new_tip` reports them.
pub(super) async fn wait_for_new_block(service: &Service, call: &Call) {
    let Ok((timeout_ms, known)) = wait_arguments(call) else { return };
    let mut tip = service.tip.subscribe();
    let known = known.unwrap_or_else(|| tip.borrow().hash);
    let timeout = if timeout_ms == 0 { Duration::MAX } else { Duration::from_millis(timeout_ms) };
    tokio::time::timeout(timeout, tip.wait_for(|tip| tip.hash != known)).await.ok();
}

pub(super) fn new_tip(chain: &Chain, call: &Call) -> Answer {
    wait_arguments(call)?;
    answer(json!({ "hash": chain.tip().hash, "height": chain.tip().height }))
}

fn wait_arguments(call: &Call) -> Result<(u64, Option<BlockHash>), Fault> {
    Ok((call.optional(0, "timeout")?.unwrap_or(0), call.optional(1, "current_tip")?))
}
