//! The record of a run, and the promises checked against it from outside.

pub mod record;
