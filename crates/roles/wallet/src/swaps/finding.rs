//! Finding a wallet's swaps from its keys alone.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, ensure};
use bitcoin::{Amount, OutPoint, Transaction, XOnlyPublicKey};
use keel_client::Client;
use quay_state::{KeyUse, LockId};
use tokio::time::timeout;

use super::{
    Swapper,
    beginning::slot_key,
    deciding::{Funding, LockSight, Seen},
    looking,
    marker::{CLAIMERS_VOUT, FUNDERS_VOUT},
    swap::{Side, Swap, marker_script},
    terms::{SWAP_MIN, Terms},
};
use crate::paying;

const SLOTS_A_READ: u64 = 256;
const PATIENCE: Duration = Duration::from_secs(30);

impl Swapper {
    /// Takes up every swap that either ledger shows, and returns why it couldn't search any place.
    #[tasks::boxed]
    pub async fn recover(&mut self) -> Vec<anyhow::Error> {
        let fundings = self.find_fundings().await.context("can't search Keelchain for fundings");
        let on_quay = async {
            self.bridge.quay.refresh_if_up().await?;
            self.find_locks().await?;
            self.find_dropped().await
        };
        let on_quay = timeout(PATIENCE, on_quay).await.context("it doesn't answer").flatten();
        fundings
            .err()
            .into_iter()
            .chain(on_quay.context("can't search Quay for locks").err())
            .collect()
    }

    /// Takes up the locks that this account has made for swaps, and returns the first free slot.
    #[tasks::boxed]
    pub async fn find_locks(&mut self) -> anyhow::Result<u64> {
        loop {
            let used = self.locks_in_slots(self.next_slot, SLOTS_A_READ).await?;
            let ids = Vec::from_iter(used.iter().flatten().copied());
            for (id, lock) in ids.iter().zip(self.bridge.read_locks(&ids).await?) {
                let keypair = self.keys.keypair()?;
                let swap = lock.as_ref().and_then(|lock| Swap::to_claim(*id, lock, keypair));
                self.own_locks.extend(swap.iter().map(|swap| ((swap.salt, swap.coin), *id)));
                self.take_up(swap.filter(|_| LockSight::of(lock.as_ref()) != LockSight::Returned));
            }
            self.next_slot += used.len() as u64;
            if (used.len() as u64) < SLOTS_A_READ {
                return Ok(self.next_slot);
            }
        }
    }

    /// What is in each of `count` slots from `first`, up to the first that is free.
    #[tasks::boxed]
    pub async fn locks_in_slots(
        &self,
        first: u64,
        count: u64,
    ) -> anyhow::Result<Vec<Option<LockId>>> {
        let account = self.signer.id();
        let rows =
            Vec::from_iter((first..first + count).map(|slot| slot_key(account, slot).row(account)));
        let used = self.bridge.quay.read_many(&rows).await?.value.into_iter().map_while(|row| row);
        Ok(used
            .map(|row| if let KeyUse::Paid { request, .. } = row { Some(request) } else { None })
            .collect())
    }

    /// Those of which Keelchain has a funding, in a block or the mempool.
    pub(super) async fn find_fundings(&mut self) -> anyhow::Result<()> {
        let (keelchain, key) = (self.bridge.keelchain.clone(), self.key());
        let (markers, mempool_look) = markers(&keelchain, key).await?;
        for marker in markers {
            let Some(funding) = keelchain.transaction(marker.txid).await? else { continue };
            let swap = match marker.vout {
                FUNDERS_VOUT => self.funded_in(&funding.transaction).await?,
                _ => self.claimable_in(&funding.transaction).await?,
            };
            self.take_up(swap);
        }
        Ok(mempool_look?)
    }

    /// Anyone can pay a marker, so only a spend of the wallet's own coin counts.
    async fn funded_in(&self, funding: &Transaction) -> anyhow::Result<Option<Swap>> {
        let Some(swap) = Swap::to_refund_from(funding, self.key()) else { return Ok(None) };
        let parent = self.bridge.keelchain.transaction(swap.coin.txid).await?;
        let spent =
            parent.as_ref().and_then(|it| it.transaction.output.get(swap.coin.vout as usize));
        Ok(spent
            .is_some_and(|spent| self.keys.keychain().has(&spent.script_pubkey))
            .then_some(swap))
    }

    /// One that its funder has taken back leaves the claimer nothing to do.
    async fn claimable_in(&self, funding: &Transaction) -> anyhow::Result<Option<Swap>> {
        let Some(swap) = Swap::to_claim_from(funding, self.keys.keypair()?) else {
            return Ok(None);
        };
        Ok(match looking::funding(&self.bridge.keelchain, &swap).await? {
            Funding::Made { spend: Some((Seen { depth: 1.., .. }, None)), .. } => None,
            _ => Some(swap),
        })
    }

    /// The live locks that name an unspent coin of this wallet's. A funding of one may have been signed
    /// and dropped, and its claimer could have that mined once the lock has returned.
    async fn find_dropped(&mut self) -> anyhow::Result<()> {
        let (account, key) = (self.signer.id(), self.key());
        let holdings = paying::holdings(&self.bridge.keelchain, &self.keys).await?;
        let held: Amount = holdings.outputs.iter().map(|(_, output)| output.value).sum();
        let free = holdings.free.iter().map(|own| own.coin.outpoint);
        let free = BTreeSet::from_iter(free.filter(|coin| self.is_free(*coin)));
        let (locks, is_whole) = self.bridge.locks_held_for(account, SWAP_MIN).await?;
        for (id, lock) in locks {
            // Anyone can make such a lock, so only one that this wallet could have funded counts.
            let terms = Terms::ever_fundable(&lock, key)
                .ok()
                .filter(|terms| free.contains(&terms.coin) && terms.amount < held);
            let side = Side::Funder { has_agreed: false, secret: None };
            self.take_up(terms.map(|terms| Swap::new(id, lock.terms.hash, &terms, side)));
        }
        ensure!(is_whole, "no indexer has listed all of the account's locks");
        Ok(())
    }

    /// A note knows more than the ledgers do, so a swap that has one stays as it is.
    pub(super) fn take_up(&mut self, swap: Option<Swap>) {
        if let Some(swap) = swap {
            self.swaps.entry(swap.id()).or_insert(swap);
        }
    }
}

/// The outputs that may be `key`'s markers, and how the look at the mempool went. Anyone can make that
/// fail, by a flood, so the mined ones don't wait for it.
async fn markers(
    keelchain: &Client,
    key: XOnlyPublicKey,
) -> anyhow::Result<(BTreeSet<OutPoint>, Result<(), keel_client::Error>)> {
    let scripts = [marker_script(key)];
    // The mempool is read first, so that one which is mined meanwhile is not missed by both.
    let waiting = keelchain.activity(&[], &scripts, true).await;
    let mined = keelchain.scan(&scripts).await?.unspents;
    let found = waiting.iter().flatten().map(|it| it.outpoint);
    let found = found.chain(mined.iter().map(|it| it.outpoint));
    let found = found.filter(|marker| [FUNDERS_VOUT, CLAIMERS_VOUT].contains(&marker.vout));
    Ok((found.collect(), waiting.map(drop)))
}

#[cfg(test)]
mod tests {
    use axum::{Json, Router, routing::post};
    use bitcoin::TxOut;
    use keel_client::Controls;
    use serde_json::{Value, json};

    use super::*;
    use crate::Keys;

    #[tokio::test(flavor = "multi_thread")]
    async fn a_failed_look_at_the_mempool_is_reported_and_hides_no_mined_marker() {
        let node = keelchain::Node::start(keelchain::Config::for_tests()).unwrap();
        let key = Keys::from_mnemonic(&Keys::new_mnemonic()).descriptor.key();
        let output = TxOut { value: Amount::ONE_BTC, script_pubkey: marker_script(key) };
        let controls = Controls::new(node.control_url());
        let paid = controls.fund(&vec![output; 2]).await.unwrap();
        controls.mine(1).await.unwrap();
        let marker = *paid.iter().find(|outpoint| outpoint.vout == FUNDERS_VOUT).unwrap();

        let url = node.rpc_url().to_string();
        let relay = async move |Json(call): Json<Value>| {
            if call["method"] == "getdescriptoractivity" {
                let error = json!({ "code": -1, "message": "too much" });
                return Json(json!({ "jsonrpc": "2.0", "id": call["id"], "error": error }));
            }
            let answer = tls::client().build().unwrap().post(&url).json(&call).send().await;
            Json(answer.unwrap().json::<Value>().await.unwrap())
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let flooded = Client::new(format!("http://{}", listener.local_addr().unwrap()));
        tasks::spawn(axum::serve(listener, Router::new().route("/", post(relay))).into_future());

        for (keelchain, is_whole) in [(Client::new(node.rpc_url()), true), (flooded, false)] {
            let (found, mempool_look) = markers(&keelchain, key).await.unwrap();
            assert_eq!((found, mempool_look.is_ok()), ([marker].into(), is_whole));
        }
    }
}
