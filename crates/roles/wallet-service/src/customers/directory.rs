//! Whose each key of a descriptor is: as the database has it, and as Quay's labels say.

use std::collections::{HashMap, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use quay_state::{Blob, Digest, bridge::AddressId, keys};
use sqlx::{SqliteConnection, query, query_as, query_scalar};
use tx_graph::{DepositTerms, RosterId};
use wallet::{Bridge, Customers};

use super::descriptors::Source;
use crate::{
    database::{Database, json},
    history::{CALLS_AT_ONCE, ROWS_A_READ},
};

/// Names a customer's addresses under every roster, fast or not.
pub(crate) fn terms_id(terms: &DepositTerms) -> String {
    Digest::of("wallet/terms", &terms.standard()).to_string()
}

/// What Quay has of the addresses with the same terms, under all rosters.
#[derive(Clone, Default)]
struct Opened {
    is_open: bool,
    labels: Vec<Blob>,
}

impl Opened {
    async fn read(bridge: &Bridge, terms: &[DepositTerms]) -> anyhow::Result<Vec<Self>> {
        let rosters = (0..=bridge.current_roster().await?.0).map(RosterId);
        let places = Vec::from_iter(rosters.flat_map(|roster| {
            terms
                .iter()
                .enumerate()
                .map(move |(place, terms)| (place, AddressId::of(roster, terms)))
        }));
        let read = |first: usize| {
            let places = &places[first..places.len().min(first + ROWS_A_READ)];
            async move {
                let rows = Vec::from_iter(places.iter().map(|(_, id)| keys::addresses(id)));
                let rows = places.iter().zip(bridge.quay.read_many(&rows).await?.value);
                let open = Vec::from_iter(rows.filter_map(|(place, row)| row.map(|_| *place)));
                let labels = Vec::from_iter(open.iter().map(|(_, id)| keys::address_labels(id)));
                let labels = bridge.quay.read_many(&labels).await?.value;
                anyhow::Ok(Vec::from_iter(open.into_iter().map(|(place, _)| place).zip(labels)))
            }
        };
        let reads = stream::iter((0..places.len()).step_by(ROWS_A_READ)).map(read);
        let mut opened = vec![Self::default(); terms.len()];
        for (place, label) in reads.buffer_unordered(CALLS_AT_ONCE).try_concat().await? {
            opened[place].is_open = true;
            opened[place].labels.extend(label);
        }
        Ok(opened)
    }
}

/// The labels that Quay has for the addresses with each of these `terms`, under all rosters.
pub(crate) async fn labels_of(
    bridge: &Bridge,
    terms: &[DepositTerms],
) -> anyhow::Result<Vec<Vec<Blob>>> {
    Ok(Opened::read(bridge, terms).await?.into_iter().map(|opened| opened.labels).collect())
}

/// Those of `references` that have an address.
pub(crate) async fn known_references(
    database: &Database,
    references: &[&str],
) -> sqlx::Result<HashSet<String>> {
    let select =
        "SELECT reference FROM customers WHERE reference IN (SELECT value FROM json_each(?))";
    let known = query_scalar(select).bind(json(references)).fetch_all(&database.readers).await?;
    Ok(HashSet::from_iter(known))
}

/// The customers of one descriptor, by the numbers of their keys.
pub(crate) struct Directory {
    pub bridge: Bridge,
    pub database: Database,
    pub source: Source,
    /// A number, and those below it that had no customer at the last look. No customer is ever deleted,
    /// so the next look can skip all the others.
    looked: Mutex<(u32, Vec<u32>)>,
}

impl Directory {
    pub fn new(bridge: Bridge, database: Database, source: Source) -> Self {
        Self { bridge, database, source, looked: Mutex::new((1, Vec::new())) }
    }

    /// A number above all that this database knows to be taken.
    pub async fn next_number(&self) -> sqlx::Result<u32> {
        let select = query_scalar("SELECT next_number FROM descriptors WHERE id = ?");
        select.bind(self.source.id).fetch_one(&self.database.readers).await
    }

    /// The number of each of `references` that has one. Of two, every copy takes the lower.
    pub async fn numbers_of(&self, references: &[String]) -> sqlx::Result<HashMap<String, u32>> {
        let select = "SELECT reference, MIN(number) FROM customers INDEXED BY customers_by_reference \
            WHERE descriptor = ? AND reference IN (SELECT value FROM json_each(?)) GROUP BY reference";
        let select = query_as(select).bind(self.source.id).bind(json(references));
        Ok(HashMap::from_iter(select.fetch_all(&self.database.readers).await?))
    }

    /// Every customer's number and reference.
    pub async fn all(&self) -> sqlx::Result<Vec<(u32, String)>> {
        let select = query_as("SELECT number, reference FROM customers WHERE descriptor = ?");
        select.bind(self.source.id).fetch_all(&self.database.readers).await
    }

    /// The numbers below `next` that no customer is known to have: those of failed calls, and those
    /// that another copy gave with no label, or is giving now.
    pub async fn unnamed_below(&self, next: u32) -> sqlx::Result<Vec<u32>> {
        let (end, mut unnamed) = self.looked.lock().clone();
        let select = "SELECT number FROM customers WHERE descriptor = ?1 AND number >= ?2 UNION ALL \
            SELECT number FROM customers WHERE descriptor = ?1 AND number IN (SELECT value FROM json_each(?3))";
        let select = query_scalar(select).bind(self.source.id).bind(end).bind(json(&unnamed));
        let named = HashSet::<u32>::from_iter(select.fetch_all(&self.database.readers).await?);
        unnamed.extend(end..next);
        unnamed.retain(|number| !named.contains(number));
        *self.looked.lock() = (end.max(next), unnamed.clone());
        unnamed.retain(|number| *number < next);
        Ok(unnamed)
    }

    /// The number of the key in `terms`, if that is one of this descriptor's which has been given.
    pub async fn number_of(&self, terms: &DepositTerms) -> anyhow::Result<Option<u32>> {
        let select =
            query_scalar("SELECT number FROM customers WHERE descriptor = ? AND terms = ?");
        let select = select.bind(self.source.id).bind(terms_id(terms));
        if let Some(number) = select.fetch_optional(&self.database.readers).await? {
            return Ok(Some(number));
        }
        let unnamed = self.unnamed_below(self.next_number().await?).await?;
        let place =
            self.terms(unnamed.clone()).await?.iter().position(|own| *own == terms.standard());
        Ok(place.map(|place| unnamed[place]))
    }

    pub async fn terms(&self, numbers: Vec<u32>) -> anyhow::Result<Vec<DepositTerms>> {
        let customers = self.source.customers.clone();
        let derive = move || numbers.into_iter().map(|number| customers.terms(number)).collect();
        Ok(tokio::task::spawn_blocking(derive).await?)
    }

    /// Learns of all the keys that other copies have given. It looks on until so many in a row are
    /// closed, and over as long a gap as a release may have left once it has found any open.
    pub async fn catch_up(&self, mut in_a_row: u32) -> anyhow::Result<()> {
        let mut next = self.next_number().await?;
        let mut numbers = self.unnamed_below(next).await?;
        loop {
            numbers
                .extend((next..next + in_a_row).chain([next.next_multiple_of(Customers::GAP_MAX)]));
            self.learn(std::mem::take(&mut numbers)).await?;
            let now = self.next_number().await?;
            if now == next {
                return Ok(());
            }
            (next, in_a_row) = (now, Customers::GAP_MAX + 1);
        }
    }

    /// Stores what Quay has of these keys, and returns how many are open. This is the only way in which
    /// a customer gets a row.
    pub async fn learn(&self, numbers: Vec<u32>) -> anyhow::Result<usize> {
        let terms = self.terms(numbers.clone()).await?;
        let opened = Opened::read(&self.bridge, &terms).await?;
        let open = Vec::from_iter(
            numbers.into_iter().zip(terms).zip(opened).filter(|(_, opened)| opened.is_open),
        );
        let Some(last) = open.iter().map(|((number, _), _)| *number).max() else { return Ok(0) };
        let rows = Vec::from_iter(open.iter().filter_map(|((number, terms), opened)| {
            Some((number, self.source.reference_in(&opened.labels, terms)?, terms_id(terms)))
        }));
        let (id, mut write) = (self.source.id, self.database.write().await?);
        let insert = "INSERT OR IGNORE INTO customers \
            SELECT ?, value ->> 0, value ->> 1, value ->> 2 FROM json_each(?)";
        query(insert).bind(id).bind(json(&rows)).execute(&mut *write).await?;
        let pass = query("UPDATE descriptors SET next_number = MAX(next_number, ?) WHERE id = ?");
        pass.bind(last + 1).bind(id).execute(&mut *write).await?;
        name_entries(&mut write).await?;
        write.commit().await?;
        Ok(open.len())
    }
}

/// Gives their references to credits that entered the feed before their customers were known, as
/// when `statement` was the first to use a new database.
pub(crate) async fn name_entries(write: &mut SqliteConnection) -> sqlx::Result<()> {
    let name = "UPDATE entries SET reference = found.reference, \
            body = json_set(body, '$.reference', found.reference) \
        FROM (SELECT entry, reference FROM unnamed_entries CROSS JOIN customers USING (terms)) AS found \
        WHERE entries.number = found.entry;
        DELETE FROM unnamed_entries \
        WHERE EXISTS (SELECT 1 FROM customers WHERE customers.terms = unnamed_entries.terms)";
    query(name).execute(write).await.map(drop)
}
