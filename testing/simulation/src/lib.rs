//! The whole bridge in one thread, with no socket, disk or clock until it has ended.
//!
//! Every decision is made by the code that real nodes run, against a Keelchain with real scripts and
//! a real mempool. This crate supplies what lies between them: time, the network, the order of
//! Quay's blocks, users, faults and cheats. A seed fixes all of it.
//!
//! | module | is |
//! | --- | --- |
//! | `scenario`, `founding` | what a seed draws, and the genesis for it |
//! | `run`, `pace`, `faults` | the order of one tick, which ticks nodes act in, and what goes wrong |
//! | `stage`, `node`, `network`, `requests` | the nodes, and the messages between them |
//! | `keel`, `quay`, `ordering` | both ledgers |
//! | `roles` | each role's I/O, around its production decisions |
//! | `cheats` | what dishonest members do instead |
//! | `books`, `signed`, `violation` | the promises, checked from Keelchain's transactions, users' requests and signers' answers |

mod books;
mod calls;
mod cheats;
mod coverage;
mod faults;
mod founding;
mod keel;
mod network;
mod node;
mod ordering;
mod own_nodes;
mod pace;
mod quay;
mod requests;
mod roles;
mod run;
mod scenario;
mod seeds;
mod signed;
mod stage;
mod violation;

pub use coverage::Coverage;
pub use run::Report;
pub use scenario::{
    Cheat, Deposit, Disk, Fault, Scenario, Seat, Shift, TICKS_PER_BLOCK, Trouble, Withdrawal,
};
pub use seeds::{catching_panics, parse_seeds};
pub use violation::Violation;

impl Scenario {
    /// Plays it to the end, or to the first violation. A panic in any node's code is one too.
    pub fn run(&self) -> Result<Report, Violation> {
        catching_panics(|| run::Run::new(self).run())
            .unwrap_or_else(|panic| Err(Violation::Panic(panic)))
    }
}
