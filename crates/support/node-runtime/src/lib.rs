//! What every role's process shares, so that all of them are run and watched in the same way.
//!
//! A role [loads](config::load) its configuration, [starts](logs::init) its logs, reads its
//! [`Secret`], and [`run`]s a future that [`serve`]s its routes beside its [`Monitor`]'s.
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod alarm;
pub mod config;
mod disk;
mod duty;
mod failures;
mod file;
mod http;
mod keelchain;
mod limiter;
pub mod logs;
mod metrics;
mod monitor;
mod repeats;
pub mod retry;
mod runtime;
mod secret;
mod secure;
mod topics;
mod unreported;
mod watchdog;

pub use alarm::Alarm;
pub use disk::{FAILURE_FILE, check_writable, keep_mending, noting_failure};
pub use file::create_file;
pub use http::{OPEN_FILES_WANTED, listen, serve, serve_at_most, serve_with, serve_within};
pub use keelchain::{KEELCHAIN_LAG_BLOCKS_MAX, KeelchainKnown};
pub use limiter::{
    BODY_BYTES_MAX, Caller, Job, Limits, SHARES_MAX, Share, StreamPlace, UNSAMPLED_BYTES,
    decoding_bytes, worker_place,
};
pub use metrics::{Counter, Gauge, Gauges, Histogram, Metrics};
pub use monitor::{Condition, Health, Monitor, PROCESS, QUAY_CAUGHT_UP, process_id};
pub use repeats::{Repeated, Repeats};
pub use runtime::{Shutdown, outlive_hangups, panic_text, run, runtime, shutdown_on_signal};
pub use secret::{Passphrase, Secret, SecretError};
pub use secure::{Certificate, Credentials, ProvenKey};
pub use tasks::{spawn, watched};
pub use topics::{Subscription, Topics};
pub use unreported::Unreported;
pub use user_files::{read_text, text_of, typed_path};
pub use watchdog::{OUTAGE_MAX, Watchdog};
