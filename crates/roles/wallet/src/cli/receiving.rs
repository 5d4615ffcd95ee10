//! `address`, and keeping track of which Keelchain addresses have been used.

use std::collections::BTreeSet;

use anyhow::Context;
use bitcoin::{OutPoint, Transaction, TxOut};
use serde_json::json;

use super::{Report, Session};
use crate::{
    Place,
    keychain::ADDRESSES_A_CHAIN,
    paying::{self, Holdings},
    versions::coins_of,
};

const NONE_FREE: &str = "every receiving address holds coins, or belongs to an invoice that has not \
                         expired. Use another account, or the wallet service; `request --quay-only` needs none";

impl Session {
    pub(super) async fn new_address(&mut self) -> anyhow::Result<Report> {
        let place = self.give_out_address().await?;
        self.save()?;
        let address = self.keys.keychain().address(place);
        Ok(Report { text: address.to_string(), json: json!({ "address": address }) })
    }

    /// Takes the next receiving address. It looks at Keelchain first, since another copy of the wallet
    /// may have come further.
    pub(super) async fn give_out_address(&mut self) -> anyhow::Result<Place> {
        if !self.keys.keychain().has_fresh_addresses() {
            eprintln!("The signer's descriptor has one key, so the wallet has one address.");
            return Ok(Place::FIRST);
        }
        let holdings = paying::holdings(&self.bridge.keelchain, &self.keys).await;
        let holdings = holdings.context("can't see which addresses Keelchain has paid")?;
        self.note_coins(&holdings.outputs);
        let (cursors, in_use) = (self.memory().cursors, self.places_in_use(&holdings));
        let next = self.keys.keychain().next_receiving(cursors, |place| in_use.contains(&place));
        let place = next.context(NONE_FREE)?;
        self.pass(place);
        if self.memory().cursors.has_gone_round() {
            eprintln!(
                "This account has given out all {ADDRESSES_A_CHAIN} of its addresses, so this is an old one."
            );
        }
        Ok(place)
    }

    /// Where a new payment's change goes. Nothing is used up until the payment is signed.
    pub(super) fn next_change(&self, holdings: &Holdings) -> Place {
        let cursors = self.remembered().map(|memory| memory.cursors).unwrap_or_default();
        holdings.next_change(self.keys.keychain(), cursors, &self.places_in_use(holdings))
    }

    /// The addresses that hold coins, that an unburied payment pays, or that an invoice still names.
    fn places_in_use(&self, holdings: &Holdings) -> BTreeSet<Place> {
        let held = holdings.outputs.iter().map(|(_, output)| &output.script_pubkey);
        let open = self.open_payments().flat_map(|(versions, _)| &versions.last().output);
        let now_ms = quay_client::wall_clock_ms();
        let named =
            self.remembered().into_iter().flat_map(|memory| memory.invoices.awaited(now_ms));
        let scripts = held.chain(open.map(|output| &output.script_pubkey)).chain(named);
        scripts.filter_map(|script| self.keys.keychain().place_of(script)).collect()
    }

    /// Takes in outputs of the wallet's. Once they are spent, Keelchain no longer shows whom they paid.
    pub(super) fn note_coins(&mut self, outputs: &[(OutPoint, TxOut)]) {
        let keys = self.keys.clone();
        let memory = self.memory();
        let place_of = |(_, output): &(_, TxOut)| keys.keychain().place_of(&output.script_pubkey);
        outputs.iter().filter_map(place_of).for_each(|place| memory.cursors.note(place));
        memory.invoices.note_received(outputs);
    }

    /// Takes in a signed transaction, which spends the outputs `spent`.
    pub(super) fn note_signed(&mut self, transaction: &Transaction, spent: Vec<TxOut>) {
        self.note_coins(&Vec::from_iter(coins_of(transaction).zip(spent)));
        for output in &transaction.output {
            if let Some(place) = self.keys.keychain().place_of(&output.script_pubkey) {
                self.memory().cursors.note(place);
            }
        }
    }

    /// Uses up an address that was chosen as the next. An old invoice that had it no longer does.
    pub(super) fn pass(&mut self, place: Place) {
        let script = self.keys.keychain().address(place).script_pubkey();
        self.memory().cursors.pass(place);
        self.memory().invoices.release(&script);
    }
}
