//! Who founds a bridge, and on what terms.

use std::collections::BTreeSet;

use anyhow::{Context as _, ensure};
use bitcoin::{Amount, OutPoint, TxOut};
use params::PeerAddress;
use quay_state::bridge::{RULES_VERSION, Settings};
use serde::{Deserialize, Serialize};
use tx_graph::{Claimant, Context, OperatorId, Roster, StakeTree};

use crate::member_keys::Party;
use crate::{MemberKeys, Seat};

/// Keeps the funding transaction within what Keelchain relays.
const LANES_MAX: usize = 1_024;

/// A bridge's constants.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    /// Timeouts, limits and fees.
    pub settings: Settings,
    /// How many lanes payouts queue in, the escape lane included.
    pub lanes: usize,
    /// How long one sequencer leads.
    pub turn_ms: u64,
    /// The least fee for a request on Quay.
    pub quay_fee: Amount,
    /// How many lots can be made, each with its Escape, before anyone must donate more.
    pub quay_seeds: u32,
    /// With the veto on, the value of an operator's stake output, if not a thousandth of a full lot.
    pub stake_size: Option<Amount>,
    /// The version of Quay's rules at the genesis, so that a later release makes the same genesis.
    pub rules_version: u32,
}

/// The founders and their terms. Sequencers and operators are numbered in the order of the cards.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisSpec {
    /// One for each founder.
    pub cards: Vec<MemberKeys>,
    /// What they agree to.
    pub terms: Terms,
}

impl GenesisSpec {
    /// Checks the cards and the terms, and derives the scripts that follow from them.
    pub fn context(&self) -> anyhow::Result<Context> {
        let (mut names, mut accounts) = (BTreeSet::new(), BTreeSet::new());
        for member_keys @ MemberKeys { party: Party { name, account, .. }, .. } in &self.cards {
            member_keys.verify()?;
            ensure!(names.insert(name), "two cards have the name {name}");
            ensure!(accounts.insert(account), "{name} has another card's Quay account");
        }
        ensure!(
            (2..=LANES_MAX).contains(&self.terms.lanes),
            "there must be 2 to {LANES_MAX} lanes"
        );
        ensure!(
            (3..=RULES_VERSION).contains(&self.terms.rules_version),
            "the deed is for version {} of the rules, and this release has version {RULES_VERSION}: \
             accept it with the organiser's release, or copy another founder's genesis",
            self.terms.rules_version
        );
        ensure!(self.terms.turn_ms > 0, "a turn must last some time");
        let least_ms = Settings::least_signing_ms(self.sequencers().count(), self.terms.turn_ms);
        ensure!(
            self.terms.settings.signing_ms >= least_ms,
            "signing_ms must be at least {least_ms}, or cheating leaders could make every plan lapse"
        );
        let params = &self.terms.settings.params;
        let sizes = params.least_stake_size()..=params.lot_max;
        ensure!(
            self.terms.stake_size.is_none_or(|size| params.veto_is_on() && sizes.contains(&size)),
            "a stake can be chosen only with the veto on, from {} units to a full lot",
            sizes.start().to_sat()
        );
        let roster = Roster {
            operators: self.operators().map(|(id, party)| (id, party.key)).collect(),
            sequencers: self.sequencers().map(|(party, _)| party.key).collect(),
            veto_key: self.veto_key()?,
            seal_key: None,
        };
        Ok(Context::new(roster, self.terms.settings.params.clone())?)
    }

    /// Each sequencer, with its address for peers.
    pub fn sequencers(&self) -> impl Iterator<Item = (&Party, PeerAddress)> {
        self.parties().filter_map(|party| match &party.seat {
            Seat::Sequencer { peer_address } => Some((party, peer_address.clone())),
            Seat::Operator { .. } => None,
        })
    }

    /// Each operator, with its id.
    pub fn operators(&self) -> impl Iterator<Item = (OperatorId, &Party)> {
        let operators = self.parties().filter(|party| matches!(party.seat, Seat::Operator { .. }));
        (0..=u16::MAX).map(OperatorId).zip(operators)
    }

    /// Everyone.
    pub fn parties(&self) -> impl Iterator<Item = &Party> {
        self.cards.iter().map(|member_keys| &member_keys.party)
    }

    /// What must be on Keelchain before the bridge starts: each baton, then the root of Quay's
    /// stake outputs.
    pub fn endowment(&self, context: &Context) -> anyhow::Result<Vec<TxOut>> {
        let baton = context.baton().holding(self.terms.settings.baton_value);
        let mut outputs = vec![baton; self.terms.lanes];
        if let Some(tree) = self.quay_seeds(OutPoint::null()) {
            let script_pubkey = context.stake_script(Claimant::Quay)?.into();
            outputs.push(TxOut { value: tree.root_value(context)?, script_pubkey });
        }
        Ok(outputs)
    }

    /// With the veto on there is no Escape, and so no need of stake outputs.
    pub(crate) fn quay_seeds(&self, root: OutPoint) -> Option<StakeTree> {
        let params = &self.terms.settings.params;
        let (stake_size, count) = (params.quay_stake_size(), self.terms.quay_seeds);
        (!params.veto_is_on()).then_some(StakeTree {
            owner: Claimant::Quay,
            root,
            stake_size,
            count,
        })
    }

    fn veto_key(&self) -> anyhow::Result<Option<bitcoin::XOnlyPublicKey>> {
        if self.terms.settings.params.veto_operators != 1 {
            return Ok(None);
        }
        let key_of = |party: &Party| match party.seat {
            Seat::Operator { veto_key } => veto_key,
            Seat::Sequencer { .. } => None,
        };
        let keys: BTreeSet<_> = self.operators().map(|(_, party)| key_of(party)).collect();
        let shared = keys.first().copied().flatten().filter(|_| keys.len() == 1);
        let reason = "with veto_operators = 1, every operator's card must name the same --veto-key";
        shared.context(reason).map(Some)
    }
}
