//! Finding a wallet's swaps from its keys alone.

use std::{collections::BTreeSet, time::Duration};

use anyhow::Context;
use bitcoin::{OutPoint, XOnlyPublicKey};
use keel_client::Client;
use quay_state::{KeyUse, LockId};
use tokio::time::timeout;

use super::{
    Swapper,
    beginning::slot_key,
    deciding::LockSight,
    marker::{MARKER_VOUT, marker_script},
    swap::{Side, Swap},
    terms::Terms,
};

const SLOTS_A_READ: u64 = 256;
/// How many of an account's newest locks are searched for a funding that was dropped.
const LISTED_MAX: usize = 2_000;
const PATIENCE: Duration = Duration::from_secs(20);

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
                let lock = lock.filter(|lock| LockSight::of(Some(lock)) != LockSight::Returned);
                let keypair = self.keys.keypair()?;
                self.take_up(lock.and_then(|lock| Swap::to_claim(*id, &lock, keypair)));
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
    async fn find_fundings(&mut self) -> anyhow::Result<()> {
        let (keelchain, key) = (self.bridge.keelchain.clone(), self.key());
        let (markers, mempool_look) = markers(&keelchain, key).await?;
        for marker in markers {
            let funding = keelchain.transaction(marker.txid).await?;
            let Some(swap) = funding.and_then(|found| Swap::of_funding(&found.transaction, key))
            else {
                continue;
            };
            // Anyone can pay a marker, so only a spend of the wallet's own coin counts.
            let parent =
                keelchain.transaction(swap.coin.txid).await?.map(|found| found.transaction);
            let spent =
                parent.as_ref().and_then(|parent| parent.output.get(swap.coin.vout as usize));
            let is_own = spent.is_some_and(|spent| self.keys.keychain().has(&spent.script_pubkey));
            self.take_up(is_own.then_some(swap));
        }
        Ok(mempool_look?)
    }

    /// The live locks that name an unspent coin of this wallet's. A funding of one may have been signed
    /// and dropped, and its claimer could have that mined once the lock has returned.
    async fn find_dropped(&mut self) -> anyhow::Result<()> {
        let (account, key) = (self.signer.id(), self.key());
        let free = self.free_coins().await?;
        for (id, lock) in self.bridge.locks_of(account, LISTED_MAX).await? {
            let terms = Terms::of(&lock).filter(|terms| {
                lock.terms.to == account
                    && lock.holds_coins()
                    && terms.refund_key == key
                    && free.iter().any(|coin| coin.outpoint == terms.coin)
            });
            let side = Side::Funder { has_agreed: false, secret: None };
            self.take_up(terms.map(|terms| Swap::new(id, lock.terms.hash, &terms, side)));
        }
        Ok(())
    }

    /// A note knows more than the ledgers do, so a swap that has one stays as it is.
    fn take_up(&mut self, swap: Option<Swap>) {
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
    Ok((found.filter(|marker| marker.vout == MARKER_VOUT).collect(), waiting.map(drop)))
}

#[cfg(test)]
mod tests {
    use axum::{Json, Router, routing::post};
    use bitcoin::{Amount, TxOut};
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
        let marker = *paid.iter().find(|outpoint| outpoint.vout == MARKER_VOUT).unwrap();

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
