//! The deposit addresses that Quay looks out for.
//!
//! Opening an address is free, because a new user has nothing to pay with. The list is bounded
//! instead, and being evicted loses nothing: opening the address again finds the payments that were
//! missed.

use bitcoin::{Amount, OutPoint, XOnlyPublicKey};
use tx_graph::{DepositTerms, RosterId, output::DepositOutput};

use crate::bridge::{Address, AddressId, BridgeRefusal, Step};
use crate::{AccountId, OutputKey, State};

/// How many of its deposits an address lists.
pub const DEPOSITS_LISTED: usize = 16;
/// For how many new addresses one set of facts rescans earlier blocks. Every proposal does that
/// work, so a flood of addresses must not add to it. It is more than one block's budget can open,
/// or the addresses that sort last would never be reached.
pub(crate) const SCANNED_MAX: usize = 3_072;

impl State {
    /// The addresses whose earlier payments the next facts find.
    pub(crate) fn keys_to_scan(&self) -> Vec<OutputKey> {
        self.unscanned.iter().map(|(key, _)| *key).take(SCANNED_MAX).collect()
    }

    /// The fee for opening an address, or why it can't be opened. Opening is free, but anyone can
    /// replay a free request, so changing `fast` costs a fee, which spends a nonce. An account that
    /// has never spent a nonce may turn `fast` on for free: it has never turned it off, so a replay
    /// undoes nothing.
    pub(crate) fn opening_fee(
        &self,
        roster: RosterId,
        account: AccountId,
        refund_key: XOnlyPublicKey,
        fast: bool,
    ) -> Result<Amount, BridgeRefusal> {
        self.context(roster).map_err(|_| BridgeRefusal::Unknown)?;
        let id = AddressId::of(roster, &DepositTerms { account: account.0, refund_key });
        let opened = self.next_numbers().addresses;
        match self.addresses.get(&id) {
            Some(address) if address.fast != fast => {
                let is_new =
                    self.accounts.get(&account).is_none_or(|it| it.nonces.highest().is_none());
                Ok(if fast && is_new { Amount::ZERO } else { self.rules().fee })
            }
            Some(address) if opened - address.serial <= self.settings().addresses_max / 2 => {
                Err(BridgeRefusal::AlreadyDone)
            }
            _ => Ok(Amount::ZERO),
        }
    }
}

impl Step<'_> {
    pub(crate) fn open_address(
        &mut self,
        roster: RosterId,
        account: AccountId,
        refund_key: XOnlyPublicKey,
        fast: bool,
    ) -> Result<(), BridgeRefusal> {
        let terms = DepositTerms { account: account.0, refund_key };
        let id = AddressId::of(roster, &terms);
        if self.addresses.update(&id, |address| address.fast = fast).is_some() {
            self.renew_address(id, None);
            return Ok(());
        }
        let output = DepositOutput::new(self.context(roster)?, &terms);
        let key = OutputKey::of(output.script_pubkey()).ok_or(BridgeRefusal::Unbuildable)?;
        let serial = self.enlist(id);
        self.addresses
            .insert(id, Address { roster, terms, key, serial, deposits: Vec::new(), fast });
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
        let serial = self.enlist(id);
        let old = self.addresses.update(&id, |address| {
            address.deposits.extend(deposit);
            address.deposits.drain(..address.deposits.len().saturating_sub(DEPOSITS_LISTED));
            (std::mem::replace(&mut address.serial, serial), address.key)
        });
        self.address_order.remove(&old.map_or(serial, |(old, _)| old));
        if let Some((_, key)) = old.filter(|(_, key)| self.address_keys.get(key) != Some(&id)) {
            self.address_keys.insert(key, id);
        }
    }

    fn enlist(&mut self, id: AddressId) -> u64 {
        let serial = self.next_number(|counters| &mut counters.addresses);
        self.address_order.insert(serial, id);
        serial
    }

    fn close_oldest_address(&mut self) {
        let oldest = self.address_order.iter().next().map(|(_, id)| *id);
        if let Some(address) = oldest.and_then(|id| self.addresses.remove(&id)) {
            self.address_order.remove(&address.serial);
            if self.address_keys.get(&address.key) == oldest.as_ref() {
                self.address_keys.remove(&address.key);
                self.unscanned.remove(&address.key);
            }
        }
    }
}
