//! Executed blocks that are not confirmed yet, kept so that none is executed twice.

use std::{collections::VecDeque, sync::Arc};

use ledger::{Digest, Height};

use crate::Executed;

/// Consensus runs a few blocks ahead of confirmation. A forgotten fork is only executed again.
const MAX_FORKS: usize = 64;

/// Oldest first.
#[derive(Default)]
pub(crate) struct Forks(VecDeque<Arc<Executed>>);

impl Forks {
    pub(crate) fn get(&self, digest: &Digest) -> Option<Arc<Executed>> {
        self.0.iter().rfind(|fork| fork.digest() == *digest).cloned()
    }

    pub(crate) fn insert(&mut self, fork: &Arc<Executed>) {
        if self.get(&fork.digest()).is_none() {
            if self.0.len() == MAX_FORKS {
                self.0.pop_front();
            }
            self.0.push_back(fork.clone());
        }
    }

    /// Forgets the blocks that a confirmation at `height` has settled, one way or the other.
    pub(crate) fn settle(&mut self, height: Height) {
        self.0.retain(|fork| fork.height() > height);
    }
}
