//! Rewriting a version 2 PSBT (BIP 370) as version 0, the only one that `bitcoin` and `miniscript` read.
//! The two differ only in where they keep the unsigned transaction.

use std::collections::BTreeMap;

use bitcoin::{
    OutPoint, Sequence, Transaction, TxIn, TxOut, VarInt,
    absolute::LockTime,
    consensus::{Decodable, deserialize, serialize},
};

const MAGIC: &[u8] = b"psbt\xff";

const GLOBAL_UNSIGNED_TX: u8 = 0x00;
const GLOBAL_TX_VERSION: u8 = 0x02;
const GLOBAL_FALLBACK_LOCKTIME: u8 = 0x03;
const GLOBAL_INPUT_COUNT: u8 = 0x04;
const GLOBAL_OUTPUT_COUNT: u8 = 0x05;
const GLOBAL_VERSION: u8 = 0xfb;
const IN_PREVIOUS_TXID: u8 = 0x0e;
const IN_OUTPUT_INDEX: u8 = 0x0f;
const IN_SEQUENCE: u8 = 0x10;
const IN_REQUIRED_TIME_LOCKTIME: u8 = 0x11;
const IN_REQUIRED_HEIGHT_LOCKTIME: u8 = 0x12;
const OUT_AMOUNT: u8 = 0x03;
const OUT_SCRIPT: u8 = 0x04;

type Map = BTreeMap<Vec<u8>, Vec<u8>>;

/// `None` unless `bytes` are of version 2, and whole.
pub(super) fn as_v0(bytes: &[u8]) -> Option<Vec<u8>> {
    let mut rest = bytes.strip_prefix(MAGIC)?;
    let mut global = read_map(&mut rest)?;
    (take::<u32>(&mut global, GLOBAL_VERSION)? == 2).then_some(())?;
    let mut read_maps = |count_key| {
        let VarInt(count) = take(&mut global, count_key)?;
        (0..count).map(|_| read_map(&mut rest)).collect::<Option<Vec<_>>>()
    };
    let (mut inputs, mut outputs) =
        (read_maps(GLOBAL_INPUT_COUNT)?, read_maps(GLOBAL_OUTPUT_COUNT)?);
    let fallback = take(&mut global, GLOBAL_FALLBACK_LOCKTIME).unwrap_or(LockTime::ZERO);
    let unsigned = Transaction {
        version: take(&mut global, GLOBAL_TX_VERSION)?,
        lock_time: required_lock_time(&mut inputs).unwrap_or(fallback),
        input: inputs.iter_mut().map(take_input).collect::<Option<_>>()?,
        output: outputs.iter_mut().map(take_output).collect::<Option<_>>()?,
    };
    global.insert(vec![GLOBAL_UNSIGNED_TX], serialize(&unsigned)).is_none().then_some(())?;
    let mut rewritten = MAGIC.to_vec();
    for map in [global].iter().chain(&inputs).chain(&outputs) {
        rewritten.extend(map.iter().flat_map(|(key, value)| [key, value]).flat_map(serialize));
        rewritten.push(0);
    }
    Some(rewritten)
}

fn read_map(rest: &mut &[u8]) -> Option<Map> {
    let mut map = Map::new();
    loop {
        let key = Vec::consensus_decode(rest).ok()?;
        if key.is_empty() {
            return Some(map);
        }
        map.insert(key, Vec::consensus_decode(rest).ok()?).is_none().then_some(())?;
    }
}

fn take<T: Decodable>(map: &mut Map, key: u8) -> Option<T> {
    deserialize(&map.remove(&[key][..])?).ok()
}

fn take_input(map: &mut Map) -> Option<TxIn> {
    let previous_output = OutPoint::new(take(map, IN_PREVIOUS_TXID)?, take(map, IN_OUTPUT_INDEX)?);
    let sequence = take(map, IN_SEQUENCE).unwrap_or(Sequence::MAX);
    Some(TxIn { previous_output, sequence, ..TxIn::default() })
}

fn take_output(map: &mut Map) -> Option<TxOut> {
    let script_pubkey = map.remove(&[OUT_SCRIPT][..])?.into();
    Some(TxOut { value: take(map, OUT_AMOUNT)?, script_pubkey })
}

/// The latest height that an input requires, or the latest time if some input allows no height.
fn required_lock_time(inputs: &mut [Map]) -> Option<LockTime> {
    let of = |map: &mut Map| {
        [IN_REQUIRED_HEIGHT_LOCKTIME, IN_REQUIRED_TIME_LOCKTIME].map(|key| take::<u32>(map, key))
    };
    let required = Vec::from_iter(inputs.iter_mut().map(of));
    let is_by_time = required.iter().any(|[height, time]| height.is_none() && time.is_some());
    required.iter().filter_map(|it| it[usize::from(is_by_time)]).max().map(LockTime::from_consensus)
}
