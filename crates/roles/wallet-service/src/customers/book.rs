//! Giving customers their addresses, and keeping those open on Quay.

use std::{
    collections::HashMap,
    sync::atomic::{AtomicU32, Ordering},
};

use anyhow::{anyhow, ensure};
use parking_lot::Mutex;
use quay_state::{AccountId, Policy};
use tx_graph::RosterId;
use wallet::{Bridge, Customers, DepositAddress, Descriptor, Keys, Labelling, cli::WalletFile};

use super::{
    descriptors::choose,
    directory::{Directory, known_references},
};
use crate::{database::Database, invalid::Invalid, names::check_new_name};

/// The most references in one call.
pub(crate) const REFERENCES_MAX: u32 = 1_000;

pub(crate) struct AddressBook {
    account: AccountId,
    bridge: Bridge,
    directories: Vec<Directory>,
    /// The account's, as it was last read.
    policy: Mutex<Policy>,
    /// The new references of calls that wait for their turn, each with whether it wants a fast address.
    /// The next turn takes them along.
    waiting: Mutex<HashMap<String, bool>>,
    /// Held while keys are claimed, so that this process doesn't race with itself.
    turn: tokio::sync::Mutex<()>,
    /// Every key below this was seen open, so no other copy can still claim one.
    settled_below: AtomicU32,
}

impl AddressBook {
    /// Settles which descriptor new addresses come from, and learns of other copies' customers.
    pub async fn open(
        (account, bridge, database): (AccountId, &Bridge, &Database),
        chosen: &[Descriptor],
        own: Option<&(WalletFile, Keys)>,
    ) -> anyhow::Result<Self> {
        let policy = bridge.policy(account).await?;
        let mut write = database.write().await?;
        let sources =
            choose(&mut write, (account, &policy), chosen, own.map(|(_, keys)| keys)).await?;
        if let Some((file, keys)) = own
            && sources.last().is_some_and(|last| last.is_of(&keys.descriptor))
        {
            file.check_refunds(keys, bridge.quay.network().id)?;
        }
        write.commit().await?;
        let directory = |source| Directory::new(bridge.clone(), database.clone(), source);
        let (directories, (waiting, turn, settled_below)) =
            (sources.into_iter().map(directory).collect(), <_>::default());
        let book = Self {
            account,
            bridge: bridge.clone(),
            directories,
            policy: Mutex::new(policy.clone()),
            waiting,
            turn,
            settled_below,
        };
        if let Err(why) = book.check(&policy) {
            tracing::warn!("no address or invoice will be given: {why}");
        }
        for directory in &book.directories {
            directory.catch_up(Customers::GAP_MAX + 1).await?;
        }
        Ok(book)
    }

    fn current(&self) -> &Directory {
        self.directories.last().expect("a start stores a descriptor, or fails")
    }

    /// One for each descriptor. New addresses come from the last.
    pub fn directories(&self) -> &[Directory] {
        &self.directories
    }

    /// Fails unless new addresses and invoices may come from the descriptor, under this `policy`.
    fn check(&self, policy: &Policy) -> anyhow::Result<()> {
        *self.policy.lock() = policy.clone();
        self.check_as_last_seen()
    }

    /// The same under the policy as it was some seconds ago. It makes no call to Quay.
    pub fn check_as_last_seen(&self) -> anyhow::Result<()> {
        self.current().source.check(self.account, &self.policy.lock())
    }

    /// The roster to make addresses under, unless the descriptor may give none.
    pub async fn roster_to_give(&self) -> anyhow::Result<RosterId> {
        self.check(&self.bridge.policy(self.account).await?)?;
        Ok(self.bridge.roster_to_pay().await?)
    }

    /// Each reference's address to pay now, and its tag on Quay. Quay is looking out for all the
    /// addresses when this returns.
    pub async fn give(
        &self,
        references: &[String],
        fast: bool,
    ) -> anyhow::Result<Vec<(DepositAddress, u64)>> {
        let (directory, roster) = (self.current(), self.roster_to_give().await?);
        let numbers = self.numbers_of(roster, references, fast).await?;
        let numbers = Vec::from_iter(references.iter().map(|reference| numbers[reference]));
        let customers = numbers.iter().copied().zip(references.iter().cloned()).collect();
        // The standard address has the label, which serves the customer's fast address and tag too.
        let mut addresses = open_labelled(directory, roster, customers, Labelling::Always).await?;
        if fast {
            addresses = open_fast(directory, roster, numbers.clone()).await?;
        }
        let tags = numbers.into_iter().map(|number| directory.source.tag_of(number));
        Ok(addresses.into_iter().zip(tags).collect())
    }

    /// Gives keys to the references that have none. Two copies may each claim one for a reference, and
    /// the lower counts. So a number is returned only once all keys below it are settled.
    async fn numbers_of(
        &self,
        roster: RosterId,
        references: &[String],
        fast: bool,
    ) -> anyhow::Result<HashMap<String, u32>> {
        let directory = self.current();
        loop {
            let settled_below = self.settled_below.load(Ordering::SeqCst);
            let numbers = directory.numbers_of(references).await?;
            let new = Vec::from_iter(references.iter().filter(|name| !numbers.contains_key(*name)));
            if new.is_empty() {
                if numbers.values().all(|number| *number < settled_below) {
                    return Ok(numbers);
                }
                self.settle(roster).await?;
                continue;
            }
            self.check_new(&new).await?;
            self.waiting.lock().extend(new.iter().map(|name| ((*name).clone(), fast)));
            let _turn = self.turn.lock().await;
            // A call's own go first, and in its order.
            let mut wanted = Vec::from_iter(
                new.into_iter().filter_map(|name| self.waiting.lock().remove_entry(name)),
            );
            if !wanted.is_empty() {
                let room = (REFERENCES_MAX as usize).saturating_sub(wanted.len());
                wanted.extend(self.waiting.lock().extract_if(|_, _| true).take(room));
                self.claim(roster, wanted).await?;
            }
        }
    }

    /// A reference that only looks like another is refused, unless an earlier release accepted it.
    async fn check_new(&self, references: &[&String]) -> anyhow::Result<()> {
        let fault =
            |name: &&'_ String| Some(((*name).clone(), check_new_name("a reference", name).err()?));
        let faults = Vec::from_iter(references.iter().filter_map(fault));
        if faults.is_empty() {
            return Ok(());
        }
        self.current().catch_up(1).await?;
        let names = Vec::from_iter(faults.iter().map(|(name, _)| name.as_str()));
        let known = known_references(&self.current().database, &names).await?;
        let first = faults.into_iter().find(|(name, _)| !known.contains(name));
        first.map_or(Ok(()), |(_, fault)| Err(anyhow!(Invalid(fault.to_string()))))
    }

    /// Opens the next keys' addresses, with these references as their labels. Quay takes only the first
    /// opening of an address, so a reference whose key another copy got first is left with none.
    async fn claim(
        &self,
        roster: RosterId,
        mut references: Vec<(String, bool)>,
    ) -> anyhow::Result<()> {
        let directory = self.current();
        directory.catch_up(references.len() as u32).await?;
        let known = directory
            .numbers_of(&Vec::from_iter(references.iter().map(|(name, _)| name.clone())))
            .await?;
        references.retain(|(reference, _)| !known.contains_key(reference));
        let (next, most) =
            (directory.next_number().await?, self.bridge.settings().addresses_max / 2);
        let room = (most + 1).saturating_sub(next.into());
        ensure!(
            room > 0 || references.is_empty(),
            Invalid(format!("Quay keeps {most} of an account's addresses open at most"))
        );
        references.truncate(room as usize);
        let numbers = next..next + references.len() as u32;
        let (names, speeds): (Vec<_>, Vec<_>) = references.into_iter().unzip();
        let fast = numbers.clone().zip(speeds).filter_map(|(number, fast)| fast.then_some(number));
        // A fast address has no label, so it can be opened in the same block, whoever gets its key.
        tokio::try_join!(
            open_labelled(
                directory,
                roster,
                numbers.clone().zip(names).collect(),
                Labelling::IfClosed
            ),
            open_fast(directory, roster, fast.collect()),
        )?;
        directory.learn(numbers.collect()).await.map(drop)
    }

    /// Opens the keys that were passed over, unless another copy's claim is quicker, and learns which.
    /// No copy's search for given keys then ends at a closed one below them.
    async fn settle(&self, roster: RosterId) -> anyhow::Result<()> {
        let directory = self.current();
        let next = directory.next_number().await?;
        let unnamed = open_unnamed(directory, roster, next).await?;
        if unnamed.is_empty() || directory.learn(unnamed.clone()).await? == unnamed.len() {
            self.settled_below.fetch_max(next, Ordering::SeqCst);
        }
        Ok(())
    }

    /// Keeps every customer's address under `roster` open and labelled.
    pub async fn renew(&self, roster: RosterId) -> anyhow::Result<()> {
        for directory in &self.directories {
            let turn = self.turn.lock().await;
            directory.catch_up(1).await?;
            let next = directory.next_number().await?;
            drop(turn);
            open_labelled(directory, roster, directory.all().await?, Labelling::Always).await?;
            open_unnamed(directory, roster, next).await?;
        }
        Ok(())
    }

    /// Learns of the customers that other copies have signed up, and of the account's policy.
    pub async fn catch_up(&self) -> anyhow::Result<()> {
        let policy = self.bridge.policy(self.account).await?;
        *self.policy.lock() = policy;
        let _turn = self.turn.lock().await;
        self.current().catch_up(1).await
    }
}

async fn addresses_under(
    directory: &Directory,
    roster: RosterId,
    numbers: Vec<u32>,
) -> anyhow::Result<Vec<DepositAddress>> {
    Ok(directory.bridge.customer_addresses(&directory.source.customers, roster, numbers).await?)
}

async fn open_labelled(
    directory: &Directory,
    roster: RosterId,
    customers: Vec<(u32, String)>,
    labelling: Labelling,
) -> anyhow::Result<Vec<DepositAddress>> {
    let (numbers, references): (Vec<_>, Vec<_>) = customers.into_iter().unzip();
    let addresses = addresses_under(directory, roster, numbers).await?;
    let label =
        |nth: usize| directory.source.label_key.seal(&addresses[nth].terms, &references[nth]);
    directory.bridge.open_labelled(&addresses, label, labelling).await?;
    Ok(addresses)
}

async fn open_fast(
    directory: &Directory,
    roster: RosterId,
    numbers: Vec<u32>,
) -> anyhow::Result<Vec<DepositAddress>> {
    let (bridge, customers) = (&directory.bridge, directory.source.customers.with_speed(true));
    let addresses = bridge.customer_addresses(&customers, roster, numbers).await?;
    bridge.open_all(&addresses).await?;
    Ok(addresses)
}

/// Opens the keys below `next` that have no customer, and returns their numbers.
async fn open_unnamed(
    directory: &Directory,
    roster: RosterId,
    next: u32,
) -> anyhow::Result<Vec<u32>> {
    let unnamed = directory.unnamed_below(next).await?;
    directory.bridge.open_all(&addresses_under(directory, roster, unnamed.clone()).await?).await?;
    Ok(unnamed)
}
