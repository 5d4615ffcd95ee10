//! What someone who runs a node is given: `ferry status`, `ferry doctor`, a watcher that needs
//! nothing, and the files in `deploy/`.

mod alarms;
pub mod books;
mod changes;
pub mod doctor;
mod ejected;
mod lending;
mod monitoring;
mod own_coins;
pub mod site;
pub mod status;
mod stopping;
mod units;
mod versions;
