//! How many messages a block costs when nothing fails. Each wakes two threads at its receiver.

use consensus::Channel;

use crate::simulated::quay::{LONG_TURN_MS, SHORT_TURN_MS, simulate};

const SEQUENCERS: usize = 7;

/// The votes, certificates and stream messages that one link carries, one way, for each busy block.
fn messages_a_block(turn_ms: u64) -> [f64; 3] {
    simulate(SEQUENCERS, turn_ms, async |mut quay| {
        quay.launch().await;
        quay.traffic.lock().is_busy = true;
        quay.pass_ms(1_000).await;
        quay.network.wires.lock().sent.clear();
        let height = quay.record.height();
        quay.progress(10).await;
        let sent = quay.network.wires.lock().sent.clone();
        let crossings = (quay.record.height() - height) as usize * SEQUENCERS * (SEQUENCERS - 1);
        quay.settle(&[]).await;
        [Channel::Votes, Channel::Certificates, Channel::Requests]
            .map(|it| sent.get(&(it as u8)).copied().unwrap_or_default() as f64 / crossings as f64)
    })
}

#[test]
fn a_busy_block_takes_one_vote_of_each_kind_few_certificates_and_two_rounds_of_requests() {
    for (turn_ms, ballots) in [(LONG_TURN_MS, 2.0), (SHORT_TURN_MS, 3.0)] {
        let sent @ [votes, certificates, rounds] = messages_a_block(turn_ms);
        assert!(
            votes < ballots + 0.2 && certificates < 0.5 && rounds < 2.05,
            "{sent:?} with turns of {turn_ms} ms"
        );
    }
}
