//! The feed on disk: adding to it, and reading it.

use std::{ops::Range, sync::Arc, time::Duration};

use indexer::history::Cause;
use quay_proof::CertifiedHeader;
use quay_state::{AccountId, QuayHeight};
use sqlx::{QueryBuilder, SqliteConnection, SqliteExecutor, query, query_scalar};
use tx_graph::DepositTerms;
use wallet::Bridge;

use super::{
    checkpoint::Checkpoint,
    entry::Entry,
    listing::Listing,
    naming::{name_again, name_all, note_names},
    numbers::{Count, Numbers},
    proving::Span,
};
use crate::{
    database::{BODIES_A_ROW, Database, json, parse_all, parse_joined},
    history::History,
    owners::Owners,
    payouts::{Journal, PayoutState},
};

/// The first and the last checkpoint of each quarter of an hour are kept. Every time zone's midnight
/// then lies between two that are about a second apart, if the service was running.
const KEPT_EVERY_MS: u64 = 15 * 60 * 1_000;
const ENTRIES_AN_INSERT: usize = 500;

#[derive(Clone)]
pub(crate) struct Feed {
    account: AccountId,
    bridge: Bridge,
    history: History,
    database: Database,
    journal: Journal,
    /// Held while it is extended, so that one process doesn't prove a span twice.
    turn: Arc<tokio::sync::Mutex<()>>,
}

impl Feed {
    /// Also gives the client of Quay what earlier runs had learnt, so that no node can show it less.
    pub async fn open(
        account: AccountId,
        (bridge, history): (Bridge, History),
        database: Database,
        journal: Journal,
    ) -> anyhow::Result<Self> {
        let select = query_scalar("SELECT value FROM service, json_each(handovers)");
        let handovers: Vec<CertifiedHeader> =
            parse_all(select.fetch_all(&database.readers).await?)?;
        bridge.quay.resume(&handovers, QuayHeight(newest(&database.readers).await?.height))?;
        Ok(Self { account, bridge, history, database, journal, turn: <_>::default() })
    }

    /// Extends the feed to Quay's newest block.
    pub async fn catch_up(&self) -> anyhow::Result<()> {
        let _turn = self.turn.lock().await;
        let Self { account, ref bridge, ref history, ref journal, .. } = *self;
        let to = &Checkpoint::now(history, account).await?;
        loop {
            let from = &self.newest().await?;
            if from.height >= to.height {
                return self.settle_unknown_payouts().await;
            }
            let span = Span { bridge, history, account, from, to, journal: Some(journal) };
            let listed = match to.has_row_of(from) {
                true => None,
                false => {
                    let (listed, owners) =
                        (span.entries(Some(&self.database)).await?, self.owners().await?);
                    Some((name_all(&owners, listed).await?, owners))
                }
            };
            let mut write = self.database.write().await?;
            // Another process may have extended it meanwhile.
            if newest(&mut *write).await?.height == from.height {
                if let Some((listed, owners)) = listed {
                    self.add_entries(&mut write, listed, &owners).await?;
                }
                self.add_checkpoint(&mut write, to).await?;
                write.commit().await?;
            }
        }
    }

    async fn add_entries(
        &self,
        write: &mut SqliteConnection,
        listed: Listing,
        owners: &Owners,
    ) -> anyhow::Result<()> {
        let mut numbers = self.numbers(write, listed.first_height).await?;
        for part in listed.into_parts()? {
            let entries = part?.into_iter().filter_map(|entry| numbers.give(entry));
            let entries = Vec::from_iter(entries);
            append(write, &entries).await?;
            note_names(write, owners, &entries).await?;
        }
        query("UPDATE service SET feed_count = ?")
            .bind(json(&numbers.count))
            .execute(write)
            .await?;
        Ok(())
    }

    /// An earlier release may have gone on numbering one by one under rules 5. Those entries are
    /// counted again here, so that the later ones get the same numbers as in a new database.
    async fn numbers(
        &self,
        from: &mut SqliteConnection,
        first_height: u64,
    ) -> anyhow::Result<Numbers> {
        let after = |count| Numbers::after(count, self.history.generation, first_height);
        let stored = query_scalar("SELECT feed_count FROM service WHERE feed_count IS NOT NULL");
        if let Some(count) = parse_all(stored.fetch_all(&mut *from).await?)?.pop() {
            return Ok(after(count));
        }
        let last_old = "SELECT number FROM entries WHERE body ->> 'height' < ? \
            ORDER BY number DESC LIMIT 1";
        let last = query_scalar(last_old).bind(clamped(first_height)).fetch_optional(&mut *from);
        let last = last.await?.unwrap_or(0);
        let mut numbers = after(Count { last, checksum: 0 });
        let newer = query_scalar("SELECT body FROM entries WHERE number > ? ORDER BY number");
        for entry in parse_all(newer.bind(clamped(last)).fetch_all(&mut *from).await?)? {
            numbers.give(entry);
        }
        numbers.count.last = numbers.count.last.max(last_number(from).await?);
        Ok(numbers)
    }

    /// Tries again to name the credits that have no customer or invoice: those to the addresses with
    /// these `terms`, or else all.
    pub async fn name_again(&self, terms: Option<&DepositTerms>) -> anyhow::Result<()> {
        name_again(&self.owners().await?, &self.database, terms).await
    }

    async fn owners(&self) -> anyhow::Result<Owners> {
        Owners::load(
            (self.history.address_of(self.account), self.history.generation),
            &self.bridge,
            &self.database,
        )
        .await
    }

    /// Extends the feed to a block that is dated `time_ms` or later, and returns its checkpoint.
    pub async fn reach(&self, time_ms: u64) -> anyhow::Result<Checkpoint> {
        for pause_ms in [0, 0, 50, 100, 200, 400, 800, 1_600, 3_200, 6_400, 12_800, 0] {
            let newest = self.newest().await?;
            if newest.time_ms >= time_ms {
                return Ok(newest);
            }
            self.bridge.quay.wake();
            tokio::time::sleep(Duration::from_millis(pause_ms)).await;
            self.catch_up().await?;
        }
        anyhow::bail!("Quay is making no blocks")
    }

    async fn add_checkpoint(
        &self,
        write: &mut SqliteConnection,
        new: &Checkpoint,
    ) -> anyhow::Result<()> {
        let thin = "DELETE FROM checkpoints WHERE height > \
            (SELECT height FROM checkpoints WHERE time_ms >= ? ORDER BY time_ms, height LIMIT 1)";
        let quarter_ms = new.time_ms - new.time_ms % KEPT_EVERY_MS;
        query(thin).bind(quarter_ms.cast_signed()).execute(&mut *write).await?;
        let insert = "INSERT INTO checkpoints VALUES (?1 ->> 'height', ?1 ->> 'time_ms', ?1)";
        query(insert).bind(json(new)).execute(&mut *write).await?;
        let handovers = json(self.bridge.quay.succession().since(0));
        query("UPDATE service SET handovers = ?").bind(handovers).execute(write).await?;
        Ok(())
    }

    /// Nodes keep an outcome for only minutes under load, and the feed has its debit for good.
    async fn settle_unknown_payouts(&self) -> anyhow::Result<()> {
        for payout in self.journal.in_state(PayoutState::Unknown, None, u32::MAX).await? {
            let Some(request) = payout.request else { continue };
            let select = query_scalar("SELECT body FROM entries WHERE request = ? ORDER BY number");
            let bodies = select.bind(request.to_string()).fetch_all(&self.database.readers).await?;
            let mut debits: Vec<Entry> = parse_all(bodies)?;
            debits.retain(|it| it.payout.is_some() && it.cause != Cause::Reclaim);
            let paid: i64 = debits.iter().map(|it| -it.change - it.fee).sum();
            if let Some(first) =
                debits.first().filter(|_| paid == payout.order.amount.cast_signed())
            {
                let id = first.id.as_ref().filter(|_| first.cause == Cause::Withdrawal);
                let (withdrawal, made) =
                    (id.map(|it| it.parse()).transpose()?, (request, first.height));
                self.journal.note_debit(&payout, made, withdrawal, self.bridge.settings()).await?;
            }
        }
        Ok(())
    }

    /// The checkpoint that the feed ends at.
    pub async fn newest(&self) -> anyhow::Result<Checkpoint> {
        newest(&self.database.readers).await
    }

    /// The number of its last entry.
    pub async fn last_number(&self) -> anyhow::Result<u64> {
        Ok(last_number(&self.database.readers).await?)
    }

    /// Whether it has an entry with this number.
    pub async fn has(&self, number: u64) -> anyhow::Result<bool> {
        let select = query_scalar("SELECT EXISTS (SELECT 1 FROM entries WHERE number = ?)");
        Ok(select.bind(clamped(number)).fetch_one(&self.database.readers).await?)
    }

    /// Up to `limit` entries after the one numbered `after`, of one reference or of all.
    pub async fn page(
        &self,
        after: u64,
        limit: u32,
        reference: Option<&str>,
    ) -> anyhow::Result<Vec<Entry>> {
        let select = match reference {
            None => query_scalar("SELECT body FROM entries WHERE number > ? ORDER BY number LIMIT ?"),
            Some(reference) => query_scalar(
                "SELECT body FROM entries WHERE reference = ? AND number > ? ORDER BY number LIMIT ?",
            )
            .bind(reference),
        };
        let select = select.bind(clamped(after)).bind(limit);
        parse_all(select.fetch_all(&self.database.readers).await?)
    }

    /// Up to `limit` of the entries dated within `period_ms`, and the balance before them.
    pub async fn within(
        &self,
        period_ms: &Range<u64>,
        limit: u32,
    ) -> anyhow::Result<(u64, Vec<Entry>)> {
        let (start, end) = (clamped(period_ms.start), clamped(period_ms.end));
        let before = "SELECT body ->> 'balance' FROM entries WHERE time_ms < ? \
            ORDER BY time_ms DESC, number DESC LIMIT 1";
        let opening =
            query_scalar(before).bind(start).fetch_optional(&self.database.readers).await?;
        let select = "SELECT group_concat(body, '') FROM (SELECT body FROM entries \
            WHERE time_ms >= ? AND time_ms < ? AND number > ? ORDER BY time_ms, number LIMIT ?)";
        let mut entries = Vec::<Entry>::new();
        loop {
            // No entry is dated before one with a lower number.
            let last = entries.last().map(|it| (clamped(it.time_ms), clamped(it.number)));
            let (from_ms, after) = last.unwrap_or((start, 0));
            let most = BODIES_A_ROW.min(limit as usize - entries.len()) as u32;
            let select = query_scalar(select).bind(from_ms).bind(end).bind(after).bind(most);
            let mut page: Vec<Entry> =
                parse_joined(select.fetch_one(&self.database.readers).await?)?;
            if page.is_empty() {
                return Ok((opening.unwrap_or(0), entries));
            }
            page.sort_unstable_by_key(|it| it.number);
            entries.append(&mut page);
        }
    }

    /// The last checkpoint before `period_ms`, and the first after it if there is one yet.
    pub async fn around(
        &self,
        period_ms: &Range<u64>,
    ) -> anyhow::Result<(Checkpoint, Option<Checkpoint>)> {
        let last = "SELECT body FROM checkpoints WHERE time_ms < ? ORDER BY time_ms DESC LIMIT 1";
        let first = "SELECT body FROM checkpoints WHERE time_ms >= ? ORDER BY time_ms LIMIT 1";
        let readers = &self.database.readers;
        let last = query_scalar(last).bind(clamped(period_ms.start)).fetch_all(readers).await?;
        let first = query_scalar(first).bind(clamped(period_ms.end)).fetch_all(readers).await?;
        Ok((parse_all(last)?.pop().unwrap_or_default(), parse_all(first)?.pop()))
    }
}

fn clamped(number: u64) -> i64 {
    number.try_into().unwrap_or(i64::MAX)
}

async fn newest(from: impl SqliteExecutor<'_>) -> anyhow::Result<Checkpoint> {
    let select = query_scalar("SELECT body FROM checkpoints ORDER BY height DESC LIMIT 1");
    Ok(parse_all(select.fetch_all(from).await?)?.pop().unwrap_or_default())
}

async fn last_number(from: impl SqliteExecutor<'_>) -> sqlx::Result<u64> {
    query_scalar("SELECT COALESCE(MAX(number), 0) FROM entries").fetch_one(from).await
}

async fn append(write: &mut SqliteConnection, entries: &[Entry]) -> anyhow::Result<()> {
    for entries in entries.chunks(ENTRIES_AN_INSERT) {
        // A failure ends the whole transaction, so SQLite needn't copy each page to undo one statement.
        let mut insert = QueryBuilder::new("INSERT OR FAIL INTO entries ");
        insert.push_values(entries, |mut row, it| {
            row.push_bind(clamped(it.number)).push_bind(clamped(it.time_ms));
            row.push_bind(json(&it.cause).trim_matches('"').to_owned());
            // An id that is on an indexer's word must not keep out a later entry that proves it.
            row.push_bind(it.id.as_ref().filter(|_| it.proven));
            row.push_bind(it.request.map(|id| id.to_string())).push_bind(&it.reference);
            row.push_bind(json(it));
        });
        insert.build().execute(&mut *write).await?;
    }
    Ok(())
}
