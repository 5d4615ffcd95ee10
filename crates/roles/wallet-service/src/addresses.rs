//! A deposit address for each of the caller's references. None of it needs a spending key.
//!
//! A reference gets the next key of the refund descriptor for good. Its address changes with the
//! operators, and a deposit to an old one still carries the reference.

use std::{
    collections::{HashMap, HashSet},
    ops::Range,
};

use anyhow::{Context, ensure};
use quay_state::{bridge::AddressId, keys};
use sqlx::{query, query_as, query_scalar};
use tx_graph::{DepositTerms, RosterId};
use wallet::{Bridge, Customers, DepositAddress, Descriptor, Keys, cli::WalletFile};

use crate::{
    account::Account,
    database::{Database, json},
    feed::terms_id,
};

/// The most references in one call.
pub(crate) const REFERENCES_MAX: u32 = 1_000;

/// The account has all the addresses that it may, so asking again is no use.
#[derive(Debug)]
pub(crate) struct TooManyAddresses(pub u64);

impl std::fmt::Display for TooManyAddresses {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Quay keeps {} of an account's addresses open at most", self.0)
    }
}

pub(crate) struct AddressBook {
    bridge: Bridge,
    database: Database,
    customers: Customers,
    /// Read while a call has taken numbers and not opened them, so that no renewal opens them first.
    claiming: tokio::sync::RwLock<()>,
}

impl AddressBook {
    /// The first start stores the `chosen` descriptor, or else the wallet's `own`. It then outlasts the
    /// wallet, whose words change with a rotation.
    pub async fn open(
        account: &Account,
        chosen: Option<Descriptor>,
        own: Option<(WalletFile, Keys)>,
    ) -> anyhow::Result<Self> {
        let Account { bridge, database, .. } = account.clone();
        let customers_of = |descriptor| Customers::new(account.address.id(), descriptor);
        let mut write = database.write().await?;
        let store = "UPDATE account SET descriptor = COALESCE(descriptor, ?) RETURNING descriptor";
        let first = chosen
            .as_ref()
            .or(own.as_ref().map(|(_, keys)| &keys.descriptor))
            .map(Descriptor::to_string);
        let stored: Option<String> = query_scalar(store).bind(first).fetch_one(&mut *write).await?;
        let stored =
            stored.context("the first start with --watch-only needs --refund-descriptor")?;
        ensure!(
            chosen.is_none_or(|it| it.to_string() == stored),
            "customers' addresses are made from another --refund-descriptor: {stored}"
        );
        if let Some((file, keys)) = own.filter(|(_, keys)| keys.descriptor.to_string() == stored) {
            file.check_refunds(&keys, bridge.quay.network().id)?;
        }
        let book = Self {
            bridge,
            database,
            customers: customers_of(stored.parse()?)?,
            claiming: <_>::default(),
        };
        write.commit().await?;
        book.skip_opened().await?;
        Ok(book)
    }

    /// Passes over keys whose addresses are open on Quay and unknown here, as after the loss of a
    /// database. Given out again, one customer's deposits would be credited to another.
    async fn skip_opened(&self) -> anyhow::Result<()> {
        let rosters = 0..=self.bridge.current_roster().await?.0;
        loop {
            let next = self.next_number().await?;
            let terms = self.terms(Vec::from_iter(next..=next + Customers::GAP_MAX)).await?;
            let mut last_open = None;
            for roster in rosters.clone().map(RosterId) {
                let rows = terms.iter().map(|it| keys::addresses(&AddressId::of(roster, it)));
                let rows = self.bridge.quay.read_many(&Vec::from_iter(rows)).await?.value;
                last_open = last_open.max(rows.iter().rposition(Option::is_some));
            }
            let Some(last_open) = last_open else { return Ok(()) };
            let mut write = self.database.write().await?;
            let skip = query("UPDATE account SET next_address = MAX(next_address, ?)");
            skip.bind(next + last_open as u32 + 1).execute(&mut *write).await?;
            write.commit().await?;
        }
    }

    /// Each reference's address to pay now. Quay is looking out for all of them when this returns.
    pub async fn give(&self, references: &[String]) -> anyhow::Result<Vec<DepositAddress>> {
        let roster = self.bridge.roster_to_pay().await?;
        let numbers = self.numbers_of(roster, references).await?;
        // Calls that fail leave keys unopened, and a search for given ones must not end among those.
        let last = numbers.iter().copied().max().unwrap_or(0);
        let steps = (0..last).step_by(Customers::GAP_MAX as usize).skip(1);
        if last > Customers::GAP_MAX {
            self.open_under(roster, steps.collect()).await?;
        }
        self.open_under(roster, numbers).await
    }

    /// Keeps every customer's address under `roster` open, and reopens older ones that were paid.
    pub async fn renew(&self, roster: RosterId) -> anyhow::Result<()> {
        let no_claims = self.claiming.write().await;
        let (Self { bridge, customers, .. }, numbers) = (self, 1..self.next_number().await?);
        drop(no_claims);
        bridge
            .open_all(&bridge.customer_addresses(customers, roster, numbers.clone()).await?)
            .await?;
        bridge.open_paid_addresses(customers, roster, numbers).await?;
        Ok(())
    }

    async fn next_number(&self) -> sqlx::Result<u32> {
        query_scalar("SELECT next_address FROM account").fetch_one(&self.database.readers).await
    }

    /// A new reference gets a key whose address this very call has opened. Quay takes only one opening,
    /// so no other database gives that key too.
    async fn numbers_of(
        &self,
        roster: RosterId,
        references: &[String],
    ) -> anyhow::Result<Vec<u32>> {
        loop {
            let select = "SELECT reference, number FROM addresses \
                WHERE reference IN (SELECT value FROM json_each(?))";
            let known =
                query_as(select).bind(json(references)).fetch_all(&self.database.readers).await?;
            let known = HashMap::<String, u32>::from_iter(known);
            let mut seen = HashSet::new();
            let new = Vec::from_iter(
                references.iter().filter(|it| !known.contains_key(*it) && seen.insert(*it)),
            );
            if new.is_empty() {
                return Ok(references.iter().map(|it| known[it]).collect());
            }
            // Another database may have given addresses since this one started.
            let next = self.next_number().await?;
            let ahead = [next, next.next_multiple_of(Customers::GAP_MAX)];
            if self.bridge.is_any_open(&self.customers, &ahead).await? {
                self.skip_opened().await?;
            }
            let claiming = self.claiming.read().await;
            let taken = self.take_numbers(new.len() as u32).await?;
            let won = self.bridge.open_first(&self.customers, roster, taken).await?;
            drop(claiming);
            let terms = self.terms(won.clone()).await?;
            let rows = won.iter().zip(new).zip(&terms);
            let rows = json(&Vec::from_iter(
                rows.map(|((number, reference), it)| (number, reference, terms_id(it))),
            ));
            // Another call may have been quicker with the same reference.
            let insert = "INSERT OR IGNORE INTO addresses \
                SELECT value ->> 0, value ->> 1, value ->> 2 FROM json_each(?)";
            let mut write = self.database.write().await?;
            query(insert).bind(rows).execute(&mut *write).await?;
            write.commit().await?;
        }
    }

    async fn take_numbers(&self, count: u32) -> anyhow::Result<Range<u32>> {
        let mut write = self.database.write().await?;
        let take = "UPDATE account SET next_address = next_address + ? RETURNING next_address";
        let end: u32 = query_scalar(take).bind(count).fetch_one(&mut *write).await?;
        let most = self.bridge.settings().addresses_max / 2;
        ensure!(u64::from(end) <= most + 1, TooManyAddresses(most));
        write.commit().await?;
        Ok(end - count..end)
    }

    async fn terms(&self, numbers: Vec<u32>) -> anyhow::Result<Vec<DepositTerms>> {
        let customers = self.customers.clone();
        let derive = move || numbers.into_iter().map(|it| customers.terms(it)).collect();
        Ok(tokio::task::spawn_blocking(derive).await?)
    }

    async fn open_under(
        &self,
        roster: RosterId,
        numbers: Vec<u32>,
    ) -> anyhow::Result<Vec<DepositAddress>> {
        let (version, terms) = (self.bridge.roster(roster).await?, self.terms(numbers).await?);
        let derive = move || {
            let context = version.context()?;
            let addresses = terms.into_iter().map(|it| DepositAddress::new(roster, context, it));
            anyhow::Ok(Vec::from_iter(addresses))
        };
        let addresses = tokio::task::spawn_blocking(derive).await??;
        self.bridge.open_all(&addresses).await?;
        Ok(addresses)
    }
}
