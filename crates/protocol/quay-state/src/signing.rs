//! Making and checking requests' signatures.
//!
//! Checks follow ZIP 215, under which a batch and a single check accept exactly the same
//! signatures. Otherwise a crafted one could split the sequencers.

use std::sync::atomic::{AtomicU64, Ordering};

use bitcoin::Amount;
use ed25519_zebra::batch;

use crate::{
    AccountId, Action, Authorization, Expiry, KeySignature, NetworkId, Nonce, Request,
    USUAL_LIFETIME, account_key::AccountKey,
};

/// A signed message starts with the length of this, in one byte, and then this.
pub const REQUEST_NAMESPACE: &[u8] = b"ferrybridge/quay/request";

fn signed_message(network: NetworkId, request: &Request) -> Vec<u8> {
    [&[REQUEST_NAMESPACE.len() as u8], REQUEST_NAMESPACE, &request.signed_bytes(network)].concat()
}

/// A key that numbers and dates its own requests, and needs neither a disk nor a read to do so.
pub struct Signer {
    key: AccountKey,
    network: NetworkId,
    next_nonce: AtomicU64,
    now_ms: Box<dyn Fn() -> u64 + Send + Sync>,
}

impl Signer {
    /// Counts up from `first`, which should be [random](Nonce::first). `now_ms` gives Quay's time.
    /// Keep one signer for as long as possible: each new one begins a run in the account's nonces.
    pub fn new(
        key: AccountKey,
        network: NetworkId,
        first: Nonce,
        now_ms: impl Fn() -> u64 + Send + Sync + 'static,
    ) -> Self {
        Self { key, network, next_nonce: AtomicU64::new(first.0), now_ms: Box::new(now_ms) }
    }

    /// The account that signs.
    pub fn id(&self) -> AccountId {
        self.key.id()
    }

    /// Makes a request with the next nonce and the [`USUAL_LIFETIME`]. To retry, send that request
    /// again: signing the action again makes a second request, and both may land.
    pub fn sign(&self, fee: Amount, action: Action) -> Request {
        self.sign_until(Expiry::after((self.now_ms)(), USUAL_LIFETIME), fee, action)
    }

    /// The same, with an expiry of the caller's choice, such as for a request that waits for approval.
    pub fn sign_until(&self, expiry: Expiry, fee: Amount, action: Action) -> Request {
        let nonce = Nonce(self.next_nonce.fetch_add(1, Ordering::Relaxed));
        self.key.sign_until(self.network, (nonce, expiry), fee, action)
    }
}

fn batch_items(network: NetworkId, request: &Request) -> impl Iterator<Item = batch::Item> {
    let message = signed_message(network, request);
    request.signatures().map(move |KeySignature { key, signature }| {
        (key.0.into(), ed25519_zebra::Signature::from_bytes(&signature.0), &message).into()
    })
}

impl Request {
    /// What its signature covers, after the [`REQUEST_NAMESPACE`].
    pub fn signed_bytes(&self, network: NetworkId) -> Vec<u8> {
        [network.0, self.id().0].concat()
    }

    /// Whether it has signatures, and each is good for `network`. That says nothing of whether
    /// their keys may act for the account: see [`State::admit`](crate::State::admit).
    pub fn is_signed(&self, network: NetworkId) -> bool {
        self.signatures().next().is_some()
            && batch_items(network, self).all(|item| item.verify_single().is_ok())
    }
}

/// Whether every request [is signed](Request::is_signed), checked as one batch.
pub fn all_signed<'a>(network: NetworkId, requests: impl IntoIterator<Item = &'a Request>) -> bool {
    let requests: Vec<_> = requests.into_iter().collect();
    if requests.len() <= 1 {
        return requests.iter().all(|request| request.is_signed(network));
    }
    let mut verifier = batch::Verifier::new();
    requests.iter().flat_map(|it| batch_items(network, it)).for_each(|it| verifier.queue(it));
    requests.iter().all(|it| it.signatures().next().is_some())
        && verifier.verify(rand::rng()).is_ok()
}

impl AccountKey {
    /// Makes a request with a nonce and an expiry of the caller's choice.
    pub fn sign_until(
        &self,
        network: NetworkId,
        (nonce, expiry_s): (Nonce, Expiry),
        fee: Amount,
        action: Action,
    ) -> Request {
        let signature = Authorization::default();
        let mut request = Request { account: self.id(), nonce, expiry_s, fee, action, signature };
        self.approve(network, &mut request);
        request
    }

    /// Adds this key's signature to those that `request` has.
    pub fn approve(&self, network: NetworkId, request: &mut Request) {
        let (key, signature) =
            (self.public_key(), self.sign_bytes(&signed_message(network, request)));
        let mut all = Vec::from_iter(request.signatures().filter(|it| it.key != key));
        request.signature = if all.is_empty() && key == request.account {
            Authorization::Key(signature)
        } else {
            all.push(KeySignature { key, signature });
            all.sort_by_key(|it| it.key);
            Authorization::Keys(all)
        };
    }

    /// For tests and benchmarks that make their own blocks, at any date. The request has the
    /// [latest](Expiry::LATEST) expiry, so a running node turns it away.
    pub fn sign(&self, network: NetworkId, nonce: Nonce, fee: Amount, action: Action) -> Request {
        self.sign_until(network, (nonce, Expiry::LATEST), fee, action)
    }
}
