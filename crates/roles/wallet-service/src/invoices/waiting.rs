//! Waking the callers that wait for invoices to change. One query serves them all, and it also notices
//! what another process has written.

use std::collections::HashMap;

use parking_lot::Mutex;
use sqlx::query_as;
use tokio::sync::watch;

use crate::database::{Database, json};

/// The last seen body of each invoice that somebody waits for, by its row's number.
#[derive(Default)]
pub(super) struct Waiting(Mutex<HashMap<i64, watch::Sender<String>>>);

impl Waiting {
    /// The receiver wakes at every later change of the row, and may wake without one.
    pub fn subscribe(&self, number: i64) -> watch::Receiver<String> {
        self.0.lock().entry(number).or_default().subscribe()
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    pub async fn wake(&self, database: &Database) -> anyhow::Result<()> {
        let numbers = {
            let mut all = self.0.lock();
            all.retain(|_, sender| !sender.is_closed());
            Vec::from_iter(all.keys().copied())
        };
        if numbers.is_empty() {
            return Ok(());
        }
        let select = "SELECT number, body FROM json_each(?) \
            CROSS JOIN invoices ON number = value";
        let rows: Vec<(i64, String)> =
            query_as(select).bind(json(&numbers)).fetch_all(&database.readers).await?;
        let all = self.0.lock();
        for (number, body) in rows {
            if let Some(sender) = all.get(&number).filter(|sender| *sender.borrow() != body) {
                sender.send_replace(body);
            }
        }
        Ok(())
    }
}
