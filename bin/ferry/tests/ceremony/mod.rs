//! A bridge founded as a real one would be: each party has its own folder and passphrase, and only
//! cards and the deed pass between them.

pub mod party;
mod passwords;
mod secure;
mod shipped;

use std::time::Duration;

use bitcoin::{Address, Amount, TxOut, address::NetworkUnchecked};
use futures::future::join_all;
use harness::cluster::Cluster;
use keel_client::{Controls, MiningPace};
use keelchain::{Config, Node, Spacing};
use party::{FERRY, Party, field};
use serde_json::Value;
use tempfile::TempDir;

use crate::operating::site::until;

const TERMS: &str = "--turn-ms 100 --quay-seeds 16 --set lanes=3 --set release_blocks=12 \
     --set take_blocks=36 --set bond=100000000";
const WATCHER_WITH_A_TEST_KEY: &str = r#"
    key_file = "test-key"
    network_file = "network.json"
    data_dir = "data"
    listen = "127.0.0.1:0"
    keelchain_url = "http://127.0.0.1:9"
    quay_urls = ["http://127.0.0.1:9"]
"#;

struct Founders {
    sequencers: Vec<Party>,
    operators: Vec<Party>,
    organiser: Party,
    keelchain: Node,
    addresses: Cluster,
    _folder: TempDir,
}

impl Founders {
    /// Every party has a key, and the organiser has their cards and some coins.
    async fn gather(sequencers: usize, operators: usize) -> Self {
        let by_number = |addresses: &Cluster| addresses.new_address().unwrap().to_string();
        Self::gather_at(sequencers, operators, "http", by_number).await
    }

    /// The same, with each party's two addresses from `new_address`.
    async fn gather_at(
        sequencers: usize,
        operators: usize,
        scheme: &str,
        new_address: impl Fn(&Cluster) -> String,
    ) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let addresses = Cluster::new(FERRY, folder.path()).unwrap();
        let config = Config { spacing: Spacing::Fixed, block_ms: 500, ..Config::for_tests() };
        let organiser = Party::new(folder.path(), "organiser");
        let enrol = async |role: &str, index| {
            let party = Party::new(folder.path(), &format!("{role}{index}"));
            let [api, peer] = [(); 2].map(|()| new_address(&addresses));
            let (name, peer) = (&party.name, format!("--peer-address {peer}"));
            let peer = if role == "sequencer" { &peer } else { "" };
            party.run("keys new key").await;
            party
                .run(&format!(
                    "ceremony card {role} --name {name} --key key --url {scheme}://{api} {peer}"
                ))
                .await;
            party.give(&format!("{name}.card.json"), &organiser);
            party
        };
        let founders = Self {
            sequencers: join_all((0..sequencers).map(|index| enrol("sequencer", index))).await,
            operators: join_all((0..operators).map(|index| enrol("operator", index))).await,
            organiser,
            keelchain: Node::start(config).unwrap(),
            addresses,
            _folder: folder,
        };
        let wallet = json(&founders.organiser.run("wallet new --json").await);
        founders.pay(wallet["keelchain_address"].as_str().unwrap(), 1_000).await;
        founders
    }

    fn all(&self) -> impl Iterator<Item = &Party> {
        self.sequencers.iter().chain(&self.operators)
    }

    fn found(&self) -> String {
        let cards: Vec<_> = self.all().map(|party| format!("{}.card.json", party.name)).collect();
        format!(
            "ceremony found {} --keelchain {} {TERMS}",
            cards.join(" "),
            self.keelchain.rpc_url()
        )
    }

    fn accept(&self) -> String {
        format!(
            "ceremony accept deed.json --key key --first-start --keelchain {}",
            self.keelchain.rpc_url()
        )
    }

    async fn pay(&self, address: &str, coins: u64) {
        let address: Address<NetworkUnchecked> = address.parse().unwrap();
        let script_pubkey = address.assume_checked().script_pubkey();
        let gift = TxOut { value: Amount::from_int_btc(coins), script_pubkey };
        Controls::new(self.keelchain.control_url()).fund(&[gift]).await.unwrap();
    }
}

fn json(text: &str) -> Value {
    serde_json::from_str(text).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn parties_who_share_no_secret_found_a_bridge_that_coins_cross() {
    let founders = Founders::gather(4, 2).await;
    let organiser = &founders.organiser;
    let founded = organiser.run(&founders.found()).await;
    assert_eq!(organiser.run(&founders.found()).await, founded, "a second run pays nothing more");

    let host = founders.addresses.new_address().unwrap().ip();
    join_all(founders.all().map(async |party| {
        organiser.give("deed.json", party);
        let accepted = party.run(&format!("{} --bind {host}", founders.accept())).await;
        assert_eq!(field(&accepted, "Network"), field(&founded, "Network"));
    }))
    .await;
    for operator in &founders.operators {
        founders.pay(field(&operator.run("keys show key").await, "Operator's wallet"), 500).await;
    }
    let sequencers =
        founders.sequencers.iter().map(|it| it.start("sequencer --config sequencer.toml"));
    let operators = founders.operators.iter().map(|it| it.start("operator --config operator.toml"));
    let mut nodes: Vec<_> = sequencers.chain(operators).collect();

    founders.operators[0].give("network.json", organiser);
    organiser.run("wallet deposit 5 --yes").await;
    for operator in &founders.operators {
        let refusal = operator.fail("operator bond").await;
        // What is left of a migration's fee may have been minted to it by now.
        let lacking = refusal.split(' ').nth(3).unwrap();
        assert!((0.99..=1.0).contains(&lacking.parse::<f64>().unwrap()), "{refusal}");
        let account = field(&refusal, "Error: first send");
        organiser.run(&format!("wallet send --yes {lacking} {account}")).await;
        operator.run("operator bond").await;
    }
    let withdrawn = json(&organiser.run("wallet withdraw 2 --json --yes").await);
    assert!(withdrawn["withdrawals"][0]["payout"].is_string(), "{withdrawn}");

    // The sequencers make their FROST key by themselves, and the members their deposit keys. A deposit
    // then does without an operator.
    let public: wallet::Public = serde_json::from_str(&organiser.read("network.json")).unwrap();
    let quay = quay_client::Client::new(public.network.clone(), &public.quay_urls).unwrap();
    let user = wallet::Bridge::with_client(public, quay);
    let has_key = async || {
        let roster_version = user.roster(user.current_roster().await.unwrap()).await.unwrap();
        roster_version.deposit_keys().is_some()
    };
    let made = async {
        while !has_key().await {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), made).await.expect("no deposit keys were made");
    nodes.pop();
    organiser.run("wallet deposit 5 --yes --again").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_bridge_is_founded_whose_takes_need_no_seal() {
    let founders = Founders::gather(1, 1).await;
    let found = format!("{} --set sealed_takes=false", founders.found());
    let refusal = founders.organiser.fail(&found).await;
    assert!(refusal.contains("every Take needs Quay's seal"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_founder_refuses_a_deed_that_was_tampered_with_and_a_test_key() {
    let founders = Founders::gather(1, 1).await;
    let (organiser, founder) = (&founders.organiser, &founders.operators[0]);
    organiser.run(&founders.found()).await;
    let honest = json(&organiser.read("deed.json"));
    let refusal_of = async |tamper: &dyn Fn(&mut Value)| {
        let mut funded_genesis = honest.clone();
        tamper(&mut funded_genesis);
        founder.write("deed.json", &funded_genesis.to_string());
        founder.fail(&founders.accept()).await
    };

    let reroute = |funded_genesis: &mut Value| {
        funded_genesis["charter"]["cards"][0]["party"]["url"] = "http://127.0.0.1:9".into()
    };
    assert!(refusal_of(&reroute).await.contains("changed after it was signed"));
    let underpay =
        |funded_genesis: &mut Value| funded_genesis["funding"]["output"][0]["value"] = 1_000.into();
    assert!(refusal_of(&underpay).await.contains("doesn't pay these founders' batons"));
    let hurry = |funded_genesis: &mut Value| {
        funded_genesis["charter"]["terms"]["settings"]["params"]["take_blocks"] = 13.into()
    };
    assert!(refusal_of(&hurry).await.contains("take_blocks is 13"));
    let never_paid = |funded_genesis: &mut Value| funded_genesis["funding"]["lock_time"] = 1.into();
    assert!(refusal_of(&never_paid).await.contains("Keelchain won't take the funding"));
    assert!(!founder.folder.join("genesis").exists());

    organiser.run("keys new key").await;
    assert!(organiser.fail(&founders.accept()).await.contains("has no card"));

    organiser.give("deed.json", founder);
    founder.run(&format!("{} --indexer https://index.example", founders.accept())).await;
    assert_eq!(json(&founder.read("network.json"))["index_urls"][0], "https://index.example");
    let cheat = founder.fail("cheat operator 0 --config operator.toml").await;
    assert!(cheat.contains("only with a test key"), "{cheat}");
    founder.write("test-key", &"ab".repeat(32));
    founder.write("watcher.toml", WATCHER_WITH_A_TEST_KEY);
    for line in ["watcher", "cheat watcher 0", "doctor"] {
        let refusal = founder.output(&format!("{line} --config watcher.toml"), &[]).await;
        assert!(refusal.contains("only a devnet accepts"), "{line}: {refusal}");
    }
    // The file names a test key, and a variable swaps the real one in.
    let config = founder.read("operator.toml").replace("/key\"", "/test-key\"");
    founder.write("decoy.toml", &config);
    let swap = [("FERRY_OPERATOR_KEY_FILE", "key")];
    let cheat = founder.output("cheat operator 0 --config decoy.toml", &swap).await;
    assert!(cheat.contains("only with a test key"), "{cheat}");
    for command in ["bond", "leave", "withdraw 1"] {
        let refusal = founder.fail(&format!("operator --config decoy.toml {command}")).await;
        assert!(refusal.contains("only a devnet accepts"), "{refusal}");
    }

    let examine = async || founder.output("doctor --config operator.toml", &[]).await;
    let report = examine().await;
    for line in ["ok    key ", "ok    seat", "warn  peers", "FAIL  bond", "FAIL  coins"] {
        assert!(report.contains(line), "no `{line}` in {report}");
    }
    founder.write("passphrase", "a guess at the passphrase");
    assert!(founder.fail("operator --config operator.toml").await.contains("passphrase is wrong"));
    assert!(examine().await.contains("FAIL  key "));
    founder.write("key", &"ab".repeat(32));
    for line in ["operator --config operator.toml", "cheat operator 0 --config operator.toml"] {
        assert!(founder.fail(line).await.contains("only a devnet accepts"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn repeating_the_founding_command_makes_no_second_original() {
    let founders = Founders::gather(4, 2).await;
    let (organiser, party) = (&founders.organiser, &founders.sequencers[0]);
    organiser.run(&founders.found()).await;
    organiser.give("deed.json", party);
    let data = party.folder.join("data");
    for _ in 0..2 {
        party.run(&founders.accept()).await;
        assert_eq!(sequencer::newest_height(&data), Some(0));
    }
    std::fs::remove_dir_all(&data).unwrap();
    party.run(&founders.accept()).await;
    assert_eq!(sequencer::newest_height(&data), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_funding_whose_fee_is_raised_still_founds_the_bridge() {
    let founders = Founders::gather(4, 2).await;
    let (organiser, party) = (&founders.organiser, &founders.sequencers[0]);
    // The wallet needs some bridge's network file.
    organiser.run(&founders.found()).await;
    organiser.give("deed.json", party);
    party.run(&founders.accept()).await;
    party.give("network.json", organiser);

    let controls = Controls::new(founders.keelchain.control_url());
    let node = keel_client::Client::new(founders.keelchain.rpc_url());
    controls.set_pace(MiningPace::OnDemand).await.unwrap();
    let found = format!("{} --deed second.json", founders.found());
    let mut waiting = organiser.start(&found);
    until(async || node.mempool().await.unwrap(), |it| !it.is_empty()).await;
    let first = organiser.read("second.json");
    let bumped = json(&organiser.run("wallet bump --fee-rate 200 --yes --json").await);
    controls.mine(11).await.unwrap();
    assert!(waiting.wait().await.unwrap().success(), "{}", organiser.read("log"));

    let funding =
        |deed: &str| serde_json::from_str::<ceremony::FundedGenesis>(deed).unwrap().funding;
    let paid = funding(&organiser.read("second.json"));
    assert_eq!(paid.compute_txid().to_string(), bumped["txid"]);
    // A run that was killed before it saw the replacement left this deed.
    organiser.write("second.json", &first);
    let network = field(&organiser.run(&found).await, "Network").to_owned();
    assert_eq!(funding(&organiser.read("second.json")), paid);
    let party = &founders.sequencers[1];
    party.write("deed.json", &first);
    assert!(party.fail(&founders.accept()).await.contains("`ceremony found` again"));
    party.write("deed.json", &organiser.read("second.json"));
    party.run(&founders.accept()).await;
    assert_eq!(json(&party.read("network.json"))["network"]["id"], network);
}
