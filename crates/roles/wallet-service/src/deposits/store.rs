//! The table of deposits.

use std::collections::{BTreeMap, HashSet};

use bitcoin::{OutPoint, Transaction, consensus::encode};
use quay_client::wall_clock_ms;
use serde::{Deserialize, Serialize};
use sqlx::{QueryBuilder, Sqlite, query, query_as, query_scalar};
use tx_graph::{DepositTerms, RosterId};

use crate::{
    database::{Database, json},
    deposit::{Deposit, DepositState},
    invoices::{Issuers, judge},
};

/// How long a deposit is still listed once it has ended.
const KEPT_MS: u64 = 24 * 60 * 60 * 1_000;
/// Bounds how long one transaction keeps other writers waiting.
const ROWS_A_COMMIT: usize = 500;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Row {
    pub deposit: Deposit,
    pub roster: RosterId,
    pub terms: DepositTerms,
    /// The Keelchain block that holds it.
    pub height: Option<u32>,
    /// Whether Quay has a row for it.
    pub is_on_quay: bool,
    /// The signed Refund that the service was asked to send. It has a column of its own.
    #[serde(skip)]
    pub refund: Option<Transaction>,
}

impl Row {
    pub fn shown(self) -> Deposit {
        let waiting = self.refund.filter(|_| !self.deposit.state.has_ended());
        let refund_txid = self.deposit.refund_txid.or(waiting.map(|refund| refund.compute_txid()));
        Deposit { refund_txid, ..self.deposit }
    }
}

/// Which rows to read.
pub(super) enum Selection<'a> {
    One(OutPoint),
    /// All that have not ended.
    Open,
    /// Those that can change between two blocks: in the mempool, or newly in the feed.
    Unsteady,
    /// Those that are mined, and that Quay should have noticed.
    Unnoticed,
    InState(DepositState),
    Page {
        state: Option<DepositState>,
        reference: Option<&'a str>,
        after: Option<OutPoint>,
        limit: u32,
    },
}

#[derive(Clone)]
pub(super) struct Store {
    pub database: Database,
    pub issuers: Issuers,
}

impl Store {
    pub async fn rows(&self, selection: Selection<'_>) -> anyhow::Result<Vec<Row>> {
        let mut select = QueryBuilder::<Sqlite>::new("SELECT body, refund FROM deposits WHERE ");
        match selection {
            Selection::One(id) => select.push("id = ").push_bind(id.to_string()),
            Selection::Open => select.push("ended_ms IS NULL"),
            Selection::Unsteady => select.push(
                "ended_ms IS NULL AND (state = 'refunding' OR body ->> 'height' IS NULL OR EXISTS \
                    (SELECT 1 FROM entries WHERE cause IN ('mint', 'advance') AND entries.id = deposits.id))",
            ),
            Selection::Unnoticed => select.push("state = 'confirming' AND NOT body ->> 'is_on_quay'"),
            Selection::InState(state) => select.push("state = ").push_bind(state.to_string()),
            Selection::Page { state, reference, after, limit } => {
                select.push("id > ").push_bind(after.map(|id| id.to_string()).unwrap_or_default());
                if let Some(reference) = reference {
                    select.push(" AND reference = ").push_bind(reference);
                }
                if let Some(state) = state {
                    select.push(" AND state = ").push_bind(state.to_string());
                }
                select.push(" ORDER BY id LIMIT ").push_bind(limit)
            }
        };
        let rows: Vec<(String, Option<String>)> =
            select.build_query_as().fetch_all(&self.database.readers).await?;
        let parse = |(body, refund): (String, Option<String>)| {
            let refund = refund.as_deref().map(encode::deserialize_hex).transpose()?;
            Ok(Row { refund, ..serde_json::from_str(&body)? })
        };
        rows.into_iter().map(parse).collect()
    }

    /// Those of these deposits that the feed has.
    pub async fn credited(&self, ids: &[OutPoint]) -> anyhow::Result<HashSet<OutPoint>> {
        let select = "SELECT id FROM entries \
            WHERE cause IN ('mint', 'advance') AND id IN (SELECT value FROM json_each(?))";
        self.among(select, ids).await
    }

    /// Those of these deposits that need no finding. One that was dropped may have come back.
    pub async fn known(&self, ids: &[OutPoint]) -> anyhow::Result<HashSet<OutPoint>> {
        let select = "SELECT id FROM deposits \
            WHERE id IN (SELECT value FROM json_each(?)) AND +state != 'dropped'";
        let mut known = self.among(select, ids).await?;
        known.extend(self.credited(ids).await?);
        Ok(known)
    }

    async fn among(
        &self,
        select: &'static str,
        ids: &[OutPoint],
    ) -> anyhow::Result<HashSet<OutPoint>> {
        let found: Vec<String> =
            query_scalar(select).bind(json(ids)).fetch_all(&self.database.readers).await?;
        Ok(found.iter().map(|id| id.parse()).collect::<Result<_, _>>()?)
    }

    /// Stores rows, and gives their invoices the states that follow.
    pub async fn save(&self, rows: &[Row]) -> anyhow::Result<()> {
        for rows in rows.chunks(ROWS_A_COMMIT) {
            let now_ms = wall_clock_ms();
            let ended =
                rows.iter().map(|row| (row, row.deposit.state.has_ended().then_some(now_ms)));
            let upsert = "INSERT INTO deposits (id, state, reference, invoice, ended_ms, body) \
                SELECT value ->> '$[0].deposit.id', value ->> '$[0].deposit.state', \
                    value ->> '$[0].deposit.reference', value ->> '$[0].deposit.invoice', value ->> 1, value -> 0 \
                FROM json_each(?) WHERE true ON CONFLICT (id) DO UPDATE SET state = excluded.state, \
                    reference = excluded.reference, ended_ms = excluded.ended_ms, body = excluded.body;
                DELETE FROM deposits WHERE ended_ms < ?";
            let mut write = self.database.write().await?;
            let upsert = query(upsert).bind(json(&Vec::from_iter(ended)));
            upsert.bind(now_ms.saturating_sub(KEPT_MS).cast_signed()).execute(&mut *write).await?;
            let invoices =
                rows.iter().filter_map(|row| self.issuers.read(row.deposit.invoice.as_ref()?));
            judge(&mut write, invoices.collect()).await?;
            write.commit().await?;
        }
        Ok(())
    }

    pub async fn save_refund(&self, id: OutPoint, refund: &Transaction) -> anyhow::Result<()> {
        let mut write = self.database.write().await?;
        let update = query("UPDATE deposits SET refund = ? WHERE id = ?");
        update
            .bind(encode::serialize_hex(refund))
            .bind(id.to_string())
            .execute(&mut *write)
            .await?;
        Ok(write.commit().await?)
    }

    /// How many deposits are in each state that any is in, and how many are overdue.
    pub async fn count(&self) -> anyhow::Result<(BTreeMap<String, u32>, u32)> {
        let readers = &self.database.readers;
        let by_state = query_as("SELECT state, COUNT(*) FROM deposits GROUP BY state");
        let overdue = "SELECT COUNT(*) FROM deposits \
            WHERE state IN ('confirming', 'held') AND body ->> '$.deposit.overdue'";
        Ok((
            BTreeMap::from_iter(by_state.fetch_all(readers).await?),
            query_scalar(overdue).fetch_one(readers).await?,
        ))
    }
}
