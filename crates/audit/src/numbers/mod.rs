//! The report's numbers that come from the record.

mod claims;
mod crossings;

use std::collections::BTreeMap;

use crate::books::Books;
use crate::checks::{Answers, Vault};
use crate::findings::TEXTS_MAX;

/// The numbers so far, and the work that had no outcome.
#[derive(Default)]
pub struct Numbers {
    pub values: BTreeMap<String, f64>,
    pub unfinished: Vec<String>,
    unfinished_count: usize,
}

impl Numbers {
    pub fn measure(books: &Books, vault: &Vault, mut answers: Answers) -> Self {
        let mut numbers = Self::default();
        numbers.add_crossings(books, &answers);
        numbers.add_claims(books, vault, &answers.closing);
        numbers.set_count("unfinished", numbers.unfinished_count);
        numbers.set_count("honest_requests_refused", answers.refused);
        let stall_ms = longest_stall_ms(&mut answers.waiting_ms, books.notes.confirmations_ms());
        numbers.set("quay_stall_ms_max", stall_ms as f64);
        numbers.set_waits("quay_confirm_ms", answers.confirm_waits_ms, &[50, 99, 100]);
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

/// The longest time in which some request was always waiting and no block was confirmed.
fn longest_stall_ms(waiting_ms: &mut [(u64, u64)], confirmations_ms: &[u64]) -> u64 {
    waiting_ms.sort_unstable();
    let mut spells: Vec<(u64, u64)> = Vec::new();
    for &(from_ms, until_ms) in waiting_ms.iter().filter(|(from_ms, until_ms)| from_ms < until_ms) {
        match spells.last_mut() {
            Some(spell) if from_ms <= spell.1 => spell.1 = spell.1.max(until_ms),
            _ => spells.push((from_ms, until_ms)),
        }
    }
    let longest = |(mut from_ms, until_ms): (u64, u64)| {
        let later = &confirmations_ms[confirmations_ms.partition_point(|it| *it <= from_ms)..];
        let ends = later.iter().copied().take_while(|it| *it < until_ms).chain([until_ms]);
        ends.map(|end_ms| end_ms - std::mem::replace(&mut from_ms, end_ms)).max()
    };
    spells.into_iter().filter_map(longest).max().unwrap_or_default()
}
