//! The refund descriptors that addresses have been made from, and which of them new ones come from.
//!
//! No policy can take a refund key out of an address. So an address is shown only while its refund key
//! belongs to an owner of the account or to an outside wallet, and never to a hot or a replaced key.

use anyhow::{bail, ensure};
use quay_state::{AccountId, Blob, Policy};
use sqlx::{SqliteConnection, SqliteExecutor, query, query_as, query_scalar};
use tx_graph::DepositTerms;
use wallet::{Customers, Descriptor, Keys};

use super::label::LabelKey;
use crate::{database::json, invalid::Invalid};

const CURE: &str =
    "start the service with --refund-descriptor, and the descriptor of a cold wallet";

/// One row of the table `descriptors`.
#[derive(Clone)]
pub(crate) struct Source {
    pub id: u32,
    pub descriptor: Descriptor,
    pub customers: Customers,
    pub label_key: LabelKey,
    /// Whether the service's owner chose it. Databases before version 3 didn't record that.
    is_chosen: bool,
    /// The Quay key that comes from the same words, if this service has run with them.
    holder: Option<AccountId>,
}

impl Source {
    pub fn new(id: u32, account: AccountId, descriptor: Descriptor) -> anyhow::Result<Self> {
        let customers = Customers::new(account, descriptor.clone())?;
        let label_key = LabelKey::of(&customers);
        Ok(Self { id, descriptor, customers, label_key, is_chosen: false, holder: None })
    }

    /// All that the database has. New addresses come from the last.
    pub async fn all(
        from: impl SqliteExecutor<'_>,
        account: AccountId,
    ) -> anyhow::Result<Vec<Self>> {
        let select = "SELECT id, descriptor, is_chosen, holder FROM descriptors ORDER BY rank";
        let rows: Vec<(u32, String, bool, Option<String>)> =
            query_as(select).fetch_all(from).await?;
        let source = |(id, text, is_chosen, holder): (_, String, _, Option<String>)| {
            let holder = holder.as_deref().map(serde_json::from_str).transpose()?;
            Ok(Self { is_chosen, holder, ..Self::new(id, account, text.parse()?)? })
        };
        rows.into_iter().map(source).collect()
    }

    /// The reference that an address's `labels` give. Two copies can each label one key, under
    /// different rosters. Such a key is nobody's.
    pub fn reference_in(&self, labels: &[Blob], terms: &DepositTerms) -> Option<String> {
        let mut read = labels.iter().filter_map(|label| self.label_key.open(terms, label));
        let first = read.next()?;
        read.all(|other| other == first).then_some(first)
    }

    pub fn is_of(&self, descriptor: &Descriptor) -> bool {
        self.descriptor.key() == descriptor.key()
    }

    /// Fails unless its addresses may be shown while `account` has this `policy`.
    pub fn check(&self, account: AccountId, policy: &Policy) -> anyhow::Result<()> {
        let descriptor = &self.descriptor;
        match self.holder {
            Some(key) if !policy.owners.contains(&key) => bail!(Invalid(format!(
                "a hot or replaced key could refund deposits to the addresses of {descriptor}; {CURE}"
            ))),
            None if !self.is_chosen && *policy != Policy::of_one_key(account) => {
                bail!(Invalid(format!(
                    "addresses have been made from {descriptor}, which may be a hot or replaced key's; {CURE}"
                )))
            }
            _ => Ok(()),
        }
    }
}

/// Stores the `chosen` descriptors, of which the last is for new addresses, and returns all that are
/// stored. The wallet's `own` is the default, and takes over from the default of a key that is no owner.
pub(super) async fn choose(
    write: &mut SqliteConnection,
    (account, policy): (AccountId, &Policy),
    chosen: &[Descriptor],
    own: Option<&Keys>,
) -> anyhow::Result<Vec<Source>> {
    for descriptor in chosen {
        put_last(write, account, descriptor).await?;
    }
    if let Some(own) = own {
        let (key, stored) = (own.account.public_key(), Source::all(&mut *write, account).await?);
        let is_outdated = |last: &Source| {
            last.holder.is_some_and(|holder| !policy.owners.contains(&holder))
                && policy.owners.contains(&key)
        };
        if chosen.is_empty() && stored.last().is_none_or(is_outdated) {
            put_last(write, account, &own.descriptor).await?;
        }
        // With an outside signer the words make no refund key.
        let holder = own.keypair().is_ok().then(|| json(&key));
        for source in Source::all(&mut *write, account).await? {
            if source.is_of(&own.descriptor) {
                let note = "UPDATE descriptors SET is_chosen = 1, holder = COALESCE(?, holder) WHERE id = ?";
                query(note).bind(&holder).bind(source.id).execute(&mut *write).await?;
            }
        }
    }
    let sources = Source::all(write, account).await?;
    ensure!(!sources.is_empty(), "the first start with --watch-only needs --refund-descriptor");
    Ok(sources)
}

async fn put_last(
    write: &mut SqliteConnection,
    account: AccountId,
    descriptor: &Descriptor,
) -> anyhow::Result<()> {
    let stored = Source::all(&mut *write, account).await?;
    let id = stored.iter().find(|source| source.is_of(descriptor)).map(|source| source.id);
    let next_rank = query_scalar("SELECT COALESCE(MAX(rank), 0) + 1 FROM descriptors");
    let rank: i64 = next_rank.fetch_one(&mut *write).await?;
    let upsert = "INSERT INTO descriptors (id, descriptor, rank, is_chosen) VALUES (?, ?, ?, 1) \
        ON CONFLICT (id) DO UPDATE SET rank = excluded.rank, is_chosen = 1";
    query(upsert).bind(id).bind(descriptor.to_string()).bind(rank).execute(write).await?;
    Ok(())
}
