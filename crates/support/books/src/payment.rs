//! Paying out of an operator's or a lender's account on Quay, once however often it is interrupted.

use anyhow::{Context, bail, ensure};
use node_runtime::{Repeats, Unreported};
use quay_client::{Client, Error};
use quay_state::{Action, KeyUse, Outcome, PaymentKey, Request, Signer, key_fee};
use serde_json::Value;

/// Makes the transfer or withdrawal that `action` gives, unless the run that left `unreported` did,
/// and prints the `result`, which is given the withdrawal's number if it is one. The caller then exits
/// by `repeats`.
///
/// The note holds a payment key. Quay pays a key once, on this bridge and any that replaces it.
pub async fn pay_once(
    (quay, signer): (&Client, &Signer),
    (unreported, repeats): (&Unreported, &Repeats),
    action: impl AsyncFnOnce() -> anyhow::Result<Action>,
    result: impl FnOnce(Option<u64>) -> String,
) -> anyhow::Result<()> {
    if unreported.read::<Value>()?.is_none() {
        repeats.check()?;
    }
    let (paid, _running) = loop {
        let fresh = serde_json::to_value(PaymentKey(bitcoin::secp256k1::rand::random()))?;
        let (note, running) = unreported.read_or_keep(fresh)?;
        if note.is_string() {
            let key = serde_json::from_value(note)?;
            break (pay_under(key, (quay, signer), action).await, running);
        }
        match finish_request(quay, &note).await.with_context(|| unreported.advice())? {
            Some(Outcome::Accepted { number }) => break (Ok(number), running),
            Some(Outcome::Refused(_)) | None => unreported.forget()?,
        }
    };
    unreported.report(&result(paid.with_context(|| unreported.advice())?), repeats)
}

async fn pay_under(
    key: PaymentKey,
    (quay, signer): (&Client, &Signer),
    action: impl AsyncFnOnce() -> anyhow::Result<Action>,
) -> anyhow::Result<Option<u64>> {
    let (row, fee) = (key.row(signer.id()), quay.network().fee);
    let used = match quay.read(&row).await?.value {
        Some(used) => used,
        None => {
            let request = signer.sign(fee + key_fee(fee), action().await?.under(key));
            match quay.submit(request).await.map(|it| it.value) {
                Ok(Outcome::Accepted { number }) => return Ok(number),
                Ok(Outcome::Refused(refusal)) => bail!("the payment {refusal}"),
                // An earlier run's request may have landed meanwhile.
                Err(error) => {
                    quay.refresh().await?;
                    quay.read(&row).await?.value.ok_or(error)?
                }
            }
        }
    };
    match used {
        KeyUse::Paid { withdrawal, .. } => Ok(withdrawal),
        KeyUse::Closed => bail!("this payment was closed unpaid"),
        KeyUse::Inherited => bail!(
            "the bridge that this one replaces accepted the withdrawal, and then paid or returned \
             it; see whether its address has the coins"
        ),
    }
}

/// The outcome of the request in a note that release b1c5baa3 stored, or `None` if it never landed.
/// Such a note has no key, and lists a withdrawal's request before its cap.
async fn finish_request(quay: &Client, note: &Value) -> anyhow::Result<Option<Outcome>> {
    let request: Request = serde_json::from_value(note.get(0).unwrap_or(note).clone())?;
    ensure!(
        request.is_signed(quay.network().id),
        "an earlier run sent this payment to another bridge, so this one can't say whether it was \
         made; see whether the payee has the coins"
    );
    match quay.submit(request).await {
        Err(Error::Expired(_)) => Ok(None),
        answer => Ok(Some(answer?.value)),
    }
}
