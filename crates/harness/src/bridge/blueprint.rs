//! The size and settings of a bridge that is yet to be founded.

use anyhow::{Context, bail, ensure};
use bitcoin::Amount;
use keelchain::Spacing;
use ledger::bridge::Settings;
use params::Params;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

/// A turn is to a block as 30 seconds are to 10 minutes.
const TURNS_A_BLOCK: u64 = 20;

/// What [`Bridge::found`](super::Bridge::found) makes.
#[derive(Debug, Clone)]
pub struct Blueprint {
    /// How many sequencers run Quay.
    pub sequencers: usize,
    /// How many operators sit on the bridge.
    pub operators: usize,
    /// How many watchers there are besides the operators.
    pub watchers: usize,
    /// How long one sequencer leads.
    pub turn_ms: u64,
    /// The simulated chain. Its addresses and folder are ignored.
    pub keelchain: keelchain::Config,
    /// The bridge's constants.
    pub settings: Settings,
    /// How many lanes payouts queue in, the harbour's included.
    pub lanes: usize,
    /// The least fee for a request on Quay.
    pub quay_fee: Amount,
    /// Each operator's own coins on Keelchain, besides its bond and its seeds.
    pub operator_coins: Amount,
    /// Each operator's bond.
    pub bond: Amount,
    /// How many [`Wallets`](super::Wallets) have an opening balance.
    pub wallets: usize,
    /// What they hold together.
    pub locked: Amount,
    /// How many deposits the seed trees should last for.
    pub deposits: u64,
    /// What those deposits add up to.
    pub inflow: Amount,
}

/// A change to a [`Blueprint`] from the command line, such as `deposits_per_sweep=250`.
#[derive(Debug, Clone, PartialEq)]
pub struct Override {
    key: String,
    value: Value,
}

impl std::str::FromStr for Override {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (key, value) = text.split_once('=').context("it must look like KEY=VALUE")?;
        let value = serde_json::from_str(&value.replace('_', ""));
        Ok(Self { key: key.to_owned(), value: value.context("the value must be a number")? })
    }
}

impl Blueprint {
    /// A bridge with the tests' timeouts, a thousand wallets and a few lots.
    pub fn new(sequencers: usize, operators: usize, watchers: usize, block_ms: u64) -> Self {
        Self {
            sequencers,
            operators,
            watchers,
            turn_ms: (block_ms / TURNS_A_BLOCK).max(1),
            keelchain: keelchain::Config {
                block_ms,
                spacing: Spacing::Fixed,
                ..Default::default()
            },
            settings: Settings::new(Params::test()),
            lanes: 32,
            quay_fee: Amount::from_sat(100),
            operator_coins: Amount::from_int_btc(1_000),
            bond: Amount::from_int_btc(100),
            wallets: 1_000,
            locked: Amount::from_int_btc(2_000),
            deposits: 1_000,
            inflow: Amount::from_int_btc(10_000),
        }
    }

    /// Sets `lanes`, or fields of [`Params`] and [`Settings`] by their names. Amounts are in units.
    /// The settings start from the defaults that follow from the changed timeouts and lot size.
    pub fn set(&mut self, overrides: &[Override]) -> anyhow::Result<()> {
        let mut left = overrides.to_vec();
        let params = patch(&self.settings.params, &mut left)?;
        self.settings = patch(&Settings::new(params), &mut left)?;
        for Override { key, value } in left {
            if key != "lanes" {
                bail!("`{key}` is not `lanes` or one of the bridge's settings");
            }
            self.lanes = serde_json::from_value(value).context("`lanes` must be a count")?;
        }
        ensure!(self.lanes >= 2, "`lanes` must be at least 2: the first is the harbour's");
        Ok(self.settings.params.validate()?)
    }
}

/// Applies the overrides that name a field of `old`, and leaves the others in the list.
fn patch<T: Serialize + DeserializeOwned>(old: &T, list: &mut Vec<Override>) -> anyhow::Result<T> {
    let mut fields = serde_json::to_value(old)?;
    list.retain(|Override { key, value }| {
        fields.get_mut(key).map(|field| *field = value.clone()).is_none()
    });
    serde_json::from_value(fields).context("a setting can't have that value")
}
