use bitcoin::Amount;
use curve25519_dalek::{Scalar, constants::EIGHT_TORSION, edwards::CompressedEdwardsY};
use quay_state::{AccountId, AccountKey, Action, Authorization, NetworkId, Nonce, Request};

use super::{check_signatures, if_all_signed, lanes::passes_in_lanes};

const NETWORK: NetworkId = NetworkId([7; 32]);

/// Some accounts sign twice, as in a real block.
fn batch() -> Vec<Request> {
    let sign = |nonce: u8| {
        let key = AccountKey::from_seed([nonce % 13; 32]);
        let action = Action::transfer(AccountId([9; 32]), Amount::ONE_SAT);
        key.sign(NETWORK, Nonce(nonce.into()), Amount::ZERO, action)
    };
    (0..19).map(sign).collect()
}

/// Both libraries' verdict on `odd`, among good requests.
fn verdict(odd: Request, place: usize) -> bool {
    let (mut requests, is_signed) = (batch(), odd.is_signed(NETWORK));
    requests.insert(place % requests.len(), odd);
    assert_eq!(passes_in_lanes(NETWORK, &Vec::from_iter(&requests)), is_signed);
    is_signed
}

#[test]
fn a_good_batch_passes_in_lanes_and_only_for_its_network() {
    assert!(passes_in_lanes(NETWORK, &Vec::from_iter(&batch())));
    assert!(!passes_in_lanes(NetworkId([8; 32]), &Vec::from_iter(&batch())));
}

#[test]
fn one_changed_bit_of_a_key_or_signature_fails_the_batch_in_any_lane() {
    let good = batch().remove(0);
    for bit in 0..8 * 96 {
        let (mut bent, byte) = (good.clone(), bit / 8);
        let Authorization::Key(signature) = &mut bent.signature else { unreachable!() };
        let mut bytes = bent.account.0.iter_mut().chain(&mut signature.0);
        *bytes.nth(byte).expect("there are 96") ^= 1 << (bit % 8);
        assert!(!verdict(bent, bit));
    }
}

#[test]
fn a_scalar_with_the_order_added_is_refused() {
    let mut request = batch().remove(0);
    let mut carry = 1;
    let Authorization::Key(signature) = &mut request.signature else { unreachable!() };
    for (byte, order) in signature.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        let sum = u16::from(*byte) + u16::from(order) + carry;
        (*byte, carry) = (sum as u8, sum >> 8);
    }
    assert!(!verdict(request, 3));
}

/// These are the signatures on which libraries that don't follow ZIP 215 disagree.
#[test]
fn both_libraries_take_every_spelling_of_the_points_of_small_order() {
    let above_the_modulus = [0xed, 0xee].map(|first| {
        let mut bytes = [0xff; 32];
        (bytes[0], bytes[31]) = (first, 0x7f);
        bytes
    });
    let plain = EIGHT_TORSION.map(|point| point.compress().0).into_iter().chain(above_the_modulus);
    let spellings = std::collections::BTreeSet::from_iter(plain.flat_map(|bytes| {
        let mut negated = bytes;
        negated[31] ^= 0x80;
        [bytes, negated]
    }));
    assert!(spellings.iter().all(|bytes| CompressedEdwardsY(*bytes).decompress().is_some()));
    assert_eq!(spellings.len(), 14);
    let mut request = batch().remove(0);
    for key in &spellings {
        for (place, point) in spellings.iter().enumerate() {
            request.account.0 = *key;
            let Authorization::Key(signature) = &mut request.signature else { unreachable!() };
            signature.0 = [0; 64];
            signature.0[..32].copy_from_slice(point);
            assert!(verdict(request.clone(), place));
        }
    }
}

/// The second library sums differently as a batch grows, and as one key's part of it does.
#[test]
fn one_forgery_fails_a_batch_of_any_size_that_a_shard_can_have() {
    for keys in [1, 4_096] {
        let sign = |nonce: u64| {
            let key = AccountKey::from_seed(quay_state::Digest::of("key", &(nonce % keys)).0);
            let action = Action::transfer(AccountId([9; 32]), Amount::ONE_SAT);
            key.sign(NETWORK, Nonce(nonce), Amount::ZERO, action)
        };
        let requests = Vec::from_iter((0..4_096).map(sign));
        for count in (3..=12).flat_map(|power| [(1 << power) - 1, 1 << power]) {
            let good = Vec::from_iter(&requests[..count]);
            assert!(passes_in_lanes(NETWORK, &good));
            for place in [0, count / 2, count - 1] {
                let forged = Request { fee: Amount::ONE_SAT, ..requests[place].clone() };
                let mut bad = good.clone();
                bad[place] = &forged;
                assert!(!passes_in_lanes(NETWORK, &bad), "{place} of {count}, by {keys} keys");
            }
        }
    }
}

#[test]
fn the_forgeries_in_a_batch_are_named() {
    let mut requests = batch();
    assert!(check_signatures(NETWORK, &requests).iter().all(|is_signed| *is_signed));
    requests[11].nonce = Nonce(99);
    let verdicts = check_signatures(NETWORK, &requests);
    assert_eq!(verdicts, Vec::from_iter((0..requests.len()).map(|place| place != 11)));
}

#[test]
fn one_forgery_in_any_shard_voids_the_work_done_beside_it() {
    let sign = |nonce: u64| {
        let key = AccountKey::from_seed([nonce as u8; 32]);
        key.sign(NETWORK, Nonce(nonce), Amount::ZERO, Action::transfer(key.id(), Amount::ONE_SAT))
    };
    let mut requests = Vec::from_iter((0..4_099).map(sign));
    requests.sort_by_key(|request| request.account);
    for count in [1_023, 1_024, 2_049, 4_099] {
        assert_eq!(if_all_signed(NETWORK, &requests[..count], || 7), Some(7));
        for place in (0..count).step_by(700).chain([count - 1]) {
            let mut bad = requests[..count].to_vec();
            bad[place].fee = Amount::ONE_SAT;
            assert_eq!(if_all_signed(NETWORK, &bad, || 7), None, "{place} of {count}");
        }
    }
}
