//! Decompressing a Zstandard file for a comparison.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use deltastore_delta::{FileSource, ReadAt, with_part_buffer};
use zstd::zstd_safe::{find_frame_compressed_size, get_frame_content_size};

use super::open_file;

/// The output of a larger frame is kept from its first use on.
const TRANSIENT_BYTES_MAX: usize = 4 << 20;

pub struct Frame {
    input: Range<usize>,
    /// Of its output.
    pub offset: u64,
    size: usize,
    /// `None` inside if the frame is invalid.
    output: OnceLock<Option<Vec<u8>>>,
}

/// The output of frames that state their sizes, as Blender's do. Most comparisons need each frame once, and
/// the page faults of keeping it cost more than its decompression. So only a read keeps it.
pub struct FramedOutput {
    input: Vec<u8>,
    pub frames: Vec<Frame>,
    size: u64,
}

impl FramedOutput {
    /// Returns `None` unless all frames of `input` state their sizes, whose sum is at most `size_max`.
    fn parse(input: Vec<u8>, size_max: u64) -> Option<Self> {
        let (mut frames, mut start, mut offset) = (Vec::new(), 0, 0);
        while start < input.len() {
            let end = start + find_frame_compressed_size(&input[start..]).ok()?;
            let size = get_frame_content_size(input.get(start..end)?).ok()??;
            let output = OnceLock::new();
            frames.push(Frame { input: start..end, offset, size: size as usize, output });
            (start, offset) = (end, size.checked_add(offset).filter(|sum| *sum <= size_max)?);
        }
        Some(Self { input, frames, size: offset })
    }

    /// Like `parse`, for the file `path`.
    pub fn read_file(path: &Path, size_max: u64) -> io::Result<Option<Self>> {
        let (mut file, mut input) = (open_file(path)?, Vec::new());
        if file.metadata()?.len() > size_max {
            return Ok(None);
        }
        file.read_to_end(&mut input)?;
        Ok(Self::parse(input, size_max))
    }

    pub fn get_input(&self, frame: &Frame) -> &[u8] {
        &self.input[frame.input.clone()]
    }

    fn load_output<'a>(&self, frame: &'a Frame) -> Option<&'a [u8]> {
        let decompress = || zstd::bulk::decompress(self.get_input(frame), frame.size).ok();
        frame.output.get_or_init(decompress).as_deref()
    }

    /// Lends the output of `frame` to `visit`, unless that is invalid.
    pub fn visit_output<T>(&self, frame: &Frame, visit: impl FnOnce(&[u8]) -> T) -> Option<T> {
        if frame.size > TRANSIENT_BYTES_MAX {
            return self.load_output(frame).map(visit);
        }
        with_part_buffer(frame.size, |output| {
            let result = zstd::bulk::decompress_to_buffer(self.get_input(frame), output);
            result.ok().map(|_| visit(output))
        })
    }
}

impl ReadAt for FramedOutput {
    fn get_length(&self) -> u64 {
        self.size
    }

    fn read_exact_at(&self, mut buffer: &mut [u8], mut offset: u64) -> io::Result<()> {
        while !buffer.is_empty() {
            let (start, output) = self.find_slice(offset).ok_or(io::ErrorKind::UnexpectedEof)?;
            let length = (&output[(offset - start) as usize..]).read(buffer)?;
            (buffer, offset) = (&mut buffer[length..], offset + length as u64);
        }
        Ok(())
    }

    fn find_slice(&self, offset: u64) -> Option<(u64, &[u8])> {
        let index = self.frames.partition_point(|f| f.offset + f.size as u64 <= offset);
        let frame = self.frames.get(index)?;
        Some((frame.offset, self.load_output(frame)?))
    }
}

/// Returns `None` if the decoder has refused its input. A failed read or write says nothing about that.
fn ignore_invalid_input<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.raw_os_error().is_none() => Ok(None),
        result => result.map(Some),
    }
}

/// Returns `None` unless `path` is a Zstandard file.
pub fn open_decoder(path: &Path) -> io::Result<Option<impl Read + use<>>> {
    let mut decoder = BufReader::with_capacity(1 << 17, zstd::Decoder::new(open_file(path)?)?);
    Ok(ignore_invalid_input(decoder.fill_buf().map(drop))?.map(|()| decoder))
}

/// Writes the first `size_max` bytes of the output of the file `path` to a temporary file in `directory`.
/// Returns `None` if that is no valid Zstandard file.
pub fn decompress_file(
    path: &Path,
    size_max: u64,
    directory: &Path,
) -> io::Result<Option<Arc<dyn ReadAt>>> {
    let Some(decoder) = open_decoder(path)? else { return Ok(None) };
    decompress_into(decoder.take(size_max), tempfile::tempfile_in(directory)?)
}

fn decompress_into(
    mut decoder: impl Read,
    mut output: File,
) -> io::Result<Option<Arc<dyn ReadAt>>> {
    match ignore_invalid_input(io::copy(&mut decoder, &mut output))? {
        Some(_) => Ok(Some(Arc::new(FileSource::new(output)?))),
        None => Ok(None),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[cfg(target_os = "linux")]
    #[test]
    fn a_failed_read_or_write_is_an_error() {
        let result = decompress_into(&b"output"[..], File::create("/dev/full").unwrap());
        assert_eq!(result.err().map(|error| error.kind()), Some(io::ErrorKind::StorageFull));
        let directory = tempfile::tempdir().unwrap();
        let result = decompress_file(directory.path(), 1, directory.path());
        assert_eq!(result.err().map(|error| error.kind()), Some(io::ErrorKind::IsADirectory));
    }

    #[test]
    fn frames_with_and_without_sizes_give_the_same_output() {
        let (parts, directory) =
            ([vec![1; 300_000], vec![], vec![2; 9]], tempfile::tempdir().unwrap());
        let skippable_frame = b"\x5e\x2a\x4d\x18\x01\0\0\0x".to_vec();
        let sized = parts.each_ref().map(|part| zstd::bulk::compress(part, 1).unwrap()).concat();
        let sized = [sized, skippable_frame].concat();
        let (framed, mut bytes) = (FramedOutput::parse(sized.clone(), 300_009), vec![0; 300_009]);
        framed.unwrap().read_exact_at(&mut bytes, 0).unwrap();
        assert_eq!(bytes, parts.concat());
        assert!(FramedOutput::parse(sized.clone(), 300_008).is_none());
        let streamed = zstd::encode_all(&parts.concat()[..], 1).unwrap();
        let read_output = |input: &[u8], size_max| {
            let path = directory.path().join("input");
            std::fs::write(&path, input).unwrap();
            let output = decompress_file(&path, size_max, directory.path()).unwrap()?;
            let mut bytes = vec![0; output.get_length() as usize];
            output.read_exact_at(&mut bytes, 0).unwrap();
            Some(bytes)
        };
        for input in [&sized, &streamed] {
            assert_eq!(read_output(input, u64::MAX), Some(parts.concat()));
            assert_eq!(read_output(input, 1000), Some(vec![1; 1000]));
            assert_eq!(read_output(&input[..input.len() - 1], u64::MAX), None);
        }
    }
}
