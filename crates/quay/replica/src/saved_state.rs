//! A checkpoint's rows on the disk.
//!
//! The account tables are saved as the layers that memory holds them in, and a layer that the file
//! has already is not written again. So a checkpoint's cost follows the writes since the last one.

use std::collections::BTreeMap;

use quay_proof::{CertifiedHeader, Succession};
use quay_state::{Block, Header, LayerLoader, LayerName, State, codec};
use store::{Batch, Fault, Store, Table};

use crate::{StoreError, hash_pool};

/// The certified header, and the parts of the state.
const PARTS: Table = Table(1);
/// One row: the handovers that its certificate is checked by. The log has them too, but a failing
/// disk may save one file and not the other.
const HANDOVERS: Table = Table(2);
/// One row: the header's block. The consensus engine starts only from a whole block, so without this
/// a checkpoint that outlived every log couldn't resume Quay.
const BLOCK: Table = Table(3);
/// One empty row, if the state is light.
const IS_LIGHT: Table = Table(4);
const TABLES: [Table; 4] = [PARTS, HANDOVERS, BLOCK, IS_LIGHT];

const HEADER: [u8; 8] = [0; 8];
/// The name of the rows that are not wallets'. No account table has this prefix.
const OTHER_ROWS: LayerName = [0; 3];
/// Just under a power of two, which the store rounds a large value up to.
const OTHER_PART_BYTES: usize = 900_000;
/// A checkpoint that refreshes writes one shard of so many again, in turn, so that damage which no read
/// has met doesn't stay for good.
pub(crate) const REFRESHED_ONE_IN: u8 = 16;

/// What this process last wrote to a file.
#[derive(Default)]
pub(crate) struct Written {
    header: Vec<u8>,
    /// Each layer's id, and how many parts it has. [`OTHER_ROWS`] have no id.
    layers: BTreeMap<LayerName, (Option<u64>, u32)>,
    turn: u8,
}

/// The level comes first, since the store writes a row again when a new one is put beside it.
fn key_of([table, shard, level]: LayerName, part: u32) -> Vec<u8> {
    [&[1, level, table, shard][..], &part.to_be_bytes()].concat()
}

pub(crate) fn discard(store: &Store) -> Result<(), StoreError> {
    Ok(store.write(|batch| {
        TABLES.into_iter().try_for_each(|table| batch.clear(table))?;
        batch.mark_whole()
    })?)
}

/// The certified header in `store`, whether or not its state is whole.
pub(crate) fn head(store: &Store) -> Result<Option<CertifiedHeader>, StoreError> {
    Ok(store.get(PARTS, &HEADER)?.and_then(|row| codec::decode(&row).ok()))
}

/// The header of the state in `store`, unless it holds none or damage has taken any of it.
pub(crate) fn whole_header(store: &Store) -> Result<Option<Header>, StoreError> {
    let head = head(store)?;
    Ok(if store.is_whole()? { head.map(|it| it.header) } else { None })
}

/// Makes `to` hold what `from` does, unless `from` turns out to be damaged.
pub(crate) fn copy_rows(from: &Store, to: &Store) -> Result<(), StoreError> {
    // They are read twice, since a large state has no room in memory beside itself.
    for table in TABLES {
        from.rows(table, &[]).try_for_each(|row| row.map(drop))?;
    }
    if !from.is_whole()? {
        return Ok(());
    }
    Ok(to.write(|batch| {
        for table in TABLES {
            batch.clear(table)?;
            for row in from.rows(table, &[]) {
                let Ok((key, value)) = row else { return batch.mark_lost() };
                batch.insert(table, &key, &value)?;
            }
        }
        if from.is_whole().unwrap_or(false) { batch.mark_whole() } else { batch.mark_lost() }
    })?)
}

/// The handovers that were known when the checkpoint was saved.
pub(crate) fn handovers(store: &Store) -> Result<Vec<CertifiedHeader>, StoreError> {
    Ok(store.get(HANDOVERS, &[])?.map_or(Ok(Vec::new()), |row| codec::decode(&row))?)
}

/// The block of the saved state. One that came as a snapshot has none.
pub(crate) fn block(store: &Store) -> Option<Block> {
    let block: Block = codec::decode(&store.get(BLOCK, &[]).ok()??).ok()?;
    (whole_header(store).ok()?? == block.header).then_some(block)
}

/// Makes `store` hold `state`, in one transaction. It relies on `last` only if the file still has that.
pub(crate) fn write(
    store: &Store,
    last: &Written,
    (head, block, state): (&CertifiedHeader, Option<&Block>, &State),
    succession: &Succession,
    refreshes: bool,
) -> Result<Written, StoreError> {
    let (header, wallets) = (codec::encode(head), state.wallet_rows());
    let turn = (last.turn + u8::from(refreshes)) % REFRESHED_ONE_IN;
    let written = store.write(|batch| {
        let mut stale = last.layers.clone();
        if !batch.is_whole()? || batch.get(PARTS, &HEADER)?.as_ref() != Some(&last.header) {
            batch.clear(PARTS)?;
            stale.clear();
        }
        let (mut layers, mut new) = (BTreeMap::new(), Vec::new());
        for (name @ [_, shard, _], layer) in wallets.layers() {
            let is_saved = stale.get(&name).is_some_and(|(id, _)| *id == Some(layer.id()));
            match is_saved && !(refreshes && shard % REFRESHED_ONE_IN == turn) {
                true => layers.extend(stale.remove_entry(&name)),
                false => new.push((name, layer)),
            }
        }
        for (name, (_, parts)) in stale {
            (0..parts).try_for_each(|part| batch.remove(PARTS, &key_of(name, part)))?;
        }
        for (name, layer) in new {
            let mut parts = 0;
            for part in layer.encoded_parts() {
                batch.insert(PARTS, &key_of(name, parts), &part)?;
                parts += 1;
            }
            layers.insert(name, (Some(layer.id()), parts));
        }
        layers.insert(OTHER_ROWS, (None, write_other_rows(batch, state)?));
        batch.insert(HANDOVERS, &[], &codec::encode(&succession.since(0)))?;
        if let Some(block) = block {
            batch.insert(BLOCK, &[], &codec::encode(block))?;
        }
        match state.is_light() {
            true => batch.insert(IS_LIGHT, &[], &[])?,
            false => batch.clear(IS_LIGHT)?,
        }
        batch.insert(PARTS, &HEADER, &header)?;
        batch.mark_whole()?;
        Ok(Written { header: header.clone(), layers, turn })
    })?;
    tracing::debug!(height = %head.header.height, "saved a checkpoint");
    Ok(written)
}

/// Returns how many parts they took. Each is keys and values, end to end.
fn write_other_rows(batch: &mut Batch, state: &State) -> Result<u32, Fault> {
    let (mut part, mut parts) = (Vec::new(), Ok(0));
    let mut save = |part: &mut Vec<u8>| {
        if let Ok(number) = parts {
            parts = batch.insert(PARTS, &key_of(OTHER_ROWS, number), part).map(|()| number + 1);
        }
        part.clear();
    };
    state.encode_other_rows(|rows| {
        for bytes in rows.iter().flat_map(|row| [row.key, row.value.unwrap_or_default()]) {
            codec::append(&mut part, &bytes.len());
            part.extend_from_slice(bytes);
        }
        if part.len() >= OTHER_PART_BYTES {
            save(&mut part);
        }
    });
    save(&mut part);
    parts
}

/// The most wallets that the state under `header` can have.
pub(crate) fn rows_max(header: &Header) -> usize {
    header.state_bytes as usize / size_of::<quay_state::AccountId>()
}

/// The saved state, if there is one. Its header's certificate is checked, but its root is not.
pub(crate) fn load(
    store: &Store,
    succession: &Succession,
) -> Result<Option<(CertifiedHeader, State)>, StoreError> {
    let Some(head) = store.get(PARTS, &HEADER)? else { return Ok(None) };
    let head: CertifiedHeader = codec::decode(&head)?;
    head.verify(succession).map_err(StoreError::damaged)?;
    let mut state = match store.get(IS_LIGHT, &[])? {
        Some(_) => State::default().to_light(),
        None => load_wallets(store, &head.header)?,
    };
    visit_other_rows(store, |rows| state.restore_more(rows).map_err(StoreError::damaged))?;
    if !store.is_whole()? {
        return Err(StoreError::damaged("the checkpoint has lost rows"));
    }
    Ok(Some((head, state)))
}

fn load_wallets(store: &Store, header: &Header) -> Result<State, StoreError> {
    let mut state = State::default();
    state.restore_layers(|loaders| {
        let mut jobs = Vec::from_iter(loaders.into_iter().map(|loader| (loader, Ok(()))));
        // Tables differ in size and shards don't, so this order shares the work evenly.
        jobs.sort_by_key(|(([_, shard], _), _)| *shard);
        hash_pool::each_widely(rows_max(header), &mut jobs, &|((name, loader), loaded)| {
            *loaded = load_shard(store, *name, *loader);
        });
        jobs.into_iter().try_for_each(|(_, loaded)| loaded)
    })?;
    Ok(state)
}

type StoredRow<'a> = (&'a [u8], &'a [u8]);

fn visit_other_rows(
    store: &Store,
    mut visit: impl FnMut(Vec<StoredRow>) -> Result<(), StoreError>,
) -> Result<(), StoreError> {
    for part in parts_of(store, OTHER_ROWS) {
        let (part, mut rows) = (part?, Vec::new());
        let mut rest = &part[..];
        while !rest.is_empty() {
            let row;
            (row, rest) = codec::decode_prefix(rest)?;
            rows.push(row);
        }
        visit(rows)?;
    }
    Ok(())
}

fn load_shard(
    store: &Store,
    [table, shard]: [u8; 2],
    loader: &mut dyn LayerLoader,
) -> Result<(), StoreError> {
    for level in 0..=u8::MAX {
        let mut parts = parts_of(store, [table, shard, level]).peekable();
        if parts.peek().is_none() {
            break;
        }
        for part in parts {
            loader.load(level, &part?)?;
        }
    }
    Ok(())
}

fn parts_of(store: &Store, name: LayerName) -> impl Iterator<Item = Result<Vec<u8>, store::Error>> {
    (0..).map_while(move |part| store.get(PARTS, &key_of(name, part)).transpose())
}
