//! The same comparison for the scripts from before taproot.

use bitcoin::secp256k1::rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use bitcoin::{EcdsaSighashType, Sequence, absolute::LockTime, transaction::Version};
use rayon::prelude::*;
use testkit::{Argument, OrdinarySpend};

use crate::spend::{Spend, flip, near};
use crate::{Verdict, judge};

const MUTANTS: u64 = 100_000;

fn spend_of(ordinary: &OrdinarySpend) -> Spend {
    Spend { transaction: ordinary.signed(), prevouts: vec![ordinary.prevout()] }
}

/// A change before signing, which the output commits to, so that the new script really runs.
fn rewrite(spend: &mut OrdinarySpend, random: &mut StdRng) {
    let (transaction, arguments) = (&mut spend.transaction, &mut spend.arguments);
    let mut script = spend.script.to_bytes();
    let starts = spend.script.instruction_indices().map_while(Result::ok).map(|(start, _)| start);
    let place = *Vec::from_iter(starts.chain([script.len()])).choose(random).unwrap();
    let opcode = *[0, 0x51, random.gen_range(0x4f..=0xba), random.gen_range(0x63..=0xb2)]
        .choose(random)
        .unwrap();
    let argument = random.gen_range(0..=arguments.len());
    let small = vec![*[0, 1, 2, 0x80, 0x81].choose(random).unwrap(); random.gen_range(0..3)];
    match random.gen_range(0..13) {
        0 | 1 => script.insert(place, opcode),
        2 if place < script.len() => script[place] = opcode,
        3 if place < script.len() => drop(script.remove(place)),
        // Near the limit of 201 opcodes.
        4 => drop(script.splice(place..place, [0, 0x75].repeat(random.gen_range(180..202)))),
        5 => {
            let lock = near(*[0, 10, 100].choose(random).unwrap(), random);
            let check = bitcoin::script::Builder::new().push_int(lock.into()).into_bytes();
            script
                .splice(place..place, [check, vec![random.gen_range(0xb1..=0xb2), 0x75]].concat());
        }
        6 => arguments.insert(argument, Argument::Bytes(small)),
        7 if argument < arguments.len() => {
            let others = [Argument::Bytes(small), Argument::Signature(random.gen_range(0..3))];
            arguments[argument] = others.choose(random).unwrap().clone();
        }
        8 => arguments.shuffle(random),
        9 => transaction.version = Version(random.gen_range(-1..4)),
        10 => transaction.input[0].sequence = Sequence(near(10, random)),
        11 => transaction.lock_time = LockTime::from_consensus(near(100, random)),
        _ => {
            let kind = *[2, 3, 0x81, 0x82, 0x83].choose(random).unwrap();
            spend.sighash_type = EcdsaSighashType::from_consensus(kind);
        }
    }
    spend.script = script.into();
}

fn tamper(spend: &mut Spend, random: &mut StdRng) {
    let script_signature = &mut spend.transaction.input[0].script_sig;
    match random.gen_range(0..6) {
        0 => flip(script_signature.as_mut_bytes(), random),
        1 => {
            *script_signature =
                [&[random.gen_range(0..0x62)], script_signature.as_bytes()].concat().into()
        }
        2 => spend.edit_witness(0, |items| items.insert(0, Vec::new())),
        3 => spend.edit_witness(0, |items| {
            items.choose_mut(random).into_iter().for_each(|it| flip(it, random))
        }),
        4 => spend.transaction.output[0].value /= 2,
        _ => spend.prevouts[0].value *= 2,
    }
}

#[test]
fn both_accept_every_ordinary_spend() {
    for ordinary in OrdinarySpend::all() {
        assert_eq!(judge(&spend_of(&ordinary)), Verdict::BothAccept, "{ordinary:?}");
    }
}

#[test]
fn keelchain_accepts_no_mutant_of_an_ordinary_spend_that_the_kernel_refuses() {
    let corpus = OrdinarySpend::all();
    let judge_mutant = |seed| {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut ordinary = corpus.choose(random).unwrap().clone();
        (0..random.gen_range(1..4)).for_each(|_| rewrite(&mut ordinary, random));
        let mut spend = spend_of(&ordinary);
        if random.gen_ratio(1, 4) {
            tamper(&mut spend, random);
        }
        judge(&spend)
    };
    let tally = crate::tally((0..MUTANTS).into_par_iter().map(judge_mutant).collect());
    assert!(tally[&Verdict::BothAccept] >= MUTANTS / 20);
}
