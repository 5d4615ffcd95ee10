//! Refusing payees at which coins are known to be lost.

use std::{collections::HashMap, time::Duration};

use bitcoin::{Amount, Script, ScriptBuf, TxOut};
use futures::future::try_join_all;
use quay_client::wire::MAX_BATCH;
use quay_state::{
    OutputKey,
    bridge::{BridgeRefusal, Destination},
    keys,
};
use tx_graph::{BridgeScript, RosterAnnouncement, RosterId};

use crate::{Bridge, Error};

/// A payment on Keelchain needs no Quay, so it waits only this long for one.
const QUAY_PATIENCE: Duration = Duration::from_secs(3);

impl Bridge {
    /// What Quay proves of each of these scripts, which one read must have room for.
    async fn destinations(&self, scripts: &[&Script]) -> Result<Vec<Destination>, Error> {
        let taproot_keys =
            Vec::from_iter(scripts.iter().filter_map(|script| OutputKey::of(script)));
        if taproot_keys.is_empty() {
            return Ok(vec![Destination::default(); scripts.len()]);
        }
        let own = Vec::from_iter(taproot_keys.iter().map(keys::bridge_scripts));
        let open = Vec::from_iter(taproot_keys.iter().map(keys::address_keys));
        let (own, open) = tokio::try_join!(self.quay.read_many(&own), self.quay.read_many(&open))?;
        let mut found = own.value.into_iter().zip(open.value).map(|(bridge_script, address)| {
            Destination { bridge_script, is_deposit_address: address.is_some() }
        });
        let destination = |script: &&Script| OutputKey::of(script).and_then(|_| found.next());
        Ok(scripts.iter().map(destination).map(Option::unwrap_or_default).collect())
    }

    /// Fails if an output of `amount` to `script` is known to be lost, or would never be swept.
    pub(crate) async fn check_payee(&self, script: &Script, amount: Amount) -> Result<(), Error> {
        let destination = self.destinations(&[script]).await?[0];
        Ok(destination.check(amount, self.settings())?)
    }

    /// The same check of each of `outputs`, for a caller that must go on while Quay is down. It then
    /// knows only the scripts that follow from the rosters that this client has.
    pub async fn check_payees(&self, outputs: &[TxOut]) -> Vec<Result<(), BridgeRefusal>> {
        let scripts = Vec::from_iter(outputs.iter().map(|output| &*output.script_pubkey));
        let reads = scripts.chunks(MAX_BATCH).map(|scripts| self.destinations(scripts));
        let proven = tokio::time::timeout(QUAY_PATIENCE, try_join_all(reads)).await;
        let destinations =
            proven.ok().and_then(Result::ok).map(|parts| parts.concat()).unwrap_or_else(|| {
                let known = self.known_scripts();
                let bridge_scripts = scripts.iter().map(|script| known.get(*script).copied());
                bridge_scripts
                    .map(|bridge_script| Destination { bridge_script, ..<_>::default() })
                    .collect()
            });
        let check = |(to, output): (Destination, &TxOut)| to.check(output.value, self.settings());
        destinations.into_iter().zip(outputs).map(check).collect()
    }

    fn known_scripts(&self) -> HashMap<ScriptBuf, BridgeScript> {
        let rosters = self.roster_chain();
        let versions = (0..rosters.next_id().0).filter_map(|id| rosters.get(RosterId(id)));
        let contexts = Vec::from_iter(versions.filter_map(|version| version.context().ok()));
        let scripts = contexts.iter().flat_map(|context| context.bridge_scripts());
        let announcements = contexts.first().map(|founders| {
            (RosterAnnouncement::announcement_script(founders), BridgeScript::Announcement)
        });
        scripts.map(|(script, kind)| (script.to_owned(), kind)).chain(announcements).collect()
    }
}
