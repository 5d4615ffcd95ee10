//! What a wallet's file keeps between commands, apart from its keys.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::Txid;
use quay_proof::CertifiedHeader;
use quay_state::{QuayHeight, Request, RequestId, bridge::Change};
use serde::{Deserialize, Serialize};

use super::{
    known_invoices::KnownInvoices,
    named::NamedPayments,
    record::{Asked, Made, Record},
};
use crate::{keychain::Cursors, versions::Versions};

const BURIED_KEPT: usize = 1_000;

/// What a wallet remembers of one network.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Memory {
    /// The highest block seen, so that no later command is shown an older balance.
    pub(super) floor: QuayHeight,
    /// For each payment on Keelchain, the highest tip of a node that had its coins.
    #[serde(default)]
    pub(super) keelchain_floors: BTreeMap<Txid, u32>,
    /// A request that was sent with no answer yet. It is sent again, never signed again.
    pub(super) pending: Option<Request>,
    /// When the latest request was first sent.
    #[serde(default)]
    pub(super) sent_ms: u64,
    /// The latest payment requests, if nodes rejected them. They share a nonce, which the next
    /// payment reuses so that only one can be confirmed.
    #[serde(default)]
    pub(super) rejections: Vec<Request>,
    /// How the pending and the rejected payments were asked for.
    #[serde(default)]
    pub(super) asked: Vec<(RequestId, Asked)>,
    /// Payments that were made, or may have been, by commands that were interrupted before they
    /// could say so.
    #[serde(default)]
    pub(super) unreported: Vec<Record>,
    /// Each payment on Keelchain that was reported, until a spend of its coins is buried.
    #[serde(default)]
    pub(super) unburied: Vec<Versions>,
    /// The txids of the newest payments that have left that list. A node that lags shows their coins as
    /// free, and an equal payment would be the very same transaction.
    #[serde(default)]
    pub(super) buried: Vec<Txid>,
    /// The replacements and cancellations that were exported as PSBTs, and are not yet sent.
    #[serde(default)]
    pub(super) exported: Vec<Txid>,
    /// The payments that were given an `--id`.
    #[serde(default)]
    pub(super) named: NamedPayments,
    /// How far it has come along its Keelchain addresses.
    #[serde(default)]
    pub(super) cursors: Cursors,
    /// The newest invoices that it has made or paid.
    #[serde(default)]
    pub(super) invoices: KnownInvoices,
    /// Whether the outside signer has shown that it signs this network's Refunds.
    #[serde(default)]
    pub(super) signs_refunds: bool,
    /// The changes of sequencers, so that retired keys can't pass for the committee.
    #[serde(default)]
    pub(super) handovers: Vec<CertifiedHeader>,
    /// What made each roster after the founders', so that they are fetched once.
    #[serde(default)]
    pub(super) changes: Vec<Change>,
}

impl Memory {
    pub(super) fn note_buried(&mut self, versions: &Versions) {
        self.buried.extend(versions.txids());
        self.buried.drain(..self.buried.len().saturating_sub(BURIED_KEPT));
    }

    pub(super) fn raise_floor(&mut self, payment: Txid, height: u32) {
        let floor = self.keelchain_floors.entry(payment).or_default();
        *floor = height.max(*floor);
    }

    /// Drops the floors of the payments that are no longer kept.
    pub(super) fn prune_floors(&mut self) {
        let unreported = self.unreported.iter().filter_map(|it| match &it.made {
            Some(Made::OnKeelchain(versions)) => Some(versions),
            _ => None,
        });
        let kept = BTreeSet::from_iter(unreported.chain(&self.unburied).map(Versions::id));
        self.keelchain_floors.retain(|id, _| kept.contains(id));
    }

    pub(super) fn asked_for(&self, request: &Request) -> Asked {
        let id = request.id();
        self.asked.iter().rfind(|it| it.0 == id).map(|it| it.1).unwrap_or_default()
    }
}
