//! Converting a folder of the earlier release. Empty blocks, and accounts that have spent nothing,
//! are encoded now as they were then. `passage::` in the cluster tests has that release's own files.

use quay_proof::Run;
use quay_state::{Outcome, QuayHeight, SequencerIndex, codec};
use replica::conversion::{ConversionError, convert, last_state, undo};
use replica::{FINAL_STATE_FILE, FinalState, Flush, Options, Replica};
use store::{Store, Table};
use tempfile::TempDir;

use crate::chain::{Chain, assert_same_head};

fn final_state(chain: &Chain) -> FinalState {
    let head = chain.leader.head();
    let entries = head.state().entries().collect();
    FinalState { handovers: Vec::new(), head: head.certified().unwrap(), entries }
}

fn old_folder(runs: &[Run]) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    let log = Store::open(&folder.path().join("blocks.v1.redb")).unwrap();
    for Run { blocks, certificate } in runs {
        let row = codec::encode(&(Some(certificate), Vec::<Outcome>::new(), &blocks[0]));
        let height = blocks[0].header.height.0.to_be_bytes();
        log.write(|batch| batch.insert(Table(1), &height, &row)).unwrap();
    }
    folder
}

#[test]
fn a_final_state_is_refused_by_a_folder_that_holds_a_later_block_or_a_rival() {
    let chain = Chain::new(3);
    let (first, stale) = (chain.grow(1, 0), final_state(&chain));
    let folder = old_folder(&[first, chain.grow(1, 0)]);
    let refusal = convert(folder.path(), &chain.genesis, &stale).err().unwrap();
    assert!(matches!(refusal, ConversionError::Ahead { held: QuayHeight(2), .. }), "{refusal}");

    let other = Chain::new(3);
    let parent = other.leader.head().executed;
    let block = other.leader.build(&parent, 6, SequencerIndex(0), None, []).unwrap().block;
    other.leader.confirm(vec![other.certify(vec![block])]).unwrap();
    other.grow(1, 0);
    let refusal = convert(folder.path(), &chain.genesis, &final_state(&other)).err().unwrap();
    assert!(matches!(refusal, ConversionError::Unrelated), "{refusal}");
    assert!(convert(folder.path(), &chain.genesis, &final_state(&chain)).is_ok());
}

#[test]
fn a_converted_replica_serves_nothing_that_its_header_misnames_and_goes_on_from_the_next_block() {
    let chain = Chain::new(3);
    let runs = [chain.grow(1, 0), chain.grow(1, 0)];
    let folder = old_folder(&runs);
    convert(folder.path(), &chain.genesis, &final_state(&chain)).unwrap();
    let open = || Replica::open(folder.path(), &chain.genesis, Options::default()).unwrap();

    let replica = open();
    let rules = [quay_state::keys::rules(&()).bytes().clone()];
    assert!(replica.read(&rules).is_none() && replica.snapshot().is_none());
    assert!(replica.runs_after(QuayHeight(1), 1).is_err());
    assert_eq!(replica.facts_after(QuayHeight(1), 1), runs[1].blocks);

    let parent = replica.head().executed;
    let built = replica.build(&parent, 9, SequencerIndex(0), None, [chain.pay(0, 5)]).unwrap();
    let run = chain.certify(vec![built.block]);
    replica.confirm(vec![run.clone()]).unwrap();
    drop(replica);
    let replica = open();
    assert!(replica.read(&rules).is_some());
    assert_eq!(replica.runs_after(QuayHeight(2), 1).unwrap(), [run]);
}

fn converted(chain: &Chain) -> TempDir {
    let folder = old_folder(&[chain.grow(1, 0), chain.grow(1, 0)]);
    convert(folder.path(), &chain.genesis, &final_state(chain)).unwrap();
    folder
}

#[test]
fn the_first_block_under_new_rules_is_saved_at_once_and_needs_no_final_state() {
    let chain = Chain::new(3);
    let folder = converted(&chain);
    let lazy = || Options { flush: Flush::Lazily, ..Options::default() };
    let open = || Replica::open(folder.path(), &chain.genesis, lazy()).unwrap();
    let replica = open();
    let built = replica.build(&replica.head().executed, 9, SequencerIndex(0), None, []).unwrap();
    replica.confirm(vec![chain.certify(vec![built.block])]).unwrap();
    assert_eq!(replica.durable_height(), QuayHeight(3));
    drop(replica);

    assert!(matches!(undo(folder.path()), Err(ConversionError::GoneOn)));
    std::fs::remove_file(folder.path().join(FINAL_STATE_FILE)).unwrap();
    assert_eq!(open().head().height(), QuayHeight(3));
}

#[test]
fn a_replica_whose_final_state_is_damaged_starts_again_from_the_genesis() {
    let chain = Chain::new(3);
    let folder = converted(&chain);
    let file = folder.path().join(FINAL_STATE_FILE);
    let mut bytes = std::fs::read(&file).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    std::fs::write(&file, bytes).unwrap();
    let replica = Replica::open(folder.path(), &chain.genesis, Options::default()).unwrap();
    assert_eq!(replica.head().height(), QuayHeight::GENESIS);
}

#[test]
fn a_stopped_replicas_folder_gives_the_state_after_its_last_block() {
    let (chain, folder) = (Chain::new(3), tempfile::tempdir().unwrap());
    let replica = Replica::open(folder.path(), &chain.genesis, Options::default()).unwrap();
    replica.confirm(vec![chain.grow(2, 3)]).unwrap();
    assert_same_head(&replica, &chain.leader);
    assert!(matches!(last_state(folder.path(), &chain.genesis), Err(ConversionError::Running)));
    drop(replica);
    let last = last_state(folder.path(), &chain.genesis).unwrap().unwrap();
    assert!(last.to_file() == final_state(&chain).to_file());
}
