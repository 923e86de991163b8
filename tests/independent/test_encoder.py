"""The encoder writes the test vectors of the delta format, and copies unchanged blocks."""

from encoder import BLOCK_BYTES, encode_content, match_blocks


def test_snapshots_equal_the_test_vectors() -> None:
    assert encode_content(b"", None) == bytes.fromhex("10 00 00 58e073bb")
    expected = bytes.fromhex("10 05 06 000086a61036 7fdc0fbd 68656c6c6f")
    assert encode_content(b"hello", None) == expected


def test_only_changed_blocks_are_literals() -> None:
    instructions, literals = match_blocks(
        b"x" * BLOCK_BYTES + b"01234", b"y" * BLOCK_BYTES + b"012345"
    )
    assert instructions == bytes.fromhex("01 048020 0202 0200")
    assert literals == b"x" * BLOCK_BYTES
