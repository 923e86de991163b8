//! `deltastore token create|list|revoke`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use deltastore_client::{Client, ClientOptions, Method};
use deltastore_model::api::{
    Grant, Identity, IssueTimeReply, TokenDocument, TokenListReply, TokenReply, UnconfirmedNodes,
};
use deltastore_server::provision::ClusterDirectory;
use deltastore_server::{create_identity, read_text_file, read_token_id};
use futures::future::join_all;
use jiff::tz::TimeZone;
use jiff::{Span, Timestamp};
use serde_json::{Value, json};

use super::purge::report_unconfirmed;
use crate::context::Context;
use crate::exit_status::{ExitStatus, UsageError};
use crate::output::{escape_text, print_warning, write_line};

/// How long `token create --dir` waits for the user's generation.
const ISSUE_TIME_TIMEOUT: Duration = Duration::from_secs(5);
const UNKNOWN_TOKEN_REMEDY: &str = "see `deltastore token list`. The revocation is stored, and \
                                    covers a token that was signed without a record";

#[derive(clap::Subcommand)]
pub enum TokenCommand {
    /// Print a new token; its id goes to stderr
    Create(CreateArguments),
    /// List the tokens that nodes have created
    List {
        #[arg(long)]
        user: Option<String>,
    },
    /// Refuse a token at every node from now on; exits with 4 if a node has not confirmed that
    Revoke {
        /// The token's id, or the token itself
        #[arg(required_unless_present = "user", conflicts_with = "user")]
        token: Option<String>,
        /// Revoke every token that this user has now
        #[arg(long)]
        user: Option<String>,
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
    /// Give it the rights of `deltastore access`, limited to --read and --write if those are given
    #[arg(long)]
    use_rules: bool,
    /// A duration such as 12h or 30d, or `never`
    #[arg(long, default_value = "30d")]
    expires: String,
    /// Allow setting the author and time of a save, as `import git` does
    #[arg(long)]
    import: bool,
    /// Allow token and membership changes
    #[arg(long)]
    admin: bool,
    /// Sign with the secret in the directory that `cluster init` wrote; needs no token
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

/// Returns an identity for `grant` in the latest generation that a node of `cluster` knows, or in
/// the first one if none answers.
async fn fetch_identity(cluster: &ClusterDirectory, grant: Grant) -> anyhow::Result<Identity> {
    // This token has no rights, and no revocation covers it.
    let probe = Grant { user: grant.user.clone(), expires: grant.expires, ..Grant::default() };
    let probe =
        Identity { generation: Some(Timestamp::MAX), ..create_identity(probe, Timestamp::MAX) };
    let token = cluster.secret.sign_identity(probe)?.token;
    let authority_pem = read_text_file(&cluster.get_authority_path())?;
    let fetch_reply = async |url| {
        let options = ClientOptions {
            ca_certificate_pem: Some(authority_pem.clone()),
            retry_timeout: Duration::ZERO,
            discovers_nodes: false,
            ..ClientOptions::new(vec![url], token.clone())
        };
        let client = Client::new(options).ok()?;
        let reply = client.get_json::<IssueTimeReply>("/v1/issue-time");
        tokio::time::timeout(ISSUE_TIME_TIMEOUT, reply).await.ok()?.ok()
    };
    let urls = cluster.topology.nodes.iter().map(|node| node.create_entry().url);
    let replies = join_all(urls.map(&fetch_reply)).await;
    let replies = replies.iter().flatten();
    let time = replies.clone().map(|reply| reply.now).fold(Timestamp::now(), Timestamp::min);
    let history = replies.clone().map(|reply| reply.history);
    // An abandoned site has another history.
    let history = history.reduce(|left, right| left.filter(|_| left == right)).flatten();
    let generation = replies.map(|reply| reply.earliest).max();
    if generation.is_none() {
        print_warning(
            "no node answered, so the token is invalid if its user was ever revoked or the cluster \
             was restored; in that case, run this command again where a node answers",
        );
    }
    Ok(Identity {
        generation,
        history,
        ..create_identity(grant, time.max(generation.unwrap_or(time)))
    })
}

fn create_token(arguments: CreateArguments, context: &Context) -> anyhow::Result<()> {
    let CreateArguments { user, read, write, use_rules, expires, import, admin, directory } =
        arguments;
    let grant =
        Grant { user, read, write, use_rules, import, admin, expires: parse_expiry(&expires)? };
    let reply: TokenReply = match directory {
        Some(directory) => {
            let cluster = ClusterDirectory::open(&directory)?;
            cluster.secret.sign_identity(context.block_on(fetch_identity(&cluster, grant))?)?
        }
        None => {
            let client = context.create_client()?;
            context.block_on(client.call_json(Method::POST, "/v1/tokens", Some(&grant)))?
        }
    };
    context.print(&reply, |text| {
        let expiry = reply.grant.expires.map_or("never".into(), |time| format!("{time:.0}"));
        eprintln!("token id {}, expires {expiry}", reply.id);
        if reply.grant.read.is_empty() && reply.grant.write.is_empty() && !use_rules {
            eprintln!("note: without --read, --write or --use-rules, the token can access no file");
        }
        *text = format!("{}\n", reply.token);
    })
}

fn fetch_tokens(user: Option<&str>, context: &Context) -> anyhow::Result<Vec<TokenDocument>> {
    let client = context.create_client()?;
    let TokenListReply { mut tokens } = context.block_on(client.get_json("/v1/tokens"))?;
    tokens.retain(|token| user.is_none_or(|user| token.identity.grant.user == user));
    Ok(tokens)
}

fn describe_token(token: &TokenDocument) -> String {
    let Grant { user, read, write, use_rules, import, admin, expires } = &token.identity.grant;
    let state = match *expires {
        _ if token.revoked => "revoked".into(),
        Some(time) if time <= Timestamp::now() => "expired".into(),
        Some(time) => format!("expires {time:.0}"),
        None => "never expires".into(),
    };
    let mut fields = vec![token.identity.id.clone(), user.clone(), state];
    fields.extend(read.iter().map(|prefix| format!("read={prefix:?}")));
    fields.extend(write.iter().map(|prefix| format!("write={prefix:?}")));
    fields.extend(use_rules.then(|| "use-rules".into()));
    fields.extend(import.then(|| "import".into()).into_iter().chain(admin.then(|| "admin".into())));
    escape_text(&fields.join("  ")) + "\n"
}

fn list_tokens(user: Option<&str>, context: &Context) -> anyhow::Result<()> {
    let reply = TokenListReply { tokens: fetch_tokens(user, context)? };
    context.print(&reply, |text| text.extend(reply.tokens.iter().map(describe_token)))
}

/// Revokes like `Client::revoke_tokens`, and names the sites that have not confirmed it.
fn send_revocation(
    resource: &str,
    name: &str,
    context: &Context,
) -> anyhow::Result<(UnconfirmedNodes, ExitStatus)> {
    let client = context.create_client()?;
    let layout = context.block_on(client.get_layout())?.layout;
    let nodes = context.block_on(client.revoke_tokens(resource, name))?;
    let status = report_unconfirmed(&nodes, &layout, "accept a revoked token");
    Ok((nodes, status))
}

/// Prints the revocation of `subject`, which `document` describes.
fn report_revocation(
    mut document: Value,
    subject: &str,
    nodes: &UnconfirmedNodes,
    context: &Context,
) -> anyhow::Result<()> {
    if !nodes.is_empty() {
        document["unconfirmed_nodes"] = json!(nodes);
    }
    let verb = if nodes.is_empty() { "revoked" } else { "began to revoke" };
    context.print(&document, |text| write_line(text, &format!("{verb} {subject}")))
}

fn revoke_user(user: &str, context: &Context) -> anyhow::Result<ExitStatus> {
    let (nodes, status) = send_revocation("user-tokens", user, context)?;
    let ids: Vec<_> =
        fetch_tokens(Some(user), context)?.into_iter().map(|t| t.identity.id).collect();
    ensure!(
        !ids.is_empty() || !nodes.is_empty(),
        "user={user:?} has no known token; {UNKNOWN_TOKEN_REMEDY}"
    );
    let subject = format!("every token of {user}; {} were known", ids.len());
    report_revocation(json!({"user": user, "revoked": ids}), &subject, &nodes, context)?;
    // The revocation is done, so a failure to list the locks does not fail the command.
    let locks =
        context.block_on(context.create_client()?.list_locks("", false)).unwrap_or_default();
    for lock in locks.iter().filter(|lock| *lock.user == *user) {
        let path = &lock.path;
        print_warning(&format!(
            "user={user:?} still has a lock on path={path:?}; `deltastore unlock --force` ends it"
        ));
    }
    Ok(status)
}

fn revoke_token(token_or_id: &str, context: &Context) -> anyhow::Result<ExitStatus> {
    let id = read_token_id(token_or_id.trim()).ok_or_else(|| {
        UsageError("the argument is neither a token nor a token id of 32 hex digits".into())
    })?;
    let (nodes, status) = send_revocation("tokens", &id, context)?;
    let is_known = !id.eq_ignore_ascii_case(token_or_id.trim())
        || fetch_tokens(None, context)?.iter().any(|token| token.identity.id == id);
    ensure!(is_known || !nodes.is_empty(), "token id={id} is unknown; {UNKNOWN_TOKEN_REMEDY}");
    report_revocation(json!({"revoked": id}), &format!("token id {id}"), &nodes, context)?;
    Ok(status)
}

pub fn run_command(command: TokenCommand, context: &Context) -> anyhow::Result<ExitStatus> {
    match command {
        TokenCommand::Create(arguments) => create_token(arguments, context)?,
        TokenCommand::List { user } => list_tokens(user.as_deref(), context)?,
        TokenCommand::Revoke { user: Some(user), .. } => return revoke_user(&user, context),
        TokenCommand::Revoke { token, .. } => {
            return revoke_token(&token.unwrap_or_default(), context);
        }
    }
    Ok(ExitStatus::Done)
}
