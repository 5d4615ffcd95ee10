//! The ways back from a deep reorg, a fork and lost keys, as docs/operating/recovery.md gives them.

mod last_state;
mod old_images;
mod refounding;
mod resuming;
mod stopped;
mod users;
