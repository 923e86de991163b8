//! Signatures of token forms, for encoding a token delta without its base.
//!
//! ```text
//! token signature = 0x14 varint(layout length) layout signature(token form)
//! ```

use super::form::TokenForm;
use super::layout::{read_field, write_field};
use super::link::write_token_delta;
use crate::encode::{EncodeOptions, EncodeSummary};
use crate::error::Result;
use crate::signature::{Signature, encode_from_signature, write_signature};
use crate::varint::Parser;
use std::io::Write;

const TAG: u8 = 0x14;

pub fn write_token_signature(base: &TokenForm, output: &mut dyn Write) -> Result<()> {
    let mut prefix = vec![TAG];
    write_field(&mut prefix, &base.layout.bytes);
    output.write_all(&prefix)?;
    write_signature(base.get_tokens(), output)
}

pub struct TokenSignature {
    base_layout: Vec<u8>,
    blocks: Signature,
}

impl TokenSignature {
    /// Returns `None` if `bytes` have another tag.
    pub fn parse(bytes: &[u8]) -> Result<Option<Self>> {
        let Some(fields) = bytes.strip_prefix(&[TAG]) else { return Ok(None) };
        let mut parser = Parser::new(fields);
        let base_layout = read_field(&mut parser, "base layout")?.to_vec();
        Ok(Some(Self { base_layout, blocks: Signature::parse(parser.remaining)? }))
    }

    /// Writes a token delta to `target`. The receiver must check the hash of what it rebuilds.
    pub fn encode_delta(
        &self,
        target: &TokenForm,
        options: &EncodeOptions,
        output: &mut dyn Write,
    ) -> Result<EncodeSummary> {
        write_token_delta([&self.base_layout, &target.layout.bytes], options, output, |output| {
            Ok(encode_from_signature(&self.blocks, target.get_tokens(), options, output)?.0)
        })
    }
}
