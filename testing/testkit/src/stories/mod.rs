//! The stories, which between them take every path of every output.

mod claims;
mod deposits;
mod props;
mod timeouts;

pub use props::first_sweep;

use crate::{Cast, Story};

/// The stories that can happen under the cast's settings.
pub fn stories(cast: &Cast) -> Vec<Story> {
    let mut stories: Vec<Story> = vec![
        deposits::refunded,
        deposits::pooled,
        claims::repaid,
        claims::challenged,
        claims::given_up,
        claims::repaid_while_suspended,
        timeouts::voided,
        timeouts::committed,
    ];
    if cast.context.params().veto_is_on() {
        stories.push(claims::vetoed);
    } else {
        stories.extend([
            timeouts::escaped as Story,
            timeouts::recovered,
            timeouts::escape_vetoed,
            claims::repaid_promptly,
        ]);
        stories.push(claims::redeemed);
    }
    stories
}
