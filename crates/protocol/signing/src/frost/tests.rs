use std::sync::Arc;

use bitcoin::{TapSighash, hashes::Hash};

use super::{Aggregator, Batch, Formation, Group, Repair, repair::RepairRound};
use crate::{AggregatedNonces, Error, Keypair, SECP};

#[test]
fn a_signer_refuses_a_nonce_that_is_off_the_curve() {
    let members = [1, 2, 3, 4].map(|it| Keypair::from_seckey_slice(&SECP, &[it; 32]).unwrap());
    let group = Arc::new(Formation::run_alone(&members, 3).unwrap());
    let key = |keypair: &Keypair| keypair.x_only_public_key().0;
    let sighashes = vec![TapSighash::hash(&[0])];
    let batch = Batch::new(group.clone(), members[1..].iter().map(key), sighashes).unwrap();
    let mut aggregator = Aggregator::new(batch.clone());
    let secrets = Vec::from_iter(members[1..].iter().map(|keypair| {
        let share = Arc::new(group.share(keypair).unwrap());
        let (secret, public) = batch.begin(share, || keypair.secret_bytes()).unwrap();
        aggregator.add_nonces(&key(keypair), &public).unwrap();
        secret
    }));
    let all = aggregator.aggregate_nonces().unwrap();
    let mut bytes = all.bytes.to_vec();
    *bytes.last_mut().unwrap() ^= 2;
    let all = AggregatedNonces { bytes: bytes.into(), ..all };
    for secret in secrets {
        assert_eq!(secret.sign(&all), Err(Error::BadAggregatedNonces));
    }
}

fn keypairs() -> [Keypair; 6] {
    [1, 2, 3, 4, 5, 6].map(|it| Keypair::from_seckey_slice(&SECP, &[it; 32]).unwrap())
}

fn begin(group: &Group, (place, heir): (u8, Keypair), helpers: &[Keypair]) -> Repair {
    let key = |keypair: &Keypair| keypair.x_only_public_key().0;
    let mut repair =
        Repair::new(group.key(), (place, key(&heir)), helpers.iter().map(key).collect());
    send(&mut repair, group, &[heir]);
    repair
}

fn send(repair: &mut Repair, group: &Group, senders: &[Keypair]) {
    for sender in senders {
        let message = repair.message(group, sender).unwrap();
        repair.take(&sender.x_only_public_key().0, message.clone()).unwrap();
        assert_eq!(repair.take(&sender.x_only_public_key().0, message), Err(Error::OutOfTurn));
    }
}

#[test]
fn an_heir_gets_its_places_share_and_can_help_the_next() {
    let [a, b, c, d, first, second] = keypairs();
    let made = Formation::run_alone(&[a, b, c, d], 3).unwrap();
    let (mut group, mut heirs) = (made.clone(), Vec::new());
    for (place, gone, heir, helpers) in [(3, d, first, [a, b, c]), (0, a, second, [b, c, first])] {
        let mut repair = begin(&group, (place, heir), &helpers);
        send(&mut repair, &group, &[&helpers[..], &helpers, &[heir]].concat());
        heirs.push(repair.heir().unwrap());
        group = made.with_heirs(heirs.clone());
        assert_eq!(group.share(&heir).unwrap().package, made.share(&gone).unwrap().package);
    }
}

/// Otherwise the sums would give an heir that cheats whatever was in that box.
#[test]
fn no_helper_adds_up_a_box_that_its_sender_copied() {
    let [a, b, cheat, d, heir, _] = keypairs();
    let group = Formation::run_alone(&[a, b, cheat, d], 3).unwrap();
    let mut repair = begin(&group, (3, heir), &[a, b, cheat]);
    let (copy, culprit) = (repair.message(&group, &a).unwrap(), cheat.x_only_public_key().0);
    assert!(matches!(copy.round, RepairRound::Pieces(_)));
    repair.take(&culprit, copy).unwrap();
    send(&mut repair, &group, &[a, b]);
    assert_eq!(repair.message(&group, &b), Err(Error::BadContribution(culprit)));
}
