use std::collections::BTreeMap;

use proptest::prelude::*;
use quay_state::{Account, AccountId, Amount, Forge, Write, Writes, bridge::WithdrawalId, keys};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;

impl Tree {
    fn changed(&self, changes: &[Row]) -> Self {
        self.with(changes, WalletRows::default())
    }
}

/// The root as the library computes it from nothing, with no cache.
fn plain_root(rows: impl Iterator<Item = Row>) -> Digest {
    let mut rows = Vec::from_iter(rows);
    rows.sort_by_key(|row| row.path);
    let leaves = rows.iter().map(|row| (row.path, row.value_hash));
    Digest(nomt_core::update::build_trie::<Hasher>(0, leaves, |_| ()))
}

fn batch() -> impl Strategy<Value = BTreeMap<u8, Option<Vec<u8>>>> {
    let value = |kept| prop::option::weighted(kept, prop::collection::vec(any::<u8>(), 0..4));
    prop_oneof![
        prop::collection::btree_map(0..64u8, value(0.9), 0..50),
        prop::collection::btree_map(0..64u8, value(0.02), 0..64),
    ]
}

proptest! {
    #[test]
    fn every_version_has_the_root_size_and_proofs_of_its_entries(
        batches in prop::collection::vec(batch(), 1..8),
    ) {
        let mut versions = vec![(Tree::default(), BTreeMap::new())];
        for batch in batches {
            let (tree, mut model) = versions[versions.len() - 1].clone();
            let rows = batch.iter().map(|(key, value)| Row::new(&[*key], value.as_deref()));
            let tree = tree.changed(&Vec::from_iter(rows));
            model.retain(|key, _| !batch.contains_key(key));
            model.extend(batch.into_iter().filter_map(|(key, value)| Some((key, value?))));
            versions.push((tree, model));
        }
        for (tree, model) in versions {
            let rows = model.iter().map(|(key, value)| Row::new(&[*key], Some(value)));
            prop_assert_eq!(tree.root(), plain_root(rows));
            let size_bytes: usize = model.values().map(|value| 1 + value.len()).sum();
            prop_assert_eq!(tree.size_bytes(), size_bytes as u64);
            for key in 0..64 {
                let (proof, value) = (tree.prove(&[key]), model.get(&key).map(Vec::as_slice));
                prop_assert!(proof.shows(tree.root(), &[key], value));
                prop_assert!(!proof.shows(tree.root(), &[key], Some(b"forged")));
                prop_assert_eq!(proof.shows(tree.root(), &[key], None), value.is_none());
            }
        }
    }
}

#[test]
fn a_change_that_threads_share_gives_the_trie_that_one_thread_does() {
    let keys = Vec::from_iter((0..10_000_u32).map(u32::to_be_bytes));
    let (mut shared, mut alone) = (Tree::default(), Tree::default());
    for round in 0..3 {
        let write = |(number, key): (usize, _)| {
            let value = (!(number + round).is_multiple_of(3)).then_some(&keys[round][..]);
            Write { key: <[u8; 4]>::as_slice(key), value }
        };
        let mut writes = Vec::from_iter(keys.iter().enumerate().map(write));
        writes.chunks_mut(100).for_each(|few| alone = alone.changed(&Row::each(few)));
        shared = shared.changed(&Row::each(&mut writes));
        assert_eq!((shared.root(), shared.size_bytes()), (alone.root(), alone.size_bytes()));

        let kept = writes.iter().filter(|write| write.value.is_some());
        assert_eq!(shared.root(), plain_root(kept.map(|write| Row::new(write.key, write.value))));
    }
}

#[test]
fn rows_made_together_are_those_made_alone() {
    let mut writes = Writes::default();
    for number in 0..2_000_u64 {
        let value = (number % 7 > 0).then(|| vec![1_u8; number as usize % 5 * 40]);
        let queued = quay_state::keys::queued(&quay_state::bridge::WithdrawalId(0)).bytes()[0];
        let table = if number % 11 == 0 { 1 } else { queued };
        writes.push(&(table, number), value.as_ref());
    }
    let mut alone = Vec::from_iter(writes.iter().map(|write| Row::new(write.key, write.value)));
    let mut together = Row::each(&mut Vec::from_iter(writes.iter()));
    alone.sort_by_key(|row| row.path);
    together.sort_by_key(|row| row.path);
    assert_eq!(together, alone);
}

/// Processors that hash side by side must agree with those that don't, wherever the padding falls.
#[test]
fn values_of_every_length_hash_together_as_they_do_alone() {
    let bytes = Vec::from_iter((0..50_000_u32).map(|at| (at % 251) as u8));
    for length in (0..300).chain([8_191, 8_192, 49_152]) {
        let values = Vec::from_iter((0..=length % 40).map(|start| &bytes[start..start + length]));
        let alone = values.iter().map(|value| quay_proof::Leaf::new(b"key", value).value_hash.0);
        assert!(super::rows::hash_each(&values).eq(alone), "{length} bytes");
    }
}

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

/// Half of these keys are spread evenly, and half lie in runs under one prefix.
fn key_of(number: u64) -> Vec<u8> {
    match number % 2 {
        0 => quay_state::keys::queued(&quay_state::bridge::WithdrawalId(number)).bytes().to_vec(),
        _ => quay_state::codec::encode(&(1_u8, number)),
    }
}

fn child_of((tree, model): &(Tree, Model), random: &mut StdRng, keys: u64) -> (Tree, Model) {
    let (mut model, mut rows, kept) = (model.clone(), Vec::new(), random.random::<f64>());
    for _ in 0..random.random_range(0..keys / 4) {
        let key = key_of(random.random_range(0..keys));
        let value =
            random.random_bool(kept).then(|| vec![random.random(); random.random_range(0..4)]);
        rows.push(Row::new(&key, value.as_deref()));
        match value {
            Some(value) => model.insert(key, value),
            None => model.remove(&key),
        };
    }
    rows.reverse();
    (tree.changed(&rows), model)
}

fn check((tree, model): &(Tree, Model), keys: impl Iterator<Item = u64>) {
    assert_eq!(
        tree.root(),
        plain_root(model.iter().map(|(key, value)| Row::new(key, Some(value))))
    );
    let size_bytes: usize = model.iter().map(|(key, value)| key.len() + value.len()).sum();
    assert_eq!(tree.size_bytes(), size_bytes as u64);
    for key in keys.map(key_of) {
        assert!(tree.prove(&key).shows(tree.root(), &key, model.get(&key).map(Vec::as_slice)));
    }
}

#[test]
fn no_version_changes_while_threads_fork_compact_and_drop_the_others() {
    for keys in [8, 100, 2_000] {
        let versions = parking_lot::Mutex::new(vec![(Tree::default(), Model::new()); 8]);
        let fork_often = |seed| {
            let (mut random, mut held) = (StdRng::seed_from_u64(seed), Vec::new());
            for round in 0..100 {
                let parent = versions.lock()[random.random_range(0..8)].clone();
                let child = child_of(&parent, &mut random, keys);
                check(&parent, (0..20).map(|_| random.random_range(0..keys)));
                held.extend((round % 20 == 0).then(|| child.clone()));
                versions.lock()[random.random_range(0..8)] = child;
            }
            held
        };
        let held = std::thread::scope(|scope| {
            [1, 2, 3].map(|seed| scope.spawn(move || fork_often(seed))).map(|it| it.join().unwrap())
        });
        held.iter().flatten().chain(&*versions.lock()).for_each(|version| check(version, 0..keys));
    }
}

#[test]
fn neither_the_newest_version_nor_a_held_one_grows_with_the_blocks() {
    let row =
        |number: u64, block: u64| Row::new(&key_of(2 * number + 1), Some(&block.to_le_bytes()));
    let held = Tree::default().changed(&Vec::from_iter((0..20_000).map(|number| row(number, 0))));
    let (mut tree, mut random) = (held.clone(), StdRng::seed_from_u64(1));
    for block in 1..1_000 {
        tree = tree
            .changed(&Vec::from_iter((0..100).map(|_| row(random.random_range(0..20_000), block))));
        for version in [&tree, &held] {
            assert!(version.0.shards.iter().map(Shard::arena_bytes).sum::<usize>() < 20_000 * 160);
        }
    }
}

/// Each of these blocks is small beside the trie, so arenas last, and their places are reused.
#[test]
fn no_version_changes_while_its_ancestors_and_rivals_places_are_reused() {
    const KEYS: u64 = 2_000;
    let mut random = StdRng::seed_from_u64(1);
    let mut versions = vec![(Tree::default(), Model::new())];
    (0..20).for_each(|_| versions[0] = child_of(&versions[0], &mut random, KEYS));
    for _ in 0..300 {
        let newest = versions.len() - 1;
        let parent = if random.random_bool(0.2) { random.random_range(0..=newest) } else { newest };
        versions.push(child_of(&versions[parent], &mut random, KEYS / 20));
        while versions.len() > random.random_range(2..6) {
            versions.remove(usize::from(random.random_bool(0.2)));
        }
        versions.iter().for_each(|version| check(version, 0..KEYS / 20));
    }
    versions.iter().for_each(|version| check(version, 0..KEYS));
}

#[test]
fn rewriting_the_same_rows_needs_no_compaction_while_old_versions_are_dropped() {
    let rows = |count: u64, block: u64| {
        let row = |number| Row::new(&key_of(2 * number + 1), Some(&block.to_le_bytes()));
        Vec::from_iter((0..count).map(row))
    };
    let mut versions = [(); 3].map(|()| Tree::default().changed(&rows(50_000, 0)));
    for block in 1..300 {
        versions.rotate_left(1);
        versions[2] = versions[1].changed(&rows(100, block));
        let mut shards = versions[1].0.shards.iter().zip(&versions[2].0.shards);
        assert!(block < 20 || shards.all(|(old, new)| old.shares_arena_with(new)), "block {block}");
    }
}

fn wallet(number: u64) -> AccountId {
    AccountId(Digest::of("wallet", &number).0)
}

fn holding(units: u64) -> Account {
    Account { balance: Amount::from_sat(units), ..Account::default() }
}

/// An account whose row is as large as so many `gaps` between its nonces make it.
fn with_gaps(units: u64, gaps: u64) -> Account {
    let runs = vec![(1_u64, 0_u64, quay_state::Expiry(1)); gaps as usize + 1];
    quay_state::codec::decode(&quay_state::codec::encode(&(units, Some((0_u32, runs))))).unwrap()
}

fn after_writes(tree: &Tree, state: &mut State) -> Tree {
    let changes = Row::each(&mut Vec::from_iter(state.take_writes().iter()));
    tree.with(&changes, state.wallet_rows())
}

#[test]
fn forks_that_read_wallets_from_their_tables_have_the_roots_and_proofs_of_their_rows() {
    let keys_of = |number| {
        let (id, withdrawal) = (&wallet(number), &WithdrawalId(number));
        [
            keys::accounts(id).bytes(),
            keys::newest_withdrawals(id).bytes(),
            keys::queued(withdrawal).bytes(),
        ]
        .map(Clone::clone)
    };
    for wallets in [3, 40, 3_000] {
        let mut random = StdRng::seed_from_u64(wallets);
        let mut versions = vec![(Tree::default(), State::default())];
        for _ in 0..60 {
            let parent = random.random_range(versions.len().saturating_sub(3)..versions.len());
            let ((tree, mut state), kept) = (versions[parent].clone(), random.random::<f64>());
            for _ in 0..=wallets >> random.random_range(0..6) {
                let (number, value) =
                    (random.random_range(0..wallets), 1 << random.random_range(0..40));
                let (id, withdrawal) = (wallet(number), WithdrawalId(number));
                match (random.random_range(0..4), random.random_bool(kept)) {
                    (0, true) => _ = state.queued.insert(withdrawal, ()),
                    (0, false) => _ = state.queued.remove(&withdrawal),
                    (1, true) => _ = state.newest_withdrawals.insert(id, WithdrawalId(value)),
                    (1, false) => _ = state.newest_withdrawals.remove(&id),
                    (_, true) => {
                        _ = state
                            .accounts
                            .insert(id, with_gaps(value, u64::from(value % 7 == 1) * 100))
                    }
                    (_, false) => _ = state.accounts.remove(&id),
                }
            }
            versions.push((after_writes(&tree, &mut state), state));
        }
        for (tree, state) in &versions {
            let rows = Vec::from_iter(state.entries().map(|it| Row::new(&it.key, Some(&it.value))));
            let size_bytes = rows.iter().map(|row| u64::from(row.size_bytes)).sum();
            let root = plain_root(rows.into_iter());
            for tree in [tree, &Tree::of(state)] {
                assert_eq!((tree.root(), tree.size_bytes()), (root, size_bytes));
                for key in (0..20).flat_map(|_| keys_of(random.random_range(0..wallets))) {
                    assert!(tree.prove(&key).shows(root, &key, state.read(&key).as_deref()));
                }
            }
        }
    }
}

#[test]
fn a_trie_takes_less_for_each_wallet_than_a_copy_of_its_row_would() {
    const WALLETS: u64 = 100_000;
    let (mut state, mut random) = (State::default(), StdRng::seed_from_u64(1));
    (0..WALLETS).for_each(|number| _ = state.accounts.insert(wallet(number), holding(0)));
    state.take_writes();
    let mut tree = Tree::of(&state);
    for block in 1..300 {
        for _ in 0..100 {
            state.accounts.insert(wallet(random.random_range(0..WALLETS)), holding(block));
        }
        tree = after_writes(&tree, &mut state);
        let bytes: usize = tree.0.shards.iter().map(Shard::arena_bytes).sum();
        assert!(bytes < WALLETS as usize * size_of::<Row>(), "{bytes} bytes at block {block}");
    }
}

#[test]
fn an_outline_is_small_and_ends_only_where_few_rows_are_left() {
    const WALLETS: u64 = 100_000;
    const UNCUT_ROWS: usize = 200;
    let mut state = State::default();
    (0..WALLETS).for_each(|number| _ = state.accounts.insert(wallet(number), holding(0)));
    state.take_writes();
    let tree = Tree::of(&state);
    let outline = tree.outline(UNCUT_ROWS as u64 * u64::from(rows::DROPPABLE_BYTES_MAX));
    let bytes = |tree: &Tree| tree.0.shards.iter().map(Shard::arena_bytes).sum::<usize>();
    assert!(bytes(&outline.0) < bytes(&tree) / 20);
    for path in (0..1_000).map(|number| Leaf::path_of(&key_of(number)).0) {
        let siblings = outline.siblings(&path);
        assert!(tree.prove_path(path).siblings.starts_with(&siblings));
        let rest = state.wallet_rows().under(&[Subtrie::above(path, siblings.len() as u8)]);
        assert!(rest.iter().len() <= UNCUT_ROWS);
    }
}

/// It is given other tables, in which only the large accounts differ.
#[test]
fn no_proof_hashes_a_large_account_again() {
    let mut state = State::default();
    (0..500).for_each(|number| {
        _ = state.accounts.insert(wallet(number), with_gaps(1, number % 2 * 100))
    });
    let (tree, mut other) = (Tree::of(&state), state.clone());
    (0..250).for_each(|half| _ = other.accounts.insert(wallet(2 * half + 1), holding(0)));
    let tree = tree.with(&[], other.wallet_rows());
    for key in (0..500).map(|number| keys::accounts(&wallet(number))) {
        let (key, root) = (key.bytes(), tree.root());
        assert!(tree.prove(key).shows(root, key, state.read(key).as_deref()));
    }
}
