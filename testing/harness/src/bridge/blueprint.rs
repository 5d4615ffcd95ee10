//! The size and settings of a bridge that is yet to be founded.

use bitcoin::Amount;
use ceremony::Override;
use keelchain::Spacing;
use params::Params;
use quay_state::bridge::Settings;

use super::keelchain_nodes::KeelchainNodes;
use super::roles::{LENDER, OPERATOR, WATCHER};
use crate::cluster::NodeId;
use crate::quay::SEQUENCER;

/// A turn is to a block as 30 seconds are to 10 minutes.
const TURNS_A_BLOCK: u64 = 20;

/// What [`Bridge::found`](super::Bridge::found) makes.
#[derive(Debug, Clone)]
pub struct Blueprint {
    /// How many sequencers run Quay.
    pub sequencers: usize,
    /// How many operators sit on the bridge.
    pub operators: usize,
    /// How many watchers there are besides the operators.
    pub watchers: usize,
    /// How many lenders advance deposits, with their default limits.
    pub lenders: usize,
    /// Each one's opening balance, which is locked on top of `locked`.
    pub lender_coins: Amount,
    /// How long one sequencer leads.
    pub turn_ms: u64,
    /// The simulated chain. Its addresses and folder are ignored.
    pub keelchain: keelchain::Config,
    /// The nodes that follow its miner.
    pub keelchain_nodes: KeelchainNodes,
    /// The bridge's constants.
    pub settings: Settings,
    /// How many lanes payouts queue in, the escape lane included.
    pub lanes: usize,
    /// Whether operators add the lanes that it lacks, as they do on every real bridge.
    pub adds_lanes: bool,
    /// The least fee for a request on Quay.
    pub quay_fee: Amount,
    /// Each operator's own coins on Keelchain, besides its bond and its stake outputs.
    pub operator_coins: Amount,
    /// Each operator's unused stake outputs of each size, if it is not to have enough for all the
    /// deposits.
    pub stake_outputs: Option<u32>,
    /// Each operator's bond.
    pub bond: Amount,
    /// How many [`Wallets`](super::Wallets) have an opening balance.
    pub wallets: usize,
    /// What they hold together.
    pub locked: Amount,
    /// How many deposits the stake trees should last for.
    pub deposits: u64,
    /// What those deposits add up to.
    pub inflow: Amount,
}

impl Blueprint {
    /// A bridge with the tests' timeouts, a thousand wallets and a few lots.
    pub fn new(sequencers: usize, operators: usize, watchers: usize, block_ms: u64) -> Self {
        Self {
            sequencers,
            operators,
            watchers,
            lenders: 0,
            lender_coins: Amount::from_int_btc(2_500),
            turn_ms: (block_ms / TURNS_A_BLOCK).max(1),
            keelchain: keelchain::Config {
                block_ms,
                spacing: Spacing::Fixed,
                ..Default::default()
            },
            keelchain_nodes: KeelchainNodes::default(),
            settings: Settings::new(Params::test()),
            lanes: quay_state::bridge::LANES,
            adds_lanes: true,
            quay_fee: Amount::from_sat(100),
            operator_coins: Amount::from_int_btc(1_000),
            stake_outputs: None,
            bond: Amount::from_int_btc(100),
            wallets: 1_000,
            locked: Amount::from_int_btc(2_000),
            deposits: 1_000,
            inflow: Amount::from_int_btc(10_000),
        }
    }

    /// Every sequencer, operator, watcher and lender.
    pub fn members(&self) -> Vec<NodeId> {
        let Self { sequencers, operators, watchers, lenders, .. } = *self;
        let counts = [
            (SEQUENCER, sequencers),
            (OPERATOR, operators),
            (WATCHER, watchers),
            (LENDER, lenders),
        ];
        let of_role = |(role, count)| (0..count).map(move |index| NodeId { role, index });
        counts.into_iter().flat_map(of_role).collect()
    }

    /// Changes the settings and the number of lanes.
    pub fn set(&mut self, overrides: &[Override]) -> anyhow::Result<()> {
        Override::apply(overrides, &mut self.settings, &mut self.lanes)
    }
}
