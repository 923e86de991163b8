//! `tag create` and `tag list`.

use std::path::Path;

use clap::{Args, Subcommand};
use deltastore_client::{ChangeSelector, Client, TagSummary, normalize_prefix};
use deltastore_model::api::TagRequest;
use deltastore_workspace::{Remote, Selection, Workspace, commands};
use serde_json::json;

use super::HeadChoice;
use crate::context::Context;
use crate::output::{TIME_FORMAT, format_count, print_warning, write_line};

#[derive(Subcommand)]
pub enum TagCommand {
    /// Tag the saved versions that this workspace has
    Create(CreateArguments),
    /// List all tags
    List,
}

#[derive(Args)]
pub struct CreateArguments {
    /// A path below one of your token's write prefixes, such as game/1.0
    name: String,
    /// Tag the tree at this change number or id instead
    #[arg(long, value_name = "N")]
    change: Option<ChangeSelector>,
    /// Tag this prefix instead, without a workspace: its heads, or its tree at --change
    #[arg(long)]
    prefix: Option<String>,
    /// With --change or --prefix: what to do with a file whose heads differ
    #[arg(long, value_enum, default_value = "fail")]
    on_conflict: HeadChoice,
    #[arg(short, long, default_value = "")]
    message: String,
}

fn write_tag(text: &mut String, tag: &TagSummary) {
    let TagSummary { name, prefix, author, site, message, .. } = tag;
    let tree = match (tag.number, tag.difference_count as usize) {
        (None, _) => String::new(),
        (Some(number), 0) => format!(" at change {number}"),
        (Some(number), count) => {
            format!(" at change {number} except {}", format_count(count, "file"))
        }
    };
    let tree = if tag.is_partial { tree + " (partial: only some directories)" } else { tree };
    let files = match tag.entry_count {
        0 => "the files".into(),
        count => format_count(count as usize, "file"),
    };
    let time = tag.time.strftime(TIME_FORMAT);
    write_line(
        text,
        &format!("{name}  {files} under {prefix}{tree}  {time}  {author} at {site}  {message}"),
    );
}

async fn create_tag(client: &Client, arguments: CreateArguments) -> anyhow::Result<TagSummary> {
    let CreateArguments { name, change, prefix, on_conflict, message } = arguments;
    let (mut request, workspace) = match prefix {
        Some(prefix) => {
            (TagRequest { prefix: normalize_prefix(&prefix)?, ..Default::default() }, None)
        }
        None => {
            let workspace = Workspace::open(Path::new("."))?;
            (commands::create_tag_request(&workspace)?, Some(workspace))
        }
    };
    (request.message, request.takes_newest) = (message, on_conflict == HeadChoice::Newest);
    if let Some(change) = change {
        request.number = Some(client.get_position(&request.prefix, change).await?.number);
    } else if let Some(mut workspace) = workspace {
        let connection =
            workspace.connect(Remote { client, start_progress: &|_| Default::default() });
        let depot = workspace.open_depot(&connection);
        let request = commands::add_tag_files(&mut workspace, &depot, request).await?;
        let unsaved_count =
            commands::get_status(&mut workspace, &Selection::select_all())?.files.len();
        commands::check_omitted_files(&workspace)?;
        let tag = client.put_tag(&name, &request).await?;
        if unsaved_count > 0 {
            let files = format_count(unsaved_count, "file");
            print_warning(&format!(
                "the tag lacks the unsaved changes of {files}; see `deltastore status`"
            ));
        }
        return Ok(tag);
    }
    Ok(client.put_tag(&name, &request).await?)
}

pub fn run_tag(command: TagCommand, context: &Context) -> anyhow::Result<()> {
    let client = context.create_client()?;
    match command {
        TagCommand::Create(arguments) => {
            let tag = context.block_on(create_tag(&client, arguments))?;
            context.print(&tag, |text| write_tag(text, &tag))
        }
        TagCommand::List => {
            let tags = context.block_on(client.list_tags())?;
            context.print(&json!({"tags": tags}), |text| {
                tags.iter().for_each(|tag| write_tag(text, tag))
            })
        }
    }
}
