//! Tells from a witness alone that its input was sealed, whatever output it spends.

use std::collections::BTreeSet;

use bitcoin::opcodes::all::{
    OP_CHECKSIG, OP_CHECKSIGADD, OP_CHECKSIGVERIFY, OP_CSV, OP_NUMEQUALVERIFY, OP_PUSHNUM_1,
    OP_PUSHNUM_16, OP_VERIFY,
};
use bitcoin::script::{Builder, Instruction};
use bitcoin::{Script, ScriptBuf, Witness, taproot::LeafVersion};

use crate::{Condition, Roster, Sealer};

/// The scripts that check some rosters' seals, in script and by their FROST keys. Every sealed leaf
/// ends with one.
#[derive(Debug)]
pub struct SealChecks(BTreeSet<ScriptBuf>);

impl SealChecks {
    /// Those of `rosters`.
    pub fn of<'a>(rosters: impl IntoIterator<Item = &'a Roster>) -> Self {
        let seals =
            BTreeSet::from_iter(rosters.into_iter().map(|it| (&it.sequencers, it.seal_key)));
        let checks = seals.into_iter().flat_map(|(sequencers, key)| {
            let by_key = key.map(|it| Condition::Key(it).push(Builder::new()));
            by_key.into_iter().chain([Sealer::new(sequencers).push_check(Builder::new())])
        });
        Self(checks.map(Builder::into_script).collect())
    }

    /// Whether `witness` takes a leaf that nobody can satisfy without one of the seals. That holds
    /// only if it spends a taproot output: a miner can put any witness on a later version's.
    pub fn are_demanded_by(&self, witness: &Witness) -> bool {
        let leaf = witness.taproot_leaf_script().filter(|it| it.version == LeafVersion::TapScript);
        leaf.is_some_and(|leaf| {
            let script = leaf.script.as_bytes();
            let mut starts = self.0.iter().filter_map(|it| script.strip_suffix(it.as_bytes()));
            starts.any(|start| runs_to_its_end(Script::from_bytes(start)))
        })
    }
}

/// Whether `start` has only what conditions are made of. A stranger's script could otherwise succeed
/// before the check that follows, or take that check for data.
fn runs_to_its_end(start: &Script) -> bool {
    let numbers = OP_PUSHNUM_1.to_u8()..=OP_PUSHNUM_16.to_u8();
    let checks =
        [OP_CHECKSIG, OP_CHECKSIGVERIFY, OP_CHECKSIGADD, OP_NUMEQUALVERIFY, OP_CSV, OP_VERIFY];
    start.instructions().all(|instruction| match instruction {
        Ok(Instruction::PushBytes(_)) => true,
        Ok(Instruction::Op(op)) => checks.contains(&op) || numbers.contains(&op.to_u8()),
        Err(_) => false,
    })
}
