//! Which links are cut, delayed or severed now.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A node at one end of a link, by a number that means the same in every process.
pub(super) type End = usize;

/// Names a fault on links, so that it can be undone while others last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LinkFault(pub(super) u64);

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Rule {
    Cut { victims: BTreeSet<End>, others: BTreeSet<End>, one_way: bool },
    Delay { victims: BTreeSet<End>, delay: Duration },
    Sever { these: BTreeSet<End>, those: BTreeSet<End> },
}

#[derive(Default)]
pub(super) struct Rules(pub BTreeMap<LinkFault, Rule>);

impl Rules {
    pub fn cuts(&self, from: End, to: End) -> bool {
        self.0.values().any(|rule| match rule {
            Rule::Cut { victims, others, one_way } => {
                let outward = |from, to| victims.contains(from) && others.contains(to);
                outward(&from, &to) || (!one_way && outward(&to, &from))
            }
            _ => false,
        })
    }

    pub fn severs(&self, one: End, other: End) -> bool {
        self.0.values().any(|rule| {
            let Rule::Sever { these, those } = rule else { return false };
            let between = |this, that| these.contains(this) && those.contains(that);
            between(&one, &other) || between(&other, &one)
        })
    }

    pub fn delay(&self, from: End, to: End) -> Duration {
        let delay = |rule: &Rule| match rule {
            Rule::Delay { victims, delay } if victims.contains(&from) || victims.contains(&to) => {
                *delay
            }
            _ => Duration::ZERO,
        };
        self.0.values().map(delay).sum()
    }
}
