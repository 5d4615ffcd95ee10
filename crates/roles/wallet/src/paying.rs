//! Ordinary payments on Keelchain, which need no bridge.

use std::{cmp::Reverse, collections::BTreeMap};

use bitcoin::{Amount, FeeRate, OutPoint, Script, ScriptBuf, Transaction, TxIn, TxOut};
use keel_client::Client;
use tx_graph::{Coin, Draft, Payment};

use crate::{Error, Keys};

/// A hundred times the normal rate. Above it a wallet would rather wait than take its node's word.
const FEE_RATE_MAX: FeeRate = FeeRate::from_sat_per_vb_u32(1_000);
/// A call about this many coins fits in what a relay takes.
const COINS_A_CALL: usize = 1_000;

/// The rate that the node suggests, up to a cap.
pub(crate) async fn fee_rate(keelchain: &Client) -> Result<FeeRate, Error> {
    Ok(keelchain.fee_rate().await?.min(FEE_RATE_MAX))
}

pub(crate) async fn coins(keelchain: &Client, keys: &Keys) -> Result<Vec<Coin>, Error> {
    let found = keelchain.scan(&[keys.script()]).await?.unspents;
    let outpoints: Vec<_> = found.iter().map(|unspent| unspent.outpoint).collect();
    let mut spenders = Vec::new();
    for outpoints in outpoints.chunks(COINS_A_CALL) {
        spenders.extend(keelchain.spenders(outpoints).await?);
    }
    let free = found.iter().zip(spenders).filter(|(_, spender)| spender.is_none());
    let mut coins: Vec<_> =
        free.map(|(it, _)| Coin { outpoint: it.outpoint, value: it.output.value }).collect();
    coins.sort_by_key(|coin| Reverse(coin.value));
    Ok(coins)
}

pub(crate) async fn arriving(
    keelchain: &Client,
    scripts: &[ScriptBuf],
) -> Result<Vec<(OutPoint, Amount)>, Error> {
    let activity = keelchain.activity(&[], scripts, true).await?;
    let (made, spent): (Vec<_>, Vec<_>) = activity.iter().partition(|it| it.spent_by.is_none());
    let unspent = made.iter().filter(|it| spent.iter().all(|by| by.outpoint != it.outpoint));
    Ok(unspent.map(|it| (it.outpoint, it.output.value)).collect())
}

/// What is confirmed and not being spent, and what waits for a block. The mempool is read first, so
/// that an output which is mined meanwhile is not missed by both reads.
pub async fn balance(keelchain: &Client, keys: &Keys) -> Result<(Amount, Amount), Error> {
    let mut arriving = BTreeMap::from_iter(arriving(keelchain, &[keys.script()]).await?);
    let confirmed = coins(keelchain, keys).await?;
    for coin in &confirmed {
        arriving.remove(&coin.outpoint);
    }
    Ok((confirmed.iter().map(|it| it.value).sum(), arriving.into_values().sum()))
}

/// Signs a payment whose first outputs are `outputs`, at the going fee rate, and doesn't send it.
pub async fn payment(
    keelchain: &Client,
    keys: &Keys,
    outputs: Vec<TxOut>,
) -> Result<Transaction, Error> {
    Ok(draft(keelchain, keys, outputs, &[], &[]).await?.sign(keys.keypair()?)?.finish()?)
}

/// That payment, unsigned. It spends the largest coins first, but none that is `reserved`.
/// Before them it spends a coin of the first `given_up` payment that could still be mined.
pub(crate) async fn draft(
    keelchain: &Client,
    keys: &Keys,
    outputs: Vec<TxOut>,
    reserved: &[OutPoint],
    given_up: &[Transaction],
) -> Result<Draft, Error> {
    let (mut coins, fee_rate) = (coins(keelchain, keys).await?, fee_rate(keelchain).await?);
    coins.retain(|coin| !reserved.contains(&coin.outpoint));
    let is_free = |input: &TxIn| coins.iter().any(|coin| coin.outpoint == input.previous_output);
    let open = given_up.iter().find(|it| it.input.iter().all(is_free));
    let shared = open.and_then(|it| it.input.first()).map(|input| input.previous_output);
    coins.sort_by_key(|coin| Some(coin.outpoint) != shared);
    for count in 1..=coins.len() {
        let draft_at = |fee_rate| {
            let (funding, outputs) = (coins[..count].to_vec(), outputs.clone());
            Payment { funding, outputs, fee_rate }.draft(&keys.output())
        };
        match unlike(given_up, fee_rate, draft_at) {
            Err(tx_graph::Error::InsufficientFunds { .. }) => {}
            draft => return Ok(draft?),
        }
    }
    let held = coins.iter().map(|coin| coin.value).sum();
    Err(Error::TooFewCoins { held, needed: outputs.iter().map(|output| output.value).sum() })
}

/// Fails if a `given_up` payment to `payee` spends a coin that is only in the mempool. A new payment
/// spends confirmed coins, so both could be mined.
pub(crate) async fn check_excludable(
    keelchain: &Client,
    given_up: &[Transaction],
    payee: &Script,
) -> Result<(), Error> {
    for old in given_up.iter().filter(|it| it.output.iter().any(|it| it.script_pubkey == *payee)) {
        let spent = Vec::from_iter(old.input.iter().map(|input| input.previous_output));
        if keelchain.coins(&spent, true).await?.iter().all(Option::is_some)
            && keelchain.coins(&spent, false).await?.iter().any(Option::is_none)
        {
            return Err(Error::CoinUnconfirmed);
        }
    }
    Ok(())
}

/// An unsigned payment of all the user's confirmed coins, less the fee.
pub(crate) async fn draft_of_all(
    keelchain: &Client,
    keys: &Keys,
    to: &Script,
    given_up: &[Transaction],
) -> Result<Draft, Error> {
    let (coins, fee_rate) = (coins(keelchain, keys).await?, fee_rate(keelchain).await?);
    let draft_at = |rate| Draft::emptying(keys.output().spend_all(&coins).collect(), to, rate);
    match unlike(given_up, fee_rate, draft_at) {
        Err(tx_graph::Error::InsufficientFunds { .. } | tx_graph::Error::Dust { .. }) => {
            Err(Error::NothingToSpend(coins.iter().map(|coin| coin.value).sum()))
        }
        draft => Ok(draft?),
    }
}

/// Adds a unit for each vbyte while the draft is one of `given_up`, which Keelchain may refuse for good.
fn unlike(
    given_up: &[Transaction],
    mut fee_rate: FeeRate,
    draft_at: impl Fn(FeeRate) -> Result<Draft, tx_graph::Error>,
) -> Result<Draft, tx_graph::Error> {
    loop {
        let draft = draft_at(fee_rate)?;
        if given_up.iter().all(|it| it.compute_txid() != draft.txid()) {
            return Ok(draft);
        }
        fee_rate = rate_above(Amount::from_sat(fee_rate.to_sat_per_vb_ceil()), 1);
    }
}

/// When a payment's fee is raised.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Raise {
    /// If the going rate is higher than its own.
    IfBehind,
    /// Also if it isn't, by the unit for each vbyte that a replacement must add.
    Anyway,
}

/// A payment from the same coins at a higher fee, if its change covers that. Only one of the two
/// can be mined.
pub(crate) async fn dearer(
    keelchain: &Client,
    keys: &Keys,
    old: &Transaction,
    raise: Raise,
) -> Result<Option<Transaction>, Error> {
    let outpoints = Vec::from_iter(old.input.iter().map(|input| input.previous_output));
    let found = outpoints.iter().zip(keelchain.coins(&outpoints, false).await?);
    let funding = found.map(|(&outpoint, it)| Some(Coin { outpoint, value: it?.output.value }));
    let Some(funding) = funding.collect::<Option<Vec<_>>>() else { return Ok(None) };
    let paid = |it: &Transaction| it.output.iter().map(|output| output.value).sum::<Amount>();
    let (outputs, mut fee_rate) = (old.output[..1].to_vec(), fee_rate(keelchain).await?);
    if raise == Raise::Anyway {
        let held: Amount = funding.iter().map(|coin| coin.value).sum();
        let fee = held.checked_sub(paid(old)).unwrap_or_default();
        fee_rate = fee_rate.max(rate_above(fee, old.vsize() as u64).min(FEE_RATE_MAX));
    }
    let new = match (Payment { funding, outputs, fee_rate }).draft(&keys.output()) {
        Err(tx_graph::Error::InsufficientFunds { .. }) => return Ok(None),
        draft => draft?.sign(keys.keypair()?)?.finish()?,
    };
    Ok((paid(&new) < paid(old)).then_some(new))
}

/// The rate at which `vbytes` pay `fee` and a unit each besides, as a replacement must.
pub(crate) fn rate_above(fee: Amount, vbytes: u64) -> FeeRate {
    FeeRate::from_sat_per_vb(fee.to_sat().div_ceil(vbytes).saturating_add(1))
        .unwrap_or(FeeRate::MAX)
}
