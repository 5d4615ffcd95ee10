//! Search: working out what some text is the id of.

use axum::Json;
use bitcoin::{OutPoint, Txid};
use indexer::Index;
use indexer::history::{Address, Coverage, Record, Term};
use quay_client::wire::Problem;
use quay_state::{AccountAddress, BadAccount, Digest, Network, QuayHeight, RequestId};
use serde::{Deserialize, Serialize};
use strum::{EnumDiscriminants, EnumIter, IntoEnumIterator};
use utoipa::{IntoParams, ToSchema};

use super::{Answer, ApiError, Query, Shared, rejected};

/// Something that has a page.
#[derive(strum::Display, EnumDiscriminants)]
#[strum_discriminants(
    name(PageType),
    vis(pub(super)),
    derive(Serialize, Deserialize, ToSchema, EnumIter),
    serde(rename_all = "snake_case")
)]
pub(super) enum Name {
    #[strum(transparent)]
    Account(AccountAddress),
    #[strum(transparent)]
    Address(Address),
    #[strum(transparent)]
    Transaction(Txid),
    #[strum(transparent)]
    Request(RequestId),
    #[strum(transparent)]
    Deposit(OutPoint),
    #[strum(transparent)]
    Withdrawal(u64),
    #[strum(transparent)]
    KeelchainBlock(u32),
    #[strum(transparent)]
    Block(u64),
}

impl Name {
    pub(super) fn parse(
        page_type: PageType,
        id: &str,
        network: &Network,
    ) -> Result<Self, ApiError> {
        let name = match page_type {
            PageType::Account => return account(id, network).map(Self::Account).map_err(rejected),
            PageType::Address => Address::parse(id).map(Self::Address),
            PageType::Transaction => id.parse().ok().map(Self::Transaction),
            PageType::Request => id.parse().ok().map(Self::Request),
            PageType::Deposit => id.parse().ok().map(Self::Deposit),
            PageType::Withdrawal => id.parse().ok().map(Self::Withdrawal),
            PageType::KeelchainBlock => id.parse().ok().map(Self::KeelchainBlock),
            PageType::Block => id.parse().ok().map(Self::Block),
        };
        name.ok_or_else(|| rejected("that is not an id of that type"))
    }

    /// Whether this name has a page. An account or an address has one even if nothing has happened
    /// to it.
    async fn is_known(&self, index: &Index, height: u64) -> Result<bool, ApiError> {
        let term = match *self {
            Self::Account(_) | Self::Address(_) => return Ok(true),
            Self::Block(at) => return Ok((1..=height).contains(&at)),
            Self::Transaction(it) => Term::Transaction(it),
            Self::Request(it) => Term::Request(it),
            Self::Deposit(it) => Term::Deposit(it),
            Self::Withdrawal(it) => Term::Withdrawal(it),
            Self::KeelchainBlock(it) => Term::KeelchainBlock(it),
        };
        Ok(index.first(term).await?.is_some())
    }
}

fn account(text: &str, network: &Network) -> Result<AccountAddress, BadAccount> {
    Ok(network.address_of(text.parse::<AccountAddress>()?.on(network)?))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Asked {
    /// A txid, an outpoint, an address, an account, a request's id, a withdrawal's number, or the height
    /// or hash of a block of either chain.
    #[param(example = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080")]
    q: String,
    /// The answer is drawn from this height or a later one, or there is none.
    #[param(value_type = Option<u64>)]
    min_height: Option<QuayHeight>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Matches {
    /// A number can name several things.
    matches: Vec<Match>,
    #[serde(flatten)]
    coverage: Coverage,
}

/// Its page is at `/v1/history/{type}/{id}`.
#[derive(Serialize, ToSchema)]
#[schema(example = json!({ "type": "address", "id": "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080" }))]
struct Match {
    #[schema(inline)]
    r#type: PageType,
    id: String,
}

/// The pages that some text names.
#[utoipa::path(
    get,
    path = "/v1/history/search",
    params(Asked),
    responses(
        (status = 200, body = Matches),
        (status = 422, body = Problem, description = "It is a mistyped account, or one of another network"),
        (status = "default", body = Problem),
    ),
)]
pub(super) async fn search(service: Shared, Query(asked): Query<Asked>) -> Answer<Matches> {
    let index = service.index_from(asked.min_height).await?;
    let (network, text) = (service.replica.network(), asked.q.trim());
    if let Some(mistake) = account(text, network).err().filter(|it| *it != BadAccount::NoPrefix) {
        return Err(rejected(mistake));
    }
    let (coverage, mut names) = (index.coverage().await?, Vec::new());
    for name in PageType::iter().filter_map(|it| Name::parse(it, text, network).ok()) {
        if name.is_known(index, coverage.height).await? {
            names.push(name);
        }
    }
    if let Ok(Digest(hash)) = text.parse() {
        names.extend(index.first(Term::Hash(hash)).await?.map(|item| match item.record {
            Record::KeelchainBlock(block) => Name::KeelchainBlock(block.keelchain_height),
            _ => Name::Block(item.height),
        }));
    }
    let matches = names.iter().map(|it| Match { r#type: it.into(), id: it.to_string() }).collect();
    Ok(Json(Matches { matches, coverage }))
}
