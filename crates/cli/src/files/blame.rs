//! `deltastore blame`: the version that introduced each line of a text.

mod merges;

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};
use std::rc::Rc;

use deltastore_client::{Client, Version, VersionReference, list_predecessors};
use deltastore_model::{ChangeId, FilePath, VersionId};
use deltastore_workspace::{diff_lines, split_lines};
use jiff::Timestamp;
use serde::Serialize;

use self::merges::MergeFinder;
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

#[derive(Serialize)]
struct BlamedLine<'a> {
    id: &'a VersionId,
    change: &'a ChangeId,
    number: Option<&'a u64>,
    path: &'a FilePath,
    author: &'a str,
    time: &'a Timestamp,
    text: Cow<'a, str>,
}

/// The text of a version, and lines of it that are still to be attributed, each as its index there and
/// in the blamed text.
type PendingLines = (Vec<u8>, Vec<(usize, usize)>);

/// Returns for each line of `new` its index in `old`, if it has one.
fn match_lines(old: &[u8], new: &[u8]) -> Vec<Option<usize>> {
    let (mut old_index, mut matches) = (0, Vec::new());
    for hunk in diff_lines(old, new) {
        matches.extend((old_index..hunk.old.start).map(Some));
        matches.resize(hunk.new.end, None);
        old_index = hunk.old.end;
    }
    matches.extend((old_index..split_lines(old).count()).map(Some));
    matches
}

async fn read_text(client: &Client, version: &Version) -> anyhow::Result<Option<Vec<u8>>> {
    match VersionReference::from_version(version).filter(|_| !version.purged) {
        Some(reference) => Ok(client.read_text(&reference).await?),
        None => Ok(None),
    }
}

/// The lines that are still to be attributed, by version.
type Pending = HashMap<VersionId, PendingLines>;

/// Moves those of `lines` that `earlier` has too into `pending`.
async fn pass_lines(
    client: &Client,
    (text, lines): &mut PendingLines,
    earlier: &Version,
    pending: &mut Pending,
) -> anyhow::Result<()> {
    if !lines.is_empty()
        && let Some(earlier_text) = read_text(client, earlier).await?
    {
        let matches = match_lines(&earlier_text, text);
        let (_, earlier_lines) = pending.entry(earlier.id).or_insert((earlier_text, Vec::new()));
        lines.retain(|&(index, blamed_index)| {
            earlier_lines.extend(matches[index].map(|index| (index, blamed_index)));
            matches[index].is_none()
        });
    }
    Ok(())
}

/// Returns for each line of `text`, which is that of `start`, the version that introduced it. Also returns
/// the numbers of their changes.
async fn attribute_lines(
    client: &Client,
    start: &Version,
    text: &[u8],
) -> anyhow::Result<(Vec<Rc<Version>>, HashMap<ChangeId, u64>)> {
    let first_origin = Rc::new(start.clone());
    let mut origins = vec![first_origin; split_lines(text).count()];
    let all_lines = (0..origins.len()).map(|index| (index, index)).collect();
    let mut pending = Pending::from([(start.id, (text.into(), all_lines))]);
    let (mut starts, mut numbers) = (vec![start.clone()], HashMap::new());
    let mut merges = MergeFinder::new(client);
    // Each round follows the history of one branch.
    while let Some(start) = starts.pop() {
        if !pending.contains_key(&start.id) {
            continue;
        }
        let history = client.get_history(&start.path, None).await?;
        numbers.extend(find_numbers(client, &history).await);
        let versions = HashMap::<VersionId, _>::from_iter(history.iter().map(|v| (v.id, v)));
        // Children precede their parents.
        for version in &history {
            let Some(mut lines) = pending.remove(&version.id) else { continue };
            for earlier in list_predecessors(version).iter().filter_map(|id| versions.get(id)) {
                pass_lines(client, &mut lines, earlier, &mut pending).await?;
            }
            if !lines.1.is_empty()
                && let Some(source) = merges.find_source(version, &history, &numbers).await?
            {
                pass_lines(client, &mut lines, &source, &mut pending).await?;
                starts.push(source);
            }
            let origin = Rc::new(version.clone());
            lines.1.into_iter().for_each(|(_, index)| origins[index] = origin.clone());
        }
    }
    Ok((origins, numbers))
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
    let (origins, numbers) = attribute_lines(&client, &start, &text).await?;
    let lines = Vec::from_iter(origins.iter().zip(split_lines(&text)).map(|(version, line)| {
        let Version { id, change, path, author, time, .. } = &**version;
        let (number, text) = (numbers.get(change), String::from_utf8_lossy(line));
        BlamedLine { id, change, number, path, author, time, text }
    }));
    context.print(&BTreeMap::from([("lines", &lines)]), |text| {
        for run in lines.chunk_by(|left, right| left.id == right.id) {
            let BlamedLine { change, number, author, time, .. } = &run[0];
            let change =
                number.map_or_else(|| format!("{change:.SHORT_ID_DIGITS$}"), u64::to_string);
            let (author, date) = (escape_text(author), time.strftime("%Y-%m-%d"));
            let label = format!("{change:>7}  {author:<12}  {date}  ");
            for line in run {
                text.push_str(&label);
                write_lines(text, &line.text);
            }
        }
    })?;
    Ok(ExitStatus::Done)
}
