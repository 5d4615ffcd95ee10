//! Hostile nodes, built from the same public parts as honest ones.

pub mod sequencer;
