//! An empty database of either kind. PostgreSQL is a real server, started for the one test.

use std::os::unix::fs::{MetadataExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use indexer::Index;
use quay_state::NetworkId;
use sqlx::{AnyConnection, AssertSqlSafe, Connection, Row};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65_534;

/// Declares each of these functions as a test on both kinds of database.
macro_rules! on_both {
    ($($test:ident),* $(,)?) => {$(
        mod $test {
            use crate::databases::Engine;

            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn sqlite() {
                super::$test(Engine::Sqlite).await;
            }

            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn postgres() {
                super::$test(Engine::Postgres).await;
            }
        }
    )*};
}
pub(crate) use on_both;

#[derive(Clone, Copy, PartialEq)]
pub enum Engine {
    Sqlite,
    Postgres,
}

pub struct Database {
    pub url: String,
    engine: Engine,
    folder: tempfile::TempDir,
}

impl Database {
    pub fn new(engine: Engine) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().display().to_string();
        if engine == Engine::Sqlite {
            return Self { url: format!("sqlite://{path}/index?mode=rwc"), engine, folder };
        }
        if folder.path().metadata().unwrap().uid() == 0 {
            chown(&path, Some(NOBODY), Some(NOBODY)).unwrap();
        }
        let url = format!("postgres://ferry@localhost/postgres?host={path}");
        let database = Self { url, engine, folder };
        database.run("initdb", &["--no-sync", "--auth=trust", "--username=ferry", "--locale=C"]);
        database.start();
        database
    }

    pub fn start(&self) {
        let options = format!("-k {} -c listen_addresses=", self.folder.path().display());
        self.run("pg_ctl", &["start", "--log=log", "--options", &options]);
    }

    /// As a crash would.
    pub fn stop(&self) {
        self.run("pg_ctl", &["stop", "--mode=immediate"]);
    }

    /// PostgreSQL's URL through a proxy. While `loses_a_commit` is set, that drops the next `COMMIT`
    /// and leaves its sender's connection open, as a host that loses power does.
    pub async fn behind_a_proxy(&self, loses_a_commit: Arc<AtomicBool>) -> String {
        let door = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url =
            format!("postgres://ferry@{}/postgres?sslmode=disable", door.local_addr().unwrap());
        let socket = self.folder.path().join(".s.PGSQL.5432");
        tokio::spawn(async move {
            while let Ok((client, _)) = door.accept().await {
                let server = tokio::net::UnixStream::connect(&socket).await.unwrap();
                tokio::spawn(carry(client, server, loses_a_commit.clone()));
            }
        });
        url
    }

    pub async fn open(&self, network: NetworkId) -> Index {
        Index::connect(&self.url, network).await.unwrap()
    }

    /// It waits for a relay's transaction, however slow that is.
    async fn writer(&self) -> AnyConnection {
        let mut write = AnyConnection::connect(&self.url).await.unwrap();
        if self.engine == Engine::Sqlite {
            sqlx::query("PRAGMA busy_timeout = 120000").execute(&mut write).await.unwrap();
        }
        write
    }

    pub async fn execute(&self, statement: impl Into<String>) {
        let mut write = self.writer().await;
        sqlx::query(AssertSqlSafe(statement.into())).execute(&mut write).await.unwrap();
    }

    /// Changes the last byte of `text` in each entry that has it.
    pub async fn flip_a_bit_in_entries(&self, text: &[u8]) {
        let mut write = self.writer().await;
        let rows = sqlx::query_as::<_, (i64, Vec<u8>)>("SELECT position, body FROM entries");
        for (position, mut body) in rows.fetch_all(&mut write).await.unwrap() {
            let Some(at) = body.windows(text.len()).position(|it| it == text) else { continue };
            body[at + text.len() - 1] ^= 1;
            let update = sqlx::query("UPDATE entries SET body = $1 WHERE position = $2");
            update.bind(body).bind(position).execute(&mut write).await.unwrap();
        }
    }

    /// Every row of the archive and the history, in order.
    pub async fn rows(&self) -> Vec<String> {
        sqlx::any::install_default_drivers();
        let (mut read, mut all) = (AnyConnection::connect(&self.url).await.unwrap(), Vec::new());
        for table in
            "archive crossings nodes gaps entries terms terms_copy stats history_gaps".split(' ')
        {
            let select = AssertSqlSafe(format!("SELECT * FROM {table} ORDER BY 1, 2"));
            for row in sqlx::query(select).fetch_all(&mut read).await.unwrap() {
                let field = |nth| match row.try_get::<i64, _>(nth) {
                    Ok(number) => number.to_string(),
                    Err(_) => format!("{:?}", quay_state::Blob::from(row.get::<Vec<u8>, _>(nth))),
                };
                all.push(format!(
                    "{table} {}",
                    Vec::from_iter((0..row.len()).map(field)).join(" ")
                ));
            }
        }
        all
    }

    fn run(&self, program: &str, arguments: &[&str]) {
        let output = self.command(program).args(arguments).output();
        let output = output.expect("PostgreSQL is not installed: run scripts/setup");
        assert!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr));
    }

    fn command(&self, program: &str) -> Command {
        let (folder, mut command) = (self.folder.path(), Command::new(program_path(program)));
        if folder.metadata().unwrap().uid() == NOBODY {
            command.uid(NOBODY).gid(NOBODY);
        }
        command.current_dir(folder).env_clear().env("PGDATA", folder.join("data"));
        command
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        if self.engine == Engine::Postgres {
            _ = self.command("pg_ctl").args(["stop", "--mode=immediate"]).output();
        }
    }
}

async fn carry(
    mut client: tokio::net::TcpStream,
    mut server: tokio::net::UnixStream,
    loses_a_commit: Arc<AtomicBool>,
) -> std::io::Result<()> {
    let (mut up, mut down) = (Vec::new(), Vec::new());
    while tokio::select! { it = client.read_buf(&mut up) => it?, it = server.read_buf(&mut down) => it? }
        > 0
    {
        if up.windows(6).any(|it| it == b"COMMIT") && loses_a_commit.swap(false, Ordering::Relaxed)
        {
            drop(server);
            return std::future::pending().await;
        }
        server.write_all(&std::mem::take(&mut up)).await?;
        client.write_all(&std::mem::take(&mut down)).await?;
    }
    Ok(())
}

/// Debian keeps the server's programs off the `PATH`.
fn program_path(name: &str) -> PathBuf {
    let versions = Path::new("/usr/lib/postgresql").read_dir().into_iter().flatten().flatten();
    let path = std::env::var_os("PATH").unwrap_or_default();
    let folders = versions.map(|it| it.path().join("bin")).chain(std::env::split_paths(&path));
    folders.map(|it| it.join(name)).find(|it| it.exists()).unwrap_or_else(|| name.into())
}
