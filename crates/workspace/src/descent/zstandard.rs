//! Decompressing a Zstandard file for a comparison.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;
use std::sync::Arc;

use deltastore_delta::{FileSource, ReadAt};
use deltastore_scheduler::map_in_parallel;
use zstd::zstd_safe::{find_frame_compressed_size, get_frame_content_size};

use super::open_file;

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

/// Decompresses the frames of `input` in parallel. Returns `None` unless all are valid and state their
/// sizes, as Blender's do, and the output has at most `size_max` bytes.
fn decompress_frames(mut input: &[u8], size_max: u64) -> Option<Vec<u8>> {
    let (mut frames, mut total_size) = (Vec::new(), 0);
    while !input.is_empty() {
        let frame = input.split_off(..find_frame_compressed_size(input).ok()?)?;
        let size = get_frame_content_size(frame).ok()??;
        total_size = size.checked_add(total_size).filter(|total| *total <= size_max)?;
        frames.push((frame, size as usize));
    }
    let mut output = vec![0; total_size as usize];
    let mut rest = &mut output[..];
    let parts =
        frames.into_iter().filter_map(|(frame, size)| Some((frame, rest.split_off_mut(..size)?)));
    map_in_parallel(parts, |(frame, part)| zstd::bulk::decompress_to_buffer(frame, part)).ok()?;
    Some(output)
}

/// Returns the first `size_max` bytes of the output of the file `path`, or `None` if that is no valid
/// Zstandard file. Beyond `memory_bytes_max`, one thread writes it to a temporary file in `directory`.
pub fn decompress_file(
    path: &Path,
    (size_max, memory_bytes_max): (u64, u64),
    directory: &Path,
) -> io::Result<Option<Arc<dyn ReadAt>>> {
    let Some(decoder) = open_decoder(path)? else { return Ok(None) };
    if path.metadata()?.len() <= memory_bytes_max {
        let mut input = Vec::new();
        open_file(path)?.read_to_end(&mut input)?;
        if let Some(output) = decompress_frames(&input, size_max.min(memory_bytes_max)) {
            return Ok(Some(Arc::new(output)));
        }
    }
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
        let result = decompress_file(directory.path(), (1, 0), directory.path());
        assert_eq!(result.err().map(|error| error.kind()), Some(io::ErrorKind::IsADirectory));
    }

    #[test]
    fn frames_with_and_without_sizes_give_the_same_output() {
        let (parts, directory) =
            ([vec![1; 300_000], vec![], vec![2; 9]], tempfile::tempdir().unwrap());
        let skippable_frame = b"\x5e\x2a\x4d\x18\x01\0\0\0x".to_vec();
        let sized = parts.each_ref().map(|part| zstd::bulk::compress(part, 1).unwrap()).concat();
        let sized = [sized, skippable_frame].concat();
        assert_eq!(decompress_frames(&sized, 300_009), Some(parts.concat()));
        let streamed = zstd::encode_all(&parts.concat()[..], 1).unwrap();
        let read_output = |input: &[u8], size_max| {
            let path = directory.path().join("input");
            std::fs::write(&path, input).unwrap();
            let output = decompress_file(&path, (size_max, u64::MAX), directory.path()).unwrap()?;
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
