//! What only Keelchain shows: Challenges, and an operator's false claims beyond the one that Quay follows.

use std::collections::BTreeMap;

use bitcoin::{Transaction, Txid};
use quay_state::State;
use quay_state::bridge::LotId;
use tokio::task::JoinError;
use tx_graph::{ClaimTag, Claimant};

use super::{Challenge, Claim, Entry, KeelchainBlockStep, Origin, Position, Record, Term};
use super::{entry::FIRST_SCANNED_NUMBER, store::insert_entries};
use crate::database::Repeats;
use crate::{Error, Index};

impl Index {
    /// How many Keelchain blocks the entry `burial` stands for, from the one at `height` down. A Quay
    /// that is catching up buries several at once, and names only the last.
    #[tasks::boxed]
    pub async fn blocks_buried(
        &self,
        (burial, height): (&Entry, u32),
        state: &State,
    ) -> Result<u32, Error> {
        for count in 1..=height.min(state.params().burial_blocks.into()) {
            if let Some(item) = self.first(Term::KeelchainBlock(height - count)).await?
                && let Record::KeelchainBlock(block) = item.record
                && block.state == KeelchainBlockStep::Buried
            {
                // Blocks that were buried in a gap are left to whoever fills it.
                let between = item.height..burial.position.height();
                let gaps = if count > 1 { self.coverage().await?.gaps } else { Vec::new() };
                let has_gap = gaps.iter().any(|gap| between.contains(&gap.first_height));
                return Ok(if has_gap { 1 } else { count });
            }
        }
        Ok(1)
    }

    /// Records the claims and Challenges among the transactions of the blocks that the entry `burial`
    /// stands for, each with its height, newest block first. Burials must come in order. Giving one
    /// twice changes nothing but its damaged entries.
    ///
    /// Anyone can make a transaction look like a Claim, so one that Quay never saw is recorded only if
    /// `state` still has the lot to derive it from.
    #[tasks::boxed]
    pub async fn scan(
        &self,
        burial: &Entry,
        transactions: &[(u32, Transaction)],
        state: &State,
    ) -> Result<(), Error> {
        let mut claims = false_claims(transactions, state).await;
        self.in_time(transactions.len(), async {
            let mut entries = Vec::new();
            for (number, &(mined_height, ref transaction)) in
                (FIRST_SCANNED_NUMBER..).zip(transactions)
            {
                let position = Position::new(burial.position.height(), number);
                let record = if let Some(claim) = challenged_by(transaction) {
                    self.claim(claim).await?.map(|Claim { operator, lot, .. }| {
                        let txid = transaction.compute_txid();
                        Record::Challenge(Challenge { txid, claim, operator, lot, mined_height })
                    })
                } else if let Some(claim) = claims.remove(&number) {
                    let known = match self.claim(claim.txid).await {
                        Err(Error::DamagedEntry(at)) if at == position => None,
                        known => known?,
                    };
                    known.is_none().then_some(Record::Claim(claim))
                } else {
                    None
                };
                entries.extend(
                    record.map(|record| Entry::new(position, burial.time_ms, None, record)),
                );
            }
            if !entries.is_empty() {
                self.repair(&entries).await?;
                let mut write = self.begin().await?;
                insert_entries(&mut write, &entries, Repeats::Skipped).await?;
                write.commit().await?;
            }
            Ok(())
        })
        .await
    }

    /// The burials of the Keelchain blocks that have to be scanned again for damaged entries. They are
    /// oldest first, since a Challenge is known by its claim's entry.
    #[tasks::boxed]
    pub async fn burials_to_scan_again(&self) -> Result<Vec<Entry>, Error> {
        let mut damaged = self.damaged.lock().clone();
        damaged.retain(|position| Origin::of(*position) == Origin::Keelchain);
        if damaged.is_empty() {
            return Ok(Vec::new());
        }
        // A burial comes straight after its Quay block's own entry.
        let burials = damaged.iter().map(|it| (Position::new(it.height(), 1).0, 1)).collect();
        self.in_time(0, async {
            self.entries_at(&mut *self.readers.acquire().await?, &burials).await
        })
        .await
    }

    async fn claim(&self, txid: Txid) -> Result<Option<Claim>, Error> {
        let found = self.first(Term::Claim(txid)).await?.map(|item| item.record);
        Ok(if let Some(Record::Claim(claim)) = found { Some(claim) } else { None })
    }
}

/// The Claim that this transaction challenges, if it is a Challenge. Only a Challenge spends both
/// of a Claim's connectors and nothing else.
fn challenged_by(transaction: &Transaction) -> Option<Txid> {
    let [take_connector, release_connector] = &transaction.input[..] else { return None };
    let claim = take_connector.previous_output.txid;
    let spent = [take_connector, release_connector].map(|input| input.previous_output);
    (spent == [ClaimTag::take_connector_of(claim), ClaimTag::release_connector_of(claim)])
        .then_some(claim)
}

/// The Claims among `transactions`, by their entries' numbers. Anyone can have a graph derived by
/// forging a tag, so that is done off the threads that serve calls.
async fn false_claims(transactions: &[(u32, Transaction)], state: &State) -> BTreeMap<u32, Claim> {
    let numbered = (FIRST_SCANNED_NUMBER..).zip(transactions.iter().map(|(_, it)| it));
    let tagged = numbered.filter(|(_, transaction)| ClaimTag::read(transaction).is_some());
    let (tagged, state) = (Vec::from_iter(tagged.map(|(at, it)| (at, it.clone()))), state.clone());
    let derive = move || {
        tagged.iter().filter_map(|(at, it)| Some((*at, false_claim(it, &state)?))).collect()
    };
    match tokio::task::spawn_blocking(derive).await.map_err(JoinError::try_into_panic) {
        Ok(claims) => claims,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is stopping, and the block must not count as scanned.
        Err(Err(_)) => std::future::pending().await,
    }
}

fn false_claim(transaction: &Transaction, state: &State) -> Option<Claim> {
    let ClaimTag { lot: number, claimant } = ClaimTag::read(transaction)?;
    let Claimant::Operator(operator) = claimant else { return None };
    let lot = state.lots.get(&LotId(number)).filter(|lot| !lot.answered.contains(&claimant))?;
    let txid = state.claim_graph(lot, operator).ok()?.claim().txid();
    (txid == transaction.compute_txid())
        .then(|| Claim::unapproved(state, txid, operator, LotId(number)))
}
