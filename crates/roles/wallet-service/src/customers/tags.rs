//! The tag in a customer's standing address on Quay. No I/O.
//!
//! A tag is the customer's number, and then four bytes that only the descriptor gives. Those tell
//! which descriptor the number is of, and that no stranger's memo is meant by chance.

use wallet::Customers;

use super::descriptors::Source;

impl Source {
    pub fn tag_of(&self, number: u32) -> u64 {
        let secret = self.label_key.derive("tag", &number);
        let check = u32::from_be_bytes(std::array::from_fn(|place| secret[place]));
        u64::from(number) << u32::BITS | u64::from(check)
    }

    /// The customer's number, if the tag is one of this descriptor's.
    pub fn number_in(&self, tag: u64) -> Option<u32> {
        let number = (tag >> u32::BITS) as u32;
        (number < Customers::INDEX_END && self.tag_of(number) == tag).then_some(number)
    }
}
