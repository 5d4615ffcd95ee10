//! The bridge's rows in a genesis, and the constants that it fixes.

use std::{collections::BTreeMap, sync::Arc};

use bitcoin::Amount;
use params::Params;
use tx_graph::{Coin, OperatorId, Roster, RosterId, StakeTree};

use super::{
    BridgeRefusal, KeelBlockId, Keelchain, LotStatus, Operator, RULES_VERSION, RosterVersion,
    Settings, Signers, StakeTerms, TreeId, Upgrades,
};
use crate::{AccountId, State};

/// A bridge's first state. Every output named here must be buried on Keelchain.
#[derive(Debug, Clone)]
pub struct Founding {
    /// Its constants.
    pub settings: Settings,
    /// Its Keelchain keys. The sequencers are in the order of [`crate::Rules::sequencers`].
    pub roster: Roster,
    /// The group behind the roster's `seal_key`. With none, the sequencers make one once Quay runs.
    pub seal_group: Option<Arc<signing::frost::Group>>,
    /// Each operator's account and bond.
    pub operators: BTreeMap<OperatorId, (AccountId, Amount)>,
    /// The newest Keelchain block.
    pub tip: KeelBlockId,
    /// The block that it buries.
    pub buried: KeelBlockId,
    /// One for each lane. The first lane is kept for escape payouts, so there are at least two.
    pub batons: Vec<Coin>,
    /// Whether operators add lanes until there are [`super::LANES`]. Only a test turns it off, so
    /// that little traffic fills every lane.
    pub adds_lanes: bool,
    /// The value of each of an operator's stake outputs, if not [`Params::default_stake_size`].
    /// The founders may choose only if [`Params::veto_is_on`].
    pub stake_size: Option<Amount>,
    /// The operators' stake outputs, and Quay's.
    pub stake_trees: Vec<StakeTree>,
    /// Outputs of the whole roster's covenant, which back the opening balances and the bonds.
    pub lots: Vec<Coin>,
}

impl State {
    pub(crate) fn found_bridge(&mut self, founding: Founding) -> Result<(), BridgeRefusal> {
        let Founding { settings, roster, operators, tip, buried, .. } = founding;
        let params = settings.params.clone();
        let size = founding.stake_size.unwrap_or(params.default_stake_size());
        let is_sound = founding.batons.len() >= 2
            && operators.keys().eq(roster.operators.keys())
            && settings.are_sound()
            && (params.least_stake_size()..=Amount::MAX_MONEY).contains(&size)
            && (params.veto_is_on() || founding.stake_size.is_none())
            && buried.height.depth_at(tip.height) == u32::from(params.burial_blocks);
        if !is_sound {
            return Err(BridgeRefusal::Unbuildable);
        }
        let fee_rate = params.normal_fee_rate;
        let fee_reports = vec![fee_rate; roster.sequencers.len()];
        let roster_version = RosterVersion::new(roster, params);
        roster_version.context()?;

        let roster = RosterId::default();
        self.settings.insert((), settings);
        self.stake_terms.insert((), StakeTerms { size, first_tree: TreeId(0) });
        self.upgrades.insert((), Upgrades::at(RULES_VERSION));
        self.rosters.insert(roster, Arc::new(roster_version));
        self.roster_id.insert((), roster);
        self.found_seal_key(founding.seal_group)?;
        let founded = buried.height;
        self.keelchain.insert((), Keelchain { tip, buried, founded, fee_rate, fee_reports });
        for (id, (account, bond)) in operators {
            self.operators.insert(id, Operator::new(account, bond));
        }
        founding.batons.into_iter().for_each(|baton| self.add_lane(baton, roster));
        if !founding.adds_lanes {
            self.fixed_lanes.insert((), ());
        }
        founding.stake_trees.into_iter().try_for_each(|tree| self.add_stake_outputs(tree))?;
        let operators = self.sitting_operators().collect();
        let signers = Signers { roster, operators, substitutes: Vec::new() };
        for coin in founding.lots {
            let lot = (self.next_numbers().lots, self.is_large_lot(coin.value));
            let stake_outputs = self.assign_stakes(lot, Default::default());
            let free = (LotStatus::Free, self.keelchain().tip.hash);
            let lot = self.make_lot((coin, stake_outputs), &signers, free);
            self.admit_lot(lot);
        }
        self.list_bridge_scripts();
        self.count_backlog();
        Ok(())
    }

    /// Whether this Quay was founded with a bridge. The methods that read the bridge need one.
    pub fn has_bridge(&self) -> bool {
        self.settings.contains(&())
    }

    /// The bridge's constants.
    pub fn settings(&self) -> &Settings {
        self.settings.get(&()).expect("callers check that there is a bridge")
    }

    /// The timeouts.
    pub fn params(&self) -> &Params {
        &self.settings().params
    }
}
