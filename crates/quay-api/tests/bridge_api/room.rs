//! What the limits and the quote say of the lanes' room.

use axum::body::to_bytes;
use axum::http::StatusCode;
use rehearsal::world::{World, coins};

use crate::served::Served;

const QUOTE: &str =
    "quotes/withdrawal?amount=100000000&address=bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080";

#[tokio::test]
async fn a_full_backlog_shows_beforehand_and_so_does_a_bridge_on_which_nobody_pays() {
    let mut served = Served::of(World::with(|settings| settings.batch_max = coins(5)));
    assert_eq!(served.get("limits").await["withdrawal_room"], coins(60).to_sat());
    assert_eq!(served.get(QUOTE).await["operators_paying"], true);

    served.world.withdraw(coins(60));
    let limits = served.get("limits").await;
    assert_eq!(limits["withdrawal_room"], 0);
    assert_eq!(limits["withdrawal_max"], coins(60).to_sat());
    let (parts, body) = served.call(QUOTE).await.into_parts();
    let problem = to_bytes(body, usize::MAX).await.unwrap();
    assert_eq!(parts.status, StatusCode::UNPROCESSABLE_ENTITY);
    assert!(String::from_utf8_lossy(&problem).contains("try again after the next Keelchain block"));

    served.world.mine(7);
    assert_eq!(served.get(QUOTE).await["operators_paying"], false);
}
