//! The pages of a listing that skips many deleted files.

use deltastore_cluster::{EntryRequest, EntrySource, ListRequest};
use deltastore_model::{FilePath, PathPrefix, PathRange, PathSet};

use crate::fixture::{create_header, save_content, start_cluster};

#[tokio::test(start_paused = true)]
async fn page_ends_among_many_deleted_files_and_the_next_one_continues_in_their_directory() {
    let fixture = start_cluster(&["a", "b"]).await;
    let node = fixture.get_node("a1");
    let create_deletion = |index| EntryRequest {
        path: FilePath::parse(&format!("game/old/{index}")).unwrap(),
        parents: Vec::new(),
        attributes: Default::default(),
        source: EntrySource::Deletion,
        origin: None,
    };
    node.save_change(create_header(), (0..66_000).map(create_deletion).collect()).await.unwrap();
    let paths = ["art/a", "film/a", "game/old/z", "game/z", "level/a", "music/a", "readme"];
    for path in paths {
        save_content(&node, &FilePath::parse(path).unwrap(), &[], vec![1]).await.unwrap();
    }
    for (prefix, limit, directory_depth) in [
        ("game/", 10, None),
        ("game/", 10, Some(2)),
        ("", 10, Some(2)),
        ("", 2, None),
        ("", 1, None),
    ] {
        let expected = Vec::from_iter(paths.into_iter().filter(|path| path.starts_with(prefix)));
        let prefix = PathPrefix::parse(prefix).unwrap();
        let mut request = ListRequest { prefix, cursor: None, limit, includes_deleted: false };
        let (mut listed, mut page_count) = (Vec::new(), 0);
        while page_count == 0 || request.cursor.is_some() {
            let selection = PathSet::from_iter([PathRange::for_prefix("")]);
            let page = node.list_files_within(request.clone(), selection, directory_depth).await;
            let page = page.unwrap();
            listed.extend(page.files.iter().map(|file| file.get_path().to_string()));
            (request.cursor, page_count) = (page.next_cursor, page_count + 1);
        }
        assert_eq!(listed, expected, "limit={limit}");
        assert!(page_count > 1, "one page scanned all deleted files");
    }
}
