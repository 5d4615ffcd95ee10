//! Each role's calls, retries and timers. They stand in for the real nodes' asynchronous drivers,
//! and leave the decisions to the code that those drivers call.

mod handovers;
mod lenders;
mod lockers;
mod operator;
mod replica;
mod sequencer;
mod shifts;
mod signing;
mod users;
mod watch;

pub(crate) use self::{
    handovers::Handovers,
    lenders::Lenders,
    operator::OperatorRole,
    sequencer::SequencerRole,
    shifts::Shifts,
    users::{Paid, Users, payee},
    watch::Watch,
};
pub(crate) use lockers::lock_and_unlock;
