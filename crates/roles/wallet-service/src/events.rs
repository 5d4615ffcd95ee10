//! Telling a webhook of each entry, and of each change to an invoice, a deposit or a payout.
//!
//! The database's triggers queue the events. An event's id depends only on what it says, so a receiver
//! that keeps the ids takes each once, however many copies of the service send it.

use anyhow::bail;
use indexer::history::date_of;
use quay_state::Digest;
use serde_json::{Value, json};
use sqlx::{query, query_as, query_scalar};
use webhook::Receiver;

use crate::{database::Database, deposit::Deposit, feed::Entry, invoices::Record, payouts::Payout};

/// A crash repeats at most this many events.
const EVENTS_A_COMMIT: u32 = 100;

/// Turns the queue on or off. A new webhook is first told of every entry and every paid invoice, so
/// that a standby which gets one only as it takes over leaves no credit untold.
pub(crate) async fn set_queueing(database: &Database, is_on: bool) -> anyhow::Result<()> {
    let select = || query_scalar::<_, bool>("SELECT has_webhook FROM service");
    if select().fetch_one(&database.readers).await? == is_on {
        return Ok(());
    }
    let mut write = database.write().await?;
    let was_on = select().fetch_one(&mut *write).await?;
    let change = match (was_on, is_on) {
        (false, true) => {
            "INSERT INTO events (kind, body) SELECT 'entry', body FROM entries ORDER BY number;
            INSERT INTO events (kind, body) SELECT 'invoice', body FROM invoices
                WHERE state IN ('seen', 'paid', 'overpaid', 'underpaid', 'late') ORDER BY number;
            UPDATE service SET has_webhook = 1"
        }
        (true, false) => "DELETE FROM events; UPDATE service SET has_webhook = 0",
        _ => return Ok(()),
    };
    query(change).execute(&mut *write).await?;
    Ok(write.commit().await?)
}

/// How many events the webhook has yet to take.
pub(crate) async fn count_queued(database: &Database) -> sqlx::Result<u64> {
    let count = "SELECT COALESCE((SELECT MAX(number) FROM events) - (SELECT MIN(number) FROM events) + 1, 0)";
    query_scalar(count).fetch_one(&database.readers).await
}

/// Posts the oldest events in order, up to the first that is not taken. Returns whether more wait.
/// Each that is taken clears the count of `failures`, or a receiver that fails now and then would be
/// tried ever more rarely.
pub(crate) async fn deliver(
    database: &Database,
    receiver: &Receiver,
    failures: &mut u32,
) -> anyhow::Result<bool> {
    // Another process on this database may have started with no webhook.
    set_queueing(database, true).await?;
    let select = query_as("SELECT number, kind, body, time_s FROM events ORDER BY number LIMIT ?");
    let events: Vec<(i64, String, String, u64)> =
        select.bind(EVENTS_A_COMMIT).fetch_all(&database.readers).await?;
    let mut taken = None;
    let posted = async {
        for (number, kind, body, time_s) in &events {
            let (id, name, data) = event_of(kind, body)?;
            let event = json!({ "type": name, "timestamp": date_of(time_s * 1_000), "data": data });
            receiver.post(&format!("{kind}-{:.32}", id.to_string()), event).await?;
            (taken, *failures) = (Some(*number), 0);
        }
        Ok(events.len() == EVENTS_A_COMMIT as usize)
    };
    let posted = posted.await;
    if let Some(last) = taken {
        let mut write = database.write().await?;
        query("DELETE FROM events WHERE number <= ?").bind(last).execute(&mut *write).await?;
        write.commit().await?;
    }
    posted
}

/// The digest that an event's id is made from, its type and its data.
fn event_of(kind: &str, body: &str) -> anyhow::Result<(Digest, String, Value)> {
    const TAG: &str = "wallet/event";
    Ok(match kind {
        "entry" => {
            let entry: Entry = serde_json::from_str(body)?;
            let id = entry.id.clone().unwrap_or(entry.number.to_string());
            (Digest::of(TAG, &(entry.cause as u8, id)), kind.into(), json!(entry))
        }
        "invoice" => {
            let invoice = serde_json::from_str::<Record>(body)?.shown()?;
            let id = Digest::of(TAG, &(&invoice.id, invoice.state, invoice.received));
            (id, format!("invoice.{}", invoice.state), json!(invoice))
        }
        "deposit" => {
            let deposit: Deposit = serde_json::from_str(body)?;
            let id = Digest::of(TAG, &(deposit.id, deposit.state));
            (id, format!("deposit.{}", deposit.state), json!(deposit))
        }
        "payout" => {
            let payout: Payout = serde_json::from_str(body)?;
            let name = if payout.overdue {
                "payout.overdue".into()
            } else {
                format!("payout.{}", payout.state)
            };
            (Digest::of(TAG, &(&payout.key, &name)), name, json!(payout))
        }
        _ => bail!("an event in the database is damaged"),
    })
}
