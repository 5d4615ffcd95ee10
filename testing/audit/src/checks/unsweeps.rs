//! Checks promise 2 for a Sweep that was mined too late to be minted for: each of its deposits goes
//! back to its own address, less its share of the fees.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::SignedAmount;

use crate::books::Books;
use crate::chain::{Kind, ScriptIndex, Swept, TransactionIndex};
use crate::findings::{Promise, Violations};
use crate::units::signed;

/// An Unsweep's fee rate is this many times the normal one.
const FEE_TIMES: u64 = 10;
/// It leaves out an output that would hold less. A deposit can lose two, at the edges of its lots.
const OUTPUT_MIN: SignedAmount = SignedAmount::from_sat(660);

pub fn check_unsweeps(books: &Books, found: &mut Violations) {
    for (_, index) in books.chain.mined() {
        if let Kind::OverdueSweep(deposits) = &books.chain[index].kind
            && let Err(what) = check_sweep(books, index, deposits)
        {
            let txid = books.chain[index].txid;
            found.add(Promise::MintedOnce, format!("the overdue Sweep {txid} {what}"));
        }
    }
}

fn check_sweep(
    books: &Books,
    sweep: TransactionIndex,
    deposits: &[Swept],
) -> Result<(), &'static str> {
    let chain = books.chain;
    let kept: SignedAmount = chain[sweep].overdue_lots().map(|(_, value)| signed(value)).sum();
    if chain[sweep].outputs.iter().map(|it| signed(it.value)).sum::<SignedAmount>() != kept {
        return Err("pays something other than lots");
    }
    let fee = deposits.iter().map(|it| signed(it.value)).sum::<SignedAmount>() - kept;
    let fee_each = fee / deposits.len() as i64 + SignedAmount::ONE_SAT;
    // What each address is owed at least, less what it has had.
    let mut owed = BTreeMap::<ScriptIndex, SignedAmount>::new();
    for it in deposits {
        let address = chain.output(&it.deposit).ok_or("spends an unknown deposit")?.script;
        *owed.entry(address).or_default() += signed(it.value) - fee_each - OUTPUT_MIN * 2;
    }
    let spends = chain[sweep].overdue_lots().filter_map(|(lot, _)| chain.spend_of(&lot));
    for unsweep in BTreeSet::from_iter(spends.map(|(unsweep, _)| unsweep)) {
        let (outputs, vbytes) = (&chain[unsweep].outputs, chain[unsweep].vbytes);
        let rate = books.founding.settings.params.normal_fee_rate.to_sat_per_vb_ceil() * FEE_TIMES;
        let share = (rate * vbytes).div_ceil(outputs.len().max(1) as u64).cast_signed();
        for output in outputs {
            let owed = owed.get_mut(&output.script).ok_or("is unswept to a stranger")?;
            *owed -= signed(output.value) + SignedAmount::from_sat(share);
        }
    }
    let is_short = chain.unswept_at(sweep).is_some() && owed.values().any(|it| it.is_positive());
    if is_short { Err("is unswept, and a depositor is short") } else { Ok(()) }
}
