//! The sequence of saves of one file.

use anyhow::{Context, Result};
use bytes::Bytes;
use fastrand::Rng;

use super::{ContentKind, FileSpec};

const REWRITE_PROBABILITY: f64 = 0.01;
const LARGE_EDIT_PROBABILITY: f64 = 0.05;
const REVERT_PROBABILITY: f64 = 0.02;
const CONCURRENT_PROBABILITY: f64 = 0.01;
const SMALL_EDIT_FRACTIONS: (f64, f64) = (0.001, 0.05);
const LARGE_EDIT_FRACTIONS: (f64, f64) = (0.05, 0.25);
const SPAN_COUNT_MAX: f64 = 32.0;
/// With a fixed edit fraction, one span for this many changed bytes, up to `FIXED_SPAN_COUNT_MAX`.
const FIXED_SPAN_BYTES: usize = 128;
const FIXED_SPAN_COUNT_MAX: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RevisionKind {
    /// New content: the first version or a full rewrite.
    Rewrite,
    Edit,
    /// The content of the version before the previous one.
    Revert,
    /// An edit at another site, with the same parents as the previous version. The version that
    /// follows it is a merge.
    Concurrent,
}

#[derive(Clone, Debug)]
pub struct Revision {
    pub content: Bytes,
    pub kind: RevisionKind,
    /// The number of bytes that were generated or moved; the size for a recorded version.
    pub changed_bytes: usize,
}

/// Produces the versions of a file without end. It holds one content, or two before a revert or a
/// concurrent edit.
pub struct Editor {
    spec: FileSpec,
    rng: Rng,
    revision_count: usize,
    content: Bytes,
    /// The kind of the next revision and its base, if that is not `content`.
    scheduled: Option<(RevisionKind, Bytes)>,
}

impl Editor {
    pub fn new(spec: FileSpec) -> Self {
        let rng = Rng::with_seed(spec.seed);
        Self { spec, rng, revision_count: 0, content: Bytes::new(), scheduled: None }
    }

    pub fn get_spec(&self) -> &FileSpec {
        &self.spec
    }

    pub fn is_next_concurrent(&self) -> bool {
        matches!(self.scheduled, Some((RevisionKind::Concurrent, _)))
    }

    /// Returns the next version. It fails only if a recorded version cannot be read.
    pub fn create_revision(&mut self) -> Result<Revision> {
        let revision = match self.spec.recorded_versions.get(self.revision_count) {
            Some(path) => {
                let content = std::fs::read(path).with_context(|| format!("version={path:?}"))?;
                let changed_bytes = content.len();
                Revision { content: content.into(), kind: RevisionKind::Edit, changed_bytes }
            }
            None => self.generate_revision(),
        };
        self.revision_count += 1;
        self.content = revision.content.clone();
        Ok(revision)
    }

    fn generate_revision(&mut self) -> Revision {
        if self.revision_count == 0 {
            return self.rewrite_content();
        }
        let base = self.content.clone();
        if let Some(fraction) = self.spec.edit_fraction {
            let changed_bytes = (base.len() as f64 * fraction) as usize;
            let span_count = (changed_bytes / FIXED_SPAN_BYTES).clamp(1, FIXED_SPAN_COUNT_MAX);
            return self.apply_edit(&base, changed_bytes, span_count, RevisionKind::Edit);
        }
        match self.scheduled.take() {
            Some((kind @ RevisionKind::Revert, content)) => {
                Revision { content, kind, changed_bytes: 0 }
            }
            Some((kind, base)) => self.apply_random_edit(&base, kind),
            None => {
                let draw = self.rng.f64();
                if draw < REVERT_PROBABILITY {
                    self.scheduled = Some((RevisionKind::Revert, base.clone()));
                } else if draw < REVERT_PROBABILITY + CONCURRENT_PROBABILITY {
                    self.scheduled = Some((RevisionKind::Concurrent, base.clone()));
                }
                if self.rng.f64() < REWRITE_PROBABILITY {
                    return self.rewrite_content();
                }
                self.apply_random_edit(&base, RevisionKind::Edit)
            }
        }
    }

    fn rewrite_content(&mut self) -> Revision {
        let mut content = Vec::new();
        self.spec.kind.append_bytes(&mut self.rng, self.spec.size, &mut content);
        Revision {
            content: content.into(),
            kind: RevisionKind::Rewrite,
            changed_bytes: self.spec.size,
        }
    }

    fn sample_log_uniform(&mut self, (low, high): (f64, f64)) -> f64 {
        low * (high / low).powf(self.rng.f64())
    }

    fn apply_random_edit(&mut self, base: &[u8], kind: RevisionKind) -> Revision {
        let is_large = self.rng.f64() < LARGE_EDIT_PROBABILITY;
        let fractions = if is_large { LARGE_EDIT_FRACTIONS } else { SMALL_EDIT_FRACTIONS };
        let changed_bytes = (base.len() as f64 * self.sample_log_uniform(fractions)) as usize;
        let span_count = self.sample_log_uniform((1.0, SPAN_COUNT_MAX + 1.0)) as usize;
        self.apply_edit(base, changed_bytes, span_count, kind)
    }

    fn apply_edit(
        &mut self,
        base: &[u8],
        changed_bytes: usize,
        span_count: usize,
        kind: RevisionKind,
    ) -> Revision {
        let FileSpec { kind: content_kind, size, .. } = self.spec;
        let content =
            edit_content(&mut self.rng, content_kind, base, size, changed_bytes, span_count);
        Revision { content: content.into(), kind, changed_bytes }
    }
}

/// Returns `base` with `changed_bytes` (at least one) changed in `span_count` equal spans at
/// uniform offsets: 50% overwrites, 10% moves, and 40% inserts or deletes, whichever brings the
/// size closer to `nominal_size`.
fn edit_content(
    rng: &mut Rng,
    kind: ContentKind,
    base: &[u8],
    nominal_size: usize,
    changed_bytes: usize,
    span_count: usize,
) -> Vec<u8> {
    let span_bytes = (changed_bytes / span_count).max(1);
    let span_count = (changed_bytes / span_bytes).clamp(1, span_count);
    let last_offset = base.len().saturating_sub(span_bytes);
    let mut offsets: Vec<usize> = (0..span_count).map(|_| rng.usize(..=last_offset)).collect();
    offsets.sort_unstable();
    let mut output = Vec::with_capacity(base.len() + span_bytes + 2048);
    let mut moved_span: &[u8] = &[];
    let mut position = 0;
    for offset in offsets {
        let start = offset.max(position);
        let end = (start + span_bytes).min(base.len());
        output.extend_from_slice(&base[position..start]);
        output.extend_from_slice(std::mem::take(&mut moved_span));
        position = end;
        match rng.u8(..10) {
            0..5 => append_new_span(rng, kind, end - start, &mut output),
            5 => moved_span = &base[start..end],
            _ if output.len() + base.len() - start <= nominal_size => {
                append_new_span(rng, kind, span_bytes, &mut output);
                position = start;
            }
            _ => {}
        }
    }
    output.extend_from_slice(&base[position..]);
    output.extend_from_slice(moved_span);
    output
}

/// Appends bytes that start inside a record, so that a short span is not always a record's prefix.
fn append_new_span(rng: &mut Rng, kind: ContentKind, length: usize, output: &mut Vec<u8>) {
    let skipped_bytes = rng.usize(..256);
    let mut span = Vec::new();
    kind.append_bytes(rng, skipped_bytes + length, &mut span);
    output.extend_from_slice(&span[skipped_bytes..]);
}

#[cfg(test)]
mod tests {
    use crate::workload::Workload;

    use super::*;

    #[test]
    fn long_history_has_the_stated_mix_and_a_stable_size() {
        let file = Workload::create_studio(100_000, 1).files.swap_remove(0);
        let revisions: Vec<_> = file.generate_history().map(Result::unwrap).collect();
        let compute_share = |is_selected: &dyn Fn(&Revision) -> bool| {
            revisions.iter().filter(|revision| is_selected(revision)).count() as f64
                / revisions.len() as f64
        };
        assert!(compute_share(&|revision| revision.changed_bytes < file.size / 20) > 0.9);
        for kind in [RevisionKind::Rewrite, RevisionKind::Revert, RevisionKind::Concurrent] {
            let share = compute_share(&|revision| revision.kind == kind);
            assert!((0.004..0.03).contains(&share), "kind={kind:?} share={share}");
        }
        for window in revisions.windows(3) {
            assert!(window[2].content.len().abs_diff(file.size) < file.size / 2);
            if window[2].kind == RevisionKind::Revert {
                assert_eq!(window[2].content, window[0].content);
            }
        }
    }

    #[test]
    fn tiny_contents_are_edited_without_a_panic() {
        let mut rng = Rng::with_seed(1);
        for size in 0..4 {
            let mut content = vec![0; size];
            for _ in 0..200 {
                content = edit_content(&mut rng, ContentKind::Scene, &content, size, 0, 32);
                assert!(content.len() <= size + 1);
            }
        }
    }
}
