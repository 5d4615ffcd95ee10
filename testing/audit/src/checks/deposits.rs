//! Checks promise 2: how each deposit ended on the final chain, against what Quay minted.

use bitcoin::OutPoint;

use crate::books::Books;
use crate::chain::{Kind, Role};
use crate::findings::{Promise, Violations};

pub fn check_deposits(books: &Books, found: &mut Violations) {
    let (chain, founding) = (books.chain, books.founding);
    let mut report = |deposit, what: &str| {
        found.add(Promise::MintedOnce, format!("deposit {deposit} {what}"));
    };
    for (deposit, mint) in &books.mints {
        match chain.spend_of(deposit) {
            Some((spender, _)) if spender == mint.sweep => {}
            Some((spender, _)) if matches!(chain[spender].kind, Kind::Refund) => {
                report(*deposit, "was both minted and refunded");
            }
            _ => report(*deposit, "was minted for a Sweep that the final chain doesn't have"),
        }
    }

    // Facts have a size limit, so Quay may act on a Sweep a few blocks after it is buried.
    let buried = books.pages.last().map_or(0, |page| page.buried);
    let overdue = buried.saturating_sub(founding.cover_blocks());
    for (mined, index) in chain.mined() {
        let outputs = (0..).zip(&chain[index].outputs);
        for (vout, _) in outputs.filter(|(_, output)| output.role == Role::Deposit) {
            let deposit = OutPoint::new(chain[index].txid, vout);
            let Some((spender, spent)) = chain.spend_of(&deposit) else { continue };
            if let Kind::Refund = chain[spender].kind {
                if spent - mined < founding.settings.params.refund_blocks.into() {
                    report(deposit, "was refunded before its timeout");
                }
            } else if matches!(chain[spender].kind, Kind::Sweep { .. })
                && spent <= overdue
                && !books.mints.contains_key(&deposit)
            {
                report(deposit, "was swept, and never minted");
            }
        }
    }
}
