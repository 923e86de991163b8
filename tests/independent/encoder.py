"""A minimal encoder of docs/contributor/delta-format.md: raw frames, and same-offset copies."""

import struct
from zlib import crc32

DELTA_TAG = b"\x11"
SNAPSHOT_TAG = b"\x10"
WINDOW_BYTES = 1 << 20
UNIT_BYTES = 16 << 10
BLOCK_BYTES = 4096
MATCH_LENGTH_MIN = 4


def encode_varint(value: int) -> bytes:
    if value < 0x80:
        return bytes([value])
    return bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)


def encode_checksum(data: bytes) -> bytes:
    return struct.pack("<I", crc32(data))


def match_blocks(window: bytes, base_window: bytes) -> tuple[bytes, bytes]:
    """Returns the instructions that copy each unchanged block, and the literal stream."""
    matches: list[tuple[int, int, int]] = []
    literals, literal_length = bytearray(), 0
    for offset in range(0, len(window), BLOCK_BYTES):
        block = window[offset : offset + BLOCK_BYTES]
        if len(block) >= MATCH_LENGTH_MIN and base_window.startswith(block, offset):
            matches.append((literal_length, 2 * (len(block) - MATCH_LENGTH_MIN), 0))
            literal_length = 0
        else:
            literals += block
            literal_length += len(block)
    columns = [b"".join(map(encode_varint, values)) for values in zip(*matches, strict=True)]
    stored_columns = b"".join(encode_varint(2 * len(column)) + column for column in columns)
    return encode_varint(len(matches)) + stored_columns, bytes(literals)


def encode_content(content: bytes, base: bytes | None) -> bytes:
    """Returns a delta against `base`, or a snapshot if `base` is None."""
    tag = SNAPSHOT_TAG if base is None else DELTA_TAG

    def append_checksum(index: int, data: bytes) -> bytes:
        return data + encode_checksum(tag + struct.pack("<QI", len(content), index) + data)

    windows = []
    for index, start in enumerate(range(0, max(len(content), 1), WINDOW_BYTES)):
        head, literals = b"", content[start : start + WINDOW_BYTES]
        if base is not None:
            head, literals = match_blocks(literals, base[start : start + WINDOW_BYTES])
        if literals:
            units = [literals[i : i + UNIT_BYTES] for i in range(0, len(literals), UNIT_BYTES)]
            head += b"\0\0" + b"".join(map(encode_checksum, units))
        windows.append(encode_varint(len(head)) + append_checksum(index, head) + literals)
    entries = b"".join(struct.pack("<I", len(window)) for window in windows)
    table = append_checksum(len(windows), entries) if len(windows) > 1 else b""
    return tag + encode_varint(len(content)) + b"".join(windows) + table
