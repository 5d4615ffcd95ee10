//! A captured Quay says that an ejection is proven, and the signer asks its own Keelchain node.

use bitcoin::{Amount, ScriptBuf, Transaction, TxOut, Txid};
use cosigner::{Ejections, Refusal};
use keel_client::{Client, Controls, Reorg};
use quay_state::{
    Forge,
    bridge::{Ejection, LotId},
};
use testkit::world::{RATE, World};
use tx_graph::{ClaimGraph, Claimant, Coin, OperatorId, Release, RosterId};

const ACCUSED: OperatorId = OperatorId(0);
const UNPROVEN: Result<(), Refusal> = Err(Refusal::UnprovenEjection(ACCUSED));

struct Chain {
    world: World,
    keelchain: Client,
    controls: Controls,
    _node: keelchain::Node,
}

impl Chain {
    fn start() -> Self {
        let node = keelchain::Node::start(keelchain::Config::for_tests()).unwrap();
        let (keelchain, controls) =
            (Client::new(node.rpc_url()), Controls::new(node.control_url()));
        Self { world: World::new(), keelchain, controls, _node: node }
    }

    /// The accused's claim on a lot, and its signed Claim. The stake output is really paid to
    /// `script`.
    async fn claim(&self, script: Option<ScriptBuf>) -> (ClaimGraph, Transaction) {
        let (context, state) = (&self.world.cast.context, &self.world.state);
        let lot = state.lots.get(&LotId(0)).unwrap().output;
        let own = context.stake_script(Claimant::Operator(ACCUSED)).unwrap();
        let value = context.params().default_stake_size();
        let stake_output = TxOut { value, script_pubkey: script.unwrap_or(own.into()) };
        let stake_output = self.controls.fund(&[stake_output]).await.unwrap()[0];
        let graph = ClaimGraph::new(
            context,
            context.covenant(),
            &lot,
            ACCUSED,
            tx_graph::Coin { outpoint: stake_output, value },
        )
        .unwrap();
        let claim = self.world.signed(graph.claim().clone(), ACCUSED.0).finish().unwrap();
        (graph, claim)
    }

    /// Mines two blocks, with these in the first whatever they pay.
    async fn mine(&self, conflicts: Vec<Transaction>) {
        self.controls.mine(1).await.unwrap();
        self.controls.reorg(&Reorg { depth: 1, conflicts, ..Reorg::default() }).await.unwrap();
    }

    async fn verdict_after(&self, blocks: u32, claim: Txid) -> Result<(), Refusal> {
        self.controls.mine(blocks).await.unwrap();
        let mut state = self.world.state.clone();
        state.ejections.insert(ACCUSED, Ejection { claim, due: state.tip(), is_proven: true });
        Ejections::default().check(&self.keelchain, &state, RosterId(0)).await
    }
}

#[tokio::test]
async fn a_claim_proves_an_ejection_once_its_ticket_has_lain_unspent_for_long_enough() {
    let chain = Chain::start();
    let (graph, claim) = chain.claim(None).await;
    let txid = claim.compute_txid();
    assert_eq!(chain.verdict_after(20, txid).await, UNPROVEN, "it is not mined");
    chain.mine(vec![claim]).await;
    assert_eq!(chain.verdict_after(10, txid).await, UNPROVEN);
    let challenge = chain.world.cast.sign_by_covenant(graph.challenge_draft().clone()).unwrap();
    chain.keelchain.send(&challenge.finish().unwrap()).await.unwrap();
    assert_eq!(chain.verdict_after(5, txid).await, UNPROVEN, "a reorg could bring a Release");
    assert_eq!(chain.verdict_after(1, txid).await, Ok(()));
}

#[tokio::test]
async fn a_released_claim_proves_none() {
    let chain = Chain::start();
    let ((graph, claim), cast) = (chain.claim(None).await, &chain.world.cast);
    let (receipt, value) = (cast.context.receipt(ACCUSED).unwrap(), Amount::ONE_BTC);
    let outpoint = chain.controls.fund(&[receipt.holding(value)]).await.unwrap()[0];
    let release =
        Release { receipts: vec![Coin { outpoint, value }], funding: vec![], fee_rate: RATE };
    let release = cast.seal(release.draft(&cast.context, &graph).unwrap()).unwrap();
    let txid = claim.compute_txid();
    chain.mine(vec![claim, chain.world.signed(release, ACCUSED.0).finish().unwrap()]).await;
    assert_eq!(chain.verdict_after(20, txid).await, UNPROVEN);
}

#[tokio::test]
async fn nor_does_a_strangers_transaction_with_the_operators_tag() {
    let chain = Chain::start();
    let (_, mut impostor) = chain.claim(Some(ScriptBuf::new_p2a())).await;
    impostor.input[0].witness.clear();
    let txid = impostor.compute_txid();
    chain.mine(vec![impostor]).await;
    assert_eq!(chain.verdict_after(20, txid).await, UNPROVEN);
}
