//! A standing address for one customer of a business: the business's account, and a number.
//!
//! Customers forget memos, so the number is part of the address, and the payer's wallet writes the
//! memo. Quay sees an ordinary transfer.

use std::{fmt, str::FromStr};

use crate::{AccountAddress, AccountId, BadAccount, account_address};

const MEMO_PREFIX: &str = "tag:";

/// An account with a tag. It is written as an account is, with twelve more characters.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TaggedAddress {
    /// The account that is paid.
    pub account: AccountAddress,
    /// Whom the payment is for, in the account's own numbering.
    pub tag: u64,
}

impl TaggedAddress {
    /// The memo of a transfer to this address.
    pub fn memo(&self) -> String {
        format!("{MEMO_PREFIX}{}", self.tag)
    }

    /// The tag in a transfer's memo, if [`Self::memo`] could have written it.
    pub fn tag_in(memo: &str) -> Option<u64> {
        let digits = memo.strip_prefix(MEMO_PREFIX)?;
        digits.parse().ok().filter(|tag: &u64| tag.to_string() == digits)
    }
}

impl fmt::Display for TaggedAddress {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes = [&self.account.id().0[..], &self.tag.to_be_bytes()].concat();
        account_address::write(out, &bytes, self.account.is_devnet())
    }
}

impl FromStr for TaggedAddress {
    type Err = BadAccount;

    fn from_str(text: &str) -> Result<Self, BadAccount> {
        let (bytes, is_devnet) = account_address::read::<40>(text)?;
        let account = AccountId(std::array::from_fn(|nth| bytes[nth]));
        let tag = u64::from_be_bytes(std::array::from_fn(|nth| bytes[32 + nth]));
        Ok(Self { account: AccountAddress::new(account, is_devnet), tag })
    }
}
