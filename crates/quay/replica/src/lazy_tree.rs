//! A block's trie, made only when somebody needs its root or a proof.
//!
//! Hashing the writes of many blocks at once visits each branch once, and skips the rows that were
//! overwritten meanwhile. A follower that nobody asks for proofs need not even note those writes.

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use parking_lot::Mutex;
use quay_state::{State, WalletRows};

use crate::tree::{Row, Tree};

/// How long a trie is kept after a proof. Building one costs as much as keeping it for some
/// hundreds of full blocks, so no timing of calls can cost the node much more than always keeping
/// it.
pub const TRIE_KEPT_BLOCKS: u32 = 1_024;

/// Clones share the work of hashing.
#[derive(Clone)]
pub(crate) struct LazyTree {
    layer: Arc<Mutex<Layer>>,
    /// How many more blocks' writes are worth noting. A trie shares it with all its descendants.
    wanted_blocks: Arc<AtomicU32>,
}

#[derive(Clone)]
enum Layer {
    Hashed(Tree),
    Unhashed { parent: LazyTree, changes: Arc<[Row]>, wallets: WalletRows },
    Unbuilt(Arc<State>),
}

impl From<Tree> for LazyTree {
    fn from(tree: Tree) -> Self {
        Self { layer: Arc::new(Mutex::new(Layer::Hashed(tree))), wanted_blocks: Arc::default() }
    }
}

impl LazyTree {
    /// This trie with the `changes` that led to `state` noted. It holds on to all unhashed ancestors,
    /// so the caller must bound how many there are.
    pub(crate) fn with(&self, changes: Arc<[Row]>, state: &State) -> Self {
        _ = self.wanted_blocks.fetch_update(Relaxed, Relaxed, |blocks| blocks.checked_sub(1));
        self.child(Layer::Unhashed { parent: self.clone(), changes, wallets: state.wallet_rows() })
    }

    /// The trie of a later `state`, to be built from all its rows if it is ever needed.
    pub(crate) fn unbuilt(&self, state: &State) -> Self {
        self.child(Layer::Unbuilt(Arc::new(state.clone())))
    }

    fn child(&self, layer: Layer) -> Self {
        Self { layer: Arc::new(Mutex::new(layer)), wanted_blocks: self.wanted_blocks.clone() }
    }

    /// Notes that a proof was asked for.
    pub(crate) fn want(&self) {
        self.wanted_blocks.store(TRIE_KEPT_BLOCKS, Relaxed);
    }

    /// Whether one was asked for lately.
    pub(crate) fn is_wanted(&self) -> bool {
        self.wanted_blocks.load(Relaxed) > 0
    }

    /// Whether [`LazyTree::hashed`] would return at once.
    pub(crate) fn is_hashed(&self) -> bool {
        self.layer.try_lock().is_some_and(|layer| matches!(*layer, Layer::Hashed(_)))
    }

    /// The trie, hashed now if it wasn't yet. Locks are taken from child to parent only, so two
    /// callers can't deadlock.
    pub(crate) fn hashed(&self) -> Tree {
        let mut own = self.layer.lock();
        let mut layer = std::mem::replace(&mut *own, Layer::Hashed(Tree::default()));
        let (mut newest_first, mut newest_wallets) = (Vec::new(), None);
        let mut tree = loop {
            match layer {
                Layer::Hashed(tree) => break tree,
                Layer::Unbuilt(state) => break Tree::of(&state),
                Layer::Unhashed { parent, changes, wallets } => {
                    newest_wallets.get_or_insert(wallets);
                    newest_first.extend_from_slice(&changes);
                    layer = Arc::try_unwrap(parent.layer)
                        .map_or_else(|shared| built(&shared), Mutex::into_inner);
                }
            }
        };
        if let Some(wallets) = newest_wallets.filter(|_| !newest_first.is_empty()) {
            tree = tree.with(&newest_first, wallets);
        }
        *own = Layer::Hashed(tree.clone());
        tree
    }
}

/// A copy of a shared layer. An unbuilt one is built first, once for all who share it.
fn built(shared: &Mutex<Layer>) -> Layer {
    let mut layer = shared.lock();
    if let Layer::Unbuilt(state) = &*layer {
        *layer = Layer::Hashed(Tree::of(state));
    }
    layer.clone()
}
