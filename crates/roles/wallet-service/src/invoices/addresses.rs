//! Invoices' Keelchain addresses. None is shown until Quay has its label, which is how other copies
//! know whose a deposit is. Most invoices are never opened, or are paid on Quay, so an address is
//! opened only when somebody asks for it.

use bitcoin::ScriptBuf;
use quay_client::wall_clock_ms;
use sqlx::{query, query_as, query_scalar};
use tx_graph::RosterId;
use wallet::{Bridge, DepositAddress, Labelling};

use super::issued::{Issued, Issuers};
use crate::{
    customers::{AddressBook, terms_id},
    database::{Database, json},
};

/// An address is shown again for this long with no call to either ledger, so a public page costs little.
const FRESH_MS: u64 = 30_000;

#[derive(Clone)]
pub(crate) struct Addresses {
    pub bridge: Bridge,
    pub database: Database,
    pub issuers: Issuers,
}

impl Addresses {
    /// The invoice's address, which Quay is looking out for when this returns. There is none if no
    /// deposit can have the invoice's amount, or if the invoice's descriptor has been replaced.
    pub async fn open(
        &self,
        invoice: &Issued,
        book: &AddressBook,
    ) -> anyhow::Result<Option<DepositAddress>> {
        if !self.can_have_one(invoice) {
            return Ok(None);
        }
        let (terms, now_ms) = (invoice.deposit_terms(), wall_clock_ms().cast_signed());
        let fresh = "SELECT roster FROM invoice_addresses WHERE terms = ?1 \
            AND opened_ms BETWEEN ?2 - ?3 AND ?2 ORDER BY opened_ms DESC";
        let fresh =
            query_scalar(fresh).bind(terms_id(&terms)).bind(now_ms).bind(FRESH_MS.cast_signed());
        if let Some(roster) = fresh.fetch_optional(&self.database.readers).await? {
            return Ok(Some(self.bridge.address(RosterId(roster), terms).await?));
        }
        let address = self.bridge.address(book.roster_to_give().await?, terms).await?;
        let (addresses, label) = (std::slice::from_ref(&address), invoice.label());
        self.bridge.open_labelled(addresses, |_| label.clone(), Labelling::Always).await?;
        let mut write = self.database.write().await?;
        let note = query("INSERT OR REPLACE INTO invoice_addresses VALUES (?, ?, ?, ?, ?, ?)");
        let note =
            note.bind(address.script.to_hex_string()).bind(terms_id(&terms)).bind(address.roster.0);
        note.bind(invoice.id())
            .bind(invoice.terms.expiry_s)
            .bind(now_ms)
            .execute(&mut *write)
            .await?;
        write.commit().await?;
        Ok(Some(address))
    }

    pub fn can_have_one(&self, invoice: &Issued) -> bool {
        let settings = self.bridge.settings();
        (settings.deposit_min..=settings.deposit_max()).contains(&invoice.code.amount)
            && self.issuers.is_current(invoice)
    }

    /// The scripts of those that this copy has shown, and whose invoices expire after `expiry_s`.
    pub async fn scripts(&self, expiry_s: u64) -> anyhow::Result<Vec<ScriptBuf>> {
        let select = query_scalar("SELECT script FROM invoice_addresses WHERE expiry_s > ?");
        let scripts: Vec<String> =
            select.bind(expiry_s.cast_signed()).fetch_all(&self.database.readers).await?;
        Ok(scripts.iter().map(|script| ScriptBuf::from_hex(script)).collect::<Result<_, _>>()?)
    }

    /// The addresses that have those of these `scripts`.
    pub async fn with(&self, scripts: &[&ScriptBuf]) -> anyhow::Result<Vec<DepositAddress>> {
        let select = "SELECT script, roster, invoice FROM invoice_addresses \
            WHERE script IN (SELECT value FROM json_each(?))";
        let rows: Vec<(String, u32, String)> =
            query_as(select).bind(json(scripts)).fetch_all(&self.database.readers).await?;
        let address = |(script, roster, id): (String, u32, String)| {
            let (script, terms) =
                (ScriptBuf::from_hex(&script).ok()?, self.issuers.read(&id)?.deposit_terms());
            Some(DepositAddress { roster: RosterId(roster), terms, script })
        };
        Ok(rows.into_iter().filter_map(address).collect())
    }
}
