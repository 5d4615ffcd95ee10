//! Quay's first state: opening balances, and the lots that back them, with their graphs signed.

use anyhow::Context as _;
use quay_state::Genesis;
use quay_state::{
    GenesisBuilder,
    bridge::{FoundersKeys, Founding, KeelBlockId},
};
use rayon::prelude::*;
use tx_graph::Context;

use super::endowment::Endowment;
use super::members::Members;
use super::{Blueprint, Wallets};

/// All that a genesis is made from.
pub(super) struct Makings<'a> {
    pub blueprint: &'a Blueprint,
    pub members: &'a Members,
    pub context: &'a Context,
    pub deposit_keys: Option<&'a FoundersKeys>,
    pub endowment: Endowment,
    pub tip: KeelBlockId,
    pub buried: KeelBlockId,
}

impl Makings<'_> {
    pub fn into_genesis(self) -> anyhow::Result<(Genesis, Wallets)> {
        let Self { blueprint, members, context, deposit_keys, endowment, tip, buried } = self;
        let seat = |(id, secret)| (id, (operator::account_key(secret).id(), blueprint.bond));
        let mut builder = GenesisBuilder::default();
        let founded = builder.found_bridge(Founding {
            adds_lanes: blueprint.adds_lanes,
            stake_size: None,
            settings: blueprint.settings.clone(),
            roster: context.roster().clone(),
            seal_group: members.seal_group.clone(),
            operators: members.numbered_operators().map(seat).collect(),
            tip,
            buried,
            batons: endowment.batons,
            stake_trees: endowment.stake_trees,
            lots: endowment.lots,
        });
        founded.context("no bridge can be founded with these settings")?;
        deposit_keys.into_iter().for_each(|keys| builder.add_deposit_keys(keys));

        // Holding every operator's key, one process can sign for the covenant with no rounds.
        let keypairs: Vec<_> = members.operators.iter().map(cosigner::keypair).collect();
        let joint = context.covenant().signers().joint_keypair(&keypairs)?;
        let unsigned = builder.state().clone();
        let lots: Vec<_> = unsigned.lots.iter().collect();
        let (graphs, wallets) = rayon::join(
            || {
                lots.into_par_iter()
                    .map(|(id, lot)| Ok((*id, unsigned.lot_graph(lot)?.sign_alone(&joint)?)))
                    .collect::<Result<Vec<_>, tx_graph::Error>>()
            },
            || open_accounts(&mut builder, blueprint),
        );
        for (id, signatures) in graphs? {
            builder.add_graph(id, signatures);
        }
        for secret in &members.lenders {
            builder.fund(lender::account_key(secret).id(), blueprint.lender_coins);
        }
        let rules = members.committee.rules(blueprint.turn_ms, blueprint.quay_fee);
        Ok((Genesis::new(rules, builder.state()), wallets))
    }
}

fn open_accounts(builder: &mut GenesisBuilder, blueprint: &Blueprint) -> Wallets {
    let wallets = Wallets::new(blueprint.wallets, blueprint.locked);
    // In order, the rows of a large table go in several times faster.
    let mut rows: Vec<_> = wallets.accounts.iter().copied().zip(&wallets.balances).collect();
    rows.par_sort_unstable();
    rows.into_iter().for_each(|(account, balance)| builder.fund(account, *balance));
    wallets
}
