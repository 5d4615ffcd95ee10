//! `bad_signatures` and `withhold_signatures`. Either looks healthy until a Sweep plan depends on
//! it.

use std::sync::Arc;
use std::time::Duration;

use adversary::{Cheat, Flaw};
use cosigner::{Answer, Call, Envelope, Part, Refusal, Respond, SignerService};
use futures::FutureExt;
use futures::future::BoxFuture;

use crate::cheats::cheat_plan::Conspirator;

/// Longer than any coordinator waits.
const SILENCE: Duration = Duration::from_secs(15);

pub(super) struct Signer {
    pub honest: Arc<SignerService>,
    pub me: Conspirator,
}

impl Respond for Signer {
    fn respond(&self, envelope: Envelope) -> BoxFuture<'_, Result<Answer, Refusal>> {
        async move {
            // By the Sweep's turn, everyone has done all of the work.
            let is_last = matches!(
                envelope.call,
                Call::Shares { part: Part::Sweep(_) | Part::Seal { .. }, .. } | Call::Rescue { .. }
            );
            if is_last && self.me.does(Cheat::WithholdSignatures) {
                self.me.tried(Cheat::WithholdSignatures, 1);
                tokio::time::sleep(SILENCE).await;
                return Err(Refusal::Busy);
            }
            let mut answer = self.honest.respond(envelope).await?;
            if self.me.does(Cheat::BadSignatures) && Flaw::LastBit.spoil(&mut answer) {
                self.me.tried(Cheat::BadSignatures, 1);
            }
            Ok(answer)
        }
        .boxed()
    }
}
