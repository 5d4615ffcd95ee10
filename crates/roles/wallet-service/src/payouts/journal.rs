//! The payouts on disk. Changes that come close together share a transaction, and so one sync.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, anyhow};
use quay_client::wall_clock_ms;
use quay_state::{Nonce, RequestId};
use sqlx::{SqliteExecutor, query, query_as, query_scalar};
use tokio::sync::{mpsc, oneshot};

use super::{
    order::{Order, canonical_key},
    payout::{Payout, PayoutState},
    record::{Origin, Record, UNKEYED_NONCES},
};
use crate::database::{BODIES_A_ROW, Database, json, parse_all, parse_joined};

const CHANGES_A_COMMIT_MAX: usize = 4_096;

/// Keys that already name other payouts.
#[derive(Debug, PartialEq)]
pub(crate) struct Conflict(pub Vec<String>);

/// The rows that one transaction has read.
struct Rows {
    records: HashMap<String, Record>,
    next_nonce: u64,
}

fn take_nonce(next: &mut u64) -> Nonce {
    *next += 1;
    Nonce(*next - 1)
}

struct Change {
    keys: Vec<String>,
    apply: Box<dyn FnOnce(&mut Rows) + Send>,
    saved: oneshot::Sender<Result<(), String>>,
}

/// Clones share one writer.
#[derive(Clone)]
pub(crate) struct Journal {
    database: Database,
    changes: mpsc::Sender<Change>,
}

/// The payout that already has the key of a file's row.
pub(crate) struct Standing {
    pub payout: Payout,
    /// Whether the row asks for the same.
    pub is_repeated: bool,
    /// Whether it is still to be sent, unless Quay has its key.
    pub is_owed: bool,
}

impl Journal {
    pub fn start(database: Database) -> Self {
        let (changes, mut queue) = mpsc::channel::<Change>(CHANGES_A_COMMIT_MAX);
        let own = database.clone();
        node_runtime::spawn(async move {
            let mut group = Vec::new();
            while queue.recv_many(&mut group, CHANGES_A_COMMIT_MAX).await > 0 {
                let keys = Vec::from_iter(group.iter_mut().flat_map(|it| it.keys.drain(..)));
                let (edits, callers): (Vec<_>, Vec<_>) =
                    group.drain(..).map(|it| (it.apply, it.saved)).unzip();
                let apply = |rows: &mut Rows| edits.into_iter().for_each(|edit| edit(rows));
                let saved = commit(&own, &keys, apply).await.map_err(|error| format!("{error:#}"));
                for caller in callers {
                    let _it_may_have_left = caller.send(saved.clone());
                }
            }
        });
        Self { database, changes }
    }

    /// Records the orders whose keys are new, all or none, and returns each key's payout.
    pub async fn accept(
        &self,
        orders: Vec<(String, Order)>,
        origin: Origin,
    ) -> anyhow::Result<Result<Vec<Payout>, Conflict>> {
        let keys = orders.iter().map(|(key, _)| key.clone()).collect();
        self.change(keys, move |Rows { records, next_nonce }| {
            let (mut added, mut next) = (HashMap::new(), *next_nonce);
            let (mut payouts, mut taken) = (Vec::new(), Vec::new());
            for (key, order) in orders {
                let name = canonical_key(&key);
                let record = added.entry(name).or_insert_with_key(|name| {
                    let known = records.get(name).filter(|it| !it.gives_way_to(&order, origin));
                    known.cloned().unwrap_or_else(|| {
                        let nonce = take_nonce(&mut next);
                        Record::new(key.clone(), order.clone(), origin, nonce, wall_clock_ms())
                    })
                });
                if !record.is_repeated_by(&order, origin) {
                    taken.push(key);
                } else if origin == Origin::Api {
                    record.adopt(order.fee_max);
                }
                payouts.push(record.payout.clone());
            }
            if !taken.is_empty() {
                return Err(Conflict(taken));
            }
            records.extend(added);
            *next_nonce = next;
            Ok(payouts)
        })
        .await
    }

    /// Edits some payouts as they are on disk, and returns them. `edit` can draw new nonces.
    pub(super) async fn update(
        &self,
        keys: Vec<String>,
        mut edit: impl FnMut(&mut Record, &mut dyn FnMut() -> Nonce) + Send + 'static,
    ) -> anyhow::Result<Vec<Record>> {
        let edited = self.change(keys.clone(), move |Rows { records, next_nonce }| {
            let edit = |key: &String| {
                let record = records.get_mut(&canonical_key(key))?;
                edit(record, &mut || take_nonce(next_nonce));
                Some(record.clone())
            };
            keys.iter().map(edit).collect::<Option<_>>()
        });
        edited.await?.context("a payout has gone from the database")
    }

    /// Stops a payout if it is pending, and returns it as it then stands.
    pub async fn cancel(&self, key: String) -> anyhow::Result<Payout> {
        Ok(self.update(vec![key], |record, _| record.cancel()).await?.remove(0).payout)
    }

    /// Asks for each of an accepted payout's withdrawals to be taken back once it has timed out.
    pub async fn reclaim(&self, key: String) -> anyhow::Result<Payout> {
        let ask = |record: &mut Record, _: &mut dyn FnMut() -> Nonce| {
            let Payout { state, order, reclaims, .. } = &mut record.payout;
            *reclaims = *state == PayoutState::Accepted && order.lock.is_none();
        };
        Ok(self.update(vec![key], ask).await?.remove(0).payout)
    }

    /// Returns what `apply` did once that is on disk.
    async fn change<T: Send + 'static>(
        &self,
        keys: Vec<String>,
        apply: impl FnOnce(&mut Rows) -> T + Send + 'static,
    ) -> anyhow::Result<T> {
        let ((saved, is_saved), (applied, result)) = (oneshot::channel(), oneshot::channel());
        let apply = Box::new(|rows: &mut Rows| _ = applied.send(apply(rows)));
        self.changes.send(Change { keys, apply, saved }).await.ok().context("it is stopping")?;
        is_saved.await?.map_err(|why| anyhow!("can't write the database: {why}"))?;
        Ok(result.await?)
    }

    pub(super) async fn records(&self, keys: &[String]) -> anyhow::Result<Vec<Record>> {
        read(&self.database.readers, keys).await
    }

    /// The payouts of those of `keys` that have one, in that order.
    pub async fn payouts(&self, keys: &[String]) -> anyhow::Result<Vec<Payout>> {
        Ok(self.records(keys).await?.into_iter().map(|it| it.payout).collect())
    }

    /// The payouts that a file's rows would not replace, each with whether its row repeats it.
    pub async fn standing_for(
        &self,
        rows: &HashMap<String, Order>,
    ) -> anyhow::Result<HashMap<String, Standing>> {
        let records = self.records(&Vec::from_iter(rows.keys().cloned())).await?;
        let standing = records.into_iter().filter_map(|it| {
            let key = canonical_key(&it.payout.key);
            let (is_repeated, is_owed) =
                (it.is_repeated_by(&rows[&key], Origin::File), it.is_owed());
            let stands = !it.gives_way_to(&rows[&key], Origin::File);
            stands.then_some((key, Standing { payout: it.payout, is_repeated, is_owed }))
        });
        Ok(standing.collect())
    }

    pub async fn by_request(
        &self,
        ids: &[RequestId],
    ) -> anyhow::Result<HashMap<RequestId, Payout>> {
        let select = "SELECT group_concat(body, '') FROM json_each(?) AS wanted \
            CROSS JOIN payouts ON payouts.request = wanted.value";
        let mut payouts = HashMap::new();
        for ids in ids.chunks(BODIES_A_ROW) {
            let bodies = query_scalar(select).bind(json(ids)).fetch_one(&self.database.readers);
            let found = parse_joined::<Record>(bodies.await?)?.into_iter();
            payouts.extend(found.filter_map(|it| Some((it.payout.request?, it.payout))));
        }
        Ok(payouts)
    }

    /// Up to `limit` payouts in `state`, oldest first, after the one whose key is `after`.
    pub async fn in_state(
        &self,
        state: PayoutState,
        after: Option<&str>,
        limit: u32,
    ) -> anyhow::Result<Vec<Payout>> {
        let select = "SELECT body FROM payouts WHERE state = ? ->> '$' \
            AND number > COALESCE((SELECT number FROM payouts WHERE key = ?), 0) \
            ORDER BY number LIMIT ?";
        let after = after.map(canonical_key);
        let select = query_scalar(select).bind(json(&state)).bind(after).bind(limit);
        payouts_in(select.fetch_all(&self.database.readers).await?)
    }

    /// The same, of the payouts that are overdue.
    pub async fn overdue(&self, after: Option<&str>, limit: u32) -> anyhow::Result<Vec<Payout>> {
        let select = "SELECT body FROM payouts WHERE state = 'accepted' AND body ->> '$.payout.overdue' \
            AND number > COALESCE((SELECT number FROM payouts WHERE key = ?), 0) \
            ORDER BY number LIMIT ?";
        let select = query_scalar(select).bind(after.map(canonical_key)).bind(limit);
        payouts_in(select.fetch_all(&self.database.readers).await?)
    }

    /// The keys that Quay may have settled without this database's knowing.
    pub async fn unsettled_keys(&self) -> anyhow::Result<Vec<String>> {
        let select = "SELECT key FROM payouts WHERE state IN ('pending', 'stopped', 'held')";
        Ok(query_scalar(select).fetch_all(&self.database.readers).await?)
    }

    /// The keys of the payouts that version 1 called failed, and that Quay has not shown as closed.
    pub(super) async fn unkeyed_failures(&self) -> anyhow::Result<Vec<String>> {
        let select = "SELECT key FROM payouts WHERE state = 'failed' \
            AND body ->> 'nonce' >= ? AND body ->> 'nonce' < ?";
        let [start, end] = [UNKEYED_NONCES.start, UNKEYED_NONCES.end].map(u64::cast_signed);
        Ok(query_scalar(select).bind(start).bind(end).fetch_all(&self.database.readers).await?)
    }

    /// The keys that the service has to carry out.
    pub async fn pending_keys(&self) -> anyhow::Result<Vec<String>> {
        let select = "SELECT key FROM payouts WHERE state = 'pending' \
            AND body ->> 'origin' = 'api' ORDER BY number";
        Ok(query_scalar(select).fetch_all(&self.database.readers).await?)
    }

    /// The newest `count` payouts, but for those that failed or stopped.
    pub async fn newest(&self, count: u32) -> anyhow::Result<Vec<Payout>> {
        let select = "SELECT body FROM payouts WHERE state NOT IN ('failed', 'stopped') \
            ORDER BY number DESC LIMIT ?";
        payouts_in(query_scalar(select).bind(count).fetch_all(&self.database.readers).await?)
    }

    /// How many payouts are in each state that is not final.
    pub async fn count_open(&self) -> anyhow::Result<BTreeMap<String, u32>> {
        let select = "SELECT value, (SELECT COUNT(*) FROM payouts WHERE state = value) \
            FROM json_each(?)";
        let open = json(&[
            PayoutState::Pending,
            PayoutState::Held,
            PayoutState::Accepted,
            PayoutState::Unknown,
        ]);
        let counts = query_as(select).bind(open).fetch_all(&self.database.readers).await?;
        Ok(BTreeMap::from_iter(counts))
    }
}

fn payouts_in(bodies: Vec<String>) -> anyhow::Result<Vec<Payout>> {
    Ok(parse_all::<Record>(bodies)?.into_iter().map(|it| it.payout).collect())
}

async fn read(from: impl SqliteExecutor<'_>, keys: &[String]) -> anyhow::Result<Vec<Record>> {
    let keys = Vec::from_iter(keys.iter().map(|it| canonical_key(it)));
    let select = "SELECT body FROM json_each(?) AS wanted \
        CROSS JOIN payouts ON payouts.key = wanted.value ORDER BY wanted.rowid";
    parse_all(query_scalar(select).bind(json(&keys)).fetch_all(from).await?)
}

async fn commit(
    database: &Database,
    keys: &[String],
    apply: impl FnOnce(&mut Rows),
) -> anyhow::Result<()> {
    let mut write = database.write().await?;
    let before = read(&mut *write, keys).await?.into_iter();
    let before = HashMap::from_iter(before.map(|it| (canonical_key(&it.payout.key), it)));
    let next_nonce =
        query_scalar("SELECT next_keyed_nonce FROM service").fetch_one(&mut *write).await?;
    let mut rows = Rows { records: before.clone(), next_nonce };
    apply(&mut rows);
    let changed = rows.records.iter().filter(|(key, it)| before.get(*key) != Some(it));
    let mut changed = Vec::from_iter(changed);
    changed.sort_by_key(|(_, it)| it.nonce);
    let upsert = "INSERT INTO payouts (key, state, request, body) \
        SELECT value ->> 0, value ->> '$[1].payout.state', value ->> '$[1].payout.request', value -> 1 \
        FROM json_each(?) WHERE true ON CONFLICT (key) \
        DO UPDATE SET state = excluded.state, request = excluded.request, body = excluded.body";
    query(upsert).bind(json(&changed)).execute(&mut *write).await?;
    let count =
        query("UPDATE service SET next_keyed_nonce = ?").bind(rows.next_nonce.cast_signed());
    count.execute(&mut *write).await?;
    Ok(write.commit().await?)
}
