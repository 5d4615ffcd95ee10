//! A client's settings.

use std::time::Duration;

/// Whom a client asks, and how long it waits. The defaults suit nodes up to about 100 ms away.
#[derive(Debug, Clone, Copy)]
pub struct Options {
    /// The least time that one node has to answer a read before another is asked as well. It has
    /// longer while all reads are slow.
    pub read_patience: Duration,
    /// The same for confirming a request. A node has half as long to say that it has taken it.
    pub submit_patience: Duration,
    /// When a call gives up with [`Error::Unavailable`](crate::Error::Unavailable).
    pub timeout: Duration,
    /// How many of the URLs, from the first, share the calls. The rest are asked when those fail.
    pub first_choices: usize,
    /// Says that the nodes are the sequencers in the order of their seats. When one is replaced, the
    /// client then calls its successor instead.
    ///
    /// The client then outlives its list of URLs, a gain that wasn't measured. It is off by default
    /// because a list may name any nodes, in any order. Turn it on for a list of the sequencers by
    /// seat. See `journal/replacing-a-sequencer.md`.
    pub follows_seats: bool,
    /// Says that blocks count as pruned only if most nodes say so, for a caller to whom a snapshot is
    /// costly. Otherwise one node's word does, once no node has sent them for a whole `timeout`.
    ///
    /// One liar then can't send the caller to a snapshot, a gain that has no figure. It is off by
    /// default because the caller stays behind while many nodes are down. Operators turn it on. See
    /// `journal/bugs/Q4-no-snapshot-with-nodes-down.md`.
    pub doubts_pruning: bool,
    /// The Keelchain key of the member whose client this is. Its connections then prove that key, and
    /// a crowded node makes strangers give way to them.
    pub member_key: Option<tls::member::Keypair>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            read_patience: Duration::from_millis(250),
            submit_patience: Duration::from_millis(750),
            timeout: Duration::from_secs(30),
            first_choices: usize::MAX,
            follows_seats: false,
            doubts_pruning: false,
            member_key: None,
        }
    }
}
