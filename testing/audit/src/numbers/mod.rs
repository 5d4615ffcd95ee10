//! The report's numbers that come from the record.

mod advances;
mod claims;
mod crossings;
mod deposits;
mod listings;
mod take_connectors;
mod withdrawals;

use std::collections::BTreeMap;

use crate::books::Books;
use crate::checks::{Answers, Vault, stalls_ms};
use crate::findings::TEXTS_MAX;

/// The numbers so far, and the work that had no outcome.
#[derive(Default)]
pub struct Numbers {
    pub values: BTreeMap<String, f64>,
    pub unfinished: Vec<String>,
    unfinished_count: usize,
}

impl Numbers {
    pub fn measure(books: &Books, vault: &Vault, answers: Answers) -> Self {
        let mut numbers = Self::default();
        numbers.add_crossings(books, &answers);
        numbers.add_advances(books);
        numbers.add_listings(books.notes);
        numbers.add_claims(books, vault, &answers.closing);
        numbers.set_count("unfinished", numbers.unfinished_count);
        numbers.set_count("honest_requests_refused", answers.refused);
        let stalls = stalls_ms(&answers.waiting_ms, books.notes.confirmations_ms());
        let pauses = &books.notes.pauses;
        let stall_ms = stalls.iter().map(|&(from, until)| pauses.running_ms(from, until)).max();
        numbers.set("quay_stall_ms_max", stall_ms.unwrap_or_default() as f64);
        numbers.set("machine_paused_ms", pauses.total_ms() as f64);
        numbers.set("machine_clock_stepped_ms", books.notes.clock_stepped_ms as f64);
        numbers.set_waits("quay_confirm_ms", answers.confirm_waits_ms, &[50, 99, 100]);
        numbers.set_waits("quay_verdict_ms", answers.verdict_waits_ms, &[99, 100]);
        numbers.set_count("requests_expired", answers.expired);
        numbers.set_waits("quay_read_ms", answers.read_waits_ms, &[99]);
        numbers
    }

    pub fn set(&mut self, name: &str, value: f64) {
        self.values.insert(name.into(), value);
    }

    pub fn set_count(&mut self, name: &str, count: usize) {
        self.set(name, count as f64);
    }

    /// By nearest rank, and zero where nothing waited.
    fn set_waits(&mut self, name: &str, mut waits: Vec<f64>, percentiles: &[usize]) {
        waits.sort_unstable_by(f64::total_cmp);
        for &percent in percentiles {
            let wait = waits[..(waits.len() * percent).div_ceil(100)].last();
            let suffix = if percent == 100 { "max".into() } else { format!("p{percent}") };
            self.set(&format!("{name}_{suffix}"), wait.copied().unwrap_or_default());
        }
    }

    fn leave_unfinished(&mut self, what: String) {
        self.unfinished_count += 1;
        if self.unfinished.len() < TEXTS_MAX {
            self.unfinished.push(what);
        }
    }
}

/// Work that never finished waits for ever.
fn wait_blocks(from: u32, until: Option<u32>) -> f64 {
    until.map_or(f64::INFINITY, |until| until.saturating_sub(from).max(1).into())
}

/// The heights at which the load was half over, and over. Before that the bridge is still filling.
fn second_half(books: &Books) -> (u32, u32) {
    let (chain, start) = (books.chain, &books.notes.start);
    let after = |blocks| chain.height().min(chain.height_at(start.at_ms) + blocks);
    (after(start.blocks / 2), after(start.blocks))
}
