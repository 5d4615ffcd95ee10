//! Which customer or invoice a payment is for. Every copy that has the descriptors gives one answer.
//!
//! A payment on Quay says so in its memo. A deposit's address has a label on Quay, of which the
//! database may have a copy.

use std::collections::HashMap;

use quay_state::{AccountAddress, Generation, TaggedAddress};
use sqlx::query_as;
use tx_graph::DepositTerms;
use wallet::Bridge;

use crate::{
    customers::{Source, labels_of, terms_id},
    database::{Database, json},
    invoices::{Issued, Issuers},
};

/// Whom a payment is for. Both fields are missing if that is unknown.
#[derive(Clone, Default)]
pub(crate) struct Owner {
    pub reference: Option<String>,
    pub invoice: Option<Issued>,
}

impl Owner {
    pub fn of_invoice(invoice: Issued) -> Self {
        Self { reference: invoice.terms.reference.clone(), invoice: Some(invoice) }
    }

    pub fn is_known(&self) -> bool {
        self.reference.is_some() || self.invoice.is_some()
    }
}

#[derive(Clone)]
pub(crate) struct Owners {
    bridge: Bridge,
    database: Database,
    sources: Vec<Source>,
    pub issuers: Issuers,
}

impl Owners {
    pub async fn load(
        (account, generation): (AccountAddress, Generation),
        bridge: &Bridge,
        database: &Database,
    ) -> anyhow::Result<Self> {
        let sources = Source::all(&database.readers, account.id()).await?;
        let issuers = Issuers::of(account, generation, &sources);
        Ok(Self { bridge: bridge.clone(), database: database.clone(), sources, issuers })
    }

    /// The terms of the customer whose tag a transfer's `memo` has.
    pub fn terms_in(&self, memo: &str) -> Option<DepositTerms> {
        let tag = TaggedAddress::tag_in(memo)?;
        self.sources.iter().find_map(|source| Some(source.customers.terms(source.number_in(tag)?)))
    }

    /// The owner of the addresses with each of these `terms`.
    pub async fn of(&self, terms: &[DepositTerms]) -> anyhow::Result<Vec<Owner>> {
        let mut owners = self.in_database(terms).await?;
        let unknown = terms.iter().zip(&owners).filter(|(_, owner)| !owner.is_known());
        // An invoice has its label on its one address, and a customer on the standard one.
        let mut labelled =
            Vec::from_iter(unknown.flat_map(|(terms, _)| [*terms, terms.standard()]));
        labelled.sort_unstable();
        labelled.dedup();
        if labelled.is_empty() || self.sources.is_empty() {
            return Ok(owners);
        }
        let labels = labels_of(&self.bridge, &labelled).await?;
        let labels = HashMap::<_, _>::from_iter(labelled.into_iter().zip(labels));
        for (terms, owner) in terms.iter().zip(&mut owners).filter(|(_, owner)| !owner.is_known()) {
            let invoice =
                labels[terms].iter().find_map(|label| self.issuers.in_label(label, terms));
            let customer = |source: &Source| source.reference_in(&labels[&terms.standard()], terms);
            *owner = match invoice {
                Some(invoice) => Owner::of_invoice(invoice),
                None => Owner { reference: self.sources.iter().find_map(customer), invoice: None },
            };
        }
        Ok(owners)
    }

    async fn in_database(&self, terms: &[DepositTerms]) -> anyhow::Result<Vec<Owner>> {
        if terms.is_empty() {
            return Ok(Vec::new());
        }
        let ids = Vec::from_iter(terms.iter().map(terms_id));
        let read = async |select: &'static str| {
            let rows = query_as(select).bind(json(&ids)).fetch_all(&self.database.readers).await;
            rows.map(HashMap::<String, String>::from_iter)
        };
        let (customers, invoices) = (
            read("SELECT terms, reference FROM customers WHERE terms IN (SELECT value FROM json_each(?))").await?,
            read("SELECT terms, invoice FROM invoice_addresses WHERE terms IN (SELECT value FROM json_each(?))").await?,
        );
        let owner = |(terms, id): (&DepositTerms, &String)| {
            let invoice = invoices.get(id).and_then(|code| self.issuers.read(code));
            match invoice.filter(|invoice| invoice.deposit_terms() == *terms) {
                Some(invoice) => Owner::of_invoice(invoice),
                None => Owner { reference: customers.get(id).cloned(), invoice: None },
            }
        };
        Ok(terms.iter().zip(&ids).map(owner).collect())
    }
}
