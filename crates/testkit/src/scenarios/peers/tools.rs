//! The peers as shell commands over one directory layout.
//!
//! A command runs in a directory with `work/` (the current files), `previous/` (what they replaced)
//! and `store/` (whose size is reported). `$ROUND` numbers the saves from 0. The arguments of
//! `save` are the changed files.

#[derive(Clone, Copy)]
pub struct Tool {
    pub name: &'static str,
    pub program: &'static str,
    pub setup: &'static str,
    pub save: &'static str,
    /// Empty for a tool that has no working copy to update.
    pub read: &'static str,
}

pub const DEFAULT: Tool = Tool { name: "", program: "", setup: "", save: "", read: "" };

pub const GIT: Tool = Tool {
    name: "git",
    program: "git",
    setup: "git init -q --template= --separate-git-dir store work; git -C work config gc.auto 0",
    save: r#"cd work; git add -A
        git -c user.name=bench -c user.email=bench@localhost commit -q -m "round $ROUND""#,
    ..DEFAULT
};

pub const RSYNC: Tool = Tool {
    name: "rsync",
    program: "rsync",
    save: "rsync -r --ignore-times --no-whole-file --stats work/ store/ > statistics",
    ..DEFAULT
};

pub const XDELTA3: Tool = Tool {
    name: "xdelta3",
    program: "xdelta3",
    save: r#"for name; do
            base=(); ((ROUND == 0)) || base=(-s "previous/$name")
            xdelta3 -e -D -A= "${base[@]}" "work/$name" "store/$name.$ROUND"; done"#,
    ..DEFAULT
};

/// `save` pushes to a remote on the same disk, and `read` pulls the newest version into `other/`.
pub const GIT_LFS: Tool = Tool {
    name: "git-lfs",
    program: "git-lfs",
    setup: r#"git config --global user.name bench; git config --global user.email bench@localhost
        git lfs install --skip-repo; git init -q --bare -b main store
        git clone -q "file://$PWD/store" work; cd work; git lfs install; git lfs track 'asset*'
        git add -A; git commit -q -m attributes; git push -q origin HEAD:main
        git clone -q "file://$OLDPWD/store" ../other"#,
    save: r#"cd work; git add -A; git commit -q -m "round $ROUND"; git push -q origin HEAD:main"#,
    read: "git -C other pull -q",
};
