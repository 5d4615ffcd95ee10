//! The coins that make any two tries of a key exclude each other, though neither knows of the other.
//! See `journal/keelchain-keys.md`. `anchors.ts` in the TypeScript client is the same.
//!
//! A try spends all of the wallet's coins, and at least one of them is buried or is change from one
//! that is. No reorg can hide that buried coin from a later try, which spends it too, or else the change
//! of whatever has spent it. So the later try either conflicts with the first, or sees it.

use std::collections::BTreeSet;

use bitcoin::{Amount, ScriptBuf};
use keel_client::{Activity, Client, Scan};
use tx_graph::Coin;

use crate::{Error, paying};

/// Smaller coins are left alone, since a stranger could make a payment dear with them.
const VALUE_MIN: Amount = Amount::from_sat(10_000);

/// What a payment with a key waits for.
#[derive(Debug, Clone, Copy, PartialEq, thiserror::Error)]
pub(crate) enum Wait {
    #[error("the wallet's last payment is mined")]
    Mining,
    #[error("the wallet's last payment, which left no change, is buried")]
    LastPayment,
    #[error("the wallet's first coins are buried")]
    FirstCoins,
}

/// The coins of the `own` script that a payment with a key must spend.
pub(crate) async fn of(
    keelchain: &Client,
    own: ScriptBuf,
    burial_blocks: u32,
) -> Result<Result<Vec<Coin>, Wait>, Error> {
    let (own, mut blocks) = ([own], Vec::new());
    let Scan { tip, unspents } = keelchain.scan(&own).await?;
    for height in (tip.height + 2).saturating_sub(burial_blocks)..=tip.height {
        blocks.push(keelchain.block_at(height).await?.ok_or(Error::KeyChanging)?.hash);
    }
    let found = unspents.into_iter();
    let coins = found.map(|it| Coin { outpoint: it.outpoint, value: it.output.value });
    let coins = Vec::from_iter(coins.filter(|it| it.value >= VALUE_MIN));
    let outpoints = Vec::from_iter(coins.iter().map(|it| it.outpoint));
    let is_being_spent = paying::spenders(keelchain, &outpoints).await?.iter().any(Option::is_some);
    let recent = keelchain.activity(&blocks, &own, false).await;
    if keelchain.block_at(tip.height).await? != Some(tip) {
        return Err(Error::KeyChanging);
    }
    match coins.len() {
        _ if is_being_spent => Ok(Err(Wait::Mining)),
        0 => Err(Error::NoAnchor(VALUE_MIN)),
        count if count > paying::COINS_A_PAYMENT_MAX => Err(Error::TooManyAnchors(count)),
        _ => Ok(check_roots(&coins, &recent?).map(|()| coins)),
    }
}

/// `recent` is what the blocks that aren't buried did to the wallet.
fn check_roots(coins: &[Coin], recent: &[Activity]) -> Result<(), Wait> {
    let recent = recent.iter().filter(|it| it.output.value >= VALUE_MIN);
    let (spent, made): (Vec<_>, Vec<_>) = recent.partition(|it| it.spent_by.is_some());
    let unburied = BTreeSet::from_iter(made.iter().map(|it| it.txid()));
    if spent.iter().any(|it| !unburied.contains(&it.txid())) {
        return Err(Wait::LastPayment);
    }
    let mut all = coins.iter().map(|it| it.outpoint).chain(spent.iter().map(|it| it.outpoint));
    all.any(|it| !unburied.contains(&it.txid)).then_some(()).ok_or(Wait::FirstCoins)
}

#[cfg(test)]
mod tests {
    use bitcoin::{OutPoint, TxOut, Txid, hashes::Hash};

    use super::*;

    /// The output of the transaction `name`.
    fn coin(name: &str) -> Coin {
        Coin { outpoint: OutPoint::new(Txid::hash(name.as_bytes()), 0), value: VALUE_MIN }
    }

    fn made(name: &str) -> Activity {
        let Coin { outpoint, value } = coin(name);
        let output = TxOut { value, script_pubkey: ScriptBuf::new() };
        Activity { outpoint, output, spent_by: None }
    }

    fn spent(name: &str, by: &str) -> Activity {
        Activity { spent_by: Some(coin(by).outpoint.txid), ..made(name) }
    }

    #[test]
    fn a_try_waits_unless_it_descends_from_a_buried_coin_and_from_each_unburied_payment() {
        let (old, gift, change) = (coin("old"), coin("gift"), coin("paid"));
        assert_eq!(check_roots(&[old, gift], &[made("gift")]), Ok(()));
        assert_eq!(check_roots(&[change], &[spent("old", "paid"), made("paid")]), Ok(()));
        assert_eq!(check_roots(&[gift], &[made("gift")]), Err(Wait::FirstCoins));
        let from_gift = [made("gift"), spent("gift", "paid"), made("paid")];
        assert_eq!(check_roots(&[change], &from_gift), Err(Wait::FirstCoins));
        assert_eq!(check_roots(&[old], &[spent("older", "paid")]), Err(Wait::LastPayment));
    }
}
