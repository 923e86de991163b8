//! Groups, access rules and submit policies.

use deltastore_model::Policies;
use deltastore_model::api::{
    AccessEdit, AccessEditRequest, BranchMapping, PolicyListReply, PolicyQuery, RevocationReply,
    UnconfirmedNodes, header,
};
use hyper::Method;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::routing::Route;
use crate::transport::Request;
use crate::{Client, Result, create_idempotency_key};

impl Client {
    async fn send_edit<T: DeserializeOwned>(
        &self,
        target: &str,
        body: &impl Serialize,
    ) -> Result<T> {
        let request = Request::new(Method::POST, target)
            .with_header(header::IDEMPOTENCY_KEY, create_idempotency_key())
            .with_unknown_work();
        self.request_json(Route::Any, request.with_json(body)?).await
    }

    /// Applies `edits` together. Returns the nodes that may not enforce them, or an earlier edit.
    pub async fn edit_access(&self, edits: Vec<AccessEdit>) -> Result<UnconfirmedNodes> {
        let reply: RevocationReply =
            self.send_edit("/v1/access", &AccessEditRequest { edits }).await?;
        Ok(reply.unconfirmed_nodes)
    }

    /// Returns the submit policies at, above and below `prefix`.
    pub(crate) async fn fetch_policies(&self, prefix: &str) -> Result<Policies> {
        let query = PolicyQuery { prefix: prefix.into() };
        let reply: PolicyListReply = self.query_depot("/v1/policies", prefix, &query).await?;
        Ok(Policies::from_documents(reply.policies)?)
    }

    /// Makes denials map from the directory `source` to `destination`, which is about to get its copies.
    pub async fn register_branch(&self, source: &str, destination: &str) -> Result<()> {
        let mapping = BranchMapping { source: source.into(), destination: destination.into() };
        self.send_edit("/v1/access/branches", &mapping).await
    }
}
