//! Making a client, and what it knows without asking.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use quay_state::{AccountKey, Network, Nonce, QuayHeight, Signer};
use tokio::sync::mpsc;

use crate::reader::{self, Wanted};
use crate::shared::Core;
use crate::submitter::{self, Pending};
use crate::transport::Transport;
use crate::{Error, Options};

/// A client for any number of wallets. Clones share connections, checked headers and the floor.
#[derive(Clone)]
pub struct Client {
    pub(crate) core: Arc<Core>,
    pub(crate) outbox: mpsc::Sender<Pending>,
    pub(crate) wanted: mpsc::Sender<Wanted>,
}

impl Client {
    /// A client of the sequencers and relays at `urls`, with the default [`Options`].
    ///
    /// # Panics
    /// Outside a tokio runtime.
    pub fn new(
        network: Network,
        urls: impl IntoIterator<Item = impl AsRef<str>>,
    ) -> Result<Self, Error> {
        Self::with_options(network, urls, Options::default())
    }

    /// As [`Client::new`], for a list that starts with the sequencers: as many URLs as there are of
    /// those are asked first, and only their refusals count. Operators are slower: one has to pass
    /// a request on, and to hash its state before it can give a proof.
    pub fn preferring_first(
        network: Network,
        urls: impl IntoIterator<Item = impl AsRef<str>>,
    ) -> Result<Self, Error> {
        let (urls, first_choices) = (Vec::from_iter(urls), network.sequencers.len());
        let follows_seats = urls.len() >= first_choices;
        let options = Options { first_choices, follows_seats, ..Options::default() };
        Self::with_options(network, urls, options)
    }

    /// As [`Client::new`].
    pub fn with_options(
        network: Network,
        urls: impl IntoIterator<Item = impl AsRef<str>>,
        options: Options,
    ) -> Result<Self, Error> {
        let core = Arc::new(Core::new(network, Transport::new(urls, options.member_key)?, options));
        Ok(Self {
            outbox: submitter::spawn(core.clone()),
            wanted: reader::spawn(core.clone()),
            core,
        })
    }

    /// The network that the client believes in.
    pub fn network(&self) -> &Network {
        &self.core.network
    }

    /// Where it now calls each of the nodes that it was given. A seat's URL follows its handovers.
    pub fn urls(&self) -> Vec<String> {
        let transport = &self.core.transport;
        let url = |node| transport.url(node).as_str().trim_end_matches('/').to_owned();
        (0..transport.nodes()).map(url).collect()
    }

    /// The highest block that the client knows of. No read is answered from below it.
    pub fn floor(&self) -> QuayHeight {
        self.core.heads.floor()
    }

    /// How old the floor may be: the time since the latest answered read was sent.
    pub fn floor_age(&self) -> Duration {
        self.core.heads.floor_as_of().map_or(Duration::MAX, |asked| asked.elapsed())
    }

    /// Carries a floor over from an earlier run, or from another client. It must be a height that
    /// Quay has reached: reads wait for it.
    pub fn raise_floor(&self, height: QuayHeight) {
        self.core.heads.raise_floor(height);
    }

    /// A signer that picks fresh nonces for `key`, with any number of requests in flight. Other
    /// programs may sign for the same key. Keep it: each new one begins a run in the account's nonces.
    ///
    /// Its requests expire by this machine's clock, or by Quay's if that is known to be ahead.
    pub fn signer(&self, key: AccountKey) -> Signer {
        let core = self.core.clone();
        let now_ms = move || wall_clock_ms().max(core.heads.newest_time_ms());
        Signer::new(key, self.core.network.id, Nonce::first(fastrand::u64(..)), now_ms)
    }
}

/// Milliseconds of Unix time, by this machine's clock.
pub fn wall_clock_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
