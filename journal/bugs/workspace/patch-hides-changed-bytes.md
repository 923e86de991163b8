# `diff -p` showed equal lines for changed bytes

- **Found by** a model, with CRLF, Windows-1252 and Shift JIS.
- **Cause.** The output dropped each CR, and replaced bytes that are not UTF-8 with U+FFFD.
- **Fix.** A pipe gets the CR, and a terminal shows `\r` in a changed line. Other bytes are written as `\xNN`, so `patch` cannot apply those lines.
- **Test.** `changed_line_endings_and_legacy_bytes_are_shown` in `crates/cli/src/history/patch.rs`.
