//! How a network starts, and the little that a client must know of it.

use std::collections::BTreeSet;

use bitcoin::Amount;
use params::formats::{GENESIS, OtherVersion};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};
use tx_graph::GraphSignatures;

use crate::{
    AccountId, Blob, Block, Body, Digest, EntryError, Header, NetworkId, QuayHeight,
    SequencerIndex, State,
    bridge::{BridgeRefusal, Founding, LotId, Upgrades},
    codec, earlier_rules,
    rules::Rules,
};

/// Half of what an amount can hold, so that no mint can make a balance overflow.
const MAX_GENESIS_UNITS: u128 = (u64::MAX / 2) as u128;
/// A genesis file begins with this, and then with its version.
const MAGIC: &[u8] = b"ferrybridge genesis\n";

impl State {
    /// The network's constants, and its sitting sequencers.
    pub fn rules(&self) -> &Rules {
        self.rules.get(&()).expect("a state comes from a genesis, which is checked to have rules")
    }
}

/// All that a client needs to check what any node tells it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Network {
    /// The digest of the genesis.
    pub id: NetworkId,
    /// The founders, as in the first [`Rules`].
    pub sequencers: Vec<AccountId>,
    /// As in [`Rules`].
    pub turn_ms: u64,
    /// As in [`Rules`].
    pub fee: Amount,
    /// As in [`Rules`].
    pub devnet: bool,
}

impl Network {
    /// The block at height zero. The network's id already commits to the first state, so this has
    /// no roots, and anyone can make it without the genesis file.
    pub fn genesis_block(&self) -> Block {
        let body = Body::default();
        let header = Header {
            height: QuayHeight::GENESIS,
            parent: Digest(self.id.0),
            time_ms: 0,
            proposer: SequencerIndex(0),
            body: body.digest(),
            state_root: Digest([0; 32]),
            state_bytes: 0,
            outcomes_root: Digest([0; 32]),
            successor: None,
        };
        Block { header, body }
    }
}

/// Why a network can't start from a genesis.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum GenesisError {
    #[error("the genesis has a bad entry: {0}")]
    Entry(#[from] EntryError),
    #[error("the genesis needs from 1 to 255 sequencers, all different")]
    Sequencers,
    #[error("the genesis' balances add up to more than {MAX_GENESIS_UNITS} units")]
    Supply,
    #[error("only a devnet may turn sealed_takes off, since bribes or reorgs can then steal lots")]
    UnsealedTakes,
    #[error("it is no genesis file")]
    NotAGenesis,
    #[error(transparent)]
    Version(#[from] OtherVersion),
    #[error(transparent)]
    Malformed(#[from] codec::DecodeError),
}

/// The state at height zero.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    rules: Rules,
    /// Each [`crate::Entry`]'s encoding, end to end: a quarter of the memory of a list of them.
    entries: Blob,
    /// Whether those are rows of [`crate::version_1`]. They stay so, since the network's id is their hash.
    #[serde(skip)]
    is_version_1: bool,
}

impl Genesis {
    /// A genesis with all of `state`'s rows.
    pub fn new(rules: Rules, state: &State) -> Self {
        let mut entries = Vec::new();
        state.entries().for_each(|entry| entries.append(&mut codec::encode(&entry)));
        Self { rules, entries: entries.into(), is_version_1: false }
    }

    /// A genesis with nothing but funded accounts.
    pub fn funded(rules: Rules, balances: impl IntoIterator<Item = (AccountId, Amount)>) -> Self {
        let mut builder = GenesisBuilder::default();
        balances.into_iter().for_each(|(account, amount)| builder.fund(account, amount));
        Self::new(rules, builder.state())
    }

    /// The contents of its file.
    pub fn to_file(&self) -> Vec<u8> {
        let mut bytes = MAGIC.to_vec();
        codec::append(&mut bytes, &(if self.is_version_1 { 1 } else { GENESIS.version }, self));
        bytes
    }

    /// The reverse of [`Genesis::to_file`].
    pub fn from_file(bytes: &[u8]) -> Result<Self, GenesisError> {
        Self::from_owned_file(bytes.to_vec())
    }

    /// As [`Genesis::from_file`], without a copy of its rows.
    pub fn from_owned_file(bytes: Vec<u8>) -> Result<Self, GenesisError> {
        let bytes = bytes::Bytes::from(bytes);
        let marked = bytes.strip_prefix(MAGIC).ok_or(GenesisError::NotAGenesis)?;
        let (version, rest) = codec::decode_prefix(marked)?;
        let is_version_1 = version == 1;
        if !is_version_1 {
            GENESIS.check(version)?;
        }
        let (rules, entries) = codec::decode(rest)?;
        Ok(Self { rules, entries: Blob(bytes.slice_ref(entries)), is_version_1 })
    }

    /// Whether the network was founded under earlier rules, so that its first blocks may be too.
    pub fn is_converted(&self) -> bool {
        self.is_version_1 || earlier_rules::named_by(self.rows()) == Some(earlier_rules::LAST_RULES)
    }

    /// The network that starts here. This hashes the whole genesis, so keep the result.
    pub fn network(&self) -> Network {
        let Rules { sequencers, turn_ms, fee, devnet } = self.rules.clone();
        let entries = Digest(Sha256::digest(&*self.entries).into());
        let id = NetworkId(Digest::of("quay/genesis", &(&self.rules, entries)).0);
        Network { id, sequencers, turn_ms, fee, devnet }
    }

    /// Its stored keys and values, for a reader that has no need of a whole state.
    pub fn rows(&self) -> impl Iterator<Item = (&[u8], &[u8])> + Clone {
        let mut rest = &*self.entries;
        std::iter::from_fn(move || next_row(&mut rest))
    }

    /// Checks the genesis and builds its state.
    pub fn state(&self) -> Result<State, GenesisError> {
        let count = self.rules.sequencers.len();
        let distinct = self.rules.sequencers.iter().collect::<BTreeSet<_>>().len();
        if distinct != count || !(1..=usize::from(u8::MAX)).contains(&count) {
            return Err(GenesisError::Sequencers);
        }
        let (mut state, mut rest) = (State::default(), &*self.entries);
        match self.is_converted() {
            true => state = earlier_rules::state(self.rows(), 0)?,
            false => state.restore_more(self.rows())?,
        }
        while next_row(&mut rest).is_some() {}
        if !rest.is_empty() {
            return Err(EntryError::Malformed(codec::DecodeError::Trailing(rest.len())).into());
        }
        if state.accounts.total_units() > MAX_GENESIS_UNITS {
            return Err(GenesisError::Supply);
        }
        if !self.rules.devnet && state.has_bridge() && !state.params().sealed_takes {
            return Err(GenesisError::UnsealedTakes);
        }
        state.rules.insert((), self.rules.clone());
        state.take_writes();
        Ok(state)
    }
}

/// Builds the state at the genesis. It starts empty, so it can't be used to change a running state.
#[derive(Default)]
pub struct GenesisBuilder(State);

impl GenesisBuilder {
    /// The rows so far, for [`Genesis::new`].
    pub fn state(&self) -> &State {
        &self.0
    }

    /// Adds to an opening balance.
    pub fn fund(&mut self, account: AccountId, amount: Amount) {
        self.0.credit(account, amount);
    }

    /// Adds a bridge. Each of its lots then needs [`GenesisBuilder::add_graph`].
    pub fn found_bridge(&mut self, founding: Founding) -> Result<(), BridgeRefusal> {
        self.0.found_bridge(founding)
    }

    /// Adds coins that an earlier bridge has moved to the founders' escape script.
    pub fn add_escape_output(&mut self, coin: tx_graph::Coin) {
        self.0.add_escape_output(coin, tx_graph::EscapeScript::default());
    }

    /// Takes over from an earlier bridge, whose `sides` begin with the kept one. An account keeps its
    /// policy, since its first key may have been stolen, and all that stops it from paying twice.
    pub fn inherit(&mut self, sides: &[State]) {
        let Some(earlier) = sides.first() else { return };
        self.0.follow_generation_of(earlier);
        self.0.inherit_payment_keys(sides);
        for (id, account) in earlier.accounts.iter() {
            if let Some(nonces) = account.nonces.of_unkeyed_payouts() {
                let balance = self.0.accounts.get(id).map_or(Amount::ZERO, |it| it.balance);
                self.0.accounts.insert(*id, crate::Account { balance, nonces });
            }
        }
        self.0.policies = earlier.policies.clone();
        self.0.hot_spending = earlier.hot_spending.clone();
    }

    /// Has the bridge start under the last release's rules, whose founding rows were as today's.
    pub fn name_last_rules(&mut self) {
        self.0.upgrades.insert((), Upgrades::at(earlier_rules::LAST_RULES));
    }

    /// Sets how much of the vault is owed to nobody.
    pub fn burn(&mut self, amount: Amount) {
        self.0.burned.insert((), amount);
    }

    /// Stores the signatures of a founding lot's [`State::lot_graph`].
    pub fn add_graph(&mut self, lot: LotId, signatures: GraphSignatures) {
        self.0.graphs.insert(lot, signatures.into());
    }
}

fn next_row<'a>(rest: &mut &'a [u8]) -> Option<(&'a [u8], &'a [u8])> {
    let row;
    (row, *rest) = postcard::take_from_bytes(rest).ok()?;
    Some(row)
}
