//! An operator that answers heartbeats and spoils plans, run inside the test.

use std::sync::Arc;

use cosigner::{Answer, Call, Envelope, Part, Refusal, Respond, SignerService};
use futures::{FutureExt, future::BoxFuture};
use harness::cluster::{Cluster, NodeId};
use node_runtime::Shutdown;

#[derive(Clone, Copy)]
pub enum Spoil {
    BadGraphShare,
    /// The last step: by then the graph is stored and everyone else has signed.
    WithheldSweepShare,
    /// The same, with the plea that its Keelchain node is behind.
    FeignedLag,
}

struct Spoiler(SignerService, Spoil);

impl Respond for Spoiler {
    fn respond(&self, envelope: Envelope) -> BoxFuture<'_, Result<Answer, Refusal>> {
        async move {
            let is_sweep = matches!(
                envelope.call,
                Call::Shares { part: Part::Sweep(_) | Part::SharedKeys { .. }, .. }
            );
            match (self.0.respond(envelope).await?, self.1, is_sweep) {
                (Answer::Shares(mut shares), Spoil::BadGraphShare, false) => {
                    let mut bytes = shares.bytes.to_vec();
                    bytes[31] ^= 1;
                    shares.bytes = bytes.into();
                    Ok(Answer::Shares(shares))
                }
                (_, Spoil::WithheldSweepShare, true) => std::future::pending().await,
                (_, Spoil::FeignedLag, true) => Err(Refusal::Lagging),
                (answer, ..) => Ok(answer),
            }
        }
        .boxed()
    }
}

/// Takes the place of an operator's process, with its key and its disk.
pub fn replace(cluster: &Cluster, id: NodeId, how: Spoil) -> operator::Node {
    cluster.kill(&[id]);
    let config = operator::Config::load(&cluster.folder_of(id).join("config.toml")).unwrap();
    let node = operator::Node::start(config, Shutdown::new()).unwrap();
    node.serve(Arc::new(Spoiler(node.signer_service(), how))).unwrap();
    node
}
