//! The check of every node's stored records.

use deltastore_model::api::{CatalogResult, VerifyCatalogsReply, VerifyCatalogsRequest};
use hyper::Method;

use crate::client::Client;
use crate::error::Result;
use crate::routing::Route;
use crate::transport::Request;

impl Client {
    /// Makes every node check all of its stored records, and returns one result for each node.
    /// Needs an admin token.
    pub async fn verify_catalogs(&self) -> Result<Vec<CatalogResult>> {
        let (mut results, mut body) = (Vec::new(), VerifyCatalogsRequest::default());
        loop {
            let request = Request::new(Method::POST, "/v1/verify/catalogs").with_json(&body)?;
            let reply: VerifyCatalogsReply = self.request_json(Route::Any, request).await?;
            body.cursors.clear();
            for result in reply.results {
                match result.next_cursor {
                    Some(cursor) => _ = body.cursors.insert(result.node, cursor),
                    None => results.push(result),
                }
            }
            if body.cursors.is_empty() {
                return Ok(results);
            }
        }
    }
}
