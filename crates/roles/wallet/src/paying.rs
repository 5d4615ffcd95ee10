//! Ordinary payments on Keelchain, which need no bridge.

use std::cmp::Reverse;

use bitcoin::{Amount, FeeRate, OutPoint, Script, Transaction, TxOut};
use keel_client::Client;
use tx_graph::{Coin, Draft, Payment};

use crate::{Error, Keys};

/// A hundred times the normal rate. Above it a wallet would rather wait than take its node's word.
const FEE_RATE_MAX: FeeRate = FeeRate::from_sat_per_vb_u32(1_000);

/// The rate that the node suggests, up to a cap.
pub(crate) async fn fee_rate(keelchain: &Client) -> Result<FeeRate, Error> {
    Ok(keelchain.fee_rate().await?.min(FEE_RATE_MAX))
}

pub(crate) async fn coins(keelchain: &Client, keys: &Keys) -> Result<Vec<Coin>, Error> {
    let found = keelchain.scan(&[keys.script()]).await?.unspents;
    let outpoints: Vec<_> = found.iter().map(|unspent| unspent.outpoint).collect();
    let spenders = keelchain.spenders(&outpoints).await?;
    let free = found.iter().zip(spenders).filter(|(_, spender)| spender.is_none());
    let mut coins: Vec<_> =
        free.map(|(it, _)| Coin { outpoint: it.outpoint, value: it.output.value }).collect();
    coins.sort_by_key(|coin| Reverse(coin.value));
    Ok(coins)
}

/// Signs a payment whose first outputs are `outputs`, at the going fee rate, and doesn't send it.
pub async fn payment(
    keelchain: &Client,
    keys: &Keys,
    outputs: Vec<TxOut>,
) -> Result<Transaction, Error> {
    Ok(draft(keelchain, keys, outputs, &[]).await?.sign(keys.keypair()?)?.finish()?)
}

/// That payment, unsigned. It spends the largest coins first, but none that is `reserved`.
pub(crate) async fn draft(
    keelchain: &Client,
    keys: &Keys,
    outputs: Vec<TxOut>,
    reserved: &[OutPoint],
) -> Result<Draft, Error> {
    let (mut coins, fee_rate) = (coins(keelchain, keys).await?, fee_rate(keelchain).await?);
    coins.retain(|coin| !reserved.contains(&coin.outpoint));
    for count in 1..=coins.len() {
        let (funding, outputs) = (coins[..count].to_vec(), outputs.clone());
        match (Payment { funding, outputs, fee_rate }).draft(&keys.output()) {
            Err(tx_graph::Error::InsufficientFunds { .. }) => {}
            draft => return Ok(draft?),
        }
    }
    let held = coins.iter().map(|coin| coin.value).sum();
    Err(Error::TooFewCoins { held, needed: outputs.iter().map(|output| output.value).sum() })
}

/// An unsigned payment of all the user's confirmed coins, less the fee.
pub(crate) async fn draft_of_all(
    keelchain: &Client,
    keys: &Keys,
    to: &Script,
) -> Result<Draft, Error> {
    let (coins, fee_rate) = (coins(keelchain, keys).await?, fee_rate(keelchain).await?);
    match Draft::emptying(keys.output().spend_all(&coins).collect(), to, fee_rate) {
        Err(tx_graph::Error::InsufficientFunds { .. } | tx_graph::Error::Dust { .. }) => {
            Err(Error::NothingToSpend(coins.iter().map(|coin| coin.value).sum()))
        }
        draft => Ok(draft?),
    }
}

/// A payment from the same coins at the going fee rate, if that is higher and its change
/// covers it. Only one of the two can be mined.
pub(crate) async fn dearer(
    keelchain: &Client,
    keys: &Keys,
    old: &Transaction,
) -> Result<Option<Transaction>, Error> {
    let outpoints = Vec::from_iter(old.input.iter().map(|input| input.previous_output));
    let found = outpoints.iter().zip(keelchain.coins(&outpoints, false).await?);
    let funding = found.map(|(&outpoint, it)| Some(Coin { outpoint, value: it?.output.value }));
    let Some(funding) = funding.collect() else { return Ok(None) };
    let (outputs, fee_rate) = (old.output[..1].to_vec(), fee_rate(keelchain).await?);
    let new = match (Payment { funding, outputs, fee_rate }).draft(&keys.output()) {
        Err(tx_graph::Error::InsufficientFunds { .. }) => return Ok(None),
        draft => draft?.sign(keys.keypair()?)?.finish()?,
    };
    let paid = |it: &Transaction| it.output.iter().map(|output| output.value).sum::<Amount>();
    Ok((paid(&new) < paid(old)).then_some(new))
}
