//! Branches. One of a numbered tree in the same depot is an entry of the depot log, and any other is
//! stored as copies.

mod bases;
mod copy;
mod graph;
mod imported_lines;
mod merge_graph;
mod tag_trees;
mod unmerged;

use deltastore_model::api::{
    self, BranchesQuery, BranchesReply, CreateBranchRequest, CreatedBranchReply,
};
use deltastore_model::{ErrorCode, FilePath, fold_path, format_branch_message};
use hyper::Method;
use serde::Serialize;

use self::copy::CopiedBranch;
pub use self::merge_graph::{BranchPoint, MergeGraph};
pub use self::unmerged::UnmergedChanges;
use crate::failover::Policy;
use crate::routing::Route;
use crate::transport::Request;
use crate::{Branch, Client, Error, Result, Revision, Tag, TreeSelector, create_idempotency_key};

#[derive(Clone, Debug, Default)]
pub struct BranchOptions {
    /// By default, the source's present tree.
    pub revision: Option<Revision>,
    /// Takes the newest head of a file whose heads differ. By default, such a file is an error.
    pub takes_newest: bool,
    /// By default, the message names the source and its revision.
    pub message: Option<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct BranchReport {
    pub source: String,
    pub destination: String,
    #[serde(flatten)]
    pub revision: Revision,
    /// The number of the change that created the branch; `None` for one that is stored as copies.
    pub change: Option<u64>,
    /// False if an earlier run has done everything.
    pub is_new: bool,
    /// The files of a branch that is stored as copies.
    pub file_count: Option<usize>,
    /// Less than `file_count` if an earlier run copied the others.
    pub copied_count: usize,
    /// The files of the source that were not copied, because their versions are purged.
    pub purged_paths: Vec<FilePath>,
}

/// Returns `prefix` as a directory: valid, in one depot, and ending with `/`.
pub fn normalize_prefix(prefix: &str) -> Result<String> {
    Ok(format!("{}/", FilePath::parse(prefix.strip_suffix('/').unwrap_or(prefix))?))
}

/// Returns the spelling of `path` below the directory `prefix`, whose spelling may differ.
pub fn strip_directory<'a>(path: &'a FilePath, prefix: &str) -> &'a str {
    path.as_str().splitn(prefix.matches('/').count() + 1, '/').last().unwrap_or_default()
}

fn check_tag_coverage(reply: &Tag, source: &str) -> Result<()> {
    let (name, whole) = (&reply.tag.name, [fold_path(&reply.tag.prefix)]);
    let parts = if reply.tag.is_partial { &reply.includes[..] } else { &whole };
    if parts.iter().any(|part| fold_path(source).starts_with(part)) {
        return Ok(());
    }
    Err(Error::NeedsDecision(format!(
        "tag={name:?} has only {parts:?}, not all of source={source:?}; branch such a directory, or \
         use --change"
    )))
}

impl Client {
    /// Returns `None` if the branch needs copies.
    async fn plan_branch_request(
        &self,
        (source, destination): (&str, &str),
        options: &BranchOptions,
    ) -> Result<Option<CreateBranchRequest>> {
        let get_depot = |directory: &str| directory.split('/').next().map(fold_path);
        if get_depot(source) != get_depot(destination) {
            return Ok(None);
        }
        let mut request = CreateBranchRequest {
            source: source.into(),
            destination: destination.into(),
            takes_newest: options.takes_newest,
            number: None,
            message: options.message.clone().unwrap_or_default(),
        };
        match &options.revision {
            None => {}
            Some(Revision::Number(number)) => request.number = Some(*number),
            Some(revision @ Revision::Tag(name)) => {
                let tree = self.open_tree(source, &TreeSelector::Tag(name.clone())).await?;
                let Some(reply) = &tree.tag else { return Ok(None) };
                check_tag_coverage(reply, source)?;
                if reply.tag.number.is_none() || !tree.overrides.is_empty() {
                    return Ok(None);
                }
                // A tag has one version of each file.
                (request.number, request.takes_newest) = (reply.tag.number, true);
                let create_default = || format_branch_message(source, destination, revision);
                request.message = options.message.clone().unwrap_or_else(create_default);
            }
        }
        Ok(Some(request))
    }

    async fn send_branch_request(&self, body: &CreateBranchRequest) -> Result<CreatedBranchReply> {
        let request = Request::new(Method::POST, "/v1/branches")
            .with_header(api::header::IDEMPOTENCY_KEY, create_idempotency_key())
            .with_json(body)?;
        let policy = Policy::for_commit(request.get_body_size());
        self.run_attempts(Route::Any, policy, |endpoint| self.send_for_json(endpoint, &request))
            .await
    }

    /// Gives `destination` the tree under `source`. It has no files, or is that branch already, or a
    /// part of it.
    pub async fn create_branch(
        &self,
        source: &str,
        destination: &str,
        options: &BranchOptions,
    ) -> Result<BranchReport> {
        let (source, destination) = (normalize_prefix(source)?, normalize_prefix(destination)?);
        let request = self.plan_branch_request((&source, &destination), options).await?;
        let copied = CopiedBranch { client: self, source, destination, options };
        let Some(request) = request else {
            return copied.copy_tree().await;
        };
        let CreatedBranchReply { branch, is_new } = match self.send_branch_request(&request).await {
            // An earlier release may have begun the branch as copies.
            Err(error)
                if error.get_code() == Some(ErrorCode::InvalidRequest)
                    && matches!(copied.find_origin().await, Ok(Some(_))) =>
            {
                return copied.copy_tree().await;
            }
            reply => reply?,
        };
        Ok(BranchReport {
            source: branch.source,
            destination: branch.destination,
            revision: options.revision.clone().unwrap_or(Revision::Number(branch.source_number)),
            change: Some(branch.number),
            is_new,
            file_count: None,
            copied_count: 0,
            purged_paths: Vec::new(),
        })
    }

    /// Returns the branches whose destinations contain `prefix` or start with it, by depot and number.
    /// Those that are stored as copies are left out.
    pub async fn list_branches(&self, prefix: &str) -> Result<Vec<Branch>> {
        let query = BranchesQuery { prefix: prefix.into() };
        Ok(self.query_depot::<BranchesReply>("/v1/branches", prefix, &query).await?.branches)
    }
}
