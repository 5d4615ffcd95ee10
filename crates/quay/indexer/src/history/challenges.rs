//! What only Keelchain shows: Challenges, and an operator's false claims beyond the one that Quay follows.

use bitcoin::{Transaction, Txid};
use quay_state::State;
use quay_state::bridge::LotId;
use tx_graph::{ClaimTag, Claimant};

use super::{Challenge, Claim, Entry, Position, Record, Term};
use super::{entry::NUMBER_BITS, store::insert_entries};
use crate::database::Repeats;
use crate::{Error, Index};

/// The entries of this module are numbered from here in the Quay block that buried them, above all
/// of that block's own entries.
const FIRST_NUMBER: u32 = 1 << (NUMBER_BITS - 1);

impl Index {
    /// Records the claims and Challenges among the transactions of the block at `mined_height`, whose
    /// burial is the entry `burial`. Blocks must come in order. Giving one twice changes nothing.
    ///
    /// Anyone can make a transaction look like a Claim, so one that Quay never saw is recorded only if
    /// `state` still has the lot to derive it from.
    pub async fn scan(
        &self,
        (burial, mined_height): (&Entry, u32),
        transactions: &[Transaction],
        state: &State,
    ) -> Result<(), Error> {
        self.in_time(transactions.len(), async {
            let mut entries = Vec::new();
            for (number, transaction) in (FIRST_NUMBER..).zip(transactions) {
                let record = if let Some(claim) = challenged_by(transaction) {
                    self.claim(claim).await?.map(|Claim { operator, lot, .. }| {
                        let txid = transaction.compute_txid();
                        Record::Challenge(Challenge { txid, claim, operator, lot, mined_height })
                    })
                } else if let Some(claim) = false_claim(transaction, state) {
                    self.claim(claim.txid).await?.is_none().then_some(Record::Claim(claim))
                } else {
                    None
                };
                let position = Position::new(burial.position.height(), number);
                entries.extend(
                    record.map(|record| Entry::new(position, burial.time_ms, None, record)),
                );
            }
            if !entries.is_empty() {
                let mut write = self.begin().await?;
                insert_entries(&mut write, &entries, Repeats::Skipped).await?;
                write.commit().await?;
            }
            Ok(())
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

fn false_claim(transaction: &Transaction, state: &State) -> Option<Claim> {
    let ClaimTag { lot: number, claimant } = ClaimTag::read(transaction)?;
    let Claimant::Operator(operator) = claimant else { return None };
    let lot = state.lots.get(&LotId(number)).filter(|lot| !lot.answered.contains(&claimant))?;
    let txid = state.claim_graph(lot, operator).ok()?.claim().txid();
    (txid == transaction.compute_txid())
        .then(|| Claim::unapproved(state, txid, operator, LotId(number)))
}
