"""Creates and edits files as programs do: a compressed file is decoded, edited and encoded again."""

import io
import random
import struct
import subprocess
import zipfile
import zlib

PNG_SIGNATURE = b"\x89PNG\r\n\x1a\n"
PNG_HEADER_BYTES = 33
PNG_CHUNK_BYTES = 65536
ZIP_SIGNATURE = b"PK\x03\x04"
ZSTD_SIGNATURE = b"\x28\xb5\x2f\xfd"
IMAGE_WIDTH = 384
EDIT_BYTES = 96
SUFFIXES = [".png", ".zip", ".zst", ".bin"]


def generate_bytes(length: int) -> bytes:
    """Returns random bytes that compress to about half."""
    return random.randbytes(length // 2).hex().encode()


def overwrite_range(content: bytes) -> bytes:
    offset = random.randrange(max(1, len(content) - EDIT_BYTES))
    return content[:offset] + generate_bytes(EDIT_BYTES) + content[offset + EDIT_BYTES :]


def encode_chunk(name: bytes, data: bytes) -> bytes:
    return struct.pack(">I", len(data)) + name + data + struct.pack(">I", zlib.crc32(name + data))


def encode_png(header: bytes, rows: bytes) -> bytes:
    stream = zlib.compress(rows)
    chunks = [
        encode_chunk(b"IDAT", stream[offset : offset + PNG_CHUNK_BYTES])
        for offset in range(0, len(stream), PNG_CHUNK_BYTES)
    ]
    return b"".join([header, *chunks, encode_chunk(b"IEND", b"")])


def decode_png(content: bytes) -> bytes:
    """Returns the filtered rows."""
    offset, parts = len(PNG_SIGNATURE), []
    while offset < len(content):
        length, name = struct.unpack_from(">I4s", content, offset)
        if name == b"IDAT":
            parts.append(content[offset + 8 : offset + 8 + length])
        offset += length + 12
    return zlib.decompress(b"".join(parts))


def edit_png(content: bytes) -> bytes:
    """Paints the start of eight rows, and keeps their filter types."""
    rows, (height,) = bytearray(decode_png(content)), struct.unpack_from(">I", content, 20)
    first_row = random.randrange(height - 8)
    for row in range(first_row, first_row + 8):
        offset = row * (len(rows) // height) + 1
        rows[offset : offset + EDIT_BYTES] = generate_bytes(EDIT_BYTES)
    return encode_png(content[:PNG_HEADER_BYTES], bytes(rows))


def encode_zip(members: dict[str, bytes]) -> bytes:
    output = io.BytesIO()
    with zipfile.ZipFile(output, "w") as archive:
        for name, content in members.items():
            archive.writestr(zipfile.ZipInfo(name), content, zipfile.ZIP_DEFLATED)
    return output.getvalue()


def edit_zip(content: bytes) -> bytes:
    with zipfile.ZipFile(io.BytesIO(content)) as archive:
        members = {name: archive.read(name) for name in archive.namelist()}
    name = random.choice(list(members))
    return encode_zip(members | {name: overwrite_range(members[name])})


def run_zstd(content: bytes, *options: str) -> bytes:
    return subprocess.check_output(["zstd", "--stdout", *options], input=content)


def create_asset(suffix: str) -> bytes:
    if suffix == ".png":
        fields = struct.pack(">IIBBBBB", IMAGE_WIDTH, IMAGE_WIDTH, 8, 2, 0, 0, 0)
        rows = b"".join(b"\0" + generate_bytes(3 * IMAGE_WIDTH) for _ in range(IMAGE_WIDTH))
        return encode_png(PNG_SIGNATURE + encode_chunk(b"IHDR", fields), rows)
    if suffix == ".zip":
        return encode_zip({f"member{index}": generate_bytes(200_000) for index in range(2)})
    if suffix == ".zst":
        return run_zstd(generate_bytes(400_000))
    # Without NUL bytes, `resolve` would merge the file as text.
    return generate_bytes(20_000).replace(b"f", b"\0")


def edit_asset(content: bytes) -> bytes:
    if content.startswith(PNG_SIGNATURE):
        return edit_png(content)
    if content.startswith(ZIP_SIGNATURE):
        return edit_zip(content)
    if content.startswith(ZSTD_SIGNATURE):
        return run_zstd(overwrite_range(run_zstd(content, "--decompress")))
    return overwrite_range(content)
