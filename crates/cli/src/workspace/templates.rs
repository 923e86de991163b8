//! The ignore and lockable patterns that `init` writes for common tools.

use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;

use anyhow::Context;
use clap::ValueEnum;
use deltastore_workspace::{IGNORE_FILE, LOCKABLE_FILE};

// A pattern with a final `/` would not match a cache that is a symbolic link to another disk.
const SYSTEM_FILES: &str = ".DS_Store Thumbs.db desktop.ini";
const BACKUP_FILES: &str = "*.blend[0-9]* *.blend@ *.bak *~ *.swp *_autosave_*.spp";
const IDE_FILES: &str = ".vs .idea *.sln *.suo *.user";
const SOURCE_ASSETS: &str = "*.blend *.fbx *.glb *.ma *.mb *.max *.psd *.spp *.ztl *.dds *.exr *.hdr \
                             *.jpg *.png *.tga *.tif *.tiff *.mp3 *.ogg *.wav *.mp4";

#[derive(Clone, Copy, ValueEnum)]
pub enum Template {
    Unreal,
    Unity,
    Godot,
    Blender,
}

impl Template {
    /// Returns the ignored and the lockable patterns, separated by spaces.
    fn get_patterns(self) -> [&'static [&'static str]; 2] {
        match self {
            Self::Unreal => [
                &[
                    SYSTEM_FILES,
                    BACKUP_FILES,
                    IDE_FILES,
                    "/Binaries /DerivedDataCache /Intermediate /Saved",
                    "/Plugins/**/Intermediate",
                ],
                &["*.uasset *.umap", SOURCE_ASSETS],
            ],
            Self::Unity => [
                &[
                    SYSTEM_FILES,
                    BACKUP_FILES,
                    IDE_FILES,
                    "/Library /Temp /Obj /Build /Builds /Logs",
                    "/UserSettings /MemoryCaptures /*.csproj *.blend[0-9]*.meta",
                ],
                &["*.unity *.prefab *.asset *.anim *.controller", SOURCE_ASSETS],
            ],
            Self::Godot => [
                &[
                    SYSTEM_FILES,
                    BACKUP_FILES,
                    ".godot .import .mono *.translation export_credentials.cfg",
                ],
                &["*.scn *.res", SOURCE_ASSETS],
            ],
            Self::Blender => [&[SYSTEM_FILES, BACKUP_FILES, "blendcache_*"], &[SOURCE_ASSETS]],
        }
    }

    /// Appends the patterns that the files in `root` lack.
    pub fn write_patterns(self, root: &Path) -> anyhow::Result<()> {
        for (name, groups) in [IGNORE_FILE, LOCKABLE_FILE].into_iter().zip(self.get_patterns()) {
            append_patterns(&root.join(name), groups)
                .with_context(|| format!("cannot write file={name:?}"))?;
        }
        Ok(())
    }
}

fn append_patterns(path: &Path, groups: &[&str]) -> std::io::Result<()> {
    let mut file = File::options().read(true).append(true).create(true).open(path)?;
    let mut existing = String::new();
    file.read_to_string(&mut existing)?;
    let line_end = if existing.contains("\r\n") { "\r\n" } else { "\n" };
    let mut text =
        String::from(if existing.is_empty() || existing.ends_with('\n') { "" } else { line_end });
    for pattern in groups.iter().flat_map(|group| group.split(' ')) {
        if !existing.trim_start_matches('\u{feff}').lines().any(|line| line == pattern) {
            text.extend([pattern, line_end]);
        }
    }
    file.write_all(text.as_bytes())
}
