//! `deltastore access grant|deny|remove|list|check|add-branch|remove-branch`.

use std::collections::BTreeSet;

use deltastore_client::{Client, encode_url_text};
use deltastore_model::api::{
    AccessCheckReply, AccessDecision, AccessEdit, AccessReply, AccessRule, BranchMapping, Effect,
    ListReply, Right, RuleDocument, Subject, TokenListReply, UnconfirmedNodes, covers_path,
    fold_rule_path,
};
use serde_json::{Value, json};

use super::purge::report_unconfirmed;
use crate::context::Context;
use crate::exit_status::{ExitStatus, UsageError};
use crate::output::{print_warning, write_line};

#[derive(clap::Subcommand)]
pub enum AccessCommand {
    /// Add a rule that allows reading, or with --write also writing
    Grant(RuleArguments),
    /// Add a rule that forbids reading and writing, or with --write only writing
    Deny(RuleArguments),
    /// Remove a rule
    Remove {
        /// The id that `access list` prints
        id: String,
    },
    /// List the rules; the last one that matches a user and a path decides
    List,
    /// Print whether a user may read and write a path, and the deciding rules
    Check { user: String, path: String },
    /// Make denials map to a directory that was copied or imported; `branch create` does so itself
    AddBranch(BranchArguments),
    /// Stop mapping denials to a directory
    RemoveBranch(BranchArguments),
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("right"))]
pub struct RuleArguments {
    /// A known group or user, group:NAME, user:NAME or everyone
    subject: String,
    /// A file or directory; '' is everything
    #[arg(required_unless_present = "status", conflicts_with = "status")]
    path: Option<String>,
    /// The rule is about reading [default]
    #[arg(long, group = "right")]
    read: bool,
    /// The rule is about writing
    #[arg(long, group = "right")]
    write: bool,
    /// The rule is about the cluster's status and metrics
    #[arg(long, group = "right")]
    status: bool,
    /// Insert the rule before this one, not last
    #[arg(long, value_name = "ID")]
    before: Option<String>,
}

#[derive(clap::Args)]
pub struct BranchArguments {
    source: String,
    destination: String,
}

/// The connection of a command that edits groups, rules or policies.
pub struct AccessEditor<'a> {
    pub client: Client,
    context: &'a Context,
    /// The state before the edit.
    pub access: AccessReply,
}

impl<'a> AccessEditor<'a> {
    pub fn open(context: &'a Context) -> anyhow::Result<Self> {
        let client = context.create_client()?;
        let access = context.block_on(client.get_json("/v1/access"))?;
        Ok(Self { client, context, access })
    }

    /// Returns the users that have a listed token, a group or a rule.
    pub fn fetch_known_users(&self) -> anyhow::Result<BTreeSet<String>> {
        let TokenListReply { tokens } =
            self.context.block_on(self.client.get_json("/v1/tokens"))?;
        let mut users =
            BTreeSet::from_iter(tokens.into_iter().map(|token| token.identity.grant.user));
        users.extend(self.access.groups.values().flatten().cloned());
        for RuleDocument { rule, .. } in &self.access.rules {
            if let Subject::User(name) = &rule.subject {
                users.insert(name.clone());
            }
        }
        Ok(users)
    }

    /// Sends each of `edits`, prints `document` or `summary`, and names the sites that have not
    /// confirmed the edits.
    pub fn submit_edits(
        &self,
        edits: impl IntoIterator<Item = AccessEdit>,
        mut document: Value,
        summary: &str,
    ) -> anyhow::Result<ExitStatus> {
        let (client, context) = (&self.client, self.context);
        let (layout, mut nodes) =
            (context.block_on(client.get_layout())?.layout, UnconfirmedNodes::new());
        for edit in edits {
            nodes = context.block_on(client.edit_access(vec![edit]))?;
        }
        let status = report_unconfirmed(&nodes, &layout, "apply the earlier rules");
        if !nodes.is_empty() {
            document["unconfirmed_nodes"] = json!(nodes);
        }
        context.print(&document, |text| write_line(text, summary)).map(|()| status)
    }

    /// A name without a kind must be known, since a denial of a mistyped one would deny nobody.
    fn parse_subject(&self, text: &str) -> anyhow::Result<Subject> {
        let (kind, name) = match text.split_once(':') {
            Some((kind @ ("group" | "user"), name)) => (kind, name),
            _ if text == "everyone" => return Ok(Subject::Everyone),
            _ => ("", text),
        };
        let (is_group, is_user) =
            (self.access.groups.contains_key(name), self.fetch_known_users()?.contains(name));
        if kind == "group" && !is_group || kind == "user" && !is_user {
            print_warning(&format!("{kind}={name:?} is unknown so far; names are case-sensitive"));
        }
        let cause = match (kind, is_group, is_user) {
            ("group", ..) | ("", true, false) => return Ok(Subject::Group(name.into())),
            ("user", ..) | ("", false, true) => return Ok(Subject::User(name.into())),
            (_, true, true) => "is both a group and a user",
            _ => "is no known group or user",
        };
        Err(UsageError(format!("subject={name:?} {cause}; write group:{name} or user:{name}"))
            .into())
    }

    fn share_user(&self, left: &Subject, right: &Subject) -> bool {
        let list_users = |subject: &Subject| match subject {
            Subject::Everyone => None,
            Subject::Group(name) => Some(self.access.groups.get(name).cloned().unwrap_or_default()),
            Subject::User(name) => Some(BTreeSet::from([name.clone()])),
        };
        let users = list_users(left).zip(list_users(right));
        left == right || users.is_none_or(|(left, right)| !left.is_disjoint(&right))
    }

    /// Warns of each earlier denial that `grant` ends as a whole for some user.
    fn warn_of_overridden_denials(&self, grant: &AccessRule, before: Option<&str>) {
        let earlier_rules = self.access.rules.iter().take_while(|rule| Some(&*rule.id) != before);
        for RuleDocument { id, rule } in earlier_rules {
            if rule.effect == Effect::Deny
                && grant.decides_right(rule.right)
                && covers_path(&fold_rule_path(&grant.path), &fold_rule_path(&rule.path))
                && self.share_user(&rule.subject, &grant.subject)
            {
                print_warning(&format!(
                    "this overrides rule {id} ({rule}); to keep that in force, repeat the command \
                     with --before {id}"
                ));
            }
        }
    }

    fn warn_of_absent_path(&self, path: &str) {
        let prefix = encode_url_text(path.trim_end_matches('/'));
        let target = format!("/v1/list?limit=1&deleted=true&prefix={prefix}");
        // The token may lack the right to list.
        let reply = self.context.block_on(self.client.get_json::<ListReply>(&target));
        if reply.is_ok_and(|reply| reply.files.is_empty()) {
            print_warning(&format!("path={path:?} has no file that this token may read"));
        }
    }
}

fn add_rule(
    effect: Effect,
    arguments: RuleArguments,
    context: &Context,
) -> anyhow::Result<ExitStatus> {
    let RuleArguments { subject, path, write, status, before, .. } = arguments;
    let editor = AccessEditor::open(context)?;
    let right = match (write, status) {
        (true, _) => Right::Write,
        (_, true) => Right::Status,
        _ => Right::Read,
    };
    let (subject, path) = (editor.parse_subject(&subject)?, path.unwrap_or_default());
    let rule = AccessRule { effect, subject, right, path };
    match effect {
        Effect::Grant => editor.warn_of_overridden_denials(&rule, before.as_deref()),
        Effect::Deny if !rule.path.is_empty() => editor.warn_of_absent_path(&rule.path),
        Effect::Deny => {}
    }
    let document = RuleDocument { id: rule.compute_id(), rule: rule.clone() };
    let summary = format!("added rule {}  {rule}", document.id);
    editor.submit_edits([AccessEdit::AddRule { rule, before }], json!(document), &summary)
}

fn list_rules(context: &Context) -> anyhow::Result<()> {
    let AccessReply { rules, branches, .. } = AccessEditor::open(context)?.access;
    context.print(&json!({"rules": rules, "branches": branches}), |text| {
        rules
            .iter()
            .for_each(|RuleDocument { id, rule }| write_line(text, &format!("{id}  {rule}")));
        if rules.is_empty() {
            write_line(text, "No rules.");
        }
        for BranchMapping { source, destination } in &branches {
            write_line(text, &format!("denials map from {source:?} to its branch {destination:?}"));
        }
    })
}

fn describe_decision(decision: &AccessDecision) -> String {
    let AccessDecision { allowed, rule, source_path, has_too_many_sources } = decision;
    if *has_too_many_sources {
        return "denied, and too many branch mappings lead here to name the rule; `deltastore access \
                list` shows them, and `access remove-branch` ends one"
            .into();
    }
    let Some(RuleDocument { id, rule }) = rule else {
        return "no rule; refused with --use-rules, and otherwise the token's prefixes decide"
            .into();
    };
    let source = source_path.as_ref().map(|path| format!(", as a branch of {path:?}"));
    let result = if *allowed { "allowed" } else { "denied" };
    format!("{result} by rule {id} ({rule}){}", source.unwrap_or_default())
}

fn check_access(user: &str, path: &str, context: &Context) -> anyhow::Result<()> {
    let (user, path) = (encode_url_text(user), encode_url_text(path));
    let path = if path.to_string().is_empty() { String::new() } else { format!("&path={path}") };
    let (client, target) =
        (context.create_client()?, format!("/v1/access/check?user={user}{path}"));
    let reply: AccessCheckReply = context.block_on(client.get_json(&target))?;
    context.print(&reply, |text| {
        write_line(text, &format!("read: {}", describe_decision(&reply.read)));
        write_line(text, &format!("write: {}", describe_decision(&reply.write)));
        let groups = if reply.groups.is_empty() { "none".into() } else { reply.groups.join(", ") };
        write_line(text, &format!("groups: {groups}"));
    })
}

fn edit_branch(
    BranchArguments { source, destination }: BranchArguments,
    (create_edit, verb): (fn(BranchMapping) -> AccessEdit, &str),
    context: &Context,
) -> anyhow::Result<ExitStatus> {
    let summary = format!("denials {verb} from {source:?} to {destination:?}");
    let mapping = BranchMapping { source, destination };
    AccessEditor::open(context)?.submit_edits(
        [create_edit(mapping.clone())],
        json!(mapping),
        &summary,
    )
}

pub fn run_command(command: AccessCommand, context: &Context) -> anyhow::Result<ExitStatus> {
    match command {
        AccessCommand::Grant(arguments) => add_rule(Effect::Grant, arguments, context),
        AccessCommand::Deny(arguments) => add_rule(Effect::Deny, arguments, context),
        AccessCommand::Remove { id } => {
            let (document, summary) = (json!({"removed": id}), format!("removed rule {id}"));
            AccessEditor::open(context)?.submit_edits(
                [AccessEdit::RemoveRule { id }],
                document,
                &summary,
            )
        }
        AccessCommand::List => list_rules(context).map(|()| ExitStatus::Done),
        AccessCommand::Check { user, path } => {
            check_access(&user, &path, context).map(|()| ExitStatus::Done)
        }
        AccessCommand::AddBranch(arguments) => {
            edit_branch(arguments, (AccessEdit::AddBranch, "map"), context)
        }
        AccessCommand::RemoveBranch(arguments) => {
            edit_branch(arguments, (AccessEdit::RemoveBranch, "do not map"), context)
        }
    }
}
