//! The names of a bridge's processes and files.

use crate::cluster::NodeId;

/// The role of an operator. Its index is its id.
pub const OPERATOR: &str = "operator";
/// The role of a watcher.
pub const WATCHER: &str = "watcher";
/// The role of a lender.
pub const LENDER: &str = "lender";
/// The role of the base ledger.
pub const KEELCHAIN: &str = "keelchain";
/// Its miner, which users call, and so do members that have no node of their own.
pub const KEELCHAIN_NODE: NodeId = NodeId { role: KEELCHAIN, index: 0 };
/// Stands for the users at their end of a link.
pub const USERS: NodeId = NodeId { role: "users", index: 0 };
/// The [`wallet::Public`] file that wallets and watchers read, in the cluster's folder.
pub const PUBLIC_FILE: &str = "network.json";
