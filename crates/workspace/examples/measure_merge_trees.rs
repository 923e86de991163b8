//! Times `merge_trees` where we edited every file, and they renamed every file.

use std::time::Instant;

use deltastore_model::FileId;
use deltastore_workspace::{FileMode, FileValue, Tree, TreeEntry, TreePath, merge_trees};

fn create_tree(file_count: u32, extension: &str, text: &[u8]) -> Tree {
    let value = FileValue::from_bytes(text, FileMode::Regular);
    let create_entry = |index: u32| {
        let path =
            format!("Art/Set{}/Group{}/File{index}.{extension}", index / 10_000, index / 100);
        let id = FileId::from(blake3::hash(&index.to_le_bytes()));
        (id, TreeEntry { path: TreePath::new(path), value })
    };
    (0..file_count).map(create_entry).collect()
}

fn main() {
    for file_count in [100, 10_000, 1_000_000] {
        let [base, ours, theirs, expected] =
            [("png", b"old"), ("png", b"new"), ("tga", b"old"), ("tga", b"new")]
                .map(|(extension, text)| create_tree(file_count, extension, text));
        for _ in 0..3 {
            let start_time = Instant::now();
            let merged = merge_trees(&base, &ours, &theirs);
            println!("file_count={file_count} duration={:?}", start_time.elapsed());
            assert!(merged.to_tree().as_ref() == Some(&expected));
        }
    }
}
