//! Labels of open deposit addresses: bytes that mean nothing to Quay.
//!
//! A wallet service keeps each customer's reference there, encrypted, so that its other copies can read
//! whose an address is. A label is written once, and goes when its address is evicted. See
//! `journal/customers-on-quay.md`.

use crate::{
    State,
    bridge::{BridgeRefusal, LabelledOpening, Step},
};

/// The longest label. Labels are free, so this and the list of addresses bound what they can take.
pub const LABEL_BYTES_MAX: usize = 256;

impl State {
    /// Whether a labelled opening may land, given the verdict on the `plain` opening of its address.
    pub(crate) fn may_label(
        &self,
        opening: &LabelledOpening,
        plain: Result<(), BridgeRefusal>,
    ) -> Result<(), BridgeRefusal> {
        let id = opening.address();
        match plain {
            _ if opening.label.len() > LABEL_BYTES_MAX => Err(BridgeRefusal::TooLarge),
            _ if opening.only_if_closed && self.addresses.contains(&id) => {
                Err(BridgeRefusal::AlreadyDone)
            }
            Err(BridgeRefusal::AlreadyDone) if !self.address_labels.contains(&id) => Ok(()),
            plain => plain,
        }
    }
}

impl Step<'_> {
    /// Labels an address that has just been opened.
    pub(crate) fn label_address(&mut self, opening: &LabelledOpening) {
        let id = opening.address();
        if self.addresses.contains(&id) && !self.address_labels.contains(&id) {
            self.address_labels.insert(id, opening.label.clone());
        }
    }
}
