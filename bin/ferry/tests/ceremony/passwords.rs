//! Every role and command is given a marked password, which must turn up in nothing that it prints or publishes.

use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use super::Founders;
use super::party::{PATIENCE, Party};

const MARK: &str = "marked-password";

async fn until_listening(party: &Party, process: &mut tokio::process::Child, address: &str) {
    let listening = async {
        while tokio::net::TcpStream::connect(address).await.is_err() {
            assert!(process.try_wait().unwrap().is_none(), "{}", party.read("log"));
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(PATIENCE, listening).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn no_output_log_or_public_file_has_a_password() {
    let founders = Founders::gather(1, 1).await;
    let (organiser, sequencer, operator) =
        (&founders.organiser, &founders.sequencers[0], &founders.operators[0]);
    let address = || founders.addresses.new_address().unwrap();
    let (plain, login) = (founders.keelchain.rpc_url(), format!("://ann:{MARK}@"));
    let nobody = format!("http{login}{}", address());
    let keelchain = format!("{},{nobody}", plain.replace("://", &login));

    let mut said = vec![organiser.output(&founders.found().replace(&plain, &keelchain), &[]).await];
    for party in founders.all() {
        organiser.give("deed.json", party);
        let accept = format!("{} --bind {}", founders.accept(), address().ip());
        said.push(party.output(&accept.replace(&plain, &keelchain), &[]).await);
    }
    let refusal = operator.fail(&format!("{} --indexer {nobody}", founders.accept())).await;
    assert!(refusal.contains("--indexer"), "{refusal}");
    said.push(refusal);
    let mut public: serde_json::Value =
        serde_json::from_str(&operator.read("network.json")).unwrap();
    let quay = format!("[{}, '{nobody}']", public["quay_urls"][0]);
    let common = |role| format!("data_dir = '{role}-data'\nkeelchain_url = '{keelchain}'");
    let [relay, watcher, lender] = [
        ("relay", format!("genesis_file = 'genesis'\nupstream = {quay}\napi_listen")),
        ("watcher", format!("network_file = 'network.json'\nquay_urls = {quay}\nlisten")),
        (
            "lender",
            format!(
                "genesis_file = 'genesis'\nkey_file = 'key'\nquay_urls = {quay}\n\
                 policy.limits_coins = [1]\nlisten"
            ),
        ),
    ]
    .map(|(role, own)| {
        operator
            .write(&format!("{role}.toml"), &format!("{}\n{own} = '{}'", common(role), address()));
        let config = operator.folder.join(format!("{role}.toml"));
        std::fs::set_permissions(config, PermissionsExt::from_mode(0o600)).unwrap();
        (operator, role)
    });

    let mut nodes = Vec::new();
    for (party, role) in [(sequencer, "sequencer"), (operator, "operator"), relay, watcher, lender]
    {
        let mut node = party.start(&format!("{role} --config {role}.toml"));
        let config: toml::Table = party.read(&format!("{role}.toml")).parse().unwrap();
        let listen = config.get("api_listen").or(config.get("listen")).unwrap().as_str().unwrap();
        until_listening(party, &mut node, listen).await;
        said.push(party.output(&format!("doctor --config {role}.toml"), &[]).await);
        nodes.push(node);
    }
    operator.write("unquoted.toml", &format!("keelchain_url = {nobody}"));
    operator.write("no-list.toml", &format!("upstream = '{nobody}'"));
    let no_list = operator.folder.join("no-list.toml");
    std::fs::set_permissions(no_list, PermissionsExt::from_mode(0o600)).unwrap();
    let database = nobody.replace("http", "postgres");
    said.push(
        operator
            .output("doctor --config relay.toml", &[("FERRY_RELAY_INDEX_URL", &database)])
            .await,
    );
    // Its user and the start of its password read as a host and a port.
    let unescaped = format!("http://{}#{MARK}@{}", address(), address());
    let variables = [("FERRY_RELAY_KEELCHAIN_URL", unescaped.as_str())];
    said.push(operator.output("doctor --config relay.toml", &variables).await);
    for line in [
        "relay --config unquoted.toml".to_owned(),
        "relay --config no-list.toml".to_owned(),
        "wallet new".to_owned(),
        format!("wallet balance --keelchain {nobody}"),
        format!("status --keelchain {nobody}"),
        format!("status --json --keelchain {keelchain}"),
    ] {
        said.push(operator.output(&line, &[]).await);
    }
    let refusal = operator.fail(&format!("operator announce {nobody}")).await;
    assert!(refusal.contains("login"), "{refusal}");
    said.push(refusal);

    for list in ["quay_urls", "index_urls"] {
        public[list].as_array_mut().unwrap().push(nobody.clone().into());
    }
    operator.write("private.json", &public.to_string());
    let options = format!("--network private.json --keelchain {keelchain}");
    for (command, paths) in [
        ("wallet serve --token-file token", ["v1/status", "v1/feed", "v1/statement"]),
        ("web", ["network.json", "nodes/2/v1/head", "overview.json"]),
    ] {
        let listen = address().to_string();
        let mut server = operator.start(&format!("{command} {options} --listen {listen}"));
        until_listening(operator, &mut server, &listen).await;
        for path in paths {
            let call = tls::client().build().unwrap().get(format!("http://{listen}/{path}"));
            let answer = call.bearer_auth(operator.read("token").trim()).send().await.unwrap();
            said.push(answer.text().await.unwrap());
        }
        nodes.push(server);
    }
    drop(nodes);

    for (party, config) in [(sequencer, "sequencer.toml"), (operator, "operator.toml")] {
        said.extend([party.read("log"), party.read("network.json")]);
        assert!(party.read(config).contains(MARK));
        assert_eq!(
            party.folder.join(config).metadata().unwrap().permissions().mode() & 0o777,
            0o600
        );
    }
    let lines = said.iter().flat_map(|it| it.lines());
    assert_eq!(Vec::from_iter(lines.filter(|line| line.contains(MARK))), [""; 0]);
    assert!(said.concat().contains(&nobody.replace(&login, "://")), "the node is still named");
}
