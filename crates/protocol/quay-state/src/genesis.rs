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
    bridge::{BridgeRefusal, Founding, LotId, RULES_VERSION, Upgrades},
    codec,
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
    #[serde(skip)]
    earlier: Option<Earlier>,
}

/// What is known of a genesis that an earlier release wrote. Its entries stay in that release's
/// encoding, since the network's id is their hash.
#[derive(Debug, Clone, PartialEq, Eq)]
struct Earlier {
    /// The version of its file.
    version: u32,
    /// The same entries in today's encoding, once the `converter` crate has made them.
    converted: Option<Blob>,
}

impl Genesis {
    /// A genesis with all of `state`'s rows.
    pub fn new(rules: Rules, state: &State) -> Self {
        Self { rules, entries: entries_of(state), earlier: None }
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
        codec::append(&mut bytes, &(self.version(), self));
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
        let earlier = (1..GENESIS.version).contains(&version);
        if !earlier {
            GENESIS.check(version)?;
        }
        let (rules, entries) = codec::decode(rest)?;
        let earlier = earlier.then_some(Earlier { version, converted: None });
        Ok(Self { rules, entries: Blob(bytes.slice_ref(entries)), earlier })
    }

    fn version(&self) -> u32 {
        self.earlier_version().unwrap_or(GENESIS.version)
    }

    /// The version of its file, if an earlier release founded the network. Its first blocks may then
    /// be under earlier rules.
    pub fn earlier_version(&self) -> Option<u32> {
        self.earlier.as_ref().map(|earlier| earlier.version)
    }

    /// The same genesis of an earlier release, with `state` as its rows in today's encoding.
    pub fn with_converted(self, state: &State) -> Self {
        let earlier = Earlier { version: self.version(), converted: Some(entries_of(state)) };
        Self { earlier: Some(earlier), ..self }
    }

    /// The network that starts here. This hashes the whole genesis, so keep the result.
    pub fn network(&self) -> Network {
        let Rules { sequencers, turn_ms, fee, devnet } = self.rules.clone();
        let entries = Digest(Sha256::digest(&*self.entries).into());
        let id = NetworkId(Digest::of("quay/genesis", &(&self.rules, entries)).0);
        Network { id, sequencers, turn_ms, fee, devnet }
    }

    /// Its keys and values, for a reader that has no need of a whole state.
    pub fn rows(&self) -> impl Iterator<Item = (&[u8], &[u8])> + Clone {
        rows_in(self.converted().unwrap_or(&self.entries))
    }

    /// Its keys and values as its file has them, in the encoding of the release that wrote it.
    pub fn stored_rows(&self) -> impl Iterator<Item = (&[u8], &[u8])> + Clone {
        rows_in(&self.entries)
    }

    fn converted(&self) -> Option<&Blob> {
        self.earlier.as_ref()?.converted.as_ref()
    }

    /// Checks the genesis and builds its state.
    pub fn state(&self) -> Result<State, GenesisError> {
        let count = self.rules.sequencers.len();
        let distinct = self.rules.sequencers.iter().collect::<BTreeSet<_>>().len();
        if distinct != count || !(1..=usize::from(u8::MAX)).contains(&count) {
            return Err(GenesisError::Sequencers);
        }
        let (mut state, mut rest) = (State::default(), &*self.entries);
        if self.converted().is_none() {
            GENESIS.check(self.version())?;
        }
        state.restore_more(self.rows())?;
        while next_row(&mut rest).is_some() {}
        if !rest.is_empty() {
            return Err(EntryError::Malformed(codec::DecodeError::Trailing(rest.len())).into());
        }
        if state.accounts.total_units() > MAX_GENESIS_UNITS {
            return Err(GenesisError::Supply);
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
        self.0.rules_began.insert(RULES_VERSION, QuayHeight::GENESIS.next());
        self.0.found_bridge(founding)
    }

    /// Starts the founded bridge with a second roster, which has deposit keys. Wallets use it once its
    /// announcement is buried.
    pub fn add_deposit_keys(&mut self, keys: &crate::bridge::FoundersKeys) {
        self.0.found_deposit_keys(keys);
    }

    /// Adds coins that an earlier bridge has moved to the founders' escape script.
    pub fn add_escape_output(&mut self, coin: tx_graph::Coin) {
        self.0.add_escape_output(coin, tx_graph::EscapeScript::default());
    }

    /// Takes over from an earlier bridge, whose `sides` begin with the kept one. An account keeps its
    /// policy, since its first key may have been stolen, and all that stops it from paying twice.
    /// Fund the accounts first, since the locks share what theirs was given.
    pub fn inherit(&mut self, sides: &[State]) {
        let Some(earlier) = sides.first() else { return };
        self.0.follow_generation_of(earlier);
        self.0.inherit_payment_keys(sides);
        for (id, account) in earlier.accounts.iter() {
            if let Some(nonces) = account.nonces.of_unkeyed_payouts() {
                self.0.accounts.upsert(*id, |account| account.nonces = nonces);
            }
        }
        self.0.invoices = earlier.invoices.clone();
        self.0.inherit_locks(earlier);
        self.0.policies = earlier.policies.clone();
        self.0.hot_spending = earlier.hot_spending.clone();
    }

    /// The genesis that a release with rules 3 or 4 made for the same founding, so that a member can
    /// make it again from the deed. Those releases' founding rows were otherwise as today's.
    pub fn finish_under(mut self, version: u32, rules: Rules) -> Genesis {
        self.0.upgrades.insert((), Upgrades::at(version));
        self.0.rules_began.remove(&RULES_VERSION);
        self.0.bridge_scripts = Default::default();
        let earlier = Some(Earlier { version: 2, converted: None });
        let mut entries = Vec::new();
        for mut entry in self.0.entries() {
            // Their accounts' rows had no counts of payments.
            if let Ok((1u8, id)) = codec::decode::<(u8, AccountId)>(&entry.key)
                && let Some(account) = self.0.accounts.get(&id)
            {
                entry.value = codec::encode(&(account.balance, &account.nonces)).into();
            }
            codec::append(&mut entries, &entry);
        }
        Genesis { rules, entries: entries.into(), earlier }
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

fn entries_of(state: &State) -> Blob {
    let mut entries = Vec::new();
    state.entries().for_each(|entry| codec::append(&mut entries, &entry));
    entries.into()
}

fn rows_in(mut entries: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> + Clone {
    std::iter::from_fn(move || next_row(&mut entries))
}

fn next_row<'a>(rest: &mut &'a [u8]) -> Option<(&'a [u8], &'a [u8])> {
    let row;
    (row, *rest) = postcard::take_from_bytes(rest).ok()?;
    Some(row)
}
