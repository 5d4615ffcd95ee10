//! Bridges that can't go on, and whose members found another.

use std::time::Duration;

use bitcoin::hashes::{Hash, sha256};
use bitcoin::{Address, Amount, TxOut, address::NetworkUnchecked};
use futures::future::join_all;
use harness::bridge::{OPERATOR, PUBLIC_FILE, SEQUENCER};
use harness::cluster::{DATA_FOLDER, Disk, KEY_FILE, NodeId};
use keel_client::{MiningPace, Reorg};
use node_runtime::{Passphrase, Secret};
use quay_state::keys;
use serde_json::Value;
use tokio::process::Child;

use super::old_images::Imaged;
use super::resuming::{has_stopped, site};
use super::users::{COUNT, Users};
use crate::ceremony::party::{Party, field};
use crate::operating::site::{PATIENCE, Site, until};
use crate::quay::old_disks::{SHOWS_A_COMMITMENT, consent, hold_back};

/// One folder stands for all members' folders, and for the post between them.
struct Members<'a> {
    site: &'a Site,
    desk: Party,
    states: Vec<&'static str>,
}

/// The new bridge.
struct Refounded {
    users: Users,
    /// What `ceremony show` says of the settled deed.
    report: Value,
    _nodes: Vec<Child>,
}

impl<'a> Members<'a> {
    fn of(site: &'a Site) -> Self {
        let desk = Party::new(site.folder.path(), "desk");
        std::fs::copy(site.folder.path().join(PUBLIC_FILE), desk.folder.join("old.json")).unwrap();
        Self { site, desk, states: Vec::new() }
    }

    async fn start(&self, nodes: &[NodeId]) {
        self.site.bridge.cluster.start(nodes, Disk::Kept).unwrap();
        self.site.bridge.cluster.wait_ready(nodes, PATIENCE).await.unwrap();
    }

    /// Halts Quay by stopping `first`, saves its state, and stops the other nodes.
    async fn halt(&mut self, first: &[NodeId], file: &'static str) {
        let cluster = &self.site.bridge.cluster;
        cluster.kill(first);
        self.desk.run(&format!("ceremony state --old-network old.json --out {file}")).await;
        cluster.kill(&[cluster.nodes_of(SEQUENCER), cluster.nodes_of(OPERATOR)].concat());
        self.states.insert(0, file);
    }

    fn old_key(&self, node: NodeId) -> std::path::PathBuf {
        self.site.bridge.cluster.folder_of(node).join(KEY_FILE)
    }

    /// Four new sequencers, and the old operators with the keys that they had.
    async fn make_cards(&self) -> Vec<NodeId> {
        let (cluster, desk) = (&self.site.bridge.cluster, &self.desk);
        let members = [&cluster.nodes_of(SEQUENCER)[..4], &cluster.nodes_of(OPERATOR)].concat();
        join_all(members.iter().map(async |&node| {
            let [api, peer] = [(); 2].map(|()| cluster.new_address().unwrap());
            let mut card =
                format!("{} --name {node} --key {node}.key --url http://{api}", node.role);
            if node.role == SEQUENCER {
                desk.run(&format!("keys new {node}.key")).await;
                card += &format!(" --peer-address {peer}");
            } else {
                let passphrase = Passphrase::read(&desk.folder.join("passphrase")).unwrap();
                let secret = Secret::unlock(&self.old_key(node), true).unwrap();
                secret.save(&desk.folder.join(format!("{node}.key")), &passphrase).unwrap();
            }
            desk.run(&format!("ceremony card {card}")).await;
        }))
        .await;
        members
    }

    async fn fund_the_organiser(&self) -> Address {
        let (bridge, desk) = (&self.site.bridge, &self.desk);
        let mut wallet =
            serde_json::from_str::<Value>(&desk.run("wallet new --no-passphrase --json").await)
                .unwrap();
        let address: Address<NetworkUnchecked> =
            serde_json::from_value(wallet["keelchain_address"].take()).unwrap();
        let address = address.assume_checked();
        let script_pubkey = address.script_pubkey();
        bridge
            .controls
            .fund(&[TxOut { value: Amount::from_int_btc(50), script_pubkey }])
            .await
            .unwrap();
        address
    }

    fn old_flags(&self) -> String {
        let (states, keelchain) =
            (self.states.join(" --state "), &self.site.bridge.public.keelchain_url);
        format!("--old-network old.json --state {states} --keelchain {keelchain}")
    }

    fn found(&self, members: &[NodeId], terms: &str) -> String {
        let cards = String::from_iter(members.iter().map(|it| format!("{it}.card.json ")));
        format!("ceremony found {cards} {} {terms} --turn-ms 200 --quay-seeds 16", self.old_flags())
    }

    /// Every step from the cards on. `signers` are just enough for the `route`.
    async fn refound(&self, users: Users, route: &str, signers: &[NodeId]) -> Refounded {
        let (bridge, desk, members) = (&self.site.bridge, &self.desk, self.make_cards().await);
        let json = |text: String| serde_json::from_str::<Value>(&text).unwrap();
        let address = self.fund_the_organiser().await;
        bridge.controls.set_pace(MiningPace::Fixed(Duration::from_millis(100))).await.unwrap();
        let old = self.old_flags();
        let found = |terms: &str| self.found(&members, terms);
        desk.run(&found(route)).await;
        let others = ["--gift-units 1000", "--move-fee-rate 60"].map(|it| format!("{route} {it}"));
        for terms in [&others[0], &others[1], "--rescuer 1 --rescuer 0"] {
            assert!(desk.fail(&found(terms)).await.contains("other founders or terms"), "{terms}");
        }
        // That refusal's advice.
        let top_up = |rate| format!("ceremony top-up deed.json {old} --move-fee-rate {rate}");
        assert!(desk.fail(&top_up(0)).await.contains("no node would relay"));
        assert!(desk.run(&top_up(60)).await.contains("The moves pay 60 units a vbyte"));
        assert!(
            desk.run(&top_up(60)).await.contains(&format!("Paid {}.", wallet::coins(Amount::ZERO)))
        );
        let forecast = json(desk.run(&format!("ceremony show deed.json {old} --json")).await);
        let fingerprint = forecast["fingerprint"].as_str().unwrap();
        let shown = desk.run(&format!("ceremony show deed.json {old}")).await;
        for line in ["New sequencer 3", "New operator  1", "Any 3 of those 4", "turn_ms = 200"] {
            assert!(shown.contains(line), "{shown}");
        }
        let sign = |node: NodeId, agreed: &str| {
            let key = self.old_key(node);
            format!(
                "ceremony sign deed.json {old} --key {} --agree {agreed} --out {node}.signed",
                key.display()
            )
        };
        assert!(desk.fail(&sign(signers[0], "another")).await.contains("fingerprint"));
        join_all(signers.iter().map(async |node| desk.run(&sign(*node, fingerprint)).await)).await;
        let moving = |signers: &[NodeId]| {
            let files = String::from_iter(signers.iter().map(|it| format!("{it}.signed ")));
            format!("ceremony move deed.json {files} {old}")
        };
        assert!(desk.fail(&moving(&signers[1..])).await.contains("too few signatures"));
        let careless = desk.fail(&format!("{} --abandon 0", moving(&signers[1..]))).await;
        assert!(careless.contains("more than --abandon allows"), "{careless}");
        let moved = desk.run(&moving(signers)).await;
        bridge.controls.set_pace(MiningPace::OnDemand).await.unwrap();

        let report = json(desk.run(&format!("ceremony show settled-deed.json {old} --json")).await);
        assert_eq!(report["shortfall"], forecast["shortfall"]);
        let late = sign(signers[0], fingerprint).replace("deed.json", "settled-deed.json");
        let late = desk.run(&format!("{late}.late")).await;
        assert!(
            late.contains("Wrote 0 signatures"),
            "a sequencer signed after the cut-off: {late}"
        );
        let host = bridge.cluster.new_address().unwrap().ip();
        let nodes = join_all(members.iter().map(async |node| {
            let own = format!("--key {node}.key --dir {node} --bind {host} --first-start");
            let accepted =
                desk.run(&format!("ceremony accept settled-deed.json {old} {own}")).await;
            assert_eq!(field(&accepted, "Network"), field(&moved, "Network"));
            desk.start(&format!("{0} --config {node}/{0}.toml", node.role))
        }))
        .await;
        let folder = desk.folder.join(members[0].to_string());
        let public = wallet::Public::load(&folder.join("network.json")).unwrap();
        assert_eq!(public.generation.0, 1);
        for url in &public.quay_urls {
            let status =
                async || reqwest::get(format!("{url}/health")).await.ok().map(|it| it.status());
            until(status, |it| it.is_some_and(|it| it.is_success())).await;
        }
        for node in members.iter().filter(|it| it.role == OPERATOR) {
            desk.run(&format!("operator --config {node}/operator.toml bond")).await;
        }

        // A wallet that follows to the new bridge doesn't pay an invoice a second time.
        desk.run(&format!("wallet pay 1 {address} --yes --network old.json")).await;
        // The old Quay has stopped, so the file is given what a payment there would have left in it.
        let file = desk.folder.join("wallet.json");
        let mut wallet = json(std::fs::read_to_string(&file).unwrap());
        let named = &mut wallet["networks"][bridge.public.network.id.to_string()]["named"];
        named[sha256::Hash::hash(b"invoice").to_string()] = serde_json::json!({
            "order": format!("withdraw 1 {address}"),
            "result": { "text": "Withdrawal 0: paid.", "json": {} },
        });
        std::fs::write(&file, wallet.to_string()).unwrap();
        let withdraw = format!("wallet withdraw 1 {address} --id invoice --yes --network");
        let again = desk.fail(&format!("{withdraw} {}/network.json", members[0])).await;
        assert!(again.contains("on another network"), "{again}");

        let status = format!("status --vault --network {}/network.json", members[0]);
        until(async || desk.output(&status, &[]).await, |it| it.contains("alone can spend")).await;

        // A deposit's Sweep takes the moved coins into lots.
        let users = users.follow(bridge, public);
        users.mine(8).await;
        users.deposit(&[0]).await;
        let genesis = follower::read_genesis(&folder.join("genesis")).unwrap().state().unwrap();
        assert!(!genesis.escape_outputs.is_empty());
        for (outpoint, _) in genesis.escape_outputs.iter() {
            let row = keys::escape_outputs(outpoint);
            users.mine_until(async || users.quay.read(&row).await.unwrap().value.is_none()).await;
        }
        Refounded { users, report, _nodes: nodes }
    }
}

impl Refounded {
    /// The shortfall of users' balances, of bonds, and of what operators fronted twice.
    fn shortfall(&self) -> [Amount; 3] {
        let units = |it| self.report["shortfall"][it].as_u64().unwrap();
        ["balances", "bonds", "unbacked_credit"].map(units).map(Amount::from_sat)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_reorg_that_undoes_a_mint_the_seal_moves_the_vault_to_a_new_bridge() {
    let site = site(4).await;
    let (bridge, users, mut members) = (&site.bridge, Users::of(&site.bridge), Members::of(&site));
    let (sequencers, operators) =
        (bridge.cluster.nodes_of(SEQUENCER), bridge.cluster.nodes_of(OPERATOR));
    bridge.start_nodes().await.unwrap();
    tokio::join!(users.trade(), users.deposit(&[1, 2, 3]));
    users.mine(8).await;
    let policy = users.add_an_owner(7).await;
    let (address, deposit, sweep) = users.deposit(&[4]).await.remove(0);
    users.trade().await;
    users.mine(6).await;
    users.trade().await;
    let reorg = Reorg { depth: 8, drop: vec![sweep], remine: true, ..Reorg::default() };
    bridge.controls.reorg(&reorg).await.unwrap();
    until(async || has_stopped(&users).await, |has_stopped| *has_stopped).await;
    members.halt(&sequencers[..2], "last").await;
    bridge.controls.mine(48).await.unwrap();
    bridge.keelchain.send(&Users::refund(bridge, 4, &address, deposit)).await.unwrap();

    let signers = [&sequencers[..3], &operators].concat();
    let refounded = members.refound(users, "--rescuer 1", &signers).await;
    let row = keys::policies(&bridge.wallets.accounts[7]);
    assert_eq!(refounded.users.quay.read(&row).await.unwrap().value, Some(policy));
    assert_eq!(refounded.shortfall(), [Amount::ZERO; 3]);
    refounded.users.withdraw_everything().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn with_5_of_12_keys_lost_the_recovery_leaves_move_it() {
    let site = site(12).await;
    let (bridge, users, mut members) = (&site.bridge, Users::of(&site.bridge), Members::of(&site));
    let (sequencers, operators) =
        (bridge.cluster.nodes_of(SEQUENCER), bridge.cluster.nodes_of(OPERATOR));
    bridge.start_nodes().await.unwrap();
    tokio::join!(users.trade(), users.deposit(&[1, 2, 3]));
    users.mine(7).await;
    tokio::join!(users.trade(), users.deposit(&[3, 4, 5]));
    users.trade().await;
    members.halt(&sequencers[..5], "last").await;
    sequencers[..5].iter().for_each(|it| std::fs::remove_file(members.old_key(*it)).unwrap());

    let signers = [&sequencers[8..], &operators].concat();
    let refounded = members.refound(users, "--without-seal", &signers).await;
    assert_eq!(refounded.shortfall(), [Amount::ZERO; 3]);
    refounded.users.withdraw_everything().await;
}

/// No state has the deposit or its address, until its owner opens that again.
#[tokio::test(flavor = "multi_thread")]
async fn a_first_deposit_that_only_lost_blocks_held_is_minted_by_the_new_bridge() {
    let imaged = Imaged::idle().await;
    imaged.take_images();
    imaged.users.deposit(&[1]).await;
    imaged.users.mine(7).await;
    imaged.restore_images();
    imaged.wait_for_consent(SHOWS_A_COMMITMENT).await;

    let Imaged { site, users, sequencers, operators } = imaged.with_new_clients();
    users.address(1).await;
    users.mine(1).await;
    let mut members = Members::of(&site);
    members.halt(&sequencers[..2], "last").await;
    let signers = [&sequencers[..3], &operators].concat();
    let refounded = members.refound(users, "--rescuer 1", &signers).await;
    assert_eq!(refounded.shortfall(), [Amount::ZERO; 3]);
    refounded.users.withdraw_everything().await;
}

/// The six vote with three honest sequencers, forget that, and vote with the other three.
#[tokio::test(flavor = "multi_thread")]
async fn after_a_fork_by_six_what_the_other_side_paid_is_charged_back() {
    let site = site(12).await;
    let (bridge, users, mut members) = (&site.bridge, Users::of(&site.bridge), Members::of(&site));
    let (sequencers, operators) =
        (bridge.cluster.nodes_of(SEQUENCER), bridge.cluster.nodes_of(OPERATOR));
    let (cheats, twice_spent) = (&sequencers[..6], bridge.wallets.balances[0] - Amount::ONE_BTC);
    members.start(&[cheats, &sequencers[6..9], &operators[..1]].concat()).await;
    users.withdraw(0, twice_spent).await;
    join_all((1..COUNT).map(|rank| users.withdraw(rank, Amount::ONE_BTC))).await;
    users.until_paid(twice_spent + Amount::ONE_BTC * (COUNT as u64 - 1)).await;
    members.halt(cheats, "abandoned").await;

    for data in cheats.iter().map(|it| bridge.cluster.folder_of(*it).join(DATA_FOLDER)) {
        std::fs::remove_dir_all(&data).unwrap();
        sequencer::mark_as_original(&data).unwrap();
    }
    bridge.cluster.start(&operators[1..], Disk::Kept).unwrap();
    let side = [cheats, &sequencers[9..]].concat();
    bridge.cluster.start(&side, Disk::Kept).unwrap();
    hold_back(&bridge.cluster, &side, "Keelchain shows a sealed spend").await;
    consent(&bridge.cluster, &side);
    bridge.cluster.wait_ready(&side, PATIENCE).await.unwrap();
    let users = users.follow(bridge, bridge.public.clone());
    users.send(0, 1, twice_spent).await;
    join_all((2..COUNT).map(async |rank| {
        users.send(rank, rank - 1, Amount::ONE_BTC / 4).await;
        // The operator has seen the other side's seal and stopped, so Quay gives no deadline.
        users.withdraw_without_deadline(rank, Amount::ONE_BTC / 2).await;
    }))
    .await;
    users.mine(7).await;
    members.halt(cheats, "kept").await;

    let signers = [&sequencers[8..], &operators].concat();
    let refounded = members.refound(users, "--without-seal", &signers).await;
    // The double spender had one coin left to charge. Its operator bears the rest, with its fee.
    let ([balances, bonds, fronted], stolen) =
        (refounded.shortfall(), twice_spent - Amount::ONE_BTC);
    assert_eq!([balances, bonds], [Amount::ZERO; 2]);
    assert!((stolen..stolen + Amount::ONE_BTC / 100).contains(&fronted), "{fronted}");
    refounded.users.gain(0, stolen);
    refounded.users.withdraw_everything().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deed_whose_funding_is_bumped_is_refused_until_it_follows_and_keeps_its_other_changes() {
    let site = site(4).await;
    let (bridge, users, mut members) = (&site.bridge, Users::of(&site.bridge), Members::of(&site));
    bridge.start_nodes().await.unwrap();
    users.trade().await;
    members.halt(&bridge.cluster.nodes_of(SEQUENCER)[..2], "last").await;
    let (desk, cards) = (&members.desk, members.make_cards().await);
    members.fund_the_organiser().await;
    let mut found = desk.start(&members.found(&cards, "--rescuer 0"));
    until(async || desk.read("log"), |it| it.contains("Waiting for Keelchain")).await;

    let deed = || serde_json::from_str::<Value>(&desk.read("deed.json")).unwrap();
    let mut edited = deed();
    edited["predecessor"]["rescuers"] = serde_json::json!([1]);
    desk.write("deed.json", &edited.to_string());
    desk.run("wallet --network old.json bump --fee-rate 200 --yes").await;
    let show = format!("ceremony show deed.json {}", members.old_flags());
    let shown = desk.attempt(&show).await;
    bridge.controls.mine(11).await.unwrap();
    assert!(found.wait().await.unwrap().success(), "{}", desk.read("log"));

    assert_eq!(deed()["predecessor"], edited["predecessor"]);
    assert!(shown.unwrap_err().contains("`ceremony found` again"));
    desk.run(&show).await;
}
