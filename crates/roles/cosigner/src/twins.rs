//! Finding another process that runs with a member's key.
//!
//! The evidence is a signature by that key over a fresh challenge, so only a live process that holds
//! the key can give it. A lease would make a restart wait, and anyone's word could keep a member out.

use std::collections::BTreeSet;
use std::{sync::Arc, time::Duration};

use axum::{Extension, Router, body::Bytes, routing::post};
use bitcoin::hashes::{Hash, sha256};
use bitcoin::secp256k1::{Message, rand};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use node_runtime::{Alarm, Monitor, ProvenKey, process_id};
use quay_state::{QuayHeight, SequencerIndex, State, bridge::Member, codec};
use replica::Replica;
use reqwest::{ClientBuilder, Url};
use serde::{Serialize, de::DeserializeOwned};
use signing::{SECP, Signature};
use tls::member::Expected;

use crate::{Call, Envelope, Identity, Peers, Resolver, peers::read_at_most};

const PRESENCE_PATH: &str = "/v1/presence";
const ADDRESS_PATH: &str = "/v1/address";
/// No sighash or handshake starts like this, so a proof is good for nothing else.
const NAMESPACE: &str = "ferrybridge/cosigner/presence";
/// The most that a silent address delays a start. It has room for a TLS handshake across the world.
const PATIENCE: Duration = Duration::from_secs(2);
const BODY_BYTES_MAX: usize = 1 << 10;
const CHECK_GAP: Duration = Duration::from_secs(30);
/// Asking the sequencers takes a TLS handshake with each, and their answers change only with their
/// configurations. So they are asked at one check in this many.
const CHECKS_AN_ASKING: u32 = 10;

type Challenge = [u8; 32];

/// A live process that holds a member's key.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("another process is running with this key, at {url}")]
pub struct Twin {
    /// Where it answered.
    pub url: String,
    /// Its [`process_id`].
    pub process: u64,
}

/// A search for the processes of one member.
pub struct Search {
    me: Identity,
    /// The founding sequencers' addresses by seat, and then the founding operators' by id.
    urls: [Vec<String>; 2],
}

impl Search {
    /// `sequencers` and `operators` are the founders' addresses, as configured.
    pub fn new(me: Identity, sequencers: &[String], operators: &[String]) -> Self {
        Self { me, urls: [sequencers.to_vec(), operators.to_vec()] }
    }

    /// A process other than `own` at an address that the configuration, `state` or a sequencer has for
    /// this member. A sequencer's word only says where to look.
    #[tasks::boxed]
    pub async fn find(&self, state: &State, own: Option<u64>) -> Option<Twin> {
        self.find_at(state, &self.ask_sequencers(state).await, own).await
    }

    /// Where more sequencers than can cheat call this member.
    async fn ask_sequencers(&self, state: &State) -> Vec<String> {
        let mut answers =
            FuturesUnordered::from_iter(state.sequencers().map(|it| self.ask(state, it)));
        let mut urls = Vec::new();
        while urls.len() <= state.cheats_max()
            && let Some(answer) = answers.next().await
        {
            urls.extend(answer);
        }
        urls
    }

    /// As [`Search::find`], with the addresses that sequencers have `told`.
    async fn find_at(&self, state: &State, told: &[String], own: Option<u64>) -> Option<Twin> {
        let urls = self.urls_of(state, self.me.member);
        let origin = |url: &String| Some(Url::parse(url).ok()?.origin().ascii_serialization());
        let urls = BTreeSet::from_iter(urls.iter().chain(told).filter_map(origin));
        let found = join_all(urls.into_iter().map(async |url| {
            let process = self.process_at(&url).await.filter(|it| Some(*it) != own)?;
            Some(Twin { url, process })
        }));
        found.await.into_iter().flatten().next()
    }

    /// The id of the process that proves, at `url`, that it holds the key.
    #[tasks::boxed]
    pub async fn process_at(&self, url: &str) -> Option<u64> {
        let challenge: Challenge = rand::random();
        let (process, signature): (u64, Signature) =
            exchange(tls::client(), Url::parse(url).ok()?, PRESENCE_PATH, &challenge).await?;
        let (message, key) =
            (proof(&self.me, challenge, process), self.me.keypair.x_only_public_key());
        SECP.verify_schnorr(&signature, &message, &key.0).ok().map(|()| process)
    }

    /// Fails if a twin is running. It comes before the node signs or spends anything.
    #[tasks::boxed]
    pub async fn check_alone(&self, replica: &Replica) -> Result<(), Twin> {
        let state = replica.head().state().clone();
        self.find(&state, Some(process_id())).await.map_or(Ok(()), Err)
    }

    /// Raises an alarm while there is a twin, since one may have been out of reach at the start.
    #[tasks::boxed]
    pub async fn keep_checking(self, replica: Replica, monitor: Monitor) {
        let mut told = Vec::new();
        for nth in (0..CHECKS_AN_ASKING).cycle() {
            tokio::time::sleep(CHECK_GAP).await;
            let state = replica.head().state().clone();
            if nth == 0 || told.len() <= state.cheats_max() {
                told = self.ask_sequencers(&state).await;
            }
            match self.find_at(&state, &told, Some(process_id())).await {
                None => monitor.clear(Alarm::KeyInUse),
                Some(twin) => monitor.raise(Alarm::KeyInUse, twin),
            }
        }
    }

    /// Where the sequencer in `seat` calls this member.
    async fn ask(&self, state: &State, seat: SequencerIndex) -> Option<String> {
        let sequencer = Member::Sequencer(seat);
        let envelope = self.me.envelope(QuayHeight::default(), Call::Heartbeat);
        let http = tls::member::client(self.me.keypair, Expected::Holder(state.key_of(sequencer)));
        let url = tls::member::url(self.urls_of(state, sequencer).pop()?.parse().ok()?);
        exchange(http, url, ADDRESS_PATH, &envelope).await?
    }

    /// The configured address, and then the one that Quay has.
    fn urls_of(&self, state: &State, member: Member) -> Vec<String> {
        let (configured, given) = match member {
            Member::Sequencer(seat) => (
                self.urls[0].get(usize::from(seat.0)),
                state.successors.get(&seat).map(|it| &it.url),
            ),
            Member::Operator(id) => (
                self.urls[1].get(usize::from(id.0)),
                state.operators.get(&id).and_then(|it| it.url.as_ref()),
            ),
        };
        configured.into_iter().chain(given).cloned().collect()
    }
}

pub(crate) fn presence_route(me: Identity) -> Router {
    let prove = async move |body: Bytes| {
        let Ok(challenge) = codec::decode(&body) else { return Vec::new() };
        let signature =
            SECP.sign_schnorr_no_aux_rand(&proof(&me, challenge, process_id()), &me.keypair);
        codec::encode(&(process_id(), signature)).to_vec()
    };
    Router::new().route(PRESENCE_PATH, post(prove))
}

/// A sequencer's route that tells a member, and nobody else, where it calls that member.
pub fn address_route(me: Identity, replica: Replica, peers: Peers) -> Router {
    let tell = async move |key: Option<Extension<ProvenKey>>, body: Bytes| {
        let is_true = |it: &Envelope| {
            key.is_some_and(|key| me.authenticate(replica.head().state(), it, key.0).is_ok())
        };
        let envelope = (body.len() <= BODY_BYTES_MAX).then(|| codec::decode(&body).ok()).flatten();
        let url = envelope.filter(is_true).and_then(|it| peers.url_of(it.caller));
        codec::encode(&url.map(String::from))
    };
    Router::new().route(ADDRESS_PATH, post(tell))
}

fn proof(me: &Identity, challenge: Challenge, process: u64) -> Message {
    let bytes = codec::encode(&(NAMESPACE, me.network, challenge, process));
    Message::from_digest(sha256::Hash::hash(&bytes).to_byte_array())
}

async fn exchange<T: DeserializeOwned>(
    http: ClientBuilder,
    url: Url,
    path: &str,
    body: &impl Serialize,
) -> Option<T> {
    let http = http.dns_resolver(Arc::new(Resolver::default())).timeout(PATIENCE);
    let request = http.build().ok()?.post(url.join(path).ok()?);
    let response = request.body(codec::encode(body)).send().await.ok()?;
    codec::decode(&read_at_most(response, BODY_BYTES_MAX).await.ok()?).ok()
}
