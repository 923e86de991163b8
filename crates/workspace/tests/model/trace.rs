//! What the output of a failed seed shows of each command.

use crate::Model;
use crate::files::Contents;
use crate::user::User;

fn abbreviate_lines(text: &str) -> String {
    Vec::from_iter(text.lines().map(|line| &line[..line.len().min(8)])).join(" ")
}

impl Model {
    /// Adds to `steps` the working files that differ from `before`, and the versions after `start_number`.
    pub fn trace_effects(&mut self, user: &User, before: &Contents, start_number: u64) {
        for (key, text) in user.files.read_folded_contents() {
            if before.get(&key) != Some(&text) {
                self.steps.push(format!("    wrote {key}: {}", abbreviate_lines(&text)));
            }
        }
        let store = self.store.borrow();
        for (versions, number) in store.changes.iter().zip(1..).skip(start_number as usize) {
            for version in versions {
                let parents = Vec::from_iter(version.parents.iter().map(|id| format!("{id:.4}")));
                let source = version.copied_from.as_ref().map(|source| source.id.to_string());
                let text = version.hash.map(|hash| String::from_utf8_lossy(&store.contents[&hash]));
                self.steps.push(format!(
                    "    stored #{number} {} id={:.4} parents={} source={:.4}: {}",
                    version.path,
                    version.id,
                    parents.join(","),
                    source.unwrap_or_default(),
                    abbreviate_lines(text.as_deref().unwrap_or("deleted"))
                ));
            }
        }
    }
}

/// Prints the steps of a scenario that fails.
impl Drop for Model {
    fn drop(&mut self) {
        if std::thread::panicking() {
            println!("{}", self.steps.join("\n"));
        }
    }
}
