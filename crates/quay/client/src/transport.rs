//! One call to one node, believing nothing that it says about sizes.

use std::time::Duration;

use bytes::{Buf, BytesMut};
use params::formats;
use parking_lot::RwLock;
use quay_state::codec::{self, DecodeError};
use reqwest::{Response, Url, Version, header};
use tls::member::{Expected, Keypair};
use tokio::task::JoinHandle;

use crate::Error;
use crate::error::Failure;
use crate::wire::{Call, Code, Lookup, Problem, Submit};

/// A member's connection has twice this, since its handshake takes a second round trip.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A connection that is in use and answers no ping for this long is given up.
const PING_INTERVAL: Duration = Duration::from_secs(10);
const MAX_PROBLEM_BYTES: usize = 4096;
/// A larger frame could hold up the caller's other tasks for over ten milliseconds.
const DECODED_IN_PLACE_BYTES: usize = 256 << 10;
const LENGTH_BYTES: usize = size_of::<u32>();

/// Two HTTP/2 connections for each node, opened when first needed.
pub(crate) struct Transport {
    /// A node that is a block behind holds each read for a moment. A busy client's reads can then
    /// fill a connection, so requests have their own. So do look-ups, which settle a doubted request.
    for_requests: reqwest::Client,
    for_the_rest: reqwest::Client,
    /// For nodes behind a proxy that speaks no HTTP/2. Each call then holds a connection.
    for_http_1: reqwest::Client,
    /// The version in which each node is known to answer.
    spoken: Vec<RwLock<Option<Version>>>,
    urls: RwLock<Vec<Url>>,
    is_members: bool,
}

impl Transport {
    pub(crate) fn new(
        urls: impl IntoIterator<Item = impl AsRef<str>>,
        member_key: Option<Keypair>,
    ) -> Result<Self, Error> {
        let parse = |url: &str| match Url::parse(url) {
            Ok(parsed) if params::after_scheme(url).is_some() => Ok(parsed),
            _ => Err(Error::Setup(format!(
                "`{}` is not an http:// or https:// address",
                tls::without_login(url)
            ))),
        };
        let urls: Vec<_> =
            urls.into_iter().map(|url| parse(url.as_ref())).collect::<Result<_, _>>()?;
        if urls.is_empty() {
            return Err(Error::Setup("it needs the address of at least one node".into()));
        }
        Ok(Self {
            for_requests: connections(member_key)?,
            for_the_rest: connections(member_key)?,
            for_http_1: build(tls::client().connect_timeout(CONNECT_TIMEOUT))?,
            spoken: urls.iter().map(|_| RwLock::default()).collect(),
            urls: RwLock::new(urls),
            is_members: member_key.is_some(),
        })
    }

    pub(crate) fn nodes(&self) -> usize {
        self.urls.read().len()
    }

    pub(crate) fn url(&self, node: usize) -> Url {
        self.urls.read()[node].clone()
    }

    /// Sends later calls for `node` to `url`, if that is one.
    pub(crate) fn redirect(&self, node: usize, url: &str) {
        if let (Some(old), Ok(new)) = (self.urls.write().get_mut(node), Url::parse(url)) {
            *old = new;
        }
    }

    pub(crate) async fn call<C: Call>(&self, node: usize, call: &C) -> Result<Frames<C>, Failure> {
        let mut response = self.send(node, call).await?;
        if response.status().is_success() {
            return Ok(Frames { response, buffer: BytesMut::new(), decoding: None, last_bytes: 0 });
        }
        formats::check_wire(response.headers().get(formats::WIRE_HEADER))
            .map_err(|other| Failure::Refused(Problem::new(Code::WireVersion, other)))?;
        let mut body = Vec::new();
        while body.len() < MAX_PROBLEM_BYTES
            && let Some(chunk) = response.chunk().await?
        {
            body.extend_from_slice(&chunk);
        }
        Err(match serde_json::from_slice(&body) {
            Ok(problem) => Failure::Refused(problem),
            Err(_) => Failure::Unreachable(format!("status {}", response.status())),
        })
    }

    async fn send<C: Call>(&self, node: usize, call: &C) -> reqwest::Result<Response> {
        let mut url = self.url(node);
        if self.is_members {
            // That channel ends at the node itself, so no proxy takes a path off.
            url = tls::member::url(url);
            url.set_path("");
        }
        url.set_path(&format!("{}{}", url.path().trim_end_matches('/'), C::PATH));
        let send = |http: &reqwest::Client| http.post(url.clone()).body(codec::encode(call)).send();
        let spoken = *self.spoken[node].read();
        let is_for_a_request = [Submit::PATH, Lookup::PATH].contains(&C::PATH);
        let mut outcome = send(match spoken {
            Some(Version::HTTP_10 | Version::HTTP_11) => &self.for_http_1,
            _ if is_for_a_request => &self.for_requests,
            _ => &self.for_the_rest,
        })
        .await;
        let was_hung_up_on = outcome.as_ref().is_err_and(|it| !it.is_connect() && !it.is_timeout());
        if was_hung_up_on && spoken.is_none() && !self.is_members {
            // The first error stands, since it is the one that says that the call may have arrived.
            outcome = send(&self.for_http_1).await.or(outcome);
        }
        // A node names no `Server`. If it hung up itself, it was only busy, and does speak HTTP/2.
        let is_telling = |it: &&Response| {
            it.version() == Version::HTTP_2 || it.headers().contains_key(header::SERVER)
        };
        *self.spoken[node].write() =
            outcome.as_ref().ok().filter(is_telling).map(Response::version);
        outcome
    }
}

fn build(client: reqwest::ClientBuilder) -> Result<reqwest::Client, Error> {
    client.build().map_err(|error| Error::Setup(error.to_string()))
}

fn connections(member_key: Option<Keypair>) -> Result<reqwest::Client, Error> {
    let client = match member_key {
        // Answers prove themselves, and a follower that is behind doesn't know a new sequencer's key.
        Some(key) => {
            tls::member::client(key, Expected::Anyone).connect_timeout(2 * CONNECT_TIMEOUT)
        }
        None => tls::client().connect_timeout(CONNECT_TIMEOUT),
    };
    build(
        client
            .http2_prior_knowledge()
            .http2_keep_alive_interval(PING_INTERVAL)
            .http2_keep_alive_timeout(PING_INTERVAL),
    )
}

/// The answer to a call.
pub(crate) struct Frames<C: Call> {
    response: Response,
    buffer: BytesMut,
    /// A large frame that is being decoded on another thread.
    decoding: Option<JoinHandle<Result<C::Frame, DecodeError>>>,
    /// The length of the last frame.
    pub(crate) last_bytes: usize,
}

impl<C: Call> Frames<C> {
    /// The next frame, or `None` at the end. Dropping the future loses nothing.
    pub(crate) async fn next(&mut self) -> Result<Option<C::Frame>, Failure> {
        loop {
            if let Some(decoding) = &mut self.decoding {
                let decoded = decoding.await;
                self.decoding = None;
                let decoded = decoded.map_err(|error| Failure::Unreachable(error.to_string()))?;
                return decoded.map(Some).map_err(Failure::lied);
            }
            if let Some(&length) = self.buffer.first_chunk() {
                let length = u32::from_be_bytes(length) as usize;
                if length > C::MAX_FRAME_BYTES {
                    return Err(Failure::lied(format!("a frame of {length} bytes")));
                }
                if self.buffer.len() >= LENGTH_BYTES + length {
                    self.buffer.advance(LENGTH_BYTES);
                    let frame = self.buffer.split_to(length);
                    self.last_bytes = length;
                    if length <= DECODED_IN_PLACE_BYTES {
                        return codec::decode(&frame).map(Some).map_err(Failure::lied);
                    }
                    self.decoding =
                        Some(tokio::task::spawn_blocking(move || codec::decode(&frame)));
                    continue;
                }
            }
            match self.response.chunk().await? {
                Some(chunk) => self.buffer.extend_from_slice(&chunk),
                None => return Ok(None),
            }
        }
    }

    /// How much has come of frames that are yet to be returned.
    pub(crate) fn pending_bytes(&self) -> usize {
        self.buffer.len() + self.decoding.as_ref().map_or(0, |_| self.last_bytes)
    }

    /// The next frame, which must exist.
    pub(crate) async fn expect(&mut self) -> Result<C::Frame, Failure> {
        self.next().await?.ok_or_else(|| Failure::Unreachable("the answer ended early".into()))
    }

    /// The only frame. Reading to the end spares the connection a reset.
    pub(crate) async fn only(mut self) -> Result<C::Frame, Failure> {
        let frame = self.expect().await?;
        match self.next().await? {
            None => Ok(frame),
            Some(_) => Err(Failure::lied("a second frame")),
        }
    }
}
