//! The deposit addresses that Quay looks out for.
//!
//! Opening an address is free, because a new user has nothing to pay with. The list is bounded
//! instead, and being evicted loses nothing: opening the address again finds the payments that were
//! missed. Free openings can't evict the addresses that were paid most recently.

use bitcoin::OutPoint;
use tx_graph::{DepositTerms, RosterId, output::DepositOutput};

use crate::bridge::{Address, AddressId, BridgeRefusal, DepositStatus, Settings, Step};
use crate::{OutputKey, State};

/// How many of its deposits an address lists.
pub const DEPOSITS_LISTED: usize = 16;
/// For how many new addresses one set of facts rescans earlier blocks. Every proposal does that
/// work, so a flood of addresses must not add to it. It is more than one block's budget can open,
/// or the addresses that sort last would never be reached.
pub(crate) const SCANNED_MAX: usize = 3_072;
/// Added to the place in `address_order` of an address that has had a deposit large enough to sweep.
const PAID: u64 = 1 << 63;

impl Address {
    /// Whether Quay takes another opening of it, once it has counted `opened` of them in all.
    pub fn is_renewable(&self, opened: u64, settings: &Settings) -> bool {
        opened.saturating_sub(self.serial) > settings.addresses_max / 2
    }
}

impl State {
    /// The addresses whose earlier payments the next facts find.
    pub(crate) fn keys_to_scan(&self) -> Vec<OutputKey> {
        self.unscanned.iter().map(|(key, _)| *key).take(SCANNED_MAX).collect()
    }

    /// Checks that opening an address would have an effect. Anyone can replay a free request, and a
    /// replayed opening can only keep its address open.
    pub(crate) fn may_open(
        &self,
        roster: RosterId,
        terms: &DepositTerms,
    ) -> Result<(), BridgeRefusal> {
        self.context(roster).map_err(|_| BridgeRefusal::Unknown)?;
        match self.addresses.get(&AddressId::of(roster, terms)) {
            Some(open) if !open.is_renewable(self.next_numbers().addresses, self.settings()) => {
                Err(BridgeRefusal::AlreadyDone)
            }
            _ => Ok(()),
        }
    }
}

impl Step<'_> {
    pub(crate) fn open_address(
        &mut self,
        roster: RosterId,
        terms: DepositTerms,
    ) -> Result<(), BridgeRefusal> {
        let id = AddressId::of(roster, &terms);
        if self.addresses.contains(&id) {
            self.renew_address(id, None);
            return Ok(());
        }
        let output = DepositOutput::new(self.context(roster)?, &terms);
        let key = OutputKey::of(output.script_pubkey()).ok_or(BridgeRefusal::Unbuildable)?;
        let serial = self.enlist(id, false);
        self.addresses.insert(id, Address { roster, terms, key, serial, deposits: Vec::new() });
        self.address_keys.insert(key, id);
        self.unscanned.insert(key, ());
        if self.addresses.len() as u64 > self.settings().addresses_max {
            self.close_oldest_address();
        }
        Ok(())
    }

    /// Marks an address as just used, so that it is the last to be evicted. Two rosters with the
    /// same members give the same script, so the script's key is mapped to the address that was
    /// used last.
    pub(super) fn renew_address(&mut self, id: AddressId, deposit: Option<OutPoint>) {
        let Some((old, key)) = self.addresses.get(&id).map(|it| (it.serial, it.key)) else {
            return;
        };
        let row = deposit.and_then(|outpoint| self.deposits.get(&outpoint));
        let is_paid = row.is_some_and(|it| it.status == DepositStatus::Waiting)
            || self.address_order.contains(&(PAID + old));
        self.delist(old);
        let serial = self.enlist(id, is_paid);
        self.addresses.update(&id, |address| {
            address.deposits.extend(deposit);
            address.deposits.drain(..address.deposits.len().saturating_sub(DEPOSITS_LISTED));
            address.serial = serial;
        });
        if self.address_keys.get(&key) != Some(&id) {
            self.address_keys.insert(key, id);
        }
    }

    fn enlist(&mut self, id: AddressId, is_paid: bool) -> u64 {
        let serial = self.next_number(|counters| &mut counters.addresses);
        self.address_order.insert(if is_paid { PAID + serial } else { serial }, id);
        serial
    }

    fn delist(&mut self, serial: u64) {
        let is_paid = self.address_order.contains(&(PAID + serial));
        self.address_order.remove(&if is_paid { PAID + serial } else { serial });
    }

    /// Closes the oldest unpaid address, unless it is so new that paid ones must have over a quarter
    /// of the list. The oldest of those is closed then, or nobody new could deposit.
    fn close_oldest_address(&mut self) {
        let (most, opened) = (self.settings().addresses_max, self.next_numbers().addresses);
        let unpaid = self.address_order.range(..opened.saturating_sub(most - most / 4)).next();
        let oldest = unpaid.or_else(|| self.address_order.range(PAID..).next()).map(|(_, id)| *id);
        if let Some(address) = oldest.and_then(|id| self.addresses.remove(&id)) {
            self.delist(address.serial);
            self.address_labels.remove(&AddressId::of(address.roster, &address.terms));
            if self.address_keys.get(&address.key) == oldest.as_ref() {
                self.address_keys.remove(&address.key);
                self.unscanned.remove(&address.key);
            }
        }
    }
}
