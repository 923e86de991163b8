//! Connection settings, from the environment or from the file that `login` writes.

use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context as _;
use deltastore_client::{Client, ClientOptions};
use deltastore_server::provision::write_private_file;
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::exit_status::{ExitStatus, UsageError};

const FORMAT_VERSION: u32 = 1;

#[derive(clap::Args)]
pub struct LoginArguments {
    /// One or more nodes of your site, comma-separated
    #[arg(env = "DELTASTORE_URL")]
    url: String,
    /// Your token; by default it is read from stdin, which keeps it out of the shell's history
    #[arg(long, env = "DELTASTORE_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// The cluster's CA certificate in PEM; by default the system's CAs are trusted
    #[arg(long, env = "DELTASTORE_CA_FILE")]
    ca_file: Option<PathBuf>,
}

#[derive(Serialize, Deserialize)]
struct SavedLogin {
    format_version: u32,
    urls: Vec<String>,
    token: String,
    ca_certificate_pem: Option<String>,
}

/// Returns a variable's value without surrounding white space, or `None` if that is empty.
pub fn get_variable(name: &str) -> Option<String> {
    let value = std::env::var_os(name)?.to_string_lossy().trim().to_owned();
    (!value.is_empty()).then_some(value)
}

pub fn split_urls(text: &str) -> Vec<String> {
    let urls = text.split(',').map(|url| url.trim().trim_end_matches('/'));
    urls.filter(|url| !url.is_empty()).map(str::to_owned).collect()
}

pub fn read_ca_file(path: &Path) -> anyhow::Result<String> {
    std::fs::read_to_string(path).with_context(|| format!("cannot read ca_file={path:?}"))
}

pub fn get_config_directory() -> anyhow::Result<PathBuf> {
    get_variable("DELTASTORE_CONFIG_DIR")
        .map(PathBuf::from)
        .or_else(|| Some(dirs::config_dir()?.join("deltastore")))
        .context("this user has no configuration directory; set DELTASTORE_CONFIG_DIR")
}

fn get_login_path() -> anyhow::Result<PathBuf> {
    Ok(get_config_directory()?.join("login.toml"))
}

fn read_login() -> anyhow::Result<Option<SavedLogin>> {
    let path = get_login_path()?;
    let describe_failure = || format!("cannot read {path:?}; run `deltastore login` again");
    let text = match std::fs::read_to_string(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result.with_context(describe_failure)?,
    };
    // The parser's full error quotes the line, which may hold the token.
    let login: SavedLogin = toml::from_str(&text)
        .map_err(|error| anyhow::anyhow!("{}", error.message()))
        .with_context(describe_failure)?;
    anyhow::ensure!(
        login.format_version == FORMAT_VERSION,
        "{path:?} has format_version={}, expected {FORMAT_VERSION}; run `deltastore login` again",
        login.format_version
    );
    Ok(Some(login))
}

pub fn apply_tuning_variables(mut options: ClientOptions) -> anyhow::Result<ClientOptions> {
    if let Some(text) = get_variable("DELTASTORE_RETRY_TIMEOUT_S") {
        let timeout = text.parse().ok().and_then(|value| Duration::try_from_secs_f64(value).ok());
        options.retry_timeout = timeout.ok_or_else(|| {
            UsageError(format!("DELTASTORE_RETRY_TIMEOUT_S={text:?} is not a number of seconds"))
        })?;
    }
    if let Some(text) = get_variable("DELTASTORE_DISCOVER_NODES") {
        options.discovers_nodes = text.parse().map_err(|_| {
            UsageError(format!("DELTASTORE_DISCOVER_NODES={text:?} is not true or false"))
        })?;
    }
    Ok(options)
}

/// Returns the settings of the environment, completed by those of `login`. A stored token is never
/// sent to a URL that it was not stored with.
pub fn load_client_options() -> anyhow::Result<ClientOptions> {
    let urls = get_variable("DELTASTORE_URL").map(|text| split_urls(&text));
    let token = get_variable("DELTASTORE_TOKEN");
    let mut options = if let (Some(urls), Some(token)) = (&urls, &token) {
        ClientOptions::new(urls.clone(), token.clone())
    } else {
        let missing_name = if urls.is_none() { "DELTASTORE_URL" } else { "DELTASTORE_TOKEN" };
        let login = read_login()?
            .filter(|login| urls.iter().flatten().all(|url| login.urls.contains(url)))
            .ok_or_else(|| {
                UsageError(format!(
                    "{missing_name} is not set; set it or run `deltastore login URL`"
                ))
            })?;
        let options = ClientOptions::new(urls.unwrap_or(login.urls), token.unwrap_or(login.token));
        ClientOptions { ca_certificate_pem: login.ca_certificate_pem, ..options }
    };
    if let Some(path) = get_variable("DELTASTORE_CA_FILE") {
        options.ca_certificate_pem = Some(read_ca_file(Path::new(&path))?);
    }
    apply_tuning_variables(options)
}

/// Returns whether a variable or a saved login names a cluster.
pub fn has_cluster() -> anyhow::Result<bool> {
    Ok(get_variable("DELTASTORE_URL").is_some() || read_login()?.is_some())
}

fn read_token() -> io::Result<String> {
    if io::stdin().is_terminal() {
        return rpassword::prompt_password("Token: ");
    }
    let mut line = String::new();
    io::stdin().read_line(&mut line)?;
    Ok(line)
}

pub fn run_login(arguments: LoginArguments, context: &Context) -> anyhow::Result<ExitStatus> {
    let token = arguments.token.map_or_else(read_token, Ok).context("cannot read the token")?;
    let mut login = SavedLogin {
        format_version: FORMAT_VERSION,
        urls: split_urls(&arguments.url),
        token: token.trim_start_matches('\u{feff}').trim().to_owned(),
        ca_certificate_pem: arguments.ca_file.as_deref().map(read_ca_file).transpose()?,
    };
    let mut options = ClientOptions::new(login.urls.clone(), login.token.clone());
    options.ca_certificate_pem.clone_from(&login.ca_certificate_pem);
    let client = Client::new(apply_tuning_variables(options)?)?;
    let site = context.block_on(client.get_layout())?.site;
    // With the site's other nodes, a later command can start while the named ones are down.
    login.urls = context.block_on(client.list_node_urls())?;
    let path = get_login_path()?;
    write_private_file(&path, &toml::to_string(&login)?)?;
    let document = serde_json::json!({"site": site, "urls": login.urls, "file": path});
    context.print(&document, |text| {
        *text = format!("Logged in at site {site}; the token is in {}\n", path.display());
    })?;
    Ok(ExitStatus::Done)
}
