//! An operator's books, against what a bridge in memory really did.

use bitcoin::{Amount, Transaction, TxOut};
use books::{Item, Line, Statement, units};
use crew::Crew;
use operator::{Bookkeeper, Policy};
use params::KeelHeight;
use quay_state::bridge::{BridgeAction, LotId, Tallied, WithdrawalId};
use quay_state::{Forge, State};
use testkit::world::{BOND, By, RATE, World, coins};
use tx_graph::output::{DepositOutput, KeyOutput};
use tx_graph::{Coin, DepositTerms, Draft, OperatorId, Payment};

const ME: By = By::Operator(0);

async fn books_since(founded_at: KeelHeight, state: &State, chain: keelchain::Ledger) -> Statement {
    let node = keelchain::Node::serving(chain).unwrap();
    let keelchain = keel_client::Client::new(node.rpc_url());
    let mut bookkeeper = Bookkeeper::new(OperatorId(0), Policy::default(), founded_at, keelchain);
    let first = bookkeeper.statement(state, quay_state::QuayHeight(0)).await.unwrap();
    assert_eq!(bookkeeper.statement(state, quay_state::QuayHeight(0)).await.unwrap(), first);
    first
}

async fn books(world: World) -> Statement {
    books_since(KeelHeight(0), &world.state, world.keelchain).await
}

/// The sum of an item's dated lines in the CSV.
fn dated(books: &Statement, item: &str) -> i64 {
    let mut csv = Vec::new();
    books.write_csv(&mut csv).unwrap();
    let lines = str::from_utf8(&csv).unwrap().lines().filter(|it| !it.starts_with(','));
    let cells = lines.filter_map(|it| Some(it.split_once(&format!(",{item},"))?.1));
    cells.map(|it| (it.parse::<f64>().unwrap() * 1e8).round() as i64).sum()
}

fn unexplained(books: &Statement) -> i64 {
    books.capital() - books.profit() - Line::sum(&books.funding)
}

fn wallet(world: &World) -> KeyOutput {
    KeyOutput::wallet(world.key(0))
}

fn miners_fee(world: &World, transaction: &Transaction) -> i64 {
    let spent =
        transaction.input.iter().map(|it| world.keelchain.chain().coin(&it.previous_output));
    let spent: Amount = spent.map(|it| it.unwrap().0.value).sum();
    units(spent - transaction.output.iter().map(|it| it.value).sum())
}

fn mine(world: &mut World, draft: Draft) {
    world.send(&world.signed(draft, 0).finish().unwrap());
    world.mine(1);
}

fn pay(world: &mut World, output: TxOut) -> Coin {
    let funding = vec![world.operator_coin(0)];
    let payment = Payment { funding, outputs: vec![output], fee_rate: RATE };
    let draft = payment.draft(&wallet(world)).unwrap();
    let coin = draft.coin(0).unwrap();
    mine(world, draft);
    coin
}

fn terms(world: &World) -> DepositTerms {
    DepositTerms::new(ME.key().id().0, world.key(0))
}

fn pay_migration_fee(world: &mut World) -> Coin {
    let (roster, refund_key) = (world.state.roster_id(), world.key(0));
    world.ask(ME, BridgeAction::OpenAddress { roster, refund_key, fast: false }).unwrap();
    let address = DepositOutput::new(world.state.latest_context(), &terms(world));
    let output = address.holding(coins(1) / 100);
    pay(world, output)
}

/// Sends a Payout whose coin has `spare` over the withdrawal's amount and the receipt.
fn front(world: &mut World, id: WithdrawalId, spare: u64) -> Transaction {
    let value = world.state.withdrawals.get(&id).unwrap().amount + Amount::from_sat(20_000 + spare);
    let funding = world.fund(wallet(world).script_pubkey().into(), value);
    world.mine(1);
    let payout = world.payout(0, world.batch_of(id), funding).unwrap();
    world.send(&payout);
    payout
}

fn withdraw_to_wallet(world: &mut World, by: By) -> WithdrawalId {
    let (script, amount) = (wallet(world).script_pubkey().into(), coins(1));
    let action = BridgeAction::Withdraw { script, amount, fee_max: amount };
    WithdrawalId(world.ask(by, action).unwrap().unwrap())
}

/// What miners get for a Payout of one withdrawal, with change.
fn payout_fee() -> u64 {
    let mut world = World::new();
    let id = world.withdraw(coins(1));
    let payout = front(&mut world, id, 1_000_000);
    miners_fee(&world, &payout).cast_unsigned()
}

#[tokio::test]
async fn change_that_is_less_than_a_batchs_fees_is_no_withdrawal() {
    for depth in [1, 6] {
        let mut world = World::with(|it| it.withdrawal_min = Amount::from_sat(330));
        let id = world.withdraw(coins(1));
        let payout = front(&mut world, id, payout_fee() + 400);
        assert_eq!(payout.output[3].value.to_sat(), 400);
        world.mine(depth);
        assert_eq!(books(world).await.get(Item::Fronted), units(coins(1)));
    }
}

#[tokio::test]
async fn a_last_withdrawal_to_the_payers_own_wallet_is_no_change() {
    for depth in [1, 6] {
        let mut world = World::new();
        let id = withdraw_to_wallet(&mut world, By::User);
        assert_eq!(front(&mut world, id, payout_fee()).output.len(), 3);
        world.mine(depth);
        assert_eq!(books(world).await.get(Item::Fronted), units(coins(1)));
    }
}

#[tokio::test]
async fn the_fees_of_its_owners_withdrawal_are_costs() {
    let mut world = World::new();
    world.endow(0, coins(3));
    let id = withdraw_to_wallet(&mut world, ME);
    front(&mut world, id, 1_000_000);
    world.mine(6);
    let fees = units(coins(2) - world.balance(ME));
    let books = books(world).await;
    assert_eq!(books.get(Item::MovedOnQuay), units(BOND + coins(2)));
    assert_eq!(dated(&books, "request_fees"), -fees);
}

#[tokio::test]
async fn an_earlier_bridges_payouts_are_payouts_and_its_upkeep_is_not_the_owners() {
    let mut world = World::new();
    let mut new = world.state.clone();
    // The state that is kept knows none of the next roster's scripts, as after a refounding.
    world.replace(0).unwrap();
    let id = world.withdraw(coins(5));
    let payout = front(&mut world, id, 1_000_000);
    assert_ne!(*payout.output[0].script_pubkey, *new.latest_context().baton().script_pubkey());
    let fee = miners_fee(&world, &payout);
    let upkeep = pay_migration_fee(&mut world).value;
    world.mine(6);
    new.keelchain = world.state.keelchain.clone();
    new.operators.update(&OperatorId(0), |it| it.bond += world.credit(0));
    let books = books_since(new.tip(), &new, world.keelchain).await;
    let figures =
        [Item::Fronted, Item::PayoutFees, Item::BumpFees, Item::PaidOut, Item::MovedOnQuay];
    assert_eq!(figures.map(|it| books.get(it)), [units(coins(5)), -fee, 0, 0, units(BOND)]);
    assert_eq!([unexplained(&books), dated(&books, "unexplained")], [-units(upkeep); 2]);
    let age = books.block - books.entries.last().unwrap().block;
    assert_eq!(books.periods.last().unwrap().blocks, age, "the profit is of both bridges");
}

#[tokio::test]
async fn a_payout_that_quay_never_credited_is_not_money_that_the_owner_took() {
    let mut world = World::new();
    world.earn(0, coins(1));
    let (mut other_side, credited) = (world.state.clone(), world.credit(0));
    world.earn(0, coins(2));
    other_side.keelchain = world.state.keelchain.clone();
    let lacking = units(world.credit(0) - credited);
    let books = books_since(KeelHeight(0), &other_side, world.keelchain).await;
    assert_eq!((books.get(Item::MovedOnQuay), unexplained(&books)), (units(BOND), -lacking));
    assert!(books.to_string().contains("Not explained"));
}

#[tokio::test]
async fn a_drain_that_refunds_a_migration_fee_takes_it_off_upkeep() {
    for has_other_coins in [true, false] {
        let mut world = World::new();
        let (fee, coin) = (pay_migration_fee(&mut world), world.operator_coin(0));
        world.mine(world.state.params().refund_blocks);
        let address = DepositOutput::new(world.state.latest_context(), &terms(&world));
        let mut inputs = vec![address.spend_by_refund(fee)];
        inputs.extend(has_other_coins.then(|| wallet(&world).spend(coin)));
        let drain = Draft::emptying(inputs, &world.user_script(), RATE).unwrap();
        let (cost, sent) = (drain.fee(), drain.coin(0).unwrap().value);
        mine(&mut world, drain);
        let books = books(world).await;
        assert_eq!(books.get(Item::PaidOut), -units(sent));
        assert_eq!(books.get(Item::Upkeep), if has_other_coins { 0 } else { -units(cost) });
        assert_eq!((books.get(Item::BumpFees), unexplained(&books)), (0, 0));
    }
}

#[tokio::test]
async fn a_migration_costs_only_what_is_not_minted_back() {
    for depth in [1, 6] {
        let mut world = World::new();
        world.join();
        let fee = pay_migration_fee(&mut world);
        world.sweep(fee);
        world.mine(depth);
        let minted = world.balance(ME);
        assert_eq!(minted > Amount::ZERO, depth == 6);
        let books = books(world).await;
        assert_eq!(books.get(Item::Upkeep), -units(fee.value - minted));
        assert_eq!(books.get(Item::MovedOnQuay), units(BOND));
    }
}

#[tokio::test]
async fn the_batons_of_new_lanes_are_upkeep() {
    let mut crew = Crew::new(4, 0, vec![coins(100); 2], coins(1_000));
    crew.keep_only(|id| id == 0);
    crew.world.state.fixed_lanes.remove(&());
    let before = crew.world.state.lanes.len();
    crew.run(10);
    let state = &crew.world.state;
    let (baton, added) = (units(state.settings().baton_value), state.lanes.len() - before);
    let books = books(crew.world).await;
    assert!(added > 0 && -books.get(Item::Upkeep) >= baton * added as i64, "{books}");
    assert!((1..baton).contains(&-books.get(Item::PayoutFees)), "{books}");
    assert_eq!((books.get(Item::MovedOnQuay), unexplained(&books)), (units(BOND), 0));
}

#[tokio::test]
async fn cashed_credit_is_a_dated_repayment() {
    let mut world = World::new();
    world.earn(0, coins(12));
    let credit = units(world.credit(0));
    world.cash_all(0);
    let books = books(world).await;
    assert_eq!(["cashed", "balance", "owed"].map(|it| dated(&books, it)), [credit, credit, 0]);
    assert_eq!(Line::sum(&books.turnover), units(coins(12)) + credit);
}

#[tokio::test]
async fn a_lost_bond_counts_in_the_last_day_only_for_a_day() {
    for (blocks_since, is_counted) in [(16, true), (170, false)] {
        let mut world = World::new();
        world.mine(150);
        let (_, claim) = world.claim(0, LotId(0));
        world.mine_alone(&claim);
        world.mine(blocks_since);
        assert_eq!(world.state.tally(ME.key().id(), Tallied::BondLost), BOND);
        let books = books(world).await;
        assert_eq!(books.periods[0].label, "Last day");
        assert_eq!(books.periods[0].profit_units <= -units(BOND), is_counted, "{books}");
        assert_eq!(dated(&books, "bond_lost"), -units(BOND));
    }
}

#[tokio::test]
async fn the_child_of_a_branch_is_a_fee_for_a_claim() {
    let mut crew = Crew::small();
    crew.keep_only(|id| id == 0);
    crew.batch(coins(100));
    crew.run(4);
    let before = books_since(KeelHeight(0), &crew.world.state, crew.world.keelchain.clone()).await;
    crew.world.keelchain.set_strangers(keelchain::Strangers::new(1.0, 3.0).unwrap());
    crew.run(12);
    let after = books(crew.world).await;
    let bumps = Vec::from_iter(after.entries.iter().filter(|it| it.what == "Fee bump"));
    assert!(!bumps.is_empty(), "{after}");
    assert!(bumps.iter().all(|it| it.changes[&Item::ClaimFees] == it.profit_units));
    assert_eq!(after.get(Item::WalletFees), before.get(Item::WalletFees));
}
