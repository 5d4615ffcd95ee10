//! Requests that a wallet's file has kept from before requests had an expiry.
//!
//! They read as expired, and get their verdicts like any other. But the file names them by ids that
//! covered a salt, and a command that lost track of its own request would pay again.

use std::collections::BTreeMap;

use quay_state::{Expiry, NetworkId, Request};
use serde::Deserialize;

use super::memory::Memory;

#[derive(Deserialize)]
struct Salts {
    #[serde(default)]
    networks: BTreeMap<NetworkId, NetworkSalts>,
}

#[derive(Deserialize)]
struct NetworkSalts {
    pending: Option<Salt>,
    #[serde(default)]
    rejections: Vec<Salt>,
}

#[derive(Deserialize)]
struct Salt {
    #[serde(default)]
    salt: u32,
}

/// Gives them today's ids in `networks`, which was read from `text`.
pub(super) fn rename(
    networks: &mut BTreeMap<NetworkId, Memory>,
    text: &[u8],
) -> serde_json::Result<()> {
    let salts = serde_json::from_slice::<Salts>(text)?.networks.into_values();
    for (memory, salts) in networks.values_mut().zip(salts) {
        let requests = memory.pending.iter().chain(&memory.rejections);
        let salted = requests.zip(salts.pending.into_iter().chain(salts.rejections));
        for (request, Salt { salt }) in salted.filter(|(it, _)| it.expiry_s == Expiry(0)) {
            let Request { account, nonce, fee, action, .. } = request;
            let old_id = Request::salted_id(account, nonce.0, *fee, action, salt);
            memory.asked.iter_mut().filter(|it| it.0 == old_id).for_each(|it| it.0 = request.id());
        }
    }
    Ok(())
}
