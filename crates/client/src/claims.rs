//! Values that all sites agree on, so that every run of one operation saves the same changes.

use deltastore_model::api::{ClaimReply, ClaimRequest};
use hyper::Method;

use crate::failover::Policy;
use crate::routing::Route;
use crate::transport::Request;
use crate::{Client, Result};

impl Client {
    /// Proposes `value` for `name` under `prefix`, and returns the first value that anyone proposed.
    /// Without a `value` it only reads what this site knows.
    pub async fn claim_value(
        &self,
        prefix: &str,
        name: &str,
        value: Option<&str>,
    ) -> Result<Option<String>> {
        let body =
            ClaimRequest { prefix: prefix.into(), name: name.into(), value: value.map(Into::into) };
        let request = Request::new(Method::POST, "/v1/claims").with_json(&body)?;
        let policy = Policy::for_commit(request.get_body_size());
        let attempt = |endpoint| self.send_for_json(endpoint, &request);
        let reply: ClaimReply = self.run_attempts(Route::Any, policy, attempt).await?;
        Ok(reply.value)
    }
}
