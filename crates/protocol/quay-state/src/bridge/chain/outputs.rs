//! One Keelchain block's taproot outputs, by key.

use bitcoin::Amount;

use crate::OutputKey;

/// A taproot output.
#[derive(Debug, Clone, Copy)]
pub(super) struct Output {
    pub(super) key: OutputKey,
    pub(super) transaction: u32,
    pub(super) vout: u32,
    pub(super) value: Amount,
}

/// Outputs that are sorted by key.
#[derive(Debug, Clone, Default)]
pub(super) struct Outputs {
    sorted: Vec<Output>,
    /// The first four bytes of each key. Facts look for every new address in every block, nearly always
    /// in vain, and these are few enough to stay in a cache.
    starts: Vec<u32>,
}

impl From<Vec<Output>> for Outputs {
    fn from(mut sorted: Vec<Output>) -> Self {
        sorted.sort_by_key(|output| output.key);
        sorted.shrink_to_fit();
        Self { starts: sorted.iter().map(|output| start_of(output.key)).collect(), sorted }
    }
}

impl Outputs {
    pub(super) fn is_empty(&self) -> bool {
        self.sorted.is_empty()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Output> {
        self.sorted.iter()
    }

    /// Those that pay `key`, in the order of the block.
    pub(super) fn paying(&self, key: OutputKey) -> impl Iterator<Item = &Output> {
        let is_paid = self.starts.binary_search(&start_of(key)).is_ok();
        let outputs = if is_paid { &self.sorted[..] } else { &[] };
        let first = outputs.partition_point(|output| output.key < key);
        outputs[first..].iter().take_while(move |output| output.key == key)
    }
}

fn start_of(key: OutputKey) -> u32 {
    u32::from_be_bytes(key.0.as_chunks().0[0])
}
