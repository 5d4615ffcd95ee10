//! Giving customers their addresses, and keeping those open on Quay.

use std::{
    collections::{HashMap, HashSet},
    sync::atomic::{AtomicU32, Ordering},
};

use anyhow::{anyhow, ensure};
use bitcoin::BlockHash;
use parking_lot::Mutex;
use quay_state::AccountId;
use tx_graph::RosterId;
use wallet::{Bridge, Customers, DepositAddress, Descriptor, Keys, Labelling, cli::WalletFile};

use super::{
    descriptors::choose,
    directory::{Directory, known_references},
    strays::Strays,
};
use crate::{database::Database, invalid::Invalid, names::check_new_name};

/// The most references in one call.
pub(crate) const REFERENCES_MAX: u32 = 1_000;

pub(crate) struct AddressBook {
    account: AccountId,
    bridge: Bridge,
    /// One for each descriptor. New addresses come from the last.
    directories: Vec<Directory>,
    /// The new references of calls that wait for their turn. The next turn takes them along.
    waiting: Mutex<HashSet<String>>,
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
        let directory =
            |source| Directory { bridge: bridge.clone(), database: database.clone(), source };
        let (directories, (waiting, turn, settled_below)) =
            (sources.into_iter().map(directory).collect(), <_>::default());
        let book =
            Self { account, bridge: bridge.clone(), directories, waiting, turn, settled_below };
        if let Err(why) = book.current().source.check(account, &policy) {
            tracing::warn!("no address will be given: {why}");
        }
        for directory in &book.directories {
            directory.catch_up(Customers::GAP_MAX + 1).await?;
        }
        Ok(book)
    }

    fn current(&self) -> &Directory {
        self.directories.last().expect("a start stores a descriptor, or fails")
    }

    /// Each reference's address to pay now. Quay is looking out for all of them when this returns.
    pub async fn give(&self, references: &[String]) -> anyhow::Result<Vec<DepositAddress>> {
        let directory = self.current();
        directory.source.check(self.account, &self.bridge.policy(self.account).await?)?;
        let roster = self.bridge.roster_to_pay().await?;
        let numbers = self.numbers_of(roster, references).await?;
        let customers = references.iter().map(|reference| (numbers[reference], reference.clone()));
        open_labelled(directory, roster, customers.collect(), Labelling::Always).await
    }

    /// Gives keys to the references that have none. Two copies may each claim one for a reference, and
    /// the lower counts. So a number is returned only once all keys below it are settled.
    async fn numbers_of(
        &self,
        roster: RosterId,
        references: &[String],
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
            self.waiting.lock().extend(new.iter().copied().cloned());
            let _turn = self.turn.lock().await;
            // A call's own go first, and in its order.
            let mut wanted =
                Vec::from_iter(new.into_iter().filter_map(|name| self.waiting.lock().take(name)));
            if !wanted.is_empty() {
                let room = (REFERENCES_MAX as usize).saturating_sub(wanted.len());
                wanted.extend(self.waiting.lock().extract_if(|_| true).take(room));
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
    async fn claim(&self, roster: RosterId, mut references: Vec<String>) -> anyhow::Result<()> {
        let directory = self.current();
        directory.catch_up(references.len() as u32).await?;
        let known = directory.numbers_of(&references).await?;
        references.retain(|reference| !known.contains_key(reference));
        let (next, most) =
            (directory.next_number().await?, self.bridge.settings().addresses_max / 2);
        let room = (most + 1).saturating_sub(next.into());
        ensure!(
            room > 0 || references.is_empty(),
            Invalid(format!("Quay keeps {most} of an account's addresses open at most"))
        );
        references.truncate(room as usize);
        let numbers = next..next + references.len() as u32;
        let customers = numbers.clone().zip(references).collect();
        open_labelled(directory, roster, customers, Labelling::IfClosed).await?;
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

    /// Keeps every customer's address under `roster` open and labelled, and reopens older addresses
    /// that were paid.
    pub async fn renew(&self, roster: RosterId) -> anyhow::Result<()> {
        for directory in &self.directories {
            let turn = self.turn.lock().await;
            directory.catch_up(1).await?;
            let next = directory.next_number().await?;
            drop(turn);
            open_labelled(directory, roster, directory.all().await?, Labelling::Always).await?;
            open_unnamed(directory, roster, next).await?;
            self.bridge.open_paid_addresses(&directory.source.customers, roster, 1..next).await?;
        }
        Ok(())
    }

    /// What a search for strays covers: the next key's number and, if any is given, Keelchain's tip.
    pub async fn extent(&self) -> anyhow::Result<(u32, Option<BlockHash>)> {
        let next = self.current().next_number().await?;
        if next == 1 && self.directories.len() == 1 {
            return Ok((next, None));
        }
        Ok((next, Some(self.bridge.keelchain.tip().await?.hash)))
    }

    /// The payments to customers' addresses that will not be minted. Only Keelchain is asked.
    pub async fn strays(&self) -> anyhow::Result<Strays> {
        Strays::find(&self.directories).await
    }

    /// Learns of the customers that other copies have signed up.
    pub async fn catch_up(&self) -> anyhow::Result<()> {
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
