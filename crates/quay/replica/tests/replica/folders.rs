//! A folder that starts from a converted state, and reading a stopped replica's.

use quay_proof::Run;
use quay_state::{Forge, Genesis, QuayHeight, SequencerIndex, bridge::RULES_VERSION};
use replica::{CarriedBlock, ConfirmError, Head, Options, Replica, StoreError, stopped};
use tempfile::TempDir;

use crate::chain::{Chain, assert_same_head};

/// A folder in which today's rules begin after `chain`'s two blocks, and those blocks.
fn converted(chain: &Chain) -> (TempDir, [Run; 2]) {
    let (folder, runs) = (tempfile::tempdir().unwrap(), [chain.grow(1, 0), chain.grow(1, 0)]);
    let mut state = chain.leader.head().state().clone();
    state.rules_began.insert(RULES_VERSION, QuayHeight(3));
    state.take_writes();
    let head = Head::saved(chain.leader.head().certified().unwrap(), state);
    let carried = runs.clone().map(|Run { blocks, certificate }| CarriedBlock {
        header: blocks[0].header.clone(),
        facts: None,
        ids: Vec::new(),
        outcomes: Vec::new(),
        certificate: Some(certificate),
    });
    replica::write_folder(folder.path(), &head, &chain.leader.succession(), carried.into())
        .unwrap();
    (folder, runs)
}

fn open(folder: &TempDir, genesis: &Genesis) -> Replica {
    Replica::open(folder.path(), genesis, Options::default()).unwrap()
}

#[test]
fn a_converted_replica_serves_nothing_that_its_header_misnames_and_goes_on_from_the_next_block() {
    let chain = Chain::new(3);
    let (folder, runs) = converted(&chain);
    let replica = open(&folder, &chain.genesis);
    let rules = [quay_state::keys::rules(&()).bytes().clone()];
    assert!(replica.read(&rules).is_none() && replica.snapshot().is_none());
    assert!(replica.runs_after(QuayHeight(1), 1).is_err());
    assert_eq!(replica.facts_after(QuayHeight(1), 1), runs[1].blocks);

    let parent = replica.head().executed;
    let built = replica.build(&parent, 9, SequencerIndex(0), None, [chain.pay(0, 5)]).unwrap();
    let run = chain.certify(vec![built.block]);
    replica.confirm(vec![run.clone()]).unwrap();
    drop(replica);
    let replica = open(&folder, &chain.genesis);
    assert!(replica.read(&rules).is_some());
    assert_eq!(replica.runs_after(QuayHeight(2), 1).unwrap(), [run]);
}

#[test]
fn a_converted_replica_takes_no_snapshot_that_has_not_been_converted() {
    let chain = Chain::new(3);
    let (folder, _) = converted(&chain);
    chain.grow(1, 0);
    let refusal = open(&folder, &chain.genesis).install(chain.download(|_| ()).unwrap());
    assert!(matches!(refusal, Err(ConfirmError::EarlierRules(_))), "{refusal:?}");
}

#[test]
fn a_converted_replica_whose_checkpoint_is_damaged_starts_again_from_the_genesis() {
    let chain = Chain::new(3);
    let (folder, _) = converted(&chain);
    std::fs::write(folder.path().join("checkpoint.v3.redb"), [7; 4096]).unwrap();
    assert_eq!(open(&folder, &chain.genesis).head().height(), QuayHeight::GENESIS);
}

#[test]
fn a_stopped_replicas_folder_gives_the_state_after_its_last_block() {
    let (chain, folder) = (Chain::new(3), tempfile::tempdir().unwrap());
    let replica = open(&folder, &chain.genesis);
    replica.confirm(vec![chain.grow(2, 3)]).unwrap();
    assert_same_head(&replica, &chain.leader);
    assert!(matches!(stopped::head(folder.path(), &chain.genesis), Err(StoreError::Running)));
    drop(replica);
    let (head, _) = stopped::head(folder.path(), &chain.genesis).unwrap();
    assert_eq!(head.certified(), chain.leader.head().certified());
    assert!(head.state().entries().eq(chain.leader.head().state().entries()));
}
