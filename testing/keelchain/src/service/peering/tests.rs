use super::*;
use crate::chain::{Block, Position as Place};
use crate::service::{BlockPace, Spacing};
use crate::{Ledger, Purse, Rules};
use bitcoin::{Amount, Transaction, Witness};

fn service() -> Service {
    let pace = BlockPace::new(Spacing::OnDemand, 0).unwrap();
    Service::new(Ledger::new(Rules::default()), None, pace)
}

/// A spend of the faucet's first coin, changed by `spoil` after it is signed.
fn payment(units_per_vbyte: u64, spoil: impl Fn(&mut Transaction)) -> Arc<Verified> {
    let (ledger, faucet) = (Ledger::new(Rules::default()), Purse::new("faucet"));
    let (at, output, _) = ledger.chain().coins_of(faucet.script()).next().unwrap();
    let mut body = faucet.pay(&[(output.value, at)], Vec::new(), units_per_vbyte).unwrap();
    spoil(&mut body);
    let txid = body.compute_txid();
    Verified::trusted(body, txid, vec![output.clone()]).unwrap()
}

/// It has the txid of the sound payment at that rate.
fn forgery() -> Arc<Verified> {
    payment(10, |it| it.input[0].witness = Witness::from_slice(&[[1; 64]]))
}

/// News of a block 1 that holds anything at all, and whose miner takes `extra` beside the fees.
fn news_of(transactions: Vec<Arc<Verified>>, extra: Amount) -> News {
    let parent = service().tip.borrow().hash;
    let reward = transactions.iter().map(|it| it.fee).sum::<Amount>() + extra;
    let place = Place { parent, height: 1, time_s: 1, serial: 1 };
    let block = Block::mine(place, vec![Purse::new("miner").output(reward)], transactions);
    let transactions = RawTransaction::list(&block.transactions);
    News {
        blocks: vec![RawBlock { header: block.header, transactions }],
        has_more_blocks: false,
        dropped: Vec::new(),
        packages: Vec::new(),
        position: Position { life: 0, arrival: 0 },
        units_per_vbyte: 10,
    }
}

#[test]
fn a_block_that_breaks_a_rule_is_refused() {
    let sound = payment(10, |_| ());
    let rival = payment(20, |_| ());
    let mut swapped = news_of(vec![sound.clone()], Amount::ZERO);
    swapped.blocks[0].transactions[1] =
        RawTransaction::list(std::slice::from_ref(&rival)).remove(0);
    let node = service();
    node.submit(vec![sound.body.clone()]).0.remove(0).unwrap();
    for (news, reason) in [
        (news_of(vec![forgery()], Amount::ZERO), "script-verify"),
        (news_of(vec![sound.clone(), rival], Amount::ZERO), "missingorspent"),
        (news_of(vec![sound.clone()], Amount::ONE_SAT), "bad-blk"),
        (swapped, "bad-blk"),
    ] {
        let refusal = node.hear(news).unwrap_err().to_string();
        assert!(refusal.contains(reason), "{refusal}");
        assert_eq!(node.tip.borrow().height, 0);
    }
    node.hear(news_of(vec![sound], Amount::ZERO)).unwrap();
    assert_eq!(node.tip.borrow().height, 1);

    let no_longer = node.hear(news_of(Vec::new(), Amount::ZERO)).unwrap_err();
    assert!(no_longer.to_string().contains("too-little-chainwork"), "{no_longer}");
}

#[test]
fn nodes_in_one_process_share_a_transaction_but_not_its_verdict_with_a_forgery() {
    let (first, mut second) = (service(), service());
    second.caches = first.caches.clone();
    let sound = || news_of(vec![payment(10, |_| ())], Amount::ZERO);
    first.hear(sound()).unwrap();
    second.hear(news_of(vec![forgery()], Amount::ZERO)).unwrap_err();
    second.hear(sound()).unwrap();
    let [one, other] = [first, second].map(|node| node.tip.borrow().transactions[1].clone());
    assert!(Arc::ptr_eq(&one, &other));
}
