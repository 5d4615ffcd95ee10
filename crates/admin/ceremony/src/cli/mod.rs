//! `ferry ceremony`: the three steps of founding a bridge, and the five more of refounding one.

mod accept;
mod burial;
mod card;
mod files;
mod found;
mod moving;
mod old_states;
mod payments;
mod review;
mod top_up;

/// The steps, in order.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Each founder: sign a card with your public keys and addresses, to send to the organiser.
    Card(card::Arguments),
    /// The organiser: pay for the batons and Quay's stake outputs, and write the deed to send to
    /// everyone.
    Found(found::Arguments),
    /// Each founder: check the deed, and write the genesis and your node's configuration.
    Accept(accept::Arguments),
    /// Refounding, each member: save the last state of the old Quay, once it has halted.
    State(old_states::Arguments),
    /// Refounding, anyone: show what comes of a deed, shortfall included.
    Show(review::Arguments),
    /// Refounding, each old member: sign the old vault over to the deed's members.
    Sign(moving::SignArguments),
    /// Refounding, the organiser: send those transactions, and close the books once they are buried.
    Move(moving::MoveArguments),
    /// Refounding, the organiser: change a funded deed's fee rate or gift, add lots that were mined since, and
    /// pay the difference.
    TopUp(top_up::Arguments),
}

/// Runs one step.
#[tasks::boxed(?Send)]
pub async fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Card(arguments) => card::run(arguments),
        Command::Found(arguments) => found::run(arguments).await,
        Command::Accept(arguments) => accept::run(arguments).await,
        Command::State(arguments) => old_states::run(arguments).await,
        Command::Show(arguments) => review::run(arguments).await,
        Command::Sign(arguments) => moving::sign(arguments).await,
        Command::Move(arguments) => moving::run(arguments).await,
        Command::TopUp(arguments) => top_up::run(arguments).await,
    }
}
