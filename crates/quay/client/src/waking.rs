//! Calls for when Quay may be resting.

use std::time::Duration;

use tokio::time::timeout;

use crate::Client;
use crate::wire::Wake;

const PATIENCE: Duration = Duration::from_secs(3);

impl Client {
    /// Asks for new blocks, which come within about a second unless Quay has halted. Call it before
    /// waiting for a block that no request will cause.
    pub fn wake(&self) {
        if !(self.core.network.rests() && self.core.rest.claim_waking()) {
            return;
        }
        for node in 0..self.core.jury.nodes {
            let core = self.core.clone();
            tasks::spawn(async move {
                let _any_one_will_do = timeout(PATIENCE, core.transport.call(node, &Wake)).await;
            });
        }
    }

    /// Whether a stream of this client's has just found that no block comes only because Quay rests.
    pub fn is_quay_resting(&self) -> bool {
        self.core.rest.is_known()
    }

    /// Has its streams look at once for blocks that their sources hold back, even if Quay seems to rest.
    pub fn expect_blocks(&self) {
        self.core.rest.expect_blocks();
    }
}
