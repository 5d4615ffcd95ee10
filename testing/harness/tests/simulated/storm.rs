//! Every kind of fault, in an order that the seed draws.

use rand::RngExt;
use rand::seq::{IteratorRandom, SliceRandom};

use crate::simulated::cheats::equivocating;
use crate::simulated::network::Machine;
use crate::simulated::quay::{Disk, LONG_TURN_MS, SHORT_TURN_MS, SimulatedQuay, simulate};

const CHEATS: [Machine; 3] = [9, 10, 11];
/// The most that may lose their disks, if three others cheat.
const FORGETFUL: [Machine; 2] = [0, 1];

/// Gives a forgetful machine an empty disk or any that it has ever had.
async fn restart(
    quay: &mut SimulatedQuay,
    down: &mut Vec<(Machine, Disk)>,
    old: &mut Vec<(Machine, Disk)>,
) {
    for (machine, disk) in std::mem::take(down) {
        if !FORGETFUL.contains(&machine) {
            quay.start(machine, Some(disk)).await;
            continue;
        }
        old.push((machine, disk));
        let own = (0..old.len()).filter(|&position| old[position].0 == machine);
        let chosen = own.map(Some).chain([None]).choose(&mut quay.context).flatten();
        quay.start(machine, chosen.map(|position| old.remove(position).1)).await;
    }
}

fn storm(turn_ms: u64) {
    simulate(12, turn_ms, async |mut quay| {
        let conduct = equivocating();
        quay.conduct.extend(CHEATS.map(|cheat| (cheat, conduct.clone())));
        quay.launch().await;
        let (mut down, mut old) = (Vec::new(), Vec::new());
        for _ in 0..30 {
            let mut up: Vec<_> = quay.running.keys().copied().collect();
            up.shuffle(&mut quay.context);
            let (few, rest) = up.split_at(quay.context.random_range(1..=4).min(up.len()));
            match quay.context.random_range(0..10) {
                0 => down.extend(quay.kill(up.clone()).await),
                1 => down.extend(quay.kill(few.to_vec()).await),
                2 => down.extend(quay.kill(FORGETFUL.into_iter().filter(|m| up.contains(m))).await),
                3 => quay.partition(few, rest),
                4 => quay.cut(few, rest),
                _ => {
                    quay.heal();
                    restart(&mut quay, &mut down, &mut old).await;
                }
            }
            let calm_ms = quay.context.random_range(0..800);
            quay.pass_ms(calm_ms).await;
        }
        quay.heal();
        restart(&mut quay, &mut down, &mut old).await;
        quay.progress(10).await;
        quay.settle(&CHEATS).await;
    });
}

#[test]
fn a_storm_of_faults_with_short_turns_breaks_no_promise() {
    storm(SHORT_TURN_MS);
}

#[test]
fn a_storm_of_faults_with_long_turns_breaks_no_promise() {
    storm(LONG_TURN_MS);
}
