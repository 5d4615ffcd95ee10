//! Founding a bridge on a Keelchain in memory, for the ledger's tests and the simulation.

use std::collections::BTreeMap;

use bitcoin::{Amount, OutPoint, TxOut};
use keelchain::Ledger;
use params::KeelHeight;
use quay_state::{
    AccountId, GenesisBuilder,
    bridge::{BridgeRefusal, Founding, KeelBlockId, Settings},
};
use tx_graph::{Claimant, Coin, Error, OperatorId, StakeTree};

use crate::Cast;

/// When the first blocks are mined. A Claim's tag is a lock time in the 1990s, so it is later.
pub const START_MS: u64 = 1_800_000_000_000;

/// What a bridge starts with. Each field is [`Founding`]'s of that name, and its coins are mined.
#[allow(missing_docs, reason = "`Founding` describes them")]
pub struct Endowment {
    pub settings: Settings,
    pub operators: BTreeMap<OperatorId, (AccountId, Amount)>,
    pub lots: Vec<Coin>,
    pub batons: Vec<Coin>,
    pub adds_lanes: bool,
    pub stake_trees: Vec<StakeTree>,
}

impl Endowment {
    /// Mines until the coins are buried, and adds the bridge to `builder` with its graphs signed.
    pub fn found(
        self,
        cast: &Cast,
        keelchain: &mut Ledger,
        builder: &mut GenesisBuilder,
    ) -> Result<(), BridgeRefusal> {
        let Self { settings, operators, lots, batons, adds_lanes, stake_trees } = self;
        let burial_blocks = settings.params.burial_blocks;
        let buried = tip(keelchain);
        (1..burial_blocks).for_each(|_| drop(keelchain.mine(START_MS)));
        builder.found_bridge(Founding {
            adds_lanes,
            stake_size: cast.stake_size,
            settings,
            roster: cast.context.roster().clone(),
            seal_group: cast.seal_group.clone(),
            operators,
            tip: tip(keelchain),
            buried,
            batons,
            stake_trees,
            lots,
        })?;
        let state = builder.state().clone();
        for (id, lot) in state.lots.iter() {
            let signatures = cast.sign_graph(cast.context.covenant(), &state.lot_graph(lot)?)?;
            builder.add_graph(*id, signatures);
        }
        Ok(())
    }
}

/// Pays these outputs from the faucet, and mines until they are confirmed.
pub fn fund(keelchain: &mut Ledger, outputs: Vec<TxOut>) -> Vec<Coin> {
    let outpoints = keelchain.faucet(&outputs).expect("the faucet holds 20 million coins");
    while keelchain.mempool().vbytes() > 0 {
        keelchain.mine(START_MS);
    }
    let coin = |(outpoint, output): (_, TxOut)| Coin { outpoint, value: output.value };
    outpoints.into_iter().zip(outputs).map(coin).collect()
}

/// A tree of `count` stake outputs of each size for each operator, and one for Quay. `fund` pays
/// their roots.
pub fn plant_trees(
    Cast { context, stake_size, .. }: &Cast,
    count: u32,
    fund: impl FnOnce(Vec<TxOut>) -> Vec<Coin>,
) -> Result<Vec<StakeTree>, Error> {
    let params = context.params();
    let owners = context.roster().operators.keys().copied().map(Claimant::Operator);
    let kinds = owners.map(|owner| (owner, stake_size.unwrap_or(params.default_stake_size())));
    let trees: Vec<_> = (kinds.chain([(Claimant::Quay, params.quay_stake_size())]))
        .map(|(owner, stake_size)| StakeTree { owner, root: OutPoint::null(), stake_size, count })
        .collect();
    let root = |tree: &StakeTree| {
        let script_pubkey = context.stake_script(tree.owner)?.into();
        Ok(TxOut { value: tree.root_value(context)?, script_pubkey })
    };
    let roots = fund(trees.iter().map(root).collect::<Result<_, Error>>()?);
    let rooted = |(tree, root): (StakeTree, Coin)| StakeTree { root: root.outpoint, ..tree };
    Ok(trees.into_iter().zip(roots).map(rooted).collect())
}

fn tip(keelchain: &Ledger) -> KeelBlockId {
    let block = keelchain.chain().tip();
    KeelBlockId { height: KeelHeight(block.height), hash: block.hash }
}
