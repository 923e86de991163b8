//! Parity of a run, so that a damaged block is repaired in place instead of by a replay of the log.
//!
//! The run is cut into stripes of `STRIPE_BYTES`, and each stripe into chunks of `CHUNK_BYTES`. The
//! XOR of the chunks of each stripe follows the run in its file. A run need not have parity.

use std::io;

use deltastore_runtime::DiskFile;

use super::run::Extent;
use crate::error::is_unreadable;

const PAGE_BYTES: u64 = 4 << 10;
/// The longest damaged range that can be repaired.
const CHUNK_BYTES: u64 = 4 * PAGE_BYTES;
const STRIPE_BYTES: u64 = 32 * CHUNK_BYTES;

pub(super) struct Parity<'a> {
    pub file: &'a dyn DiskFile,
    pub run_bytes: u64,
}

fn xor_bytes(sums: &mut [u8], bytes: &[u8]) {
    sums.iter_mut().zip(bytes).for_each(|(sum, byte)| *sum ^= byte);
}

impl Parity<'_> {
    /// Returns the offset of the parity byte that covers the byte of the run at `offset`.
    fn get_parity_offset(&self, offset: u64) -> u64 {
        self.run_bytes.next_multiple_of(PAGE_BYTES)
            + offset / STRIPE_BYTES * CHUNK_BYTES
            + offset % CHUNK_BYTES
    }

    /// Returns zeros in place of a range that is unreadable.
    fn read_or_zero(&self, offset: u64, length: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length as usize];
        match self.file.read_exact_at(&mut bytes, offset) {
            Err(error) if is_unreadable(&error) => bytes.fill(0),
            result => result?,
        }
        Ok(bytes)
    }

    fn read_page(&self, offset: u64) -> io::Result<Vec<u8>> {
        self.read_or_zero(offset, PAGE_BYTES.min(self.run_bytes - offset))
    }

    /// Writes the parity that is absent or wrong. The run must be intact.
    pub fn update_stripes(&self) -> io::Result<()> {
        let mut stripe = Vec::new();
        for offset in (0..self.run_bytes).step_by(STRIPE_BYTES as usize) {
            stripe.resize(STRIPE_BYTES.min(self.run_bytes - offset) as usize, 0);
            self.file.read_exact_at(&mut stripe, offset)?;
            let (mut sums, parity_offset) =
                (vec![0; CHUNK_BYTES as usize], self.get_parity_offset(offset));
            stripe.chunks(sums.len()).for_each(|chunk| xor_bytes(&mut sums, chunk));
            if self.read_or_zero(parity_offset, CHUNK_BYTES)? != sums {
                self.file.write_all_at(&sums, parity_offset)?;
            }
        }
        self.file.sync()
    }

    pub fn is_present(&self) -> io::Result<bool> {
        Ok(self.file.get_length()? > self.run_bytes)
    }

    pub fn remove_stripes(&self) -> io::Result<()> {
        self.file.set_length(self.run_bytes)?;
        self.file.sync()
    }

    /// Computes the page at `offset` from the other pages of its stripe.
    fn reconstruct_page(&self, offset: u64) -> io::Result<Vec<u8>> {
        let mut page = self.read_or_zero(self.get_parity_offset(offset), PAGE_BYTES)?;
        let stripe_start = offset - offset % STRIPE_BYTES;
        let column =
            stripe_start + offset % CHUNK_BYTES..self.run_bytes.min(stripe_start + STRIPE_BYTES);
        for other in column.step_by(CHUNK_BYTES as usize).filter(|&other| other != offset) {
            xor_bytes(&mut page, &self.read_page(other)?);
        }
        page.truncate((self.run_bytes - offset).min(PAGE_BYTES) as usize);
        Ok(page)
    }

    /// Returns the bytes of `extent` if replacing up to one chunk of them satisfies `is_valid`. It
    /// then writes those pages back, which also makes the disk remap a bad sector.
    pub fn repair_extent(
        &self,
        extent: Extent,
        is_valid: impl Fn(&[u8]) -> bool,
    ) -> io::Result<Option<Vec<u8>>> {
        let start = extent.offset - extent.offset % PAGE_BYTES;
        let offsets =
            Vec::from_iter((start..extent.offset + extent.length).step_by(PAGE_BYTES as usize));
        let (mut bytes, mut reconstructed) = (Vec::new(), Vec::new());
        for &offset in &offsets {
            bytes.extend(self.read_page(offset)?);
            reconstructed.extend(self.reconstruct_page(offset)?);
        }
        for offset in offsets {
            let position = (offset - start) as usize;
            let range = position..bytes.len().min(position + CHUNK_BYTES as usize);
            bytes[range.clone()].swap_with_slice(&mut reconstructed[range.clone()]);
            let candidate = &bytes[(extent.offset - start) as usize..][..extent.length as usize];
            if is_valid(candidate) {
                // Only the checked bytes are known to be right, unless the page is unreadable anyway.
                let written = self.file.write_all_at(candidate, extent.offset);
                let written = written.or_else(|_| self.file.write_all_at(&bytes[range], offset));
                let written = written.and_then(|()| self.file.sync());
                tracing::warn!(offset, ?written, "repaired a block of an index from its parity");
                return Ok(Some(candidate.to_vec()));
            }
            bytes[range.clone()].swap_with_slice(&mut reconstructed[range]);
        }
        Ok(None)
    }
}
