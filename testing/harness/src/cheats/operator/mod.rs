//! An operator that cheats: the honest one with some of its duties dropped, beside tasks that
//! attack.

mod bribery;
mod claims;
mod conduct;
mod payouts;
mod rogue;

use std::path::Path;
use std::sync::Arc;

use adversary::Cheat;
use node_runtime::Monitor;
use operator::{Config, Node};
use parking_lot::Mutex;
use tokio::sync::watch;
use watcher::{OpenClaim, Watcher};

use super::cheat_plan::Conspirator;
use crate::bridge::PUBLIC_FILE;
use rogue::Rogue;

pub(super) fn main(config_file: &Path, me: Conspirator) -> anyhow::Result<()> {
    let config = Config::load(config_file)?;
    node_runtime::logs::init(&config.log)?;
    node_runtime::run(config.threads, async |shutdown| {
        let http = reqwest::Client::builder().no_proxy().build()?;
        let public = wallet::Public::load(&config.genesis_file.with_file_name(PUBLIC_FILE))?;
        let node = Node::start(config, shutdown)?;
        let rogue = Arc::new(Rogue {
            miner: keel_client::Client::new(public.keelchain_url)
                .with_timeout(node.keelchain.timeout()),
            node,
            me: me.clone(),
            http,
            challenges: Mutex::default(),
        });
        let node = &rogue.node;
        let open_claims = watch_while_honest(node.watcher(), &me);
        node.serve(Arc::new(super::signer::Signer {
            member: node.identity.member,
            honest: node.signer_service().into(),
            me: me.clone(),
        }))?;
        rogue.on_order(Cheat::FalseClaims, claims::storm);
        rogue.on_order(Cheat::Pin, payouts::keep_out);
        rogue.on_order(Cheat::Pin, payouts::park_and_cycle);
        rogue.on_order(Cheat::PayWrong, payouts::pay_wrong);
        rogue.on_order(Cheat::FalseChallenges, |rogue| rogue.challenger().run());
        tokio::spawn(bribery::run(rogue.clone()));
        node.operate(conduct::Shirker::new(me), open_claims).await
    })
}

/// A cheat neither challenges nor bumps a Challenge.
fn watch_while_honest(parts: Watcher, me: &Conspirator) -> watch::Receiver<Arc<[OpenClaim]>> {
    let (sender, open_claims) = watch::channel(Arc::default());
    let watch = move || {
        // On the node's own monitor, a watcher that stopped early would leave it unready for good.
        let (watching, mut found) = parts.clone().start(&Monitor::new("watcher"));
        let sender = sender.clone();
        let passing_on = async move {
            while found.changed().await.is_ok() {
                sender.send_replace(found.borrow_and_update().clone());
            }
            Ok(())
        };
        async { tokio::try_join!(watching, passing_on).map(drop) }
    };
    tokio::spawn(me.clone().whenever(Conspirator::is_honest, watch));
    open_claims
}
