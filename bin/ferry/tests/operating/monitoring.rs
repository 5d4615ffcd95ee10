//! The alert rules and the dashboard, against a real Prometheus that scrapes a running bridge.

use std::collections::BTreeSet;
use std::process::Stdio;

use harness::bridge::{Blueprint, KEELCHAIN, OPERATOR, WATCHER};
use node_runtime::Alarm;
use serde_json::{Value, json};
use tokio::process::{Child, Command};

use crate::operating::site::{Site, first, in_repository, run, until};

fn read(path: &str) -> String {
    std::fs::read_to_string(in_repository(path)).unwrap()
}

fn names_after<'a>(text: &'a str, marker: &str) -> BTreeSet<&'a str> {
    let is_end = |letter: char| !letter.is_ascii_alphanumeric() && letter != '_';
    text.split(marker).skip(1).filter_map(|rest| rest.split(is_end).next()).collect()
}

#[test]
fn the_runbook_has_a_section_for_every_alarm_and_alert_and_for_nothing_else() {
    let (rules, runbook) =
        (read("deploy/prometheus/alerts.yml"), read("docs/operating/runbook.md"));
    let mut names = names_after(&rules, "- alert: ");
    names.extend(Alarm::ALL.iter().map(|alarm| alarm.name()));
    assert_eq!(names_after(&runbook, "\n### "), names);
    for section in runbook.split("\n### ").skip(1) {
        let parts = ["**Means:**", "**At risk:**", "**Do:**"];
        assert!(parts.iter().all(|part| section.contains(part)), "{section}");
    }
}

#[tokio::test]
async fn promtool_accepts_the_configuration_and_every_alert_passes_a_test() {
    for line in ["check config prometheus.yml", "test rules alerts.test.yml"] {
        let mut promtool = Command::new("promtool");
        promtool.args(line.split(' ')).current_dir(in_repository("deploy/prometheus"));
        let (is_success, text) = run(&mut promtool).await;
        assert!(is_success, "{text}");
    }
    let [rules, tests] = ["", ".test"].map(|it| read(&format!("deploy/prometheus/alerts{it}.yml")));
    assert_eq!(names_after(&tests, "- alertname: "), names_after(&rules, "- alert: "));
}

struct Prometheus {
    url: String,
    http: reqwest::Client,
    _process: Child,
}

impl Prometheus {
    /// With the files of `deploy/`, but quicker, and with this bridge's nodes as its targets.
    async fn start(site: &Site) -> Self {
        let (cluster, folder) = (&site.bridge.cluster, site.folder.path());
        let nodes = cluster.nodes().into_iter().filter(|node| node.role != KEELCHAIN);
        let target = |node| json!({ "targets": [cluster.address(node)] });
        let files = [
            ("prometheus.yml", read("deploy/prometheus/prometheus.yml").replace("15s", "1s")),
            ("alerts.yml", read("deploy/prometheus/alerts.yml")),
            ("targets.yml", Value::from_iter(nodes.map(target)).to_string()),
        ];
        files.iter().for_each(|(name, text)| std::fs::write(folder.join(name), text).unwrap());
        let address = cluster.new_address().unwrap();
        let mut command = Command::new("prometheus");
        command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=metrics"]);
        command.arg(format!("--web.listen-address={address}")).current_dir(folder);
        Self {
            url: format!("http://{address}/api/v1"),
            http: reqwest::Client::builder().no_proxy().build().unwrap(),
            _process: command.stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap(),
        }
    }

    /// Null while it is starting.
    async fn get(&self, path: &str, query: &str) -> Value {
        let request = self.http.get(format!("{}/{path}", self.url)).query(&[("query", query)]);
        let Ok(answer) = request.send().await else { return Value::Null };
        answer.json().await.unwrap_or_default()
    }

    async fn until_series(&self, query: &str, wanted: impl Fn(usize) -> bool) {
        let look = async || (query, self.get("query", query).await);
        until(look, |(_, answer)| {
            assert_ne!(answer["status"], "error", "{query}: {answer}");
            answer["data"]["result"].as_array().is_some_and(|series| wanted(series.len()))
        })
        .await;
    }
}

/// The `field` of each item of each `list` in `outer`.
fn fields(outer: &Value, list: &str, field: &str) -> Vec<String> {
    let items = outer.as_array().unwrap().iter().flat_map(|it| it[list].as_array().unwrap());
    items.map(|item| item[field].as_str().unwrap().to_owned()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_bridge_serves_all_that_rules_and_panels_ask_for() {
    let site = Site::found(Blueprint::new(4, 2, 1, 500)).await;
    site.start().await;
    site.bridge.start_mining().await.unwrap();
    let prometheus = Prometheus::start(&site).await;
    prometheus.until_series("up == 1", |count| count == 4 + 2 + 1 + 1).await;

    let rules = fields(&prometheus.get("rules", "").await["data"]["groups"], "rules", "query");
    let dashboard: Value = serde_json::from_str(&read("deploy/grafana/ferrybridge.json")).unwrap();
    let panels = fields(&dashboard["panels"], "targets", "expr");
    assert!(!rules.is_empty() && !panels.is_empty());
    for name in names_after(&[rules.join(" "), panels.join(" ")].join(" "), "ferry_") {
        prometheus.until_series(&format!("ferry_{name}"), |count| count > 0).await;
    }
    for query in &panels {
        prometheus.until_series(query, |count| count > 0).await;
    }
    for query in rules.iter().map(String::as_str).chain(["ALERTS"]) {
        prometheus.until_series(query, |count| count == 0).await;
    }

    site.bridge.cluster.kill(&[first(WATCHER)]);
    prometheus.until_series(r#"ALERTS{alertname="NodeDown"}"#, |count| count == 1).await;
    crate::operating::site::reorg_past_the_founding(&site.bridge).await;
    let operator = site.bridge.cluster.address(first(OPERATOR));
    let firing =
        format!(r#"ALERTS{{name="deep_reorg",instance="{operator}",alertstate="firing"}}"#);
    prometheus.until_series(&firing, |count| count == 1).await;
}
