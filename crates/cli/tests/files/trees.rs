//! Trees from compact pages, compared with the JSON routes that read the catalog directly.

use std::collections::BTreeMap;
use std::io::Write;
use std::net::TcpStream;

use deltastore_client::{
    Client, ClientOptions, DirectoryListing, ListOptions, ListedFile, Method, ProvenVersion,
    SaveEntry, SaveRequest, SaveSource, Tree, TreeSelector, Version,
};
use deltastore_model::api::{
    Grant, PurgeRequest, TagRequest, TokenReply, TreeQuery, TreeReply, VersionReference,
};
use deltastore_model::{CopySource, ErrorCode, FilePath, LogDigest, VersionId};
use futures::TryStreamExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::common::DevCluster;
use crate::run_command;

const PREFIX: &str = "game/main/";
const DIRECTORIES: [&str; 6] = ["", "a/", "a/b/", "A.x/", "c/d/", "\u{c9}/"];

type FileMap = BTreeMap<String, Vec<Version>>;

struct Depot {
    cluster: DevCluster,
    client: Client,
    /// The version that every other one copies.
    source: CopySource,
    heads: BTreeMap<String, Vec<VersionId>>,
}

impl Depot {
    async fn start() -> Self {
        let cluster = DevCluster::start(2, 3);
        let client = create_client(&cluster, cluster.get_token());
        std::fs::write(cluster.get_directory().join("input"), "content").unwrap();
        run_command(cluster.create_command("a"), &["put", "input", "game/source"], 0);
        let path = FilePath::parse("game/source").unwrap();
        let source = CopySource { id: client.get_only_head(&path).await.unwrap().id, path };
        Self { cluster, client, source, heads: BTreeMap::new() }
    }

    /// Saves each relative path as a deletion if its first flag is set, and as a concurrent version if
    /// its second is. Returns the number of the change.
    async fn save_files(&mut self, files: impl IntoIterator<Item = (String, [bool; 2])>) -> u64 {
        let create_entry = |(name, [is_deletion, is_concurrent]): (String, [bool; 2])| {
            let path = FilePath::parse(&format!("{PREFIX}{name}")).unwrap();
            let heads = self.heads.entry(path.get_folded().into()).or_default();
            let parents = if is_concurrent { Vec::new() } else { std::mem::take(heads) };
            let source = match is_deletion && !parents.is_empty() {
                true => SaveSource::Deletion,
                false => SaveSource::Copy(self.source.clone()),
            };
            SaveEntry { path, parents, attributes: BTreeMap::new(), source, origin: None }
        };
        let entries = files.into_iter().map(create_entry).collect();
        let (idempotency_key, message) = (String::new(), format!("edit {}", self.heads.len()));
        let request = SaveRequest { idempotency_key, message, author: None, time: None, entries };
        for saved in self.client.save_change(request, &Default::default()).await.unwrap() {
            self.heads.get_mut(saved.version.path.get_folded()).unwrap().push(saved.version.id);
        }
        self.client.get_current_position(PREFIX).await.unwrap().number
    }

    async fn save_random_change(&mut self, random: &mut StdRng) -> u64 {
        let draw_file = |_| {
            let directory = DIRECTORIES.choose(random).unwrap();
            let name = format!("{directory}{}", random.random_range(0..3));
            (name, [random.random_bool(0.5), random.random_bool(0.1)])
        };
        self.save_files(BTreeMap::from_iter((0..6).map(draw_file))).await
    }

    async fn create_reader(&self, read: Vec<String>) -> Client {
        let grant = Grant { user: "reader".into(), read, ..Grant::default() };
        let reply = self.client.call_json(Method::POST, "/v1/tokens", Some(&grant)).await;
        let TokenReply { token, .. } = reply.unwrap();
        create_client(&self.cluster, &token)
    }
}

fn create_client(cluster: &DevCluster, token: &str) -> Client {
    let urls = cluster.get_urls("a").split(',').map(String::from).collect();
    Client::new(ClientOptions::new(urls, token.into())).unwrap()
}

fn index_files(files: Vec<ListedFile>) -> FileMap {
    assert!(files.is_sorted_by(|left, right| left.path.get_folded() < right.path.get_folded()));
    let index_file = |ListedFile { path, mut heads }| {
        heads.sort_by_key(|head| head.id);
        (path.get_folded().to_owned(), heads)
    };
    files.into_iter().map(index_file).collect()
}

async fn read_json_tree(client: &Client, number: u64) -> FileMap {
    let mut query =
        TreeQuery { prefix: PREFIX.into(), number, deleted: true, ..Default::default() };
    let mut files = Vec::new();
    loop {
        let page: TreeReply = client.query_depot("/v1/tree", PREFIX, &query).await.unwrap();
        for file in page.files {
            let heads = file.heads.into_iter().map(|head| page.changes.join_version(head).unwrap());
            files.push(ListedFile { path: file.path, heads: heads.collect() });
        }
        query.cursor = page.next_cursor;
        if query.cursor.is_none() {
            return index_files(files);
        }
    }
}

async fn read_tree(client: &Client, tree: &Tree) -> FileMap {
    index_files(client.stream_tree(tree, PREFIX, true).try_concat().await.unwrap())
}

fn select_live(mut files: FileMap) -> FileMap {
    files.retain(|_, heads| heads.iter().any(|head| !head.deleted));
    files
}

/// Returns the files that a recursive listing reaches, which must meet no empty directory.
/// The subtrees of the rebased tree must have the same listings.
async fn walk_tree(client: &Client, tree: &Tree) -> FileMap {
    let (mut files, mut directories) = (FileMap::new(), vec![PREFIX.to_owned()]);
    let rebased_tree = client.rebase_tree(tree).await.unwrap();
    let mut sublistings = BTreeMap::<String, DirectoryListing>::new();
    while let Some(directory) = directories.pop() {
        let listing = client.list_directory(tree, &directory).await.unwrap();
        let mut subtree = match sublistings.remove(&directory) {
            Some(sublisting) => sublisting,
            None => client.list_subtree(&rebased_tree, &directory).await.unwrap(),
        };
        let paths = subtree.subdirectories.iter().map(|name| format!("{directory}{name}/"));
        sublistings.extend(paths.zip(subtree.sublistings.drain(..)));
        assert!(subtree == listing, "{directory}");
        assert!(directory == PREFIX || listing != Default::default(), "{directory}");
        directories.extend(listing.subdirectories.iter().map(|name| format!("{directory}{name}/")));
        files.extend(index_files(listing.files));
    }
    files
}

/// Returns the tree of `selector` and its files, once every way to read them agrees with the JSON routes.
async fn check_tree(client: &Client, selector: &TreeSelector) -> (Tree, FileMap) {
    let tree = client.open_tree(PREFIX, selector).await.unwrap();
    let files = read_tree(client, &tree).await;
    match selector {
        TreeSelector::Number(number) => assert!(files == read_json_tree(client, *number).await),
        TreeSelector::Heads => {
            let options = ListOptions { includes_deleted: true, at: None };
            assert!(files == index_files(client.list_files(PREFIX, &options).await.unwrap().files));
        }
        TreeSelector::Tag(name) => {
            let (tag, live_files) =
                (client.get_tag(name).await.unwrap(), select_live(files.clone()));
            assert!(live_files.keys().eq(tag.entries.iter().map(|entry| entry.path.get_folded())));
            for (entry, heads) in tag.entries.iter().zip(live_files.values()) {
                assert!(heads.iter().any(|head| head.id == entry.id), "{entry:?}");
            }
            assert_eq!(tree.is_partial, tag.hidden_count > 0);
        }
    }
    assert!(walk_tree(client, &tree).await == select_live(files.clone()), "{selector:?}");
    (tree, files)
}

async fn check_difference(client: &Client, from: &(Tree, FileMap), to: &(Tree, FileMap)) {
    let mut files = from.1.clone();
    files.extend(index_files(client.list_changed_files(&from.0, &to.0, PREFIX).await.unwrap()));
    files.retain(|_, heads| !heads.is_empty());
    assert!(files == to.1, "from={:?} to={:?}", from.0.position, to.0.position);
}

/// Tags the tree at `number` with a third of the files of `other_files`, and without another third.
async fn create_tag(client: &Client, name: &str, request: TagRequest, other_files: &FileMap) {
    let mut request = TagRequest { prefix: PREFIX.into(), takes_newest: true, ..request };
    for (index, heads) in select_live(other_files.clone()).into_values().enumerate() {
        let head = heads.iter().find(|head| !head.deleted).unwrap();
        let path = head.path.to_string();
        match index % 3 {
            0 => {
                request.entries.get_or_insert_default().push(VersionReference { path, id: head.id })
            }
            1 if request.number.is_some() => request.removed.push(path),
            _ => {}
        }
    }
    client.put_tag(name, &request).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn numbers_tags_and_heads_agree_with_the_catalog_in_every_form_and_for_every_token() {
    let (mut depot, random) = (Depot::start().await, &mut StdRng::seed_from_u64(1));
    let mut selectors = vec![TreeSelector::Number(0), TreeSelector::Heads];
    for _ in 0..12 {
        selectors.push(TreeSelector::Number(depot.save_random_change(random).await));
    }
    let (client, other_files) = (&depot.client, read_json_tree(&depot.client, 9).await);
    for (name, number) in [("game/early", Some(5)), ("game/late", Some(13)), ("game/list", None)] {
        create_tag(client, name, TagRequest { number, ..Default::default() }, &other_files).await;
        selectors.push(TreeSelector::Tag(name.into()));
    }
    let includes = ["a/b/", "c/"].map(|directory| format!("{PREFIX}{directory}")).into();
    let partial_request = TagRequest { number: Some(11), includes, ..Default::default() };
    create_tag(client, "game/partial", partial_request, &other_files).await;

    let rights = ["a/b", "a/1", "c/", "0"].map(|right| format!("{PREFIX}{right}"));
    for client in [client, &depot.create_reader(rights.into()).await] {
        let mut trees = Vec::new();
        for selector in &selectors {
            trees.push(check_tree(client, selector).await);
        }
        for (from, to) in trees.iter().flat_map(|from| trees.iter().map(move |to| (from, to))) {
            check_difference(client, from, to).await;
        }
        check_tree(client, &TreeSelector::Tag("game/partial".into())).await;
    }
    let error = client.open_tree(PREFIX, &TreeSelector::Number(99)).await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::NotFound));
}

/// Returns the pages that the nodes of site a have built, and their requests for pages.
fn count_pages(cluster: &DevCluster) -> [u64; 2] {
    let texts = ["a1", "a2", "a3"].map(|name| {
        let address = cluster.get_node(name).url.trim_start_matches("http://");
        let (mut stream, token) = (TcpStream::connect(address).unwrap(), cluster.get_token());
        write!(stream, "GET /metrics HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n").unwrap();
        std::io::read_to_string(stream).unwrap()
    });
    ["built_tree_pages_total", "request_duration_seconds_count{operation=\"get_tree_page\"}"].map(
        |name| {
            let read_count = |text: &String| {
                let (_, value) = text.split_once(&format!("\ndeltastore_{name} ")).unwrap();
                value.lines().next().unwrap().parse::<u64>().unwrap()
            };
            texts.iter().map(read_count).sum()
        },
    )
}

#[tokio::test(flavor = "multi_thread")]
async fn large_tree_shares_its_pages_between_numbers_obeys_a_purge_and_survives_a_node() {
    let (mut depot, random) = (Depot::start().await, &mut StdRng::seed_from_u64(2));
    let names = (0..13_000).map(|index| format!("{}{index}", DIRECTORIES[index % 6]));
    let first_number = depot.save_files(names.map(|name| (name, [false; 2]))).await;
    let first = check_tree(&depot.client, &TreeSelector::Number(first_number)).await;
    // A small change that is a shared number itself has pages of its own.
    let is_shared =
        |digest: &str| u64::from_le_bytes(digest.parse::<LogDigest>().unwrap().0) % 256 < 6;
    let (mut shared_number, mut number) = (first_number, depot.save_random_change(random).await);
    while is_shared(&depot.client.get_position(PREFIX, number).await.unwrap().digest) {
        (shared_number, number) = (number, depot.save_random_change(random).await);
    }

    let (client, tree) = (&depot.client, Tree::at_number(PREFIX, number));
    read_tree(client, &Tree::at_number(PREFIX, shared_number)).await;
    let agents = [(); 4].map(|()| create_client(&depot.cluster, depot.cluster.get_token()));
    let before = count_pages(&depot.cluster);
    let listings = futures::future::join_all(agents.iter().map(|agent| read_tree(agent, &tree)));
    let (listings, after) = (listings.await, count_pages(&depot.cluster));
    let expected = read_json_tree(client, number).await;
    assert!(listings.iter().all(|files| *files == expected));
    // One page names the shared number, one has the difference, and four have the shared tree. Only a
    // request that an agent repeats at a second node, because the first is slow, may build another.
    let (built_count, repeated_count) = (after[0] - before[0], after[1] - before[1] - 4 * 6);
    assert!((2..=2 + repeated_count).contains(&built_count), "before={before:?} after={after:?}");

    assert_eq!(client.rebase_tree(&tree).await.unwrap().position.number, shared_number);
    check_tree(client, &TreeSelector::Number(number)).await;
    let count_sublistings = async |name| {
        client.list_subtree(&tree, &format!("{PREFIX}{name}")).await.unwrap().sublistings.len()
    };
    // Only the second has at most 4,096 files.
    assert_eq!([count_sublistings("a/").await, count_sublistings("c/").await], [0, 1]);

    create_tag(
        client,
        "game/many",
        TagRequest { number: Some(number), ..Default::default() },
        &first.1,
    )
    .await;
    let tag = check_tree(client, &TreeSelector::Tag("game/many".into())).await;
    check_difference(client, &tag, &first).await;

    let (path, versions) = (depot.source.path.to_string(), vec![depot.source.id]);
    let purge = PurgeRequest {
        path,
        versions,
        shelved: Vec::new(),
        hashes: Vec::new(),
        reason: "test".into(),
    };
    while !client.purge_contents(&purge).await.unwrap().unconfirmed_nodes.is_empty() {}
    let files = read_tree(client, &first.0).await;
    assert!(files.values().flatten().all(|head| head.purged));

    depot.cluster.kill_node("a2");
    assert!(read_tree(client, &first.0).await == files);
    check_tree(client, &TreeSelector::Heads).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn proof_of_a_page_reads_only_its_version_and_obeys_rights_and_purges() {
    let mut depot = Depot::start().await;
    let number = depot.save_files(["a/1", "b/1"].map(|name| (name.into(), [false; 2]))).await;
    let (client, reader) = (&depot.client, &depot.create_reader(vec![format!("{PREFIX}a/")]).await);
    let tree = Tree { requests_proofs: true, ..Tree::at_number(PREFIX, number) };
    let get_version = async |client: &Client, name| {
        let listing = client.list_directory(&tree, &format!("{PREFIX}{name}/")).await.unwrap();
        let head = &listing.files[0].heads[0];
        let reference = deltastore_client::VersionReference::from_version(head).unwrap();
        ProvenVersion { reference, proof: Some(head.proof.unwrap()) }
    };
    let (readable, hidden) = (get_version(reader, "a").await, get_version(client, "b").await);
    let read_versions = async |versions: &[ProvenVersion]| {
        let results = reader.read_contents(versions).await.into_iter();
        Vec::from_iter(results.map(|result| result.map_err(|error| error.get_code().unwrap())))
    };
    let mut moved = hidden.clone();
    moved.reference.path = readable.reference.path.clone();
    let invalid = ProvenVersion { proof: hidden.proof, ..readable.clone() };
    assert_eq!(
        read_versions(&[readable.clone(), hidden, moved, invalid]).await,
        [
            Ok("content".into()),
            Err(ErrorCode::Forbidden),
            Err(ErrorCode::NotFound),
            Ok("content".into())
        ]
    );

    let (path, versions) = (depot.source.path.to_string(), vec![depot.source.id]);
    let (shelved, hashes) = Default::default();
    let purge = PurgeRequest { path, versions, shelved, hashes, reason: "test".into() };
    while !client.purge_contents(&purge).await.unwrap().unconfirmed_nodes.is_empty() {}
    assert_eq!(read_versions(&[readable]).await, [Err(ErrorCode::Purged)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn tree_is_merged_from_the_shared_numbers_of_several_levels() {
    let (mut depot, random) = (Depot::start().await, &mut StdRng::seed_from_u64(4));
    let create_files = |count, is_deletion| {
        (0..count).map(move |index| (format!("a/{index}"), [is_deletion, false]))
    };
    depot.save_files(create_files(33_000, false)).await;
    // Each of these is shared at the first level, and at the second with a probability of 1 in 16.
    for is_deletion in [true, false, true] {
        depot.save_files(create_files(256, is_deletion)).await;
    }
    depot.save_files(create_files(3, false)).await;
    let (number, client) = (depot.save_random_change(random).await, &depot.client);
    let files = read_tree(client, &Tree::at_number(PREFIX, number)).await;
    assert!(files == read_json_tree(client, number).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn tag_of_a_large_tree_is_checked_and_compared_like_a_small_one() {
    let mut depot = Depot::start().await;
    let names = (0..4200).map(|index| format!("bulk/{index}")).chain(["x".into(), "y/1".into()]);
    let clean_number = depot.save_files(names.map(|name| (name, [false; 2]))).await;
    let collision_number = depot.save_files([("y".into(), [false; 2])]).await;
    depot.save_files([("x".into(), [true, false])]).await;
    let conflict_number = depot.save_files([("x".into(), [false, true])]).await;
    let create_tag = async |name: &str, number, removed: &[&str], takes_newest| {
        let removed = removed.iter().map(|name| format!("{PREFIX}{name}")).collect();
        let (prefix, number) = (PREFIX.into(), Some(number));
        let request = TagRequest { prefix, number, removed, takes_newest, ..Default::default() };
        depot.client.put_tag(name, &request).await.map_err(|error| error.to_string())
    };
    let list_other_names = async |name| {
        let entries = depot.client.get_tag(name).await.unwrap().entries;
        let names = entries.iter().map(|entry| &entry.path.as_str()[PREFIX.len()..]);
        Vec::from_iter(names.filter(|name| !name.starts_with("bulk/"))).join(" ")
    };

    let clean = create_tag("game/clean", clean_number, &[], false).await.unwrap();
    assert_eq!((clean.entry_count, list_other_names("game/clean").await), (0, "x y/1".into()));
    let refusal = create_tag("game/t", collision_number, &[], false).await.unwrap_err();
    assert!(refusal.contains("/y\" is both a file and a directory"), "{refusal}");
    let refusal = create_tag("game/t", conflict_number, &["y"], false).await.unwrap_err();
    assert!(refusal.contains("/x\" has unmerged heads"), "{refusal}");
    for (name, removed, takes_newest, expected) in [
        ("game/newest", &[][..], true, "x y/1"),
        ("game/without-files", &["x", "y"], false, "y/1"),
        ("game/without-directory", &["x", "y/1"], false, "y"),
    ] {
        create_tag(name, conflict_number, removed, takes_newest).await.unwrap();
        assert_eq!(list_other_names(name).await, expected, "{name}");
    }

    // The same versions may be named by another number.
    assert_eq!(create_tag("game/clean", clean_number, &[], false).await.unwrap(), clean);
    assert_eq!(create_tag("game/clean", collision_number, &["y"], false).await.unwrap(), clean);
    let refusal = create_tag("game/clean", conflict_number, &[], true).await.unwrap_err();
    assert!(refusal.contains("already names other versions"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn difference_of_related_branches_equals_that_of_their_whole_trees() {
    let (mut depot, random) = (Depot::start().await, &mut StdRng::seed_from_u64(3));
    let run = |depot: &Depot, arguments: &[&str]| {
        run_command(depot.cluster.create_command("a"), arguments, 0).stdout
    };
    depot
        .save_files(["kept", "edited", "deleted"].map(|name| (format!("a/{name}"), [false; 2])))
        .await;
    for (index, (source, destination)) in
        [("main", "one"), ("one", "two"), ("main", "three")].into_iter().enumerate()
    {
        let [source, destination] = [source, destination].map(|name| format!("game/{name}"));
        run(&depot, &["branch", "create", &source, &destination]);
        std::fs::write(depot.cluster.get_directory().join("input"), &destination).unwrap();
        let path = FilePath::parse(&format!("{destination}/a/edited")).unwrap();
        let parent = depot.client.get_only_head(&path).await.unwrap().id.to_string();
        run(&depot, &["put", "input", path.as_str(), "--parent", &parent]);
        run(&depot, &["put", "input", &format!("{destination}/b/new{index}")]);
        depot.save_files([(format!("a/{index}"), [false; 2])]).await;
    }
    depot.save_files([("a/deleted".into(), [true, false])]).await;
    depot.save_random_change(random).await;
    let arguments = ["diff", "--prefix", "game/three", "--to-prefix", "game/two"];
    let expected = [
        "deleted   game/three/a/0",
        "deleted   game/three/a/1",
        "modified  game/two/a/edited",
        "added     game/two/b/new0",
        "added     game/two/b/new1",
        "deleted   game/three/b/new2",
    ];
    assert_eq!(run(&depot, &arguments), expected.join("\n"));

    // This token cannot read the changes of the common source.
    let reader = depot.create_reader(["game/two/", "game/three/"].map(String::from).into()).await;
    for (client, names) in
        [(&depot.client, &["main", "one", "two", "three"][..]), (&reader, &["two", "three"])]
    {
        let mut trees = Vec::new();
        for (name, suffix) in names.iter().flat_map(|name| [(name, ""), (name, "a/")]) {
            for selector in [TreeSelector::Heads, TreeSelector::Number(8)] {
                trees.push(
                    client.open_tree(&format!("game/{name}/{suffix}"), &selector).await.unwrap(),
                );
            }
        }
        for (from, to) in trees.iter().flat_map(|from| trees.iter().map(move |to| (from, to))) {
            let list_ids = async |from: &Tree| {
                let files = client.compare_directories(from, to, false).await.unwrap().into_iter();
                let get_live_ids = |heads: Vec<Version>| {
                    Vec::from_iter(heads.iter().filter(|head| !head.deleted).map(|head| head.id))
                };
                Vec::from_iter(files.map(|file| [file.from, file.to].map(get_live_ids)))
            };
            // A partial tree is compared whole.
            let expected = list_ids(&Tree { is_partial: true, ..from.clone() }).await;
            assert_eq!(list_ids(from).await, expected, "from={from:?} to={to:?}");
        }
    }
}
