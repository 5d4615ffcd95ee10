//! A light client believes a replica's true answers, and none of its false ones.

use quay_proof::{Leaf, ProofError, ProvenOutcomes, ProvenRead};
use quay_state::*;

use crate::chain::*;

fn read(chain: &Chain, number: u64) -> (Key<Account>, ProvenRead) {
    let key = keys::accounts(&account(number));
    let answer = chain.leader.read(std::slice::from_ref(key.bytes())).unwrap();
    (key, answer)
}

#[test]
fn values_and_absence_are_proved() {
    let chain = Chain::new(200);
    chain.grow(1, 200);
    for number in 0..400 {
        let (key, answer) = read(&chain, number);
        let balance = answer.verify_one(chain.network(), &key).unwrap().map(|found| found.balance);
        assert_eq!(balance, (number < 200).then_some(Amount::from_sat(11)));
    }
    let junk = [Blob::default(), vec![1, 2, 3].into(), vec![250].into()];
    let answer = chain.leader.read(&junk).unwrap();
    assert_eq!(answer.verify(chain.network(), &junk).unwrap(), [None, None, None]);
}

#[test]
fn a_forged_read_is_caught() {
    let chain = Chain::new(200);
    chain.grow(1, 2);
    let (_, stale) = read(&chain, 0);
    chain.grow(1, 2);
    let (key, honest) = read(&chain, 0);
    let own_leaf = Leaf::new(key.bytes(), honest.values[0].value.as_ref().unwrap());
    let forgeries: [&dyn Fn(&mut ProvenRead); _] = [
        &|answer| answer.values[0].value = stale.values[0].value.clone(),
        &|answer| answer.values = stale.values.clone(),
        &|answer| answer.values = read(&chain, 1).1.values,
        &|answer| answer.values = read(&chain, 999).1.values,
        &|answer| answer.values[0].value = None,
        &|answer| (answer.values[0].value, answer.values[0].proof.other) = (None, Some(own_leaf)),
        &|answer| answer.values[0].proof.siblings.truncate(3),
        &|answer| answer.values[0].proof.siblings.resize(300, Digest([0; 32])),
        &|answer| answer.values.clear(),
        &|answer| {
            (answer.head.header, answer.values) = (stale.head.header.clone(), stale.values.clone())
        },
        &|answer| answer.head.header.height.0 += 1,
    ];
    assert!(honest.verify_one(chain.network(), &key).is_ok());
    for (number, forge) in forgeries.iter().enumerate() {
        let mut answer = honest.clone();
        forge(&mut answer);
        assert!(answer.verify_one(chain.network(), &key).is_err(), "forgery {number} passed");
    }
}

#[test]
fn an_outcome_is_proved_through_a_descendant_and_cannot_be_forged() {
    let chain = Chain::new(10);
    let (paid, overdrawn, unsent) = (chain.pay(0, 1), chain.pay(0, u64::MAX), chain.pay(0, 1));
    let ids = [paid.id(), overdrawn.id(), unsent.id()];
    let blocks = chain.propose([vec![paid, overdrawn], vec![], vec![]]);
    chain.leader.confirm(vec![chain.certify(blocks)]).unwrap();

    let [honest] = chain.leader.outcomes(&ids).unwrap().try_into().unwrap();
    let (height, outcomes) = honest.verify(chain.network()).unwrap();
    let accepted: Vec<_> =
        outcomes.iter().map(|(id, outcome)| (*id, outcome.is_accepted())).collect();
    assert_eq!((height, accepted), (QuayHeight(1), vec![(ids[0], true), (ids[1], false)]));

    let check = |forge: &dyn Fn(&mut ProvenOutcomes)| {
        let mut answer = honest.clone();
        forge(&mut answer);
        answer.verify(chain.network()).unwrap_err()
    };
    let flipped = check(&|answer| answer.outcomes[1].outcome = Outcome::Accepted { number: None });
    assert_eq!(flipped, ProofError::WrongOutcome(ids[1]));
    assert_eq!(check(&|answer| answer.outcomes[0].id = ids[2]), ProofError::WrongOutcome(ids[2]));
    assert_eq!(check(&|answer| answer.ancestors.truncate(1)), ProofError::Unlinked(QuayHeight(1)));
    assert!(matches!(
        check(&|answer| answer.head.certificate.view += 1),
        ProofError::Certificate(_)
    ));
}

/// Memory has the newest of these whole and the three before it by their outcomes. The log has the rest.
#[test]
fn large_blocks_are_served_and_proved_wherever_they_are_kept() {
    let (chain, memo) = (Chain::new(1), "m".repeat(MAX_MEMO_BYTES));
    let action = Action::Transfer { to: account(0), amount: Amount::ONE_SAT, memo: memo.clone() };
    let pay = || chain.payer.sign(transfer_fee(FEE, &memo), action.clone());
    let each = MAX_BODY_BYTES * 5 / 8 / pay().size_bytes();
    let bodies = || [(); 3].map(|()| Vec::from_iter(std::iter::repeat_with(pay).take(each)));
    let runs = [(); 2].map(|()| {
        let run = chain.certify(chain.propose(bodies()));
        chain.leader.confirm(vec![run.clone()]).unwrap();
        run
    });
    for block in runs.iter().flat_map(|run| &run.blocks) {
        let id = block.body.requests[each - 1].id();
        let [proven] = chain.leader.outcomes(&[id]).unwrap().try_into().unwrap();
        let (height, outcomes) = proven.verify(chain.network()).unwrap();
        assert_eq!((height, outcomes[0].0), (block.header.height, id));
    }
    assert!(chain.leader.runs_after(QuayHeight::GENESIS, usize::MAX).unwrap() == runs);
}
