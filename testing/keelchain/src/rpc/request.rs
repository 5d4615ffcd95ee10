//! One HTTP request's calls, and the answer to each.

use serde_json::value::RawValue;

use super::{
    blocks,
    call::{self, Answer, Call, Code, Fault},
    coins, mempool,
    reply::Reply,
    scripts,
    small_sends::SmallSends,
    submit,
};
use crate::{Ledger, service::Service};

const MAX_BATCH_CALLS: usize = 20_000;
/// Room for an operator's coins and every lane's baton, which take a fraction of a millisecond.
const GLANCE_BYTES_MAX: usize = 32 << 10;

/// Which calls a port serves.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Port {
    Core,
    Controls,
}

/// A request's calls. One that can't be read keeps its place, to be answered with the reason.
pub(super) struct Request {
    pub(super) calls: Vec<Result<Call, String>>,
    pub(super) is_batch: bool,
}

impl Request {
    pub(super) fn is_small_send(&self) -> bool {
        matches!(&self.calls[..], [Ok(call)] if SmallSends::takes(call))
    }

    pub(super) fn writes(&self) -> bool {
        const WRITERS: [&str; 3] = ["sendrawtransaction", "submitpackage", "prioritisetransaction"];
        self.calls.iter().flatten().any(|call| WRITERS.contains(&call.method.as_str()))
    }

    /// Whether it is a few look-ups, whose work is bounded by the length of their text.
    pub(super) fn is_glance(&self) -> bool {
        let is_bounded = |call: &Call| match call.method.as_str() {
            "getrawmempool" | "getchaintips" | "getrawtransaction" => false,
            "gettxspendingprevout" => !coins::asks_for_whole_spenders(call),
            method => look_up(method).is_some(),
        };
        let calls = || self.calls.iter().flatten();
        calls().map(|call| call.bytes).sum::<usize>() <= GLANCE_BYTES_MAX && calls().all(is_bounded)
    }

    /// Whether it would change what is mined, other than by sending a transaction.
    pub(super) fn steers(&self, port: Port) -> bool {
        port == Port::Controls
            || self.calls.iter().flatten().any(|call| call.method == "prioritisetransaction")
    }

    pub(super) fn parse(body: &[u8]) -> Result<Self, Fault> {
        let unreadable = |error| Code::Parse.because(format!("Parse error: {error}"));
        let is_batch = body.trim_ascii_start().starts_with(b"[");
        let texts: Vec<&RawValue> = if is_batch {
            serde_json::from_slice(body).map_err(unreadable)?
        } else {
            vec![serde_json::from_slice(body).map_err(unreadable)?]
        };
        if texts.len() > MAX_BATCH_CALLS {
            return Err(Code::InvalidRequest.because("a batch holds at most 20,000 calls"));
        }
        let read = |text: &RawValue| Call::read(text.get()).map_err(|it| it.to_string());
        Ok(Self { calls: texts.into_iter().map(read).collect(), is_batch })
    }
}

/// The calls that need nothing but a look at the ledger, so that neighbours can share one lock.
pub(super) fn look_up(method: &str) -> Option<fn(&Ledger, &Call) -> Answer> {
    Some(match method {
        "getblockcount" => |ledger, _| call::answer(ledger.chain().tip().height),
        "getbestblockhash" => |ledger, _| call::answer(ledger.chain().tip().hash),
        "getblockchaininfo" => |ledger, _| blocks::chain_info(ledger.chain()),
        "getblockhash" => |ledger, call| blocks::hash(ledger.chain(), call),
        "getblockheader" => |ledger, call| blocks::header(ledger.chain(), call),
        "getchaintips" => |ledger, _| blocks::tips(ledger.chain()),
        "waitfornewblock" => |ledger, call| blocks::new_tip(ledger.chain(), call),
        "getrawtransaction" => coins::transaction,
        "gettxout" => coins::output,
        "gettxspendingprevout" => |ledger, call| coins::spenders(ledger, call, true),
        "getmempoolentry" => mempool::entry,
        "getrawmempool" => mempool::list,
        "getmempoolinfo" => |ledger, _| mempool::info(ledger),
        "estimatesmartfee" => mempool::estimate,
        _ => return None,
    })
}

/// The calls that take the ledger's lock themselves, for only a part of their work.
pub(super) fn run_core(service: &Service, call: &Call) -> Answer {
    match call.method.as_str() {
        "getblock" => blocks::block(service, call),
        "getindexinfo" => {
            let height = service.tip.borrow().height;
            service.quirks.read().indexes(height)
        }
        "scantxoutset" => scripts::scan(service, call),
        "getdescriptoractivity" => scripts::activity(service, call),
        "submitpackage" => submit::package(service, call),
        "testmempoolaccept" => submit::dry_run(service, call),
        _ => Err(Code::UnknownMethod.because("Method not found")),
    }
}

/// Version 2.0 has a result or an error; the older form has both, one of them null.
pub(super) fn write_reply(reply: &mut Reply, call: &Call, answer: &Answer) {
    reply.push(match (call.jsonrpc.as_deref(), answer) {
        (Some("2.0"), Ok(_)) => r#"{"jsonrpc":"2.0","result":"#,
        (Some("2.0"), Err(_)) => r#"{"jsonrpc":"2.0","error":"#,
        (_, Ok(_)) => r#"{"error":null,"result":"#,
        (_, Err(_)) => r#"{"result":null,"error":"#,
    });
    match answer {
        Ok(result) => reply.push_answer(result),
        Err(fault) => reply.push(&serde_json::json!(fault).to_string()),
    }
    reply.push(&format!(r#","id":{}}}"#, call.id));
}
