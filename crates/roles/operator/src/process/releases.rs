//! Sending saved Releases again. It needs nothing from Quay, so a Claim that is mined alone gets its
//! Release even if the operator has restarted while Quay is down.

use std::time::Duration;

use keel_client::{Client, Error, RpcBlockId};
use quay_state::bridge::KeelBlockId;
use replica::Replica;

use super::standing::{Standing, connector_of};

/// A Release has `release_blocks` in which to be mined.
const PAUSE: Duration = Duration::from_secs(5);

pub(super) async fn run(
    standing: Standing,
    keelchain: Client,
    replica: Replica,
    monitor: node_runtime::Monitor,
) {
    loop {
        let buried = replica.head().state().keelchain().buried;
        monitor
            .note_round("sending its saved Releases", resend(&standing, &keelchain, buried).await);
        tokio::time::sleep(PAUSE).await;
    }
}

/// Sends each saved Release whose connector is mined and unspent, and forgets those whose
/// connector's spend Quay has `buried`: the node alone may be on a branch that won't last. It never
/// sends a Claim, which would put a stake at risk.
async fn resend(standing: &Standing, keelchain: &Client, buried: KeelBlockId) -> Result<(), Error> {
    let releases = standing.releases();
    if releases.is_empty() {
        return Ok(());
    }
    let connectors = Vec::from_iter(releases.iter().map(connector_of));
    for (release, spender) in releases.iter().zip(keelchain.spenders(&connectors).await?) {
        let connector = connector_of(release);
        if let Some(block) = spender.as_ref().and_then(|it| it.block) {
            let branch =
                keelchain.branch_of(RpcBlockId { height: buried.height.0, hash: buried.hash });
            let height = match branch.height_of(block).await {
                Err(Error::OffBranch(_)) => None,
                answer => answer?,
            };
            if height.is_some_and(|height| height <= buried.height.0) {
                standing.forget_release(connector);
            }
        } else if spender.is_none() && keelchain.coin(connector, false).await?.is_some() {
            let outcome = keelchain.send(release).await;
            tracing::debug!(%connector, ?outcome, "sent a saved Release");
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use bitcoin::Amount;
    use keel_client::Controls;
    use tx_graph::{Coin, Draft, output::KeyOutput};

    use super::*;

    /// A payment stands for the Release, and its coin for the connector of a Claim that is mined.
    #[tokio::test]
    async fn a_release_is_sent_again_after_a_restart_with_quay_down() {
        let node = keelchain::Node::start(keelchain::Config::for_tests()).unwrap();
        let (keelchain, controls) =
            (Client::new(node.rpc_url()), Controls::new(node.control_url()));
        let keypair = testkit::keypair("operator");
        let (wallet, value) = (KeyOutput::wallet(keypair.x_only_public_key().0), Amount::ONE_BTC);
        let outpoint = controls.fund(&[wallet.holding(value)]).await.unwrap()[0];
        let paying = |fee_units| {
            let change = wallet.holding(value - Amount::from_sat(fee_units));
            let draft = Draft::v3(vec![wallet.spend(Coin { outpoint, value })], vec![change]);
            draft.unwrap().sign(&keypair).unwrap().finish().unwrap()
        };
        let folder = tempfile::tempdir().unwrap();
        let standing = Standing::open(folder.path(), quay_state::NetworkId([0; 32])).unwrap();
        standing.keep_release(paying(2_000));
        standing.keep_release(paying(9_000));
        standing.write_now();
        drop(standing);

        let standing = Standing::open(folder.path(), quay_state::NetworkId([0; 32])).unwrap();
        let tip = async || {
            let tip = keelchain.tip().await.unwrap();
            KeelBlockId { height: params::KeelHeight(tip.height), hash: tip.hash }
        };
        let before = tip().await;
        resend(&standing, &keelchain, before).await.unwrap();
        let spender = keelchain.spenders(&[outpoint]).await.unwrap().remove(0);
        assert_eq!(spender.map(|it| it.txid), Some(paying(9_000).compute_txid()));
        // The node buries it, while Quay stands still, then takes another branch, and then this one.
        controls.mine(6).await.unwrap();
        let elsewhere = KeelBlockId { hash: before.hash, ..tip().await };
        for (buried, kept) in [(before, 1), (elsewhere, 1), (tip().await, 0)] {
            resend(&standing, &keelchain, buried).await.unwrap();
            assert_eq!(standing.releases().len(), kept);
        }
    }
}
