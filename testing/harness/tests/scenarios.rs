//! Reading scenario files, drawing their faults, and the search for capacity.

use std::collections::BTreeSet;
use std::path::PathBuf;

use harness::bench::{FaultPlan, Run, Search, Step};
use harness::bridge::Wallets;
use harness::cluster::{Disk, HostList};
use harness::scenario::{Effect, NodeOwners, Scenario, coins};

fn shipped(name: &str) -> Scenario {
    let path = format!("{}/../../scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    Scenario::load(path.as_ref()).expect("the shipped scenarios are sound")
}

/// A file with one fault at block 1, whose keys are parted by semicolons.
fn with_fault(keys: &str) -> String {
    format!("[[fault]]\nat_block = 1\n{}\n", keys.replace(';', "\n"))
}

fn assert_refused(text: &str, naming: &str) {
    let run = text.parse().and_then(|scenario| Run::new(scenario, &[]));
    let error = format!("{:#}", run.expect_err(text));
    // A TOML error first quotes the line, which would name anything.
    let reason = error.rsplit('^').next().unwrap_or_default();
    assert!(reason.contains(naming), "`{naming}` is not named in: {error}");
}

fn files_under(path: PathBuf) -> Vec<PathBuf> {
    let Ok(entries) = std::fs::read_dir(&path) else { return vec![path] };
    entries.flat_map(|entry| files_under(entry.expect("it can be listed").path())).collect()
}

#[test]
fn every_shipped_scenario_can_be_planned() {
    let files = files_under(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios").into());
    assert!(files.iter().any(|file| file.ends_with("check/full-peak-spoilers.toml")));
    for file in files {
        let plan = Scenario::load(&file).and_then(|it| it.blueprint(&[]).and(FaultPlan::draw(&it)));
        plan.unwrap_or_else(|error| panic!("{}: {error:#}", file.display()));
    }
}

#[test]
fn an_unknown_key_or_value_is_named() {
    assert_refused("blokcs = 3", "blokcs");
    assert_refused("[cluster]\nrelays = 3", "relays");
    assert_refused("[keelchain]\nspacing = 'on_demand'", "on_demand");
    assert_refused("[[traffic]]\nswaps = 3", "swaps");
    assert_refused("[[traffic]]\ndeposit_coins = { median = 1, mean = 2 }", "mean");
    assert_refused("[expect]\ndeposit_wait = 3", "deposit_wait");
    assert_refused("[expect_min]\nprocess = 3", "process");
    assert_refused(&with_fault("do = 'flood'"), "flood");
    assert_refused(&with_fault("do = 'kill'; role = 'miner'"), "miner");
    assert_refused(&with_fault("do = 'kill'; role = 'watcher'; disk = 'full'"), "full");
    assert_refused(&with_fault("do = 'cheat'; role = 'operator'; how = 'bribe'"), "bribe");
    assert_refused(&with_fault("do = 'reorg'; depth = 2; when = 'soon'"), "soon");
}

#[test]
fn a_fault_that_would_be_skipped_or_changed_is_refused() {
    assert_refused(&with_fault("do = 'pause'; role = 'watcher'; disk = 'old'"), "disk");
    assert_refused(&with_fault("do = 'slow'; role = 'watcher'"), "delay_ms");
    assert_refused(&with_fault("do = 'kill'"), "role");
    assert_refused(&with_fault("do = 'kill'; role = 'operator'; who = 'leader'"), "leader");
    assert_refused(&with_fault("do = 'kill'; role = 'sequencer'; count = 13"), "count");
    assert_refused(&with_fault("do = 'fees'; role = 'operator'; times = 3"), "role");
    assert_refused(&with_fault("do = 'cheat'; role = 'watcher'; how = ['censor']"), "censor");
    assert_refused(&with_fault("do = 'cheat'; role = 'operator'; how = 'cycle'"), "cycle");
    assert_refused("[[fault]]\nat_block = 260\ndo = 'fees'\ntimes = 2", "at_block");
}

const TWO_REGIONS: &str = "
    region = [{ name = 'east', sequencers = 9, operators = 40, watchers = 10 },
              { name = 'west', sequencers = 3, watchers = 2 }]
    link = [{ between = ['west', 'east'], round_trip_ms = 80 }]
";

#[test]
fn regions_must_hold_every_node_and_all_be_linked() {
    assert_refused(&TWO_REGIONS.replace("= 40", "= 39"), "39 `operators`");
    assert_refused(&TWO_REGIONS.replace("link =", "#"), "no [[link]]");
    assert_refused(&TWO_REGIONS.replace("['west'", "['north'"), "north");
    assert_refused(&TWO_REGIONS.replace("= 80", "= 80, mbit_s = 0"), "mbit_s");
    assert_refused(&TWO_REGIONS.replace("= 80", "= 80, loss_percent = 101"), "loss_percent");
    assert_refused(&TWO_REGIONS.replace("= 80", "= 80, congestion_control = 'x'"), "cubic");
    let fault = |keys| TWO_REGIONS.to_owned() + &with_fault(keys);
    assert_refused(&fault("do = 'cut'; region = 'south'"), "south");
    assert_refused(&fault("do = 'kill'; region = 'west'; role = 'operator'"), "no node");
    assert_refused(&fault("do = 'kill'; region = 'west'; role = 'sequencer'; count = 4"), "count");
    assert_refused(&fault("do = 'reorg'; depth = 1; region = 'west'"), "region");
}

#[test]
fn a_fault_falls_on_all_of_a_region_or_is_drawn_from_it() {
    let victims = |keys| {
        let scenario = (TWO_REGIONS.to_owned() + &with_fault(keys)).parse().unwrap();
        let drawn = FaultPlan::draw(&scenario).unwrap().occurrences.remove(0).drawn;
        Vec::from_iter(BTreeSet::from_iter(drawn).iter().map(ToString::to_string)).join(" ")
    };
    assert_eq!(
        victims("do = 'cut'; region = 'west'"),
        "sequencer-9 sequencer-10 sequencer-11 watcher-10 watcher-11"
    );
    let drawn = victims("do = 'kill'; region = 'west'; role = 'watcher'; count = 2");
    assert_eq!(drawn, "watcher-10 watcher-11");
}

#[test]
fn more_than_three_cheating_sequencers_must_be_owned_up_to() {
    let two = with_fault("do = 'cheat'; role = 'sequencer'; how = 'censor'; count = 2");
    assert_refused(&two.repeat(2), "beyond_assumptions");
    let owned_up = format!("beyond_assumptions = true\n{}", two.repeat(2));
    FaultPlan::draw(&owned_up.parse().unwrap()).unwrap();
}

#[test]
fn the_seed_fixes_the_victims() {
    let draw = |seed| FaultPlan::draw(&Scenario { seed, ..shipped("bad-week") }).unwrap();
    assert_eq!(draw(1), draw(1));
    assert_ne!(draw(1), draw(2));
}

#[test]
fn no_node_is_under_two_drawn_faults_and_each_old_disk_is_old_enough() {
    for seed in 0..200 {
        let plan = FaultPlan::draw(&Scenario { seed, ..shipped("bad-week") }).unwrap();
        assert_eq!(plan.occurrences.len(), 7 + 6 + 9 + 8 + 11 + 1 + 1);
        let (mut struck, mut copies) = (BTreeSet::new(), std::collections::BTreeMap::new());
        for &(block, step) in &plan.steps {
            match step {
                Step::CopyDisk(node) => drop(copies.insert(node, block)),
                Step::Start(index) => {
                    assert!(plan.occurrences[index].drawn.iter().all(|node| struck.insert(*node)));
                }
                Step::Undo(index) => {
                    let fault = &plan.occurrences[index];
                    let is_old = fault.effect == Effect::Kill(Disk::Old);
                    for node in &fault.drawn {
                        struck.remove(node);
                        assert!(!is_old || copies[node] + 5 <= i64::from(fault.start));
                    }
                }
            }
        }
    }
}

#[test]
fn settings_can_be_changed_by_name() {
    let blueprint = |sets: &[&str]| {
        let overrides: Vec<_> = sets.iter().map(|set| set.parse().unwrap()).collect();
        shipped("smoke").blueprint(&overrides)
    };
    let changed =
        blueprint(&["deposits_per_sweep=7", "lanes=5", "lot_max=10_000_000_000"]).unwrap();
    assert_eq!((changed.settings.deposits_per_sweep, changed.lanes), (7, 5));
    assert!(changed.settings.batch_max <= coins(100.0));
    assert!(blueprint(&["lane=5"]).is_err());
    assert!(blueprint(&["take_blocks=3"]).is_err());
}

#[test]
fn opening_balances_follow_the_rank_and_add_up() {
    let Wallets { balances, .. } = Wallets::new(1_000, coins(1_000.0));
    assert_eq!(balances.iter().copied().sum::<bitcoin::Amount>(), coins(1_000.0));
    assert!((balances[9].to_btc() / balances[99].to_btc() - 10.0).abs() < 1e-4);
}

#[test]
fn the_search_ends_within_a_tenth_below_the_true_capacity() {
    let found = |limit: f64| {
        let mut search = Search::starting_at(1.0);
        while let Some(load) = search.next_load() {
            search.learn(load, load <= limit);
        }
        search.capacity()
    };
    for limit in [0.004, 0.14, 0.99, 1.0, 5.5, 300.0] {
        assert!((limit / 1.1..=limit).contains(&found(limit)), "{limit}: {}", found(limit));
    }
    assert_eq!(found(0.0), 0.0);
}

#[test]
fn no_fault_falls_on_a_node_that_is_out_of_reach() {
    let scenario = shipped("check/full-peak-spoilers");
    let first_here = |role| match role {
        "sequencer" => 9,
        "operator" => 32,
        _ => 0,
    };
    let plan = FaultPlan::draw_among(&scenario, |id| id.index >= first_here(id.role)).unwrap();
    let mut victims = plan.occurrences.iter().flat_map(|it| it.drawn.iter().chain(&it.possible));
    assert!(victims.all(|id| id.index >= first_here(id.role)));
    assert!(FaultPlan::draw_among(&scenario, |id| id.index > first_here(id.role)).is_err());
}

#[test]
fn the_leader_can_be_struck_only_if_no_sequencer_is_on_another_machine() {
    let with_sequencers_away = |count: usize| {
        let list = format!(
            "listen = 'bench:7600'
             host = [{{ name = 'east', sequencers = {count}, operators = 37 }}]"
        );
        let hosts: HostList = toml::from_str(&list).unwrap();
        Run::new(shipped("leader-and-three-die"), &[]).unwrap().on_hosts(hosts)
    };
    assert!(with_sequencers_away(0).is_ok());
    assert!(with_sequencers_away(1).unwrap_err().to_string().contains("`who`"));
}

#[test]
fn slowing_every_disk_changes_no_other_faults_victims() {
    let plain = shipped("bad-week");
    let slow = "fault = [{ at_block = 0, do = 'slow_syncs', role = 'sequencer', count = 12, delay_ms = 30 }]";
    let mut slowed = plain.clone();
    slowed.faults.extend(slow.parse::<Scenario>().unwrap().faults);
    let [plain, slowed] = [plain, slowed].map(|it| FaultPlan::draw(&it).unwrap());
    assert_eq!(slowed.nodes_with_slow_syncs().len(), 12);
    assert_eq!(slowed.occurrences[1..], plain.occurrences);
}

#[test]
fn a_keelchain_node_is_in_its_members_region_and_faults_on_it_need_one() {
    let mut scenario = shipped("three-continents");
    for (owners, count) in [(NodeOwners::EachRegion, 3), (NodeOwners::EachMember, 64)] {
        scenario.keelchain.nodes = owners;
        let blueprint = scenario.blueprint(&[]).unwrap();
        assert_eq!(blueprint.keelchain_nodes.followers().len(), count);
        for member in blueprint.members() {
            let node = blueprint.keelchain_nodes.node_of(member);
            assert_eq!(scenario.region_of(node).unwrap(), scenario.region_of(member).unwrap());
        }
    }
    assert_refused("[keelchain]\nnodes = 'each_region'", "[[region]]");
    assert_refused(&with_fault("do = 'lag'; role = 'operator'"), "`nodes`");
    assert_refused(&with_fault("do = 'stick'; role = 'keelchain'"), "`role`");
}
