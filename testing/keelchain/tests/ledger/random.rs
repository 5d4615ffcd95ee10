//! Seeded storms of spends, replacements, packages and reorgs, checked against a plain model that
//! reads only the encoded blocks.

use crate::ledger::funded::{BLOCK_MS, Coin, FundedLedger, Spend, spend};
use bitcoin::secp256k1::rand::rngs::StdRng;
use bitcoin::secp256k1::rand::{Rng, SeedableRng};
use bitcoin::{Amount, Block, BlockHash, OutPoint, Sequence, TxOut};
use keelchain::chain::Change;
use keelchain::{Ledger, Reorg, Rules};
use std::collections::{HashMap, HashSet};

const RULES: Rules = Rules {
    block_vbytes: 3_000,
    mempool_vbytes: 8_000,
    normal_units_per_vbyte: 10,
    stranger_patience_blocks: 3,
    seed: 1,
};

struct Storm {
    keel: FundedLedger,
    /// Learns of the chain only from saved changes, as a restarted node does.
    replica: Ledger,
    random: StdRng,
    coins: Vec<Coin>,
    accepted: usize,
}

impl Storm {
    fn new(seed: u64) -> Self {
        let (mut keel, twin) = (FundedLedger::with(RULES), FundedLedger::with(RULES));
        let coins = (0..60).map(|_| keel.coin()).collect();
        Self { keel, replica: twin.ledger, random: StdRng::seed_from_u64(seed), coins, accepted: 0 }
    }

    /// Mostly of coins that exist, spent in the mempool or not.
    fn draw(&mut self, first: Option<Coin>) -> Spend {
        let ledger = &self.keel.ledger;
        let live = |coin: &&Coin| ledger.output(&coin.0).is_some();
        let recent = &self.coins[self.coins.len().saturating_sub(5)..];
        let pool = Vec::from_iter(self.coins.iter().filter(live).chain(recent));
        let mut pick = || pool[self.random.gen_range(0..pool.len())];
        let (first, second) = (first.as_ref().unwrap_or_else(&mut pick), pick());
        let inputs = &[first, second][..if self.random.gen_ratio(1, 12) { 2 } else { 1 }];
        let fee_units = [0, 300, 2_000, 9_000, 40_000][self.random.gen_range(0..5)];
        let drawn = spend(inputs, fee_units);
        let drawn = if self.random.r#gen() { drawn.v3() } else { drawn };
        match self.random.gen_range(0..5) {
            0 => drawn.anchor(240),
            1 => drawn.padded(self.random.gen_range(1..1_500)),
            2 => drawn.sequence(Sequence::from_height(self.random.gen_range(0..3))),
            _ => drawn,
        }
    }

    fn offer(&mut self) {
        let parent = self.draw(None);
        if self.random.gen_ratio(1, 3) {
            let child = self.draw(Some(parent.coin(0)));
            if self.keel.send_package(&parent, &child).is_ok() {
                self.coins.push(child.coin(0));
            }
        } else if self.keel.send(&parent).is_ok() {
            self.accepted += 1;
        }
        self.coins.push(parent.coin(0));
    }

    fn advance(&mut self) {
        self.keel.now_ms += BLOCK_MS;
        let depth = self.random.gen_range(1..=4).min(self.keel.height());
        let conflicts = vec![self.draw(None).signed(); self.random.gen_range(0..2)];
        let reorg = Reorg { depth, conflicts, drop: Vec::new(), remine: self.random.r#gen() };
        let (ledger, now_ms) = (&self.keel.ledger, self.keel.now_ms);
        let reorg = self.random.gen_ratio(1, 4).then(|| ledger.plan_reorg(reorg, now_ms).ok());
        let change = reorg.flatten().unwrap_or_else(|| ledger.plan_block(now_ms));
        // The mempool moves on while a change is saved.
        self.offer();
        self.keel.ledger.apply(&change);
        let saved = Change::decode(&change.encode(), self.replica.chain()).expect("it decodes");
        self.replica.apply(&saved);
    }
}

/// Rebuilds the coins from the best chain's bytes, checking each block with rust-bitcoin.
fn model(ledger: &Ledger) -> HashMap<OutPoint, TxOut> {
    let mut coins = HashMap::new();
    for block in (0..).map_while(|height| ledger.chain().at(height)) {
        let decoded: Block = bitcoin::consensus::deserialize(&block.encode()).expect("a block");
        assert!(decoded.check_merkle_root() && decoded.check_witness_commitment());
        assert!(decoded.header.validate_pow(decoded.header.target()).is_ok());
        assert!(
            block.height == 0 || decoded.weight().to_vbytes_ceil() <= RULES.block_vbytes.into()
        );
        for body in decoded.txdata {
            for input in body.input.iter().filter(|_| !body.is_coinbase()) {
                coins.remove(&input.previous_output).expect("an input is a coin");
            }
            let txid = body.compute_txid();
            let outputs = (0..).map(|vout| OutPoint::new(txid, vout)).zip(body.output);
            coins.extend(outputs.filter(|(_, output)| !output.script_pubkey.is_op_return()));
        }
    }
    coins
}

fn check_chain(ledger: &Ledger) {
    let coins = model(ledger);
    assert_eq!(coins.values().map(|coin| coin.value).sum::<Amount>(), Amount::MAX_MONEY);
    let scripts: HashSet<_> = coins.values().map(|coin| &coin.script_pubkey).collect();
    let indexed = scripts.into_iter().flat_map(|script| ledger.chain().coins_of(script));
    let indexed: HashMap<_, _> = indexed.map(|(at, output, _)| (at, output.clone())).collect();
    assert!(indexed == coins && ledger.chain().coin_count() == coins.len());
}

fn check_mempool(ledger: &Ledger) {
    let waiting = || ledger.mempool().entries().map(|entry| &entry.transaction);
    let mut spent = HashSet::new();
    for outpoint in waiting().flat_map(|transaction| transaction.spent()) {
        assert!(ledger.output(&outpoint).is_some() && spent.insert(outpoint));
    }
    assert_eq!(waiting().map(|it| it.vbytes()).sum::<u64>(), ledger.mempool().vbytes());
}

fn run(seed: u64) -> BlockHash {
    let mut storm = Storm::new(seed);
    for step in 1..=1_500 {
        if step % 25 == 0 {
            storm.advance();
        } else {
            storm.offer();
        }
        check_mempool(&storm.keel.ledger);
    }
    let chain = storm.keel.ledger.chain();
    let orphans = chain.history().iter().filter(|it| it.disconnected_ms.is_some()).count();
    assert!(storm.accepted > 150 && orphans > 5, "seed {seed} was too calm to show anything");
    check_chain(&storm.keel.ledger);
    check_chain(&storm.replica);
    assert_eq!(storm.replica.chain().tip().hash, chain.tip().hash);
    chain.tip().hash
}

#[test]
fn storms_keep_the_supply_the_indexes_and_the_saved_chain_right() {
    for seed in 1..=20 {
        run(seed);
    }
}

#[test]
fn a_seed_replays_to_the_same_tip() {
    assert_eq!(run(0), run(0));
}
