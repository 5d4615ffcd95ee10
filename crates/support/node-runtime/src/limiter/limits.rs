//! How many callers a server takes, and how much memory they may hold.

use rustix::process::{Resource, getrlimit};

use super::footprint::HTTP2_BYTES;
use crate::secure::TLS_BYTES;

/// The memory that all connections, calls and answers may hold together, on a server that is given
/// none for listeners.
pub(super) const BUDGET_BYTES: usize = 128 << 20;
/// The connections that listeners can't take: room for a thousand watchers and their reconnections.
const OTHER_CONNECTIONS: usize = 2048;
/// A node's own files and calls, which come out of the same limit as its connections.
const OWN_FILES: usize = 1024;
/// What one listener is charged: its connection, its call and an event on its way out.
const LISTENER_BYTES: usize = 40 << 10;

/// The size of one server. A listener is a call that waits for an account's news.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Limits {
    /// The most connections, listeners included.
    pub connections: usize,
    /// The most listeners. The next is refused, so the other connections stay free for calls.
    pub listeners: usize,
    /// The memory that all connections, calls and answers may hold together, before any listener comes.
    pub budget_bytes: usize,
    /// What the budget gains for each of the most listeners that there have been at once. A flood of
    /// calls could otherwise fill the memory that is meant for them.
    pub listener_bytes: usize,
}

impl Limits {
    /// For a sequencer or an operator, whose first duty is to its peers.
    pub const MEMBER: Self = Self {
        connections: 2 * OTHER_CONNECTIONS,
        listeners: OTHER_CONNECTIONS,
        budget_bytes: BUDGET_BYTES,
        listener_bytes: 0,
    };

    /// As many listeners as fit in `memory_bytes`, and under this process's limit on open files.
    pub fn for_listeners(memory_bytes: usize, has_tls: bool) -> Self {
        let files = files_max();
        // Browsers speak HTTP/2 only over TLS.
        let each_bytes = LISTENER_BYTES + if has_tls { TLS_BYTES + HTTP2_BYTES } else { 0 };
        let listeners =
            (memory_bytes / each_bytes).min(files.saturating_sub(OTHER_CONNECTIONS + OWN_FILES));
        Self {
            connections: listeners + OTHER_CONNECTIONS,
            listeners,
            budget_bytes: BUDGET_BYTES,
            listener_bytes: each_bytes,
        }
    }

    /// These limits, cut so that callers can't take the files that the node needs for itself.
    pub(crate) fn within_open_files(self) -> Self {
        let files = files_max();
        let connections = files - OWN_FILES.min(files / 2);
        if connections >= self.connections {
            return self;
        }
        tracing::warn!(
            "taking {connections} connections, not {}, as the limit on open files is {files}",
            self.connections
        );
        Self { connections, listeners: self.listeners.min(connections / 2), ..self }
    }
}

fn files_max() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |it| it as usize)
}
