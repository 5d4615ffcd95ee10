//! Showing a follower's newest block to sequencers that may be starting from older disks.

use std::time::Duration;

use quay_client::Client;
use replica::Replica;

const GAP: Duration = Duration::from_secs(1);

/// While no block comes, shows the newest to each of `upstream`'s nodes that lacks it. Sequencers
/// may not know this node's address, and one that has been shown a block won't vote without it.
pub(crate) async fn show_while_stalled(replica: Replica, upstream: Client) {
    // A node that has just started has had no block yet, so it calls at once.
    let mut heights = [replica.head().height(); 2];
    loop {
        let (head, [older, last]) = (replica.head().certified(), heights);
        let height = head.as_ref().map_or(last, |it| it.header.height);
        heights = [last, height];
        // Unless it rests, even an idle Quay makes a block in two gaps.
        if let Some(head) = head.filter(|_| older == height && !upstream.is_quay_resting()) {
            upstream.show_to_those_behind(&head).await;
        }
        tasks::tick(GAP).await;
    }
}

#[cfg(test)]
mod tests {
    use quay_proof::{Certificate, Run};
    use quay_state::{AccountKey, Amount, Genesis, Rules, SequencerIndex};

    use super::*;

    /// The clock stands still while a blocking task runs, so a call that follows any sleep never comes.
    #[tokio::test(start_paused = true)]
    async fn a_follower_that_has_just_started_calls_before_any_time_has_passed() {
        let sequencers = Vec::from_iter((0..4).map(|it| AccountKey::from_seed([it; 32]).id()));
        let funds = [(sequencers[0], Amount::ONE_BTC)];
        let rules = Rules { sequencers, turn_ms: 100, fee: Amount::ONE_SAT, devnet: true };
        let (genesis, folder) = (Genesis::funded(rules, funds), tempfile::tempdir().unwrap());
        let replica = Replica::open(folder.path(), &genesis, Default::default()).unwrap();
        let first =
            replica.build(&replica.head().executed, 1, SequencerIndex(0), None, []).unwrap().block;
        let seeds = [0, 1, 2].map(|index| [index; 32]);
        let certificate = Certificate::sign(replica.network(), &first.digest(), 1, &seeds);
        replica.confirm(vec![Run { certificate, blocks: vec![first] }]).unwrap();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let urls = vec![format!("http://{}", listener.local_addr().unwrap())];
        let quay = Client::new(genesis.network(), &urls).unwrap();

        let (_until_the_end, ended) = std::sync::mpsc::channel::<()>();
        let stands_still =
            tokio::task::spawn_blocking(move || ended.recv_timeout(Duration::from_secs(30)));
        tokio::spawn(show_while_stalled(replica, quay));
        tokio::select! {
            biased;
            _ = stands_still => panic!("it waits before it calls"),
            called = listener.accept() => drop(called.unwrap()),
        }
    }
}
