//! `ferry wallet`: one command for each thing that a user does.

mod accounts;
mod amounts;
mod arguments;
mod asking;
mod cancelling;
mod crossings;
mod customers;
mod depositing;
mod ending;
mod estimates;
mod file;
mod invoice_arguments;
mod invoice_proofs;
mod invoice_report;
mod keyed;
mod known_invoices;
mod lock_arguments;
mod locking;
mod memory;
mod memos;
mod named;
mod needs;
mod old_requests;
mod on_keelchain;
mod outside;
mod overview;
mod paying_links;
mod payments;
mod policies;
mod policy_arguments;
mod proposal_file;
mod proposals;
mod receiving;
mod record;
mod replacing;
mod report;
mod requesting;
mod running;
mod session;
mod swap_arguments;
mod swapping;
mod timeouts;
mod trial;
mod unburied;
mod waits;
mod wording;

use std::{
    io::{IsTerminal, Read, read_to_string, stdin},
    path::Path,
    time::Duration,
};

use accounts::AccountCommand;
pub use amounts::parse_coins;
use anyhow::Context;
use arguments::Target;
pub use arguments::{Arguments, Command, Deposit, Ledger, Making, Payee, Replace, Size, Withdraw};
pub use asking::confirm;
use bip39::Mnemonic;
use ending::Undelivered;
pub use file::WalletFile;
use invoice_arguments::InvoiceCommand;
use lock_arguments::LockCommand;
use needs::Needs;
pub use network_file::NetworkOptions;
use node_runtime::Passphrase;
use policy_arguments::{PolicyCommand, Unsigned};
use quay_state::AccountAddress;
use replacing::Aim;
use report::Report;
use serde_json::json;
use session::Session;
pub use waits::describe_wait;

use crate::{Bridge, coins, words};

const WORDS_BYTES_MAX: u64 = 65_536;
/// How long owners have to sign a request: over a weekend.
const VALID_HOURS: u64 = 72;

/// Runs the process's command, and prints its result. One that has paid ends the process.
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let as_json = arguments.json;
    perform(arguments, true).await.inspect_err(|error| {
        if as_json {
            let undelivered = error.downcast_ref::<Undelivered>();
            let mut json = undelivered.map_or(json!({}), |it| it.0.json.clone());
            json["error"] = format!("{error:#}").into();
            println!("{json}");
        }
    })
}

/// Runs a command other than `swap` as one step of a program, which no later command is a retry of.
pub async fn run_as_step(arguments: Arguments) -> anyhow::Result<()> {
    perform(arguments, false).await
}

async fn perform(arguments: Arguments, may_be_retried: bool) -> anyhow::Result<()> {
    let Arguments { wallet, network, json, yes, no_wait, again, id, unsigned, command } = arguments;
    let Unsigned { unsigned, valid_hours } = unsigned;
    anyhow::ensure!(
        unsigned.is_some() || valid_hours.is_none(),
        "--valid-hours goes with --unsigned"
    );
    // Only Quay has payment keys and accounts with several owners.
    let command = if id.is_some() || unsigned.is_some() { command.on_quay()? } else { command };
    let report = match command {
        command if let Some(path) = &unsigned => {
            anyhow::ensure!(id.is_none(), "--unsigned needs no --id: its file lands only once");
            let lifetime = Duration::from_hours(valid_hours.unwrap_or(VALID_HOURS));
            let mut session = Session::open(&wallet, network.load()?, false)?;
            session.online().await?.propose(command, path, lifetime).await?
        }
        Command::Key => {
            let key = network.address_of(WalletFile::load(&wallet)?.1.account.public_key());
            Report { text: key.to_string(), json: json!({ "key": key }) }
        }
        Command::Sign { file } => {
            proposal_file::sign(&file, &WalletFile::load(&wallet)?.1.account, !yes)?
        }
        Command::Submit { files } => proposals::submit(network.load()?, &files).await?,
        Command::Addresses(addresses) => addresses.run(network.load()?).await?,
        Command::Invoice(InvoiceCommand::Show { invoice }) => {
            invoice_proofs::show(&Bridge::new(network.load()?)?, &invoice).await?
        }
        Command::Invoice(InvoiceCommand::Prove { invoice, file }) => {
            invoice_proofs::prove(&Bridge::new(network.load()?)?, &invoice, &file).await?
        }
        Command::Invoice(InvoiceCommand::Check { file, invoice, offline }) => {
            invoice_proofs::check(&Bridge::new(network.load()?)?, &file, invoice, offline).await?
        }
        Command::Account(AccountCommand::Open { number, file }) => {
            let keys = accounts::open(&wallet, number, &file)?;
            Report::identity(network.address_of(keys.account.id()), &keys)
        }
        Command::Lock(LockCommand::Secret) => locking::new_secret(),
        Command::Lock(LockCommand::Show { lock }) => {
            locking::show(&Bridge::new(network.load()?)?, lock).await?
        }
        Command::Lock(LockCommand::Unlock { lock, secret }) => {
            locking::unlock(&Bridge::new(network.load()?)?, lock, secret).await?
        }
        Command::New(making) => {
            let needs = needs_of(&making);
            let mnemonic = needs.new_mnemonic();
            make(&wallet, &network, &mnemonic, making)?.with_mnemonic(&mnemonic, needs)
        }
        Command::Restore(making) => restore(&wallet, &network, making)?,
        Command::Encrypt => set_passphrase(&wallet, true)?,
        Command::Decrypt => set_passphrase(&wallet, false)?,
        Command::Swap(command) => {
            anyhow::ensure!(
                id.is_none(),
                "a swap takes no --id: run the same command again to finish it"
            );
            let mut session = Session::open(&wallet, network.load()?, !no_wait)?;
            (session.asked.again, session.asks_first) = (again, !yes);
            return swapping::run(session, command, json).await;
        }
        command => {
            let mut session = Session::open(&wallet, network.load()?, !no_wait)?;
            (session.asked.again, session.asks_first) = (again, !yes);
            if let Some(id) = &id {
                let is_on_quay = !matches!(command, Command::Pay { .. } | Command::Deposit(_));
                session.name_payment(id, command.order()?, is_on_quay)?;
            } else if may_be_retried {
                session.repeats = command.repeated_as().map(|order| session.repeats_of(&order));
            }
            let report = match session.earlier_result().await? {
                Some(report) => report,
                None => {
                    if let Some(id) = &id {
                        session.check_new_id(id).await?;
                    }
                    in_session(&mut session, command).await?
                }
            };
            return session.end(report, json);
        }
    };
    report.print(json);
    Ok(())
}

async fn in_session(session: &mut Session, command: Command) -> anyhow::Result<Report> {
    match command {
        Command::Address => session.new_address().await,
        Command::Account(AccountCommand::List) => session.list_accounts().await,
        Command::Request(asked) => session.request(asked).await,
        Command::Invoice(InvoiceCommand::List { all }) => session.list_invoices(all).await,
        Command::Invoice(InvoiceCommand::Close { invoice }) => {
            session.online().await?.close_invoice(invoice).await
        }
        Command::SendMany(payments) => session.online().await?.send_many(payments).await,
        Command::Lock(LockCommand::Make(asked)) => session.online().await?.make_lock(asked).await,
        Command::Lock(LockCommand::List) => session.online().await?.list_locks().await,
        Command::Lock(LockCommand::Decline { lock }) => session.online().await?.decline(lock).await,
        Command::Account(_)
        | Command::Lock(_)
        | Command::Swap(_)
        | Command::Invoice(_)
        | Command::New(_)
        | Command::Restore(_)
        | Command::Encrypt
        | Command::Decrypt
        | Command::Key
        | Command::Sign { .. }
        | Command::Submit { .. }
        | Command::Addresses(_) => {
            unreachable!("they need no session")
        }
        Command::Balance => session.balance().await,
        Command::Deposit(Deposit { amount: Some(size), quote: true, fee_cap, .. }) => {
            session.quote_deposit(size, fee_cap).await
        }
        Command::Deposit(deposit) => {
            session.online().await?.check_refund_key().await?.deposit(deposit).await
        }
        Command::Send { amount, to, memo } => session.online().await?.send(to, amount, memo).await,
        Command::Withdraw(withdraw) => session.online().await?.withdraw(withdraw).await,
        Command::Pay { payee, on, psbt } => session.pay_link(payee, on, psbt).await,
        Command::Status { all } => session.status(all).await,
        Command::Bump { replace, from_amount: false } => session.replace(Aim::Pay, replace).await,
        Command::Bump { replace, .. } => session.replace(Aim::PayLess, replace).await,
        Command::Cancel(Replace { target: Some(Target::Withdrawal(id)), fee_rate, psbt }) => {
            anyhow::ensure!(
                fee_rate.is_none() && !psbt,
                "a withdrawal is cancelled on Quay, with no fee and no PSBT"
            );
            session.online().await?.cancel_withdrawal(id).await
        }
        Command::Cancel(replace) => session.replace(Aim::Cancel, replace).await,
        Command::Refund { trial: true, .. } => session.export_trial(),
        Command::Refund { fee_rate, psbt, range, .. } => {
            session.refund(fee_rate, psbt, range).await
        }
        Command::Reclaim { from_vault, fee_rate } => {
            session.online().await?.reclaim(from_vault, fee_rate).await
        }
        Command::Descriptors => session.descriptors().await,
        Command::Broadcast { psbt } => session.broadcast(&psbt).await,
        Command::Policy(PolicyCommand::Show) => session.online().await?.show_policy().await,
        Command::Policy(PolicyCommand::Set(asked)) => {
            let policy = session.policy_from(asked)?;
            session.online().await?.set_policy(policy).await
        }
        Command::Rotate(rotation) => {
            let policy = session.online().await?.policy_after(&rotation).await?;
            session.set_policy(policy).await
        }
    }
}

fn needs_of(making: &Making) -> Needs {
    Needs { account: making.account.is_some(), signer: making.signer.is_some() }
}

fn restore(path: &Path, network: &NetworkOptions, making: Making) -> anyhow::Result<Report> {
    let (mnemonic, given) = (read_words()?, needs_of(&making));
    let needs = Needs::of(&mnemonic);
    if let Some(options) = needs.missing_from(given) {
        anyhow::bail!(
            "these words were made with {options}; give `restore` the same, or it would open \
             another wallet"
        );
    }
    let report = make(path, network, &mnemonic, making)?;
    if needs == Needs::default() && given == needs {
        eprintln!(
            "If an earlier release made these words with --account or --signer, this is another \
             wallet, and will lack your coins. Restore them with the same option."
        );
        eprintln!("These words may have more accounts, which `ferry wallet account list` finds.");
    }
    Ok(report)
}

fn make(
    path: &Path,
    network: &NetworkOptions,
    mnemonic: &Mnemonic,
    making: Making,
) -> anyhow::Result<Report> {
    WalletFile::check_absent(path)?;
    let passphrase = (!making.no_passphrase).then(|| Passphrase::choose(path)).transpose();
    let passphrase = passphrase.context("the wallet needs a passphrase, or --no-passphrase")?;
    if making.signer.is_some() {
        eprintln!("Keep the descriptor with the words: `restore` needs the same --signer.");
    }
    let outside = (making.signer, making.account.map(AccountAddress::id));
    let keys = WalletFile::create_with(path, mnemonic, passphrase.as_ref(), outside)?;
    let key = network.address_of(keys.account.public_key());
    let mut report = Report::identity(making.account.unwrap_or(key), &keys);
    if making.account.is_some() {
        eprintln!("Keep the account with the words: `restore` needs the same --account.");
        report.text += &format!("\nThis wallet's key:  {key}");
        report.json["key"] = json!(key);
    }
    Ok(report)
}

fn set_passphrase(path: &Path, is_wanted: bool) -> anyhow::Result<Report> {
    let _lock = WalletFile::lock(path)?;
    let mut file = WalletFile::read(path)?;
    anyhow::ensure!(
        !(is_wanted && file.is_encrypted() && Passphrase::is_in_a_file()),
        "the passphrase is as it was, since FERRY_PASSPHRASE_FILE would give both the old and the \
         new; unset it, or `decrypt` with the old and then `encrypt` with the new"
    );
    let mnemonic = file.mnemonic(path)?;
    let choose = || {
        eprintln!("Choose the new passphrase.");
        Passphrase::choose(path)
    };
    file.set_mnemonic(&mnemonic, is_wanted.then(choose).transpose()?.as_ref());
    file.save(path)?;
    let text = match is_wanted {
        true => "The wallet's words are encrypted. Older copies of its file are as they were.",
        false => "The wallet's words are no longer encrypted.",
    };
    Ok(Report { text: text.into(), json: json!({ "encrypted": is_wanted }) })
}

/// Reads a mnemonic from all of standard input, hidden if that is a terminal.
fn read_words() -> anyhow::Result<Mnemonic> {
    let text = match stdin().is_terminal() {
        true => type_words()?,
        false => read_to_string(stdin().take(WORDS_BYTES_MAX + 1))
            .context("can't read the words, which must be UTF-8 text")?,
    };
    anyhow::ensure!(text.len() as u64 <= WORDS_BYTES_MAX, "that is far longer than any words");
    Ok(words::mnemonic_in(&text)?)
}

/// It takes two empty lines to end the words, since pasted ones may have one between their halves.
fn type_words() -> std::io::Result<String> {
    let mut text = String::new();
    while !text.ends_with("\n\n\n") {
        let prompt = match words::count_in(&text) {
            0 => "Type or paste the wallet's words (hidden): ".into(),
            count if text.ends_with("\n\n") => format!("Press Enter again if it has {count}: "),
            count => format!("That is {count} so far. Type the rest, or press Enter: "),
        };
        text += &(rpassword::prompt_password(prompt)? + "\n");
    }
    Ok(text)
}
