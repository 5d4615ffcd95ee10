//! `ferryd doctor`: whether one node is fit to run, before or while it does.

mod finding;
mod key;
mod ledgers;
mod machine;
mod purse;
pub(crate) mod subject;
mod twin;

use std::process::ExitCode;

use finding::{Finding, Findings, Verdict};
use ledgers::Peers;
use node_runtime::Health;
use subject::{Role, Subject};

use crate::bridge_summary::{self, BridgeSummary};
use crate::caller::Caller;
use purse::{SEATED, Source};

/// Give it what you give the node, and run it as the node's user.
#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Arguments {
    #[command(flatten)]
    node: watcher::Arguments,
    /// Print a JSON list of the checks.
    #[arg(long)]
    json: bool,
}

/// Prints every check, and fails if one does. A warning doesn't fail it.
#[tasks::boxed(?Send)]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut findings = Findings::default();
    match Subject::load(arguments.node) {
        Ok(subject) => {
            let (role, id) = (subject.role.name(), subject.network.id);
            findings.add("configuration", Finding::fine(format!("{role} of network {id}")));
            examine(&subject, &mut findings).await?;
        }
        Err(error) => {
            let remedy = "Compare it with its role's example in config/, and check its paths.";
            findings.add("configuration", Finding::failure(format!("{error:#}"), remedy));
        }
    }
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&findings)?);
    } else {
        print!("{findings}");
    }
    Ok(if findings.count(Verdict::Fail) == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

async fn examine(subject: &Subject, findings: &mut Findings) -> anyhow::Result<()> {
    let caller = Caller::new()?;
    let secret = key::check(subject, findings);
    let running = machine::find_running(subject, &caller).await;
    let running = running.as_ref();
    findings.add("ports", machine::ports(subject, running));
    findings.add("disk", machine::disk(subject));
    findings.add("open_files", machine::open_files(subject));
    if subject.role == subject::Role::Sequencer
        && !subject.network.devnet
        && let Ok(algorithm) = std::fs::read_to_string(machine::CONGESTION_CONTROL_FILE)
    {
        findings.add("congestion_control", machine::congestion_control(&algorithm));
    }
    if let Some(files) = &subject.tls {
        findings.add("certificate", judge_certificate(files));
    }
    if let Some(config) = &subject.indexer {
        let finding = match relay::check_index(config, &subject.network).await {
            Ok(()) => Finding::fine("its database and its webhooks' secrets can be opened"),
            Err(error) => Finding::failure(format!("{error:#}"), "See docs/guides/history.md."),
        };
        findings.add("index", finding);
    }

    let (bridge_summary, height_elsewhere) =
        examine_peers(subject, running, &caller, findings).await?;
    if let Some(public) = &subject.public {
        findings.add("network_file", ledgers::network_file(public, bridge_summary.as_ref()));
    }
    // Before a bridge's first block, its genesis is all that there is to go by.
    let source = if bridge_summary.is_some() { Source::Quay } else { Source::Genesis };
    let state = bridge_summary.map(|it| it.state).or_else(|| subject.genesis.clone());
    if let Some(state) = &state {
        findings.add("rules", ledgers::rules(state, subject.known_rules));
    }
    let urls = subject.keelchain_url.iter().flat_map(keel_client::NodeUrls::each);
    for (nth, url) in Vec::from_iter(urls).iter().enumerate() {
        let name = if nth == 0 { "keelchain" } else { "spare" };
        findings.add(name, ledgers::keelchain(url, state.as_ref(), height_elsewhere).await);
        ledgers::indexes(url).await.into_iter().for_each(|it| findings.add("indexes", it));
    }
    if let (Some(secret), Some(state), Role::Operator | Role::Sequencer) =
        (&secret, &state, subject.role)
    {
        purse::check(subject, secret, (state, source), running, findings).await;
        twin::check(subject, secret, state)
            .await
            .into_iter()
            .for_each(|it| findings.add("twin", it));
    }
    if let Some(health) = running {
        findings.add("health", judge_health(health));
    } else if let Ok(error) =
        std::fs::read_to_string(subject.data_dir.join(node_runtime::FAILURE_FILE))
    {
        let found = format!("it ended with: {error}");
        findings.add("last_run", Finding::failure(found, "Mend that, and start it."));
    }
    Ok(())
}

/// Returns what the peers prove of Quay, if they do, and how far they say that Keelchain is.
async fn examine_peers(
    subject: &Subject,
    running: Option<&Health>,
    caller: &Caller,
    findings: &mut Findings,
) -> anyhow::Result<(Option<BridgeSummary>, u32)> {
    let mut peers = Peers::call(subject, running, &subject.quay_urls, caller).await;
    let (mut taken, mut called) = (None, subject.quay_urls.clone());
    if !peers.has_any_ready() && !subject.handover_urls.is_empty() {
        let quay = bridge_summary::client(&subject.network, &called)?;
        if quay.learn_handovers_from(&subject.handover_urls).await.is_ok()
            && quay.succession().epoch() > 0
        {
            called = bridge_summary::with_successors(&quay, &called);
            peers = Peers::call(subject, running, &called, caller).await;
        }
    }
    if peers.has_any_ready() {
        let quay = bridge_summary::client(&subject.network, &called)?;
        if let Ok(bridge_summary) = taken.insert(BridgeSummary::take(&quay).await) {
            let urls = subject.peer_urls(&quay, bridge_summary);
            if urls != called {
                peers = Peers::call(subject, running, &urls, caller).await;
            }
        }
    }
    findings.add("peers", peers.judge(subject, running.is_some()));
    peers.judge_order(subject).into_iter().for_each(|finding| findings.add("order", finding));
    peers.judge_wire().into_iter().for_each(|finding| findings.add("wire", finding));
    findings.add("clock", peers.judge_clock(subject));
    let height = peers.keelchain_height(subject);
    let Some(taken) = taken else { return Ok((None, height)) };
    findings.add("quay", ledgers::quay(&taken));
    Ok((taken.ok(), height))
}

fn judge_certificate(files: &tls::Config) -> Finding {
    match files.load().map(|(_, validity)| validity.check(std::time::SystemTime::now())) {
        Ok(Ok(())) => Finding::fine("its certificate is valid, and has its key"),
        Ok(Err(why)) => {
            Finding::failure(why, "Renew it. A running node takes that up in a minute.")
        }
        Err(error) => Finding::failure(error, "Check the paths under [tls]."),
    }
}

fn judge_health(health: &Health) -> Finding {
    let problems = health.problems();
    let remedy = if !health.alarms.is_empty() {
        "Follow each alarm's section of docs/operating/runbook.md before you restart it."
    } else if health.waiting_for.iter().eq([SEATED]) {
        return Finding::fine("it follows Quay, and waits for its seat");
    } else if problems.is_empty() {
        return Finding::fine("it is ready, with no alarm");
    } else {
        "If it has just started, wait. If not, see NodeNotReady in docs/operating/runbook.md."
    };
    Finding::failure(format!("it {}", problems.join("; it ")), remedy)
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use clap::{Args, FromArgMatches};
    use quay_state::{AccountKey, Amount, Genesis, Rules};

    use super::*;

    /// Loads `config` from a folder that has nothing else but a genesis.
    fn load(config: &str, folder: &Path) -> anyhow::Result<Subject> {
        let sequencers = vec![AccountKey::from_seed([0; 32]).id()];
        let rules = Rules { sequencers, turn_ms: 100, fee: Amount::ONE_SAT, devnet: true };
        let file = folder.join("relay.toml");
        std::fs::write(folder.join("genesis"), Genesis::funded(rules, []).to_file()).unwrap();
        std::fs::write(&file, config).unwrap();
        let command = watcher::Arguments::augment_args(clap::Command::new("doctor"));
        let matches = command.try_get_matches_from(["doctor", "--config", file.to_str().unwrap()]);
        Subject::load(watcher::Arguments::from_arg_matches(&matches.unwrap()).unwrap())
    }

    const RELAY: &str = "genesis_file = 'genesis'\ndata_dir = 'data'\napi_listen = '127.0.0.1:0'\n\
                         upstream = ['http://127.0.0.1:1']\n";

    #[tokio::test]
    async fn it_reports_a_relays_missing_certificate() {
        let folder = tempfile::tempdir().unwrap();
        load(RELAY, folder.path()).unwrap();
        let config =
            format!("{RELAY}[tls]\ncertificate_file = 'fullchain.pem'\nkey_file = 'key.pem'");
        let told = match load(&config, folder.path()) {
            Ok(subject) => {
                let mut findings = Findings::default();
                examine(&subject, &mut findings).await.unwrap();
                findings.to_string()
            }
            Err(error) => format!("{error:#}"),
        };
        let is_told = told.contains("fullchain.pem") || told.contains("certificate");
        assert!(is_told, "nothing is said of its certificate");
    }

    #[tokio::test]
    async fn it_reports_a_relays_missing_database_and_webhook_secret() {
        let hook =
            "index = true\n[[webhooks]]\nname = 'shop'\nurl = 'http://shop'\nsecret_file = 'gone'";
        for (lines, words) in [
            ("index_url = 'postgres://127.0.0.1:1/index'", "can't open `index_url`"),
            (hook, "`secret_file`"),
        ] {
            let (folder, mut findings) = (tempfile::tempdir().unwrap(), Findings::default());
            let subject = load(&format!("{RELAY}{lines}"), folder.path()).unwrap();
            examine(&subject, &mut findings).await.unwrap();
            assert!(findings.to_string().contains(words), "{findings}");
        }
    }

    #[tokio::test]
    async fn it_reports_another_bridges_copy_of_quay() {
        for (seed, is_own) in [([0; 32], true), ([1; 32], false)] {
            let (folder, mut findings) = (tempfile::tempdir().unwrap(), Findings::default());
            let subject = load(RELAY, folder.path()).unwrap();
            let sequencers = vec![AccountKey::from_seed(seed).id()];
            let rules = Rules { sequencers, turn_ms: 100, fee: Amount::ONE_SAT, devnet: true };
            let genesis = Genesis::funded(rules, []);
            let replica =
                replica::Replica::open(&subject.data_dir, genesis, <_>::default()).unwrap();
            let (parent, proposer) = (replica.head().executed, quay_state::SequencerIndex(0));
            let block = replica.build(&parent, 1, proposer, None, []).unwrap().block;
            let certificate =
                quay_proof::Certificate::sign(replica.network(), &block.digest(), 1, &[seed]);
            replica.confirm(vec![quay_proof::Run { certificate, blocks: vec![block] }]).unwrap();
            drop(replica);
            examine(&subject, &mut findings).await.unwrap();
            assert_eq!(!findings.to_string().contains("another bridge"), is_own, "{findings}");
        }
    }

    #[tokio::test]
    async fn it_reports_another_bridges_index() {
        for is_own in [true, false] {
            let (folder, mut findings) = (tempfile::tempdir().unwrap(), Findings::default());
            let subject = load(&format!("{RELAY}index = true"), folder.path()).unwrap();
            let owner = if is_own { subject.network.id } else { quay_state::NetworkId([7; 32]) };
            std::fs::create_dir(&subject.data_dir).unwrap();
            let index = indexer::Index::open(&subject.data_dir.join("index.sqlite"), owner).await;
            index.unwrap().close().await.unwrap();
            let subject = load(&format!("{RELAY}index = true"), folder.path()).unwrap();
            examine(&subject, &mut findings).await.unwrap();
            assert_eq!(!findings.to_string().contains("another network"), is_own, "{findings}");
        }
    }

    /// Compose gives `upstream` in the environment. Whatever else is lacking here, the role is plain.
    #[test]
    fn it_knows_the_role_of_composes_relay() {
        let folder = tempfile::tempdir().unwrap();
        assert_eq!(load(RELAY, folder.path()).unwrap().role, Role::Relay);
        let file = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../deploy/compose/relay.toml");
        let error = load(&std::fs::read_to_string(file).unwrap(), folder.path()).err();
        let is_unknown = error.is_some_and(|it| it.to_string().contains("is no sequencer's"));
        assert!(!is_unknown, "it is taken for no relay's");
    }

    #[test]
    fn it_loads_composes_relay_and_indexer() {
        for name in ["relay", "indexer"] {
            let file =
                format!("{}/../../../deploy/compose/{name}.toml", env!("CARGO_MANIFEST_DIR"));
            let (config, folder) = (std::fs::read_to_string(file), tempfile::tempdir().unwrap());
            assert_eq!(load(&config.unwrap(), folder.path()).unwrap().role, Role::Relay);
        }
    }
}
