//! Text for people: escaping, summaries of versions, and progress bars.

use std::io::{self, IsTerminal, Write};

use deltastore_client::{Progress, Version};

use crate::activity::{BARS, report_count};

/// The number of hex digits that text output shows of a version id.
pub const SHORT_ID_DIGITS: usize = 12;
pub const TIME_FORMAT: &str = "%Y-%m-%d %H:%M:%SZ";

pub fn write_line(text: &mut String, line: &str) {
    text.push_str(&escape_text(line.trim_end()));
    text.push('\n');
}

/// Appends `line` with every control character but the tab escaped.
fn write_escaped(text: &mut String, line: &str) {
    if line.bytes().all(|byte| matches!(byte, b' '..=b'~' | b'\t')) {
        text.push_str(line);
    } else {
        *text += &line.split('\t').map(escape_text).collect::<Vec<_>>().join("\t");
    }
}

/// Appends the lines of a file.
pub fn write_lines(text: &mut String, content: &str) {
    for line in content.lines() {
        write_escaped(text, line);
        text.push('\n');
    }
}

/// Like `write_lines`, but keeps CRLF, which a terminal shows as `\r` in a changed line.
pub fn write_patch(text: &mut String, patch: &str) {
    let is_terminal = !patch.is_empty() && io::stdout().is_terminal();
    for line in patch.split_terminator('\n') {
        let is_shown = is_terminal && line.starts_with(['+', '-']);
        let kept = line.strip_suffix('\r').filter(|_| !is_shown);
        write_escaped(text, kept.unwrap_or(line));
        text.push_str(if kept.is_some() { "\r\n" } else { "\n" });
    }
}

pub fn format_count(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

/// Prints `message` to stderr. The exit status does not depend on it, so a failure is ignored.
pub fn print_warning(message: &str) {
    let _ = writeln!(std::io::stderr(), "warning: {}", escape_text(message));
}

pub fn can_ask() -> bool {
    io::stdin().is_terminal() && io::stderr().is_terminal()
}

/// Asks `question` and returns whether the user agrees. Without a terminal the answer is no.
pub fn ask_question(question: &str) -> io::Result<bool> {
    if !can_ask() {
        return Ok(false);
    }
    eprint!("{question} [y/N] ");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    Ok(matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"))
}

/// Returns `text` with control characters and bidirectional overrides written as escapes, so that
/// it cannot move the cursor, start a line or reorder the output around it.
pub fn escape_text(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        let changes_layout = matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        if character.is_control() || changes_layout {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// Returns a size such as `1.50 MiB`.
pub fn format_bytes(byte_count: u64) -> String {
    indicatif::BinaryBytes(byte_count).to_string()
}

/// Returns one line with the id prefix, time, author, site, size and message of `version`.
pub fn describe_version(version: &Version) -> String {
    let size = if version.deleted { "deleted".into() } else { format_bytes(version.size) };
    let size = if version.purged { format!("{size} (purged)") } else { size };
    let line = format!(
        "{:.SHORT_ID_DIGITS$}  {}  {} at {}  {size}  {}{}",
        version.id,
        version.time.strftime(TIME_FORMAT),
        version.author,
        version.site,
        if version.forced { "(forced) " } else { "" },
        version.message.trim_end(),
    );
    escape_text(line.trim_end())
}

/// A bar on stderr that is erased when it is dropped. Without a terminal, it is a line at intervals.
pub struct ProgressBar {
    bar: indicatif::ProgressBar,
    format_count: fn(u64) -> String,
}

fn advance_bar(bar: &indicatif::ProgressBar, format_count: fn(u64) -> String, count: u64) {
    bar.inc(count);
    if bar.is_hidden() {
        report_count("bar", Some(count), |_| {
            let [done, total] = [bar.position(), bar.length().unwrap_or(0)].map(format_count);
            format!("{}: {done} of {total}", bar.prefix())
        });
    }
}

impl ProgressBar {
    pub fn new(label: &str, total_bytes: u64) -> Self {
        let template = "{prefix} {wide_bar} {bytes}/{total_bytes} {bytes_per_sec}";
        Self::from_template(template, label, total_bytes, format_bytes)
    }

    /// Returns a bar that counts calls of `increment`.
    pub fn for_count(label: &str, total_count: u64) -> Self {
        Self::from_template("{prefix} {wide_bar} {pos}/{len}", label, total_count, |count| {
            count.to_string()
        })
    }

    fn from_template(
        template: &str,
        label: &str,
        total: u64,
        format_count: fn(u64) -> String,
    ) -> Self {
        let style = indicatif::ProgressStyle::with_template(template).expect("a valid template");
        let bar = indicatif::ProgressBar::new(total).with_style(style);
        Self { bar: BARS.add(bar.with_prefix(escape_text(label))), format_count }
    }

    pub fn increment(&self) {
        advance_bar(&self.bar, self.format_count, 1);
    }

    pub fn get_progress(&self) -> Progress {
        let (bar, format_count) = (self.bar.clone(), self.format_count);
        Progress::new(move |byte_count| advance_bar(&bar, format_count, byte_count))
    }
}

impl Drop for ProgressBar {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn control_characters_become_text() {
        let escaped = escape_text("é\u{1b}[2J\n\r\u{9b}\u{202e}日本");
        assert_eq!(escaped, r"é\u{1b}[2J\n\r\u{9b}\u{202e}日本");
    }
}
