//! The commands that run and administer a cluster.

mod access;
mod backup;
mod cluster;
mod dev;
mod group;
mod membership;
mod node;
mod policy;
mod ports;
mod purge;
mod status;
mod token;
mod upgrade;

pub use self::node::start_logging;
use crate::context::Context;
use crate::exit_status::ExitStatus;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a cluster on this machine, one process for each node
    Dev(dev::DevArguments),
    /// Run a node, or add or remove one
    Node(node::NodeArguments),
    /// Generate the configuration of a cluster, show its state, or upgrade it
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Add a site, mark one lost, or let it rejoin
    #[command(subcommand)]
    Site(membership::SiteCommand),
    /// Create or revoke a token
    #[command(subcommand)]
    Token(token::TokenCommand),
    /// Add users to groups, or remove them
    #[command(subcommand)]
    Group(group::GroupCommand),
    /// Grant and deny paths to groups and users
    #[command(subcommand)]
    Access(access::AccessCommand),
    /// Set or show the rules that a save must follow
    #[command(subcommand)]
    Policy(policy::PolicyCommand),
    /// Erase the contents of versions at every site, such as a leaked key
    Purge(purge::PurgeArguments),
    /// Back the cluster up into a directory, or restore it from one
    #[command(subcommand)]
    Backup(backup::BackupCommand),
}

pub fn run_command(command: Command, context: &Context) -> anyhow::Result<ExitStatus> {
    match command {
        Command::Dev(arguments) => dev::run_dev(arguments, context),
        Command::Node(arguments) => node::run_command(arguments, context),
        Command::Cluster(command) => cluster::run_command(command, context),
        Command::Site(command) => membership::run_site_command(command, context),
        Command::Token(command) => return token::run_command(command, context),
        Command::Group(command) => return group::run_command(command, context),
        Command::Access(command) => return access::run_command(command, context),
        Command::Policy(command) => return policy::run_command(command, context),
        Command::Purge(arguments) => return purge::run_purge(arguments, context),
        Command::Backup(command) => return backup::run_command(command, context),
    }?;
    Ok(ExitStatus::Done)
}
