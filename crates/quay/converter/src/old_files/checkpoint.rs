//! An old checkpoint, read as the rows that its header certifies.

use std::collections::BTreeMap;

use bitcoin::ScriptBuf;
use quay_proof::CertifiedHeader;
use quay_state::{
    AccountId, Digest, Entry,
    codec::{self, DecodeError},
};
use serde::{Deserialize, de::DeserializeOwned};
use store::{Store, Table};

use crate::{Error, FinalState, OldFormat};

/// The certified header, and then the parts of the state.
const PARTS: Table = Table(1);
const HANDOVERS: Table = Table(2);

/// What `store` holds, unless it is empty or damage has taken any of it.
pub(super) fn read(format: OldFormat, store: &Store) -> Result<Option<FinalState>, Error> {
    let parts = store.rows(PARTS, &[]).collect::<Result<Vec<_>, _>>()?;
    let handovers = store.get(HANDOVERS, &[])?;
    let (Some(((_, head), parts)), true) = (parts.split_first(), store.is_whole()?) else {
        return Ok(None);
    };
    let head: CertifiedHeader = codec::decode(head)?;
    let handovers = handovers.map_or(Ok(Vec::new()), |row| codec::decode(&row))?;
    let mut entries = Vec::new();
    match format {
        OldFormat::Version1 => {
            for (_, chunk) in parts {
                entries.extend(codec::decode_prefix::<Vec<Entry>>(chunk)?.0);
            }
        }
        OldFormat::Version2 => entries = layered_entries(parts)?,
    }
    Ok(Some(FinalState { handovers, head, entries }))
}

/// A part's key is 1, its layer's level, its table and more. So older layers come first. Table 0 stands
/// for all the tables that are not kept in layers.
fn layered_entries(parts: &[store::Row]) -> Result<Vec<Entry>, DecodeError> {
    let (mut entries, mut wallets) = (Vec::new(), BTreeMap::new());
    for (name, part) in parts {
        let table = name.get(2).copied().unwrap_or_default();
        let mut rest = if table == 0 { &part[..] } else { codec::decode_prefix::<u64>(part)?.1 };
        while !rest.is_empty() {
            if table == 0 {
                let entry;
                (entry, rest) = codec::decode_prefix(rest)?;
                entries.push(entry);
                continue;
            }
            let (id, is_present);
            ((id, is_present), rest) = codec::decode_prefix::<(AccountId, bool)>(rest)?;
            if is_present {
                let value;
                (value, rest) = rest.split_at(value_bytes(table, rest)?);
                wallets.insert((table, id), value);
            } else {
                wallets.remove(&(table, id));
            }
        }
    }
    entries.extend(wallets.into_iter().map(|(key, value)| Entry {
        key: codec::encode(&key).into(),
        value: value.to_vec().into(),
    }));
    Ok(entries)
}

/// The length of the value that `bytes` begin with. A layer doesn't say, so this needs the old types.
fn value_bytes(table: u8, bytes: &[u8]) -> Result<usize, DecodeError> {
    fn of<T: DeserializeOwned>(bytes: &[u8]) -> Result<usize, DecodeError> {
        Ok(bytes.len() - codec::decode_prefix::<T>(bytes)?.1.len())
    }
    match table {
        1 => of::<Account>(bytes),
        58 => of::<NewestWithdrawal>(bytes),
        82 => of::<FinishedCounts>(bytes),
        225 => of::<Policy>(bytes),
        _ => of::<KeyUse>(bytes),
    }
}

/// The balance, and the runs of spent nonces.
type Account = (u64, Option<(u32, Vec<(u64, u64, u32)>)>);
type NewestWithdrawal = u64;
type FinishedCounts = (u64, u64);
/// The threshold, the owners, and the hot key with its limit and payees.
type Policy = (u8, Vec<AccountId>, Option<(AccountId, u64, Vec<Payee>)>);

#[derive(Deserialize)]
#[expect(dead_code, reason = "it is decoded only for its length")]
enum Payee {
    Account(AccountId),
    Script(ScriptBuf),
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "it is decoded only for its length")]
enum KeyUse {
    Closed,
    /// The payee, amount, request, height and withdrawal.
    Paid(Digest, u64, Digest, u64, Option<u64>),
    Inherited,
}
