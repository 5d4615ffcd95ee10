//! Calls that offer transactions.

use super::call::{Answer, Call, Code, Fault, answer};
use super::render::{coins, merge};
use crate::mempool::policy::MAX_PACKAGE_TRANSACTIONS;
use crate::service::Service;
use crate::{Ledger, Verified, encoding};
use bitcoin::{Amount, Transaction};
use serde_json::{Value, json};
use std::collections::BTreeMap;

/// Answers a run of `sendrawtransaction` calls, and says what they added to the mempool's fees.
pub(super) fn send_all(service: &Service, calls: &[&Call]) -> (Vec<Answer>, Amount) {
    let mut transactions = Vec::new();
    let mut read = |call: &Call| -> Result<usize, Fault> {
        transactions.push(decode(&call.required::<String>(0, "hexstring")?)?);
        Ok(transactions.len() - 1)
    };
    let places: Vec<_> = calls.iter().copied().map(&mut read).collect();
    let (outcomes, brought) = service.submit(transactions);
    (places.into_iter().map(|place| answer(outcomes[place?].clone()?)).collect(), brought)
}

pub(super) fn package(service: &Service, call: &Call) -> Answer {
    let transactions = decode_all(call, "package")?;
    Ledger::check_package_shape(&transactions).map_err(|it| Code::Verify.because(it))?;
    let ids = Vec::from_iter(transactions.iter().map(|it| (it.compute_txid(), it.compute_wtxid())));
    let verified = service.verify(transactions);
    let outcome = service.ledger.write().admit_package(verified);
    // Without their child, the parents that got in are no package.
    let together = if matches!(outcome.members.last(), Some(Ok(_))) { usize::MAX } else { 1 };
    outcome.admitted().chunks(together).for_each(|package| service.relay(package));
    let results = ids.into_iter().zip(&outcome.members).map(|((txid, wtxid), member)| {
        let result = match member {
            Ok(admitted) if admitted.wtxid != wtxid => json!({ "other-wtxid": admitted.wtxid }),
            Ok(admitted) => price(admitted),
            Err(rejection) => json!({ "error": rejection.to_string() }),
        };
        (wtxid, merge(json!({ "txid": txid }), result))
    });
    let succeeded = outcome.members.iter().all(Result::is_ok);
    answer(json!({
        "package_msg": if succeeded { "success" } else { "transaction failed" },
        "tx-results": BTreeMap::from_iter(results),
        "replaced-transactions": outcome.replaced,
    }))
}

pub(super) fn dry_run(service: &Service, call: &Call) -> Answer {
    let transactions = decode_all(call, "rawtxs")?;
    let ids = transactions
        .iter()
        .map(|it| json!({ "txid": it.compute_txid(), "wtxid": it.compute_wtxid() }));
    let ids = Vec::from_iter(ids);
    let verified = service.verify(transactions);
    let outcomes = service.ledger.read().dry_run(verified);
    let results = ids.into_iter().zip(outcomes).map(|(ids, outcome)| match outcome {
        Ok(allowed) => merge(merge(ids, price(&allowed)), json!({ "allowed": true })),
        Err(rejection) => {
            let details = rejection.to_string();
            let reason = details.split(',').next();
            merge(
                ids,
                json!({ "allowed": false, "reject-reason": reason, "reject-details": details }),
            )
        }
    });
    answer(Vec::from_iter(results))
}

fn price(transaction: &Verified) -> Value {
    json!({ "vsize": transaction.vbytes(), "fees": { "base": coins(transaction.fee.to_sat()) } })
}

fn decode(text: &str) -> Result<Transaction, Fault> {
    encoding::transaction(text).map_err(|reason| Code::Decode.because(reason))
}

fn decode_all(call: &Call, name: &str) -> Result<Vec<Transaction>, Fault> {
    let texts: Vec<String> = call.required(0, name)?;
    if !(1..=MAX_PACKAGE_TRANSACTIONS).contains(&texts.len()) {
        return Err(Code::InvalidParameter.because(format!("`{name}` takes 1 to 25 transactions")));
    }
    texts.iter().map(|text| decode(text)).collect()
}
