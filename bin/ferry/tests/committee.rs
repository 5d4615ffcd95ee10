//! Sequencers are replaced on a running bridge, with the real commands, and the run is audited.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;

use audit::record::{self, Entry};
use quay_state::bridge::{BridgeEvent, LotId, LotStatus};
use quay_state::{Event, Execution, Genesis, State};

const SCENARIO: &str = "../../scenarios/lost-sequencer.toml";

/// What a run's blocks show, when they are executed again.
struct Story {
    state: State,
    /// Lots that were promised to an operator after their committee had changed, and then taken.
    old_lots_taken: usize,
}

fn play(options: &[&str]) -> Story {
    let out = tempfile::tempdir().unwrap();
    let mut bench = Command::new(env!("CARGO_BIN_EXE_ferry"));
    bench.arg("bench").arg(Path::new(env!("CARGO_MANIFEST_DIR")).join(SCENARIO)).args(options);
    let output = bench.arg("--out").arg(out.path()).output().unwrap();
    let printed = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
    assert!(output.status.success(), "{printed}");

    let genesis = std::fs::read(out.path().join("cluster").join(harness::bridge::GENESIS_FILE));
    let state = Genesis::from_file(&genesis.unwrap()).unwrap().state().unwrap();
    let (mut story, mut free_at_a_change) = (Story { state, old_lots_taken: 0 }, BTreeSet::new());
    for entry in record::entries(out.path()).unwrap() {
        let Entry::QuayBlocks { run, .. } = entry.unwrap() else { continue };
        for block in run.blocks {
            let effects = Execution::run(&story.state, block.header.slot(), &block.body).unwrap();
            story.state = effects.state;
            if effects.successor.is_some() {
                free_at_a_change.extend(free_lots(&story.state));
            }
            let is_old = |event: &&Event| {
                matches!(event, Event::Bridge(BridgeEvent::Taken { lot, .. })
                    if free_at_a_change.contains(lot))
            };
            story.old_lots_taken += effects.events.iter().filter(is_old).count();
        }
    }
    story
}

fn free_lots(state: &State) -> impl Iterator<Item = LotId> {
    state.lots.iter().filter(|(_, lot)| lot.status == LotStatus::Free).map(|(id, _)| *id)
}

#[test]
fn a_lost_sequencer_is_replaced_under_load() {
    assert_eq!(play(&[]).state.successors.len(), 1);
}

/// The founding lots must be small enough to claim: no operator here saves up 500 coins. The veto is
/// on, or they would be rescued before anyone had claimed them.
#[test]
fn lots_from_before_a_replacement_are_claimed_after_it() {
    let story = play(&["--set", "lot_max=5_000_000_000", "--set", "veto_operators=2"]);
    assert_eq!(story.state.successors.len(), 1);
    assert!(story.old_lots_taken >= 3, "only {} were", story.old_lots_taken);
}
