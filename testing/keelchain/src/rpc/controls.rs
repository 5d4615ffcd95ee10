//! The test controls. No Bitcoin node has these, so they sit on a port that the bridge's nodes
//! are never told of.

use super::call::{Answer, Call, Code, Fault, answer};
use crate::chain::Block;
use crate::service::{BlockPace, Service};
use crate::{Reorg, Strangers};
use bitcoin::{Address, Amount, Network, OutPoint, ScriptBuf, TxOut};
use serde::Deserialize;
use serde_json::json;
use std::sync::Arc;

const MAX_BLOCKS_PER_CALL: usize = 10_000;

/// Whom the faucet pays: an address or a script, not both.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Payment {
    address: Option<Address<bitcoin::address::NetworkUnchecked>>,
    script: Option<ScriptBuf>,
    units: u64,
}

pub(super) fn run(service: &Service, call: &Call) -> Answer {
    match call.method.as_str() {
        "faucet" => faucet(service, call),
        "mine" => mine(service, call.optional(0, "blocks")?.unwrap_or(1)),
        "setpace" => {
            let block_ms = call.optional(1, "block_ms")?.unwrap_or(0);
            let pace = BlockPace::new(call.required(0, "spacing")?, block_ms).map_err(refuse)?;
            service.pace.send_replace(pace);
            answer(())
        }
        "setstrangers" => {
            let fee_times = call.optional(1, "fee_times")?.unwrap_or(1.0);
            let strangers = Strangers::new(call.required(0, "fill")?, fee_times).map_err(refuse)?;
            service.ledger.write().set_strangers(strangers);
            answer(())
        }
        "setquirks" => {
            *service.quirks.write() = call.optional(0, "quirks")?.unwrap_or_default();
            answer(())
        }
        "setlink" => {
            service.link.send_replace(call.optional(0, "link")?.unwrap_or_default());
            answer(())
        }
        "clearmempool" => {
            service.ledger.write().clear_mempool();
            answer(())
        }
        "reorg" => reorg(service, call.required(0, "reorg")?),
        "history" => history(service),
        _ => Err(Code::UnknownMethod.because("Method not found")),
    }
}

fn faucet(service: &Service, call: &Call) -> Answer {
    let payments: Vec<Payment> = call.required(0, "payments")?;
    let confirm = call.optional(1, "confirm")?.unwrap_or(false);
    let outputs = payments.into_iter().map(Payment::output).collect::<Result<Vec<_>, _>>()?;
    let paid = service.ledger.write().faucet(&outputs).map_err(refuse)?;
    if confirm {
        mine_until_confirmed(service, &paid)?;
    }
    answer(paid)
}

fn mine_until_confirmed(service: &Service, paid: &[OutPoint]) -> Result<(), Fault> {
    // Each payment fits a block, so a longer wait means that others outbid it.
    let payments = paid.chunk_by(|left, right| left.txid == right.txid).count();
    let confirmed = || {
        let ledger = service.ledger.read();
        paid.iter().all(|outpoint| ledger.chain().transaction(&outpoint.txid).is_some())
    };
    for _ in 0..payments + 10 {
        if confirmed() {
            return Ok(());
        }
        service.mine()?;
    }
    Err(Code::Miscellaneous
        .because("the faucet paid, but better-paying transactions fill the blocks"))
}

fn mine(service: &Service, blocks: usize) -> Answer {
    if blocks > MAX_BLOCKS_PER_CALL {
        return Err(refuse("at most 10,000 blocks are mined in one call"));
    }
    answer((0..blocks).map(|_| service.mine()).collect::<Result<Vec<_>, _>>()?)
}

fn reorg(service: &Service, reorg: Reorg) -> Answer {
    let (change, lost) =
        service.advance(|ledger, now_ms| ledger.plan_reorg(reorg, now_ms).map_err(refuse))?;
    let hashes = |blocks: &[Arc<Block>]| Vec::from_iter(blocks.iter().map(|block| block.hash));
    answer(json!({ "disconnected": hashes(&lost), "connected": hashes(change.blocks()) }))
}

fn history(service: &Service) -> Answer {
    let history = service.ledger.read().chain().history().to_vec();
    answer(Vec::from_iter(history.iter().map(|tenure| {
        json!({
            "hash": tenure.block.hash,
            "parent": tenure.block.header.prev_blockhash,
            "height": tenure.block.height,
            "connected_ms": tenure.connected_ms,
            "disconnected_ms": tenure.disconnected_ms,
        })
    })))
}

impl Payment {
    fn output(self) -> Result<TxOut, Fault> {
        let script_pubkey = match (self.address, self.script) {
            (Some(address), None) => {
                address.require_network(Network::Regtest).map_err(refuse)?.script_pubkey()
            }
            (None, Some(script)) => script,
            _ => return Err(refuse("a payment takes either `address` or `script`")),
        };
        Ok(TxOut { value: Amount::from_sat(self.units), script_pubkey })
    }
}

fn refuse(reason: impl ToString) -> Fault {
    Code::InvalidParameter.because(reason)
}
