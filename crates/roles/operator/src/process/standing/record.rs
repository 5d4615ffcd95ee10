//! The one row that an operator's standing has on disk.

use bitcoin::Transaction;
use params::KeelHeight;
use quay_state::NetworkId;
use serde::{Deserialize, Serialize};

use crate::{Approvals, Breach, Foothold};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Record {
    /// The bridge that all of this is about.
    pub(super) network: Option<NetworkId>,
    pub(super) foothold: Option<Foothold>,
    /// See [`crate::TrustRecord::accepted`].
    pub(super) accepted: Option<Foothold>,
    pub(super) breach: Option<Breach>,
    /// With the veto on, those of the last state that it checked.
    pub(super) approvals: Option<Approvals>,
    /// With the veto on, the highest Keelchain block that its vetoer has seen.
    pub(super) watched: KeelHeight,
    /// Its sealed Releases that may still be needed, newest first.
    pub(super) releases: Vec<Transaction>,
}
