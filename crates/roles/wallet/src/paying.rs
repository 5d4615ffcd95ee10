//! Ordinary payments on Keelchain, which need no bridge.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use bitcoin::{
    Amount, FeeRate, OutPoint, Script, ScriptBuf, Transaction, TxOut, Txid, absolute::LockTime,
};
use keel_client::{Client, MempoolEntry, Spender};
use params::fee_at;
use tx_graph::{Draft, Payment};

use crate::{
    Error, Keychain, Keys, Place,
    keychain::{Cursors, OwnCoin},
};

/// A hundred times the normal rate. Above it a wallet would rather wait than take its node's word.
const FEE_RATE_MAX: FeeRate = FeeRate::from_sat_per_vb_u32(1_000);
/// A call about this many coins fits in what a relay takes.
const COINS_A_CALL: usize = 1_000;
/// What one of the wallet's coins adds to a transaction, rounded up.
const COIN_VBYTES: u64 = 58;
/// As many as fit in the 100,000 vbytes that nodes relay.
pub(crate) const COINS_A_PAYMENT_MAX: usize = 1_700;
/// Only a wallet that another program pays from without a pause needs more than three.
const BALANCE_READINGS_MAX: usize = 10;

/// The rate that the node suggests, up to a cap.
pub(crate) async fn fee_rate(keelchain: &Client) -> Result<FeeRate, Error> {
    Ok(keelchain.fee_rate().await?.min(FEE_RATE_MAX))
}

/// The rate that the user has `named`, which has no cap, or else [`fee_rate`].
pub(crate) async fn rate_or_going(
    keelchain: &Client,
    named: Option<FeeRate>,
) -> Result<FeeRate, Error> {
    match named {
        Some(named) => Ok(named),
        None => fee_rate(keelchain).await,
    }
}

/// Whether a transaction waits in the mempool, and pays less than `rate`.
pub(crate) async fn is_under(keelchain: &Client, txid: Txid, rate: FeeRate) -> Result<bool, Error> {
    Ok(keelchain.mempool_entry(txid).await?.is_some_and(|it| it.fee < fee_at(rate, it.vbytes)))
}

/// Whether a transaction waits in the mempool, and pays too little for the next block.
pub(crate) async fn is_stuck(keelchain: &Client, txid: Txid) -> Result<bool, Error> {
    is_under(keelchain, txid, keelchain.fee_rate().await?).await
}

pub(crate) async fn spenders(
    keelchain: &Client,
    outpoints: &[OutPoint],
) -> Result<Vec<Option<Spender>>, Error> {
    let mut spenders = Vec::new();
    for outpoints in outpoints.chunks(COINS_A_CALL) {
        spenders.extend(keelchain.spenders(outpoints).await?);
    }
    Ok(spenders)
}

/// What a wallet has on Keelchain.
pub(crate) struct Holdings {
    /// The confirmed coins that nothing spends, largest first.
    pub(crate) free: Vec<OwnCoin>,
    /// Every output of the wallet's that no block has spent.
    pub(crate) outputs: Vec<(OutPoint, TxOut)>,
}

impl Holdings {
    /// The change address after the `cursors` and after these outputs, that is not `in_use`.
    pub(crate) fn next_change(
        &self,
        keychain: &Keychain,
        mut cursors: Cursors,
        in_use: &BTreeSet<Place>,
    ) -> Place {
        let held = self.outputs.iter().map(|(_, output)| &output.script_pubkey);
        let held = BTreeSet::from_iter(held.filter_map(|script| keychain.place_of(script)));
        held.iter().for_each(|place| cursors.note(*place));
        keychain.next_change(cursors, |place| held.contains(&place) || in_use.contains(&place))
    }
}

/// Anyone can flood a script's mempool past what a relay passes on. That only hides from the result
/// which addresses are about to hold coins.
pub(crate) async fn holdings(keelchain: &Client, keys: &Keys) -> Result<Holdings, Error> {
    let waiting = arriving_outputs(keelchain, &keys.keychain().scripts()).await.unwrap_or_default();
    let mut holdings = confirmed(keelchain, keys).await?;
    holdings.outputs.extend(waiting);
    Ok(holdings)
}

async fn confirmed(keelchain: &Client, keys: &Keys) -> Result<Holdings, Error> {
    let keychain = keys.keychain();
    let mut found = keelchain.scan(&keychain.scripts()).await?.unspents;
    found.sort_by_key(|coin| (Reverse(coin.output.value), coin.height, coin.outpoint));
    let outputs = Vec::from_iter(found.into_iter().map(|coin| (coin.outpoint, coin.output)));
    let spenders = spenders(keelchain, &Vec::from_iter(outputs.iter().map(|coin| coin.0))).await?;
    let free = outputs.iter().zip(spenders).filter(|(_, spender)| spender.is_none());
    let free = free.filter_map(|((outpoint, output), _)| keychain.own_coin(*outpoint, output));
    Ok(Holdings { free: free.collect(), outputs })
}

pub(crate) async fn arriving(
    keelchain: &Client,
    scripts: &[ScriptBuf],
) -> Result<Vec<(OutPoint, Amount)>, Error> {
    let outputs = arriving_outputs(keelchain, scripts).await?;
    Ok(outputs.into_iter().map(|(outpoint, output)| (outpoint, output.value)).collect())
}

/// The same, with their scripts.
pub(crate) async fn arriving_outputs(
    keelchain: &Client,
    scripts: &[ScriptBuf],
) -> Result<Vec<(OutPoint, TxOut)>, Error> {
    let activity = keelchain.activity(&[], scripts, true).await?;
    let (made, spent): (Vec<_>, Vec<_>) = activity.iter().partition(|it| it.spent_by.is_none());
    let unspent = made.iter().filter(|it| spent.iter().all(|by| by.outpoint != it.outpoint));
    Ok(unspent.map(|it| (it.outpoint, it.output.clone())).collect())
}

/// What is confirmed and not being spent, and what waits for a block. A payment that another program
/// sends during a reading hides its change from that one, so it reads until two agree.
pub async fn balance(keelchain: &Client, keys: &Keys) -> Result<(Amount, Amount), Error> {
    let (scripts, mut last_total) = (keys.keychain().scripts(), None);
    for _ in 0..BALANCE_READINGS_MAX {
        // The mempool is read first, so that an output which is mined meanwhile is not missed by both.
        let mut arriving = BTreeMap::from_iter(arriving(keelchain, &scripts).await?);
        let confirmed = confirmed(keelchain, keys).await?.free;
        for own in &confirmed {
            arriving.remove(&own.coin.outpoint);
        }
        let (confirmed, arriving) = (worth(&confirmed), arriving.into_values().sum());
        if last_total.replace(confirmed + arriving) == Some(confirmed + arriving) {
            return Ok((confirmed, arriving));
        }
    }
    Err(Error::BalanceChanging)
}

fn worth(coins: &[OwnCoin]) -> Amount {
    coins.iter().map(|own| own.coin.value).sum()
}

/// Signs a payment whose first outputs are `outputs`, at the going fee rate, and doesn't send it.
/// Its change goes to the address after the last that holds change.
pub async fn payment(
    keelchain: &Client,
    keys: &Keys,
    outputs: Vec<TxOut>,
) -> Result<Transaction, Error> {
    let (holdings, fee_rate) = (holdings(keelchain, keys).await?, fee_rate(keelchain).await?);
    let change = holdings.next_change(keys.keychain(), Cursors::default(), &BTreeSet::new());
    keys.sign(Order::new(holdings.free, Outputs::Exactly(&outputs), change, fee_rate).draft(keys)?)
}

/// What a transaction pays.
#[derive(Clone, Copy)]
pub(crate) enum Outputs<'a> {
    /// These, and then any change.
    Exactly(&'a [TxOut]),
    /// What its coins hold, less the fee.
    Rest(&'a Script),
    /// The same, from as many spare coins as fit.
    All(&'a Script),
}

/// All that decides a transaction of the wallet's.
pub(crate) struct Order<'a> {
    /// The coins that it must spend.
    pub(crate) required: Vec<OwnCoin>,
    /// Those that it may add, largest first. It adds none that costs as much as it holds.
    pub(crate) spare: Vec<OwnCoin>,
    pub(crate) outputs: Outputs<'a>,
    /// Where any change goes.
    pub(crate) change: Place,
    /// The [marker](crate::markers) of the payment that it replaces, which is its second output.
    pub(crate) marker: Option<TxOut>,
    pub(crate) fee_rate: FeeRate,
    /// The txids that it must not have, since Keelchain may refuse one for good.
    pub(crate) earlier: BTreeSet<Txid>,
}

impl<'a> Order<'a> {
    /// A payment's first version.
    pub(crate) fn new(
        spare: Vec<OwnCoin>,
        outputs: Outputs<'a>,
        change: Place,
        fee_rate: FeeRate,
    ) -> Self {
        Self {
            required: Vec::new(),
            spare,
            outputs,
            change,
            marker: None,
            fee_rate,
            earlier: BTreeSet::new(),
        }
    }

    pub(crate) fn draft(&self, keys: &Keys) -> Result<Draft, Error> {
        use tx_graph::Error::{Dust, InsufficientFunds};
        let fee_each = fee_at(self.fee_rate, COIN_VBYTES);
        let spare = self.spare.iter().filter(|own| own.coin.value > fee_each);
        let coins = Vec::from_iter(self.required.iter().chain(spare).copied());
        let fewest = match self.outputs {
            Outputs::All(_) => coins.len().min(COINS_A_PAYMENT_MAX).max(self.required.len()),
            _ => self.required.len(),
        };
        for count in fewest.max(1)..=coins.len() {
            match (self.draft_from(keys, &coins[..count]), self.outputs) {
                (Err(InsufficientFunds { .. }), _) => {}
                (Err(Dust { .. }), Outputs::Rest(_) | Outputs::All(_)) => {}
                (draft, _) => return Ok(draft?),
            }
        }
        let held = worth(&self.required) + worth(&self.spare);
        Err(match self.outputs {
            Outputs::Exactly(outputs) => {
                Error::TooFewCoins { held, needed: outputs.iter().map(|it| it.value).sum() }
            }
            _ => Error::NothingToSpend(held),
        })
    }

    /// As [`Order::draft`], at a rate that also replaces `rival` and its descendants (BIP 125). Their
    /// fees are the node's word, so they can't take the rate past the cap.
    pub(crate) fn outbidding(
        mut self,
        keys: &Keys,
        rival: Option<MempoolEntry>,
    ) -> Result<Draft, Error> {
        let Some(rival) = rival else { return self.draft(keys) };
        let most = self.fee_rate.max(FEE_RATE_MAX);
        let mut needed = rate_above(rival.fee, rival.vbytes.max(1));
        loop {
            if needed > most {
                return Err(Error::RateTooHigh(needed.to_sat_per_vb_ceil()));
            }
            self.fee_rate = self.fee_rate.max(needed);
            let draft = self.draft(keys)?;
            needed = rate_above(rival.descendant_fee, draft.vbytes());
            if needed <= self.fee_rate {
                return Ok(draft);
            }
        }
    }

    fn draft_from(&self, keys: &Keys, coins: &[OwnCoin]) -> Result<Draft, tx_graph::Error> {
        let (keychain, fee_rate) = (keys.keychain(), self.fee_rate);
        let inputs = || coins.iter().map(|own| keychain.spend(own)).collect();
        let marked = |outputs: &[TxOut]| {
            let (first, rest) = outputs.split_at(outputs.len().min(1));
            [first, self.marker.as_slice(), rest].concat()
        };
        let mut draft = match self.outputs {
            Outputs::Exactly(outputs) => {
                // Inputs are of one size, so the change is the same as if its address held them all.
                let funding = coins.iter().map(|own| own.coin).collect();
                let priced = Payment { funding, outputs: marked(outputs), fee_rate };
                let priced = priced.draft(keychain.output(self.change))?;
                Draft::v2(inputs(), priced.unsigned().output.clone())?
            }
            Outputs::Rest(to) | Outputs::All(to) => {
                let paying = |value| {
                    Draft::v2(inputs(), marked(&[TxOut { value, script_pubkey: to.into() }]))
                };
                let least = paying(to.minimal_non_dust())?;
                let (held, fee) =
                    (to.minimal_non_dust() + least.fee(), fee_at(fee_rate, least.vbytes()));
                paying(held.checked_sub(fee).unwrap_or_default())?
            }
        };
        // A lock time that is long past changes nothing but the txid.
        while self.earlier.contains(&draft.txid()) {
            let Transaction { version, lock_time, output, .. } = draft.unsigned().clone();
            let lock_time = LockTime::from_consensus(lock_time.to_consensus_u32() + 1);
            draft = Draft::new(version, lock_time, inputs(), output)?;
        }
        Ok(draft)
    }
}

/// The rate at which `vbytes` pay `fee` and a unit each besides, as a replacement must.
pub(crate) fn rate_above(fee: Amount, vbytes: u64) -> FeeRate {
    FeeRate::from_sat_per_vb(fee.to_sat().div_ceil(vbytes).saturating_add(1))
        .unwrap_or(FeeRate::MAX)
}

#[cfg(test)]
mod tests {
    use bitcoin::hashes::Hash;

    use super::*;

    #[test]
    fn all_spends_the_largest_coins_that_fit_in_one_transaction() {
        let keys = Keys::from_mnemonic(&Keys::new_mnemonic());
        let coin = |vout| OwnCoin {
            coin: tx_graph::Coin {
                outpoint: OutPoint::new(Txid::hash(b"gifts"), vout),
                value: Amount::from_sat(1_000_000 - u64::from(vout)),
            },
            place: Place { chain: vout as usize % 2, index: vout / 4 },
        };
        let (coins, script) = (Vec::from_iter((0..2_000).map(coin)), keys.script());
        let order =
            Order::new(coins.clone(), Outputs::All(&script), Place::FIRST, FeeRate::BROADCAST_MIN);
        let draft = order.draft(&keys).unwrap();
        assert_eq!(draft.unsigned().output[0].value + draft.fee(), worth(&coins[..1_700]));
        assert_eq!(keys.sign(draft).unwrap().input.len(), 1_700);
    }
}
