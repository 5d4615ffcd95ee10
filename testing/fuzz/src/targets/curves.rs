//! Fuzzes the quick way to check signatures, which must agree with the plain way.

use quay_state::{AccountId, Signature};

use crate::{Target, chain::Chain};

/// A batch of requests that is large enough for the second library, in builds and on processors that use it.
/// Replicas on different processors would fork if it ever disagreed with the first.
pub fn signatures() -> Target {
    let chain = Chain::new();
    let network = chain.replica.network().id;
    // Points of small order, some written in ways that libraries have differed over.
    let edge = |first, middle, last| {
        let mut point = [middle; 32];
        (point[0], point[31]) = (first, last);
        point
    };
    let mut edges = Vec::new();
    for sign in [0, 0x80] {
        edges.extend([0, 1].map(|y| edge(y, 0, sign)));
        edges.extend([0xec, 0xed, 0xee].map(|y| edge(y, 0xff, 0x7f | sign)));
    }
    Box::new(move |tape| {
        let size = 8 + tape.below(10);
        let mut requests = Vec::from_iter(chain.requests.iter().cycle().take(size).cloned());
        tape.repeat(3, |tape| {
            let request = &mut requests[tape.below(size)];
            if tape.one_in(2) {
                request.account = AccountId(*tape.pick(&edges));
                let mut signature = Signature([0; 64]);
                signature.0[..32].copy_from_slice(&tape.pick(&edges)[..]);
                request.signature = signature.into();
            }
            if let Some(damaged) = tape.mangled(request) {
                *request = damaged;
            }
        });
        let singly = Vec::from_iter(requests.iter().map(|it| it.is_signed(network)));
        assert_eq!(replica::check_signatures(network, &requests), singly);
    })
}
