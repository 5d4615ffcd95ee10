//! Preloaded into the nodes whose syncs a scenario may slow. `build.rs` compiles it, and
//! `src/cluster/slow_syncs.rs` gives it its orders.

mod sync_files;
mod sync_hooks;

use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::Write;
use std::path::Path;
use std::sync::Mutex;
use std::thread::sleep;
use std::time::Duration;

use sync_files::{FOLDER_VARIABLE, ORDERS_FILE, SLOWED, STALLED, TALLY_FILE};

/// How many syncs this process has drawn for. A stall holds it, and so holds up every other sync.
static DISK: Mutex<u64> = Mutex::new(0);

fn wait() {
    let Some(folder) = std::env::var_os(FOLDER_VARIABLE) else { return };
    let folder = Path::new(&folder);
    for order in std::fs::read_to_string(folder.join(ORDERS_FILE)).unwrap_or_default().lines() {
        let numbers = Vec::from_iter(order.split(' ').filter_map(|word| word.parse::<u64>().ok()));
        let [delay_ms, stall_ms, stall_one_in, seed] = numbers[..] else {
            panic!("`{order}` is no order for a disk");
        };
        let mut syncs = DISK.lock().expect("no holder panics");
        *syncs += 1;
        let mut draw = DefaultHasher::new();
        (seed, *syncs).hash(&mut draw);
        let stalls = stall_ms > 0 && draw.finish() % stall_one_in == 0;
        let tally =
            std::fs::File::options().create(true).append(true).open(folder.join(TALLY_FILE));
        let _only_a_count =
            tally.and_then(|mut it| it.write(&[if stalls { STALLED } else { SLOWED }]));
        if stalls {
            sleep(Duration::from_millis(stall_ms));
        }
        drop(syncs);
        sleep(Duration::from_millis(delay_ms));
    }
}
