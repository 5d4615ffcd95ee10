//! Fuzzes the operator's signing log, whose entries a captured Quay chooses.

use std::num::NonZero;

use bitcoin::{OutPoint, Txid, hashes::Hash};
use cosigner::{SignedGraph, SigningStore};
use operator::SigningLog;
use params::KeelHeight;
use quay_state::{bridge::LotId, codec};
use watcher::Mirror;

use crate::Target;

const BEGAN_AT: KeelHeight = KeelHeight(100);

/// Any graphs for a few lots, with restarts between them. Each lot is allowed just its first.
pub fn entries() -> Target {
    let folder = tempfile::tempdir().unwrap();
    let mirror = Mirror::open(folder.path(), NonZero::<u32>::MIN).unwrap();
    let open = move || {
        let signing_log = SigningLog::open(folder.path(), mirror.clone()).unwrap();
        signing_log.begin_at(BEGAN_AT);
        signing_log
    };
    let (mut signing_log, mut inputs) = (None, 0_u64);
    Box::new(move |tape| {
        // Each input has lots of its own, so that it replays alone.
        inputs += 1;
        let (txid, mut firsts) = (Txid::hash(&inputs.to_le_bytes()), [None; 2]);
        tape.repeat(6, |tape| {
            if tape.one_in(64) {
                signing_log = None;
            }
            let (vout, name) = (tape.below(firsts.len()), tape.below(3) as u8);
            let (lot, graph) = (OutPoint::new(txid, vout as u32), codec::decode(&[name; 32]));
            let at = KeelHeight(tape.number(BEGAN_AT.0.into()) as u32);
            let is_due = at >= BEGAN_AT && *firsts[vout].get_or_insert(name) == name;
            let signing_log = signing_log.get_or_insert_with(&open);
            let (deposit, batch) = (OutPoint::null(), graph.unwrap());
            let graph = SignedGraph { lot: LotId(inputs), outpoint: lot, deposit, batch };
            assert_eq!(signing_log.keep_to_one_graph(graph, at).is_ok(), is_due);
        });
    })
}
