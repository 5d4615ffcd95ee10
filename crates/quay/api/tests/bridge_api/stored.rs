//! The indexes that earlier releases wrote, opened by today's code.

use std::process::Command;

use indexer::Index;
use indexer::history::{Kind, Order, Page, Paging, Term};
use quay_state::{AccountAddress, AccountId, Network};
use serde_json::{Value, json};

const STORED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../stored");
const ALL: Paging = Paging { cursor: None, limit: 100, order: Order::Newest };

struct Stored {
    index: Index,
    /// What that release answered, by path.
    answers: Value,
    _folder: tempfile::TempDir,
}

impl Stored {
    async fn open() -> Self {
        Self::by("bb0feab3").await
    }

    async fn by(release: &str) -> Self {
        let archive = format!("{STORED}/{release}.tar.xz");
        let folder = tempfile::tempdir().unwrap();
        let unpacked = Command::new("tar").args(["-xf", &archive]).current_dir(&folder).status();
        assert!(unpacked.unwrap().success());
        let read = |name| {
            serde_json::from_slice::<Value>(&std::fs::read(folder.path().join(name)).unwrap())
                .unwrap()
        };
        let answers = read("answers.json")["answers"].take();
        let network: Network =
            serde_json::from_value(answers["/v1/bridge/parameters"]["network"].clone()).unwrap();
        let index = Index::open(&folder.path().join("relay/data/index.sqlite"), network.id).await;
        Self { index: index.unwrap(), answers, _folder: folder }
    }

    async fn changes(&self, account: AccountId) -> Page {
        let terms = Term::ACCOUNT_LISTS.map(|(kind, way)| Term::movements(account, kind, way));
        self.index.changes(&terms, ALL).await.unwrap()
    }
}

#[tokio::test]
async fn an_index_of_the_last_release_keeps_every_item_and_adds_up_to_each_users_balance() {
    let stored = Stored::open().await;
    for kind in [Kind::Transfer, Kind::Deposit, Kind::Withdrawal, Kind::Claim] {
        let path = format!("/v1/history/items?kind={}&limit=100", <&str>::from(kind));
        let old = stored.answers[path]["items"].as_array().unwrap();
        let new = stored.index.page(&[Term::Kind(kind)], ALL).await.unwrap().items;
        assert!(!old.is_empty() && old.len() == new.len());
        for (old, new) in old.iter().zip(new.iter().map(|it| json!(it))) {
            old.as_object().unwrap().iter().for_each(|(name, it)| assert_eq!(*it, new[name]));
        }
    }
    let mut users = 0;
    for (path, answer) in stored.answers.as_object().unwrap() {
        let Some(address) = path.strip_prefix("/v1/accounts/") else { continue };
        let changes = stored.changes(address.parse::<AccountAddress>().unwrap().id()).await;
        let sum: i64 = changes.items.iter().map(|it| it.change.unwrap()).sum();
        assert_eq!(answer["balance"], sum, "{address}");
        users += 1;
    }
    assert_eq!(users, 4);
}

#[tokio::test]
async fn an_index_keeps_no_block_of_rules_3_for_a_replica_to_execute() {
    let stored = Stored::by("b1c5baa3").await;
    assert!(stored.index.coverage().await.unwrap().height > 0);
    assert!(stored.index.blocks_after(0).await.unwrap().is_empty());
}
