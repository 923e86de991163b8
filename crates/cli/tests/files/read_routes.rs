//! The client library and the rights of tokens, once a popular file has a read route.

use std::fs;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltastore_client::{Client, ClientOptions, Download, Method, Progress, VersionReference};
use deltastore_model::api::ReadRoutes;
use deltastore_model::{ErrorCode, FilePath};
use futures::future::try_join_all;
use serde_json::{Value, json};

use crate::common::DevCluster;
use crate::{create_content, run_command};

const CONTENT_BYTES: usize = 100_000;
const PATH: &str = "art/popular";

fn create_client(cluster: &DevCluster, node: &str, token: &str, discovers_nodes: bool) -> Client {
    let options = ClientOptions::new(vec![cluster.get_node(node).url.clone()], token.into());
    Client::new(ClientOptions { discovers_nodes, ..options }).unwrap()
}

async fn get_routes(client: &Client) -> ReadRoutes {
    client.call_json(Method::GET, "/v1/read-routes", None::<&()>).await.unwrap()
}

async fn save_versions(cluster: &DevCluster, client: &Client) -> Vec<VersionReference> {
    // Enough that each share of a route has a content.
    for seed in 0..32 {
        let input = cluster.get_directory().join("input");
        fs::write(input, create_content(seed, CONTENT_BYTES)).unwrap();
        run_command(cluster.create_command("a"), &["put", "input", PATH, "--new-root"], 0);
    }
    let versions = client.get_log(&FilePath::parse(PATH).unwrap(), None).await.unwrap();
    versions.iter().map(|version| VersionReference::from_version(version).unwrap()).collect()
}

/// Returns the successful requests of `operation` that a node has served.
fn count_requests(cluster: &DevCluster, node: &str, operation: &str) -> u64 {
    use std::io::{Read, Write};
    let address = cluster.get_node(node).url.replace("http://", "");
    let (mut stream, mut text) = (std::net::TcpStream::connect(address).unwrap(), String::new());
    let headers = format!("Authorization: Bearer {}\r\n", cluster.get_token());
    write!(stream, "GET /metrics HTTP/1.0\r\n{headers}\r\n").unwrap();
    stream.read_to_string(&mut text).unwrap();
    let prefix = format!("deltastore_request_duration_seconds_count{{operation=\"{operation}\"}} ");
    text.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_follow_a_route_that_only_readers_of_its_file_get() {
    let cluster = DevCluster::start(2, 2);
    let client = create_client(&cluster, "a1", cluster.get_token(), true);
    let versions = save_versions(&cluster, &client).await;
    let layout = client.get_layout().await.unwrap().layout;
    let owner = &layout.sites[0].get_owner(versions[0].storage_key).name;
    let other = if &**owner == "a1" { "a2" } else { "a1" };
    let direct_client = create_client(&cluster, other, cluster.get_token(), false);

    let deadline = Instant::now() + Duration::from_secs(120);
    while count_requests(&cluster, other, "get_file") == 0
        || get_routes(&direct_client).await.routes.is_empty()
    {
        let routes = get_routes(&direct_client).await;
        assert!(Instant::now() < deadline, "no read went to node={other}: {routes:?}");
        try_join_all(versions.iter().map(|version| client.read_bytes(version))).await.unwrap();
    }

    // A new client has the routes from its first request on.
    let new_client = create_client(&cluster, other, cluster.get_token(), true);
    let create_download = |version: &VersionReference| Download {
        version: version.clone(),
        output: cluster.get_directory().join(version.id.to_string()),
        base: None,
    };
    let (downloads, progress) =
        (versions.iter().map(create_download).collect(), Progress::default());
    let results = new_client.download_files(downloads, Arc::new(|_| Ok(())), &progress).await;
    results.into_iter().for_each(Result::unwrap);
    assert!(count_requests(&cluster, other, "read_contents") > 0);

    let grant = json!({ "user": "guest", "read": ["audio/"] });
    let reply: Value = client.call_json(Method::POST, "/v1/tokens", Some(&grant)).await.unwrap();
    let guest = create_client(&cluster, other, reply["token"].as_str().unwrap(), false);
    assert_eq!(get_routes(&guest).await.routes, []);
    assert_eq!(guest.get_layout().await.unwrap().read_routes.routes, []);
    for version in &versions {
        let error = guest.read_bytes(version).await.unwrap_err();
        assert_eq!(error.get_code(), Some(ErrorCode::Forbidden));
        let path = FilePath::parse("audio/other").unwrap();
        let error = guest.read_bytes(&VersionReference { path, ..version.clone() }).await;
        assert_eq!(error.unwrap_err().get_code(), Some(ErrorCode::NotFound));
    }
    assert_eq!(&*get_routes(&direct_client).await.routes[0].path.to_string(), PATH);
}
