//! All that follows from the old states, the deed and Keelchain up to one block.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use bitcoin::{Amount, OutPoint, Script, Transaction, Txid};
use tx_graph::{Coin, Sweep};

use super::books::Crossing;
use super::chain::Chain;
use super::debts;
use super::mints::Mints;
use super::moves::Move;
use super::old_bridge::{Guard, OldBridge};
use super::predecessor::Predecessor;
use super::shares::Shares;
use super::vault::Vault;

/// Where a refounding stands.
pub(crate) struct Settlement {
    /// The coins under the new bridge's escape script, the organiser's among them.
    pub moved: Vec<Coin>,
    /// The old vault's coins that have yet to move.
    pub moves: Vec<Move>,
    /// Those that the deed's way can't move, and why.
    pub stranded: Vec<(Coin, String)>,
    /// Operators' coins that fund a Payout which could still be mined.
    pub cancellations: Vec<Move>,
    /// The stakes of the claims that were open, whether or not Keelchain has those claims.
    pub stakes: Vec<Move>,
    /// A deposit of each old Sweep that could still be mined. After the cut-off that would take its
    /// deposits into lots which no bridge counts. One Refund ends it.
    pub unrefunded: BTreeSet<OutPoint>,
    /// All of those Sweeps' deposits, and those of `unsweeps`.
    pub deposits_at_risk: Amount,
    /// What returns the deposits of each Sweep that was mined too late to be minted for.
    pub unsweeps: Vec<Transaction>,
    /// With no cut-off yet, this counts on every one of `moves`.
    pub shares: Shares,
    pub crossings: Vec<Crossing>,
    /// Payouts that no state can charge to an account, with their operators' credit for them.
    pub unattributed: Vec<(Txid, Amount)>,
    /// How far the organiser's payments fall short of all moves' fees and the deed's gift.
    pub unfunded: Amount,
}

impl Settlement {
    /// `script` is the new bridge's escape script, which `funding` may pay too.
    pub async fn of(
        old: &OldBridge,
        deed: &Predecessor,
        (script, funding): (&Script, Option<&Transaction>),
        chain: &impl Chain,
    ) -> anyhow::Result<Self> {
        ensure!(!old.vault_scripts.contains_key(script), "the new bridge has the old one's keys");
        let mut undone = Vec::new();
        for txid in BTreeSet::from_iter(old.undone(chain).await?) {
            let lost = deed.lost.iter().find(|it| it.compute_txid() == txid);
            undone.push(lost.with_context(|| {
                format!(
                    "the old Quay settled {txid}, which neither Keelchain nor the deed has: \
                     make the deed with a Keelchain node that saw the lost branch"
                )
            })?);
        }
        let mints = Mints::find(old, (deed, &undone), chain).await?;
        let vault = Vault::trace(old, (&undone, &mints), script, chain).await?;
        let books = debts::close(old, &undone, (&vault, &mints), chain).await?;
        let (mut moved, mut moves, mut stranded) = (vault.moved, Vec::new(), Vec::new());
        let mut payments = Vec::from_iter(funding);
        for top_up in &deed.top_ups {
            payments.extend(chain.mined(top_up.compute_txid()).await?.map(|_| top_up));
        }
        let gifts = BTreeSet::from_iter(payments.into_iter().flat_map(|payment| {
            let gifts = (0..).zip(&payment.output).filter(|(_, it)| it.script_pubkey == *script);
            let txid = payment.compute_txid();
            gifts.map(move |(vout, it)| Coin {
                outpoint: OutPoint::new(txid, vout),
                value: it.value,
            })
        }));
        moved.extend(&gifts);
        moved.sort_unstable();
        moved.dedup();
        for found in &vault.unmoved {
            match Move::of(old, found, (deed, script)) {
                Ok(planned) if planned.is_blocked(chain).await? => {
                    stranded.push((found.coin, "it has no Escape left".to_owned()));
                }
                Ok(planned) => moves.push(planned),
                Err(reason) => stranded.push((found.coin, reason.to_string())),
            }
        }
        let reason = "no state has its Sweep, so only a deed with --rescuer can move it";
        stranded.extend(mints.unmovable.iter().map(|coin| (*coin, reason.to_owned())));
        let mut unsweeps = BTreeMap::new();
        for state in &old.sides {
            for (_, row) in state.unsweeps.iter() {
                let outpoint = row.first_lot();
                if let Some(lot) = chain.output(outpoint).await?
                    && chain.spender(outpoint).await?.is_none()
                    && vault.unmoved.iter().all(|it| it.coin.outpoint != outpoint)
                {
                    let signed =
                        unsweeps.entry(Coin { outpoint, value: lot.value }).or_insert(None);
                    *signed = signed.take().or_else(|| state.signed_unsweep(row));
                }
            }
        }
        for (coin, _) in unsweeps.iter().filter(|(_, signed)| signed.is_none()) {
            stranded.push((*coin, "its Sweep came too late, and has no signed Unsweep".to_owned()));
        }
        let awaited = moves.iter().filter(|_| deed.cut_off.is_none());
        let arriving = awaited.filter_map(|it| it.drafts.last()?.coin(0));
        let assets = moved.iter().copied().chain(arriving).map(|it| it.value).sum();
        let cancellations = Move::cancelling_offers(old, (deed, &undone), chain).await?;
        let (unrefunded, unswept) = unrefunded(old, (deed, &undone), chain).await?;
        let unsweeps = Vec::from_iter(unsweeps.into_values().flatten());
        let overdue: Amount = unsweeps.iter().flat_map(|it| &it.output).map(|it| it.value).sum();
        let fees_paid = vault.spent.iter().filter_map(|(found, _, spender)| {
            let ([_], [output]) = (&spender.input[..], &spender.output[..]) else { return None };
            (output.script_pubkey == *script).then(|| found.coin.value - output.value)
        });
        let needed = fees_paid.sum::<Amount>() + fees_of(&moves) + deed.gift.min(Amount::MAX_MONEY);
        Ok(Self {
            unfunded: needed.checked_sub(gifts.iter().map(|it| it.value).sum()).unwrap_or_default(),
            unattributed: books.unattributed.clone(),
            moved,
            moves,
            stranded,
            cancellations,
            stakes: Move::returning_stakes(old, deed),
            unrefunded,
            deposits_at_risk: unswept + overdue,
            unsweeps,
            shares: Shares::of(&books, assets)?,
            crossings: books.crossings,
        })
    }

    /// Fails if users' balances or operators' bonds would pay what the organiser should.
    pub fn check_funded(&self) -> anyhow::Result<()> {
        let short = self.shares.shortfall.balances + self.shares.shortfall.bonds;
        ensure!(
            self.unfunded.min(short) == Amount::ZERO,
            "the deed's fees and gift are {} units more than has been paid for them: \
             have the organiser run `ferry ceremony top-up`",
            self.unfunded.to_sat()
        );
        Ok(())
    }

    /// The value of the stranded coins, and what is lost with those pending moves that `stays` picks. An
    /// offer that isn't cancelled may yet pay withdrawals that were returned, at its operator's cost.
    pub fn left(&self, stays: impl Fn(&Move) -> bool) -> Amount {
        let unmoved = self.pending().filter(|it| stays(it)).map(|it| it.at_risk);
        unmoved.chain(self.stranded.iter().map(|it| it.0.value)).sum()
    }

    /// Fails if closing the books now could lose over `most`.
    pub fn check_left(&self, most: Amount) -> anyhow::Result<()> {
        let left = self.left(|_| true) + self.deposits_at_risk;
        ensure!(
            left <= most,
            "{} units could be lost, which is more than --abandon allows",
            left.to_sat()
        );
        Ok(())
    }

    /// Everything that the old members sign.
    pub fn to_sign(&self) -> impl Iterator<Item = &Move> {
        self.pending().chain(&self.stakes)
    }

    /// Everything that the old members have yet to get mined.
    pub fn pending(&self) -> impl Iterator<Item = &Move> {
        self.moves.iter().chain(&self.cancellations)
    }
}

fn fees_of(moves: &[Move]) -> Amount {
    moves.iter().filter_map(|it| it.drafts.last()).map(|it| it.fee()).sum()
}

/// A deposit of each Sweep that could still be mined, and the value of all their deposits.
///
/// An input that a reorg took may be mined again, unless the deed shows that it was double-spent. Only a
/// Sweep that is overdue, and none of whose deposits has been mined all that week, is given up.
async fn unrefunded(
    old: &OldBridge,
    (deed, undone): (&Predecessor, &[&Transaction]),
    chain: &impl Chain,
) -> anyhow::Result<(BTreeSet<OutPoint>, Amount)> {
    let makers = BTreeMap::from_iter(deed.lost.iter().map(|it| (it.compute_txid(), it)));
    let coins_of = |sweep: &Sweep| {
        let deposits = sweep.deposits.iter().map(|it| (it.coin.outpoint, Some(it.coin.value)));
        Vec::from_iter(deposits.chain(sweep.vault_coins().map(|it| (it.outpoint, None))))
    };
    // Whether each is overdue, and its inputs, with the values of those that are deposits.
    let mut sweeps = Vec::new();
    for state in &old.sides {
        let signable = state.plans.iter().filter(|(_, it)| state.is_stored(it));
        sweeps.extend(signable.map(|(_, it)| (false, coins_of(&it.sweep))));
        sweeps.extend(state.unsweeps.iter().map(|(_, it)| (true, coins_of(&it.unsweep.sweep))));
    }
    for lost in undone {
        let first = lost.output.first().and_then(|it| old.vault_scripts.get(&it.script_pubkey));
        let Some((_, Guard::Lot(_))) = first else { continue };
        let mut inputs = Vec::new();
        for input in lost.input.iter().map(|it| it.previous_output) {
            let orphaned =
                makers.get(&input.txid).and_then(|it| it.output.get(input.vout as usize));
            let output = chain.output(input).await?.or(orphaned.cloned());
            let deposit = output.filter(|it| !old.vault_scripts.contains_key(&it.script_pubkey));
            inputs.push((input, deposit.map(|it| it.value)));
        }
        sweeps.push((false, inputs));
    }
    let (mut firsts, mut deposits) = (BTreeSet::new(), BTreeMap::new());
    'sweeps: for (is_overdue, inputs) in sweeps {
        let mut first_mined = None;
        for &(input, value) in &inputs {
            let mut needed = vec![input];
            if chain.output(input).await?.is_some() {
                first_mined = first_mined.or(value.map(|_| input));
            } else if let Some(maker) = makers.get(&input.txid) {
                needed.extend(maker.input.iter().map(|it| it.previous_output));
            }
            for outpoint in needed {
                if chain.spender(outpoint).await?.is_some() {
                    continue 'sweeps;
                }
            }
        }
        if first_mined.is_some() || !is_overdue {
            firsts.extend(first_mined.or(inputs.first().map(|it| it.0)));
            deposits.extend(inputs.into_iter().filter_map(|(input, value)| Some((input, value?))));
        }
    }
    Ok((firsts, deposits.into_values().sum()))
}
