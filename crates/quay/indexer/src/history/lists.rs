//! Pages of the history. Each takes a few lookups by key, however much there is.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use serde::{Deserialize, Serialize};
use sqlx::AnyConnection;
use utoipa::ToSchema;

use super::{
    Coverage, Cursor, Entry, Item, Position, Term,
    damage::{Named, named_by, named_in},
    entry::put_in_order,
    packs::{PACK_TERM_TABLES, Pack, pack_key},
    store::{EVERY_ENTRY, coverage},
};
use crate::{Error, Index, counters::Counter, database::numbers};

/// How many packs a page may read in vain, because another term has the same key, before it ends short.
const SPARE_PACKS: usize = 32;

/// Which end a list starts at.
#[derive(Debug, Clone, Copy, Default, PartialEq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each is as its name says")]
pub enum Order {
    #[default]
    Newest,
    Oldest,
}

/// Which part of a list is wanted.
#[derive(Debug, Clone, Copy)]
pub struct Paging {
    /// It starts just past this.
    pub cursor: Option<Position>,
    /// The most items.
    pub limit: usize,
    /// Which way it goes.
    pub order: Order,
}

/// Part of a list.
#[derive(Debug, Serialize, ToSchema)]
#[schema(as = HistoryPage)]
pub struct Page {
    /// The deposit, withdrawal or block that the page is about, if it is known.
    #[schema(required)]
    pub subject: Option<Item>,
    /// A page may be short and yet not the last.
    pub items: Vec<Item>,
    /// The `cursor` for the next page, unless this is the last for now.
    #[schema(value_type = Option<String>, required, example = "81230-4")]
    pub next_cursor: Option<Cursor>,
    /// The blocks that it is drawn from.
    #[serde(flatten)]
    pub coverage: Coverage,
}

impl Index {
    /// The things that any of `terms` leads to, in the order in which each came to have its term.
    #[tasks::boxed]
    pub async fn page(&self, terms: &[Term], paging: Paging) -> Result<Page, Error> {
        // A reorg can give a thing the same term twice.
        let has_term =
            |it: &&Entry| it.record.terms().iter().flatten().any(|it| terms.contains(it));
        let item = |entry: &Entry, all: &[Entry]| {
            (all.iter().find(has_term) == Some(entry))
                .then(|| Item::of(self.cursor_at(entry.position), all))
        };
        self.page_of(terms, paging, item).await
    }

    /// The changes of a balance that any of `terms` leads to, each with its own cursor and time. A thing
    /// is listed once for each change that it made. The terms are from [`Term::movements`].
    #[tasks::boxed]
    pub async fn changes(&self, terms: &[Term], paging: Paging) -> Result<Page, Error> {
        let item = |entry: &Entry, all: &[Entry]| {
            let mut movements = entry.movements();
            movements.retain(|it| terms.contains(&it.term));
            Some(Item {
                cause: Some(movements.last()?.cause),
                change: movements.iter().map(|it| it.units).sum::<i128>().try_into().ok(),
                height: entry.position.height(),
                time_ms: entry.time_ms,
                ..Item::of(self.cursor_at(entry.position), all)
            })
        };
        self.page_of(terms, paging, item).await
    }

    async fn page_of(
        &self,
        terms: &[Term],
        paging: Paging,
        item: impl Fn(&Entry, &[Entry]) -> Option<Item>,
    ) -> Result<Page, Error> {
        self.in_time(0, async {
            let read = &mut *self.readers.acquire().await?;
            let coverage = coverage(read).await?;
            let clause = paging.clause(1..=coverage.height);
            let select = |table: &str| {
                let select =
                    |key| format!("SELECT position FROM {table} WHERE term = {key} AND {clause}");
                union(terms.iter().map(Term::key).map(select))
            };
            let (positions, packed) = match terms.is_empty() {
                true => Default::default(),
                false => (
                    named_by(read, select).await?,
                    paging.search_packs((self, read), terms, coverage.height).await?,
                ),
            };
            paging.page((self, read), coverage, (positions, packed), item).await
        })
        .await
    }

    /// The things that a block of Quay changed.
    #[tasks::boxed]
    pub async fn block_page(&self, height: u64, paging: Paging) -> Result<Page, Error> {
        self.in_time(0, async {
            let read = &mut *self.readers.acquire().await?;
            let (coverage, own) = (coverage(read).await?, Position::new(height, 0).0);
            let heights = height..=height.min(coverage.height);
            let clause = paging.clause(heights.clone());
            let every =
                |table: &str| format!("SELECT position FROM {table} WHERE term = {EVERY_ENTRY}");
            let rest = |table: &str| format!("{} AND position > {own} AND {clause}", every(table));
            let positions = named_by(read, rest).await?;
            let (first, last) = paging.positions(heights).into_inner();
            let (rest, is_backward) = (first.max(own + 1)..=last, paging.order == Order::Newest);
            let entries = self.packed_in(read, rest, is_backward, paging.limit + 1).await?;
            let found = (positions, Packed { entries, reached: None });
            let mut block =
                named_by(read, |table| format!("{} AND position = {own}", every(table))).await?;
            block.entry(own).or_default();
            let block = self.entries_at(read, &block).await?;
            let subject =
                block.first().map(|entry| Item::of(self.cursor_at(entry.position), &block));
            let item =
                |entry: &Entry, all: &[Entry]| Some(Item::of(self.cursor_at(entry.position), all));
            Ok(Page { subject, ..paging.page((self, read), coverage, found, item).await? })
        })
        .await
    }

    /// The first thing that `term` leads to.
    #[tasks::boxed]
    pub async fn first(&self, term: Term) -> Result<Option<Item>, Error> {
        // More than one, in case another term has the same key.
        let mut paging = Paging { cursor: None, limit: 2, order: Order::Oldest };
        loop {
            let page = self.page(std::slice::from_ref(&term), paging).await?;
            paging.cursor = page.next_cursor.map(|it| it.position);
            if !page.items.is_empty() || paging.cursor.is_none() {
                return Ok(page.items.into_iter().next());
            }
        }
    }
}

/// What the packs hold of a page.
#[derive(Default)]
struct Packed {
    entries: Vec<Entry>,
    /// The position at which the search stopped, if it did so before it had enough.
    reached: Option<i64>,
}

impl Paging {
    /// The positions among these blocks that are past the cursor.
    fn positions(&self, heights: RangeInclusive<u64>) -> RangeInclusive<i64> {
        let (Position(first), Position(last)) = Position::of_blocks(heights).into_inner();
        match (self.order, self.cursor) {
            (_, None) => first..=last,
            (Order::Newest, Some(at)) => first..=last.min(at.0 - 1),
            (Order::Oldest, Some(at)) => first.max(at.0.saturating_add(1))..=last,
        }
    }

    /// `items`, which are oldest first, in the page's order.
    fn in_order<T>(&self, items: impl IntoIterator<Item = T>) -> Vec<T> {
        let mut items = Vec::from_iter(items);
        if self.order == Order::Newest {
            items.reverse();
        }
        items
    }

    /// The first packed entries up to `height` that any of `terms` leads to: enough for the page and one more.
    async fn search_packs(
        &self,
        (index, read): (&Index, &mut AnyConnection),
        terms: &[Term],
        height: u64,
    ) -> Result<Packed, Error> {
        let (positions, mut packed) = (self.positions(1..=height), Packed::default());
        if positions.is_empty() {
            return Ok(packed);
        }
        let (count, most) = (Counter::Packs.get(read).await?, self.limit + SPARE_PACKS);
        let number = |pack: Pack| pack.label.number;
        let first = match (self.order, self.cursor) {
            (Order::Newest, None) => count,
            (Order::Oldest, None) => 0,
            (Order::Newest, Some(_)) => {
                index.pack_at(read, *positions.end()).await?.map_or(count, number)
            }
            (Order::Oldest, Some(_)) => {
                index.pack_at(read, *positions.start()).await?.map_or(i64::MAX, number)
            }
        };
        let clause = match self.order {
            Order::Newest => format!("pack <= {first} ORDER BY pack DESC LIMIT {most}"),
            Order::Oldest => format!("pack >= {first} ORDER BY pack LIMIT {most}"),
        };
        let selects = PACK_TERM_TABLES.map(|table| {
            let select = |key| format!("SELECT pack FROM {table} WHERE term = {key} AND {clause}");
            union(terms.iter().map(pack_key).map(select))
        });
        let mut left = most;
        for named in self.in_order(named_in(read, selects).await?) {
            let Some(pack) = named_pack((index, read), named).await? else { continue };
            packed.entries.extend(pack.entries.into_iter().filter(|entry| {
                positions.contains(&entry.position.0)
                    && entry.search_terms().any(|term| terms.contains(&term))
            }));
            if packed.entries.len() > self.limit {
                break;
            }
            left -= 1;
            if left == 0 {
                let (first, last) = pack.label.positions.into_inner();
                packed.reached = self.in_order([first, last]).pop();
                break;
            }
        }
        Ok(packed)
    }

    /// The end of a query for this page's positions among these blocks, and for one more.
    fn clause(&self, heights: RangeInclusive<u64>) -> String {
        let (first, last) = self.positions(heights).into_inner();
        let order = if self.order == Order::Newest { "DESC" } else { "ASC" };
        format!(
            "position BETWEEN {first} AND {last} ORDER BY position {order} LIMIT {}",
            self.limit + 1
        )
    }

    /// Makes a page from the entries that are `named` or `packed`. `item_of` gives an entry's item,
    /// if it has one, from it and all the entries of the same thing.
    async fn page(
        &self,
        (index, read): (&Index, &mut AnyConnection),
        coverage: Coverage,
        (mut named, packed): (Named, Packed),
        item_of: impl Fn(&Entry, &[Entry]) -> Option<Item>,
    ) -> Result<Page, Error> {
        let all = named.keys().copied().chain(packed.entries.iter().map(|it| it.position.0));
        let all = self.in_order(BTreeSet::from_iter(all.chain(packed.reached)));
        let searched = all.iter().position(|it| Some(*it) == packed.reached).map(|at| at + 1);
        let positions = &all[..self.limit.min(searched.unwrap_or(all.len()))];
        let has_more = positions.len() < all.len() || searched.is_some();
        let next_cursor =
            positions.last().filter(|_| has_more).map(|it| index.cursor_at(Position(*it)));
        let mut found = packed.entries;
        found.retain(|entry| positions.contains(&entry.position.0));
        named.retain(|position, _| positions.contains(position));
        found.extend(index.entries_at(read, &named).await?);
        put_in_order(&mut found);
        let found = self.in_order(found);
        let lives = lives_of((index, read), &found, coverage.height).await?;
        let item = |entry: &Entry| {
            let subject = entry.record.subject();
            let all = match subject.as_ref().and_then(|it| lives.get(&it.key())) {
                Some(all) => {
                    Vec::from_iter(all.iter().filter(|it| it.record.subject() == subject).cloned())
                }
                None => vec![entry.clone()],
            };
            item_of(entry, &all)
        };
        Ok(Page {
            subject: None,
            items: found.iter().filter_map(item).collect(),
            next_cursor,
            coverage,
        })
    }
}

/// All entries up to `height` of the things that `entries` are about, by their subjects' keys.
async fn lives_of(
    (index, read): (&Index, &mut AnyConnection),
    entries: &[Entry],
    height: u64,
) -> Result<BTreeMap<i64, Vec<Entry>>, Error> {
    let key = |entry: &Entry| entry.record.subject().map(|it| it.key());
    let (keys, mut lives) = (BTreeSet::from_iter(entries.iter().filter_map(key)), BTreeMap::new());
    if keys.is_empty() {
        return Ok(lives);
    }
    let keys = numbers(keys);
    let select = |table: &str| format!("SELECT position FROM {table} WHERE term IN ({keys})");
    let mut named = named_by(read, select).await?;
    named.retain(|position, _| Position(*position).height() <= height);
    let mut found = index.entries_at(read, &named).await?;
    let subjects = Vec::from_iter(entries.iter().filter_map(|it| it.record.subject()));
    let keys = numbers(BTreeSet::from_iter(subjects.iter().map(pack_key)));
    let selects =
        PACK_TERM_TABLES.map(|it| format!("SELECT pack FROM {it} WHERE term IN ({keys})"));
    for named in named_in(read, selects).await? {
        let pack = named_pack((index, read), named).await?;
        found.extend(pack.into_iter().flat_map(|pack| pack.entries).filter(|it| {
            it.position.height() <= height
                && it.record.subject().is_some_and(|it| subjects.contains(&it))
        }));
    }
    put_in_order(&mut found);
    for entry in found {
        if let Some(key) = key(&entry) {
            lives.entry(key).or_insert_with(Vec::new).push(entry);
        }
    }
    Ok(lives)
}

/// The pack that so many `copies` of the inverted index name. One that both name must be there.
async fn named_pack(
    (index, read): (&Index, &mut AnyConnection),
    (number, copies): (i64, usize),
) -> Result<Option<Pack>, Error> {
    match index.pack_numbered(read, number).await? {
        None if copies == PACK_TERM_TABLES.len() => Err(Error::LostPack),
        pack => Ok(pack),
    }
}

/// One query for the rows of all `selects`, each of which has its own order and limit.
fn union(selects: impl Iterator<Item = String>) -> String {
    let selects = selects.enumerate().map(|(nth, it)| format!("SELECT * FROM ({it}) t{nth}"));
    Vec::from_iter(selects).join(" UNION ")
}
