//! The API, the client and the follower together, on a chain whose every key the test holds. So it
//! can show them what no working network would: forks, and certified blocks that are invalid.

pub(crate) mod chain;
mod client;
mod crowds;
mod empty_disks;
mod expiry;
mod following;
mod growth;
mod handovers;
mod holders;
mod indexing;
mod json;
mod last_state;
mod rejections;
mod resting;
mod stale_sources;
mod thin_links;
mod versions;
