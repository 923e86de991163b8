//! Fetches the compact pages of numbered trees, from the nodes that cache them.

use std::collections::BTreeMap;
use std::mem::replace;

use bytes::Bytes;
use deltastore_model::api::{BATCH_ENTRY_COUNT_MAX, TreeFilesRequest, TreePageQuery};
use deltastore_model::{
    ChangeNumber, FilePath, TreePageHeader, decode_tree_page, decode_tree_page_header, fold_path,
};
use futures::future::try_join_all;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use hyper::Method;

use super::overlay::{FileMap, apply_overrides, index_files};
use crate::client::run_job;
use crate::failover::Policy;
use crate::routing::Route;
use crate::transport::Request;
use crate::{Activity, Client, Error, ListedFile, Result};

/// A page ends after a file, which can have any number of heads.
const PAGE_BYTES_MAX: usize = 1 << 30;
/// Decoding this many bytes costs about as much as the two thread switches of a blocking job.
const SHORT_PAGE_BYTES_MAX: usize = 16 << 10;
/// The pages that are decoded while the next one is fetched.
const DECODE_CONCURRENCY: usize = 4;

pub(super) type FileStream = BoxStream<'static, Result<Vec<ListedFile>>>;

/// The tree from which a listing starts, and its first page.
pub(super) struct SharedBase {
    pub number: ChangeNumber,
    /// The files in which the listed tree differs from it.
    pub overrides: FileMap,
    first_page: Bytes,
    next_cursor: Option<String>,
}

async fn decode_page(page: Bytes) -> Result<Vec<ListedFile>> {
    let files = run_job(page.len() <= SHORT_PAGE_BYTES_MAX, move || decode_tree_page(&page)).await;
    let files = files.map_err(|error| Error::InvalidReply(error.message))?;
    Activity::Listed(files.len() as u64).notify_observer();
    Ok(files)
}

impl Client {
    async fn fetch_page(
        &self,
        route: Route<'_>,
        request: Request,
    ) -> Result<(TreePageHeader, Bytes)> {
        let request = &request;
        let send = |endpoint| async move {
            let mut response = self.transport.send(&endpoint, request).await?;
            let page = response.read_body(PAGE_BYTES_MAX).await?;
            let header = decode_tree_page_header(&page)
                .map_err(|_| response.create_reply_error("is no tree page"))?;
            Ok((header, page))
        };
        self.run_attempts(route, Policy::for_transfer(request.get_body_size()), send).await
    }

    /// Every client asks the same node for page `index`, so the site builds and caches it once.
    async fn fetch_indexed_page(
        &self,
        query: &TreePageQuery,
        index: usize,
    ) -> Result<(TreePageHeader, Bytes)> {
        let key = blake3::hash(format!("{}@{}", fold_path(&query.prefix), query.number).as_bytes());
        let request = Request::new(Method::GET, "/v1/tree/pages").with_query(query);
        let request = self.bind_rights(request, &query.prefix);
        self.fetch_page(Route::SharedRange(key.into(), index), request).await
    }

    /// Yields the pages of `query`, whose cursor is that of the page `first_index`.
    fn stream_pages(
        &self,
        query: TreePageQuery,
        first_index: usize,
    ) -> impl Stream<Item = Result<Vec<ListedFile>>> + use<> {
        let fetch_next = |next: Option<(Self, TreePageQuery, usize)>| async move {
            let Some((client, query, index)) = next else { return Result::Ok(None) };
            let (header, page) = client.fetch_indexed_page(&query, index).await?;
            let query = TreePageQuery { cursor: header.next_cursor, ..query };
            Ok(Some((page, query.cursor.is_some().then_some((client, query, index + 1)))))
        };
        let pages = stream::try_unfold(Some((self.clone(), query, first_index)), fetch_next);
        pages.map_ok(decode_page).try_buffered(DECODE_CONCURRENCY)
    }

    /// Returns the files of all pages of `query`.
    pub(super) async fn collect_pages(&self, query: TreePageQuery) -> Result<FileMap> {
        let add_page = async |mut files: FileMap, page| {
            files.extend(index_files(page));
            Ok(files)
        };
        self.stream_pages(query, 0).try_fold(BTreeMap::new(), add_page).await
    }

    /// Returns the files of all pages of the shallow `query`, in order, and their `is_subtree`.
    pub(super) async fn fetch_directory(
        &self,
        query: TreePageQuery,
    ) -> Result<(Vec<ListedFile>, bool)> {
        let (header, page) = self.fetch_indexed_page(&query, 0).await?;
        let mut files = decode_page(page).await?;
        if header.next_cursor.is_some() {
            let query = TreePageQuery { cursor: header.next_cursor, ..query };
            files.append(&mut self.stream_pages(query, 1).try_concat().await?);
        }
        Ok((files, header.is_subtree))
    }

    /// Returns the heads at `number` of the files under `prefix` that have others at `from`.
    pub(super) async fn fetch_difference(
        &self,
        prefix: &str,
        [from, number]: [ChangeNumber; 2],
        proofs: bool,
    ) -> Result<FileMap> {
        if from == number {
            return Ok(FileMap::new());
        }
        let (prefix, from) = (prefix.into(), Some(from));
        self.collect_pages(TreePageQuery { prefix, number, from, proofs, ..Default::default() })
            .await
    }

    /// Follows the shared numbers of the tree at `number`. `proofs` applies to the overrides.
    pub(super) async fn fetch_shared_base(
        &self,
        prefix: &str,
        number: ChangeNumber,
        proofs: bool,
    ) -> Result<SharedBase> {
        let mut query = TreePageQuery { prefix: prefix.into(), number, ..Default::default() };
        let mut steps = Vec::new();
        let (next_cursor, first_page) = loop {
            let (header, page) = self.fetch_indexed_page(&query, 0).await?;
            match header.shared_number {
                None => break (header.next_cursor, page),
                Some(shared_number) if shared_number < query.number => {
                    steps.push([shared_number, replace(&mut query.number, shared_number)]);
                }
                Some(shared_number) => {
                    let problem = format!(
                        "shared_number={shared_number} is not below number={}",
                        query.number
                    );
                    return Err(Error::InvalidReply(problem));
                }
            }
        };
        let fetches =
            steps.into_iter().rev().map(|numbers| self.fetch_difference(prefix, numbers, proofs));
        let mut overrides = FileMap::new();
        try_join_all(fetches).await?.iter_mut().for_each(|later| overrides.append(later));
        Ok(SharedBase { number: query.number, overrides, first_page, next_cursor })
    }

    /// Returns the files under `prefix` at `number`, deleted or not, in order of their folded paths.
    pub(super) async fn stream_numbered_files(
        &self,
        prefix: &str,
        number: ChangeNumber,
    ) -> Result<FileStream> {
        let SharedBase { number, overrides, first_page, next_cursor: cursor } =
            self.fetch_shared_base(prefix, number, false).await?;
        let query = TreePageQuery { prefix: prefix.into(), number, cursor, ..Default::default() };
        let later_pages = query.cursor.is_some().then(|| self.stream_pages(query, 1));
        let pages =
            stream::once(decode_page(first_page)).chain(stream::iter(later_pages).flatten());
        Ok(apply_overrides(pages, overrides).boxed())
    }

    /// Returns each of `paths`, which are in one depot, with its heads at `number`.
    pub(super) async fn fetch_numbered_files(
        &self,
        paths: &[&FilePath],
        number: ChangeNumber,
    ) -> Result<Vec<ListedFile>> {
        let mut files = Vec::with_capacity(paths.len());
        while let Some(first_path) = paths.get(files.len()) {
            let batch = paths[files.len()..].iter().take(BATCH_ENTRY_COUNT_MAX);
            let body = TreeFilesRequest { number, paths: batch.map(ToString::to_string).collect() };
            let request = Request::new(Method::POST, "/v1/tree/files").with_json(&body)?;
            let (_, page) =
                self.fetch_page(Route::Catalog(first_path.get_depot()), request).await?;
            let page = decode_page(page).await?;
            if !(1..=body.paths.len()).contains(&page.len()) {
                let (file_count, path_count) = (page.len(), body.paths.len());
                let problem = format!("a page has {file_count} files for {path_count} paths");
                return Err(Error::InvalidReply(problem));
            }
            files.extend(page);
        }
        Ok(files)
    }
}
