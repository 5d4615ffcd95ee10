//! Reading the rows and blocks of format version 1, which release bb0feab3 wrote under rules 2.
//!
//! Nothing else knows those formats, and nothing executes those rules. A row that isn't named here
//! was encoded as under rules 3.

mod empty_accounts;
mod escape_outputs;
mod migrations;
mod stakes;

mod lanes;

use bitcoin::Amount;

use crate::{
    AccountId, Action, Blob, Block, Body, Digest, EntryError, Expiry, Header, RequestId, Signature,
    State,
    codec::{self, DecodeError},
};

/// The prefix of that table.
const ACCOUNTS: u8 = 1;

/// The tables of rules 3 for the old `entries`, which are those after the block dated `time_ms`.
pub fn state<'a>(
    entries: impl IntoIterator<Item = (&'a [u8], &'a [u8])>,
    time_ms: u64,
) -> Result<State, EntryError> {
    let mut state = State::default();
    let mut stocks = Vec::new();
    for (key, value) in entries {
        if stakes::is_about_stocks(key) {
            stocks.push((key, value));
            continue;
        }
        state.restore_entry(key, &row(key, value, time_ms)?)?;
    }
    stakes::restore(&mut state, &stocks)?;
    empty_accounts::queue(&mut state);
    state.forget_writes();
    Ok(state)
}

/// Today's encoding of the value under `key`.
fn row(key: &[u8], value: &[u8], time_ms: u64) -> Result<Vec<u8>, DecodeError> {
    match key.first() {
        Some(&ACCOUNTS) => Ok(account(codec::decode(value)?, time_ms)),
        Some(&migrations::PLANS) => migrations::plan(value),
        Some(&lanes::BACKLOG) => lanes::backlog(value),
        Some(&lanes::PACE) => lanes::pace(value),
        Some(&escape_outputs::ESCAPE_OUTPUTS) => Ok(escape_outputs::escape_output(value)),
        _ => Ok(value.to_vec()),
    }
}

/// Dates each run of nonces at the halt, when every old request died. Wallets still need the runs,
/// to tell whether an unfinished payment landed.
fn account((balance, runs): (Amount, Vec<(u64, u64)>), time_ms: u64) -> Vec<u8> {
    let expiry = Expiry(u32::try_from(time_ms / 1_000).unwrap_or(u32::MAX));
    let runs =
        Vec::from_iter(runs.into_iter().map(|(distance, extent)| (distance, extent, expiry)));
    codec::encode(&(balance, (!runs.is_empty()).then_some((Expiry(0), runs))))
}

/// The signer, nonce, fee, action, salt and signature.
type Request = (AccountId, u64, Amount, Action, u32, Signature);

/// An old block without its requests, which have no form today, and their ids.
pub fn block(bytes: &[u8]) -> Result<(Block, Vec<RequestId>), DecodeError> {
    let (header, facts, requests): (Header, Option<Blob>, Vec<Request>) = codec::decode(bytes)?;
    let block = Block { header, body: Body { facts, requests: Vec::new() } };
    Ok((block, requests.iter().map(request_id).collect()))
}

fn request_id((account, nonce, fee, action, salt, _): &Request) -> RequestId {
    id_of((account, *nonce, *fee, action), *salt)
}

/// The id that an old request had, given how it reads today and the salt that it was saved with.
pub fn id_with_salt(request: &crate::Request, salt: u32) -> RequestId {
    id_of((&request.account, request.nonce.0, request.fee, &request.action), salt)
}

fn id_of(terms: (&AccountId, u64, Amount, &Action), salt: u32) -> RequestId {
    RequestId(match salt {
        0 => Digest::of("quay/request", &terms).0,
        _ => Digest::of("quay/request", &(terms, salt)).0,
    })
}
