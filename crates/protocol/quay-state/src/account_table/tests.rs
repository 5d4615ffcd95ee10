use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;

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
    table: &mut AccountTable<u8>,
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

fn check(
    table: &AccountTable<u8>,
    model: &Model,
    other: &(AccountTable<u8>, Model),
    ids: &[AccountId],
) {
    assert_eq!(table.len(), model.len());
    assert!(table.iter().eq(model));
    assert!(ids.iter().all(|id| table.get(id) == model.get(id)));
    let middle = ids[model.len() % ids.len()];
    assert!(table.after(Some(middle)).eq(model.iter().filter(|(id, _)| **id > middle)));
    let changes = ids.iter().map(|id| (id, other.1.get(id), model.get(id)));
    assert!(table.changes_since(&other.0).eq(changes.filter(|(_, old, new)| old != new)));
}

#[test]
fn every_version_stays_equal_to_a_plain_map_whatever_its_forks_do() {
    for (seed, count) in (0..).zip([4, 4, 60, 60, 600, 3_000]) {
        let (mut random, ids) =
            (StdRng::seed_from_u64(seed), (0..count).map(id_of).sorted().collect_vec());
        let mut versions = vec![(AccountTable::default(), Model::new())];
        for _ in 0..100 {
            let parent =
                &versions[random.random_range(versions.len().saturating_sub(3)..versions.len())];
            let (mut table, mut model) = parent.clone();
            let written = change(&mut table, &mut model, &mut random, &ids);
            check(&table, &model, parent, &ids);
            let (mut writes, mut expected) = (Writes::default(), Writes::default());
            table.take_writes(1, &mut writes);
            written.iter().for_each(|id| expected.push(&(1_u8, id), model.get(id)));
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
    for order in
        [ids.clone(), ids.iter().rev().copied().collect(), (0..20_000).map(id_of).collect()]
    {
        let mut table = AccountTable::default();
        order.iter().for_each(|id| table.restore(&codec::encode(id), &[7]).unwrap());
        check(&table, &ids.iter().map(|id| (*id, 7)).collect(), &Default::default(), &ids);
        assert!(table.shards.0.iter().all(|layers| layers.len() <= 5));
    }
}

#[test]
fn rows_that_come_and_go_leave_nothing_behind() {
    let mut table = AccountTable::default();
    for number in 0..20_000 {
        table.insert(id_of(number + 500), 1_u8);
        table.remove(&id_of(number));
        table.forget_writes();
    }
    assert!(table.shards.0.iter().flatten().map(|layer| layer.len()).sum::<usize>() < 750);
}
