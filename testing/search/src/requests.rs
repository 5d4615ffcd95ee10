//! What users, cheats and strangers do besides mining. Quay may refuse any of it.

use adversary::impostor;
use bitcoin::{Amount, FeeRate, TxOut};
use quay_state::bridge::{Approval, BridgeAction, LotId, LotStatus, ReclaimForm, WithdrawalId};
use testkit::world::{By, coins};
use tx_graph::{Cash, ClaimTag, Claimant, Coin, Merge, OperatorId, Release, output::DepositOutput};

use crate::{
    game::Game,
    harvest::{PAYOUT, REDEEM, RELEASE, loot},
    hoard::PLAIN,
    rules::{CHEATS, HONEST},
};

/// A move is given one of the cheats, and returns nothing if it couldn't be made.
type Move = fn(&mut Game, u16) -> Option<()>;

/// Those that most stories need, and a Release twice as often.
/// The others are made only as often as the game's taste has it.
const COMMON: [(&str, Move); 5] = [
    ("a cheat has a Release approved", Game::release),
    ("a cheat has a Release approved", Game::release),
    ("a user withdraws", |game, _| {
        let amount = game.dice.u64(5..=20);
        game.withdraw(amount).map(drop)
    }),
    ("a cheat has a Payout approved", Game::pay),
    ("a user reclaims", Game::reclaim),
];
const RARE: [(&str, Move); 9] = [
    ("a cheat has a Merge approved", Game::merge),
    ("a cheat has a Cash approved", Game::cash),
    ("a cheat withdraws its balance", Game::withdraw_balance),
    ("a cheat signs a false Claim", Game::claim_falsely),
    ("a cheat pays a migration fee", |game, cheat| {
        game.crew.world.migration_fee(cheat);
        Some(())
    }),
    ("a user deposits", Game::deposit),
    ("a stranger poses as a claimant", Game::pose),
    ("an operator gives up its seat", Game::leave),
    ("an honest operator restarts", |game, _| {
        let id = game.pick(game.crew.operators.keys().copied().collect::<Vec<_>>())?;
        game.crew.restart(id);
        Some(())
    }),
];
/// Half of the moves in a game with parts.
const PARTS: [(&str, Move); 4] = [
    ("a cheat has a partial Payout approved", Game::pay_part),
    ("a cheat has a partial Payout approved", Game::pay_part),
    ("a cheat has a partial Payout approved", Game::pay_part),
    ("users withdraw with no deadline", Game::withdraw_in_a_crowd),
];
/// Half of the moves in a game with growth.
const GROWTH: [(&str, Move); 4] = [
    ("users withdraw one after another", Game::withdraw_in_turn),
    ("users withdraw one after another", Game::withdraw_in_turn),
    ("a cheat adds to a batch", Game::grow),
    ("a cheat has a partial Payout approved", Game::pay_part),
];

impl Game {
    pub(crate) fn request(&mut self) {
        let (cheat, rare) = (self.pick(CHEATS).unwrap(), self.pick(RARE).unwrap());
        let (name, make) = if self.fancies(rare.0) { rare } else { self.pick(COMMON).unwrap() };
        let is_of_parts = self.rules.has_parts && self.dice.bool();
        let (name, make) = if is_of_parts { self.pick(PARTS).unwrap() } else { (name, make) };
        let is_of_growth = self.rules.has_growth && self.dice.bool();
        let (name, make) = if is_of_growth { self.pick(GROWTH).unwrap() } else { (name, make) };
        if make(self, cheat).is_some() {
            self.note(name, cheat);
        }
    }

    pub(crate) fn withdraw(&mut self, whole_coins: u64) -> Option<WithdrawalId> {
        self.withdraw_as(By::User, coins(whole_coins))
    }

    fn withdraw_balance(&mut self, cheat: u16) -> Option<()> {
        let amount = self.world().balance(By::Operator(cheat)).checked_sub(coins(1))?;
        self.withdraw_as(By::Operator(cheat), amount.min(coins(20))).map(drop)
    }

    fn withdraw_as(&mut self, by: By, amount: Amount) -> Option<WithdrawalId> {
        let (world, fee_max) = (&mut self.crew.world, Amount::ONE_BTC / 2);
        (world.balance(by) > amount + fee_max).then_some(())?;
        let withdraw = BridgeAction::Withdraw { script: world.user_script(), amount, fee_max };
        world.ask(by, withdraw).ok()?.map(WithdrawalId)
    }

    /// Reserves a lot, or has another Release approved for one that it has reserved. If it can't
    /// claim the lot that it picks, it has a Redeem approved.
    fn release(&mut self, cheat: u16) -> Option<()> {
        let (state, operator) = (self.world().state.clone(), OperatorId(cheat));
        let receipts = self.some_receipts(cheat);
        let worth = |coin: &Coin| state.receipts.get(&(operator, coin.outpoint)).unwrap().credit;
        let (credit, is_greedy) = (receipts.iter().map(worth).sum(), self.dice.u8(..8) == 0);
        let lots = state.lots.iter().filter_map(|(id, lot)| match &lot.status {
            LotStatus::Reserved(held) if held.operator == operator => {
                Some((*id, held.receipts.clone()))
            }
            _ => (is_greedy || lot.output.value <= credit).then(|| (*id, receipts.clone())),
        });
        let (lot, receipts) = self.pick(lots)?;
        if self.rules.has_redeems && state.may_redeem(state.lots.get(&lot)?, operator) {
            let redeem = self.crew.world.redeem(cheat, lot, &receipts).ok()?;
            self.hoard.keep(REDEEM, redeem);
            return Some(());
        }
        let release = Release { receipts, funding: Vec::new(), fee_rate: self.some_rate() };
        let world = &mut self.crew.world;
        world
            .ask(By::Operator(cheat), BridgeAction::Release { lot, release: release.clone() })
            .ok()?;
        let row = world.state.lots.get(&lot)?;
        let (claim, context) = (
            world.state.claim_graph(row, operator).ok()?,
            world.state.context(row.signers.roster).ok()?,
        );
        let txid = release.draft(context, &claim).ok()?.txid();
        let approved = world.state.approved(Approval::Release { lot, txid }).unwrap().remove(0);
        let sealed = world.cast.seal(approved).unwrap();
        // Its Claim must come before it in the hoard.
        self.harvest();
        self.sign_and_keep(RELEASE, sealed, cheat);
        Some(())
    }

    fn merge(&mut self, cheat: u16) -> Option<()> {
        let (operator, fee_rate) = (OperatorId(cheat), self.some_rate());
        let (receipts, funding) = (self.some_receipts(cheat), Vec::new());
        let merge = Merge { operator, to: operator, receipts, funding, fee_rate };
        let draft = merge.draft(self.world().state.latest_context()).ok()?;
        self.crew.world.ask(By::Operator(cheat), BridgeAction::Merge(merge)).ok()?;
        self.sign_and_keep("a cheat's Merge", draft, cheat);
        Some(())
    }

    fn cash(&mut self, cheat: u16) -> Option<()> {
        let (operator, fee_rate) = (OperatorId(cheat), self.some_rate());
        let cash =
            Cash { operator, receipts: self.some_receipts(cheat), funding: Vec::new(), fee_rate };
        let draft = cash.draft(self.world().state.latest_context()).ok()?;
        self.crew.world.ask(By::Operator(cheat), BridgeAction::Cash(cash)).ok()?;
        self.sign_and_keep("a cheat's Cash", draft, cheat);
        Some(())
    }

    /// Mostly those that no reservation holds, in any order, and sometimes any at all.
    fn some_receipts(&mut self, cheat: u16) -> Vec<Coin> {
        let (state, is_any) = (&self.crew.world.state, self.dice.u8(..4) == 0);
        let usable =
            state.receipts_of(OperatorId(cheat)).filter(|(_, it)| is_any || it.hold.is_none());
        let mut receipts = Vec::from_iter(usable.map(|(coin, _)| coin));
        self.dice.shuffle(&mut receipts);
        receipts.truncate(self.dice.usize(1..=3));
        receipts
    }

    fn some_rate(&mut self) -> FeeRate {
        FeeRate::from_sat_per_vb_u32(self.dice.u32(1..=4))
    }

    /// They wait for the next block, and so share a batch.
    fn withdraw_in_a_crowd(&mut self, _: u16) -> Option<()> {
        (self.world().balance(By::User) > coins(30)).then_some(())?;
        for _ in 0..4 {
            self.crew.world.withdraw_without_deadline(coins(self.dice.u64(1..=4)));
        }
        Some(())
    }

    /// Each is answered before the next comes, by a cheat if the growing batch is one's.
    fn withdraw_in_turn(&mut self, _: u16) -> Option<()> {
        for _ in 0..self.dice.u8(2..=4) {
            let amount = self.dice.u64(1..=3);
            self.withdraw(amount)?;
            self.work();
            for cheat in CHEATS {
                self.grow(cheat);
            }
        }
        Some(())
    }

    /// Offers for the newest batch as it is, or with the queue. Quay must refuse the latter unless the
    /// batch is the cheat's and still grows.
    fn grow(&mut self, cheat: u16) -> Option<()> {
        let state = self.world().state.clone();
        let batch = *state.batches.iter().next_back()?.0;
        state.baton_for(batch)?;
        let funding = self.some_coin(cheat)?;
        let payout = match state.queued.is_empty() {
            true => self.crew.world.payout(cheat, batch, funding),
            false => self.crew.world.grown_payout(cheat, batch, funding),
        };
        self.hoard.keep(PAYOUT, payout.ok()?);
        Some(())
    }

    fn some_coin(&mut self, cheat: u16) -> Option<Coin> {
        let wallet = self.world().state.latest_context().wallet(OperatorId(cheat)).unwrap();
        let own = self.world().keelchain.chain().coins_of(wallet.script_pubkey());
        let own = Vec::from_iter(own.map(|(outpoint, it, _)| Coin { outpoint, value: it.value }));
        self.pick(own)
    }

    fn pay_part(&mut self, cheat: u16) -> Option<()> {
        let count = self.dice.u16(1..=2);
        self.offer(cheat, Some(count))
    }

    fn pay(&mut self, cheat: u16) -> Option<()> {
        self.offer(cheat, None)
    }

    fn offer(&mut self, cheat: u16, count: Option<u16>) -> Option<()> {
        let state = self.world().state.clone();
        let payable = state.batches.iter().map(|(id, _)| *id).filter(|id| {
            state
                .baton_for(*id)
                .is_some_and(|baton| count.is_none_or(|it| state.divide(*id, baton, it).is_ok()))
        });
        let batch = self.pick(payable)?;
        let funding = self.some_coin(cheat)?;
        let payout = self.crew.world.payout_to(cheat, batch, funding, count).ok()?;
        self.hoard.keep(PAYOUT, payout);
        Some(())
    }

    /// It costs the cheat its seat, so only one of the two does it.
    fn claim_falsely(&mut self, _: u16) -> Option<()> {
        let (state, cheat) = (self.world().state.clone(), OperatorId(CHEATS[1]));
        self.rules.allow_false_claims().then_some(())?;
        let lots = state.lots.iter().filter(|(id, lot)| {
            state.graphs.contains(id) && lot.stake_outputs.contains_key(&Claimant::Operator(cheat))
        });
        let (_, lot) = self.pick(lots)?;
        self.harvest_claim(lot, cheat, "a cheat's false Claim");
        Some(())
    }

    fn deposit(&mut self, _: u16) -> Option<()> {
        let (world, value) = (&mut self.crew.world, coins(self.dice.u64(5..=40)));
        let _open_already = world.open();
        let address = DepositOutput::new(world.state.latest_context(), &world.terms());
        world.keelchain.faucet(&[address.holding(value)]).ok().map(drop)
    }

    fn reclaim(&mut self, _: u16) -> Option<()> {
        let state = self.world().state.clone();
        let waiting = state.batches.iter().flat_map(|(_, batch)| batch.withdrawals.iter());
        let withdrawal = *self.pick(waiting.chain(state.queued.iter().map(|(id, _)| id)))?;
        let is_from_vault = self.dice.u8(..3) > 0;
        let form = if is_from_vault { ReclaimForm::FromVault } else { ReclaimForm::OnQuay };
        self.crew.world.ask(By::User, BridgeAction::Reclaim { withdrawal, form }).ok().map(drop)
    }

    /// Tags a transaction as a claim on a lot that is or was claimed, and spends its "Release
    /// connector".
    fn pose(&mut self, _: u16) -> Option<()> {
        let tags = self
            .hoard
            .kept
            .iter()
            .filter_map(|it| Some((ClaimTag::read(it.body())?, it.body().clone())));
        let (ClaimTag { lot, .. }, claim) = self.pick(Vec::from_iter(tags))?;
        let output = |units| TxOut { value: Amount::from_sat(units), script_pubkey: loot() };
        let coin = self.crew.world.keelchain.faucet(&[output(20_000)]).ok()?[0];
        let claimant = self.pick([u16::MAX, u16::MAX, HONEST[0], CHEATS[0]])?;
        let [impostor, answer] = impostor(&claim, claimant, coin, output(9_000), output(7_000));
        assert_eq!(ClaimTag::read(&impostor).map(|tag| LotId(tag.lot)), Some(LotId(lot)));
        self.work();
        self.hoard.keep("an impostor", impostor);
        self.hoard.keep(PLAIN, answer);
        Some(())
    }

    /// One honest operator always stays. Only one of the cheats leaves, so that the other can pay.
    fn leave(&mut self, _: u16) -> Option<()> {
        let exiting_operator = self.pick([HONEST[1], CHEATS[1]])?;
        self.crew.world.leave(exiting_operator).ok().map(drop)
    }
}
