//! What an operator does while no block comes: the sequencers may have been replaced, or be starting
//! from disks that are older than its own.

use std::time::Duration;

use quay_client::Client;
use quay_state::State;
use replica::Replica;

/// A starting sequencer waits 5 s for word from an operator, and this must come within that.
const GAP: Duration = Duration::from_secs(1);

/// Where the founders were, and where operators have told Quay that they are.
pub(super) fn operator_urls(founders: &[String], state: &State) -> Vec<String> {
    let told = state.operators.iter().filter_map(|(_, it)| it.url.clone());
    founders.iter().cloned().chain(told).collect()
}

/// Shows its newest block to sequencers that lack it, since they may not know its address. And asks
/// one operator at a time who the sequencers are now.
pub(super) async fn keep_in_touch(replica: Replica, quay: Client, founders: Vec<String>) {
    // A node that has just started has had no block yet, so it calls at once.
    let (mut heights, mut turn) = ([replica.head().height(); 2], 0usize);
    loop {
        let (head, [older, last]) = (replica.head(), heights);
        heights = [last, head.height()];
        // Even an idle Quay makes a block in two gaps.
        if older == head.height() {
            let operators = operator_urls(&founders, head.state());
            let next = Vec::from_iter(operators.get(turn % operators.len().max(1)).cloned());
            turn += 1;
            let show = async {
                if let Some(certified) = head.certified() {
                    quay.show_to_those_behind(&certified).await;
                }
            };
            let ((), _asked_again_soon) = tokio::join!(show, quay.learn_handovers_from(&next));
        }
        tokio::time::sleep(GAP).await;
    }
}

#[cfg(test)]
mod tests {
    use quay_state::{AccountKey, Amount, Genesis, Rules};

    use super::*;

    /// The clock stands still while a blocking task runs, so a call that follows any sleep never comes.
    #[tokio::test(start_paused = true)]
    async fn an_operator_that_has_just_started_calls_before_any_time_has_passed() {
        let sequencers = Vec::from_iter((0..4).map(|it| AccountKey::from_seed([it; 32]).id()));
        let funds = [(sequencers[0], Amount::ONE_BTC)];
        let rules = Rules { sequencers, turn_ms: 100, fee: Amount::ONE_SAT, devnet: true };
        let (genesis, folder) = (Genesis::funded(rules, funds), tempfile::tempdir().unwrap());
        let replica = Replica::open(folder.path(), &genesis, Default::default()).unwrap();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let urls = vec![format!("http://{}", listener.local_addr().unwrap())];
        let quay = Client::new(genesis.network(), &urls).unwrap();

        let (_until_the_end, ended) = std::sync::mpsc::channel::<()>();
        let stands_still =
            tokio::task::spawn_blocking(move || ended.recv_timeout(Duration::from_secs(30)));
        tokio::spawn(keep_in_touch(replica, quay, urls));
        tokio::select! {
            biased;
            _ = stands_still => panic!("it waits before it calls"),
            called = listener.accept() => drop(called.unwrap()),
        }
    }
}
