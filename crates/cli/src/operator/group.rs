//! `deltastore group add|remove|list`.

use anyhow::ensure;
use deltastore_model::api::AccessEdit;
use serde_json::json;

use super::access::AccessEditor;
use crate::context::Context;
use crate::exit_status::ExitStatus;
use crate::output::{format_count, print_warning, write_line};

/// The names in one request, whose limit also covers their escapes and the rest of its record.
const NAME_BYTES_MAX: usize = 7000;

#[derive(clap::Subcommand)]
pub enum GroupCommand {
    /// Add users to a group, which the first of them creates
    Add(MemberArguments),
    /// Remove users from a group
    Remove(MemberArguments),
    /// List the groups with their members
    List { group: Option<String> },
}

#[derive(clap::Args)]
pub struct MemberArguments {
    group: String,
    #[arg(required = true)]
    users: Vec<String>,
}

fn split_users(users: &[String]) -> impl Iterator<Item = Vec<String>> {
    let name_bytes = users.iter().map(|user| user.len() + 2).max().unwrap_or(1);
    users.chunks((NAME_BYTES_MAX / name_bytes).max(1)).map(Vec::from)
}

fn check_group(editor: &AccessEditor, group: &str) -> anyhow::Result<()> {
    ensure!(
        editor.access.groups.contains_key(group),
        "group={group:?} is unknown; see `deltastore group list`"
    );
    Ok(())
}

fn remove_members(
    editor: &AccessEditor,
    group: &str,
    users: &[String],
) -> anyhow::Result<ExitStatus> {
    check_group(editor, group)?;
    let known_users = editor.fetch_known_users()?;
    let edits =
        split_users(users).map(|users| AccessEdit::RemoveMembers { group: group.into(), users });
    let others =
        Vec::from_iter(users.iter().filter(|user| !editor.access.groups[group].contains(*user)));
    for user in &others {
        print_warning(&format!("user={user:?} was no member of group={group:?}"));
    }
    let summary =
        format!("removed {} from {group}", format_count(users.len() - others.len(), "user"));
    let status = editor.submit_edits(edits, json!({"group": group, "removed": users}), &summary)?;
    // A repetition finds known users removed, whereas an unknown name may be a typing error.
    let is_mistyped =
        status == ExitStatus::Done && others.iter().any(|user| !known_users.contains(*user));
    Ok(if is_mistyped { ExitStatus::Failed } else { status })
}

pub fn run_command(command: GroupCommand, context: &Context) -> anyhow::Result<ExitStatus> {
    let editor = AccessEditor::open(context)?;
    match command {
        GroupCommand::Add(MemberArguments { group, users }) => {
            let edits = split_users(&users)
                .map(|users| AccessEdit::AddMembers { group: group.clone(), users });
            let summary = format!("added {} to {group}", format_count(users.len(), "user"));
            editor.submit_edits(edits, json!({"group": group, "added": users}), &summary)
        }
        GroupCommand::Remove(MemberArguments { group, users }) => {
            remove_members(&editor, &group, &users)
        }
        GroupCommand::List { group } => {
            group.iter().try_for_each(|group| check_group(&editor, group))?;
            let mut groups = editor.access.groups;
            groups.retain(|name, _| group.as_ref().is_none_or(|group| group == name));
            context.print(&json!({"groups": groups}), |text| {
                for (name, members) in &groups {
                    let members = Vec::from_iter(members.iter().map(String::as_str));
                    write_line(text, &format!("{name}: {}", members.join(", ")));
                }
            })?;
            Ok(ExitStatus::Done)
        }
    }
}
