//! Members that are named by host name and serve `https://`, with the compose file's nodes in front.

use std::net::TcpListener;
use std::sync::atomic::{AtomicU16, Ordering};

use futures::future::join_all;
use tokio::process::Child;

use crate::ceremony::party::{PATIENCE, Party, field};
use crate::ceremony::{Founders, json};

const COMPOSE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/compose");

/// A port of `localhost`, below those that clusters and outgoing connections take.
fn new_port() -> u16 {
    static NEXT: AtomicU16 = AtomicU16::new(10_000);
    let mut ports = std::iter::repeat_with(|| NEXT.fetch_add(1, Ordering::Relaxed));
    ports.find(|&port| TcpListener::bind(("127.0.0.1", port)).is_ok()).unwrap()
}

/// Runs a service's command as compose would, but with no container, and returns its port.
fn start_service(host: &Party, name: &str, founders: &Founders) -> (u16, Child) {
    let compose = std::fs::read_to_string(format!("{COMPOSE}/compose.yaml")).unwrap();
    let service = compose.split_once(&format!("\n  {name}:\n")).unwrap().1;
    let line = service.lines().find_map(|line| line.trim().strip_prefix("command: ")).unwrap();
    let config = format!("{name}.toml");
    std::fs::copy(format!("{COMPOSE}/{config}"), host.folder.join(config)).unwrap();

    let (port, quay_urls) = (new_port(), json(&host.read("network.json"))["quay_urls"].to_string());
    let settings = compose.lines().filter_map(|line| line.trim().split_once(": \"${"));
    let filled = settings.filter(|(key, _)| key.starts_with("FERRY_")).map(|(key, variable)| {
        let is_quay = variable.starts_with("QUAY_URLS");
        (key.to_owned(), if is_quay { quay_urls.clone() } else { founders.keelchain.rpc_url() })
    });
    let listens = ["FERRY_RELAY_API_LISTEN", "FERRY_WATCHER_LISTEN"];
    let listens = listens.map(|key| (key.to_owned(), format!("127.0.0.1:{port}")));
    (port, host.start_with(line, &Vec::from_iter(filled.chain(listens))))
}

async fn wait_until_healthy(http: &reqwest::Client, url: String) {
    let healthy = async {
        while !http.get(&url).send().await.is_ok_and(|answer| answer.status().is_success()) {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(PATIENCE, healthy).await.unwrap_or_else(|_| panic!("{url} is unwell"));
}

#[tokio::test(flavor = "multi_thread")]
async fn members_with_host_names_and_the_compose_files_nodes_serve_https() {
    let founders =
        Founders::gather_at(4, 1, "https", |_| format!("localhost:{}", new_port())).await;
    let (user, operator) = (&founders.organiser, &founders.operators[0]);
    let issued = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    for party in founders.all().chain([user]) {
        party.write("fullchain.pem", &issued.cert.pem());
        party.write("privkey.pem", &issued.signing_key.serialize_pem());
        party.write("roots.pem", &issued.cert.pem());
    }
    user.run(&founders.found()).await;
    join_all(founders.all().map(async |party| {
        user.give("deed.json", party);
        party.run(&format!("{} --bind 127.0.0.1", founders.accept())).await;
    }))
    .await;
    founders.pay(field(&operator.run("keys show key").await, "Operator's wallet"), 500).await;
    let _sequencers = Vec::from_iter(founders.sequencers.iter().map(|it| it.start("sequencer")));
    let _operator = operator.start("operator");

    ["network.json", "genesis"].into_iter().for_each(|file| operator.give(file, user));
    let [(relay, _relay), (indexer, _indexer), (watcher, _watcher)] =
        ["relay", "indexer", "watcher"].map(|name| start_service(user, name, &founders));
    let root = reqwest::Certificate::from_der(issued.cert.der()).unwrap();
    let client = || reqwest::Client::builder().no_proxy().add_root_certificate(root.clone());
    let http = client().build().unwrap();
    wait_until_healthy(&http, format!("https://localhost:{relay}/health")).await;
    wait_until_healthy(&http, format!("https://localhost:{indexer}/health")).await;
    wait_until_healthy(&http, format!("http://localhost:{watcher}/health")).await;

    // The user knows the relay alone.
    let mut network = json(&user.read("network.json"));
    network["quay_urls"] = [format!("https://localhost:{relay}")].into();
    user.write("network.json", &network.to_string());
    user.run("wallet deposit 5 --yes").await;

    let plain = format!("http://127.0.0.1:{indexer}/health");
    assert!(http.get(&plain).send().await.is_ok(), "its own machine may speak plain HTTP");
    let stranger = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    user.write("roots.pem", &stranger.cert.pem());
    let refusal = user.output("wallet balance", &[]).await;
    assert!(refusal.contains("invalid peer certificate"), "{refusal}");
}
