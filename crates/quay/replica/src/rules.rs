//! Stopping before rules that this node doesn't know.
//!
//! A state says which rules its child is executed under, so a block under unknown rules is never
//! judged. The log notes the newest rules that it may hold, so that an older release never mistakes
//! such blocks for damage.

use quay_state::{
    State,
    bridge::{RULES_VERSION, UnknownRules},
};

use crate::{Options, Replica};

impl Options {
    /// The version of the rules that it executes.
    pub fn known_rules(&self) -> u32 {
        self.pretend_rules.map_or(RULES_VERSION, Into::into)
    }
}

impl Replica {
    /// The version of the rules that it executes.
    pub fn known_rules(&self) -> u32 {
        self.0.options.known_rules()
    }

    /// The version of the rules that its member signals.
    pub fn voted_rules(&self) -> u32 {
        self.0.options.vote_for_rules.map_or(self.known_rules(), Into::into)
    }

    /// Whether it can make or judge a child of `parent`.
    pub fn check_rules(&self, parent: &State) -> Result<(), UnknownRules> {
        parent.upgrades().check_known(self.known_rules())
    }

    /// Whether its head has rules that it lacks, in force or on their way.
    pub fn is_outdated(&self) -> bool {
        let upgrades = self.head().state().upgrades();
        let known = self.known_rules();
        upgrades.check_known(known).and(upgrades.check_prepared(known)).is_err()
    }
}
