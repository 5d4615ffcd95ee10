//! Whose keys the service makes customers' addresses from.

use super::firm::{Firm, Server, until};

#[tokio::test(flavor = "multi_thread")]
async fn no_address_depends_on_an_outside_signer_that_has_signed_no_trial() {
    let firm = Firm::start().await;
    let (device, cold) = (firm.town.user("device").await, firm.town.user("cold").await);
    let user = firm.town.user_with_signer("untried", &device).await;
    for options in [String::new(), format!(" --refund-descriptor {}", device.keys().descriptor)] {
        let command = format!("serve --listen 127.0.0.1:0{options}");
        let refusal = tokio::select! {
            refusal = user.fail(&command) => refusal,
            () = until(async || has_token(&user.file("")).then_some(())) => panic!("it serves"),
        };
        assert!(refusal.contains("refund --trial"), "{refusal}");
    }
    // The refusals fixed no descriptor, and another's needs no trial by this wallet.
    let other = format!("--refund-descriptor {}", cold.keys().descriptor);
    Server::start(&user, &other).await.stop().await;
    Server::start(&user, "").await.stop().await;
}

/// The service makes its tokens just before it listens.
fn has_token(folder: &str) -> bool {
    let mut files = std::fs::read_dir(folder).unwrap().flatten();
    files.any(|it| it.path().extension().is_some_and(|it| it == "token"))
}
