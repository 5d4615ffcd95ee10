//! An index that has packed its history answers as it did before.

use indexer::Index;
use indexer::history::{Entry, Origin, Packing, Position, Record};
use quay_proof::ProvenOutcomes;
use serde_json::Value;

use crate::databases::{Engine, on_both};
use crate::history::Story;
use crate::served::Served;

on_both!(
    every_list_is_as_it_was_while_more_and_more_is_packed,
    every_transfer_is_still_proven_though_neighbours_share_a_certificate,
    damage_to_a_pack_hides_no_entry_and_is_mended,
    packing_waits_for_a_gap_to_be_filled,
);

const PACK_SIZE: usize = 7;

async fn pack(index: &Index, unpacked_entries: usize) {
    while index.pack(Packing { unpacked_entries, pack_size: PACK_SIZE }).await.unwrap() {}
}

async fn entries_of(index: &Index) -> Result<Vec<Entry>, indexer::Error> {
    let (mut entries, mut place) = (Vec::new(), Position::default());
    while let Some(portion) = index.portion_after(place).await? {
        entries.extend(portion.entries);
        place = portion.reached;
    }
    Ok(entries)
}

async fn rows_left(database: &crate::databases::Database) -> usize {
    database.rows().await.iter().filter(|row| row.starts_with("entries ")).count()
}

/// The lists that a few dozen of `entries` are in, of every kind.
fn lists_of(served: &Served, entries: &[Entry]) -> Vec<String> {
    let mut lists = vec!["items".to_owned()];
    for alike in entries.chunk_by(|one, next| one.record.kind() == next.record.kind()) {
        let accounts = alike[0].record.accounts().map(|it| served.world.state.address_of(it));
        lists.extend(accounts.map(|account| format!("account/{account}")));
        lists.extend(match &alike[0].record {
            Record::Deposit(it) => {
                vec![
                    format!("deposit/{}", it.outpoint),
                    format!("transaction/{}", it.outpoint.txid),
                ]
            }
            Record::Withdrawal(it) => {
                vec![format!("withdrawal/{}", it.id), format!("address/{}", it.address)]
            }
            Record::Transfer(it) => {
                vec![
                    format!("request/{}", it.request),
                    format!("block/{}", alike[0].position.height()),
                ]
            }
            _ => Vec::new(),
        });
    }
    lists.sort();
    lists.dedup();
    lists
}

/// Every page of `lists`, in both orders.
async fn pages_of(served: &mut Served, lists: &[String]) -> Vec<Value> {
    let mut pages = Vec::new();
    for (list, order) in lists.iter().flat_map(|list| [(list, "newest"), (list, "oldest")]) {
        let mut cursor = Some(String::new());
        while let Some(query) = cursor {
            let page =
                served.get(&format!("/v1/history/{list}?limit=10&order={order}{query}")).await;
            cursor = page["next_cursor"].as_str().map(|it| format!("&cursor={it}"));
            pages.push(page);
        }
    }
    pages
}

async fn every_list_is_as_it_was_while_more_and_more_is_packed(engine: Engine) {
    let mut served = Story::told(engine).await.served;
    served.scan_keelchain().await;
    let index = served.index.clone().unwrap();
    let entries = entries_of(&index).await.unwrap();
    let lists = lists_of(&served, &entries);
    let pages = pages_of(&mut served, &lists).await;
    for unpacked in [entries.len() / 2, 0] {
        let (meanwhile, ()) = tokio::join!(pages_of(&mut served, &lists), pack(&index, unpacked));
        assert!(meanwhile == pages && pages_of(&mut served, &lists).await == pages);
        assert_eq!(entries_of(&index).await.unwrap(), entries);
        let left = rows_left(served.database.as_ref().unwrap()).await;
        assert!((unpacked..unpacked + PACK_SIZE).contains(&left), "{left} rows are left");
    }
    // What is found on Keelchain a second time is then both in a row and in a pack.
    index.replay("test", Position::default()).await.unwrap();
    served.scan_keelchain().await;
    assert!(pages_of(&mut served, &lists).await == pages);
    assert_eq!(entries_of(&index).await.unwrap(), entries);
}

async fn every_transfer_is_still_proven_though_neighbours_share_a_certificate(engine: Engine) {
    let mut served = Story::told(engine).await.served;
    let (index, mut shared) = (served.index.clone().unwrap(), 0);
    pack(&index, 0).await;
    for entry in entries_of(&index).await.unwrap() {
        let Record::Transfer(transfer) = entry.record else { continue };
        let answer = served.get(&format!("/v1/history/request/{}/proof", transfer.request)).await;
        let proof: ProvenOutcomes = serde_json::from_value(answer["proof"].clone()).unwrap();
        let (height, outcomes) = proof.verify(served.replica.network()).unwrap();
        assert_eq!((height.0, outcomes[0].0), (entry.position.height(), transfer.request));
        shared += proof.ancestors.len();
    }
    assert!(shared > 0, "no proof leads to a later block");
}

async fn damage_to_a_pack_hides_no_entry_and_is_mended(engine: Engine) {
    let mut served = Story::told(engine).await.served;
    let (index, database) = (served.index.clone().unwrap(), served.database.take().unwrap());
    let (entries, lists) = (entries_of(&index).await.unwrap(), ["items".to_owned()]);
    let pages = pages_of(&mut served, &lists).await;
    let scrub = async || {
        let mut below = index.scrub_packs(None).await.unwrap();
        while below.is_some() {
            below = index.scrub_packs(below).await.unwrap();
        }
    };
    pack(&index, 0).await;
    for harmless in [
        "UPDATE pack_terms SET pack = pack | 4096",
        "DELETE FROM pack_terms_copy",
        "DELETE FROM pack_terms",
        "UPDATE packs SET outline = substr(outline, 2)",
        "UPDATE packed SET packs = 1, position = 1",
    ] {
        database.execute(harmless).await;
        assert!(pages_of(&mut served, &lists).await == pages, "{harmless}");
        scrub().await;
    }
    let oldest = "/v1/history/items?order=oldest&limit=100&cursor=0-0";
    for noticed in [
        "UPDATE packs SET number = number | 4096 WHERE number = 2",
        "UPDATE packs SET last_position = 0 WHERE number = 1",
    ] {
        database.execute(noticed).await;
        assert_eq!(served.call(oldest).await.status(), 500, "{noticed}");
        scrub().await;
        assert!(pages_of(&mut served, &lists).await == pages, "{noticed}");
    }

    database.execute("UPDATE packs SET body = substr(body, 2) WHERE number = 2").await;
    assert_eq!(served.call(oldest).await.status(), 500);
    assert!(entries_of(&index).await.is_err());
    while let Some(height) = index.damaged_block(Origin::Quay) {
        let own = entries.iter().filter(|it| it.position.height() == height);
        index.copy(height..=height, own.cloned().collect()).await.unwrap();
    }
    assert_eq!(entries_of(&index).await.unwrap(), entries);
    scrub().await;
    assert!(pages_of(&mut served, &lists).await == pages);
    assert!(rows_left(&database).await < PACK_SIZE);
}

async fn packing_waits_for_a_gap_to_be_filled(engine: Engine) {
    let served = Story::told(Engine::Sqlite).await.served;
    let entries = entries_of(served.index.as_ref().unwrap()).await.unwrap();
    let (database, last) =
        (crate::databases::Database::new(engine), served.replica.head().height().0);
    let index = database.open(served.replica.network().id).await;
    for heights in [10..=last, 1..=9] {
        index.copy(heights, entries.clone()).await.unwrap();
        pack(&index, 0).await;
    }
    assert_eq!(entries_of(&index).await.unwrap(), entries);
    assert!(rows_left(&database).await < PACK_SIZE);
}
