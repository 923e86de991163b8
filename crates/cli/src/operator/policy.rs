//! `deltastore policy set|show`.

use bytesize::ByteSize;
use deltastore_client::encode_url_text;
use deltastore_model::api::{
    AccessEdit, PolicyDocument, PolicyListReply, SubmitRuleName, SubmitRules,
};
use serde_json::json;

use super::access::AccessEditor;
use crate::context::Context;
use crate::exit_status::ExitStatus;
use crate::output::{format_bytes, print_warning, write_line};

#[derive(clap::Subcommand)]
pub enum PolicyCommand {
    /// Set submit rules of a directory; its other rules stay
    Set(SetArguments),
    /// Print the submit rules at, above and below a directory; the innermost of each kind applies
    Show {
        #[arg(default_value = "")]
        prefix: String,
    },
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum RuleName {
    MessagePattern,
    PathPattern,
    SizeMax,
    RequireLock,
    ForceGroup,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("rules").multiple(true).required(true))]
pub struct SetArguments {
    /// A directory or file; '' is everything
    prefix: String,
    /// Each message must contain a match of this regular expression
    #[arg(long, value_name = "REGEX", group = "rules", allow_hyphen_values = true)]
    message_pattern: Option<String>,
    /// The whole path of each saved file must contain a match
    #[arg(long, value_name = "REGEX", group = "rules", allow_hyphen_values = true)]
    path_pattern: Option<String>,
    /// The largest file, such as 500MB or 2GiB
    #[arg(long, value_name = "SIZE", group = "rules")]
    size_max: Option<ByteSize>,
    /// An existing file is saved only under the user's lock; with REGEX, only if its path has a match
    #[arg(long, value_name = "REGEX", group = "rules", num_args = 0..=1, default_missing_value = "")]
    require_lock: Option<String>,
    /// Only this group may pass another user's lock with `save --force`
    #[arg(long, value_name = "GROUP", group = "rules")]
    force_group: Option<String>,
    /// Remove a rule
    #[arg(long, value_name = "RULE", group = "rules")]
    unset: Vec<RuleName>,
}

fn set_policy(arguments: SetArguments, context: &Context) -> anyhow::Result<ExitStatus> {
    let SetArguments {
        prefix,
        message_pattern,
        path_pattern,
        size_max,
        require_lock,
        force_group,
        unset,
    } = arguments;
    let editor = AccessEditor::open(context)?;
    let has_members =
        |group: &String| editor.access.groups.get(group).is_some_and(|users| !users.is_empty());
    if let Some(group) = force_group.as_ref().filter(|group| !has_members(group)) {
        print_warning(&format!("group={group:?} has no members, so nobody may pass a lock"));
    }
    let size_max = size_max.map(|size| size.as_u64());
    let rules = SubmitRules { message_pattern, path_pattern, size_max, require_lock, force_group };
    let unset = Vec::from_iter(unset.into_iter().map(|name| match name {
        RuleName::MessagePattern => SubmitRuleName::MessagePattern,
        RuleName::PathPattern => SubmitRuleName::PathPattern,
        RuleName::SizeMax => SubmitRuleName::SizeMax,
        RuleName::RequireLock => SubmitRuleName::RequireLock,
        RuleName::ForceGroup => SubmitRuleName::ForceGroup,
    }));
    let document = json!({"prefix": prefix, "rules": rules, "unset": unset});
    let summary = format!("changed the policy of {prefix:?}");
    editor.submit_edits([AccessEdit::SetPolicy { prefix, rules, unset }], document, &summary)
}

fn write_policy(text: &mut String, PolicyDocument { prefix, rules }: &PolicyDocument) {
    let quote = |pattern: &String| format!("'{pattern}'");
    let describe_lock =
        |pattern: &String| if pattern.is_empty() { "all files".into() } else { quote(pattern) };
    let values = [
        ("message-pattern", rules.message_pattern.as_ref().map(quote)),
        ("path-pattern", rules.path_pattern.as_ref().map(quote)),
        ("size-max", rules.size_max.map(|size| format!("{size} ({})", format_bytes(size)))),
        ("require-lock", rules.require_lock.as_ref().map(describe_lock)),
        ("force-group", rules.force_group.clone()),
    ];
    write_line(text, if prefix.is_empty() { "(everything)" } else { prefix });
    for (name, value) in values {
        value.inspect(|value| write_line(text, &format!("  {name:15}  {value}")));
    }
}

pub fn run_command(command: PolicyCommand, context: &Context) -> anyhow::Result<ExitStatus> {
    let prefix = match command {
        PolicyCommand::Set(arguments) => return set_policy(arguments, context),
        PolicyCommand::Show { prefix } => encode_url_text(&prefix).to_string(),
    };
    let (client, target) = (context.create_client()?, format!("/v1/policies?prefix={prefix}"));
    let reply: PolicyListReply = context.block_on(client.get_json(&target))?;
    context.print(&reply, |text| {
        reply.policies.iter().for_each(|policy| write_policy(text, policy));
        if reply.policies.is_empty() {
            write_line(text, "No submit rules.");
        }
    })?;
    Ok(ExitStatus::Done)
}
