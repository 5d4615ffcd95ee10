//! One run of the wallet against one bridge.

use std::{
    fs::File,
    io::{IsTerminal, stderr},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, ensure};
use node_runtime::Repeats;
use quay_state::{PaymentKey, Signer, bridge::Delays, keys};
use tx_graph::{DepositTerms, RosterId};

use super::{
    WalletFile,
    estimates::{BridgePace, Progress, REAL_BLOCK},
    memory::Memory,
    record::{Asked, Payment, Record},
    running::Running,
};
use crate::{Bridge, DepositAddress, Error, Keys, Public, Warning, versions::Versions};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The bell character, which terminals turn into a notification.
const BELL: char = '\x07';

pub(super) struct Session {
    pub(super) bridge: Bridge,
    pub(super) keys: Keys,
    pub(super) signer: Signer,
    /// The payment that this command is for.
    pub(super) payment: Option<Payment>,
    /// When the payment was begun, which tells its record from that of an equal one in another
    /// terminal.
    pub(super) began_ms: Option<u64>,
    /// How the user has asked for it.
    pub(super) asked: Asked,
    /// What Quay knows its `--id` by.
    pub(super) key: Option<PaymentKey>,
    /// The command, less whatever may differ between its runs, if it has an `--id`.
    pub(super) order: Option<String>,
    /// Whether an earlier run had made it.
    pub(super) is_resumed: bool,
    /// What earlier runs have left, if it pays and has no `--id`.
    pub(super) repeats: Option<Repeats>,
    /// Whether what it has waited for has ended otherwise than by arriving.
    pub(super) is_undelivered: bool,
    /// What the user has been warned of.
    pub(super) warnings: Vec<Warning>,
    pub(super) waits: bool,
    /// Whether a payment needs a yes on the terminal.
    pub(super) asks_first: bool,
    pub(super) pace: BridgePace,
    file: WalletFile,
    pub(super) path: PathBuf,
    /// Held once the command has let go of the wallet with its payment unreported.
    running: Option<Running>,
    /// Held from reading the file to saving it. A command lets go while it waits for blocks.
    lock: Option<File>,
}

impl Session {
    /// Opens the wallet's file. It makes no network call.
    pub(super) fn open(path: &Path, public: Public, waits: bool) -> anyhow::Result<Self> {
        let ((file, keys), bridge) = (WalletFile::load(path)?, Bridge::new(public)?);
        let signer = bridge.quay.signer(keys.account.clone());
        let mut session = Self {
            bridge,
            keys,
            signer,
            payment: None,
            began_ms: None,
            asked: Asked::default(),
            key: None,
            order: None,
            is_resumed: false,
            repeats: None,
            is_undelivered: false,
            warnings: Vec::new(),
            waits,
            asks_first: true,
            pace: BridgePace::default(),
            file,
            path: path.into(),
            running: None,
            lock: None,
        };
        session.take_file()?;
        Ok(session)
    }

    /// Locks the wallet's file, and takes in what other commands have saved there.
    fn take_file(&mut self) -> anyhow::Result<()> {
        self.lock = WalletFile::lock(&self.path)?;
        self.file = WalletFile::read(&self.path)?;
        if let Some(memory) = self.file.networks.get(&self.bridge.quay.network().id) {
            self.bridge.quay.resume(&memory.handovers, memory.floor)?;
            for (id, change) in (1..).zip(&memory.changes) {
                self.bridge.remember(RosterId(id), change.clone())?;
            }
        }
        Ok(())
    }

    /// It holds the wallet to the last, or an equal command that waits would see this one as cut short.
    pub(super) fn exit(mut self, repeats: Repeats) -> ! {
        self.running = None;
        repeats.exit()
    }

    /// What every command that signs a request does first.
    pub(super) async fn online(&mut self) -> anyhow::Result<&mut Self> {
        match self.bridge.quay.refresh_if_up().await {
            Err(quay_client::Error::Unavailable(_)) => {
                eprintln!("Quay doesn't answer. Trying for half a minute; nothing has been sent.");
                let refreshed = self.bridge.quay.refresh().await;
                refreshed.context("can't reach Quay; is the bridge running?")?
            }
            refreshed => refreshed?,
        };
        self.learn_rosters().await?;
        self.settle().await?;
        self.learn_pace().await;
        Ok(self)
    }

    /// Shows what is about to be paid, and fails unless the user agrees.
    pub(super) fn confirm(&self, payment: &str) -> anyhow::Result<()> {
        eprintln!("{payment}");
        if self.asks_first { super::asking::confirm() } else { Ok(()) }
    }

    /// Gets the answer to the request that an earlier run left without one.
    pub(super) async fn settle(&mut self) -> anyhow::Result<()> {
        let Some(request) = self.memory().pending.clone() else { return Ok(()) };
        match self.carry_out(request).await {
            Ok(_) => eprintln!("An earlier request, which had no answer, was carried out."),
            Err(error) if self.memory().pending.is_some() => return Err(error),
            Err(error) => eprintln!("An earlier request, which had no answer, ended: {error}"),
        }
        Ok(())
    }

    /// Connects to Quay, and learns its handovers and rosters. It asks every node, not just one,
    /// since those are saved for good.
    pub(super) async fn connect_within(&mut self, patience: Duration) -> anyhow::Result<()> {
        const SILENT: &str = "Quay doesn't answer; is the bridge running?";
        let refreshed = tokio::time::timeout(patience, self.bridge.quay.refresh_if_up()).await;
        match refreshed.ok().context(SILENT)? {
            Err(quay_client::Error::Unavailable(trouble)) => anyhow::bail!("{SILENT} ({trouble})"),
            refreshed => refreshed?,
        };
        self.learn_rosters().await
    }

    pub(super) async fn learn_rosters(&mut self) -> anyhow::Result<()> {
        for id in 0..=self.bridge.current_roster().await?.0 {
            self.bridge.roster(RosterId(id)).await?;
        }
        self.save()
    }

    /// The address to pay. After a change of operators there may be none for some blocks.
    pub(super) async fn open_address(
        &mut self,
        terms: DepositTerms,
    ) -> anyhow::Result<DepositAddress> {
        self.bridge.check_network_file().await?;
        self.lock = None;
        let mut has_said_why = false;
        loop {
            match self.bridge.open_address(&self.signer, terms).await {
                Err(Error::Unposted) if self.waits => {}
                opened => {
                    self.take_file()?;
                    return self.tie_id().and(Ok(opened?));
                }
            }
            if !std::mem::replace(&mut has_said_why, true) {
                eprintln!("The operators have changed. Waiting until Keelchain shows that.");
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// This wallet's addresses, with all terms, under each roster that it knows.
    pub(super) async fn addresses(&self) -> Result<Vec<DepositAddress>, Error> {
        self.addresses_of(self.keys.terms()).await
    }

    /// The same for any account's `usual` terms.
    pub(super) async fn addresses_of(
        &self,
        usual: DepositTerms,
    ) -> Result<Vec<DepositAddress>, Error> {
        let mut addresses = Vec::new();
        for roster in (0..self.bridge.roster_chain().next_id().0).map(RosterId) {
            // A roster with too few operators left has no addresses.
            for terms in usual.variants() {
                addresses.extend(self.bridge.address(roster, terms).await.ok());
            }
        }
        Ok(addresses)
    }

    /// Shows each change of `look` until it `is_done`. Outages are waited out.
    pub(super) async fn follow<T: Progress>(
        &mut self,
        label: &str,
        look: impl AsyncFn(&Bridge) -> Result<T, Error>,
        is_done: impl Fn(&T) -> bool,
    ) -> anyhow::Result<T> {
        if let (None, Some(began_ms)) = (&self.running, self.began_ms) {
            self.running = Some(Running::mark(&self.path, began_ms)?);
        }
        self.lock = None;
        let mut shown = String::new();
        loop {
            let line = match look(&self.bridge).await {
                Ok(progress) if is_done(&progress) || !self.waits => {
                    if !shown.is_empty() && stderr().is_terminal() {
                        eprint!("{BELL}");
                    }
                    self.take_file()?;
                    self.save()?;
                    return Ok(progress);
                }
                Ok(progress) => {
                    self.learn_pace().await;
                    self.pace.report(&progress).text
                }
                Err(
                    error @ (Error::Keelchain(_) | Error::Quay(quay_client::Error::Unavailable(_))),
                ) => {
                    ensure!(
                        self.waits,
                        "the {label} is made, but can't be looked at ({error}); run the same \
                         command again, which won't pay twice"
                    );
                    format!("still trying ({error})")
                }
                Err(error) => return Err(error.into()),
            };
            if line != shown {
                eprintln!("  {label}: {line}");
                shown = line;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    pub(super) fn memory(&mut self) -> &mut Memory {
        self.file.networks.entry(self.bridge.quay.network().id).or_default()
    }

    /// What the wallet remembers of every network.
    pub(super) fn memories(&self) -> impl Iterator<Item = &Memory> {
        self.file.networks.values()
    }

    pub(super) fn remembered(&self) -> Option<&Memory> {
        self.file.networks.get(&self.bridge.quay.network().id)
    }

    pub(super) fn unreported(&self) -> &[Record] {
        self.remembered().map_or(&[], |it| &it.unreported)
    }

    pub(super) fn unburied(&self) -> &[Versions] {
        self.remembered().map_or(&[], |it| &it.unburied)
    }

    pub(super) fn save(&mut self) -> anyhow::Result<()> {
        let (floor, roster_chain) = (self.bridge.quay.floor(), self.bridge.roster_chain());
        let handovers = self.bridge.quay.succession().since(0).to_vec();
        let memory = self.memory();
        memory.prune_floors();
        memory.handovers = handovers;
        (memory.floor, memory.changes) = (floor, roster_chain.changes().cloned().collect());
        self.file.save(&self.path)
    }

    /// Reads from Quay how fast crossings are moving. While Quay can't be read, no time is
    /// estimated.
    pub(super) async fn learn_pace(&mut self) {
        let quay = &self.bridge.quay;
        let (delays, backlog) = (keys::delays(&()), keys::backlog(&()));
        let full_part = self.forecast(self.bridge.settings().batch_max, true);
        let (Ok(delays), Ok(backlog), Ok(standstill), full_part) = tokio::join!(
            quay.read(&delays),
            quay.read(&backlog),
            self.bridge.standstill(),
            full_part
        ) else {
            return self.pace = BridgePace::default();
        };
        let delays: Delays = delays.value.unwrap_or_default();
        let measured = delays.usual_gap_ms().map(Duration::from_millis);
        self.pace = BridgePace {
            burial_blocks: self.bridge.settings().params.burial_blocks.into(),
            block: if quay.network().devnet {
                self.pace.block.or(measured)
            } else {
                Some(REAL_BLOCK)
            },
            standstill,
            are_deposits_moving: delays.are_deposits_moving(),
            are_withdrawals_moving: backlog
                .value
                .is_some_and(|it| delays.are_withdrawals_moving(&it))
                && !full_part.is_some_and(|forecast| forecast.lacks_coins),
        };
    }
}
