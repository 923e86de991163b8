//! `deltastore blame`: the version that introduced each line of a text.

use std::collections::HashMap;

use deltastore_client::{Client, Version, VersionReference, list_predecessors};
use deltastore_model::VersionId;
use diffy::{DiffOptions, Line};
use serde_json::json;

use super::get::VersionArguments;
use super::query::find_numbers;
use crate::context::Context;
use crate::exit_status::ExitStatus;
use crate::output::{SHORT_ID_DIGITS, escape_text, write_lines};
use crate::workspace::store_paths::locate_file;

#[derive(clap::Args)]
pub struct BlameArguments {
    path: String,
    #[command(flatten)]
    selection: VersionArguments,
}

/// The text of a version, and lines of it that are still to be attributed, each as its index there and
/// in the blamed text.
type PendingLines = (Vec<u8>, Vec<(usize, usize)>);

/// Returns for each line of `new` its index in `old`, if it has one.
fn match_lines(old: &[u8], new: &[u8]) -> Vec<Option<usize>> {
    if old == new {
        return (0..new.split_inclusive(|&byte| byte == b'\n').count()).map(Some).collect();
    }
    // With this much context, one hunk has all lines.
    let patch =
        DiffOptions::new().set_context_len(old.len() + new.len()).create_patch_bytes(old, new);
    let (mut old_indexes, mut matches) = (0.., Vec::new());
    for line in patch.hunks().iter().flat_map(|hunk| hunk.lines()) {
        match line {
            Line::Context(_) => matches.push(old_indexes.next()),
            Line::Delete(_) => _ = old_indexes.next(),
            Line::Insert(_) => matches.push(None),
        }
    }
    matches
}

async fn read_text(client: &Client, version: &Version) -> anyhow::Result<Option<Vec<u8>>> {
    match VersionReference::from_version(version).filter(|_| !version.purged) {
        Some(reference) => Ok(client.read_text(&reference).await?),
        None => Ok(None),
    }
}

/// Returns for each line of `text`, which is that of `start`, the version of `history` that introduced
/// it. Children precede their parents in `history`.
async fn attribute_lines<'a>(
    client: &Client,
    history: &'a [Version],
    start: &'a Version,
    text: &[u8],
) -> anyhow::Result<Vec<&'a Version>> {
    let versions = HashMap::<VersionId, _>::from_iter(history.iter().map(|v| (v.id, v)));
    let mut origins = vec![start; text.split_inclusive(|&byte| byte == b'\n').count()];
    let all_lines = (0..origins.len()).map(|index| (index, index)).collect();
    let mut pending = HashMap::<_, PendingLines>::from([(start.id, (text.into(), all_lines))]);
    for version in history {
        let Some((text, mut lines)) = pending.remove(&version.id) else { continue };
        for earlier in list_predecessors(version).iter().filter_map(|id| versions.get(id)) {
            if lines.is_empty() {
                break;
            }
            let Some(earlier_text) = read_text(client, earlier).await? else { continue };
            let matches = match_lines(&earlier_text, &text);
            let (_, earlier_lines) =
                pending.entry(earlier.id).or_insert((earlier_text, Vec::new()));
            lines.retain(|&(index, blamed_index)| {
                earlier_lines.extend(matches[index].map(|index| (index, blamed_index)));
                matches[index].is_none()
            });
        }
        lines.into_iter().for_each(|(_, blamed_index)| origins[blamed_index] = version);
    }
    Ok(origins)
}

pub async fn print_blame(
    arguments: BlameArguments,
    context: &Context,
) -> anyhow::Result<ExitStatus> {
    let client = context.create_client()?;
    let path = locate_file(&arguments.path, &client).await?;
    let start = arguments.selection.find_version(&client, &path).await?;
    let Some(text) = read_text(&client, &start).await? else {
        anyhow::bail!("version={} of path={path:?} is deleted, purged or not text", start.id);
    };
    let history = client.get_history(&start.path, None).await?;
    let origins = attribute_lines(&client, &history, &start, &text).await?;
    let numbers = find_numbers(&client, &history).await;
    let lines = text.split_inclusive(|&byte| byte == b'\n').map(String::from_utf8_lossy);
    let lines = Vec::from_iter(origins.into_iter().zip(lines));
    let documents = lines.iter().map(|(Version { id, change, path, author, time, .. }, text)| {
        let number = numbers.get(change);
        json!({"id": id, "change": change, "number": number, "path": path, "author": author, "time": time, "text": text})
    });
    context.print(&json!({"lines": Vec::from_iter(documents)}), |text| {
        for (Version { change, author, time, .. }, line) in &lines {
            let change = numbers
                .get(change)
                .map_or_else(|| format!("{change:.SHORT_ID_DIGITS$}"), u64::to_string);
            let (author, date) = (escape_text(author), time.strftime("%Y-%m-%d"));
            write_lines(text, &format!("{change:>7}  {author:<12}  {date}  {line}"));
        }
    })?;
    Ok(ExitStatus::Done)
}
