//! Keelchain's answers about what lies before an operator's view, each good for one branch.

use std::{collections::HashMap, hash::Hash};

use quay_state::bridge::{KeelBlockId, View};

/// Each answer covers the chain up to some block. It counts only while the view holds that block,
/// for then the two are of one branch, and no block lies between them.
pub(super) struct Answers<Q, A>(HashMap<Q, (KeelBlockId, A)>);

impl<Q, A> Default for Answers<Q, A> {
    fn default() -> Self {
        Self(HashMap::new())
    }
}

impl<Q: Eq + Hash, A: Copy> Answers<Q, A> {
    pub(super) fn insert(&mut self, as_of: KeelBlockId, question: Q, answer: A) {
        self.0.insert(question, (as_of, answer));
    }

    pub(super) fn get(&self, view: &View, question: &Q) -> Option<A> {
        self.0.get(question).filter(|(as_of, _)| view.holds(*as_of)).map(|(_, answer)| *answer)
    }

    pub(super) fn clear(&mut self) {
        self.0.clear();
    }
}
