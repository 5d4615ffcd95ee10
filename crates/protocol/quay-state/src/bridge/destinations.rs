//! Payees at which coins are known to be lost: the bridge's own scripts, and deposit addresses for
//! amounts that are never swept.
//!
//! Quay lists each of the bridge's scripts as it comes into use, and keeps it for good. So Quay
//! refuses a withdrawal with two lookups, and a wallet checks any payment against two proven rows.

use bitcoin::{Amount, Script};
use tx_graph::{BridgeScript, Draft, RosterAnnouncement, RosterId};

use super::{BridgeRefusal, Settings, Signers};
use crate::{OutputKey, State};

/// What Quay knows of a script.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Destination {
    /// Its row in `bridge_scripts`.
    pub bridge_script: Option<BridgeScript>,
    /// Whether it has a row in `address_keys`, as an open deposit address does.
    pub is_deposit_address: bool,
}

impl Destination {
    /// Checks that an output of `amount` to it isn't known to be lost or left unswept.
    pub fn check(self, amount: Amount, settings: &Settings) -> Result<(), BridgeRefusal> {
        let (least, most) = (settings.deposit_min, settings.deposit_max());
        match self.bridge_script {
            Some(script) => Err(BridgeRefusal::PaysTheBridge { script }),
            None if self.is_deposit_address && !(least..=most).contains(&amount) => {
                Err(BridgeRefusal::UnsweepableDeposit { least, most })
            }
            None => Ok(()),
        }
    }
}

impl State {
    /// Checks the payee of a withdrawal of `amount`, each of whose parts is an output of its own.
    pub fn check_payee(&self, script: &Script, amount: Amount) -> Result<(), BridgeRefusal> {
        let Some(key) = OutputKey::of(script) else { return Ok(()) };
        let destination = Destination {
            bridge_script: self.bridge_scripts.get(&key).copied(),
            is_deposit_address: self.address_keys.contains(&key),
        };
        destination.check(self.settings().least_part(amount), self.settings())
    }

    /// Lists the scripts of every roster and lot, and of the claims that are under way. A founding
    /// calls this, and so does the conversion of a state that has no such list.
    pub fn list_bridge_scripts(&mut self) {
        let announcements = RosterAnnouncement::announcement_script(self.founding_context());
        self.list_scripts([(announcements.as_script(), BridgeScript::Announcement)]);
        (0..=self.roster_id().0).for_each(|id| self.list_scripts_of_roster(RosterId(id)));
        for (_, lot) in self.lots.clone().iter() {
            self.list_scripts_of_signers(&lot.signers);
            if let Some(claim) = lot.status.operator().and_then(|id| self.claim_graph(lot, id).ok())
            {
                self.list_connectors(claim.claim());
            }
        }
    }

    pub(super) fn list_scripts_of_roster(&mut self, roster: RosterId) {
        if let Ok(context) = self.context(roster).cloned() {
            self.list_scripts(context.bridge_scripts());
        }
    }

    /// Lots that lack an operator have a script for each set of signers.
    pub(super) fn list_scripts_of_signers(&mut self, signers: &Signers) {
        if let Ok(covenant) = self.covenant(signers) {
            self.list_scripts(covenant.bridge_scripts());
        }
    }

    /// Lists the outputs of a Claim, or of Quay's claim for an Escape.
    pub(super) fn list_connectors(&mut self, claim: &Draft) {
        let outputs = claim.unsigned().output.iter();
        self.list_scripts(outputs.map(|output| (&*output.script_pubkey, BridgeScript::Connector)));
    }

    fn list_scripts<'a>(&mut self, scripts: impl IntoIterator<Item = (&'a Script, BridgeScript)>) {
        for (script, kind) in scripts {
            if let Some(key) =
                OutputKey::of(script).filter(|key| !self.bridge_scripts.contains(key))
            {
                self.bridge_scripts.insert(key, kind);
            }
        }
    }
}
