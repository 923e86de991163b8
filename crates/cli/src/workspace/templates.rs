//! The ignore and lockable patterns that `init` writes for common tools.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use anyhow::Context;
use clap::ValueEnum;
use deltastore_workspace::{IGNORE_FILE, LOCKABLE_FILE, check_patterns};

use self::Patterns::{Files, Literal};

const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";

/// Patterns, separated by spaces.
#[derive(Clone, Copy)]
enum Patterns {
    /// Each is followed by a line that excepts directories, such as `Samples~` or `com.example.unity`.
    Files(&'static str),
    /// For a cache, without a final `/`, which would not match a symbolic link to another disk.
    Literal(&'static str),
}

const SYSTEM_FILES: Patterns = Literal(".DS_Store Thumbs.db desktop.ini");
const TEMPORARY_FILES: Patterns = Files(
    "._* .fuse_hidden* .nfs[0-9a-f][0-9a-f][0-9a-f][0-9a-f]* *~ *.bak *.tmp *.swp .*.sw[a-o] \\#*# .#* \
     .*.kate-swp .~lock.*# ~$* *.blend[0-9] *.blend[0-9][0-9] *.blend@ *_autosave_*.spp *-autosave.kra",
);
const IDE_DIRECTORIES: Patterns = Literal(".vs .idea");
const IDE_FILES: Patterns = Files("*.suo *.user");
const SOURCE_ASSETS: Patterns = Files(
    "*.blend *.fbx *.glb *.ma *.mb *.max *.psd *.spp *.ztl *.dds *.exr *.hdr *.jpg *.jpeg *.png *.tga \
     *.tif *.tiff *.mp3 *.ogg *.wav *.mp4",
);

impl Patterns {
    fn list_lines(self) -> Vec<String> {
        match self {
            Files(text) => text.split(' ').flat_map(|p| [p.into(), format!("!{p}/")]).collect(),
            Literal(text) => text.split(' ').map(Into::into).collect(),
        }
    }
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Template {
    Unreal,
    Unity,
    Godot,
    Blender,
}

impl Template {
    /// Returns the ignored and the lockable patterns.
    fn get_patterns(self) -> [Vec<Patterns>; 2] {
        let [ignored, lockable]: [&[Patterns]; 2] = match self {
            Self::Unreal => [
                &[
                    IDE_DIRECTORIES,
                    IDE_FILES,
                    Literal(
                        "/*.sln /Binaries /DerivedDataCache /Intermediate /Saved /Plugins/**/Intermediate \
                         !/Plugins/**/Content/**/Intermediate !/Plugins/**/Source/**/Intermediate",
                    ),
                ],
                &[Files("*.uasset *.umap")],
            ],
            Self::Unity => [
                &[
                    IDE_DIRECTORIES,
                    IDE_FILES,
                    Literal(
                        "/Library /Temp /Obj /Build /Builds /Logs /UserSettings /MemoryCaptures /.utmp",
                    ),
                    Files("/*.sln /*.csproj *.blend[0-9].meta *.blend[0-9][0-9].meta"),
                ],
                &[Files("*.unity *.prefab *.asset *.anim *.controller")],
            ],
            Self::Godot => [
                &[
                    IDE_DIRECTORIES,
                    Literal(".godot .import .mono export_credentials.cfg"),
                    Files("*.translation ~*.dll"),
                ],
                &[Files("*.scn *.res")],
            ],
            Self::Blender => [&[Literal("blendcache_*")], &[]],
        };
        [
            [&[SYSTEM_FILES, TEMPORARY_FILES], ignored].concat(),
            [lockable, &[SOURCE_ASSETS]].concat(),
        ]
    }
}

/// Adds the patterns of `templates` to the pattern files in `root`. An invalid file changes neither.
pub fn write_patterns(root: &Path, templates: &[Template]) -> anyhow::Result<()> {
    let mut contents = Vec::new();
    for (index, name) in [IGNORE_FILE, LOCKABLE_FILE].into_iter().enumerate() {
        let existing = read_patterns(&root.join(name))
            .with_context(|| format!("cannot add patterns to file={name:?}"))?;
        let groups = templates.iter().flat_map(|template| template.get_patterns()[index].clone());
        contents.push((name, prepend_lines(&existing, groups.flat_map(Patterns::list_lines))));
    }
    contents.into_iter().try_for_each(|(name, content)| {
        replace_file(&root.join(name), &content)
            .with_context(|| format!("cannot write file={name:?}"))
    })
}

fn read_patterns(path: &Path) -> io::Result<Vec<u8>> {
    match path.symlink_metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        Ok(metadata) if !metadata.is_file() => {
            return Err(io::Error::other("it must be a regular file"));
        }
        _ => {}
    }
    let content = fs::read(path)?;
    check_patterns(&content).map(|()| content)
}

fn replace_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let temporary_path = path.with_file_name(".deltastore-template.partial");
    let mut file = File::create(&temporary_path)?;
    let result = file.write_all(content).and_then(|()| file.sync_all());
    drop(file);
    result.and_then(|()| fs::rename(&temporary_path, path)).inspect_err(|_| {
        let _ = fs::remove_file(&temporary_path);
    })
}

/// Puts the `lines` that `existing` lacks before its own, which so keep the last word. It leaves out a
/// directory below which `existing` has a negation, since nothing counts inside an ignored directory.
fn prepend_lines(existing: &[u8], lines: impl Iterator<Item = String>) -> Vec<u8> {
    let own_bytes = existing.strip_prefix(BYTE_ORDER_MARK).unwrap_or(existing);
    let own_text = String::from_utf8_lossy(own_bytes).to_lowercase();
    let line_end = if own_text.contains("\r\n") { "\r\n" } else { "\n" };
    let has_nested_negation = |line: &str| {
        let directory = format!("{}/", line.trim_start_matches('/'));
        let mut negations = own_text.lines().filter_map(|own| own.strip_prefix('!'));
        negations.any(|negation| {
            let rest = negation.trim_start_matches('/').strip_prefix(&directory);
            line.starts_with('/') && rest.is_some_and(|rest| !rest.trim().is_empty())
        })
    };
    let mut known_lines: HashSet<_> = own_text.lines().map(String::from).collect();
    let mut content = existing[..existing.len() - own_bytes.len()].to_vec();
    for line in lines {
        if !has_nested_negation(&line.to_lowercase()) && known_lines.insert(line.to_lowercase()) {
            content.extend([line.as_str(), line_end].concat().bytes());
        }
    }
    [&content, own_bytes].concat()
}
