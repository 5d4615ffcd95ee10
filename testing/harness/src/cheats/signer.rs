//! `bad_signatures` and `withhold_signatures`. Either looks healthy until a Sweep plan depends on
//! it.

use std::sync::Arc;
use std::time::Duration;

use adversary::{Cheat, Flaw};
use cosigner::{Answer, Call, Envelope, Part, Refusal, Respond, SignerService};
use futures::FutureExt;
use futures::future::BoxFuture;
use quay_state::bridge::Member;

use crate::cheats::cheat_plan::Conspirator;

/// Longer than any coordinator waits.
const SILENCE: Duration = Duration::from_secs(15);

pub(super) struct Signer {
    pub honest: Arc<SignerService>,
    pub me: Conspirator,
    pub member: Member,
}

impl Signer {
    /// Whether this call is the last that its plan makes of this member. Silence then wastes the most work.
    async fn is_last(&self, envelope: &Envelope) -> bool {
        match envelope.call {
            Call::Shares { plan, part: Part::Graph(_), .. } => {
                let mut heads = self.honest.replica.watch();
                let reached = heads.wait_for(|head| head.height() >= envelope.height).await;
                let Ok(head) = reached.map(|head| head.clone()) else { return false };
                head.state().plans.get(&plan).is_some_and(|plan| {
                    let signs = |part: Part| {
                        part.members(head.state(), plan).is_ok_and(|all| all.contains(&self.member))
                    };
                    !plan.sweep.has_rescue() && !Part::of_sweep(head.state(), plan).any(signs)
                })
            }
            Call::Shares { .. } | Call::Rescue { .. } => true,
            _ => false,
        }
    }
}

impl Respond for Signer {
    fn respond(&self, envelope: Envelope) -> BoxFuture<'_, Result<Answer, Refusal>> {
        async move {
            if self.me.does(Cheat::WithholdSignatures) && self.is_last(&envelope).await {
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
