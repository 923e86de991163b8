//! Text for people: escaping, summaries of versions, and progress bars.

use deltastore_client::{Progress, Version};

/// The number of hex digits that text output shows of a version id.
pub const SHORT_ID_DIGITS: usize = 12;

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
    let line = format!(
        "{:.SHORT_ID_DIGITS$}  {}  {} at {}  {size}  {}",
        version.id,
        version.time.strftime("%Y-%m-%d %H:%M:%SZ"),
        version.author,
        version.site,
        version.message.trim_end(),
    );
    escape_text(line.trim_end())
}

/// A bar on stderr that is drawn only on a terminal, and erased when it is dropped.
pub struct ProgressBar(indicatif::ProgressBar);

impl ProgressBar {
    pub fn new(label: &str, total_bytes: u64) -> Self {
        let template = "{prefix} {wide_bar} {bytes}/{total_bytes} {bytes_per_sec}";
        Self::from_template(template, label, total_bytes)
    }

    /// Returns a bar that counts calls of `increment`.
    pub fn for_count(label: &str, total_count: u64) -> Self {
        Self::from_template("{prefix} {wide_bar} {pos}/{len}", label, total_count)
    }

    fn from_template(template: &str, label: &str, total: u64) -> Self {
        let style = indicatif::ProgressStyle::with_template(template).expect("a valid template");
        let bar = indicatif::ProgressBar::new(total).with_style(style);
        Self(bar.with_prefix(escape_text(label)))
    }

    pub fn increment(&self) {
        self.0.inc(1);
    }

    pub fn get_progress(&self) -> Progress {
        let bar = self.0.clone();
        Progress::new(move |byte_count| bar.inc(byte_count))
    }
}

impl Drop for ProgressBar {
    fn drop(&mut self) {
        self.0.finish_and_clear();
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
