//! Taking a peer's blocks and waiting transactions.

use super::peer::{Failure, Peer, RETRY_PAUSE};
use crate::gossip::{NEWS_PATH, News, NewsRequest, Position};
use crate::service::{Link, Service};
use std::sync::Arc;
use tokio::task::spawn_blocking;

pub(super) async fn run(service: Arc<Service>, peer: Peer) {
    let (mut links, mut heard, mut has_warned) = (service.link.subscribe(), None, false);
    loop {
        let Link { is_cut, lag_blocks } = *links.borrow_and_update();
        let news = tokio::select! {
            biased;
            _ = links.changed() => continue,
            news = ask(&service, &peer, lag_blocks, heard), if !is_cut => news,
        };
        match async { take(&service, news?, heard).await }.await {
            Ok(position) => (heard, has_warned) = (Some(position), false),
            Err(error) => {
                if !std::mem::replace(&mut has_warned, true) {
                    let peer = peer.url.origin().ascii_serialization();
                    tracing::warn!(peer, %error, "can't follow a peer");
                }
                tokio::time::sleep(RETRY_PAUSE).await;
            }
        }
    }
}

async fn ask(
    service: &Arc<Service>,
    peer: &Peer,
    lag_blocks: u32,
    heard: Option<Position>,
) -> Result<News, Failure> {
    let service = service.clone();
    let request = spawn_blocking(move || {
        let ledger = service.ledger.read();
        let (height, locator) = (ledger.chain().tip().height, ledger.chain().locator());
        NewsRequest { height, locator, lag_blocks, heard }
    });
    peer.post(NEWS_PATH, &request.await?).await
}

/// Returns how far the peer's mempool has now been read.
async fn take(
    service: &Arc<Service>,
    news: News,
    heard: Option<Position>,
) -> Result<Position, Failure> {
    let (service, position) = (service.clone(), news.position);
    spawn_blocking(move || {
        service.hear(news)?;
        // A peer that has restarted has lost what it was sent.
        if heard.is_some_and(|it| it.life != position.life) {
            service.relay_mempool();
        }
        Ok(position)
    })
    .await?
}
