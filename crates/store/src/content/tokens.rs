//! Decides when a token delta replaces a plain delta. `journal/decisions/changed-streams.md` has
//! the reasons.

use std::sync::Arc;

use deltastore_delta::{
    Chain, EncodeOptions, Encoding, TokenCache, TokenForm, TokenTrial, has_compressed_streams,
};
use deltastore_model::{ContentHash, StorageKey};

use super::staging::{Base, StagedEncoding, Target};
use super::{CacheItem, ContentCache, ContentStore};
use crate::Result;
use crate::cache::CachedValue;

/// A read of a chain may tokenize this multiple of the size, plus `TOKENIZED_ALLOWANCE_BYTES`.
const TOKENIZED_SIZE_FACTOR: u64 = 2;
const TOKENIZED_ALLOWANCE_BYTES: u64 = 1 << 20;
/// The layouts of a chain, which a read keeps in memory, have at most the size divided by this,
/// plus `LAYOUT_ALLOWANCE_BYTES`.
const LAYOUT_SIZE_DIVISOR: u64 = 16;
const LAYOUT_ALLOWANCE_BYTES: u64 = 256 << 10;

/// Returns whether reads stay within their limits with `delta`, a token delta, on `base`.
pub(super) fn admits_token_delta(base: Base, delta: &Arc<Encoding>) -> Result<bool> {
    let (size, links) = (delta.get_target_size(), &base.chain.encodings[base.link_index..]);
    let layout_bytes: usize = links.iter().chain([delta]).map(|link| link.get_layout_bytes()).sum();
    Ok(layout_bytes as u64 <= size / LAYOUT_SIZE_DIVISOR + LAYOUT_ALLOWANCE_BYTES
        && base.chain.fold_links(Some(delta), base.link_index)?.count_tokenized_bytes()?
            <= TOKENIZED_SIZE_FACTOR * size + TOKENIZED_ALLOWANCE_BYTES)
}

/// The tokens of the pieces of one storage key's heads.
struct HeadTokens(ContentCache, StorageKey);

#[derive(Clone)]
struct Tokens(Arc<Vec<u8>>);

impl CachedValue for Tokens {
    fn get_memory_bytes(&self) -> u64 {
        self.0.len() as u64
    }
}

impl TokenCache for HeadTokens {
    fn insert_tokens(&self, digest: [u8; 32], tokens: &[u8]) {
        let key = ((self.1, ContentHash(digest)), CacheItem::Tokens);
        self.0.insert_item(key, Tokens(Arc::new(tokens.to_vec())));
    }

    fn take_tokens(&self, digest: [u8; 32]) -> Option<Vec<u8>> {
        let key = ((self.1, ContentHash(digest)), CacheItem::Tokens);
        let Tokens(tokens) = self.0.get_item(key)?;
        self.0.remove_item(key);
        Some(Arc::unwrap_or_clone(tokens))
    }
}

impl ContentStore {
    /// Makes `view`, a new head under `key`, take its base's tokens from the cache and leave its own.
    pub(super) fn keep_head_tokens(&self, key: StorageKey, view: Chain) -> Result<Chain> {
        if !self.caches.items.is_enabled() || !self.caches.keeps_head(view.get_target_size()) {
            return Ok(view);
        }
        Ok(view.with_token_cache(HeadTokens(self.caches.items.clone(), key))?)
    }

    pub(super) fn open_token_form(&self, Base { chain, link_index }: Base) -> Result<TokenForm> {
        Ok(TokenForm::scan(self.open_link_content(chain, link_index)?)?)
    }

    /// Returns a token delta from `base` if that is better, or else the result of `stage_plain`,
    /// which is not called if the gain is clear, and is told whether it is chosen already.
    /// `hint` is any plain delta from `base`.
    pub(super) fn choose_delta<'a>(
        &self,
        target: &Target,
        base: Base<'a>,
        hint: &Encoding,
        options: &EncodeOptions,
        stage_plain: impl FnOnce(bool) -> Result<StagedEncoding<'a>>,
    ) -> Result<StagedEncoding<'a>> {
        if !self.options.makes_token_deltas {
            return stage_plain(true);
        }
        let source = self.open_link_content(base.chain, base.link_index)?;
        let Some(trial) = TokenTrial::prepare(&source, &target.source, Some(hint))? else {
            return stage_plain(true);
        };
        let (tokens, _) =
            self.stage_encoding(Some(base), |output| trial.encode_delta(options, output))?;
        let length = tokens.blob.get_length();
        if !admits_token_delta(base, &tokens.encoding)? {
            return stage_plain(true);
        }
        if trial.is_clear_gain(length) && length < hint.get_encoded_size() {
            return Ok(tokens);
        }
        let plain = stage_plain(false)?;
        // A plain delta between two token deltas makes a read convert the same pieces twice.
        let is_better = match base.chain.encodings[base.link_index].is_token_delta() {
            true => length <= plain.blob.get_length(),
            false => trial.is_gain(length, plain.blob.get_length()),
        };
        Ok(if is_better { tokens } else { plain })
    }

    /// Returns whether an edit of this content will probably be stored as a token delta. A plain
    /// delta of it is then not worth sending to other sites ahead of the insert.
    pub fn expects_token_delta(&self, key: StorageKey, base: ContentHash) -> Result<bool> {
        let Some(chain) = self.load_base_chain(key, base)? else { return Ok(false) };
        Ok(self.options.makes_token_deltas
            && (chain.encodings[0].is_token_delta()
                || has_compressed_streams(&chain.open_view(0, u64::MAX)?)?))
    }
}
