//! What a light replica checks of the runs that it is given.

use quay_proof::{Certificate, LightRun, ProofError, Run};
use quay_state::bridge::BridgeAction;
use quay_state::{Amount, Nonce, QuayHeight, Request, SequencerIndex, codec};
use replica::{ConfirmError, Form, Options, Replica};
use testkit::world::{By, World};

/// Confirms a block of `requests`.
fn grow(replica: &Replica, time_ms: u64, requests: Vec<Request>) -> Run {
    let parent = replica.head().executed;
    let block = replica.build(&parent, time_ms, SequencerIndex(0), None, requests).unwrap().block;
    let seeds = [0, 1, 2].map(|index| [index; 32]);
    let view = block.header.height.0;
    let certificate = Certificate::sign(replica.network(), &block.digest(), view, &seeds);
    let run = Run { certificate, blocks: vec![block] };
    replica.confirm(vec![run.clone()]).unwrap();
    run
}

/// All of the light blocks above `after`, under the last one's certificate.
fn one_light_run(replica: &Replica, after: QuayHeight) -> LightRun {
    let (runs, _) = replica.encoded_runs_after(after, usize::MAX, Form::Light).unwrap();
    let runs = runs.iter().map(|run| codec::decode::<LightRun>(run).unwrap());
    let join = |first: LightRun, next: LightRun| LightRun {
        blocks: [first.blocks, next.blocks].concat(),
        ..next
    };
    runs.reduce(join).unwrap()
}

/// An operator checks only the facts above an attested block, so no source may move an entry below one.
#[test]
fn an_entry_counts_only_in_the_block_that_made_it() {
    let (world, folders) = (World::new(), [(); 2].map(|()| tempfile::tempdir().unwrap()));
    let [source, light] = folders
        .each_ref()
        .map(|it| Replica::open(it.path(), &world.genesis, Options::default()).unwrap());
    light.confirm(vec![grow(&source, world.time_ms, Vec::new())]).unwrap();
    light.become_light().unwrap();
    let ask = BridgeAction::AskForAttestation.into();
    let ask = By::Operator(0).key().sign(source.network().id, Nonce(1 << 30), Amount::ZERO, ask);
    grow(&source, world.time_ms, Vec::new());
    grow(&source, world.time_ms, vec![ask]);

    let honest = one_light_run(&source, QuayHeight(1));
    assert!(honest.blocks.iter().map(|block| block.entry.is_some()).eq([false, true]));
    let mut moved = honest.clone();
    moved.blocks[0].entry = moved.blocks[1].entry.take();
    let verdict = light.confirm_light(vec![moved]);
    assert!(
        matches!(verdict, Err(ConfirmError::Unproven(ProofError::WrongEntries(QuayHeight(2))))),
        "it took block 3's entry as block 2's: {verdict:?}"
    );
    light.confirm_light(vec![honest]).unwrap();
    assert_eq!(light.head().state().bridge_log(), source.head().state().bridge_log());
}
