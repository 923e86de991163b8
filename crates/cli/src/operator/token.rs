//! `deltastore token create` and `deltastore token revoke`.

use std::path::PathBuf;

use deltastore_client::{Method, encode_url_text};
use deltastore_model::api::{Grant, TokenReply};
use deltastore_server::provision::ClusterDirectory;
use deltastore_server::read_token_id;
use jiff::tz::TimeZone;
use jiff::{Span, Timestamp};
use serde_json::json;

use crate::context::Context;
use crate::exit_status::UsageError;

#[derive(clap::Subcommand)]
pub enum TokenCommand {
    /// Print a new token; its id goes to stderr
    Create(CreateArguments),
    /// Refuse a token at every node from now on
    Revoke {
        /// The token's id, or the token itself
        token: String,
    },
}

#[derive(clap::Args)]
pub struct CreateArguments {
    /// The author of the token's saves
    #[arg(long)]
    user: String,
    /// A prefix that it may read; '' is everything
    #[arg(long, value_name = "PREFIX")]
    read: Vec<String>,
    /// A prefix that it may read and write; '' is everything
    #[arg(long, value_name = "PREFIX")]
    write: Vec<String>,
    /// A duration such as 12h or 30d, or `never`
    #[arg(long, default_value = "30d")]
    expires: String,
    /// Allow setting the author and time of a save, as `import git` does
    #[arg(long)]
    import: bool,
    /// Allow token and membership changes
    #[arg(long)]
    admin: bool,
    /// Sign with the secret in the directory that `cluster init` wrote, without asking a node
    #[arg(long = "dir", value_name = "DIR")]
    directory: Option<PathBuf>,
}

fn parse_expiry(text: &str) -> Result<Option<Timestamp>, UsageError> {
    if text == "never" {
        return Ok(None);
    }
    let span = text.parse::<Span>().ok().filter(|span| span.is_positive());
    match span.and_then(|span| Timestamp::now().to_zoned(TimeZone::UTC).checked_add(span).ok()) {
        Some(time) => Ok(Some(time.timestamp())),
        None => {
            Err(UsageError(format!("--expires={text:?} is not a duration such as 30d, or never")))
        }
    }
}

fn create_token(arguments: CreateArguments, context: &Context) -> anyhow::Result<()> {
    let CreateArguments { user, read, write, expires, import, admin, directory } = arguments;
    let grant = Grant { user, read, write, import, admin, expires: parse_expiry(&expires)? };
    let reply: TokenReply = match directory {
        Some(directory) => ClusterDirectory::open(&directory)?.secret.create_token(grant)?,
        None => {
            let client = context.create_client()?;
            context.block_on(client.call_json(Method::POST, "/v1/tokens", Some(&grant)))?
        }
    };
    context.print(&reply, |text| {
        let expiry = reply.grant.expires.map_or("never".into(), |time| format!("{time:.0}"));
        eprintln!("token id {}, expires {expiry}", reply.id);
        if reply.grant.read.is_empty() && reply.grant.write.is_empty() {
            eprintln!("note: without --read or --write, the token can access no file");
        }
        *text = format!("{}\n", reply.token);
    })
}

fn revoke_token(token_or_id: &str, context: &Context) -> anyhow::Result<()> {
    let id = read_token_id(token_or_id.trim()).ok_or_else(|| {
        UsageError("the argument is neither a token nor a token id of 32 hex digits".into())
    })?;
    let (client, target) =
        (context.create_client()?, format!("/v1/tokens/{}", encode_url_text(&id)));
    context.block_on(client.call_json::<()>(Method::DELETE, &target, None::<&()>))?;
    context.print(&json!({"revoked": id}), |text| *text = format!("revoked token id {id}\n"))
}

pub fn run_command(command: TokenCommand, context: &Context) -> anyhow::Result<()> {
    match command {
        TokenCommand::Create(arguments) => create_token(arguments, context),
        TokenCommand::Revoke { token } => revoke_token(&token, context),
    }
}
