//! Local clusters of real processes, and the faults that are done to them.
//!
//! Each module builds on those above it.
//!
//! | module | is |
//! | --- | --- |
//! | [`cluster`] | processes, with their disks and links |
//! | [`quay`] | Quay alone on a cluster, with a load of transfers |
//! | [`bridge`] | a whole bridge on a cluster |
//! | [`scenario`] | the files that say what the world does to a bridge |
//! | [`cheats`] | hostile nodes |
//! | [`mod@bench`] | playing a scenario, and reporting on it |
//! | [`playground`] | a devnet's web app and its controls |

pub mod bench;
pub mod bridge;
pub mod cheats;
pub mod cluster;
pub mod playground;
pub mod quay;
pub mod scenario;
mod shipped;
