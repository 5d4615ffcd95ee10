//! Verifying and storing each transaction once for all the nodes in one process.
//!
//! A transaction's id with its witnesses fixes all that its scripts can see, so one verdict holds on
//! every node and every branch. See `journal/keelchain-network.md`.

use crate::transaction::CheckStage;
use crate::{Prepared, Rejection, Submission};
use bitcoin::Wtxid;
use parking_lot::Mutex;
use rayon::prelude::*;
use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

/// It remembers between this much of the newest transactions and twice as much.
const GENERATION_BYTES: usize = 64 << 20;
/// Waking another thread for fewer costs about as much as checking them.
const TRANSACTIONS_PER_THREAD: usize = 16;

type Verdict = Arc<OnceLock<Submission>>;

/// Recent verdicts.
#[derive(Default)]
pub(crate) struct ScriptCache(Mutex<Generations>);

#[derive(Default)]
struct Generations {
    young: HashMap<Wtxid, Verdict>,
    young_bytes: usize,
    old: HashMap<Wtxid, Verdict>,
}

impl ScriptCache {
    /// Checks those that no node has begun to check, and then waits for the rest. It must not be
    /// called on one of Rayon's threads, which those checks need.
    pub fn verify(&self, all: Vec<Result<Prepared, Rejection>>) -> Vec<Submission> {
        let keys = Vec::from_iter(all.iter().map(|prepared| match prepared {
            Ok(Prepared(CheckStage::Unchecked(it, _))) => {
                Some((it.body.compute_wtxid(), it.body.total_size()))
            }
            _ => None,
        }));
        let places = {
            let mut generations = self.0.lock();
            Vec::from_iter(keys.into_iter().map(|key| key.map(|key| generations.place(key))))
        };
        let (mut own, mut verdicts) = (Vec::new(), Vec::new());
        for (prepared, place) in all.into_iter().zip(places) {
            let Some((verdict, is_new)) = place else {
                verdicts.push(Verdict::new(prepared.and_then(Prepared::verify).into()));
                continue;
            };
            own.extend(is_new.then(|| (prepared, verdict.clone())));
            verdicts.push(verdict);
        }
        own.into_par_iter().with_min_len(TRANSACTIONS_PER_THREAD).for_each(
            |(prepared, verdict)| {
                verdict.get_or_init(|| prepared?.verify());
            },
        );
        verdicts.iter().map(|verdict| verdict.wait().clone()).collect()
    }
}

impl Generations {
    /// Where a transaction's verdict goes, and whether the caller must fill it.
    fn place(&mut self, (wtxid, bytes): (Wtxid, usize)) -> (Verdict, bool) {
        if let Some(known) = self.young.get(&wtxid).or_else(|| self.old.get(&wtxid)) {
            return (known.clone(), false);
        }
        if self.young_bytes >= GENERATION_BYTES {
            (self.old, self.young_bytes) = (std::mem::take(&mut self.young), 0);
        }
        self.young_bytes += bytes;
        (self.young.entry(wtxid).or_default().clone(), true)
    }
}
