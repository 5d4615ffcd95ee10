//! A certificate passes with a quorum's votes for the right block and network, and only then.

use quay_proof::{Certificate, CertificateError};
use quay_state::{AccountKey, Amount, Digest, Network, NetworkId, SequencerIndex};

const BLOCK: Digest = Digest([7; 32]);

fn certified_by(votes: u8) -> (Network, Certificate) {
    let seeds: Vec<_> = (0..12).map(|seed| [seed; 32]).collect();
    let sequencers = seeds.iter().map(|&seed| AccountKey::from_seed(seed).id()).collect();
    let network = Network {
        id: NetworkId([1; 32]),
        sequencers,
        turn_ms: 100,
        fee: Amount::ZERO,
        devnet: true,
    };
    let certificate = Certificate::sign(&network, &BLOCK, 300, &seeds[..votes.into()]);
    (network, certificate)
}

#[test]
fn nine_of_twelve_confirm_and_eight_do_not() {
    let (network, nine) = certified_by(9);
    assert_eq!(nine.verify(&network, &BLOCK), Ok(()));
    let too_few = CertificateError::TooFewVotes { votes: 8, quorum: 9 };
    assert_eq!(certified_by(8).1.verify(&network, &BLOCK), Err(too_few));
}

#[test]
fn votes_count_once_and_only_for_sequencers() {
    let (network, mut certificate) = certified_by(8);
    certificate.signatures.push(certificate.signatures[7]);
    assert_eq!(certificate.verify(&network, &BLOCK), Err(CertificateError::Unordered));
    certificate.signatures[8].0 = SequencerIndex(12);
    let stranger = CertificateError::UnknownSequencer(SequencerIndex(12));
    assert_eq!(certificate.verify(&network, &BLOCK), Err(stranger));
}

#[test]
fn votes_are_void_for_another_block_view_or_network() {
    let (network, certificate) = certified_by(9);
    let forged = Err(CertificateError::BadSignature);
    assert_eq!(certificate.verify(&network, &Digest([8; 32])), forged);
    assert_eq!(Certificate { view: 301, ..certificate.clone() }.verify(&network, &BLOCK), forged);
    assert_eq!(certificate.verify(&Network { id: NetworkId([2; 32]), ..network }, &BLOCK), forged);
}

#[test]
fn one_that_has_passed_vouches_for_no_other_block_vote_or_key() {
    let (mut network, certificate) = certified_by(9);
    let (mut bent, forged) = (certificate.clone(), Err(CertificateError::BadSignature));
    bent.signatures[8].1.0[0] ^= 1;
    for _ in 0..2 {
        assert_eq!(certificate.verify(&network, &BLOCK), Ok(()));
        assert_eq!(certificate.verify(&network, &Digest([8; 32])), forged);
        assert_eq!(bent.verify(&network, &BLOCK), forged);
    }
    network.sequencers.swap(0, 11);
    assert_eq!(certificate.verify(&network, &BLOCK), forged);
}
