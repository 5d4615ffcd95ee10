//! The rows of Quay's state that bear on a promise, decoded from a genesis, a snapshot or a read.

use std::sync::{Arc, LazyLock};

use bitcoin::{OutPoint, Txid, hashes::Hash};
use quay_state::bridge::{
    Archive, Deposit, EscapeOutput, Keelchain, Lane, LaneId, Lot, LotId, Operator, Receipt,
    RosterVersion, Settings, SweepPlan, SweepPlanId, Tallied, Tally, Withdrawal, WithdrawalId,
};
use quay_state::{Account, AccountId, Lock, LockId, RequestId, codec, keys};
use tx_graph::{OperatorId, RosterId};

/// Declares [`Row`] from lines of the form `Variant(Key => Value) = the key of any one row,`.
macro_rules! rows {
    ($($name:ident($key:ty => $value:ty) = $sample:expr,)*) => {
        /// A key and its value. A read may prove that there is none.
        pub enum Row {
            $($name($key, Option<$value>),)*
            Other,
        }

        impl Row {
            pub fn decode(key: &[u8], value: Option<&[u8]>) -> anyhow::Result<Self> {
                let Some((prefix, key)) = key.split_first() else { return Ok(Self::Other) };
                $({
                    static PREFIX: LazyLock<u8> = LazyLock::new(|| $sample.bytes()[0]);
                    if *prefix == *PREFIX && let Ok(key) = codec::decode(key) {
                        return Ok(Self::$name(key, value.map(codec::decode).transpose()?));
                    }
                })*
                Ok(Self::Other)
            }
        }
    };
}

fn any_outpoint() -> OutPoint {
    OutPoint::new(Txid::all_zeros(), 0)
}

rows! {
    Account(AccountId => Account) = keys::accounts(&AccountId([0; 32])),
    Deposit(OutPoint => Deposit) = keys::deposits(&any_outpoint()),
    Withdrawal(WithdrawalId => Withdrawal) = keys::withdrawals(&WithdrawalId(0)),
    Lock(LockId => Lock) = keys::locks(&RequestId([0; 32])),
    Lot(LotId => Arc<Lot>) = keys::lots(&LotId(0)),
    Plan(SweepPlanId => Arc<SweepPlan>) = keys::plans(&SweepPlanId(0)),
    EscapeOutput(OutPoint => EscapeOutput) = keys::escape_outputs(&any_outpoint()),
    Receipt((OperatorId, OutPoint) => Receipt) = keys::receipts(&(OperatorId(0), any_outpoint())),
    Operator(OperatorId => Operator) = keys::operators(&OperatorId(0)),
    Lane(LaneId => Lane) = keys::lanes(&LaneId(0)),
    Roster(RosterId => Arc<RosterVersion>) = keys::rosters(&RosterId(0)),
    Settings(() => Box<Settings>) = keys::settings(&()),
    Keelchain(() => Keelchain) = keys::keelchain(&()),
    Tally((AccountId, Tallied) => Tally) = keys::tallies(&(AccountId([0; 32]), Tallied::Cashed)),
    Archive(() => Archive) = keys::archive(&()),
}
