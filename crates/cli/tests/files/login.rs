use std::fs;
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use crate::common::{DevCluster, create_command, wait_until};
use crate::{create_content, run_command};

struct NodeProcess(Child);

impl Drop for NodeProcess {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn create_bare_command(directory: &Path) -> Command {
    let mut command = create_command("", "", directory);
    command.env_remove("DELTASTORE_URL").env_remove("DELTASTORE_TOKEN");
    command
}

/// Starts two sites of one node that serve HTTPS, and returns the URL of the first.
fn start_tls_cluster(directory: &Path) -> (String, [NodeProcess; 2]) {
    // A bound socket keeps its port from concurrent tests, and shares it with the node's listener.
    let reservations = [(); 4].map(|()| {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        socket
    });
    let ports = reservations.each_ref().map(|socket| socket.local_addr().unwrap().port());
    let describe_node = |site: &str, ports: &[u16]| {
        format!(
            "[[node]]\nname = '{site}1'\nsite = '{site}'\nhost = '127.0.0.1'\nhttps = true\n\
             http_port = {}\npeer_port = {}\n",
            ports[0], ports[1]
        )
    };
    let topology = describe_node("a", &ports[..2]) + &describe_node("b", &ports[2..]);
    fs::write(directory.join("topology.toml"), topology).unwrap();
    let arguments = ["cluster", "init", "topology.toml", "--dir", "cluster"];
    run_command(create_bare_command(directory), &arguments, 0);
    let nodes = ["a1", "b1"].map(|name| {
        let mut command = Command::new(crate::common::BINARY);
        command.current_dir(directory).args([
            "node",
            "--config",
            &format!("cluster/{name}/node.toml"),
        ]);
        NodeProcess(command.stderr(Stdio::null()).spawn().unwrap())
    });
    wait_until("the nodes listen", || {
        ports.iter().all(|&port| TcpStream::connect(("127.0.0.1", port)).is_ok())
    });
    (format!("https://127.0.0.1:{}", ports[0]), nodes)
}

#[test]
fn login_stores_a_checked_token_and_the_cluster_authority() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    let (url, _nodes) = start_tls_cluster(directory);
    let run_bare =
        |arguments: &[&str], status| run_command(create_bare_command(directory), arguments, status);
    let run_login = |options: &[&str], status| {
        let mut command = create_bare_command(directory);
        command.stdin(fs::File::open(directory.join("cluster/admin.token")).unwrap());
        run_command(command, &[&["login", &url], options].concat(), status)
    };
    assert!(run_login(&[], 1).stderr.contains("certificate"));
    assert!(
        run_login(&["--ca-file", "cluster/ca.pem", "--token", "wrong"], 1).stderr.contains("token")
    );
    assert!(run_bare(&["ls"], 2).stderr.contains("deltastore login"));
    run_login(&["--ca-file", "cluster/ca.pem"], 0);

    let login_path = directory.join("configuration/login.toml");
    // On Windows, the file inherits the access control list of the user's profile.
    if crate::common::find_windows_client().is_none() {
        assert_eq!(login_path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    let edited_login = fs::read_to_string(&login_path).unwrap().replace('\n', "\r\n");
    fs::write(&login_path, format!("\u{feff}\r\n{edited_login}")).unwrap();
    let content = create_content(1, 6 << 20);
    fs::write(directory.join("input"), &content).unwrap();
    run_bare(&["put", "input", "art/a"], 0);
    run_bare(&["get", "art/a", "-o", "output"], 0);
    assert!(fs::read(directory.join("output")).unwrap() == content);

    let mut other_cluster = create_bare_command(directory);
    other_cluster.env("DELTASTORE_URL", format!("{url}/other"));
    assert!(run_command(other_cluster, &["ls"], 2).stderr.contains("DELTASTORE_TOKEN"));
}

#[test]
fn command_starts_after_the_node_of_the_login_has_died() {
    let cluster = DevCluster::start(2, 3);
    let login = ["login", &cluster.get_node("a1").url, "--token", cluster.get_token()];
    run_command(create_bare_command(cluster.get_directory()), &login, 0);
    cluster.kill_node("a1");
    let listing = run_command(create_bare_command(cluster.get_directory()), &["ls", "--json"], 0);
    assert_eq!(listing.stdout, r#"{"files":[]}"#);
}

#[test]
fn completions_name_the_commands() {
    let script =
        run_command(create_bare_command(Path::new(".")), &["completions", "bash"], 0).stdout;
    assert!(script.contains("--new-root"));
}
