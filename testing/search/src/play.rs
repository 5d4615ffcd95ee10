//! One game: random moves, then the adversary's last attack, and then a calm period in which
//! everyone must be repaid.

use std::collections::{BTreeMap, HashSet};

use crew::{Crew, Watch};
use fastrand::Rng;
use operator::Policy;
use simulation::Coverage;

use crate::{
    books::Fault,
    game::{Books, Game},
    harvest::{ENDS_A_CHEATS_CLAIM, PAYS_A_CHEAT, RELEASE},
    hoard::Hoard,
    opening,
    rules::{HONEST, Miners, Rules},
};

const MOVES: usize = 150;
/// From a withdrawal's request, by way of a timeout, to the burial of the Take that repays it.
const CALM_BLOCKS_MAX: u32 = 200;
const HONEST_MINERS: &str = "leaving blocks to honest miners";

impl Game {
    pub(crate) fn new(seed: u64, rules: Rules) -> Self {
        let mut crew = Crew::in_world(opening::world(rules));
        // They look only a few times in each block, and a small wallet is quicker to look through.
        crew.policy = Policy { stagger_ms: 0, coins: 4, ..Policy::default() };
        HONEST.into_iter().for_each(|id| crew.restart(id));
        let mut coverage = Coverage::default();
        rules.names().into_iter().for_each(|name| coverage.reach(name));
        Self {
            rules,
            dice: Rng::with_seed(seed),
            watch: Watch::new(&crew.world),
            crew,
            hoard: Hoard::default(),
            books: Books::default(),
            coverage,
            other_side: None,
            harvested: HashSet::new(),
            reorged_at: 0,
            own_blocks: 0,
            is_quay_overloaded: seed.is_multiple_of(3),
            tastes: BTreeMap::new(),
        }
    }

    pub(crate) fn play(mut self) -> Result<Coverage, Fault> {
        let fork_at = self.rules.is_forked.then(|| self.dice.usize(..MOVES / 4));
        for nth in 0..MOVES {
            if fork_at == Some(nth) {
                match self.rules.veto_operators == 0 && nth % 2 == 0 {
                    true => self.fork_during_an_escape()?,
                    false => self.fork(),
                }
            }
            match self.dice.u8(..20) {
                0..=8 => self.request(),
                9..=14 => self.mine_some(),
                15..=17 => self.wait(),
                _ if self.other_side.is_some() => self.switch_sides()?,
                _ => self.mine_some(),
            }
            self.harvest();
            self.check()?;
        }
        if self.rules.is_forked || self.dice.bool() {
            self.take_all_that_it_can()?;
        }
        if !self.rules.is_forked {
            self.calm_down()?;
        }
        self.count_what_was_mined();
        Ok(self.coverage)
    }

    fn wait(&mut self) {
        let blocks = [1, 1, 3, 6, 6, 12, 12, 36][self.dice.usize(..8)];
        if self.rules.miners == Miners::Owned && !self.fancies(HONEST_MINERS) {
            self.mine_empty(blocks);
        } else {
            (0..blocks).for_each(|_| self.mine_honestly());
        }
    }

    /// Finishes every claim that can be finished, since a robbery shows only once its lots are gone.
    fn take_all_that_it_can(&mut self) -> Result<(), Fault> {
        let skips_releases = self.dice.bool();
        for blocks in [6, 0, 30, 0, 6, 0] {
            self.mine_claims(skips_releases);
            match self.rules.miners {
                Miners::Owned => self.mine_empty(blocks),
                Miners::Shared => (0..blocks).for_each(|_| self.mine_honestly()),
            }
            if self.other_side.is_some() {
                self.harvest();
                self.switch_sides()?;
            }
            self.harvest();
            self.check()?;
        }
        Ok(())
    }

    /// The cheats fall silent. One more withdrawal shows that the operators still pay.
    fn calm_down(&mut self) -> Result<(), Fault> {
        tracing::info!("calm");
        let last = self.withdraw(1);
        for _ in 0..CALM_BLOCKS_MAX {
            self.mine_honestly();
            self.check()?;
            if self.unfinished(last).is_none() {
                break;
            }
        }
        self.unfinished(last).map_or(Ok(()), |work| Err(Fault::Unfinished(work)))?;
        self.check_lots_are_open()?;
        self.cash_honest_credit()?;
        self.check_repayment()
    }

    /// Whether to do this now. Each game has its own taste for each kind of move and transaction,
    /// or the ones that end a story early would end nearly all of them.
    pub(crate) fn fancies(&mut self, kind: &'static str) -> bool {
        let tastes = match kind {
            HONEST_MINERS => [0, 0, 1, 4],
            _ if ENDS_A_CHEATS_CLAIM.contains(&kind) => [0, 0, 1, 4],
            RELEASE => [0, 1, 4, 7],
            _ if PAYS_A_CHEAT.contains(&kind) => [1, 4, 7, 7],
            _ => [0, 1, 4, 7],
        };
        let fresh = tastes[self.dice.usize(..4)];
        self.dice.u8(..8) < *self.tastes.entry(kind).or_insert(fresh)
    }

    fn count_what_was_mined(&mut self) {
        let chain = self.crew.world.keelchain.chain();
        for kept in &self.hoard.kept {
            if chain.transaction(&kept.txid).is_some() {
                self.coverage.reach(kept.kind);
            } else if kept.is_invalid() {
                self.coverage.reach("Keelchain refused a script");
            }
        }
    }
}
