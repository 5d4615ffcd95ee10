//! The store that nodes use.

use std::collections::VecDeque;

use anyhow::{Context, Result};
use quay_state::{AccountId, Digest, Forge, State, Writes, keys};
use replica::{Row, Tree};

use crate::workload::Rows;

/// How far a sequencer executes ahead of the block that it proves reads by.
const UNCONFIRMED_BLOCKS: usize = 2;

type Proven = (Vec<u8>, quay_proof::Proof);

/// The confirmed version, and then those above it.
pub struct Shipped(VecDeque<(State, Tree)>);

impl Shipped {
    pub fn open(chunks: impl Iterator<Item = Rows>) -> Result<Self> {
        let (mut state, prefix) =
            (State::default(), keys::accounts(&AccountId([0; 32])).bytes()[0]);
        for rows in chunks {
            let mut stored = Writes::default();
            rows.iter().for_each(|(id, account)| stored.push(&(prefix, id), Some(account)));
            state.restore_more(stored.iter().filter_map(|row| Some((row.key, row.value?))))?;
        }
        let tree = Tree::of(&state);
        Ok(Self([(state, tree)].into()))
    }

    /// Reads and writes each row, confirms the block [`UNCONFIRMED_BLOCKS`] below, and gives the root.
    pub fn execute(&mut self, writes: &Rows) -> Result<Digest> {
        let (state, tree) = &self.0[self.0.len() - 1];
        let mut state = state.clone();
        for (id, account) in writes {
            state.accounts.update(id, |old| old.clone_from(account)).context("no such account")?;
        }
        let changes = Row::each(&mut Vec::from_iter(state.take_writes().iter()));
        let tree = tree.with(&changes, state.wallet_rows());
        let root = tree.root();
        self.0.push_back((state, tree));
        if self.0.len() > UNCONFIRMED_BLOCKS + 1 {
            self.0.pop_front();
        }
        Ok(root)
    }

    /// The confirmed root, with each account's value and proof under it.
    pub fn prove(&self, accounts: &[AccountId]) -> Result<(Digest, Vec<Proven>)> {
        let (state, tree) = &self.0[0];
        let proofs = accounts.iter().map(keys::accounts).map(|key| {
            (state.read(key.bytes()).unwrap_or_default().to_vec(), tree.prove(key.bytes()))
        });
        Ok((tree.root(), proofs.collect()))
    }
}
