//! Clients that keep sending transfers, and send again what isn't confirmed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use commonware_runtime::Clock;
use commonware_runtime::deterministic::Context;
use parking_lot::Mutex;
use quay_state::{
    AccountKey, Action, Amount, Expiry, MAX_LIFETIME, NetworkId, Nonce, Request, Signer,
};
use rand::RngExt;
use rand::seq::IteratorRandom;
use sequencer::Intake;

use crate::simulated::network::Machine;
use crate::simulated::record::Record;

pub const FEE: Amount = Amount::from_sat(10);
/// 100 transfers a second. All the sequencers of a test share one thread, and each checks them all.
const GAP: Duration = Duration::from_millis(50);
const TRANSFERS_AT_ONCE: usize = 5;
/// Enough that every block is a busy one.
const BUSY_TRANSFERS_AT_ONCE: usize = 70;
const RESEND_AFTER: Duration = Duration::from_secs(2);

pub fn wallets() -> impl Iterator<Item = AccountKey> {
    (100..120).map(|seed| AccountKey::from_seed([seed; 32]))
}

#[derive(Default)]
pub struct Traffic {
    /// The sequencers that are up.
    pub doors: BTreeMap<Machine, Intake>,
    /// What isn't confirmed yet, with when it was last sent.
    pub waiting: Vec<(Request, SystemTime)>,
    pub is_paused: bool,
    pub is_busy: bool,
    pub never_resends: bool,
    /// The one sequencer that is sent everything. Otherwise each batch goes to any.
    pub only_door: Option<Machine>,
}

/// Requests must land however long the faults last. The simulated clock starts at zero.
pub fn expiry() -> Expiry {
    Expiry::after(0, MAX_LIFETIME)
}

pub async fn run(
    mut context: Context,
    network: NetworkId,
    shared: Arc<Mutex<Traffic>>,
    record: Record,
) {
    let wallets: Vec<_> = wallets().map(|key| Signer::new(key, network, Nonce(0), || 0)).collect();
    loop {
        context.sleep(GAP).await;
        let now = context.current();
        let Traffic { doors, waiting, is_paused, is_busy, never_resends, only_door } =
            &mut *shared.lock();
        let door =
            only_door.map_or_else(|| doors.values().choose(&mut context), |it| doors.get(&it));
        let Some(door) = door else { continue };
        waiting.retain(|(request, _)| !record.facts().landed.contains_key(&request.id()));
        let overdue =
            waiting.iter_mut().filter(|(_, sent)| !*never_resends && *sent + RESEND_AFTER < now);
        let mut batch: Vec<_> = overdue
            .map(|(request, sent)| {
                *sent = now;
                request.clone()
            })
            .collect();
        let at_once = if *is_busy { BUSY_TRANSFERS_AT_ONCE } else { TRANSFERS_AT_ONCE };
        for _ in 0..if *is_paused { 0 } else { at_once } {
            let [from, to] = [(); 2].map(|()| &wallets[context.random_range(0..wallets.len())]);
            let amount = Amount::from_sat(context.random_range(1..1000));
            let request = from.sign_until(expiry(), FEE, Action::transfer(to.id(), amount));
            waiting.push((request.clone(), now));
            batch.push(request);
        }
        door.take(batch);
    }
}
