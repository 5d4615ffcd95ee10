use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use sha2::{Digest as _, Sha256};

use super::*;

type Table = AccountTable<u8, 1>;
type Model = BTreeMap<AccountId, u8>;

/// A third of these ids differ only in their last bytes, as a cheat's may.
fn id_of(number: u32) -> AccountId {
    let mut id = crate::Digest::of("id", &number).0;
    if number.is_multiple_of(3) {
        id[..20].fill(if number.is_multiple_of(2) { 0 } else { 0xff });
    }
    AccountId(id)
}

/// Makes a block's worth of changes to both, and gives the ids that count as written.
fn change(
    table: &mut Table,
    model: &mut Model,
    random: &mut StdRng,
    ids: &[AccountId],
) -> BTreeSet<AccountId> {
    let mut written = BTreeSet::new();
    for _ in 0..ids.len() >> random.random_range(0..10) {
        let (id, value) = (ids[random.random_range(0..ids.len())], random.random_range(0..4));
        let (had, set) = (model.contains_key(&id), |old: &mut u8| std::mem::replace(old, value));
        match random.random_range(0..5) {
            0 => assert_eq!(table.insert(id, value), model.insert(id, value)),
            1 => assert_eq!(table.remove(&id), model.remove(&id)),
            2 => assert_eq!(table.update(&id, set), model.get_mut(&id).map(set)),
            3 => assert_eq!(table.upsert(id, set), set(model.entry(id).or_default())),
            _ => {
                table.restore(&codec::encode(&id), &[value]).unwrap();
                model.insert(id, value);
                continue;
            }
        }
        written.extend((had || model.contains_key(&id)).then_some(id));
    }
    written
}

fn check(table: &Table, model: &Model, other: &(Table, Model), ids: &[AccountId]) {
    assert_eq!(table.len(), model.len());
    let path =
        |id: &AccountId| <[u8; 32]>::from(Sha256::digest(&**crate::keys::accounts(id).bytes()));
    let by_path = BTreeMap::from_iter(model.iter().map(|row| (path(row.0), row)));
    assert!(table.iter().eq(by_path.values().copied()));
    assert!(ids.iter().all(|id| table.get(id) == model.get(id)));
    let middle = ids[model.len() % ids.len()];
    let rows = crate::WalletRows([table.settled()].into());
    for depth in [0, 3, 7, 64, 200] {
        let subtrie = Subtrie::above(path(&middle), depth);
        let mut expected = Writes::default();
        for (_, (id, value)) in by_path.range(subtrie.paths()) {
            expected.push(&(1_u8, id), Some(value));
        }
        assert!(rows.under(&subtrie.halves().unwrap()).iter().eq(expected.iter()));
    }
    let changes = ids.iter().map(|id| (id, other.1.get(id), model.get(id)));
    assert!(table.changes_since(&other.0).eq(changes.filter(|(_, old, new)| old != new)));
}

#[test]
fn every_version_stays_equal_to_a_plain_map_whatever_its_forks_do() {
    for (seed, count) in (0..).zip([4, 4, 60, 60, 600, 3_000]) {
        let (mut random, ids) =
            (StdRng::seed_from_u64(seed), (0..count).map(id_of).sorted().collect_vec());
        let mut versions = vec![(Table::default(), Model::new())];
        for _ in 0..100 {
            let parent =
                &versions[random.random_range(versions.len().saturating_sub(3)..versions.len())];
            let (mut table, mut model) = parent.clone();
            let written = change(&mut table, &mut model, &mut random, &ids);
            check(&table, &model, parent, &ids);
            let (mut writes, mut expected) = (Writes::default(), Writes::default());
            table.take_writes(1, &mut writes);
            let written = written.iter().sorted_by_key(|id| Place::of(1, **id));
            written.for_each(|id| expected.push(&(1_u8, id), model.get(id)));
            assert!(writes.iter().eq(expected.iter()));
            versions.push((table, model));
        }
        for (table, model) in &versions {
            check(table, model, &versions[random.random_range(0..versions.len())], &ids);
        }
    }
}

#[test]
fn rows_are_restored_in_any_order_into_few_layers() {
    let ids = (0..20_000).map(id_of).sorted().collect_vec();
    let by_path = ids.iter().copied().sorted_by_key(|id| Place::of(1, *id)).collect_vec();
    for order in [
        by_path,
        ids.clone(),
        ids.iter().rev().copied().collect(),
        (0..20_000).map(id_of).collect(),
    ] {
        let mut table = Table::default();
        order.iter().for_each(|id| table.restore(&codec::encode(id), &[7]).unwrap());
        check(&table, &ids.iter().map(|id| (*id, 7)).collect(), &Default::default(), &ids);
        assert!(table.shards.0.iter().all(|shard| shard.0.len() <= 5));
    }
}

#[test]
fn rows_that_come_and_go_leave_nothing_behind() {
    let mut table = Table::default();
    for number in 0..20_000 {
        table.insert(id_of(number + 500), 1_u8);
        table.remove(&id_of(number));
        table.forget_writes();
    }
    assert!(
        table.shards.0.iter().flat_map(|shard| &shard.0).map(|layer| layer.len()).sum::<usize>()
            < 750
    );
}

#[test]
fn a_table_comes_back_from_its_layers_and_from_its_subtries_on_top_of_another() {
    let (mut random, ids) =
        (StdRng::seed_from_u64(1), (0..3_000).map(id_of).sorted().collect_vec());
    let mut versions = vec![(Table::default(), Model::new())];
    for _ in 0..40 {
        let (mut table, mut model) = versions[versions.len() - 1].clone();
        change(&mut table, &mut model, &mut random, &ids);
        table.forget_writes();
        let earlier = &versions[random.random_range(0..versions.len())];

        let mut loaded = earlier.0.clone();
        let mut loaders = loaded.loaders();
        for ([_, shard, level], layer) in table.shards.layers() {
            let loader = &mut loaders[usize::from(shard)].1;
            layer.encoded_parts().for_each(|part| loader.load(level, &part).unwrap());
        }
        loaded.recount();
        check(&loaded, &model, earlier, &ids);

        let mut synced = earlier.0.clone();
        for subtrie in Subtrie::default().halves().unwrap() {
            let rows = crate::WalletRows([table.settled()].into()).under(&[subtrie]);
            let rows = rows.iter().map(|row| (row.key, row.value.unwrap())).collect_vec();
            synced.restore_under(subtrie, &rows).unwrap();
        }
        check(&synced, &model, earlier, &ids);
        versions.push((table, model));
    }
}

#[test]
fn the_total_is_the_sum_of_the_balances_in_every_fork() {
    let (mut random, mut versions) = (StdRng::seed_from_u64(1), vec![AccountTable::default()]);
    for _ in 0..300 {
        let parent = random.random_range(versions.len().saturating_sub(3)..versions.len());
        let mut table: AccountTable<Account, 1> = versions[parent].clone();
        for _ in 0..random.random_range(0..50) {
            let (id, units) = (id_of(random.random_range(0..2_000)), random.random());
            match random.random_bool(0.7) {
                true => table.upsert(id, |it| it.balance = crate::Amount::from_sat(units)),
                false => drop(table.remove(&id)),
            }
        }
        let sum: u128 = table.iter().map(|(_, it)| u128::from(it.balance.to_sat())).sum();
        assert_eq!(table.total_units(), sum);
        table.forget_writes();
        assert_eq!(table.total_units(), sum);
        versions.push(table);
    }
}

#[test]
fn a_held_version_costs_one_copy_of_a_bottom_layer_and_merging_resumes_without_it() {
    type Numbers = AccountTable<u32, 1>;
    let write_all = |table: &mut Numbers, value| {
        for number in 0..4_000_u32 {
            table.insert(AccountId(crate::Digest::of("test", &number).0), value);
            if number % 100 == 99 {
                table.forget_writes();
            }
        }
    };
    let bottoms = |table: &Numbers| table.shards.0.each_ref().map(|shard| shard.0[0].id());
    let mut table = Numbers::default();
    write_all(&mut table, 0);
    let (held, before) = (table.clone(), bottoms(&table));
    let copied = |table: &Numbers| bottoms(table).iter().filter(|id| !before.contains(id)).count();

    (1..4).for_each(|value| write_all(&mut table, value));
    assert_eq!(copied(&table), 1);
    assert!(table.iter().all(|row| *row.1 == 3) && held.iter().all(|row| *row.1 == 0));

    drop(held);
    write_all(&mut table, 4);
    assert_eq!((copied(&table), table.iter().count()), (SHARDS, 4_000));
}
