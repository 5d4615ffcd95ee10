//! Making and checking requests' signatures.
//!
//! Checks follow ZIP 215, under which a batch and a single check accept exactly the same
//! signatures. Otherwise a crafted one could split the sequencers.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bitcoin::Amount;
use ed25519_zebra::batch;

use crate::{
    AccountId, Action, NetworkId, Nonce, Nonces, Request, Signature, account_key::AccountKey,
};

/// A signed message starts with the length of this, in one byte, and then this.
pub const REQUEST_NAMESPACE: &[u8] = b"ferrybridge/quay/request";

fn signed_message(network: NetworkId, request: &Request) -> Vec<u8> {
    [&[REQUEST_NAMESPACE.len() as u8], REQUEST_NAMESPACE, &request.signed_bytes(network)].concat()
}

/// A key that numbers its own requests, and needs neither a disk nor a read to do so.
pub struct Signer {
    key: AccountKey,
    network: NetworkId,
    next_nonce: AtomicU64,
    salt: u32,
    least_nonce: Arc<AtomicU64>,
}

impl Signer {
    /// Counts up from the clock. Signing takes longer than a microsecond, so an earlier run of the
    /// program can't have got this far. Keep one signer for as long as possible: each new one
    /// leaves a gap in the account's nonces.
    pub fn new(key: AccountKey, network: NetworkId, unix_time_micros: u64) -> Self {
        let next_nonce = AtomicU64::new(unix_time_micros);
        Self { key, network, next_nonce, salt: 0, least_nonce: Arc::default() }
    }

    /// Makes it fit to run beside other signers for its key, which can spend the nonces that it has
    /// yet to reach. Its requests carry `salt`, and it goes on from `least_nonce` once that is raised.
    pub fn among_others(self, salt: u32, least_nonce: Arc<AtomicU64>) -> Self {
        Self { salt, least_nonce, ..self }
    }

    /// Goes on above all of the account's `nonces`, if its next one is among them.
    pub fn skip_spent(&self, nonces: &Nonces) {
        if let Some(highest) = nonces.highest()
            && nonces.is_spent(Nonce(self.next_nonce.load(Ordering::Relaxed)))
        {
            self.next_nonce.fetch_max(highest.0.saturating_add(1), Ordering::Relaxed);
        }
    }

    /// The account that signs.
    pub fn id(&self) -> AccountId {
        self.key.id()
    }

    /// Makes a request with the next nonce. To retry, send that request again: signing the action
    /// again makes a second request, and both may land.
    pub fn sign(&self, fee: Amount, action: Action) -> Request {
        self.next_nonce.fetch_max(self.least_nonce.load(Ordering::Relaxed), Ordering::Relaxed);
        let nonce = Nonce(self.next_nonce.fetch_add(1, Ordering::Relaxed));
        self.key.sign_salted(self.network, (nonce, self.salt), fee, action)
    }
}

fn batch_item(network: NetworkId, request: &Request) -> batch::Item {
    let signature = ed25519_zebra::Signature::from_bytes(&request.signature.0);
    (request.account.0.into(), signature, &signed_message(network, request)).into()
}

impl Request {
    /// What its signature covers, after the [`REQUEST_NAMESPACE`].
    pub fn signed_bytes(&self, network: NetworkId) -> Vec<u8> {
        [network.0, self.id().0].concat()
    }

    /// Whether the account signed this request for `network`.
    pub fn is_signed(&self, network: NetworkId) -> bool {
        batch_item(network, self).verify_single().is_ok()
    }
}

/// Whether every request [is signed](Request::is_signed), checked as one batch.
pub fn all_signed<'a>(network: NetworkId, requests: impl IntoIterator<Item = &'a Request>) -> bool {
    let requests: Vec<_> = requests.into_iter().collect();
    if requests.len() <= 1 {
        return requests.iter().all(|request| request.is_signed(network));
    }
    let mut verifier = batch::Verifier::new();
    requests.into_iter().for_each(|request| verifier.queue(batch_item(network, request)));
    verifier.verify(rand::rng()).is_ok()
}

impl AccountKey {
    /// Makes a request with a nonce of the caller's choice.
    pub fn sign(&self, network: NetworkId, nonce: Nonce, fee: Amount, action: Action) -> Request {
        self.sign_salted(network, (nonce, 0), fee, action)
    }

    /// The same, with a [salt](Request::salt).
    pub fn sign_salted(
        &self,
        network: NetworkId,
        (nonce, salt): (Nonce, u32),
        fee: Amount,
        action: Action,
    ) -> Request {
        let signature = Signature([0; 64]);
        let mut request = Request { account: self.id(), nonce, fee, action, salt, signature };
        request.signature = self.sign_bytes(&signed_message(network, &request));
        request
    }
}
