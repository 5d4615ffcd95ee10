//! A Keelchain node that suggests an absurd fee, or mines at an awkward moment.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bitcoin::{Amount, Transaction, TxOut};
use keel_client::{Client, Controls};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use wallet::Keys;

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_costs_no_more_than_the_cap_whatever_the_node_suggests() -> anyhow::Result<()> {
    let node = keelchain::Node::start(keelchain::Config::for_tests())?;
    let (keelchain, controls) = (Client::new(node.rpc_url()), Controls::new(node.control_url()));
    let keys = Keys::from_mnemonic(&bip39::Mnemonic::from_entropy(&[0; 16])?);
    let own = |value| TxOut { value, script_pubkey: keys.script() };
    controls.fund(&[own(Amount::ONE_BTC)]).await?;
    controls.set_strangers(1.0, 1_000.0).await?;
    controls.mine(1).await?;
    assert!(keelchain.fee_rate().await?.to_sat_per_vb_floor() > 2_000);

    let payment = wallet::payment(&keelchain, &keys, vec![own(Amount::ONE_BTC / 2)]).await?;
    let fee = Amount::ONE_BTC - payment.output.iter().map(|it| it.value).sum();
    assert!(fee.to_sat() <= 1_000 * payment.vsize() as u64, "{fee}");
    Ok(())
}

/// The address of a way to `node` on which, just before the `nth` call, `payment` is sent or else a
/// block is mined.
async fn meddling_before(
    nth: usize,
    node: &keelchain::Node,
    payment: Option<Transaction>,
) -> anyhow::Result<String> {
    let keelchain = Client::new(node.rpc_url());
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let (address, controls) = (listener.local_addr()?, Controls::new(node.control_url()));
    let upstream = node.rpc_url().to_string().replace("http://", "");
    let calls = Arc::new(AtomicUsize::new(0));
    let pass_on = async move |caller: TcpStream| {
        let (mut from_caller, mut to_caller) = caller.into_split();
        let (mut from_node, mut to_node) = TcpStream::connect(upstream).await?.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_node, &mut to_caller).await });
        let mut buffer = [0; 4_096];
        while let length @ 1.. = from_caller.read(&mut buffer).await? {
            if buffer[..length].starts_with(b"POST") && calls.fetch_add(1, Relaxed) == nth {
                match &payment {
                    Some(payment) => _ = keelchain.send(payment).await?,
                    None => _ = controls.mine(1).await?,
                }
            }
            to_node.write_all(&buffer[..length]).await?;
        }
        anyhow::Ok(())
    };
    tokio::spawn(async move {
        while let Ok((caller, _)) = listener.accept().await {
            tokio::spawn(pass_on.clone()(caller));
        }
    });
    Ok(address.to_string())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_balance_has_its_change_once_whenever_a_block_comes() -> anyhow::Result<()> {
    check_balance_amid(false).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_balance_has_its_change_whenever_another_program_pays() -> anyhow::Result<()> {
    check_balance_amid(true).await
}

async fn check_balance_amid(is_paid_meanwhile: bool) -> anyhow::Result<()> {
    for nth in 0..6 {
        let node = keelchain::Node::start(keelchain::Config::for_tests())?;
        let keelchain = Client::new(node.rpc_url());
        let keys = Keys::from_mnemonic(&bip39::Mnemonic::from_entropy(&[0; 16])?);
        let own = |value| TxOut { value, script_pubkey: keys.script() };
        Controls::new(node.control_url()).fund(&[own(Amount::ONE_BTC)]).await?;
        let payment = wallet::payment(&keelchain, &keys, vec![own(Amount::ONE_BTC / 2)]).await?;
        if !is_paid_meanwhile {
            keelchain.send(&payment).await?;
        }

        let meanwhile = is_paid_meanwhile.then(|| payment.clone());
        let way = Client::new(meddling_before(nth, &node, meanwhile).await?);
        let (confirmed, arriving) = wallet::balance(&way, &keys).await?;
        let held = match keelchain.transaction(payment.compute_txid()).await? {
            Some(_) => payment.output.iter().map(|it| it.value).sum(),
            None => Amount::ONE_BTC,
        };
        assert_eq!(confirmed + arriving, held, "with a change before call {nth}");
    }
    Ok(())
}
