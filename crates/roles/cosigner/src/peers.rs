//! Calling other members.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use bitcoin::XOnlyPublicKey;
use params::{KeelHeight, formats};
use parking_lot::RwLock;
use quay_state::{QuayHeight, State, bridge::Member, codec};
use reqwest::{RequestBuilder, Response, StatusCode, Url};
use tls::member::{Expected, Keypair};

use crate::{
    Answer, Call, Identity, Refusal, Resolver,
    call::{PATH, answer_bytes_max},
    workers::joined,
};

/// The longest that any call holds memory. Callers judge lateness by their own, shorter, rules.
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// For two round trips: TCP's handshake, and then TLS's.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
/// A connection that answers no ping for this long is given up, and the next call makes a new one.
const PING_INTERVAL: Duration = Duration::from_secs(3);
/// The most that one member can send ahead of what has been read.
const WINDOW_BYTES: u32 = 512 << 10;
const HEALTH_BYTES_MAX: usize = 64 << 10;

/// Why a call got no answer.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it and its fields")]
pub enum CallError {
    #[error("it can't be reached: {0}")]
    Unreachable(String),
    #[error("it refused: {0}")]
    Refused(Refusal),
    #[error("its answer is malformed or wrong")]
    Wrong,
    #[error("the node at its address holds another key")]
    OtherKey,
}

/// One member's client of the others: one connection to each, on which both ends have proved their
/// keys. Clones share them.
#[derive(Clone)]
pub struct Peers {
    me: Identity,
    links: Arc<RwLock<BTreeMap<Member, Link>>>,
}

/// The client for one member. It shares nothing with the others' clients, since each member chooses
/// its own address and may cheat.
#[derive(Clone)]
struct Link {
    url: Url,
    /// The only key that it takes answers from, once Quay has one for the member.
    key: Option<XOnlyPublicKey>,
    http: reqwest::Client,
    resolver: Resolver,
}

impl Link {
    fn new(
        me: &Identity,
        url: Url,
        key: Option<XOnlyPublicKey>,
        resolver: Resolver,
    ) -> io::Result<Self> {
        let http = member_client(me.keypair, Expected::Holder(key))
            .dns_resolver(Arc::new(resolver.clone()))
            .timeout(CALL_TIMEOUT)
            .build()
            .map_err(io::Error::other)?;
        Ok(Self { url, key, http, resolver })
    }
}

/// A client of one member, on the members' channel. It gives up a connection that has gone silent.
pub fn member_client(own: Keypair, member: Expected) -> reqwest::ClientBuilder {
    tls::member::client(own, member)
        .http2_initial_connection_window_size(WINDOW_BYTES)
        .http2_keep_alive_interval(PING_INTERVAL)
        .http2_keep_alive_timeout(PING_INTERVAL)
        .connect_timeout(CONNECT_TIMEOUT)
}

fn route_at(url: &str) -> Option<Url> {
    params::after_scheme(url)?;
    Url::parse(url).and_then(|url| url.join(PATH)).ok()
}

impl Peers {
    /// `urls` are the members' API addresses, and `state` has their keys. Connects on first use.
    pub fn new(
        me: Identity,
        state: &State,
        urls: impl IntoIterator<Item = (Member, impl AsRef<str>)>,
    ) -> io::Result<Self> {
        let link = |member, url: &str| match route_at(url) {
            Some(url) => {
                Ok((member, Link::new(&me, url, state.key_of(member), Resolver::default())?))
            }
            None => Err(io::Error::other(format!(
                "`{url}`, for {member}, is not an http:// or https:// address"
            ))),
        };
        let links = urls.into_iter().map(|(member, url)| link(member, url.as_ref()));
        let links = Arc::new(RwLock::new(links.collect::<io::Result<_>>()?));
        Ok(Self { me, links })
    }

    /// Takes the members' keys, and the addresses that they have given Quay in place of any
    /// configured ones.
    pub fn learn(&self, state: &State) {
        self.learn_successors(state);
        for (id, operator) in state.operators.iter() {
            self.update(state, Member::Operator(*id), operator.url.as_deref());
        }
    }

    /// The same for sequencers alone.
    pub fn learn_successors(&self, state: &State) {
        for seat in state.sequencers() {
            let url = state.successors.get(&seat).map(|successor| &*successor.url);
            self.update(state, Member::Sequencer(seat), url);
        }
    }

    /// Calls `member` by its key in `state` from now on, and at `url` if that is one. An outdated
    /// connection closes once its calls have ended.
    fn update(&self, state: &State, member: Member, url: Option<&str>) {
        let (given, key) = (url.and_then(route_at), state.key_of(member));
        let mut links = self.links.write();
        let old = links.get(&member);
        let Some(url) = given.as_ref().or(old.map(|old| &old.url)) else { return };
        let resolver = || old.map(|old| old.resolver.clone()).unwrap_or_default();
        if old.is_none_or(|old| (&old.url, old.key) != (url, key))
            && let Ok(link) = Link::new(&self.me, url.clone(), key, resolver())
        {
            links.insert(member, link);
        }
    }

    /// Where it calls `member`.
    pub(crate) fn url_of(&self, member: Member) -> Option<Url> {
        self.links.read().get(&member).map(|link| link.url.clone())
    }

    /// The height of `member`'s view of Keelchain, by its own word in `/health`.
    #[tasks::boxed]
    pub async fn keelchain_height_of(&self, member: Member) -> Option<KeelHeight> {
        let Link { url, http, .. } = self.links.read().get(&member).cloned()?;
        let response = http.get(tls::member::url(url).join("/health").ok()?).send().await.ok()?;
        let body = read_at_most(response, HEALTH_BYTES_MAX).await.ok()?;
        let health: node_runtime::Health = serde_json::from_slice(&body).ok()?;
        health.details.get("keelchain_height")?.as_u64()?.try_into().ok().map(KeelHeight)
    }

    /// Makes one call, for an answer as of `height` on Quay or later, about a few signatures at most.
    #[tasks::boxed]
    pub async fn call(
        &self,
        to: Member,
        height: QuayHeight,
        call: Call,
    ) -> Result<Answer, CallError> {
        self.call_for(0, to, height, call).await
    }

    /// The same about up to this many `signatures`. No more is read than an honest answer takes.
    #[tasks::boxed]
    pub async fn call_for(
        &self,
        signatures: usize,
        to: Member,
        height: QuayHeight,
        call: Call,
    ) -> Result<Answer, CallError> {
        let unlisted = || CallError::Unreachable("no address is configured".to_owned());
        let Link { url, http, .. } = self.links.read().get(&to).cloned().ok_or_else(unlisted)?;
        let body = codec::encode(&self.me.envelope(height, call));
        let request = http.post(tls::member::url(url)).body(body);
        // Dropping a call resets its stream, and a server takes many resets for an attack and
        // hangs up on all the other calls. So a call runs to its end even if nobody waits.
        joined(node_runtime::spawn(exchange(request, answer_bytes_max(signatures)))).await
    }
}

async fn exchange(request: RequestBuilder, bytes_max: usize) -> Result<Answer, CallError> {
    let response = request.send().await.map_err(unreachable)?;
    formats::check_wire(response.headers().get(formats::WIRE_HEADER))
        .map_err(|other| CallError::Unreachable(other.to_string()))?;
    if response.status() == StatusCode::TOO_MANY_REQUESTS {
        return Err(CallError::Refused(Refusal::Busy));
    }
    let body = read_at_most(response.error_for_status().map_err(unreachable)?, bytes_max).await?;
    let answer: Result<Answer, Refusal> = codec::decode(&body).map_err(|_| CallError::Wrong)?;
    answer.map_err(CallError::Refused)
}

pub(crate) async fn read_at_most(
    mut response: Response,
    bytes_max: usize,
) -> Result<Vec<u8>, CallError> {
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await.map_err(unreachable)? {
        if body.len() + chunk.len() > bytes_max {
            return Err(CallError::Wrong);
        }
        body.extend_from_slice(&chunk);
    }
    Ok(body)
}

fn unreachable(error: reqwest::Error) -> CallError {
    match tls::member::is_wrong_key(&error) {
        true => CallError::OtherKey,
        false => CallError::Unreachable(error.to_string()),
    }
}
