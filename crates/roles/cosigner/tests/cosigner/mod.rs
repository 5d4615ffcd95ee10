//! What a signer signs and what it refuses, on `testkit`'s world of 4 operators and 4 sequencers.
//! Each refusal is shown beside the same call succeeding.

mod addresses;
mod ejections;
mod fee_caps;
mod floods;
mod frost;
mod lag;
mod listing;
mod migrations;
mod over_http;
mod payout_relay;
mod refusals;
mod resweeps;
mod rounds;
mod shared_keys;
pub(crate) mod table;
mod wiretaps;
mod workers;
