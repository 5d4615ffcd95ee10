//! Rules 5 replace accusations with lists, which sequencers publish afresh once they run. Of a
//! suspension there remains only when it began, since Quay must not count on a member that is away.

use std::collections::BTreeSet;

use params::KeelHeight;
use quay_state::{Rules, SequencerIndex, bridge::Member, keys};

use crate::{Error, Rows, halt::Halt};

const RULES: u8 = 0;
const ABSENCES: u8 = 23;

/// Its accusers, its past accusers, its strikes, and the start and end of its suspension.
type Absence = (BTreeSet<SequencerIndex>, BTreeSet<SequencerIndex>, u8, KeelHeight, KeelHeight);

pub(super) fn convert(rows: &mut Rows, _: Halt) -> Result<(), Error> {
    let seats = rows.get::<Rules>(RULES, &())?.map_or(0, |rules| rules.sequencers.len());
    for (member, (accusers, _, _, since, _)) in rows.table::<Member, Absence>(ABSENCES)? {
        if accusers.len() > seats - params::quorum(seats) {
            rows.insert(&keys::away_since(&member), &since);
        }
    }
    rows.clear(ABSENCES);
    Ok(())
}
