//! Invoices: one exact payment before the expiry, and a row that proves it.

use quay_state::{InvoiceRefusal::*, *};

use crate::ledger::{FEE, Ledger, NETWORK, START_S};

const EXPIRY_S: u32 = START_S + 900;
const RETENTION_S: u32 = INVOICE_RETENTION.as_secs() as u32;
const ASKED: Amount = Amount::from_sat(50);

fn shop() -> AccountId {
    AccountKey::from_seed([9; 32]).id()
}

fn invoice() -> Invoice {
    Invoice::new(AccountAddress::new(shop(), true), ASKED, Expiry(EXPIRY_S), b"order 7").unwrap()
}

fn asking(ledger: &Ledger, action: Action) -> Request {
    let nonce = ledger.nonces().highest().map_or(0, |nonce| nonce.0 + 1);
    Request { fee: FEE * 4, action, ..ledger.request(nonce, u32::MAX) }
}

/// The outcomes of `requests` in one block.
fn land(ledger: &mut Ledger, (height, time_s): (u64, u32), requests: &[Request]) -> Vec<Outcome> {
    let slot = Slot::new(QuayHeight(height), u64::from(time_s) * 1_000, SequencerIndex(0));
    let body = Body { facts: None, requests: requests.into() };
    let effects = Execution::run(&ledger.state, slot, &body).unwrap();
    ledger.state = effects.state;
    effects.outcomes.into_iter().map(|(_, outcome)| outcome).collect()
}

fn ask(ledger: &mut Ledger, time_s: u32, action: Action) -> Outcome {
    let request = asking(ledger, action);
    land(ledger, (1, time_s), &[request]).remove(0)
}

fn refused(why: InvoiceRefusal) -> Outcome {
    Outcome::Refused(why.into())
}

/// By the stored row, as a client works it out.
fn state_of(ledger: &Ledger, invoice: &Invoice) -> InvoiceState {
    let row = ledger.state.read(invoice.row().bytes()).map(|row| codec::decode(&row).unwrap());
    invoice.state(row, ledger.state.time_ms)
}

#[test]
fn only_the_first_of_two_payers_in_one_block_pays() {
    let (mut ledger, rival) = (Ledger::new(), AccountKey::from_seed([3; 32]).id());
    ask(&mut ledger, START_S, Action::transfer(rival, Amount::from_sat(100)));
    let first = asking(&ledger, invoice().payment());
    let shouted =
        Action::Transfer { to: shop(), amount: ASKED, memo: invoice().to_string().to_uppercase() };
    let second = Request { account: rival, action: shouted, ..first.clone() };
    let outcomes = land(&mut ledger, (5, EXPIRY_S - 1), &[first.clone(), second]);
    assert_eq!(outcomes, [Outcome::Accepted { number: None }, refused(AlreadyPaid)]);
    let (height, time_ms) = (QuayHeight(5), Expiry(EXPIRY_S - 1).time_ms());
    let payment = InvoicePayment { payer: first.account, request: first.id(), height, time_ms };
    assert_eq!(state_of(&ledger, &invoice()), InvoiceState::Paid(payment));
    let account = ledger.state.accounts.get(&shop()).unwrap();
    assert_eq!((account.balance, account.counts.transfers_in), (ASKED, 1));
}

#[test]
fn a_wrong_payment_moves_nothing_and_a_node_says_so_for_free() {
    let (mut ledger, code) = (Ledger::new(), invoice().to_string());
    let paying = |to, units, memo: &str| Action::Transfer {
        to,
        amount: Amount::from_sat(units),
        memo: memo.into(),
    };
    let for_real_coins = Invoice { payee: AccountAddress::new(shop(), false), ..invoice() };
    let far = Expiry(START_S + MAX_INVOICE_LIFETIME.as_secs() as u32 + 1);
    for (action, why) in [
        (paying(shop(), 49, &code), WrongAmount { asked: ASKED }),
        (paying(shop(), 51, &code), WrongAmount { asked: ASKED }),
        (paying(ledger.model.account, 50, &code), WrongPayee),
        (paying(shop(), 50, &code[..code.len() - 1]), Malformed),
        (paying(shop(), 50, &format!("{code} thanks")), Malformed),
        (for_real_coins.payment(), Malformed),
        (Invoice { amount: Amount::ZERO, ..invoice() }.payment(), Malformed),
        (Invoice { expiry_s: far, ..invoice() }.payment(), TooFarAhead),
        (Invoice { expiry_s: Expiry(START_S), ..invoice() }.payment(), Expired),
        (invoice().closing(), WrongPayee),
    ] {
        let screened = ledger.state.screen(&asking(&ledger, action.clone()));
        assert_eq!(screened, Err(Rejection::WouldBeRefused(why.into())));
        assert_eq!(ask(&mut ledger, START_S, action), refused(why));
    }
    assert_eq!((ledger.state.balance(&shop()), ledger.state.invoices.len()), (Amount::ZERO, 0));
    assert!(ask(&mut ledger, START_S, invoice().payment()).is_accepted());
}

#[test]
fn an_overdraft_leaves_the_invoice_open_and_a_refusal_leaves_the_key_free() {
    let (mut ledger, key) = (Ledger::new(), PaymentKey([5; 32]));
    let dear = Invoice { amount: Amount::MAX_MONEY, ..invoice() };
    assert!(!ask(&mut ledger, START_S, dear.payment()).is_accepted());
    assert_eq!(state_of(&ledger, &dear), InvoiceState::Open);
    assert!(ask(&mut ledger, START_S, invoice().payment().under(key)).is_accepted());
    let again = invoice().payment().under(PaymentKey([6; 32]));
    assert_eq!(ask(&mut ledger, START_S, again), refused(AlreadyPaid));
    assert_eq!(ledger.state.payment_keys.len(), 1);
}

#[test]
fn what_is_proven_never_paid_is_never_paid() {
    let mut ledger = Ledger::new();
    ledger.block_ms(Expiry(EXPIRY_S).time_ms() - 1, &[]).unwrap();
    assert_eq!(state_of(&ledger, &invoice()), InvoiceState::Open);
    assert_eq!(ask(&mut ledger, EXPIRY_S, invoice().payment()), refused(Expired));
    assert_eq!(state_of(&ledger, &invoice()), InvoiceState::NeverPaid { closed: false });

    let payee = AccountAddress::new(ledger.model.account, true);
    let own = Invoice { payee, expiry_s: Expiry(EXPIRY_S + 60), ..invoice() };
    assert!(ask(&mut ledger, EXPIRY_S, own.closing()).is_accepted());
    assert_eq!(state_of(&ledger, &own), InvoiceState::NeverPaid { closed: true });
    assert_eq!(ask(&mut ledger, EXPIRY_S, own.payment()), refused(Closed));
}

#[test]
fn a_paid_invoice_cannot_be_closed() {
    let mut ledger = Ledger::new();
    let own = Invoice { payee: AccountAddress::new(ledger.model.account, true), ..invoice() };
    assert!(ask(&mut ledger, START_S, own.payment()).is_accepted());
    assert_eq!(ask(&mut ledger, START_S, own.closing()), refused(AlreadyPaid));
}

#[test]
fn rows_go_after_their_retention_and_a_paid_invoice_then_reads_as_forgotten() {
    let mut ledger = Ledger::new();
    let expiring = |nth: u32| Invoice { expiry_s: Expiry(EXPIRY_S + nth), ..invoice() };
    for nth in 0..40 {
        assert!(ask(&mut ledger, START_S, expiring(nth).payment()).is_accepted());
    }
    for height in 1_000..1_000 + (1 << 16) {
        land(&mut ledger, (height, EXPIRY_S + RETENTION_S + 19), &[]);
    }
    assert_eq!(ledger.state.invoices.len(), 20);
    assert_eq!(state_of(&ledger, &expiring(19)), InvoiceState::Forgotten);
    assert!(matches!(state_of(&ledger, &expiring(20)), InvoiceState::Paid(_)));
    let late = ask(&mut ledger, EXPIRY_S + RETENTION_S + 19, expiring(19).payment());
    assert_eq!(late, refused(Expired));
}

#[test]
fn a_hot_key_keeps_to_its_payees_and_its_limit_and_refused_fees_count() {
    let (mut ledger, hot) = (Ledger::new(), AccountKey::from_seed([20; 32]));
    let (daily_limit, payees) = (Amount::from_sat(125), vec![Payee::Account(shop())]);
    let hot_key = Some(HotKey { key: hot.id(), daily_limit, payees });
    let policy = Policy { hot_key, ..Policy::of_one_key(ledger.model.account) };
    ask(&mut ledger, START_S, Action::SetPolicy(policy.into()));
    let own = Invoice { payee: AccountAddress::new(ledger.model.account, true), ..invoice() };
    let signed = |ledger: &Ledger, action| {
        let mut request = Request { signature: <_>::default(), ..asking(ledger, action) };
        hot.approve(NETWORK, &mut request);
        request
    };
    assert_eq!(ledger.state.admit(&signed(&ledger, own.payment())), Err(Rejection::Unauthorized));
    let another = Invoice { expiry_s: Expiry(EXPIRY_S + 1), ..invoice() };
    let outcomes = [own.closing(), invoice().payment(), invoice().payment(), another.payment()]
        .map(|action| {
            let request = signed(&ledger, action);
            land(&mut ledger, (1, START_S), &[request]).remove(0)
        });
    // Four fees of 8 and one payment of 50 leave 43.
    let over = Refusal::OverLimit { left: Amount::from_sat(43), amount: ASKED };
    assert!(outcomes[0].is_accepted() && outcomes[1].is_accepted());
    assert_eq!(outcomes[2..], [refused(AlreadyPaid), Outcome::Refused(over)]);
    assert_eq!(state_of(&ledger, &another), InvoiceState::Open);
}

#[test]
fn paying_and_closing_are_priced_by_their_bytes_and_their_row() {
    let ledger = Ledger::new();
    let longest = [0xff; MAX_REFERENCE_BYTES];
    let longest = Invoice::new(invoice().payee, ASKED, Expiry(EXPIRY_S), longest).unwrap();
    for action in [longest.payment(), longest.closing()] {
        let request = asking(&ledger, action);
        assert_eq!(ledger.state.required_fee(&request), Ok(longest.fee(FEE)));
        assert!(longest.fee(FEE) > FEE && request.work_us().1 > ledger.model.work_us().1);
    }
    let endless = asking(&ledger, Action::CloseInvoice { code: "q".repeat(MAX_MEMO_BYTES + 1) });
    assert_eq!(ledger.state.admit(&endless), Err(Rejection::MemoTooLong));
}

#[test]
fn a_refounding_keeps_the_payments_of_the_side_whose_balances_it_keeps() {
    let mut ledger = Ledger::new();
    let unpaid = ledger.state.clone();
    ask(&mut ledger, START_S, invoice().payment());
    let paid = ledger.state.clone();
    for (sides, rows) in [([paid.clone(), unpaid.clone()], 1), ([unpaid, paid], 0)] {
        let mut builder = GenesisBuilder::default();
        builder.inherit(&sides);
        let genesis = Genesis::new(sides[0].rules().clone(), builder.state());
        assert_eq!(genesis.state().unwrap().invoices.len(), rows);
    }
}

#[test]
fn a_code_has_one_spelling_and_any_typo_is_noticed() {
    for length in 0..=MAX_REFERENCE_BYTES {
        let made = Invoice::new(invoice().payee, ASKED, Expiry(1), vec![0; length]).unwrap();
        assert_eq!(made.to_string().parse(), Ok(made));
    }
    let code = invoice().to_string();
    for at in "tquayinv1".len()..code.len() {
        let other = if &code[at..=at] == "q" { "p" } else { "q" };
        for typo in [other, ""].map(|typed| [&code[..at], typed, &code[at + 1..]].concat()) {
            assert_eq!(Invoice::in_memo(&typo), Some(Err(BadInvoice::Mistyped)));
        }
    }
    for memo in ["", "invoice 7", "quayinv", "quayinvoice", "quayiné1"] {
        assert_eq!(Invoice::in_memo(memo), None);
    }
}

#[test]
fn a_tagged_address_is_no_account_and_its_memo_has_one_spelling() {
    let tagged = TaggedAddress { account: invoice().payee, tag: u64::MAX };
    assert_eq!(tagged.to_string().parse(), Ok(tagged));
    assert_eq!(tagged.to_string().parse::<AccountAddress>(), Err(BadAccount::Mistyped));
    let memos = [&tagged.memo(), "tag:0", "tag:07", "tag:+7", "tag:18446744073709551616", "7"];
    assert_eq!(memos.map(TaggedAddress::tag_in), [Some(u64::MAX), Some(0), None, None, None, None]);
}
