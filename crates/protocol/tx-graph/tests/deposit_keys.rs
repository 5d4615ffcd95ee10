//! Which sets of sequencers hold every pair key.

use tx_graph::SeatGroups;

/// Every set of a committee's seats.
fn coalitions(sequencers: u8) -> impl Iterator<Item = Vec<u8>> {
    let members = move |set: u32| (0..sequencers).filter(|seat| set >> seat & 1 == 1).collect();
    (0..1 << sequencers).map(members)
}

#[test]
fn no_set_smaller_than_a_quorum_holds_every_pair_key_and_any_one_sequencer_may_be_absent() {
    for sequencers in [4, 8, 12, 16] {
        let groups = SeatGroups::of(sequencers.into()).unwrap();
        for present in coalitions(sequencers) {
            let holds_all =
                groups.pairs().all(|pair| pair.iter().any(|seat| present.contains(seat)));
            assert_eq!(groups.signers(&present).is_some(), holds_all);
            assert!(!holds_all || present.len() >= params::quorum(sequencers.into()));
            assert!(holds_all || present.len() + 1 < sequencers.into());
        }
    }
}

#[test]
fn of_twelve_sequencers_these_many_sets_of_each_size_can_sign() {
    let (groups, mut able) = (SeatGroups::of(12).unwrap(), [0; 13]);
    for present in coalitions(12).filter(|present| groups.signers(present).is_some()) {
        able[present.len()] += 1;
    }
    assert_eq!(able, [0, 0, 0, 0, 0, 0, 0, 0, 0, 64, 48, 12, 1]);
}

#[test]
fn each_of_nine_signers_is_given_two_keys_that_it_holds() {
    let groups = SeatGroups::of(12).unwrap();
    for present in coalitions(12).filter(|present| present.len() == 9) {
        let Some(signers) = groups.signers(&present) else { continue };
        assert!(groups.pairs().zip(&signers).all(|(pair, signer)| pair.contains(signer)));
        let keys_of = |seat| signers.iter().filter(|signer| *signer == seat).count();
        assert!(present.iter().all(|seat| keys_of(seat) == 2));
    }
}

#[test]
fn only_a_committee_that_divides_into_fours_has_groups() {
    let sizes = (0..=13).filter(|sequencers| SeatGroups::of(*sequencers).is_some());
    assert_eq!(Vec::from_iter(sizes), [4, 8, 12]);
    let groups = Vec::from_iter(SeatGroups::of(12).unwrap().each());
    assert_eq!(groups, [[0, 3, 6, 9], [1, 4, 7, 10], [2, 5, 8, 11]]);
}
