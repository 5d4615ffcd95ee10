//! Keelchain's script check against Bitcoin Core's: it may be stricter, but never more lenient.
#![cfg(test)]

mod judges;
mod leaves;
mod mutations;
mod ordinary;
mod spend;

use std::collections::BTreeMap;

use bitcoin::secp256k1::rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use keelchain::script::{self, Reason};
use rayon::prelude::*;
use testkit::{Cast, Keyring, Step, imaginary_faucet, stories};

use mutations::MUTATIONS;
use spend::Spend;

const MUTANTS: u64 = 120_000;
/// Spends that `miniscript`'s interpreter accepts though Bitcoin does not.
const TRAPS: [Reason; 4] = [
    Reason::RelativeLockInVersionOne,
    Reason::AbsoluteLockWithFinalSequence,
    Reason::ExplicitDefaultSighash,
    Reason::NonMinimalScript,
];

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    BothAccept,
    BothRefuse,
    /// Both refuse, but the interpreter alone would have fallen into this one of [`TRAPS`].
    Trap(String),
    /// Bitcoin accepts, and Keelchain refuses for this reason.
    Stricter(String),
    /// Keelchain accepts this spend, and Bitcoin refuses it.
    Lenient(String),
}

/// Every step of every story, with all the keys that sign it.
fn corpus() -> Vec<(Step, Keyring)> {
    let of_cast = |cast: Cast| {
        let covenants = [cast.context.covenant(), &cast.suspended_covenant().unwrap()];
        let joint = covenants.map(|covenant| cast.joint_keypair(covenant).unwrap());
        let mut keys = [&cast.signers()[..], &joint, &[cast.user, cast.veto]].concat();
        keys.extend(cast.seal_group.iter().map(|it| it.joint_keypair(&cast.sequencers).unwrap()));
        let steps = stories(&cast)
            .into_iter()
            .flat_map(|story| story(&cast, &mut imaginary_faucet()).unwrap());
        steps.map(|step| (step.clone(), Keyring::new(&keys, &step.draft))).collect::<Vec<_>>()
    };
    [(40, 12, 0), (40, 12, 1), (40, 12, 14), (4, 4, 0), (4, 4, 2), (160, 12, 0)]
        .into_par_iter()
        .flat_map(|(operators, sequencers, veto_operators)| {
            let cast =
                || Cast::new(operators, sequencers, veto_operators).unwrap().without_sessions();
            [cast(), cast().with_frost().unwrap()]
        })
        .flat_map(of_cast)
        .collect()
}

#[test]
fn both_accept_every_transaction_of_the_graph() {
    let corpus = corpus();
    println!("{} transactions", corpus.len());
    for (step, _) in corpus {
        assert_eq!(judge(&Spend::of(&step)), Verdict::BothAccept, "{}", step.name);
    }
}

#[test]
fn keelchain_accepts_no_mutant_that_the_kernel_refuses() {
    let corpus = corpus();
    let judge_mutant = |seed| {
        let random = &mut StdRng::seed_from_u64(seed);
        let (step, keyring) = corpus.choose(random).unwrap();
        let original = Spend::of(step);
        let mut spend = original.clone();
        while spend == original || random.gen_ratio(1, 4) {
            MUTATIONS.choose(random).unwrap()(&mut spend, keyring, random);
        }
        judge(&spend)
    };
    let tally = tally((0..MUTANTS).into_par_iter().map(judge_mutant).collect());

    // Mutants that all died on a broken signature would prove little.
    assert!(tally[&Verdict::BothAccept] >= MUTANTS / 20);
    for trap in TRAPS {
        assert!(
            tally.get(&Verdict::Trap(kind(&trap))) >= Some(&100),
            "{trap:?} was hardly reached"
        );
    }
}

/// Counts each verdict, and fails on a lenient one.
fn tally(verdicts: Vec<Verdict>) -> BTreeMap<Verdict, u64> {
    let mut tally = BTreeMap::new();
    for verdict in verdicts {
        assert!(!matches!(verdict, Verdict::Lenient(_)), "{verdict:?}");
        *tally.entry(verdict).or_insert(0) += 1;
    }
    println!("{tally:#?}");
    tally
}

fn judge(spend: &Spend) -> Verdict {
    match (script::verify(&spend.transaction, &spend.prevouts), judges::kernel_accepts(spend)) {
        (Ok(()), true) => Verdict::BothAccept,
        (Ok(()), false) => Verdict::Lenient(format!("{spend:?}")),
        (Err(error), true) => Verdict::Stricter(kind(&error.reason)),
        (Err(error), false)
            if TRAPS.contains(&error.reason) && judges::interpreter_accepts(spend) =>
        {
            Verdict::Trap(kind(&error.reason))
        }
        (Err(_), false) => Verdict::BothRefuse,
    }
}

/// The reason's name, without its details.
fn kind(reason: &Reason) -> String {
    format!("{reason:?}").chars().take_while(|letter| letter.is_alphabetic()).collect()
}
