//! Keeping invoices' rows in step with their payments, in the transactions that change those.

use std::collections::{BTreeMap, HashMap};

use anyhow::Context;
use quay_state::Expiry;
use sqlx::{SqliteConnection, SqliteExecutor, query, query_as, query_scalar};
use wallet::Bridge;

use super::{
    issued::{Issued, Issuers},
    state::{Ledger, Payment, Record},
};
use crate::{
    database::{Database, json, parse_all},
    deposit::{Deposit, DepositState},
};

/// A deposit is on time if it is mined in one of so many blocks after the expiry. When a copy first
/// saw the deposit would be a fairer test, but no other copy could repeat it.
const GRACE_BLOCKS: u32 = 6;
/// Past this many, an invoice lists only the payments that count. Anyone can send it dust.
const LISTED_MAX: usize = 20;
/// Bounds how long one transaction keeps new invoices waiting.
const ROWS_A_COMMIT: u32 = 500;

/// An entry of the feed that pays an invoice.
pub(crate) struct Credit {
    pub invoice: Issued,
    pub entry: u64,
    pub time_ms: u64,
    /// A deposit's block.
    pub keelchain_height: Option<u32>,
}

/// The date of the block that the feed has reached.
pub(super) async fn feed_time_ms(from: impl SqliteExecutor<'_>) -> sqlx::Result<u64> {
    query_scalar("SELECT COALESCE(MAX(time_ms), 0) FROM checkpoints").fetch_one(from).await
}

/// The rows that have any of these `keys`, with their numbers.
pub(super) async fn rows_with(
    from: impl SqliteExecutor<'_>,
    keys: &[&str],
) -> anyhow::Result<Vec<(i64, Record)>> {
    let select = "SELECT number, body FROM invoices WHERE key IN (SELECT value FROM json_each(?))";
    let rows: Vec<(i64, String)> = query_as(select).bind(json(keys)).fetch_all(from).await?;
    let (numbers, bodies): (Vec<_>, Vec<_>) = rows.into_iter().unzip();
    Ok(numbers.into_iter().zip(parse_all(bodies)?).collect())
}

/// Adds rows, and returns their numbers.
pub(super) async fn insert(
    write: &mut SqliteConnection,
    records: &[Record],
) -> sqlx::Result<std::ops::Range<i64>> {
    let last = query_scalar("SELECT COALESCE(MAX(number), 0) FROM invoices");
    let last: i64 = last.fetch_one(&mut *write).await?;
    let insert = "INSERT OR FAIL INTO invoices SELECT ? + 1 + key, value ->> 'key', \
        value ->> 'reference', value ->> 'expiry_s', value ->> 'state', value FROM json_each(?)";
    query(insert).bind(last).bind(json(records)).execute(write).await?;
    Ok(last + 1..last + 1 + records.len() as i64)
}

/// Takes in entries that the transaction has added to the feed.
pub(crate) async fn add_credits(
    write: &mut SqliteConnection,
    credits: Vec<Credit>,
) -> anyhow::Result<()> {
    if credits.is_empty() {
        return Ok(());
    }
    let row = |credit: &Credit| {
        let is_before_expiry = !credit.invoice.code.expiry_s.has_passed(credit.time_ms);
        let is_late = (is_before_expiry || credit.keelchain_height.is_none()).then_some(false);
        (credit.entry, credit.invoice.id(), credit.keelchain_height, is_late)
    };
    let insert = "INSERT OR IGNORE INTO invoice_credits \
        SELECT value ->> 0, value ->> 1, value ->> 2, value ->> 3 FROM json_each(?)";
    query(insert).bind(json(&Vec::from_iter(credits.iter().map(row)))).execute(&mut *write).await?;
    judge(write, credits.into_iter().map(|credit| credit.invoice).collect()).await
}

/// Works out the rows of `invoices` afresh, and first adds those that are missing.
pub(crate) async fn judge(
    write: &mut SqliteConnection,
    invoices: Vec<Issued>,
) -> anyhow::Result<()> {
    if invoices.is_empty() {
        return Ok(());
    }
    let invoices = BTreeMap::from_iter(invoices.into_iter().map(|invoice| (invoice.id(), invoice)));
    let keys = Vec::from_iter(invoices.values().map(|invoice| invoice.terms.key.as_str()));
    let (rows, time_ms) = (rows_with(&mut *write, &keys).await?, feed_time_ms(&mut *write).await?);
    let mut numbers =
        HashMap::<_, _>::from_iter(rows.into_iter().map(|(number, row)| (row.id, number)));
    let missing = invoices.iter().filter(|(id, _)| !numbers.contains_key(*id));
    let missing =
        Vec::from_iter(missing.map(|(_, invoice)| Record::of(invoice, Vec::new(), time_ms)));
    let added = insert(write, &missing).await?;
    numbers.extend(missing.into_iter().map(|row| row.id).zip(added));

    let mut payments = payments_of(write, &Vec::from_iter(invoices.keys())).await?;
    let judged = Vec::from_iter(invoices.iter().map(|(id, invoice)| {
        (numbers[id], Record::of(invoice, payments.remove(id).unwrap_or_default(), time_ms))
    }));
    let update = "UPDATE invoices SET state = value ->> '$[1].state', body = value -> 1 \
        FROM json_each(?) WHERE number = value ->> 0";
    query(update).bind(json(&judged)).execute(write).await?;
    Ok(())
}

/// The payments of the invoices with these `ids`.
async fn payments_of(
    from: &mut SqliteConnection,
    ids: &[&String],
) -> anyhow::Result<HashMap<String, Vec<Payment>>> {
    let credits = "SELECT invoice, entry, is_late, cause = 'transfer', entries.id, \
            (body ->> 'change') + (body ->> 'fee'), body ->> 'address' \
        FROM invoice_credits CROSS JOIN entries ON number = entry \
        WHERE invoice IN (SELECT value FROM json_each(?)) ORDER BY entry";
    type Columns = (String, u64, Option<bool>, bool, String, u64, String);
    let credits: Vec<Columns> = query_as(credits).bind(json(ids)).fetch_all(&mut *from).await?;
    let mut payments = HashMap::<_, Vec<_>>::new();
    for (invoice, entry, late, is_transfer, id, value, address) in credits {
        payments.entry(invoice).or_default().push(Payment {
            id,
            ledger: if is_transfer { Ledger::Quay } else { Ledger::Keelchain },
            value,
            state: DepositState::Credited,
            depth: None,
            late,
            entry: Some(entry),
            payer: is_transfer.then_some(address),
        });
    }
    let deposits = "SELECT body -> 'deposit' FROM deposits \
        WHERE invoice IN (SELECT value FROM json_each(?)) ORDER BY id";
    for deposit in parse_all(query_scalar(deposits).bind(json(ids)).fetch_all(from).await?)? {
        let Deposit { id, value, state, depth, invoice, .. } = deposit;
        let (id, own) = (id.to_string(), payments.entry(invoice.unwrap_or_default()).or_default());
        let is_listed =
            state.is_on_its_way() || state == DepositState::Credited || own.len() < LISTED_MAX;
        if is_listed
            && own
                .iter()
                .take_while(|payment| payment.entry.is_some())
                .all(|credit| credit.id != id)
        {
            let (late, entry, payer) = <_>::default();
            own.push(Payment {
                id,
                ledger: Ledger::Keelchain,
                value,
                state,
                depth,
                late,
                entry,
                payer,
            });
        }
    }
    Ok(payments)
}

/// Asks Keelchain which credited deposits were late. The block that decides is buried by then.
pub(crate) async fn time_credits(
    database: &Database,
    bridge: &Bridge,
    issuers: &Issuers,
) -> anyhow::Result<()> {
    loop {
        let select = "SELECT entry, invoice, keelchain_height FROM invoice_credits \
            WHERE is_late IS NULL LIMIT ?";
        let credits: Vec<(i64, String, u32)> =
            query_as(select).bind(ROWS_A_COMMIT).fetch_all(&database.readers).await?;
        if credits.is_empty() {
            return Ok(());
        }
        let (mut times_s, mut verdicts, mut invoices) = (HashMap::new(), Vec::new(), Vec::new());
        for (entry, id, height) in credits {
            let height = height.saturating_sub(GRACE_BLOCKS);
            let time_s = match times_s.get(&height) {
                Some(time_s) => *time_s,
                None => {
                    let block = bridge.keelchain.block_at(height).await?;
                    let block = block.context("the Keelchain node is behind Quay")?;
                    *times_s
                        .entry(height)
                        .or_insert(bridge.keelchain.header(block.hash).await?.time)
                }
            };
            let invoice = issuers
                .read(&id)
                .context("an invoice is of a descriptor that another process added")?;
            verdicts.push((entry, Expiry(time_s) >= invoice.code.expiry_s));
            invoices.push(invoice);
        }
        let mut write = database.write().await?;
        let update = "UPDATE invoice_credits SET is_late = value ->> 1 \
            FROM json_each(?) WHERE entry = value ->> 0";
        query(update).bind(json(&verdicts)).execute(&mut *write).await?;
        judge(&mut write, invoices).await?;
        write.commit().await?;
    }
}

/// Marks the unpaid invoices whose expiry the feed has passed.
pub(crate) async fn expire(database: &Database) -> anyhow::Result<()> {
    let time_s = (feed_time_ms(&database.readers).await? / 1_000).cast_signed();
    loop {
        let select = "SELECT number FROM invoices INDEXED BY new_invoices_by_expiry \
            WHERE state = 'new' AND expiry_s <= ? LIMIT ?";
        let select = query_scalar(select).bind(time_s).bind(ROWS_A_COMMIT);
        let numbers: Vec<i64> = select.fetch_all(&database.readers).await?;
        if numbers.is_empty() {
            return Ok(());
        }
        let mut write = database.write().await?;
        let update = "UPDATE invoices SET state = 'expired', body = json_set(body, '$.state', 'expired') \
            WHERE number IN (SELECT value FROM json_each(?)) AND +state = 'new'";
        query(update).bind(json(&numbers)).execute(&mut *write).await?;
        write.commit().await?;
    }
}
