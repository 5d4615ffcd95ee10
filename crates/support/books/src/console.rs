//! The console: a web page that shows the node's books to whoever has its token.
//!
//! It only reads, so a stolen token moves no coins. It has a thread and a port of its own, and
//! nothing that goes wrong with it stops the node.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use axum::http::{HeaderMap, HeaderName, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router, routing::get};
use node_runtime::{Alarm, Monitor, Secret, Shutdown};

use crate::Statement;

const QUAY_IS_DOWN: &str =
    "Quay is down, or this node is cut off from it, so these figures may be out of date.";
const TOKEN_FILE: &str = "console-token";
/// The query that asks for every entry.
const WHOLE: &str = "whole";
/// The same, as CSV.
const CSV: &str = "csv";
const TOKEN_CHARACTERS: usize = 64;
/// Few, so that callers can't use up the files that the node's duties need.
const CONNECTIONS_MAX: usize = 32;
/// The first statement after a start reads the key's whole history.
const PATIENCE: Duration = Duration::from_secs(600);
const FILES: [(&str, &str, &str); 3] = [
    ("/", "text/html; charset=utf-8", include_str!("../page/index.html")),
    ("/console.js", "text/javascript", include_str!("../page/console.js")),
    ("/console.css", "text/css", include_str!("../page/console.css")),
];
const HEADERS: [(HeaderName, &str); 3] = [
    (header::CACHE_CONTROL, "no-store"),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (
        header::CONTENT_SECURITY_POLICY,
        "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
         img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
         require-trusted-types-for 'script'",
    ),
];

/// Where a node's console is, and where its token is kept.
#[derive(Debug, Clone)]
pub struct Console {
    listen: SocketAddr,
    token_file: PathBuf,
}

impl Console {
    /// The console that a node's configuration describes, if it has one.
    pub fn of(listen: Option<SocketAddr>, data_dir: &Path) -> Option<Self> {
        Some(Self { listen: listen?, token_file: data_dir.join(TOKEN_FILE) })
    }

    /// Serves until `shutdown`. `statement` is called for each caller that has the token, and gets
    /// `monitor`'s problems as its warnings.
    pub fn start<F>(
        self,
        shutdown: Shutdown,
        monitor: Monitor,
        statement: impl Fn() -> F + Clone + Send + Sync + 'static,
    ) where
        F: Future<Output = anyhow::Result<Statement>> + Send + 'static,
    {
        let statement = move || {
            let (statement, monitor) = (statement(), monitor.clone());
            async move {
                let statement = statement.await?;
                let problems = monitor.health().problems().into_iter();
                let plainly =
                    monitor.is_raised(Alarm::QuayStalled).then(|| QUAY_IS_DOWN.to_owned());
                let problems = problems.map(|it| format!("This node {it}."));
                let warnings = plainly.into_iter().chain(problems).collect();
                Ok(Statement { warnings, ..statement })
            }
        };
        let serve = move || {
            let router = router(&self.make_token()?, statement);
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(async {
                let listener = node_runtime::listen(self.listen)?;
                if !self.listen.ip().is_loopback() {
                    tracing::warn!("the console's token crosses the network in the clear");
                }
                tracing::info!(listen = %self.listen, "console started");
                node_runtime::serve_at_most(CONNECTIONS_MAX, listener, None, router, shutdown)
                    .await;
                anyhow::Ok(())
            })
        };
        let warn = |error| tracing::warn!(error = format!("{error:#}"), "there is no console");
        let thread = std::thread::Builder::new().name("console".to_owned());
        if let Err(error) = thread.spawn(move || serve().unwrap_or_else(warn)) {
            warn(error.into());
        }
    }

    /// The address that opens it in a browser. The token follows a `#`, so no log or proxy sees it.
    pub fn link(&self) -> anyhow::Result<String> {
        Ok(format!("{}/#{}", self.url(), self.read_token()?))
    }

    /// Asks the running node for its statement.
    pub async fn ask(&self) -> anyhow::Result<Statement> {
        self.ask_for(false).await
    }

    pub(crate) async fn ask_for(&self, whole: bool) -> anyhow::Result<Statement> {
        let url = format!("{}/books?{}", self.url(), if whole { WHOLE } else { "" });
        let http = tls::client().timeout(PATIENCE).build()?;
        let call = http.get(url).bearer_auth(self.read_token()?);
        let answer = call.send().await.context("the console doesn't answer")?;
        ensure!(answer.status().is_success(), "the console says: {}", answer.text().await?);
        Ok(answer.json().await?)
    }

    fn url(&self) -> String {
        let ip = match self.listen.ip() {
            IpAddr::V4(Ipv4Addr::UNSPECIFIED) => Ipv4Addr::LOCALHOST.into(),
            IpAddr::V6(Ipv6Addr::UNSPECIFIED) => Ipv6Addr::LOCALHOST.into(),
            ip => ip,
        };
        format!("http://{}", SocketAddr::new(ip, self.listen.port()))
    }

    fn read_token(&self) -> anyhow::Result<String> {
        let (file, text) = (self.token_file.display(), std::fs::read_to_string(&self.token_file));
        let text = text.with_context(|| format!("can't read {file}, which the node makes"))?;
        ensure!(text.trim().len() == TOKEN_CHARACTERS, "{file} is damaged");
        Ok(text.trim().to_owned())
    }

    fn make_token(&self) -> anyhow::Result<String> {
        self.read_token().or_else(|_| {
            let token = const_hex::encode(Secret::generate().derive("console"));
            let _unless_absent = std::fs::remove_file(&self.token_file);
            let made = node_runtime::create_file(&self.token_file, token.as_bytes(), 0o600);
            made.with_context(|| format!("can't write {}", self.token_file.display()))?;
            Ok(token)
        })
    }
}

fn router<F>(token: &str, statement: impl Fn() -> F + Clone + Send + Sync + 'static) -> Router
where
    F: Future<Output = anyhow::Result<Statement>> + Send + 'static,
{
    // These hashes compare in constant time.
    let expected = blake3::hash(format!("Bearer {token}").as_bytes());
    let books = async move |headers: HeaderMap, uri: Uri| {
        let given = headers.get(header::AUTHORIZATION).map(|it| blake3::hash(it.as_bytes()));
        if given != Some(expected) {
            return refusal();
        }
        let answer = statement().await.and_then(|all| in_form(all, uri.query()));
        match answer {
            Ok(answer) => (HEADERS, answer).into_response(),
            Err(error) => {
                (StatusCode::SERVICE_UNAVAILABLE, HEADERS, format!("{error:#}")).into_response()
            }
        }
    };
    let with_file = |router: Router, (path, kind, text)| {
        router.route(path, get(async move || (HEADERS, [(header::CONTENT_TYPE, kind)], text)))
    };
    FILES.into_iter().fold(Router::new().route("/books", get(books)), with_file)
}

fn in_form(statement: Statement, query: Option<&str>) -> anyhow::Result<Response> {
    Ok(match query {
        Some(WHOLE) => Json(statement).into_response(),
        Some(CSV) => {
            let mut text = Vec::new();
            statement.write_csv(&mut text)?;
            ([(header::CONTENT_TYPE, "text/csv")], text).into_response()
        }
        _ => Json(statement.abridged()).into_response(),
    })
}

fn refusal() -> Response {
    let challenge = [(header::WWW_AUTHENTICATE, "Bearer")];
    (StatusCode::UNAUTHORIZED, HEADERS, challenge, "that is not its token").into_response()
}
