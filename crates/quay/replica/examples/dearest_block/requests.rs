//! The requests with which a cheating leader can fill its block.

use bitcoin::hashes::Hash;
use bitcoin::{Amount, OutPoint, Txid};
use quay_state::bridge::{BridgeAction, Member, Offer, SeatAction, SignerList, Statement};
use quay_state::{AccountId, Action, Digest, Nonce, Request, Signature, State};
use testkit::world::{By, RATE, World, coins};
use tx_graph::{Claimant, Coin, OperatorId, StakeTree};

/// The most that voters accept.
pub const BLOCK_REQUESTS: usize = 16_384;

#[derive(Debug, Clone, Copy)]
pub enum Kind {
    NewAccounts,
    Addresses,
    SmallWithdrawals,
    HugeWithdrawals,
    Overdrafts,
    Payouts,
    StakeTrees,
    Consents,
    Lists,
    CoinsAside,
}

pub const KINDS: [Kind; 10] = {
    use Kind::*;
    [
        NewAccounts,
        Addresses,
        SmallWithdrawals,
        HugeWithdrawals,
        Overdrafts,
        Payouts,
        StakeTrees,
        Consents,
        Lists,
        CoinsAside,
    ]
};

/// A block's worth, with the kinds in turn as their shares say.
pub fn mix(world: &World, state: &State, shares: &[u64]) -> Vec<Request> {
    let turns = KINDS.iter().zip(shares).flat_map(|(kind, share)| vec![*kind; *share as usize]);
    let templates: Vec<_> = turns.map(|kind| kind.template(world, state)).collect();
    let numbered = (0..BLOCK_REQUESTS as u64).zip(templates.iter().cycle());
    numbered.map(|(nth, template)| vary(template.clone(), nth)).collect()
}

/// The ledger checks no signatures.
pub fn unsigned(state: &State, account: AccountId, nonce: u64, action: Action) -> Request {
    let (nonce, signature) = (Nonce(nonce), Signature([0; 64]));
    let request = Request {
        account,
        nonce,
        expiry_s: quay_state::Expiry::LATEST,
        fee: Amount::ZERO,
        action,
        signature: signature.into(),
    };
    Request { fee: state.required_fee(&request).unwrap_or_default(), ..request }
}

impl Kind {
    fn template(self, world: &World, state: &State) -> Request {
        let (script, key) = (world.user_script(), world.key(1));
        let withdraw = |amount| BridgeAction::Withdraw { script, amount, fee_max: coins(1_000) };
        let coin =
            |vout| Coin { outpoint: OutPoint::new(Txid::all_zeros(), vout), value: coins(100) };
        let (by, action) = match self {
            Self::NewAccounts => {
                let transfer = Action::transfer(AccountId([7; 32]), Amount::ONE_SAT);
                return unsigned(state, By::User.key().id(), 0, transfer);
            }
            Self::Addresses => (
                By::Stranger,
                BridgeAction::OpenAddress {
                    roster: state.roster_id(),
                    refund_key: key,
                    fast: false,
                },
            ),
            Self::SmallWithdrawals => (By::User, withdraw(coins(1))),
            Self::HugeWithdrawals => (By::User, withdraw(state.settings().batch_max * 64)),
            Self::Overdrafts => (By::Operator(0), withdraw(state.settings().batch_max * 4_096)),
            Self::Payouts => {
                let payable = state.batches.iter().filter_map(|(id, it)| {
                    Some((it.withdrawals.len(), *id, state.baton_for(*id)?))
                });
                let (_, batch, baton) = payable.max_by_key(|(size, ..)| *size).unwrap();
                let (funding, receipt_value) =
                    ((0..8).map(coin).collect(), Amount::from_sat(20_000));
                let offer =
                    Offer { baton, funding, receipt_value, fee_rate: RATE, signatures: Vec::new() };
                (By::Operator(0), BridgeAction::Pay { batch, offer })
            }
            Self::StakeTrees => {
                let (owner, stake_size) = (Claimant::Operator(OperatorId(0)), state.stake_size());
                let tree = StakeTree { owner, root: coin(0).outpoint, stake_size, count: 1 << 20 };
                (By::Operator(0), BridgeAction::AddStakeOutputs(tree))
            }
            Self::Consents => {
                let consent = world.said(0, Statement::Admit(key));
                (By::Operator(0), BridgeAction::Seat(SeatAction::Admit { key, consent }))
            }
            Self::Lists => {
                let all = || (0..OPERATORS).map(OperatorId).map(Member::Operator).collect();
                let list =
                    SignerList { silent: all(), stopping: all(), spoilers: all(), struck: all() };
                (By::Sequencer(0), BridgeAction::PublishList(Box::new(list)))
            }
            Self::CoinsAside => {
                let coins = (0..140).map(|vout| coin(vout).outpoint);
                (By::Operator(0), BridgeAction::SetAside(coins.collect()))
            }
        };
        unsigned(state, by.key().id(), 0, action.into())
    }
}

/// Makes a request differ from the others of its kind. Every nonce leaves a gap, which is dearest.
fn vary(mut request: Request, nth: u64) -> Request {
    let fresh = AccountId(Digest::of("fresh", &nth).0);
    request.nonce = Nonce((3 << 32) + 2 * nth);
    match &mut request.action {
        Action::Transfer { to, .. } => *to = fresh,
        Action::Bridge(BridgeAction::OpenAddress { .. }) => request.account = fresh,
        Action::Bridge(BridgeAction::AddStakeOutputs(tree)) => tree.root.vout = nth as u32,
        _ => {}
    }
    request
}

pub const OPERATORS: u16 = 40;
