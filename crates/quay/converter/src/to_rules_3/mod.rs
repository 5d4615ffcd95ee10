//! From the rows of rules 2 to those of rules 3. A table that isn't named here kept its encoding.
//!
//! Both formats are history, so these steps use tuples in place of today's row types. A test holds
//! their result to the root that 0.3.0 computed.

mod accounts;
mod escape_outputs;
mod lanes;
mod migrations;
mod stakes;

use quay_state::codec::DecodeError;

use crate::{Rows, halt::Halt};

pub(crate) fn convert(rows: &mut Rows, halt: Halt) -> Result<(), DecodeError> {
    accounts::convert(rows, halt.time_ms)?;
    rows.map_bytes(migrations::PLANS, |_, old| migrations::plan(old))?;
    rows.map_bytes(lanes::BACKLOG, |_, old| lanes::backlog(old))?;
    rows.map_bytes(lanes::PACE, |_, old| lanes::pace(old))?;
    rows.map_bytes(escape_outputs::ESCAPE_OUTPUTS, |_, old| {
        Ok(escape_outputs::escape_output(old))
    })?;
    stakes::convert(rows)
}

#[cfg(test)]
#[path = "../../tests/converter/stored.rs"]
#[expect(dead_code, reason = "the integration tests use the rest")]
mod stored;

#[cfg(test)]
mod tests {
    use quay_state::{bridge::Upgrades, keys};

    use super::*;
    use crate::old_trie;

    #[test]
    fn the_stored_state_gets_the_root_that_the_last_release_gave_it() {
        let last = stored::Stored::by("bb0feab3").final_state();
        let mut rows = Rows::from_iter(last.entries.iter().map(|row| (&*row.key, &*row.value)));
        let header = last.head.header;
        convert(&mut rows, Halt { height: header.height, time_ms: header.time_ms }).unwrap();
        rows.insert(&keys::upgrades(&()), &Upgrades::at(4));
        assert_eq!(
            old_trie::root(rows.iter(), old_trie::path_of).unwrap().to_string(),
            "11875c41e36c350d5324c69f4cc219f828c4d6e2c57d97137258df6d09eaa391"
        );
    }
}
