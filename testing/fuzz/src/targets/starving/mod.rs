//! A search for the cheapest way to keep a transaction of the graph out of blocks.
//!
//! The attacker has any coins, and builds floods, chains of descendants, pins and replacements
//! between the victim's sends. Each block that the victim misses must have cost it a block at the
//! victim's rate. It may not bribe or reorg, and the victim sends last: `operator/tests/attacks`
//! prices those three.

mod attacker;
mod pieces;
mod victim;

use std::collections::BTreeSet;

use bitcoin::{Amount, OutPoint};
use keelchain::{Floor, Ledger, Rules};

use crate::{Tape, Target};
use attacker::Attacker;
use pieces::BLOCK_VBYTES;
use victim::{Shape, Victim};

const MEMPOOL_VBYTES: u64 = 30_000;
const BLOCKS_MAX: usize = 8;
const MOVES_A_BLOCK_MAX: usize = 6;
const NOW_MS: u64 = 1_800_000_000_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Finding {
    /// This transaction missed blocks that nobody paid for.
    Starved(&'static str),
    /// A package counts for more than one that is ahead of it.
    RankingRose,
    /// After a block, the floor is more than half of a full mempool pays.
    FloorUnpaid,
}

/// Where every game begins.
#[derive(Clone)]
struct Start {
    ledger: Ledger,
    attacker: Attacker,
    victims_coins: Vec<OutPoint>,
}

impl Start {
    fn new(floor: Floor) -> Self {
        let (block_vbytes, mempool_vbytes) = (BLOCK_VBYTES, MEMPOOL_VBYTES);
        let mut ledger = Ledger::new(Rules { block_vbytes, mempool_vbytes, ..Rules::default() });
        ledger.set_floor(floor);
        let (attacker, victims_coins) = (Attacker::new(&mut ledger), Victim::fund(&mut ledger));
        ledger.mine(NOW_MS);
        Self { ledger, attacker, victims_coins }
    }
}

pub fn cheapest() -> Target {
    let (start, shapes) = (Start::new(Floor::Sound), Shape::of_the_graph());
    Box::new(move |tape| assert_eq!(play(tape, &start, &shapes), BTreeSet::new()))
}

fn play(tape: &mut Tape, start: &Start, shapes: &[Shape]) -> BTreeSet<Finding> {
    let Start { mut ledger, mut attacker, victims_coins } = start.clone();
    let victim = Victim::new(tape, shapes, &victims_coins, &mut ledger);
    let (mut findings, mut paid, mut owed) = (BTreeSet::new(), Amount::ZERO, Amount::ZERO);
    for _ in 0..BLOCKS_MAX {
        for _ in tape.below(MOVES_A_BLOCK_MAX)..MOVES_A_BLOCK_MAX {
            attacker.act(tape, &mut ledger, &victim);
            findings.extend(ranking_rises(&ledger).then_some(Finding::RankingRose));
        }
        victim.send(&mut ledger);
        let block = ledger.mine(NOW_MS);
        findings.extend(is_floor_unpaid(&ledger).then_some(Finding::FloorUnpaid));
        if victim.is_mined(&ledger) {
            break;
        }
        paid += block.transactions[1..].iter().map(|it| it.fee).sum();
        owed += victim.price_of_a_block();
        findings.extend((paid < owed).then_some(Finding::Starved(victim.name())));
    }
    findings
}

fn ranking_rises(ledger: &Ledger) -> bool {
    let ranking = ledger.mempool().ranking();
    !ranking.is_sorted_by(|ahead, behind| ahead.rate.compare_rate(&behind.rate).is_ge())
}

fn is_floor_unpaid(ledger: &Ledger) -> bool {
    let mempool = ledger.mempool();
    mempool.fees().to_sat() < (mempool.floor_units_per_vbyte() - 1) * (MEMPOOL_VBYTES / 2)
}

#[cfg(test)]
mod tests;
