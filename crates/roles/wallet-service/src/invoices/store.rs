//! The invoices on disk. New ones that come close together share a transaction, and so one sync.

use std::collections::HashMap;

use anyhow::{Context, anyhow};
use sqlx::{QueryBuilder, Sqlite};
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, timeout_at},
};

use super::{
    issued::Issued,
    judging::{feed_time_ms, insert, rows_with},
    state::{Invoice, InvoiceState, Record},
    waiting::Waiting,
};
use crate::database::{Database, parse_all};

const ADDITIONS_A_COMMIT_MAX: usize = 500;

/// A row, with its number.
type Row = (i64, Record);

struct Addition {
    invoice: Issued,
    /// Whether its key must be free. Another copy's invoice is taken as it is.
    is_new: bool,
    /// Gets `None` if the key names other terms.
    saved: oneshot::Sender<Result<Option<Row>, String>>,
}

/// Which invoices to list. A missing field matches all.
#[derive(Default)]
pub(crate) struct Filter<'a> {
    pub state: Option<InvoiceState>,
    pub key: Option<&'a str>,
    pub reference: Option<&'a str>,
    pub after: Option<&'a Issued>,
}

pub(crate) struct Invoices {
    database: Database,
    additions: mpsc::Sender<Addition>,
    waiting: Waiting,
}

impl Invoices {
    pub fn start(database: Database) -> Self {
        let (additions, mut queue) = mpsc::channel::<Addition>(ADDITIONS_A_COMMIT_MAX);
        let own = database.clone();
        node_runtime::spawn(async move {
            let mut group = Vec::new();
            while queue.recv_many(&mut group, ADDITIONS_A_COMMIT_MAX).await > 0 {
                let rows = commit(&own, &group).await.map_err(|error| format!("{error:#}"));
                for (place, addition) in group.drain(..).enumerate() {
                    let row = rows.as_ref().map(|rows| rows[place].clone()).map_err(String::clone);
                    let _it_may_have_left = addition.saved.send(row);
                }
            }
        });
        Self { database, additions, waiting: Waiting::default() }
    }

    /// Stores a new invoice, and returns the one that has its key and terms. There is none if the key
    /// names other terms.
    pub async fn create(&self, invoice: Issued) -> anyhow::Result<Option<Invoice>> {
        self.add(invoice, true).await?.map(|(_, row)| row.shown()).transpose()
    }

    async fn add(&self, invoice: Issued, is_new: bool) -> anyhow::Result<Option<Row>> {
        let (saved, row) = oneshot::channel();
        let addition = Addition { invoice, is_new, saved };
        self.additions.send(addition).await.ok().context("it is stopping")?;
        row.await?.map_err(|why| anyhow!("can't write the database: {why}"))
    }

    /// The invoice's row, which is added if only another copy had it.
    async fn row_of(&self, invoice: &Issued) -> anyhow::Result<Row> {
        // The time is read first, so that no payment from before it is missing from the row.
        let (readers, id) = (&self.database.readers, invoice.id());
        let time_ms = feed_time_ms(readers).await?;
        let rows = rows_with(readers, &[&invoice.terms.key]).await?;
        match rows.into_iter().find(|(_, row)| row.id == id) {
            Some((number, row)) => Ok((number, row.at(time_ms))),
            None => self.add(invoice.clone(), false).await?.context("an invoice was not stored"),
        }
    }

    pub async fn get(&self, invoice: &Issued) -> anyhow::Result<Invoice> {
        self.row_of(invoice).await?.1.shown()
    }

    /// The invoice, as soon as it `is_news`, or else at the `deadline`.
    pub async fn wait(
        &self,
        invoice: &Issued,
        deadline: Instant,
        is_news: impl Fn(&Invoice) -> bool,
    ) -> anyhow::Result<Invoice> {
        let mut changes = None;
        loop {
            let (number, row) = self.row_of(invoice).await?;
            let shown = row.shown()?;
            if is_news(&shown) || Instant::now() >= deadline {
                return Ok(shown);
            }
            // The row is read again after subscribing, since it may have changed in between.
            match &mut changes {
                None => changes = Some(self.waiting.subscribe(number)),
                Some(changes) => _ = timeout_at(deadline, changes.changed()).await,
            }
        }
    }

    /// Whether any caller waits for an invoice to change.
    pub fn is_awaited(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Wakes the callers whose invoices have changed.
    pub async fn wake(&self) -> anyhow::Result<()> {
        self.waiting.wake(&self.database).await
    }

    /// Up to `limit` invoices, in the order in which this database learnt of them.
    pub async fn list(&self, filter: Filter<'_>, limit: u32) -> anyhow::Result<Vec<Invoice>> {
        let after = match filter.after {
            Some(invoice) => self.row_of(invoice).await?.0,
            None => 0,
        };
        let mut select = QueryBuilder::<Sqlite>::new("SELECT body FROM invoices WHERE number > ");
        select.push_bind(after);
        let mut is_narrow = false;
        for (test, value) in [(" AND key = ", filter.key), (" AND reference = ", filter.reference)]
        {
            if let Some(value) = value {
                select.push(test).push_bind(value);
                is_narrow = true;
            }
        }
        if let Some(state) = filter.state {
            // The sign keeps SQLite off the index of states, where a narrower one will do.
            select
                .push(if is_narrow { " AND +state = " } else { " AND state = " })
                .push_bind(state.to_string());
        }
        select.push(" ORDER BY number LIMIT ").push_bind(limit);
        let (readers, select) = (&self.database.readers, select.build_query_scalar());
        let time_ms = feed_time_ms(readers).await?;
        let rows = parse_all::<Record>(select.fetch_all(readers).await?)?;
        rows.into_iter().map(|row| row.at(time_ms).shown()).collect()
    }
}

async fn commit(database: &Database, additions: &[Addition]) -> anyhow::Result<Vec<Option<Row>>> {
    let mut write = database.write().await?;
    let keys = Vec::from_iter(additions.iter().map(|addition| addition.invoice.terms.key.as_str()));
    let time_ms = feed_time_ms(&mut *write).await?;
    let (mut numbers, mut rows): (Vec<_>, Vec<_>) =
        rows_with(&mut *write, &keys).await?.into_iter().unzip();
    let mut by_key = HashMap::<_, Vec<_>>::new();
    for (place, row) in rows.iter().enumerate() {
        by_key.entry(row.terms.key.clone()).or_default().push(place);
    }
    let mut places = Vec::new();
    for Addition { invoice, is_new, .. } in additions {
        let (own, rivals) = (
            Record::of(invoice, Vec::new(), time_ms),
            by_key.entry(invoice.terms.key.clone()).or_default(),
        );
        // The same terms have another id if an earlier descriptor made them.
        let is_same =
            |row: &Record| if *is_new { row.terms == own.terms } else { row.id == own.id };
        let mut place = rivals.iter().copied().find(|place| is_same(&rows[*place]));
        if place.is_none() && (rivals.is_empty() || !is_new) {
            place = Some(rows.len());
            rivals.push(rows.len());
            rows.push(own);
        }
        places.push(place);
    }
    let added = insert(&mut write, &rows[numbers.len()..]).await?;
    numbers.extend(added);
    write.commit().await?;
    let row = |place: usize| (numbers[place], rows[place].clone().at(time_ms));
    Ok(places.into_iter().map(|place| place.map(row)).collect())
}
