//! Seeing a command's transactions buried, since the mempool is no promise.

use std::{collections::BTreeMap, time::Duration};

use bitcoin::{FeeRate, Transaction, Txid};
use keel_client::{Client, Refusal};
use params::fee_at;

use super::operator_client::OperatorClient;

/// How often a command looks at transactions that are not buried yet.
pub(super) const LOOK_GAP: Duration = Duration::from_secs(1);

/// How many fee rates [`unbarred`] tries. Each but the last takes a reorg of its own to bar.
const RATES_TRIED_MAX: u32 = 8;

/// Why a command that doesn't wait can't say that it has succeeded.
pub(super) const NOT_FINAL: &str =
    "Until it is buried, a rise in fees or a restart of Keelchain can undo it.";

/// What a command has signed. A transaction that was replaced may still be the one that is mined.
struct Signed {
    keelchain: Client,
    burial_blocks: u32,
    /// Each, with whether Keelchain is expected to have it.
    transactions: BTreeMap<Txid, (Transaction, bool)>,
}

/// What one look at Keelchain found.
#[derive(Default)]
struct Look {
    buried: Vec<Transaction>,
    dropped: Vec<Txid>,
    is_waiting: bool,
    /// Whether one waits under the going rate.
    is_stuck: bool,
}

impl OperatorClient {
    /// Sends `first`, and whatever `again` gives each time that one is dropped or stuck. Returns
    /// those that are buried, once no other is mined or waiting.
    pub(super) async fn bury(
        &self,
        first: Vec<Transaction>,
        mut again: impl AsyncFnMut() -> anyhow::Result<Vec<Transaction>>,
    ) -> anyhow::Result<Vec<Transaction>> {
        let burial_blocks = self.settings.params.burial_blocks.into();
        for txid in first.iter().map(Transaction::compute_txid) {
            println!("Waiting until {txid} is {burial_blocks} blocks deep.");
        }
        let keelchain = Client::new(&self.config.keelchain);
        let mut signed = Signed { keelchain, burial_blocks, transactions: BTreeMap::new() };
        let (mut outcome, mut was_troubled) = (signed.send(first).await.map(|()| None), false);
        loop {
            match &outcome {
                Err(error) if !is_hopeless(error) => {
                    if !std::mem::replace(&mut was_troubled, true) {
                        eprintln!("Still trying: {error:#}");
                    }
                }
                Ok(None) => was_troubled = false,
                Ok(Some(_)) | Err(_) => return outcome.map(Option::unwrap_or_default),
            }
            if !signed.transactions.is_empty() {
                tokio::time::sleep(LOOK_GAP).await;
            }
            outcome = signed.tend(&mut again).await;
        }
    }
}

impl Signed {
    /// Returns the buried transactions, if nothing is left to wait for.
    async fn tend(
        &mut self,
        again: &mut impl AsyncFnMut() -> anyhow::Result<Vec<Transaction>>,
    ) -> anyhow::Result<Option<Vec<Transaction>>> {
        let look = self.look().await?;
        if look.dropped.is_empty() && !look.is_stuck {
            return Ok((!look.is_waiting).then_some(look.buried));
        }
        let fresh = again().await?;
        for txid in look.dropped {
            self.transactions.entry(txid).and_modify(|(_, is_expected)| *is_expected = false);
        }
        self.send(fresh).await.map(|()| None)
    }

    async fn look(&mut self) -> anyhow::Result<Look> {
        let (mut look, fee_rate) = (Look::default(), self.keelchain.fee_rate().await?);
        for (txid, (transaction, is_expected)) in &mut self.transactions {
            let Some(found) = self.keelchain.transaction(*txid).await? else {
                look.dropped.extend(is_expected.then_some(*txid));
                continue;
            };
            *is_expected = true;
            if found.confirmations >= self.burial_blocks {
                look.buried.push(transaction.clone());
            } else {
                let entry = self.keelchain.mempool_entry(*txid).await?;
                look.is_stuck |= entry.is_some_and(|it| it.fee < fee_at(fee_rate, it.vbytes));
                look.is_waiting = true;
            }
        }
        Ok(look)
    }

    /// Notes them all first, since a call that gets no answer may have taken effect.
    async fn send(&mut self, fresh: Vec<Transaction>) -> anyhow::Result<()> {
        self.transactions.extend(fresh.iter().map(|it| (it.compute_txid(), (it.clone(), true))));
        for transaction in &fresh {
            self.keelchain.send(transaction).await?;
        }
        Ok(())
    }
}

/// What `sign` makes at `fee_rate`, or at a unit a vbyte more for as long as Keelchain refuses that
/// txid for good, as it may after a reorg. The same coins at the same rate give the same txid.
pub(super) async fn unbarred(
    keelchain: &Client,
    fee_rate: FeeRate,
    sign: impl AsyncFn(FeeRate) -> anyhow::Result<Transaction>,
) -> anyhow::Result<Transaction> {
    let mut signed = sign(fee_rate).await?;
    for raise in (1..RATES_TRIED_MAX).map(FeeRate::from_sat_per_vb_u32) {
        if !is_barred(keelchain, &signed).await {
            break;
        }
        signed =
            sign(FeeRate::from_sat_per_kwu(fee_rate.to_sat_per_kwu() + raise.to_sat_per_kwu()))
                .await?;
    }
    Ok(signed)
}

pub(super) async fn is_barred(keelchain: &Client, transaction: &Transaction) -> bool {
    keelchain.dry_run(transaction).await.is_err_and(|it| it.refusal() == Some(Refusal::Invalid))
}

/// Whether Keelchain has refused a transaction for what it is, and not for a rival or its fee.
fn is_hopeless(error: &anyhow::Error) -> bool {
    let refusal = error.downcast_ref().and_then(keel_client::Error::refusal);
    matches!(refusal, Some(Refusal::Invalid | Refusal::Script))
}
