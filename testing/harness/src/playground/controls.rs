//! `/devnet`: a faucet, a miner, a reorg, a false claim, an outage and a faulty Keelchain node.
//!
//! Each takes a JSON body, which a page of another origin can't send without CORS permission, and
//! that is never given.

use std::sync::{Arc, Weak};
use std::time::Duration;

use adversary::Cheat;
use anyhow::{Context, ensure};
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use bitcoin::address::NetworkUnchecked;
use bitcoin::{Address, Amount, TxOut};
use keel_client::Reorg;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::sync::Mutex;

use crate::bridge::{Bridge, NodeFault, OPERATOR, SEQUENCER};
use crate::cheats::{CheatPlan, Corruptible, Order};
use crate::cluster::{Disk, NodeId};
use crate::scenario::Cheating;

const FAUCET_MAX: Amount = Amount::from_int_btc(100);
const MINED_MAX: u32 = 30;
const MINING_GAP: Duration = Duration::from_millis(500);
/// A false claim costs its operator its seat, and a devnet should go on working.
const HONEST_OPERATORS_LEAST: usize = 2;

/// Which nodes are down.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Outage {
    #[default]
    None,
    Operators,
    /// The sequencers and the operators.
    Bridge,
}

#[derive(Deserialize)]
#[serde(tag = "act", rename_all = "snake_case")]
enum Act {
    Faucet { address: Address<NetworkUnchecked>, amount: Amount },
    Mine { blocks: u32 },
    Reorg { depth: u32 },
    FalseClaim,
    Outage { of: Outage },
    Node { of: String, fault: Option<NodeFault> },
}

struct Controls {
    /// Weak, since it is dropping the bridge that stops its nodes.
    bridge: Weak<Bridge>,
    block_ms: u64,
    cheat_plan: CheatPlan,
    outage: Outage,
    /// The operators that may yet be corrupted.
    corruptible: Vec<NodeId>,
}

type Shared = State<Arc<Mutex<Controls>>>;

pub(super) fn router(bridge: &Arc<Bridge>) -> Router {
    let operators = bridge.cluster.nodes_of(OPERATOR).into_iter();
    let controls = Controls {
        bridge: Arc::downgrade(bridge),
        block_ms: bridge.blueprint.keelchain.block_ms,
        cheat_plan: CheatPlan::default(),
        outage: Outage::default(),
        corruptible: operators.skip(HONEST_OPERATORS_LEAST).collect(),
    };
    Router::new().route("/devnet", get(show).post(act)).with_state(Arc::new(controls.into()))
}

async fn show(State(controls): Shared) -> Response {
    controls.lock().await.describe()
}

async fn act(State(controls): Shared, Json(act): Json<Act>) -> Response {
    let mut controls = controls.lock().await;
    match controls.act(act).await {
        Ok(()) => controls.describe(),
        Err(error) => web::problem(StatusCode::CONFLICT, "rejected", format!("{error:#}")),
    }
}

impl Controls {
    fn describe(&self) -> Response {
        let Self { block_ms, outage, corruptible, .. } = self;
        let left = corruptible.len();
        Json(json!({ "block_ms": block_ms, "outage": outage, "false_claims_left": left }))
            .into_response()
    }

    async fn act(&mut self, act: Act) -> anyhow::Result<()> {
        let bridge = self.bridge.upgrade().context("the devnet is stopping")?;
        match act {
            Act::Faucet { address, amount } => {
                ensure!(amount <= FAUCET_MAX, "the faucet pays at most 100 coins at a time");
                let script_pubkey = address.require_network(keel_client::NETWORK)?.script_pubkey();
                bridge.controls.faucet(&[TxOut { value: amount, script_pubkey }]).await?;
            }
            Act::Mine { blocks } => {
                ensure!(blocks <= MINED_MAX, "mine at most {MINED_MAX} blocks at a time");
                for mined in 0..blocks {
                    // At one stroke, every deadline would pass before any node could act.
                    tokio::time::sleep(MINING_GAP * mined.min(1)).await;
                    bridge.controls.mine(1).await?;
                }
            }
            Act::Reorg { depth } => {
                let burial_blocks = bridge.public.settings.params.burial_blocks;
                ensure!(depth < burial_blocks.into(), "so deep a reorg would stop Quay for good");
                bridge.controls.reorg(&Reorg { depth, ..Reorg::default() }).await?;
            }
            Act::FalseClaim => self.corrupt_an_operator(&bridge)?,
            Act::Outage { of } => self.set_outage(&bridge, of)?,
            Act::Node { of, fault } => {
                let member = bridge.blueprint.members().into_iter().find(|it| it.to_string() == of);
                let member =
                    member.context("no member has that name; try one such as operator-0")?;
                let node = bridge.blueprint.keelchain_nodes.node_of(member);
                let block = Duration::from_millis(self.block_ms);
                NodeFault::impose(fault.as_slice(), &bridge.cluster, node, block).await?;
            }
        }
        Ok(())
    }

    /// Swaps an honest operator for the cheat of the fault tests, with the same key and disk.
    fn corrupt_an_operator(&mut self, bridge: &Bridge) -> anyhow::Result<()> {
        ensure!(self.outage == Outage::None, "start the stopped nodes first");
        let node =
            self.corruptible.pop().context("no operator can be spared; start a new devnet")?;
        let cheat = Cheating { how: vec![Cheat::FalseClaims], claims: Some(1) };
        self.cheat_plan.orders.push(Order::new(node, cheat));
        self.cheat_plan.publish(bridge.cluster.folder())?;
        Corruptible::recruit(&bridge.cluster, node);
        bridge.cluster.start(&[node], Disk::Kept)
    }

    fn set_outage(&mut self, bridge: &Bridge, outage: Outage) -> anyhow::Result<()> {
        let cluster = &bridge.cluster;
        // A cheat that came back would claim again.
        let is_cheat = |id: &NodeId| {
            self.cheat_plan
                .orders
                .iter()
                .any(|order| (&*order.role, order.index) == (id.role, id.index))
        };
        let roles = [(SEQUENCER, outage == Outage::Bridge), (OPERATOR, outage != Outage::None)];
        for (role, is_down) in roles {
            let mut nodes = cluster.nodes_of(role);
            if is_down {
                cluster.kill(&nodes);
            } else {
                nodes.retain(|id| !cluster.is_running(*id) && !is_cheat(id));
                cluster.start(&nodes, Disk::Kept)?;
            }
        }
        self.outage = outage;
        Ok(())
    }
}
