//! Rules that a replica doesn't know.

use std::num::NonZeroU32;

use quay_state::{Forge, Genesis, bridge::Upgrades};
use replica::{ConfirmError, Options, Replica, StoreError};

use crate::chain::{Chain, assert_same_head, forgetful};

fn under_version_2() -> Chain {
    Chain::adjusted(10, |genesis| {
        let mut state = genesis.state().unwrap();
        state.upgrades.insert((), Upgrades::at(2));
        Genesis::new(state.rules().clone(), &state)
    })
}

fn old() -> Options {
    Options { pretend_rules: NonZeroU32::new(1), ..forgetful() }
}

#[test]
fn it_takes_no_block_or_snapshot_under_them_and_calls_neither_invalid() {
    let chain = under_version_2();
    let (run, snapshot) = (chain.grow(1, 1), chain.download(|_| {}).unwrap());
    let [by_block, by_snapshot] = [(); 2].map(|()| chain.follower(old()));
    for refusal in [by_block.confirm(vec![run]), by_snapshot.install(snapshot)] {
        let Err(ConfirmError::UnknownRules(unknown)) = refusal else { panic!("{refusal:?}") };
        assert_eq!((unknown.version, unknown.known), (2, 1));
    }
    assert_eq!([by_block, by_snapshot].map(|it| it.head().height().0), [0, 0]);
}

#[test]
fn an_older_release_refuses_a_disk_that_has_passed_them_and_leaves_it_whole() {
    for by_snapshot in [false, true] {
        let (chain, folder) = (under_version_2(), tempfile::tempdir().unwrap());
        let open = |options| Replica::open(folder.path(), &chain.genesis, options);
        let runs = (0..20).map(|_| chain.grow(1, 5)).collect();
        match by_snapshot {
            true => open(forgetful()).unwrap().install(chain.download(|_| {}).unwrap()).unwrap(),
            false => open(forgetful()).unwrap().confirm(runs).unwrap(),
        }
        let refusal = open(old()).err().unwrap();
        assert!(matches!(refusal, StoreError::TooNew(_)), "{refusal}");
        assert_same_head(&open(forgetful()).unwrap(), &chain.leader);
    }
}

#[test]
fn it_leaves_its_last_state_in_the_checkpoint_as_it_stops_for_them() {
    let (chain, folder) = (Chain::new(10), tempfile::tempdir().unwrap());
    let open = || Replica::open(folder.path(), &chain.genesis, Options::default()).unwrap();
    let replica = open();
    replica.confirm(vec![chain.grow(2, 3)]).unwrap();
    assert!(replica.heed(Upgrades::at(replica.known_rules() + 1)).is_err());
    drop(replica);
    std::fs::remove_file(folder.path().join("blocks.v3.redb")).unwrap();
    assert_same_head(&open(), &chain.leader);
}
