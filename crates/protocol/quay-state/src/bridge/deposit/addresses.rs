//! The deposit addresses that Quay looks out for.
//!
//! Opening an address is free, because a new user has nothing to pay with. The list is bounded
//! instead, and being evicted loses nothing: opening the address again finds the payments that were
//! missed. Free openings can't evict the addresses that were paid most recently.

use bitcoin::{Amount, OutPoint, XOnlyPublicKey};
use tx_graph::{DepositTerms, RosterId, output::DepositOutput};

use crate::bridge::{
    Address, AddressId, BridgeAction, BridgeRefusal, DepositStatus, Settings, Step,
};
use crate::{AccountId, Action, Expiry, OutputKey, Request, State};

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

    /// The fee for opening an address, or why it can't be opened. Opening is free, but anyone can
    /// replay a free request, so changing `fast` costs a fee, which spends a nonce. With no `fast`
    /// the opening is a stranger's, which has no say in that.
    pub(crate) fn opening_fee(
        &self,
        roster: RosterId,
        account: AccountId,
        refund_key: XOnlyPublicKey,
        fast: Option<bool>,
        expiry: Expiry,
    ) -> Result<Amount, BridgeRefusal> {
        self.context(roster).map_err(|_| BridgeRefusal::Unknown)?;
        let id = AddressId::of(roster, &DepositTerms::new(account.0, refund_key));
        let opened = self.next_numbers().addresses;
        let may_be_replay =
            fast == Some(true) && self.fast_openings.get(&id).is_some_and(|last| expiry <= *last);
        match self.addresses.get(&id) {
            Some(address)
                if let Some(fast) = fast
                    && address.fast != fast =>
            {
                let is_free = fast && !may_be_replay && self.turns_fast_on_free(account, expiry);
                Ok(if is_free { Amount::ZERO } else { self.rules().fee })
            }
            Some(address) if !address.is_renewable(opened, self.settings()) => {
                Err(BridgeRefusal::AlreadyDone)
            }
            None if may_be_replay => Ok(self.rules().fee),
            _ => Ok(Amount::ZERO),
        }
    }

    /// Remembers a free opening with `fast` that has just been executed, as it spent no nonce.
    pub(crate) fn note_opening(&mut self, request: &Request) {
        if let Action::Bridge(BridgeAction::OpenAddress { roster, refund_key, fast: true }) =
            request.action
            && request.is_free_to_strangers()
            && let id = AddressId::of(roster, &DepositTerms::new(request.account.0, refund_key))
            && self.addresses.contains(&id)
        {
            self.fast_openings.upsert(id, |last| *last = request.expiry_s.max(*last));
        }
    }

    /// A new or emptied account has nothing to pay with. Its opening must outlast all that the
    /// account has executed, so that a replay can't undo a later request that turned `fast` off.
    fn turns_fast_on_free(&self, account: AccountId, expiry: Expiry) -> bool {
        self.accounts.get(&account).is_none_or(|it| {
            it.nonces.highest().is_none()
                || (it.balance < self.rules().fee && it.nonces.latest_expiry() < expiry)
        })
    }
}

impl Step<'_> {
    pub(crate) fn open_address(
        &mut self,
        roster: RosterId,
        account: AccountId,
        refund_key: XOnlyPublicKey,
        fast: Option<bool>,
    ) -> Result<(), BridgeRefusal> {
        let terms = DepositTerms::new(account.0, refund_key);
        let id = AddressId::of(roster, &terms);
        if let Some(key) = self.addresses.get(&id).map(|address| address.key) {
            let fast = fast.unwrap_or_else(|| self.is_fast(key));
            self.addresses.update(&id, |address| address.fast = fast);
            self.renew_address(id, None);
            return Ok(());
        }
        let output = DepositOutput::new(self.context(roster)?, &terms);
        let key = OutputKey::of(output.script_pubkey()).ok_or(BridgeRefusal::Unbuildable)?;
        let (fast, serial) = (fast.unwrap_or_else(|| self.is_fast(key)), self.enlist(id, false));
        self.addresses
            .insert(id, Address { roster, terms, key, serial, deposits: Vec::new(), fast });
        self.address_keys.insert(key, id);
        self.unscanned.insert(key, ());
        if self.addresses.len() as u64 > self.settings().addresses_max {
            self.close_oldest_address();
        }
        Ok(())
    }

    /// Whether lenders may advance a payment to this script, under whichever roster it is open.
    fn is_fast(&self, key: OutputKey) -> bool {
        self.address_keys.get(&key).and_then(|id| self.addresses.get(id)).is_some_and(|it| it.fast)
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
            // An owner who paid to turn `fast` off has paid for the row that keeps it off.
            if let Some(id) = oldest.filter(|_| address.fast) {
                self.fast_openings.remove(&id);
            }
            if self.address_keys.get(&address.key) == oldest.as_ref() {
                self.address_keys.remove(&address.key);
                self.unscanned.remove(&address.key);
            }
        }
    }
}
