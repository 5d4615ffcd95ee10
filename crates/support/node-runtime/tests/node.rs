//! The shared parts of a node, used as a role uses them.
#![allow(clippy::unwrap_used, clippy::result_large_err)]

#[path = "node/crowds.rs"]
mod crowds;

use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use node_runtime::logs::LogConfig;
use node_runtime::{Monitor, Passphrase, Secret, SecretError, Shutdown};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

#[derive(Debug, serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Config {
    threads: usize,
    #[serde(default)]
    log: LogConfig,
}

#[test]
fn the_environment_overrides_the_file_and_unknown_keys_are_named() {
    figment::Jail::expect_with(|jail| {
        let load = || node_runtime::config::load::<Config>("relay", Path::new("relay.toml"));
        jail.create_file("relay.toml", "threads = 1\n[log]\njson = true")?;
        jail.set_env("FERRY_RELAY_THREADS", "3");
        jail.set_env("FERRY_RELAY_LOG__LEVEL", "debug");
        jail.set_env("FERRY_WATCHER_THREADS", "9");
        let config = load().unwrap();
        assert_eq!(config.threads, 3);
        assert_eq!(config.log, LogConfig { level: "debug".into(), json: true });

        jail.set_env("FERRY_RELAY_TREADS", "3");
        assert!(load().unwrap_err().to_string().contains("treads"));
        Ok(())
    });
}

#[test]
fn a_key_file_is_private_restores_its_keys_and_is_never_replaced() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("key");
    let passphrase = |text: &str| {
        std::fs::write(folder.path().join("passphrase"), text).unwrap();
        Passphrase::read(&folder.path().join("passphrase")).unwrap()
    };
    let secret = Secret::from_bytes([0xab; 32]);
    secret.save(&path, &passphrase("right\n")).unwrap();

    assert!(Secret::generate().save(&path, &passphrase("right")).is_err());
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert!(!std::fs::read_to_string(&path).unwrap().contains("abababab"));
    assert!(matches!(Secret::decrypt(&path, &passphrase("wrong")), Err(SecretError::Locked(_))));
    let restored = Secret::decrypt(&path, &passphrase("right")).unwrap();
    assert_eq!(restored.derive("votes"), secret.derive("votes"));
    assert_ne!(secret.derive("votes"), secret.derive("seals"));
}

#[test]
fn a_key_file_in_ages_binary_form_opens() {
    figment::Jail::expect_with(|jail| {
        let mut recipient = age::scrypt::Recipient::new("right".into());
        recipient.set_work_factor(2);
        jail.create_binary("key", &age::encrypt(&recipient, "ab".repeat(32).as_bytes()).unwrap())?;
        jail.create_file("passphrase", "right")?;
        jail.set_env("FERRY_PASSPHRASE_FILE", "passphrase");
        let secret = Secret::unlock(Path::new("key"), false).unwrap();
        assert_eq!(secret.derive("votes"), Secret::from_bytes([0xab; 32]).derive("votes"));
        Ok(())
    });
}

#[test]
fn a_byte_order_mark_is_no_part_of_a_passphrase_but_keys_made_with_one_open() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let mut earlier = age::scrypt::Recipient::new("\u{feff}right".into());
    earlier.set_work_factor(2);
    let earlier = age::encrypt(&earlier, b"key").unwrap();
    for text in ["\u{feff}right\r\n", "right"] {
        std::fs::write(&file, text).unwrap();
        let passphrase = Passphrase::read(file.path()).unwrap();
        let (mut typed, made) =
            (age::scrypt::Identity::new("right".into()), passphrase.encrypt(b"key"));
        typed.set_max_work_factor(22);
        assert_eq!(age::decrypt(&typed, made.as_bytes()).unwrap(), b"key");
        assert_eq!(*passphrase.decrypt(&earlier).unwrap(), b"key");
    }
}

#[test]
fn only_a_devnet_accepts_a_test_key() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("key");
    let secret = Secret::generate();
    secret.save_as_test_key(&path).unwrap();

    assert_eq!(Secret::unlock(&path, true).unwrap().derive("votes"), secret.derive("votes"));
    assert!(matches!(Secret::unlock(&path, false), Err(SecretError::TestKey(_))));
}

async fn get(address: SocketAddr, path: &str) -> String {
    let mut stream = tokio::net::TcpStream::connect(address).await.unwrap();
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await.unwrap();
    let mut answer = String::new();
    stream.read_to_string(&mut answer).await.unwrap();
    answer
}

#[tokio::test]
async fn health_follows_conditions_and_names_alarms() {
    let monitor = Monitor::new("relay");
    let caught_up = monitor.condition("caught up");
    let listener = node_runtime::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap();
    let shutdown = Shutdown::new();
    let server = tokio::spawn(node_runtime::serve(listener, monitor.router(), shutdown.clone()));

    assert!(get(address, "/health").await.starts_with("HTTP/1.0 503"));
    caught_up.set(true);
    monitor.show("height", 7);
    monitor.raise(node_runtime::Alarm::QuayForked, "two blocks at height 7");
    monitor.metrics().counter("blocks", "Blocks").inc();
    monitor.metrics().counter("blocks", "Blocks").inc();

    let health = get(address, "/health").await;
    assert!(health.starts_with("HTTP/1.0 503") && health.contains(r#""ready":true"#));
    assert!(health.contains(r#""alarms":{"quay_forked":"two blocks at height 7"},"height":7"#));
    let metrics = get(address, "/metrics").await;
    assert!(metrics.contains("ferry_blocks_total 2\n"));
    assert!(metrics.contains("ferry_alarm{name=\"quay_forked\"} 1\n"));
    monitor.clear(node_runtime::Alarm::QuayForked);
    assert!(get(address, "/health").await.starts_with("HTTP/1.0 200"));
    assert!(get(address, "/metrics").await.contains("ferry_alarm{name=\"quay_forked\"} 0\n"));

    shutdown.cancel();
    server.await.unwrap();
}

#[tokio::test]
async fn lasting_failures_and_panics_raise_alarms() {
    let (monitor, alarm) = (Monitor::new("watcher"), node_runtime::Alarm::KeelchainLost);
    let (failure, patience) = (Err::<(), _>("refused"), std::time::Duration::from_millis(20));
    let mut watchdog = monitor.watchdog(alarm, patience);
    for _ in 0..2 {
        watchdog.note(&failure);
        assert!(monitor.health().problems().is_empty());
        tokio::time::sleep(patience).await;
        watchdog.note(&failure);
        assert_eq!(monitor.health().problems(), ["raises keelchain_lost: refused"]);
        watchdog.note(&Ok::<_, &str>(()));
    }
    monitor.spawn("chores", async { panic!("a bug") });
    while !monitor.is_raised(node_runtime::Alarm::TaskCrashed) {
        tokio::task::yield_now().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_hangs_raises_an_alarm() {
    let (monitor, disk) =
        (Monitor::new("watcher"), std::sync::Arc::new(tokio::sync::Notify::new()));
    let (runtime, hung) = (tokio::runtime::Handle::current(), disk.clone());
    let mending = tokio::spawn(node_runtime::keep_mending(&monitor, move || {
        runtime.block_on(hung.notified());
        Ok(())
    }));
    for _ in 0..3 {
        tokio::time::advance(node_runtime::OUTAGE_MAX).await;
    }
    let is_raised = monitor.is_raised(node_runtime::Alarm::DiskFailed);
    mending.abort();
    disk.notify_one();
    assert!(is_raised);
}
