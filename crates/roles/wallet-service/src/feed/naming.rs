//! Giving the feed's credits their customers and invoices.

use indexer::history::Cause;
use quay_state::{Invoice, TaggedAddress};
use sqlx::{SqliteConnection, query, query_as};
use tx_graph::DepositTerms;

use super::{entry::Entry, listing::Listing};
use crate::{
    customers::{name_entries, terms_id},
    database::{Database, json},
    invoices::{Credit, add_credits},
    owners::{Owner, Owners},
};

const ENTRIES_A_PAGE: u32 = 1_000;

impl Entry {
    /// The memo of a proven transfer to the account.
    fn payers_memo(&self) -> Option<&str> {
        self.memo.as_deref().filter(|_| self.cause == Cause::Transfer && self.change > 0)
    }

    /// The terms of the deposit address that it paid, or of the customer whose tag it has.
    fn terms(&self, owners: &Owners) -> Option<DepositTerms> {
        self.origin.map(|origin| origin.terms).or_else(|| owners.terms_in(self.payers_memo()?))
    }

    /// Whether it is a credit that may be some customer's or invoice's, and names neither.
    fn lacks_a_name(&self) -> bool {
        let is_addressed =
            |memo| Invoice::is_meant_by(memo) || TaggedAddress::tag_in(memo).is_some();
        self.reference.is_none()
            && self.invoice.is_none()
            && (self.origin.is_some() || self.payers_memo().is_some_and(is_addressed))
    }
}

/// The entries as the feed will have them, but for their numbers. This asks Quay, so it comes before
/// the transaction that adds them.
pub(super) async fn name_all(owners: &Owners, listed: Listing) -> anyhow::Result<Listing> {
    let mut named = Listing::new(0, listed.first_height);
    for part in listed.into_parts()? {
        let mut entries = Vec::from_iter(part?.into_iter().map(Entry::without_hearsay));
        name(owners, &mut entries).await?;
        named.push(entries)?;
    }
    Ok(named)
}

async fn name(owners: &Owners, entries: &mut [Entry]) -> anyhow::Result<()> {
    let give = |entry: &mut Entry, owner: Owner| {
        (entry.reference, entry.invoice) =
            (owner.reference, owner.invoice.map(|invoice| invoice.id()));
    };
    let (mut addressed, mut terms) = (Vec::new(), Vec::new());
    for entry in entries {
        if let Some(own) = entry.terms(owners) {
            addressed.push(entry);
            terms.push(own);
        } else if let Some(invoice) = entry.payers_memo().and_then(|memo| owners.issuers.read(memo))
            // Before rules 5 nothing held such a memo to its invoice's terms.
            && invoice.terms.amount.cast_signed() == entry.change
        {
            give(entry, Owner::of_invoice(invoice));
        }
    }
    addressed
        .into_iter()
        .zip(owners.of(&terms).await?)
        .for_each(|(entry, owner)| give(entry, owner));
    Ok(())
}

/// Credits the invoices that stored `entries` pay, and notes the entries that lack a name.
pub(super) async fn note_names(
    write: &mut SqliteConnection,
    owners: &Owners,
    entries: &[Entry],
) -> anyhow::Result<()> {
    let credits = Vec::from_iter(entries.iter().filter_map(|entry| {
        Some(Credit {
            invoice: owners.issuers.read(entry.invoice.as_ref()?)?,
            entry: entry.number,
            time_ms: entry.time_ms,
            keelchain_height: entry.origin.map(|origin| origin.height),
        })
    }));
    add_credits(write, credits).await?;
    let unnamed = entries.iter().filter(|entry| entry.lacks_a_name());
    let unnamed = Vec::from_iter(
        unnamed
            .map(|entry| (entry.number, entry.terms(owners).as_ref().map(terms_id), entry.origin)),
    );
    if unnamed.is_empty() {
        return Ok(());
    }
    let note = "INSERT OR REPLACE INTO unnamed_entries \
        SELECT value ->> 0, value ->> 1, value -> 2 FROM json_each(?)";
    query(note).bind(json(&unnamed)).execute(&mut *write).await?;
    // A customer may have become known since the entries were named.
    Ok(name_entries(write).await?)
}

/// Looks again for the customer or invoice of each credit that has neither. Given a deposit address's
/// `terms`, it takes only the credits for that address.
pub(super) async fn name_again(
    owners: &Owners,
    database: &Database,
    terms: Option<&DepositTerms>,
) -> anyhow::Result<()> {
    let select = match terms {
        Some(_) => {
            "SELECT body, origin FROM unnamed_entries CROSS JOIN entries ON number = entry \
            WHERE terms = ?1 AND entry > ?2 ORDER BY entry LIMIT ?3"
        }
        None => {
            "SELECT body, origin FROM unnamed_entries CROSS JOIN entries ON number = entry \
            WHERE entry > ?2 ORDER BY entry LIMIT ?3"
        }
    };
    let mut after = 0;
    loop {
        let page = query_as(select).bind(terms.map(terms_id)).bind(after).bind(ENTRIES_A_PAGE);
        let page: Vec<(String, String)> = page.fetch_all(&database.readers).await?;
        let parse = |(body, origin): &(String, String)| {
            anyhow::Ok(Entry {
                origin: serde_json::from_str(origin)?,
                ..serde_json::from_str(body)?
            })
        };
        let mut entries = page.iter().map(parse).collect::<anyhow::Result<Vec<_>>>()?;
        let Some(last) = entries.last() else { return Ok(()) };
        after = last.number.cast_signed();
        name(owners, &mut entries).await?;
        let mut write = database.write().await?;
        let update = "UPDATE entries SET reference = value ->> 'reference', body = value \
            FROM json_each(?1) WHERE number = value ->> 'number' \
                AND (value ->> 'reference' IS NOT NULL OR value ->> 'invoice' IS NOT NULL);
            DELETE FROM unnamed_entries WHERE entry IN (SELECT value ->> 'number' FROM json_each(?1))";
        query(update).bind(json(&entries)).execute(&mut *write).await?;
        note_names(&mut write, owners, &entries).await?;
        write.commit().await?;
    }
}
