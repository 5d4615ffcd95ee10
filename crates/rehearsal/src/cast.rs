use bitcoin::hashes::{Hash, sha256};
use graph::{Context, Covenant, Draft, Error, GraphSignatures, LotGraph, OperatorId, Roster};
use params::Params;
use signing::{Aggregator, Batch, Keypair, Message, SECP, Signature};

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
    holds_sessions: bool,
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
        };
        let context = Context::new(roster, Params { veto_operators, ..Params::test() })?;
        Ok(Self {
            context,
            operators,
            sequencers,
            veto,
            user: keypair("user"),
            holds_sessions: true,
        })
    }

    /// Signs for covenants with their joint secret, which is 40 times faster than a session.
    pub fn without_sessions(self) -> Self {
        Self { holds_sessions: false, ..self }
    }

    /// The covenant for when the last operator is benched and a quorum of sequencers stands in.
    pub fn benched_covenant(&self) -> Result<Covenant, Error> {
        let live = &self.operators[..self.operators.len() - 1];
        let signers = live.iter().chain(&self.sequencers[..self.context.sealer().quorum()]);
        Covenant::new(&self.context, signers.map(|keypair| keypair.x_only_public_key().0))
    }

    /// The secret of a covenant's joint key.
    pub fn joint_keypair(&self, covenant: &Covenant) -> Result<Keypair, Error> {
        Ok(covenant.signers().joint_keypair(&self.signers())?)
    }

    /// The operators' and the sequencers' keys.
    pub fn signers(&self) -> Vec<Keypair> {
        [&self.operators[..], &self.sequencers].concat()
    }

    /// Seals a draft with the last quorum of sequencers, so that some keys are left unsigned.
    pub fn seal(&self, draft: Draft) -> Result<Draft, Error> {
        let (sealer, sighashes) = (self.context.sealer(), draft.seal_sighashes());
        let shares = self.sequencers.iter().rev().map(|keypair| sealer.share(keypair, &sighashes));
        let seal = sealer.combine(shares.collect::<Result<Vec<_>, _>>()?)?;
        sealer.verify(&sighashes, &seal)?;
        draft.attach_seal(&seal)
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
