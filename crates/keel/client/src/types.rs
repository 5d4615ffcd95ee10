//! What the calls return, and how it is taken from the replies of Bitcoin Core 31, whose shapes
//! `corepc-types` gives.
//!
//! Amounts don't go through that library's `into_model`, which refuses the negative fee of a
//! transaction that a miner is paid to leave out.

use bitcoin::consensus::{Decodable, serialize};
use bitcoin::{Amount, BlockHash, FeeRate, OutPoint, ScriptBuf, Transaction, TxOut, Txid};
use corepc_types::v31;
use serde::{Deserialize, Deserializer, Serialize, de};

/// Why a reply of the right shape can't be read.
type Unreadable = Box<dyn std::error::Error>;

/// A block's place. A follower's cursor is one of these.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RpcBlockId {
    /// Genesis is 0.
    pub height: u32,
    /// The block's hash.
    pub hash: BlockHash,
}

/// Where a block stands now.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(try_from = "v31::GetBlockHeaderVerbose")]
pub struct HeaderInfo {
    /// The block.
    pub id: RpcBlockId,
    /// How deep it is, the tip being 1; `None` for an orphan.
    pub confirmations: Option<u32>,
    /// The block before it; `None` for genesis.
    pub parent: Option<BlockHash>,
    /// The best chain's block after it.
    pub next: Option<BlockHash>,
}

/// A transaction and where it is.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(try_from = "v31::GetRawTransactionVerbose")]
pub struct Located {
    /// The transaction.
    pub transaction: Transaction,
    /// Its block; `None` in the mempool.
    pub block: Option<BlockHash>,
    /// How deep it is: 0 in the mempool, 1 in the tip.
    pub confirmations: u32,
}

/// An unspent output, looked up by its outpoint.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(try_from = "v31::GetTxOut")]
pub struct Coin {
    /// The output.
    pub output: TxOut,
    /// How deep it is: 0 in the mempool, 1 in the tip.
    pub confirmations: u32,
    /// The tip that the depth is counted from.
    pub tip: BlockHash,
}

/// What spends an output.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Spender {
    /// The spending transaction.
    pub txid: Txid,
    /// Its block; `None` in the mempool.
    pub block: Option<BlockHash>,
}

/// The confirmed coins of some scripts. The mempool is not looked at.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(try_from = "v31::ScanTxOutSetStart")]
pub struct Scan {
    /// The tip at which this holds: a cursor to follow on from.
    pub tip: RpcBlockId,
    /// The coins.
    pub unspents: Vec<Unspent>,
}

/// An unspent output, found by its script.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Unspent {
    /// Where it is.
    pub outpoint: OutPoint,
    /// The output.
    pub output: TxOut,
    /// The height of its block.
    pub height: u32,
    /// Whether a coinbase made it, so that it can't be spent at first.
    pub is_coinbase: bool,
}

/// An output with a watched script was made or spent.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(try_from = "WireActivity")]
pub struct Activity {
    /// Where the output is.
    pub outpoint: OutPoint,
    /// The output.
    pub output: TxOut,
    /// The transaction that spent it; `None` if this tells of its making.
    pub spent_by: Option<Txid>,
}

impl Activity {
    /// The transaction that did this.
    pub fn txid(&self) -> Txid {
        self.spent_by.unwrap_or(self.outpoint.txid)
    }
}

/// A waiting transaction. Totals over relatives count the transaction itself, and side payments.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(try_from = "v31::MempoolEntry")]
pub struct MempoolEntry {
    /// Its size.
    pub vbytes: u64,
    /// Its own fee.
    pub fee: Amount,
    /// Its size with its ancestors.
    pub ancestor_vbytes: u64,
    /// Its fee with its ancestors.
    pub ancestor_fee: Amount,
    /// Its size with its descendants.
    pub descendant_vbytes: u64,
    /// Its fee with its descendants: what a replacement must pay for.
    pub descendant_fee: Amount,
    /// The waiting transactions that it spends from.
    pub parents: Vec<Txid>,
    /// The waiting transactions that spend from it.
    pub children: Vec<Txid>,
}

/// A value in Bitcoin's encoding, written as hexadecimal.
#[derive(Deserialize)]
#[serde(bound = "T: Decodable")]
pub(crate) struct Hex<T>(#[serde(deserialize_with = "from_hex")] pub T);

pub(crate) fn to_hex(transaction: &Transaction) -> String {
    const_hex::encode(serialize(transaction))
}

fn from_hex<'de, D: Deserializer<'de>, T: Decodable>(from: D) -> Result<T, D::Error> {
    /// Borrowed where it can be, since a block's text is megabytes.
    #[derive(Deserialize)]
    #[serde(transparent)]
    struct Text<'a>(#[serde(borrow)] std::borrow::Cow<'a, str>);

    decode(&Text::deserialize(from)?.0).map_err(de::Error::custom)
}

fn decode<T: Decodable>(text: &str) -> Result<T, Unreadable> {
    Ok(bitcoin::consensus::deserialize(&const_hex::decode(text)?)?)
}

/// An amount written in coins.
fn amount(coins: f64) -> Result<Amount, Unreadable> {
    if !(0.0..=Amount::MAX_MONEY.to_btc()).contains(&coins) {
        return Err(format!("{coins} is no amount of coins").into());
    }
    Ok(Amount::from_sat((coins * Amount::ONE_BTC.to_sat() as f64).round() as u64))
}

/// A fee with its side payments, which can take it out of any amount's range.
fn modified_fee(coins: f64) -> Result<Amount, Unreadable> {
    amount(coins.clamp(0.0, Amount::MAX_MONEY.to_btc()))
}

/// Core gives rates in coins for 1,000 vbytes, which are 4,000 units of weight.
pub(crate) fn rate(coins: f64) -> Result<FeeRate, Unreadable> {
    Ok(FeeRate::from_sat_per_kwu(amount(coins)?.to_sat().div_ceil(4)))
}

fn output(coins: f64, script: &str) -> Result<TxOut, Unreadable> {
    Ok(TxOut { value: amount(coins)?, script_pubkey: const_hex::decode(script)?.into() })
}

impl TryFrom<v31::GetBlockHeaderVerbose> for HeaderInfo {
    type Error = Unreadable;

    fn try_from(reply: v31::GetBlockHeaderVerbose) -> Result<Self, Unreadable> {
        let header = reply.into_model()?;
        Ok(Self {
            id: RpcBlockId { height: header.height, hash: header.hash },
            confirmations: header.confirmations.try_into().ok(),
            parent: header.previous_block_hash,
            next: header.next_block_hash,
        })
    }
}

impl TryFrom<v31::GetRawTransactionVerbose> for Located {
    type Error = Unreadable;

    fn try_from(reply: v31::GetRawTransactionVerbose) -> Result<Self, Unreadable> {
        Ok(Self {
            transaction: decode(&reply.hex)?,
            block: reply.block_hash.map(|hash| hash.parse()).transpose()?,
            confirmations: reply.confirmations.unwrap_or(0).try_into()?,
        })
    }
}

impl TryFrom<v31::GetTxOut> for Coin {
    type Error = Unreadable;

    fn try_from(reply: v31::GetTxOut) -> Result<Self, Unreadable> {
        let output = output(reply.value, &reply.script_pubkey.hex)?;
        Ok(Self { output, confirmations: reply.confirmations, tip: reply.best_block.parse()? })
    }
}

impl TryFrom<v31::ScanTxOutSetStart> for Scan {
    type Error = Unreadable;

    fn try_from(reply: v31::ScanTxOutSetStart) -> Result<Self, Unreadable> {
        let unspent = |it: &v31::ScanTxOutSetUnspent| {
            let outpoint = OutPoint::new(it.txid.parse()?, it.vout);
            let output = output(it.amount, &it.script_pubkey)?;
            Ok(Unspent {
                outpoint,
                output,
                height: it.height.try_into()?,
                is_coinbase: it.coinbase,
            })
        };
        let unspents = reply.unspents.iter().map(unspent).collect::<Result<_, Unreadable>>()?;
        let tip = RpcBlockId { height: reply.height.try_into()?, hash: reply.best_block.parse()? };
        Ok(Self { tip, unspents })
    }
}

impl TryFrom<v31::MempoolEntry> for MempoolEntry {
    type Error = Unreadable;

    fn try_from(reply: v31::MempoolEntry) -> Result<Self, Unreadable> {
        let txids = |texts: &[String]| texts.iter().map(|it| it.parse()).collect::<Result<_, _>>();
        Ok(Self {
            vbytes: reply.vsize.try_into()?,
            fee: amount(reply.fees.base)?,
            ancestor_vbytes: reply.ancestor_size.try_into()?,
            ancestor_fee: modified_fee(reply.fees.ancestor)?,
            descendant_vbytes: reply.descendant_size.try_into()?,
            descendant_fee: modified_fee(reply.fees.descendant)?,
            parents: txids(&reply.depends)?,
            children: txids(&reply.spent_by)?,
        })
    }
}

#[derive(Deserialize)]
struct WireScript {
    hex: ScriptBuf,
}

/// A spend and a receipt give the output under different names. The library's type would also
/// demand `spend_vout`, a field that we don't use and on whose name clients differ.
#[derive(Deserialize)]
struct WireActivity {
    amount: f64,
    #[serde(alias = "prevout_txid")]
    txid: Txid,
    #[serde(alias = "prevout_vout")]
    vout: u32,
    #[serde(alias = "prevout_spk")]
    output_spk: WireScript,
    spend_txid: Option<Txid>,
}

impl TryFrom<WireActivity> for Activity {
    type Error = Unreadable;

    fn try_from(wire: WireActivity) -> Result<Self, Unreadable> {
        let output = TxOut { value: amount(wire.amount)?, script_pubkey: wire.output_spk.hex };
        Ok(Self {
            outpoint: OutPoint::new(wire.txid, wire.vout),
            output,
            spent_by: wire.spend_txid,
        })
    }
}
