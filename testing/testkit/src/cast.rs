use std::sync::Arc;

use bitcoin::hashes::{Hash, sha256};
use params::Params;
use signing::{Aggregator, Batch, Keypair, Message, SECP, Signature, frost};
use tx_graph::{
    Context, Covenant, DepositTerms, Draft, Error, GraphSignatures, LotGraph, OperatorId, Roster,
};

/// The key that a name stands for. Anyone can work it out, so it is for tests only.
pub fn keypair(name: &str) -> Keypair {
    let secret = sha256::Hash::hash(name.as_bytes());
    Keypair::from_seckey_slice(&SECP, secret.as_byte_array()).expect("a hash is a valid secret")
}

/// A roster, with everyone's secrets.
#[derive(Debug)]
pub struct Cast {
    /// The roster's scripts.
    pub context: Context,
    /// The operators, by id.
    pub operators: Vec<Keypair>,
    /// The sequencers.
    pub sequencers: Vec<Keypair>,
    /// The key that operators share when one of them is enough to veto.
    pub veto: Keypair,
    /// A depositor.
    pub user: Keypair,
    /// The sequencers' FROST key, if the roster has one.
    pub seal_group: Option<Arc<frost::Group>>,
    /// The stake that they choose when they found a bridge.
    pub stake_size: Option<bitcoin::Amount>,
    /// Whether a Take that Quay never approved gets a valid seal all the same. Only a mined Challenge
    /// or Veto then stops a false claim, so the seal can't hide a flaw in those.
    pub forges_take_seals: bool,
    holds_sessions: bool,
}

impl Clone for Cast {
    fn clone(&self) -> Self {
        let mut context =
            Context::new(self.context.roster().clone(), self.context.params().clone());
        if let Some(keys) = self.context.deposit_keys() {
            context = context.and_then(|context| context.with_deposit_keys(keys.clone()));
        }
        Self {
            context: context.expect("it was built from these"),
            operators: self.operators.clone(),
            sequencers: self.sequencers.clone(),
            seal_group: self.seal_group.clone(),
            ..*self
        }
    }
}

impl Cast {
    /// A roster of this size, with the test timeouts.
    pub fn new(operators: u16, sequencers: u16, veto_operators: u16) -> Result<Self, Error> {
        let keys = |role: &str, count| {
            (0..count).map(|index| keypair(&format!("{role} {index}"))).collect::<Vec<_>>()
        };
        let (operators, sequencers, veto) =
            (keys("operator", operators), keys("sequencer", sequencers), keypair("veto"));
        let public = |keypair: &Keypair| keypair.x_only_public_key().0;
        let roster = Roster {
            operators: (0..).map(OperatorId).zip(operators.iter().map(public)).collect(),
            sequencers: sequencers.iter().map(public).collect(),
            veto_key: (veto_operators == 1).then(|| public(&veto)),
            seal_key: None,
        };
        let context = Context::new(roster, Params { veto_operators, ..Params::test() })?;
        Ok(Self {
            context,
            operators,
            sequencers,
            veto,
            user: keypair("user"),
            seal_group: None,
            stake_size: None,
            forges_take_seals: false,
            holds_sessions: true,
        })
    }

    /// The same cast, once its sequencers have made a FROST key for rescues.
    pub fn with_frost(self) -> Result<Self, Error> {
        let group = frost::Formation::run_alone(&self.sequencers, self.context.sealer().quorum())?;
        let roster = Roster { seal_key: Some(group.key()), ..self.context.roster().clone() };
        let context = Context::new(roster, self.context.params().clone())?;
        Ok(Self { context, seal_group: Some(Arc::new(group)), ..self })
    }

    /// The same cast, whose thieves seal their own Takes with the sequencers' keys.
    pub fn forging_take_seals(self) -> Self {
        Self { forges_take_seals: true, ..self }
    }

    /// Signs for covenants with their joint secret, which is 40 times faster than a session.
    pub fn without_sessions(self) -> Self {
        Self { holds_sessions: false, ..self }
    }

    /// The covenant for when the last operator is suspended and a quorum of sequencers stands in.
    pub fn suspended_covenant(&self) -> Result<Covenant, Error> {
        let live = &self.operators[..self.operators.len() - 1];
        let signers = live.iter().chain(&self.sequencers[..self.context.sealer().quorum()]);
        Covenant::new(&self.context, signers.map(|keypair| keypair.x_only_public_key().0))
    }

    /// The secret of a covenant's joint key.
    pub fn joint_keypair(&self, covenant: &Covenant) -> Result<Keypair, Error> {
        Ok(covenant.signers().joint_keypair(&self.signers())?)
    }

    /// The terms of the user's deposit address for an account.
    pub fn terms(&self, account: [u8; 32]) -> DepositTerms {
        DepositTerms::new(account, self.user.x_only_public_key().0)
    }

    /// The operators' and the sequencers' keys.
    pub fn signers(&self) -> Vec<Keypair> {
        [&self.operators[..], &self.sequencers].concat()
    }

    /// Signs a recovery leaf with no more sequencers than it takes.
    pub fn sign_recovery(&self, draft: Draft) -> Result<Draft, Error> {
        let sequencers = &self.sequencers[params::quorum(self.sequencers.len()) - 1..];
        sequencers.iter().chain(&self.operators).try_fold(draft, Draft::sign)
    }

    /// Seals a draft with a quorum of the sequencers.
    pub fn seal(&self, draft: Draft) -> Result<Draft, Error> {
        let (sealer, sighashes) = (self.context.sealer(), draft.seal_sighashes());
        let shares = self.sequencers.iter().rev().map(|keypair| sealer.share(keypair, &sighashes));
        let seal = sealer.combine(shares.collect::<Result<Vec<_>, _>>()?)?;
        sealer.verify(&sighashes, &seal)?;
        self.seal_by_frost(draft.attach_seal(&seal)?)
    }

    fn seal_by_frost(&self, draft: Draft) -> Result<Draft, Error> {
        let Some(group) = &self.seal_group else { return Ok(draft) };
        let sighashes: Vec<_> = draft.messages(&group.key()).iter().map(|it| it.sighash).collect();
        if sighashes.is_empty() {
            return Ok(draft);
        }
        let signers = &self.sequencers[self.sequencers.len() - group.threshold()..];
        let keys = || signers.iter().map(|keypair| keypair.x_only_public_key().0);
        let batch = frost::Batch::new(group.clone(), keys(), sighashes)?;
        let (mut aggregator, mut secrets) = (frost::Aggregator::new(batch.clone()), Vec::new());
        for (key, keypair) in keys().zip(signers) {
            let (secret, nonces) = batch.begin(group.share(keypair)?.into(), signing::entropy)?;
            aggregator.add_nonces(&key, &nonces)?;
            secrets.push(secret);
        }
        let all = aggregator.aggregate_nonces()?;
        for (key, secret) in keys().zip(secrets) {
            aggregator.add_shares(&key, &secret.sign(&all)?)?;
        }
        draft.attach(&group.key(), &aggregator.finish()?)
    }

    /// Runs a whole MuSig2 session among the covenant's signers.
    pub fn session(
        &self,
        covenant: &Covenant,
        messages: Vec<Message>,
    ) -> Result<Vec<Signature>, Error> {
        if !self.holds_sessions {
            return Ok(signing::sign(&self.joint_keypair(covenant)?, &messages)?);
        }
        let batch = Batch::new(covenant.signers(), messages)?;
        let mut aggregator = Aggregator::new(batch.clone());
        let mut secrets = Vec::new();
        for keypair in self.signers() {
            let key = keypair.x_only_public_key().0;
            if covenant.signers().keys().contains(&key) {
                let (secret, nonces) = batch.begin(&keypair)?;
                aggregator.add_nonces(&key, &nonces)?;
                secrets.push((key, secret));
            }
        }
        let aggregated = aggregator.aggregate_nonces()?;
        for (key, secret) in secrets {
            aggregator.add_shares(&key, &secret.sign(&aggregated)?)?;
        }
        Ok(aggregator.finish()?)
    }

    /// Signs a lot's graph in a session, and verifies it.
    pub fn sign_graph(
        &self,
        covenant: &Covenant,
        graph: &LotGraph,
    ) -> Result<GraphSignatures, Error> {
        let signatures = graph.assemble(&self.session(covenant, graph.messages())?)?;
        graph.verify(&signatures)?;
        Ok(signatures)
    }

    /// Signs, in a session, the inputs of a draft that name the covenant of all operators.
    pub fn sign_by_covenant(&self, draft: Draft) -> Result<Draft, Error> {
        let covenant = self.context.covenant();
        let signatures = self.session(covenant, draft.messages(&covenant.key()))?;
        draft.attach(&covenant.key(), &signatures)
    }
}
