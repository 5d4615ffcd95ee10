//! The bounds on settings, and the stake rule.

use bitcoin::{Amount, FeeRate};
use params::{ANCHOR_VALUE, InvalidParams, KeelHeight, Params, quorum};

#[test]
fn the_presets_are_valid() {
    assert_eq!(Params::test().validate(), Ok(()));
    assert_eq!(Params::production().validate(), Ok(()));
}

#[test]
fn each_timeout_is_refused_one_block_under_its_bound() {
    let test = Params::test;
    let refused = |params: Params| match params.validate() {
        Err(InvalidParams::TooSmall { name, value, least, .. }) if value + 1 == least => name,
        other => panic!("{other:?}"),
    };
    assert_eq!(refused(Params { take_blocks: 35, ..test() }), "take_blocks");
    assert_eq!(refused(Params { release_blocks: 6, ..test() }), "release_blocks");
    assert_eq!(refused(Params { refund_blocks: 17, ..test() }), "refund_blocks");
    assert_eq!(refused(Params { reclaim_blocks: 17, ..test() }), "reclaim_blocks");
    assert_eq!(refused(Params { escape_blocks: 35, ..test() }), "escape_blocks");
    assert_eq!(refused(Params { burial_blocks: 0, ..test() }), "burial_blocks");
}

#[test]
fn absurd_amounts_are_refused_and_panic_nothing() {
    for params in [
        Params { lot_max: Amount::MAX, ..Params::test() },
        Params { lot_max: Amount::ZERO, ..Params::test() },
        Params { normal_fee_rate: FeeRate::MAX, ..Params::test() },
        Params { normal_fee_rate: FeeRate::ZERO, ..Params::test() },
    ] {
        assert!(params.validate().is_err());
        assert!(params.default_stake_size() >= params.least_stake_size());
    }
}

#[test]
fn the_stake_is_small_unless_a_veto_guards_the_vault() {
    let params = Params::test();
    assert_eq!(params.default_stake_size(), Amount::from_sat(139 * 10 * 100) + ANCHOR_VALUE);
    let vetoing = Params { veto_operators: 1, ..params };
    assert_eq!(vetoing.default_stake_size(), Amount::from_sat(50_000_240));
}

#[test]
fn those_left_out_of_an_assisted_path_are_too_few_to_veto() {
    let assisting =
        |veto_operators| Params { veto_operators, ..Params::test() }.assisting_operators(40);
    assert_eq!([0, 1, 14, 40].map(assisting), [1, 40, 27, 1]);
    assert_eq!([1, 4, 12].map(quorum), [1, 3, 9]);
}

#[test]
fn the_tip_is_one_deep() {
    assert_eq!([9, 10, 15].map(|tip| KeelHeight(10).depth_at(KeelHeight(tip))), [0, 1, 6]);
    assert_eq!(KeelHeight(u32::MAX) + 6_u16, KeelHeight(u32::MAX));
}
