//! Batches that reuse the curve points of keys that were seen lately.
//!
//! Reading a key takes a square root, which is a third of a signature's check, and a few accounts send
//! most requests. The library that checks the sequencers' votes takes keys that have been read already.
//! It follows ZIP 215 as the ledger's does, and the tests hold the two to one verdict.

use std::collections::HashMap;
use std::sync::LazyLock;

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::ed25519::{PublicKey, Signature};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_parallel::Sequential;
use hashlink::LruCache;
use parking_lot::Mutex;
use quay_state::{AccountId, Authorization, NetworkId, REQUEST_NAMESPACE, Request};

/// About 8 MiB.
const KEYS_KEPT: usize = 32_768;

type Keys = LruCache<AccountId, PublicKey, std::hash::RandomState>;

static KNOWN: LazyLock<Mutex<Keys>> =
    LazyLock::new(|| Mutex::new(LruCache::with_hasher(KEYS_KEPT, <_>::default())));

/// Whether all of `requests` are signed. There must be at least one.
pub(super) fn passes_with_known_keys(network: NetworkId, requests: &[&Request]) -> bool {
    let Some(keys) = keys_of(requests) else { return false };
    let item = |request: &&Request| {
        let Authorization::Key(signature) = &request.signature;
        let signature = Signature::decode(Copying(&signature.0)).ok()?;
        Some((keys[&request.account].as_ref()?, signature, request.signed_bytes(network)))
    };
    requests.iter().map(item).collect::<Option<Vec<_>>>().is_some_and(|items| {
        PublicKey::verify_batch(
            &mut rand::rng(),
            &items,
            |_, (public_key, signature, message)| BatchEntry {
                namespace: REQUEST_NAMESPACE,
                message,
                public_key: *public_key,
                signature,
            },
            &Sequential,
        )
    })
}

/// The senders' keys, unless one is no point of the curve. New ones are read with no lock held.
fn keys_of(requests: &[&Request]) -> Option<HashMap<AccountId, Option<PublicKey>>> {
    let mut keys = HashMap::from_iter(requests.iter().map(|request| (request.account, None)));
    let mut known = KNOWN.lock();
    keys.iter_mut().for_each(|(account, key)| *key = known.get(account).cloned());
    drop(known);
    let mut new = Vec::new();
    for (account, key) in keys.iter_mut().filter(|(_, key)| key.is_none()) {
        new.push((*account, key.insert(PublicKey::decode(Copying(&account.0)).ok()?).clone()));
    }
    KNOWN.lock().extend(new);
    Some(keys)
}
