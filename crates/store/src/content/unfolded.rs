//! Inserts of contents whose deltas copy from so many parts of their base that a read through the
//! chain would exceed the work limit. Each is rebuilt from a plain copy of its base, in linear time,
//! and stored as a snapshot.

use std::io::Write;
use std::sync::Arc;

use deltastore_delta::{Chain, DeltaError, PART_BYTES, ReadAt};

use super::chain::StoredChain;
use super::input::{Input, create_target};
use super::{ContentInput, ContentStore, InsertRequest, Inserted};
use crate::{Result, StoreError};

/// One pass over an unfolded delta may decode this multiple of the larger of its size and its
/// base's, plus `WORK_ALLOWANCE_BYTES`. The deltas of this store's encoders need at most a quarter.
const WORK_FACTOR: u64 = 256;
const WORK_ALLOWANCE_BYTES: u64 = 256 << 20;
const COPIED_PART_COUNT: u64 = 16;

pub fn exceeds_work_limit(error: &StoreError) -> bool {
    let StoreError::Io(error) = error else { return false };
    matches!(
        error.get_ref().and_then(|error| error.downcast_ref()),
        Some(DeltaError::WorkLimit { .. })
    )
}

impl ContentStore {
    /// Like one attempt of an insert. Other sites get the received encoding, and judge it by the
    /// form in which they store its base.
    pub(super) fn attempt_unfolded_insert(
        &self,
        request: &InsertRequest,
        input: &Input,
        parent: Option<&StoredChain>,
        epoch: u64,
    ) -> Result<Option<Inserted>> {
        let attempt = || {
            let source: Arc<dyn ReadAt> = match (input, input.get_required_base().and(parent)) {
                (Input::Raw(blob), _) => Arc::new((*blob).clone()),
                (Input::Received(received), None) => {
                    Arc::new(Chain::new(vec![received.encoding.clone()], None)?)
                }
                (Input::Received(received), Some(chain)) => {
                    let size = received.encoding.get_target_size().max(chain.get_content(0).size);
                    Arc::new(Chain::open_unfolded(
                        received.encoding.clone(),
                        chain.open_view(0, u64::MAX)?,
                        WORK_FACTOR * size + WORK_ALLOWANCE_BYTES,
                        |base| self.copy_to_blob(base),
                    )?)
                }
            };
            let target = create_target(request, source, None, &self.caches)?;
            self.attempt_insert(target, None, None, epoch, &|_| ())
        };
        let inserted = attempt().map_err(|error| match error {
            StoreError::Io(error) if error.kind() == std::io::ErrorKind::InvalidInput => {
                StoreError::InvalidInput(error.to_string())
            }
            error => error,
        })?;
        Ok(inserted.map(|inserted| match &request.input {
            ContentInput::Encoded(encoded) if input.get_required_base().is_some() => {
                Inserted { transfer: encoded.clone(), ..inserted }
            }
            _ => inserted,
        }))
    }

    fn copy_to_blob(&self, source: &dyn ReadAt) -> deltastore_delta::Result<Arc<dyn ReadAt>> {
        let (size, step) = (source.get_length(), COPIED_PART_COUNT * PART_BYTES);
        let (mut writer, mut buffer) = (self.create_blob_writer(0), Vec::new());
        for offset in (0..size).step_by(step as usize) {
            buffer.resize(step.min(size - offset) as usize, 0);
            source.read_exact_at(&mut buffer, offset)?;
            writer.write_all(&buffer)?;
        }
        Ok(Arc::new(writer.finish()?))
    }
}
