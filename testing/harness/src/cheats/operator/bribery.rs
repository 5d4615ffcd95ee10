//! `bribe_miners`: paying so that no Challenge to its claims is mined, whatever that pays.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use adversary::Cheat;
use bitcoin::{SignedAmount, Txid};

use super::rogue::Rogue;

/// 100,000 coins: more than any operator could put into a bump.
const BRIBE: SignedAmount = SignedAmount::from_sat(100_000 * 100_000_000);
/// A Challenge can't be mined until `release_blocks` after its Claim, so there is no hurry.
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// It outlives the order, since a miner remembers each payment until it is taken back.
pub(super) async fn run(rogue: Arc<Rogue>) {
    let mut paid = BTreeSet::<Txid>::new();
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let is_on = rogue.me.does(Cheat::BribeMiners);
        let wanted = if is_on { rogue.challenges.lock().clone() } else { BTreeSet::new() };
        let mut payments = Vec::from_iter(wanted.difference(&paid).map(|txid| (*txid, -BRIBE)));
        let new = payments.len();
        payments.extend(paid.difference(&wanted).map(|txid| (*txid, BRIBE)));
        if !payments.is_empty() && rogue.miner.prioritise_all(&payments).await.is_ok() {
            rogue.me.tried(Cheat::BribeMiners, new);
            paid = wanted;
        }
    }
}
