//! The network and the load that the tests share.

use std::ops::Deref;
use std::path::Path;
use std::time::Duration;

use harness::cluster::NodeId;
use harness::quay::{Load, Record, Testbed, TestbedPlan, Traffic};
use quay_state::{Action, Amount, Request};
use sequencer::Tuning;
use tempfile::TempDir;

use crate::quay::failures;

pub const LOAD: Load =
    Load { transfers_a_second: 500.0, zipf: 1.1, read_share: 0.5, resend_share: 0.05, seed: 1 };
/// About two seconds of the load: what must be confirmed for Quay to count as working.
pub const SOME: usize = 1_000;
/// How long a halt is watched for. A working Quay confirms many times over in it.
const HALT: Duration = Duration::from_secs(5);

pub fn plan() -> TestbedPlan {
    TestbedPlan {
        sequencers: 12,
        wallets: 10_000,
        turn_ms: 300,
        tuning: Tuning::default(),
        with_links: false,
    }
}

/// A testbed whose folder is kept if the test fails.
pub struct Quay {
    testbed: Testbed,
    folder: TempDir,
}

impl Quay {
    pub async fn start(plan: TestbedPlan) -> Self {
        failures::repeat_reasons_last();
        let folder = TempDir::with_prefix("cluster-quay-").unwrap();
        let testbed = Testbed::start(Path::new(env!("CARGO_BIN_EXE_ferry")), folder.path(), plan);
        Self { testbed: testbed.await.unwrap(), folder }
    }

    /// Starts a network and the usual load, and waits until that flows.
    pub async fn under_load(plan: TestbedPlan) -> (Self, Traffic) {
        let quay = Self::start(plan).await;
        let traffic = quay.load(LOAD).unwrap();
        quay.works().await;
        (quay, traffic)
    }

    pub fn all(&self) -> &[NodeId] {
        &self.quay.sequencers
    }

    pub async fn works(&self) {
        self.progress(SOME).await.unwrap();
    }

    /// A transfer from the wallet of rank `payer` to the busiest.
    pub fn transfer(&self, payer: usize, amount: Amount) -> Request {
        let action = Action::transfer(self.wallets.ids()[0], amount);
        self.wallets.signer(payer).sign(self.quay.network.fee, action)
    }

    /// Asserts that a new transfer is not confirmed until `mend` has run, and that it is then.
    pub async fn halts_until(&self, traffic: &Traffic, mend: impl Future<Output = ()>) {
        let mut probe = std::pin::pin!(traffic.send(self.transfer(1, Amount::ONE_SAT)));
        assert!(tokio::time::timeout(HALT, &mut probe).await.is_err(), "answered with no quorum");
        mend.await;
        assert!(probe.await.is_some(), "the transfer was not confirmed after the halt");
    }

    /// Audits the record, and every sequencer, none of which may have equivocated.
    pub async fn passes_audit(&self, traffic: Traffic) -> Record {
        self.audit(traffic, self.all(), &[]).await.unwrap()
    }
}

impl Deref for Quay {
    type Target = Testbed;

    fn deref(&self) -> &Testbed {
        &self.testbed
    }
}

impl Drop for Quay {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.folder.disable_cleanup(true);
            eprintln!("the nodes' logs and disks are kept in {}", self.folder.path().display());
            failures::show_logs(&self.cluster);
        }
    }
}
