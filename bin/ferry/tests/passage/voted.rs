//! The bridges that releases b1c5baa3 and 2212981f stored, which their members had halted by the vote.

use std::{collections::BTreeSet, fs};

use futures::future::join_all;
use quay_state::bridge::{RULES_VERSION, Upgrades};

use super::refusals::files_in;
use super::town::Town;
use super::{AT_THE_HALT, AWAY, history_of, is_well, items};
use crate::ceremony::party::field;

const FROM_S0: &str = "--from ../s0/data/replica/final-state";

#[tokio::test(flavor = "multi_thread")]
async fn each_node_converts_its_own_folder_and_the_bridge_goes_on_whole_from_rules_3() {
    go_on_whole(&Town::stored_by("b1c5baa3")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn each_node_converts_its_own_folder_and_the_bridge_goes_on_whole_from_rules_4() {
    go_on_whole(&Town::stored_by("2212981f")).await;
}

async fn go_on_whole(town: &Town) {
    let old = &town.stored["answers"];
    let reports = join_all(AT_THE_HALT.map(|name| town.upgrade(name, ""))).await;
    let reports = Vec::from_iter(reports.into_iter().map(Result::unwrap));
    let roots = BTreeSet::from_iter(reports[..7].iter().map(|it| field(it, "New root")));
    assert_eq!(roots.len(), 1, "{reports:?}");

    let _shop = town.serve_as("shop", axum::Router::new().fallback(async || ()));
    let mut nodes = vec![town.start_keelchain()];
    nodes.extend(AT_THE_HALT.map(|name| town.start(name)));
    for name in AT_THE_HALT {
        town.until(name, "/health", |it| it["ready"] == true && it["rules"] == RULES_VERSION).await;
    }
    super::check_what_was_there(town).await;
    let policy = town.party("exchange").run("wallet policy show --json").await;
    let policy: serde_json::Value = serde_json::from_str(&policy).unwrap();
    for path in ["/owners", "/threshold", "/hot_key/key", "/hot_key/daily_limit"] {
        assert_eq!(policy.pointer(path).unwrap(), town.stored["policy"].pointer(path).unwrap());
    }

    for name in AWAY {
        assert!(town.upgrade(name, "").await.unwrap_err().contains("give --from"));
        town.upgrade(name, FROM_S0).await.unwrap();
        nodes.push(town.start(name));
    }
    super::end_open_work(town).await;

    // The first was made before the halt, and Alice was killed while she made the second.
    let (alice, [till, bob]) = (town.party("alice"), ["till", "bob"].map(|it| town.account(it)));
    alice.run(&format!("wallet send --yes 1 {till} --id capital-of-till")).await;
    alice.run(&format!("wallet send --yes 0.07 {bob} --memo unfinished --id unfinished")).await;
    town.party("bob").run("wallet withdraw 0.1 --yes").await;
    // Keelchain lost its mempool as it stopped.
    if let Some(txid) = town.stored["keelchain_payments"]["unmined"]["answer"]["txid"].as_str() {
        alice.run(&format!("wallet bump {txid} --yes")).await;
    }
    alice.run("wallet deposit 1 --yes").await;
    let transfers = town.get("relay", &history_of("transfer")).await;
    assert_eq!(items(&transfers).len(), items(&old[history_of("transfer")]).len() + 1);
    for name in AT_THE_HALT.iter().chain(&AWAY) {
        town.until(name, "/health", is_well).await;
    }
    super::check_statements(town).await;
    for name in ["o0", "o1"] {
        assert!(!town.party(name).read("log").contains("quay_untrusted"), "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_poured_over_a_converted_folder_is_refused() {
    let town = Town::stored_by("2212981f");
    let before = files_in(&town.party("o0").folder.join("data"));
    town.upgrade("o0", "").await.unwrap();
    assert!(town.upgrade("o0", "").await.unwrap().contains("needs no converting"));
    before.iter().for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
    assert!(town.upgrade("o0", "").await.unwrap_err().contains("into an empty folder"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_state_at_which_the_vote_has_not_halted_quay_converts_nothing() {
    for (release, rules) in [("b1c5baa3", 3), ("2212981f", 4)] {
        refuse_a_stalled_state(Town::stored_by(release), rules).await;
    }
}

async fn refuse_a_stalled_state(town: Town, rules: u32) {
    town.upgrade("s0", "").await.unwrap();
    let file = town.party("s0").folder.join("data/replica/final-state");
    let mut stalled = converter::FinalState::read(&file).unwrap().unwrap();
    let key = quay_state::keys::upgrades(&());
    let row = stalled.entries.iter_mut().find(|it| it.key == *key.bytes()).unwrap();
    row.value = quay_state::codec::encode(&Upgrades::at(rules)).into();
    fs::write(file, stalled.to_file()).unwrap();
    let refusal = town.upgrade("s3", FROM_S0).await.unwrap_err();
    assert!(refusal.contains("the vote has not halted Quay"), "{refusal}");

    // One that was fetched is refused once, and then forgotten.
    let fetched = town.party("s3").folder.join("data/replica/final-state.fetched");
    fs::write(fetched, stalled.to_file()).unwrap();
    assert!(town.upgrade("s3", "").await.unwrap_err().contains("the vote has not halted Quay"));
    assert!(town.upgrade("s3", "").await.unwrap_err().contains("give --from"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stopped_nodes_folder_gives_the_state_for_a_refounding() {
    let town = Town::stored_by("2212981f");
    let state_at = async |name, role| {
        let line =
            format!("ceremony state --old-network network.json --config {role}.toml --out last");
        town.party(name).attempt(&line).await
    };
    town.remove_flush("o0");
    let unconverted = state_at("o0", "operator").await.unwrap();
    assert!(town.upgrade("s0", "").await.unwrap().starts_with(&unconverted));
    assert_eq!(state_at("s0", "sequencer").await.unwrap(), unconverted);

    // A mark's name ends with the newest block that the engine has confirmed.
    let marks = town.party("s1").folder.join("data/engine.v1/original");
    let mark = fs::read_dir(marks).unwrap().next().unwrap().unwrap().path();
    let later = mark.with_extension("1000000");
    fs::rename(&mark, &later).unwrap();
    assert!(state_at("s1", "sequencer").await.unwrap_err().contains("it confirmed block 1000000"));
    fs::remove_file(later).unwrap();
    assert!(state_at("s1", "sequencer").await.unwrap_err().contains("a copy"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_the_old_release_has_only_begun_stops_no_conversion() {
    let town = Town::stored_by("2212981f");
    let report = town.upgrade("s0", "").await.unwrap();
    // A young sequencer has yet to flush a block.
    let replica = town.party("s1").folder.join("data/replica");
    for name in ["checkpoint.v2.redb", "blocks.v2.redb"] {
        fs::remove_file(replica.join(name)).unwrap();
    }
    drop(store::Store::open(&replica.join("blocks.v2.redb")).unwrap());
    let young = town.upgrade("s1", FROM_S0).await.unwrap();
    assert_eq!(field(&young, "New root"), field(&report, "New root"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sequencer_that_lost_its_disk_during_the_halt_makes_up_the_quorum() {
    let town = Town::stored_by("2212981f");
    for name in ["s0", "s1", "o0"] {
        town.upgrade(name, "").await.unwrap();
    }
    fs::remove_dir_all(town.party("s2").folder.join("data")).unwrap();
    town.upgrade("s2", FROM_S0).await.unwrap();
    let members = ["s0", "s1", "s2", "o0"];
    let _nodes = (town.start_keelchain(), members.map(|name| town.start(name)));
    for name in members {
        town.until(name, "/health", |it| it["ready"] == true).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_that_was_handed_the_final_state_is_no_witness_that_nothing_followed() {
    for (name, has_lost_its_disk) in [("o1", true), ("o2", false)] {
        let town = Town::stored_by("2212981f");
        for name in ["s0", "s1", "s2"] {
            town.upgrade(name, "").await.unwrap();
        }
        if has_lost_its_disk {
            fs::remove_dir_all(town.party(name).folder.join("data")).unwrap();
        }
        town.upgrade(name, FROM_S0).await.unwrap();
        let _nodes = (town.start_keelchain(), town.start(name));
        town.until(name, "/health", |it| !it.is_null()).await;
        let _sequencers = ["s0", "s1", "s2"].map(|name| town.start(name));
        let has_decided = |it: &serde_json::Value| {
            it["ready"] == true || it["alarms"]["history_lost"].is_string()
        };
        let health = town.until("s0", "/health", has_decided).await;
        assert_eq!(health["ready"], false, "{name} passed for a witness");
    }
}
