//! Checks that the watched outputs and the rows behind them agree.

use bitcoin::OutPoint;

use crate::{
    State,
    bridge::{
        Row, Subject,
        defect::{Checked, agrees, present},
    },
};

impl State {
    /// The spend of every watched output has a row to settle.
    pub(crate) fn check_watches(&self) -> Checked {
        for (&outpoint, watch) in self.watches.iter() {
            let lot = |id| present(self.lots.get(&id), Row::Lot(id));
            let is_its_own = match watch.subject {
                Subject::Deposit => self.deposits.contains(&outpoint),
                Subject::Lot(id) => lot(id)?.output.outpoint == outpoint,
                Subject::TakeConnector(id) => {
                    self.claims_on(lot(id)?).any(|it| it.take_connector() == Some(outpoint))
                }
                Subject::ReleaseConnector(id) => {
                    self.reservations_on(lot(id)?).any(|it| it.release_connector == outpoint)
                }
                Subject::Baton(id) => self.lanes.contains(&id),
                Subject::Receipt(operator) => self.receipts.contains(&(operator, outpoint)),
                Subject::EscapeOutput => self.escape_outputs.contains(&outpoint),
                Subject::OverdueLot(id) => self.unsweeps.contains(&id),
                Subject::FalseReleaseConnector(operator) => self.ejections.contains(&operator),
                Subject::StrandedTakeConnector(operator) => {
                    self.stakes.contains(&(operator, outpoint))
                }
            };
            agrees(is_its_own, Row::Watch(outpoint))?;
        }
        Ok(())
    }

    pub(crate) fn check_watched(&self, outpoint: OutPoint, subject: Subject) -> Checked {
        let watch = present(self.watches.get(&outpoint), Row::Watch(outpoint))?;
        agrees(watch.subject == subject, Row::Watch(outpoint))
    }
}
