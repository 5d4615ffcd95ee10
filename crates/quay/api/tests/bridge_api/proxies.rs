//! A node behind a web server.

use std::time::Duration;

use quay_client::{Client, Options};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};

use crate::served::Served;

fn serve(routes: axum::Router) -> std::net::SocketAddr {
    let listener = node_runtime::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(node_runtime::serve(listener, routes, node_runtime::Shutdown::new()));
    address
}

async fn assert_is_read(mut served: Served, url: String) {
    served.catch_up().await;
    let options = Options { timeout: Duration::from_secs(30), ..Options::default() };
    let client = Client::with_options(served.replica.network().clone(), [url], options).unwrap();
    assert_eq!(client.refresh_if_up().await.unwrap(), served.replica.head().height());
}

#[tokio::test]
async fn a_client_keeps_the_path_of_a_url() {
    for path in ["/quay", "/quay/"] {
        let served = Served::new();
        let address = serve(axum::Router::new().nest("/quay", served.router.clone()));
        assert_is_read(served, format!("http://{address}{path}")).await;
    }
}

#[tokio::test]
async fn a_client_reads_through_a_proxy_that_speaks_only_http_1() {
    let served = Served::new();
    let node = serve(served.router.clone());
    let pass = move |mut caller: TcpStream| async move {
        let mut start = [0; 2];
        caller.peek(&mut start).await?;
        if &start == b"PR" {
            return caller.write_all(b"HTTP/1.1 400 Bad Request\r\n\r\n").await;
        }
        let mut node = TcpStream::connect(node).await?;
        tokio::io::copy_bidirectional(&mut caller, &mut node).await.map(drop)
    };
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", proxy.local_addr().unwrap());
    tokio::spawn(async move {
        loop {
            tokio::spawn(pass(proxy.accept().await.unwrap().0));
        }
    });
    assert_is_read(served, url).await;
}

#[tokio::test]
async fn a_proxy_is_told_not_to_hold_a_stream_back() {
    let answer = Served::new().call("/v1/blocks/updates").await;
    assert_eq!(answer.status(), 200);
    assert_eq!(answer.headers()["x-accel-buffering"], "no");
}
