//! A second ed25519 library, which checks eight signatures at a time with AVX-512.
//!
//! Its authors call it alpha, and a forgery that it accepted would be a theft, so a node uses it only
//! if built with the `avx512-signatures` feature. Both libraries follow ZIP 215, so they accept the
//! same signatures. The tests compare them whether or not the feature is on.

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{Signature, VerifyingKey};
use commonware_parallel::Sequential;
use quay_state::{NetworkId, REQUEST_NAMESPACE, Request};

/// The smallest batch for this library. A smaller one leaves most of the SIMD lanes empty.
const BATCH_MIN: usize = 8;

/// Whether this library is the quicker for `requests`, and finds them all signed.
pub(super) fn accept(network: NetworkId, requests: &[&Request]) -> bool {
    requests.len() >= BATCH_MIN && has_wide_lanes() && passes_in_lanes(network, requests)
}

/// Whether the processor has AVX-512 IFMA. On other x86 processors this library has no vector code,
/// and the usual one has AVX2.
fn has_wide_lanes() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512vl");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

pub(super) fn passes_in_lanes(network: NetworkId, requests: &[&Request]) -> bool {
    let item = |request: &&Request| {
        let key = VerifyingKey::decode(Copying(&request.account.0)).ok()?;
        // A batch with any other kind is left to the usual library.
        let quay_state::Authorization::Key(signature) = &request.signature else { return None };
        let signature = Signature::decode(Copying(&signature.0)).ok()?;
        Some((key, signature, request.signed_bytes(network)))
    };
    requests.iter().map(item).collect::<Option<Vec<_>>>().is_some_and(|items| {
        VerifyingKey::verify_batch(
            &mut rand::rng(),
            &items,
            |_, (public_key, signature, message)| BatchEntry {
                namespace: REQUEST_NAMESPACE,
                message,
                public_key,
                signature,
            },
            &Sequential,
        )
    })
}
