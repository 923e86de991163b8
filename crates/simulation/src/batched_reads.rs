//! Reads of the first chunks of several contents in one request.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use deltastore_cluster::{Chunk, GATHERED_BYTES_MAX, Node};
use deltastore_delta::{Chain, Encoding, ReadAt};
use deltastore_model::api::Representation;
use deltastore_model::{ErrorCode, Result, Version};

use crate::client::check_error;
use crate::random::try_draw_item;
use crate::verdict::{Checker, count_event, report_violation};
use crate::world::{Machine, World};

const DRAWN_VERSION_COUNT: usize = 6;

/// Returns the encodings in `chunk`, a whole representation, or `None` if one fails its checksums.
fn open_intact_links(Chunk { representation, bytes, .. }: &Chunk) -> Option<Vec<Arc<Encoding>>> {
    let mut rest = bytes.clone();
    let open_link = |&length: &u64| {
        let link = Encoding::open(Arc::new(rest.split_to(length as usize))).ok()?;
        link.verify_checksums().is_ok().then(|| Arc::new(link))
    };
    representation.lengths.iter().map(open_link).collect()
}

/// Returns the content that `chunk`, a whole representation without a base, encodes.
fn decode_chunk(chunk: &Chunk) -> Option<Vec<u8>> {
    if chunk.representation.is_content() {
        return zstd::decode_all(&chunk.bytes[..]).ok();
    }
    let links = open_intact_links(chunk)?;
    let mut content = vec![0; links[0].get_target_size() as usize];
    Chain::new(links, None).ok()?.read_exact_at(&mut content, 0).ok().map(|()| content)
}

impl World {
    /// Returns the checked first chunk of each of `versions`, which have short contents.
    ///
    /// An owner sends its stored encodings unchecked, and a client that finds them damaged asks for the
    /// content. Only a disk fault that has flipped a byte excuses such a chunk, and only until it ends;
    /// or damage to the spare copies of `machine`, which sends one as the new owner of its key.
    pub async fn read_batch(
        &self,
        machine: &Machine,
        versions: &[Version],
    ) -> Result<Vec<Result<Bytes>>> {
        let references = Vec::from_iter(versions);
        let initial_fault_count = self.disk_fault_count.load(Ordering::Relaxed);
        let read = async |node: Arc<Node>| Ok(node.read_first_chunks(&references).await);
        let mut results = machine.send_request(("batch", 0), read).await?;
        assert_eq!(results.len(), versions.len());
        let may_be_damaged = initial_fault_count
            < self.corruption_end_count.load(Ordering::Relaxed)
            || machine.has_damaged_spare.load(Ordering::Relaxed);
        for (version, result) in versions.iter().zip(&mut results) {
            if may_be_damaged
                && result.as_ref().is_ok_and(|chunk| open_intact_links(chunk).is_none())
            {
                count_event("damaged chunks read again");
                let content = Representation::default();
                let read =
                    async |node: Arc<Node>| node.read_chunk(version, None, Some(&content), 0).await;
                *result = machine.send_request(("chunk", 0), read).await;
            }
        }
        let history = self.history.lock();
        let check_result = |(version, result): (&Version, Result<Chunk>)| {
            let may_be_purged = history.purges.may_be_purged(version);
            check_error(&result, if may_be_purged { &[ErrorCode::Purged] } else { &[] });
            let chunk = result?;
            count_event("contents read in a batch");
            if decode_chunk(&chunk).as_deref() != history.get_entry(version.id).content.as_deref() {
                let (name, id) = (&machine.name, version.id);
                let message = format!("node={name} returned a wrong chunk of version={id}");
                report_violation(Checker::Durability, message);
            }
            Ok(chunk.bytes)
        };
        Ok(versions.iter().zip(results).map(check_result).collect())
    }

    pub(crate) async fn read_random_batch(&self, machine: &Machine) {
        let requests = {
            let history = self.history.lock();
            let ids = history.list_observed_ids();
            let ids = (0..DRAWN_VERSION_COUNT).filter_map(|_| try_draw_item(&ids));
            Vec::from_iter(ids.map(|id| (history.get_entry(id).path.clone(), id)))
        };
        let look_up = async |node: Arc<Node>| Ok(node.get_versions(&requests).await);
        let Ok(versions) = machine.send_request(("lookup", 0), look_up).await else { return };
        let is_short = |version: &Version| {
            version.entry.content.is_some_and(|content| content.size <= GATHERED_BYTES_MAX)
        };
        let versions = Vec::from_iter(versions.into_iter().flatten().filter(is_short));
        drop(self.read_batch(machine, &versions).await);
    }
}
