//! Holds operators' and lenders' own statements to [`Figures`], line by line.
//!
//! An operator reads its books from a Keelchain node, so the finished chain is served on loopback.

use ::books::{Item, Statement};
use lender::Lender;
use operator::Bookkeeper;
use quay_state::QuayHeight;
use tx_graph::OperatorId;

use super::{Books, figures::Figures};
use crate::{Violation, founding::lender_account, roles::Users, stage::SimulationStage};

/// A call can time out on a crowded machine. Each try goes on where the last one stopped.
const TRIES: usize = 8;

impl Books {
    pub(crate) fn check_statements(
        &self,
        stage: &SimulationStage,
        users: &Users,
    ) -> Result<(), Violation> {
        for account in (0..self.lenders).map(lender_account) {
            let lender = Lender { account, policy: lender::Policy::suggested() };
            let statement = lender.statement(&stage.quay.state(), QuayHeight(0));
            compare(&[statement], &self.of_lender(stage, account))?;
        }
        let node = keelchain::Node::serving(stage.keel.ledger.clone()).expect("loopback has ports");
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let runtime = runtime.expect("a runtime can be started");
        let keelchain = keel_client::Client::new(node.rpc_url());
        // With a forged seal, a cheat can forfeit the very credit that its Take then spends.
        let seats =
            self.accounts.operators().filter(|id| !stage.forges_take_seals || stage.is_honest(*id));
        for keys in seats.map(|id| self.accounts.keys_of(id)) {
            let read = keys.iter().map(|id| runtime.block_on(read(stage, *id, keelchain.clone())));
            compare(&read.collect::<Result<Vec<_>, _>>()?, &self.of_seat((stage, users), &keys))?;
        }
        Ok(())
    }
}

async fn read(
    stage: &SimulationStage,
    id: OperatorId,
    keelchain: keel_client::Client,
) -> Result<Statement, Violation> {
    let (state, policy) = (stage.quay.state(), operator::Policy::default());
    let mut bookkeeper = Bookkeeper::new(id, policy, state.keelchain().founded, keelchain);
    let mut statement = bookkeeper.statement(&state, QuayHeight(0)).await;
    for _ in 1..TRIES {
        if statement.is_err() {
            statement = bookkeeper.statement(&state, QuayHeight(0)).await;
        }
    }
    statement.map_err(|error| Violation::Books(format!("operator {id} has none: {error:#}")))
}

/// `statements` are those of one seat's keys, or one lender's.
fn compare(statements: &[Statement], figures: &Figures) -> Result<(), Violation> {
    let said = |item| statements.iter().map(|it| it.get(item)).sum::<i64>();
    // What an old key's Take pays to a new one is taken out of one, and paid into the other.
    let passed = if statements.len() > 1 { said(Item::PaidOut) } else { 0 };
    let lines = statements.iter().flat_map(|it| {
        [&it.holdings, &it.income, &it.funding, &it.unexplained, &it.turnover].into_iter().flatten()
    });
    let wrong = lines.filter_map(|line| {
        let said = match line.item {
            Item::PaidIn => said(line.item) + passed,
            Item::PaidOut => said(line.item) - passed,
            item => said(item),
        };
        let due = figures.get(line.item);
        (said != due).then(|| format!("{:?} is {said}, and should be {due}", line.item))
    });
    let wrong = Vec::from_iter(wrong);
    match statements.first().filter(|_| !wrong.is_empty()) {
        Some(first) => Err(Violation::Books(format!("{}: {}", first.title, wrong.join("; ")))),
        None => Ok(()),
    }
}
