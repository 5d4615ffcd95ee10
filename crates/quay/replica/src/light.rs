//! A light replica, and changing from one kind of replica to the other.
//!
//! A light replica executes nothing, and has no trie. It applies entries of the bridge log to a
//! [light state](State::is_light), and takes every header, so its chain is linked as a full one's is.
//! The log has every block's light form whatever the kind, so the kind can change at any height, and
//! a crash soon afterwards leaves a light replica with no gap. See `journal/light-operators.md`.

use std::sync::Arc;

use quay_proof::{AnyRun, LightBlock, LightRun};
use quay_state::{Block, Digest, NetworkId, QuayHeight, State};

use crate::confirm::Advance;
use crate::log::Record;
use crate::writer::Writer;
use crate::{Applied, ConfirmError, Executed, Head, InvalidBlock, Replica, Snapshot};

/// A whole state that is being brought up to a light replica's head, by executing the blocks between.
pub struct Execute {
    network: NetworkId,
    executed: Arc<Executed>,
}

impl Execute {
    /// Starts from a whole state of `network`.
    pub fn from_snapshot(network: NetworkId, Snapshot(head): Snapshot) -> Self {
        assert!(!head.state().is_light(), "only a whole state can execute blocks");
        Self { network, executed: head.executed }
    }

    /// The last block that it has executed.
    pub fn height(&self) -> QuayHeight {
        self.executed.height()
    }

    /// That block's digest.
    pub fn digest(&self) -> Digest {
        self.executed.digest()
    }

    /// Executes the next block, with every check.
    pub fn add(&mut self, block: Block) -> Result<(), InvalidBlock> {
        self.executed = Arc::new(self.executed.execute(self.network, block, |_| false)?);
        Ok(())
    }
}

impl Replica {
    /// Whether it holds only the bridge's tables, for now.
    pub fn is_light(&self) -> bool {
        self.0.head.borrow().state().is_light()
    }

    /// As [`Replica::confirm`], for a light replica.
    pub fn confirm_light(&self, runs: Vec<LightRun>) -> Result<(), ConfirmError> {
        self.write(|writer| {
            let mut advance = Advance::from(self);
            if !advance.head.state().is_light() {
                return Err(ConfirmError::OtherKind);
            }
            let extend = |run| self.extend_light(&mut advance, run, writer);
            let checked = runs.into_iter().try_for_each(extend);
            self.0.adopt(&advance.succession)?;
            if !advance.records.is_empty() {
                self.0.commit(writer, advance)?;
            }
            checked
        })
    }

    /// Drops all but the bridge's tables. A head whose state no header names stays as it is.
    pub fn become_light(&self) -> Result<(), ConfirmError> {
        self.write(|writer| {
            let head = self.head();
            if !head.is_provable() {
                return Ok(());
            }
            let light = Executed::loaded(head.header().clone(), head.state().to_light(), None);
            self.change_kind(writer, Head { executed: Arc::new(light), ..head })
        })
    }

    /// Takes `whole`'s state, if that is of the head's own block. Returns whether it is now full.
    pub fn become_full(&self, whole: &Execute) -> Result<bool, ConfirmError> {
        self.write(|writer| {
            let head = self.head();
            if !head.state().is_light() || head.executed.digest() != whole.digest() {
                return Ok(());
            }
            self.change_kind(writer, Head { executed: whole.executed.clone(), ..head })
        })?;
        Ok(!self.is_light())
    }

    fn change_kind(&self, writer: &mut Writer, head: Head) -> Result<(), ConfirmError> {
        self.0.flush(writer, &head)?;
        *self.0.pins.lock() = Default::default();
        self.0.publish(head.clone());
        self.0.start_checkpoint(writer, &head)
    }

    /// Adds a whole run to `advance`, or none of it.
    fn extend_light(
        &self,
        advance: &mut Advance,
        mut run: LightRun,
        writer: &Writer,
    ) -> Result<(), ConfirmError> {
        let certified = run.verify_links()?;
        certified.verify(&*advance.succession)?;
        run.blocks.iter().try_for_each(|block| self.check_agrees(advance, &block.header))?;
        let head = advance.head.height();
        run.blocks.retain(|block| block.header.height > head);
        match run.first_header().map(|header| header.height) {
            None => return Ok(()),
            Some(first) if first != head.next() => return Err(ConfirmError::Gap { head, first }),
            Some(_) => run.verify_entries(advance.head.state().bridge_log())?,
        };

        let (mut executed, mut records) = (advance.head.executed.clone(), Vec::new());
        for block in run.blocks {
            let (state, applied) = self.apply_entry(&executed, &block)?;
            (writer.observer)(executed.state(), &state, &block.header);
            executed = Arc::new(Executed::loaded(block.header.clone(), state, None));
            let (applied, light) = (Arc::new(applied), Some(Arc::new(block)));
            records.push(Record { applied, light, certificate: None, is_carried: true });
        }
        advance.add_run(certified, executed, records)
    }

    /// A captured Quay can certify any entry, as it can any snapshot, so both get the same check.
    fn apply_entry(
        &self,
        parent: &Executed,
        block: &LightBlock,
    ) -> Result<(State, Applied), ConfirmError> {
        self.check_rules(parent.state())?;
        let LightBlock { header, entry, .. } = block;
        let invalid = |reason| ConfirmError::Invalid { height: header.height, reason };
        if header.height != parent.height().next() {
            return Err(invalid(InvalidBlock::NotAChild));
        }
        if header.time_ms < parent.header().time_ms {
            return Err(invalid(InvalidBlock::TimeReversed));
        }
        let state = parent.state().after_entry(header.time_ms, entry.as_ref());
        let state = state.map_err(|error| invalid(error.into()))?;
        if entry.is_some() && !state.could_descend_from(parent.state()) {
            return Err(ConfirmError::Rewritten(header.height));
        }
        Ok((state, Applied::of_light(block).map_err(|error| invalid(error.into()))?))
    }
}
