//! A block's trie, hashed only when somebody needs its root or a proof.
//!
//! Hashing the writes of many blocks at once visits each branch once, and skips the rows that were
//! overwritten meanwhile.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::tree::{Row, Tree};

/// Clones share the work of hashing.
#[derive(Clone)]
pub(crate) struct LazyTree(Arc<Mutex<Layer>>);

#[derive(Clone)]
enum Layer {
    Hashed(Tree),
    Unhashed { parent: LazyTree, changes: Arc<[Row]> },
}

impl From<Tree> for LazyTree {
    fn from(tree: Tree) -> Self {
        Self(Arc::new(Mutex::new(Layer::Hashed(tree))))
    }
}

impl LazyTree {
    /// This trie with `changes` noted. It holds on to all unhashed ancestors, so the caller must
    /// bound how many there are.
    pub(crate) fn with(&self, changes: Arc<[Row]>) -> Self {
        Self(Arc::new(Mutex::new(Layer::Unhashed { parent: self.clone(), changes })))
    }

    /// Whether [`LazyTree::hashed`] would return at once.
    pub(crate) fn is_hashed(&self) -> bool {
        self.0.try_lock().is_some_and(|layer| matches!(*layer, Layer::Hashed(_)))
    }

    /// Locks are taken from child to parent only, so two callers can't deadlock.
    pub(crate) fn hashed(&self) -> Tree {
        let mut own = self.0.lock();
        let mut layer = std::mem::replace(&mut *own, Layer::Hashed(Tree::default()));
        let mut newest_first = Vec::new();
        let mut tree = loop {
            match layer {
                Layer::Hashed(tree) => break tree,
                Layer::Unhashed { parent, changes } => {
                    newest_first.extend_from_slice(&changes);
                    // A trie that nothing else holds is changed in place.
                    layer = Arc::try_unwrap(parent.0)
                        .map_or_else(|shared| shared.lock().clone(), Mutex::into_inner);
                }
            }
        };
        tree.absorb(newest_first);
        *own = Layer::Hashed(tree.clone());
        tree
    }
}
