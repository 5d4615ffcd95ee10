//! The ledger's rules, seen from outside.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use quay_state::*;

const NETWORK: NetworkId = NetworkId([7; 32]);
const SLOT: Slot = Slot::new(QuayHeight(1), 0, SequencerIndex(0));
const FEE: Amount = Amount::from_sat(2);
const SEQUENCER: u8 = 9;

fn key(number: u8) -> AccountKey {
    AccountKey::from_seed([number; 32])
}

fn genesis(units_each: u64) -> Genesis {
    let rules =
        Rules { sequencers: vec![key(SEQUENCER).id()], turn_ms: 100, fee: FEE, devnet: true };
    Genesis::funded(rules, (0..3).map(|number| (key(number).id(), Amount::from_sat(units_each))))
}

fn start() -> State {
    genesis(100).state().expect("the genesis is sound")
}

fn transfer(from: u8, nonce: u64, to: u8, units: u64) -> Request {
    let action = Action::transfer(key(to).id(), Amount::from_sat(units));
    key(from).sign(NETWORK, Nonce(nonce), FEE, action)
}

fn run(state: &State, requests: &[Request]) -> Result<Effects, InvalidBody> {
    Execution::run(state, SLOT, &Body { facts: None, requests: requests.to_vec() })
}

fn units(state: &State, account: u8) -> u64 {
    state.balance(&key(account).id()).to_sat()
}

#[test]
fn a_transfer_pays_its_receiver_and_the_proposer_and_leaves_the_parent_alone() {
    let parent = start();
    let after = run(&parent, &[transfer(0, 0, 5, 30)]).unwrap().state;
    assert_eq!([0, 5, SEQUENCER].map(|account| units(&after, account)), [68, 30, 1]);
    assert_eq!(after.total_burned(), Amount::ONE_SAT);
    assert_eq!(units(&parent, 0), 100);
}

#[test]
fn a_memo_is_signed_bounded_and_paid_for_by_the_byte() {
    let sign = |memo: String, fee| {
        let action = Action::Transfer { to: key(1).id(), amount: Amount::ONE_SAT, memo };
        key(0).sign(NETWORK, Nonce(0), Amount::from_sat(fee), action)
    };
    for (bytes, fee) in [(0, 2), (1, 3), (64, 3), (65, 4), (256, 6)] {
        let too_low = Rejection::FeeTooLow { required: Amount::from_sat(fee) };
        assert_eq!(start().admit(&sign("x".repeat(bytes), fee - 1)), Err(too_low));
        assert_eq!(start().admit(&sign("x".repeat(bytes), fee)), Ok(()));
    }
    assert_eq!(start().admit(&sign("é".repeat(129), 50)), Err(Rejection::MemoTooLong));
    assert_ne!(sign("a".into(), 3).id(), sign("b".into(), 3).id());
}

#[test]
fn a_replay_makes_a_block_invalid_in_the_same_block_or_a_later_one() {
    let request = transfer(0, 4, 1, 1);
    let reason = Rejection::NonceSpent { nonce: Nonce(4) };
    let replay = Some(InvalidBody::Inadmissible { id: request.id(), reason: reason.clone() });
    assert_eq!(run(&start(), &[request.clone(), request.clone()]).err(), replay);
    let after = run(&start(), &[transfer(0, 4, 1, 1)]).unwrap().state;
    assert_eq!(run(&after, &[request]).err(), replay);
    assert_eq!(after.admit(&transfer(0, 4, 2, 9)), Err(reason));
}

#[test]
fn an_emptied_account_still_remembers_its_nonces() {
    let drain = transfer(0, 0, 1, 98);
    let after = run(&start(), &[drain.clone(), transfer(1, 0, 0, 100)]).unwrap().state;
    assert_eq!(after.admit(&drain), Err(Rejection::NonceSpent { nonce: Nonce(0) }));
}

#[test]
fn an_overdraft_is_stopped_at_the_door_and_costs_only_its_fee_in_a_block() {
    for amount in [99, u64::MAX - 1, u64::MAX] {
        let request = transfer(0, 0, 1, amount);
        let refusal =
            Refusal::Overdraft { balance: Amount::from_sat(98), amount: Amount::from_sat(amount) };
        assert_eq!(start().screen(&request), Err(Rejection::WouldBeRefused(refusal.clone())));
        let effects = run(&start(), &[request]).unwrap();
        assert_eq!(effects.outcomes[0].1, Outcome::Refused(refusal));
        assert_eq!([units(&effects.state, 0), units(&effects.state, 1)], [98, 100]);
    }
}

#[test]
fn a_fee_must_be_high_enough_and_payable() {
    let with_fee = |fee| start().screen(&Request { fee, ..transfer(0, 0, 1, 1) });
    assert_eq!(with_fee(Amount::ONE_SAT), Err(Rejection::FeeTooLow { required: FEE }));
    let balance = Amount::from_sat(100);
    assert_eq!(with_fee(Amount::MAX), Err(Rejection::FeeUnpayable { balance }));
    let stranger = start().admit(&transfer(8, 0, 1, 0));
    assert_eq!(stranger, Err(Rejection::FeeUnpayable { balance: Amount::ZERO }));
}

#[test]
fn a_signature_covers_every_field_and_the_network() {
    let good = transfer(0, 0, 1, 1);
    let requests = [
        good.clone(),
        Request { account: key(1).id(), ..good.clone() },
        Request { account: AccountId([0xfe; 32]), ..good.clone() },
        Request { nonce: Nonce(1), ..good.clone() },
        Request { expiry_s: Expiry(1), ..good.clone() },
        Request { fee: Amount::ZERO, ..good.clone() },
        Request { action: transfer(0, 0, 2, 1).action, ..good.clone() },
    ];
    let verdicts = requests.each_ref().map(|request| request.is_signed(NETWORK));
    assert_eq!(verdicts, [true, false, false, false, false, false, false]);
    assert!(all_signed(NETWORK, [&good, &transfer(1, 0, 0, 1)]));
    assert!(!all_signed(NETWORK, [&good, &requests[3]]));
    assert!(!good.is_signed(NetworkId([8; 32])));
}

#[test]
fn a_body_has_a_known_proposer_and_a_bounded_size() {
    let stranger = Slot { proposer: SequencerIndex(1), ..SLOT };
    let unknown = Execution::begin(&start(), stranger, None).err();
    assert_eq!(unknown, Some(InvalidBody::UnknownProposer(stranger.proposer)));

    let template = transfer(0, 0, 1, 1);
    let numbered = |nonce| Request { nonce: Nonce(nonce), ..template.clone() };
    let flood: Vec<_> = (0..40_000).map(numbered).collect();
    let rich = genesis(1_000_000).state().unwrap();
    assert_eq!(run(&rich, &flood).err(), Some(InvalidBody::TooLarge));
}

#[test]
fn a_genesis_whose_supply_could_overflow_is_refused() {
    assert_eq!(genesis(u64::MAX / 2).state().err(), Some(GenesisError::Supply));
}

#[test]
fn a_request_survives_json_and_the_binary_encoding() {
    let request = transfer(0, 3, 1, 5);
    let json = serde_json::to_value(&request).unwrap();
    assert_eq!(json["account"], request.account.to_string());
    assert_eq!(json["signature"].as_str().map(str::len), Some(128));
    assert_eq!(json["action"]["transfer"]["amount"], 5);
    assert_eq!(serde_json::from_value::<Request>(json).unwrap(), request);
    assert_eq!(codec::decode::<Request>(&codec::encode(&request)).unwrap(), request);
}

proptest! {
    #[test]
    fn coins_are_conserved_nothing_lands_twice_and_writes_describe_the_change(
        transfers in prop::collection::vec(
            (0..5u8, 0..12u64, 0..5u8, prop_oneof![4 => 0..80u64, 1 => any::<u64>()]),
            0..60,
        ),
    ) {
        let mut state = start();
        let mut stored: BTreeMap<_, _> = state.entries().map(|row| (row.key, row.value)).collect();
        let mut landed = BTreeSet::new();
        for block in transfers.chunks(7) {
            let mut execution = Execution::begin(&state, SLOT, None).unwrap();
            for &(from, nonce, to, units) in block {
                if execution.apply(&transfer(from, nonce, to, units)).is_ok() {
                    prop_assert!(landed.insert((from, nonce)));
                }
            }
            let effects = execution.finish();
            for row in effects.writes.iter() {
                stored.insert(row.key.to_vec().into(), row.value.unwrap().to_vec().into());
            }
            state = effects.state;
            prop_assert_eq!(state.total_balance() + state.total_burned(), Amount::from_sat(300));
        }
        let stored: Vec<_> = stored.into_iter().map(|(key, value)| Entry { key, value }).collect();
        prop_assert!(State::restore(&stored).unwrap().entries().eq(state.entries()));
    }

    #[test]
    fn arbitrary_bytes_never_panic(key in any::<Vec<u8>>(), value in any::<Vec<u8>>()) {
        let _ = codec::decode::<Block>(&value);
        let _ = codec::decode::<Account>(&value);
        let _ = State::default().restore_more([(&*key, &*value)]);
    }
}

#[test]
fn nobody_spends_from_an_account_that_anyone_could_sign_for() {
    use curve25519_dalek::constants::EIGHT_TORSION;
    let with_modulus = [0xed, 0xee].map(|first| {
        let mut y = [0xff; 32];
        y[0] = first;
        y
    });
    let points = EIGHT_TORSION.map(|point| point.compress().0);
    for (mut bytes, sign) in
        points.into_iter().chain(with_modulus).flat_map(|y| [(y, 0), (y, 0x80)])
    {
        bytes[31] ^= sign;
        let (account, mut state) = (AccountId(bytes), start());
        state.credit(account, Amount::from_sat(50));
        let theft =
            Request { account, signature: Signature([0; 64]).into(), ..transfer(0, 0, 5, 30) };
        assert!(theft.is_signed(NETWORK));
        assert_eq!(state.admit(&theft), Err(Rejection::BadSignature));
    }
}
