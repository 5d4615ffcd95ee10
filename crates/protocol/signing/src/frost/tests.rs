use std::sync::Arc;

use bitcoin::{TapSighash, hashes::Hash};

use super::{Aggregator, Batch, Formation};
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
