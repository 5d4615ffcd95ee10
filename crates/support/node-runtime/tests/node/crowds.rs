//! A server that is full of strangers, none of whom is greedier than the others.

use std::net::SocketAddr;
use std::sync::Arc;

use axum::{Router, routing::get};
use node_runtime::{Credentials, Limits, Monitor, Shutdown};
use rustix::process::{Resource, Rlimit, setrlimit};
use tls::member::{Expected, Keypair};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::Notify;

const BLOCK_BYTES: usize = 256 << 10;
/// More than either limit has room for.
const STRANGERS: u8 = 150;

struct Server {
    address: SocketAddr,
    member: Keypair,
    has_a_sitter: Arc<Notify>,
    stand_up: Shutdown,
}

impl Server {
    fn start(limits: Limits) -> Self {
        let member = Keypair::from_seckey_slice(&bitcoin::key::Secp256k1::new(), &[1; 32]).unwrap();
        let key = member.x_only_public_key().0;
        let recognise = move |proven| (proven == key).then(|| ("operator 7".to_owned(), 1));
        let (has_a_sitter, stand_up) = (Arc::new(Notify::new()), Shutdown::new());
        let (seated, released) = (has_a_sitter.clone(), stand_up.clone());
        let sit = async move || {
            seated.notify_one();
            released.cancelled().await;
        };
        let routes = Router::new()
            .route("/sit", get(sit))
            .route("/block", get(async || vec![7; BLOCK_BYTES]))
            .merge(Monitor::new("test").router());
        let listener = node_runtime::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        let own = Credentials::of_member(None, member, recognise);
        tokio::spawn(node_runtime::serve_within(limits, listener, own, routes, Shutdown::new()));
        Self { address, member, has_a_sitter, stand_up }
    }

    /// Strangers with an address each, whose calls don't end.
    async fn crowd(&self, subnet: u8) -> Vec<TcpStream> {
        let mut crowd = Vec::new();
        for host in (1..=STRANGERS).rev() {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, subnet, host], 0).into()).unwrap();
            let mut stranger = socket.connect(self.address).await.unwrap();
            let _dropped_already = stranger.write_all(b"GET /sit HTTP/1.1\r\n\r\n").await;
            tokio::select! {
                () = self.has_a_sitter.notified() => {}
                _turned_away = stranger.read_u8() => {}
            }
            crowd.push(stranger);
        }
        crowd
    }

    /// A member's call, on a new connection.
    fn call(&self, path: &str) -> reqwest::RequestBuilder {
        let http = tls::member::client(self.member, Expected::Anyone).build().unwrap();
        http.get(format!("https://{}{path}", self.address))
    }
}

async fn serves_health_and_members_within(limits: Limits) {
    let server = Server::start(limits);
    let following = tokio::spawn(server.call("/sit").send());
    server.has_a_sitter.notified().await;

    let _crowd = server.crowd(1).await;
    let health = tls::client().build().unwrap().get(format!("http://{}/health", server.address));
    assert_eq!(health.send().await.unwrap().status(), 200);

    // The last of these has the member's own address.
    let _more = server.crowd(0).await;
    let block = server.call("/block").send().await.unwrap().bytes().await.unwrap();
    assert_eq!(block.len(), BLOCK_BYTES);
    server.stand_up.cancel();
    assert_eq!(following.await.unwrap().unwrap().status(), 200);
}

#[tokio::test]
async fn a_server_with_no_memory_left_answers_health_and_members_old_and_new() {
    serves_health_and_members_within(Limits { budget_bytes: 3 << 20, ..Limits::MEMBER }).await;
}

#[tokio::test]
async fn a_server_with_no_connections_left_answers_health_and_members_old_and_new() {
    serves_health_and_members_within(Limits { connections: 32, ..Limits::MEMBER }).await;
}

/// It lowers a limit of the whole process, so it needs one to itself, as nextest gives it.
#[tokio::test]
async fn idle_connections_leave_a_node_with_a_low_limit_files_of_its_own() {
    const FILES: u64 = 256;
    let server = Server::start(Limits::MEMBER);
    // The callers' ends go above the limit, as if they were another process's.
    let connect = |_| {
        let socket = std::net::TcpStream::connect(server.address).unwrap();
        std::net::TcpStream::from(rustix::io::fcntl_dupfd_cloexec(socket, FILES as i32).unwrap())
    };
    let mut idle = Vec::from_iter((0..2 * FILES).map(connect));
    setrlimit(Resource::Nofile, Rlimit { current: Some(FILES), maximum: Some(FILES) }).unwrap();

    let last = idle.pop().unwrap();
    last.set_nonblocking(true).unwrap();
    let mut last = TcpStream::from_std(last).unwrap();
    last.write_all(b"GET /health HTTP/1.1\r\n\r\n").await.unwrap();
    let keep_opening = async {
        while tempfile::tempfile().is_ok() {
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        first = last.read_u8() => assert_eq!(first.unwrap(), b'H'),
        () = keep_opening => panic!("the node can open no file"),
    }
}
