//! The record of a run, and the promises checked against it from outside.
//!
//! The audit shares wire types, signature and proof checks and script derivation with the nodes,
//! and none of their decisions. `docs/reference/audit.md` says what it checks and what it can't
//! see.
//!
//! | module | does |
//! | --- | --- |
//! | `record`, `founding`, `notes` | what was written down |
//! | `chain` | what Keelchain's transactions did, on every branch |
//! | `books` | who is owed what after each Quay block |
//! | `checks` | the five promises, and operators' and lenders' own books |
//! | `numbers` | the report's counts and waits |

mod books;
mod chain;
mod checks;
mod faults;
mod findings;
mod founding;
mod notes;
mod numbers;
mod overdue;
mod pauses;
pub mod record;
mod rows;
mod units;

use std::path::Path;

use books::Books;
use chain::Chain;
use checks::{Answers, Statements, Vault};
use findings::Violations;
pub use findings::{Findings, NUMBERS, Promise, Violation};
use founding::Founding;
use notes::Notes;
use numbers::Numbers;

/// Audits the record of the run in `folder`. A record that can't be judged is an error.
pub fn check(folder: &Path) -> anyhow::Result<Findings> {
    let (founding, balances) = Founding::load(folder)?;
    let notes = Notes::take(folder, &founding)?;
    let chain = Chain::read(folder, &founding, &notes)?;

    let mut found = Violations::default();
    let mut books = Books::open(&founding, balances, &notes, &chain);
    books.replay(folder, &mut found)?;
    let vault = Vault::check(&books, &mut found);
    checks::check_deposits(&books, &mut found);
    checks::check_unsweeps(&books, &mut found);
    let excused = checks::check_withdrawals(&books, &vault, &mut found);
    let answers = Answers::check(folder, &books, &mut found)?;
    checks::check_liveness(&books, &answers.waiting_ms, &mut found);
    let mut numbers = Numbers::measure(&books, &vault, answers);
    numbers.set_count("withdrawals_late_excused", excused);
    numbers.set_count("withdrawals_overtaken", checks::count_overtaken(&books));
    let Statements { checked, closed, wrong: (wrong, misstated) } =
        Statements::check(folder, &books)?;
    numbers.set_count("books_checked", checked);
    numbers.set_count("books_closed", closed.len());
    numbers.set_count("books_wrong", wrong);
    Ok(Findings { misstated, ..found.conclude(numbers.values, numbers.unfinished) })
}
