//! What each operator says that it can front. Only quotes read this (`forecast`), so a false report
//! can make a quote wrong, but can't have a withdrawal refused or a reclaim delayed.

use tx_graph::OperatorId;

use crate::bridge::{BridgeRefusal, Float, Step};

impl Step<'_> {
    pub(crate) fn report_float(
        &mut self,
        operator: OperatorId,
        float: &Float,
    ) -> Result<(), BridgeRefusal> {
        self.check_serving(operator)?;
        self.floats.insert(operator, float.clone());
        Ok(())
    }
}
