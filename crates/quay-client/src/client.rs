//! The client, and what all of its calls share.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use ledger::{AccountKey, Height, Network, Signer};
use parking_lot::RwLock;
use quay_proof::{CertifiedHeader, Succession};
use tokio::sync::mpsc;

use crate::error::Failure;
use crate::heads::Heads;
use crate::nodes::Nodes;
use crate::patience::Patience;
use crate::submit::{self, Pending};
use crate::tally::Jury;
use crate::transport::Transport;
use crate::{Error, Evidence};

/// Whom a client asks, and how long it waits. The defaults suit nodes up to about 100 ms away.
#[derive(Debug, Clone, Copy)]
pub struct Options {
    /// The least time that one node has to answer a read before another is asked as well. It has
    /// longer while all reads are slow.
    pub read_patience: Duration,
    /// The same for confirming a request.
    pub submit_patience: Duration,
    /// When a call gives up with [`Error::Unavailable`].
    pub timeout: Duration,
    /// How many of the URLs, from the first, share the calls. The rest are asked when those fail.
    pub first_choices: usize,
    /// Says that the nodes are the sequencers in the order of their seats. When one is replaced, the
    /// client then calls its successor instead.
    pub follows_seats: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            read_patience: Duration::from_millis(250),
            submit_patience: Duration::from_millis(750),
            timeout: Duration::from_secs(30),
            first_choices: usize::MAX,
            follows_seats: false,
        }
    }
}

/// A client for any number of wallets. Clones share connections, checked headers and the floor.
#[derive(Clone)]
pub struct Client {
    pub(crate) core: Arc<Core>,
    pub(crate) outbox: mpsc::Sender<Pending>,
}

pub(crate) struct Core {
    pub(crate) network: Network,
    pub(crate) succession: RwLock<Arc<Succession>>,
    pub(crate) options: Options,
    pub(crate) transport: Transport,
    pub(crate) nodes: Nodes,
    pub(crate) jury: Jury,
    pub(crate) heads: Heads,
    pub(crate) reads: Patience,
    pub(crate) submissions: Patience,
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
    /// those are asked first. An operator has to pass a request on, and to hash before it can prove.
    pub fn preferring_first(
        network: Network,
        urls: impl IntoIterator<Item = impl AsRef<str>>,
    ) -> Result<Self, Error> {
        let options = Options { first_choices: network.sequencers.len(), ..Options::default() };
        Self::with_options(network, urls, options)
    }

    /// As [`Client::new`].
    pub fn with_options(
        network: Network,
        urls: impl IntoIterator<Item = impl AsRef<str>>,
        options: Options,
    ) -> Result<Self, Error> {
        let transport = Transport::new(urls)?;
        let jury = Jury {
            nodes: transport.nodes(),
            cheats: network.sequencers.len().saturating_sub(1) / 3,
        };
        let (nodes, heads) = (Nodes::new(jury.nodes, options.first_choices), Heads::default());
        let succession = RwLock::new(Arc::new(Succession::new(network.clone())));
        let (reads, submissions) = (Patience::new(options.timeout), Patience::new(options.timeout));
        let core = Arc::new(Core {
            network,
            succession,
            options,
            transport,
            nodes,
            jury,
            heads,
            reads,
            submissions,
        });
        Ok(Self { outbox: submit::spawn_courier(core.clone()), core })
    }

    /// The network that the client believes in.
    pub fn network(&self) -> &Network {
        &self.core.network
    }

    /// The address of the node that an [`Evidence`] names.
    pub fn url_of(&self, evidence: &Evidence) -> String {
        self.core.transport.url(evidence.node).into()
    }

    /// The highest block that the client knows of. No read is answered from below it.
    pub fn floor(&self) -> Height {
        self.core.heads.floor()
    }

    /// Carries a floor over from an earlier run, or from another client. It must be a height that
    /// Quay has reached: reads wait for it.
    pub fn raise_floor(&self, height: Height) {
        self.core.heads.raise_floor(height);
    }

    /// A signer that picks fresh nonces for `key`, with any number of requests in flight. Keep it:
    /// each new one leaves a gap in the account's nonces.
    pub fn signer(&self, key: AccountKey) -> Signer {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Signer::new(key, self.core.network.id, now.as_micros() as u64)
    }
}

impl Core {
    pub(crate) fn check_no_fork(&self) -> Result<(), Error> {
        self.heads.fork().map_or(Ok(()), |fork| Err(Error::Fork(fork)))
    }

    /// Checks that `head` is certified and no older than `min_height`.
    pub(crate) fn evidence(
        &self,
        node: usize,
        head: &CertifiedHeader,
        min_height: Height,
    ) -> Result<Evidence, Failure> {
        let height = head.header.height;
        if height < min_height {
            return Err(Failure::lied(format!(
                "from height {height}, when asked for {min_height}"
            )));
        }
        let succession = self.succession.read().clone();
        let head = self.heads.check(&succession, head)?;
        self.learn(&head)?;
        Ok(Evidence { height, head, node })
    }
}
