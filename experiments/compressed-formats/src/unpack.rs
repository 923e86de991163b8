//! Reversible unpacking of gzip, PNG and Zstandard files.

use anyhow::{Context, Result, ensure};
use preflate_rs::{PreflateConfig, preflate_whole_deflate_stream, recreate_whole_deflate_stream};
use std::io::Write;
use std::time::{Duration, Instant};
use zstd::zstd_safe::find_frame_compressed_size;

const GZIP_HEADER_BYTES: usize = 10;
const ZLIB_HEADER_BYTES: usize = 2;
const PNG_SIGNATURE: &[u8] = b"\x89PNG\r\n\x1a\n";
const ZSTD_MAGIC: &[u8] = b"\x28\xb5\x2f\xfd";
/// The level with which Blender writes Zstandard frames.
const BLENDER_ZSTD_LEVEL: i32 = 3;

#[derive(Default)]
pub struct Unpacked {
    /// The decompressed payload, followed by the bytes of the container.
    pub plain: Vec<u8>,
    /// What repacking needs besides `plain`.
    pub correction_bytes: usize,
    pub repack_duration: Duration,
    /// Whether a stock compressor reproduces the payload without corrections.
    pub is_reproducible: bool,
}

pub fn detect_format(file: &[u8]) -> &'static str {
    match file {
        [0x1f, 0x8b, 8, 0, ..] => "gzip",
        _ if file.starts_with(PNG_SIGNATURE) => "png",
        _ if file.starts_with(ZSTD_MAGIC) => "zstd",
        _ => "other",
    }
}

/// Fails unless the compressed payload of `file` is repacked bit-exactly.
pub fn unpack_file(file: &[u8]) -> Result<Unpacked> {
    match detect_format(file) {
        "gzip" => unpack_deflate(file, GZIP_HEADER_BYTES),
        "png" => unpack_png(file),
        "zstd" => unpack_zstd(file),
        format => anyhow::bail!("format {format} has no transform"),
    }
}

fn unpack_deflate(bytes: &[u8], header_length: usize) -> Result<Unpacked> {
    let (header, rest) = bytes.split_at_checked(header_length).context("truncated header")?;
    let config = PreflateConfig { verify_compression: false, ..PreflateConfig::default() };
    let (result, plain) = preflate_whole_deflate_stream(rest, &config)?;
    let (stream, trailer) = rest.split_at(result.compressed_size);
    let start = Instant::now();
    let repacked = recreate_whole_deflate_stream(plain.text(), &result.corrections)?;
    let repack_duration = start.elapsed();
    ensure!(repacked == stream, "the repacked deflate stream differs");
    Ok(Unpacked {
        plain: [plain.text(), header, trailer].concat(),
        correction_bytes: result.corrections.len(),
        repack_duration,
        is_reproducible: (1..=9).any(|level| deflate_with_zlib(plain.text(), level) == stream),
    })
}

fn deflate_with_zlib(plain: &[u8], level: u32) -> Vec<u8> {
    let mut encoder =
        flate2::write::DeflateEncoder::new(Vec::new(), flate2::Compression::new(level));
    encoder.write_all(plain).and_then(|()| encoder.finish()).expect("writing to a Vec succeeds")
}

fn unpack_png(file: &[u8]) -> Result<Unpacked> {
    let (mut stream, mut container) = (Vec::new(), PNG_SIGNATURE.to_vec());
    let mut remaining = &file[PNG_SIGNATURE.len()..];
    while let Some(&length) = remaining.first_chunk() {
        let length = u32::from_be_bytes(length) as usize;
        let chunk = remaining.split_off(..length + 12).context("truncated PNG chunk")?;
        if &chunk[4..8] == b"IDAT" {
            stream.extend(&chunk[8..8 + length]);
            container.extend(chunk[..8].iter().chain(&chunk[8 + length..]));
        } else {
            container.extend(chunk);
        }
    }
    let mut unpacked = unpack_deflate(&stream, ZLIB_HEADER_BYTES)?;
    unpacked.plain.extend(container);
    Ok(unpacked)
}

/// Zstandard has no equivalent of preflate: a frame that this version of the compressor does not
/// reproduce is kept as it is.
fn unpack_zstd(mut remaining: &[u8]) -> Result<Unpacked> {
    let (mut unpacked, mut container) = (Unpacked::default(), Vec::new());
    unpacked.is_reproducible = true;
    while remaining.starts_with(ZSTD_MAGIC) {
        let length = find_frame_compressed_size(remaining).ok().context("invalid zstd frame")?;
        let frame = remaining.split_off(..length).context("truncated zstd frame")?;
        let plain = zstd::decode_all(frame)?;
        let start = Instant::now();
        let repacked = zstd::bulk::compress(&plain, BLENDER_ZSTD_LEVEL)?;
        unpacked.repack_duration += start.elapsed();
        if repacked == frame {
            unpacked.plain.extend(plain);
        } else {
            unpacked.is_reproducible = false;
            container.extend_from_slice(frame);
        }
    }
    unpacked.plain.extend(container.iter().chain(remaining));
    Ok(unpacked)
}
