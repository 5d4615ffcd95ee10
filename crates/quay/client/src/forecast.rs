//! Asking how long a withdrawal would wait.

use quay_state::bridge::{Demand, Forecast};

use crate::wire::Call;
use crate::{Client, Error};

impl Call for Demand {
    const PATH: &'static str = "/v1/binary/forecast";
    type Frame = Forecast;
}

impl Client {
    /// How long these withdrawals would wait. **It is one node's word**, and rests on operators'.
    pub async fn forecast(&self, demand: Demand) -> Result<Forecast, Error> {
        let transport = &self.core.transport;
        let ask = async |node| transport.call(node, &demand).await?.only().await;
        self.core.race_to_read(ask).await
    }
}
