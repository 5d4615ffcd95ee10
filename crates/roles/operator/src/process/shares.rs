//! Exchanging signatures on Vetoes, where a Veto takes several operators.
//!
//! Each operator publishes its signature for every claim that it condemns, and reads the others'
//! while it lacks some. Nobody signs on request, so there is nothing to authenticate and no caller
//! to be talked into anything.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::Context;
use axum::{Router, body::Bytes, routing::get};
use cosigner::Resolver;
use params::formats;
use parking_lot::Mutex;
use quay_state::codec;
use tls::member::{Expected, Keypair};
use tokio::{sync::watch, task::JoinSet};
use tx_graph::OperatorId;

use crate::{OBJECTIONS_MAX, VetoShare};

const PATH: &str = "/v1/vetoes";
/// A share takes 98 bytes.
const BODY_BYTES_MAX: usize = 128 * OBJECTIONS_MAX;
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// The time between two reads of a peer's shares. It allows several in a block, even at a test's
/// block time.
const PAUSE: Duration = Duration::from_millis(250);

/// This operator's shares, and the newest that it has read from each of the others.
#[derive(Clone, Default)]
pub(super) struct Exchange {
    published: Arc<Mutex<Bytes>>,
    is_wanting: watch::Sender<bool>,
    heard: Arc<Mutex<BTreeMap<OperatorId, Vec<VetoShare>>>>,
    /// One DNS resolver for each peer. They outlive the readers, since a lookup that hangs does
    /// too.
    resolvers: Arc<Mutex<BTreeMap<OperatorId, Arc<Resolver>>>>,
}

impl Exchange {
    pub(super) fn routes(&self) -> Router {
        let published = self.published.clone();
        Router::new().route(PATH, get(async move || published.lock().clone()))
    }

    /// Publishes `own`, and says whether the others' are needed.
    pub(super) fn publish(&self, own: &[VetoShare], is_wanting: bool) {
        *self.published.lock() = codec::encode(own).into();
        self.is_wanting.send_if_modified(|old| std::mem::replace(old, is_wanting) != is_wanting);
    }

    pub(super) fn take_heard(&self) -> BTreeMap<OperatorId, Vec<VetoShare>> {
        std::mem::take(&mut self.heard.lock())
    }

    /// Starts a reader for each of `peers`, on the members' channel. They stop when the set is dropped.
    pub(super) fn read(
        &self,
        own: Keypair,
        peers: &BTreeMap<OperatorId, (String, Expected)>,
    ) -> anyhow::Result<JoinSet<()>> {
        let mut readers = JoinSet::new();
        for (&peer, (url, holder)) in peers {
            let url = tls::member::url(address(url)?);
            let resolver = self.resolvers.lock().entry(peer).or_default().clone();
            let http = cosigner::member_client(own, *holder).dns_resolver(resolver);
            let http = http.timeout(CALL_TIMEOUT).build()?;
            let (heard, mut is_wanting) = (self.heard.clone(), self.is_wanting.subscribe());
            readers.spawn(node_runtime::watched(async move {
                while is_wanting.wait_for(|is_wanting| *is_wanting).await.is_ok() {
                    match fetch(http.get(url.clone())).await {
                        Ok(shares) => _ = heard.lock().insert(peer, shares),
                        Err(error) => tracing::debug!(%peer, %error, "no shares of Vetoes"),
                    }
                    tokio::time::sleep(PAUSE).await;
                }
            }));
        }
        Ok(readers)
    }
}

/// Where the operator at `url` publishes its shares.
pub(super) fn address(url: &str) -> anyhow::Result<reqwest::Url> {
    let parsed = reqwest::Url::parse(url).and_then(|url| url.join(PATH));
    parsed.with_context(|| format!("`{url}` is not a URL"))
}

async fn fetch(request: reqwest::RequestBuilder) -> anyhow::Result<Vec<VetoShare>> {
    let response = request.send().await?;
    formats::check_wire(response.headers().get(formats::WIRE_HEADER))?;
    let response = response.error_for_status()?;
    let is_bounded = response.content_length().is_some_and(|it| it <= BODY_BYTES_MAX as u64);
    anyhow::ensure!(is_bounded, "the answer is longer than any list of shares");
    Ok(codec::decode(&response.bytes().await?)?)
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    fn keypair(byte: u8) -> Keypair {
        Keypair::from_seckey_slice(&signing::SECP, &[byte; 32]).unwrap()
    }

    #[tokio::test]
    async fn shares_are_read_from_the_holder_of_the_peers_key_and_from_no_other() {
        let signature = signing::Signature::from_slice(&[1; 64]).unwrap();
        let share = VetoShare { claim: bitcoin::hashes::Hash::all_zeros(), signature };
        let (theirs, own) = (Exchange::default(), Exchange::default());
        theirs.publish(&[share], false);
        let listener = node_runtime::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let holder = node_runtime::Credentials::of_member(None, keypair(2), |_| None);
        let shutdown = node_runtime::Shutdown::new();
        node_runtime::spawn(node_runtime::serve_with(listener, holder, theirs.routes(), shutdown));

        let key = |byte| Expected::Holder(Some(keypair(byte).x_only_public_key().0));
        let peers = [2, 3].map(|byte| (OperatorId(byte.into()), (url.clone(), key(byte))));
        let _readers = own.read(keypair(1), &peers.into()).unwrap();
        own.publish(&[], true);
        let mut reads = 0;
        while reads < 3 {
            tokio::time::sleep(PAUSE).await;
            for heard in own.take_heard() {
                assert_eq!(heard, (OperatorId(2), vec![share]));
                reads += 1;
            }
        }
    }

    #[tokio::test]
    async fn a_link_cant_read_what_one_operator_asks_another() {
        let link = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (url, exchange) =
            (format!("http://{}", link.local_addr().unwrap()), Exchange::default());
        let peer = (url, Expected::Holder(Some(keypair(2).x_only_public_key().0)));
        let _readers = exchange.read(keypair(1), &[(OperatorId(1), peer)].into()).unwrap();
        exchange.publish(&[], true);
        let mut start = [0; 14];
        link.accept().await.unwrap().0.read_exact(&mut start).await.unwrap();
        let start = String::from_utf8_lossy(&start);
        assert!(!start.contains(PATH), "the link read `{start}`");
    }
}
