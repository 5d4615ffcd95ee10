//! The audit can fail: each broken promise, written into a true record, is found.

use harness::quay::{Record, TestbedPlan, Wallets};
use quay_state::{Amount, Digest, Outcome, QuayHeight, Refusal, RequestId};

use crate::quay::setup::{Quay, plan};

/// A change to the record, and what the audit must say of it.
type Breach = (fn(&mut Record), &'static str);

fn told(record: &mut Record) -> &mut harness::quay::Answer<Outcome> {
    record.sent[0].answer.as_mut().unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn the_audit_finds_each_broken_promise() {
    let (quay, traffic) = Quay::under_load(TestbedPlan { sequencers: 4, ..plan() }).await;
    let record = quay.passes_audit(traffic).await;
    const REFUSED: Outcome =
        Outcome::Refused(Refusal::Overdraft { balance: Amount::ZERO, amount: Amount::ONE_SAT });

    let breaches: [Breach; 9] = [
        (|record| record.blocks[0].header.time_ms += 1, "the chain breaks"),
        (|record| told(record).head.1 = Digest([0; 32]), "and then lost"),
        (|record| record.sent[0].id = RequestId([0; 32]), "request was lost"),
        (|record| told(record).height = QuayHeight(1 << 40), "moved to height"),
        (|record| record.sent[0].after = QuayHeight(1 << 40), "confirmed earlier"),
        (|record| told(record).value = REFUSED, "wrong outcome"),
        (|record| record.sent.truncate(1), "no honest client sent"),
        (|record| record.readings[0].own_write = QuayHeight(1 << 40), "its own request"),
        (|record| record.readings[0].answer.as_mut().unwrap().value += Amount::ONE_SAT, "but read"),
    ];
    for (breach, finding) in breaches {
        let mut record = record.clone();
        breach(&mut record);
        let opening = quay.wallets.ids().iter().copied().zip((0..).map(Wallets::opening_balance));
        let found =
            format!("{:#}", record.check(&quay.quay.network, opening.collect()).unwrap_err());
        assert!(found.contains(finding), "{found}");
    }
}
