//! The cluster's secret, and the values that it protects while a client holds them.
//!
//! ```text
//! token   = "ds1." base64url(JSON identity, MAC)
//! receipt = "dr1." base64url(encryption of a keyed hash of the scope and the postcard staged content)
//! ticket  = "dt1." base64url(JSON identity, MAC that also covers the version)
//! proof   = MAC of a version and its storage key, encryption of that key with the MAC as the nonce
//! cursor  = base64url(nonce, ChaCha20-Poly1305 ciphertext)
//! ```
//!
//! A MAC is keyed BLAKE3, and each use has its own derived key.

use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use deltastore_cluster::StagedContent;
use deltastore_model::api::{Grant, Identity, TokenReply};
use deltastore_model::{
    Content, ErrorCode, FilePath, HistoryId, ReadProof, Result, StorageKey, VersionId,
};
use quick_cache::sync::Cache;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

use super::Principal;
use super::rights::{check_right, parse_token_id};
use crate::config::read_text_file;

pub type TokenId = [u8; 16];

const CACHED_TOKEN_COUNT: usize = 2048;
const TOKEN_PREFIX: &str = "ds1.";
const RECEIPT_PREFIX: &str = "dr1.";
const TICKET_PREFIX: &str = "dt1.";
const TICKET_VALIDITY: jiff::SignedDuration = jiff::SignedDuration::from_mins(10);
const TOKEN_BYTES_MAX: usize = 16 << 10;
const PROOF_MAC_BYTES: usize = 16;

/// What a receipt is valid for.
pub struct ReceiptScope<'a> {
    pub site: &'a str,
    pub user: &'a str,
    pub path: &'a FilePath,
    pub first_parent: Option<VersionId>,
}

impl ReceiptScope<'_> {
    fn encode(&self) -> Vec<u8> {
        let fields = (self.site, self.user, self.path.get_folded(), self.first_parent);
        postcard::to_stdvec(&fields).expect("a scope is serializable")
    }
}

/// What a `ReadProof` states, besides the storage key.
pub struct ProofScope<'a> {
    pub history_id: HistoryId,
    pub path: &'a FilePath,
    pub id: VersionId,
    pub content: Content,
}

/// Signs payloads of one kind.
struct Signer {
    prefix: &'static str,
    key: [u8; 32],
}

impl Signer {
    /// `scope` must be self-delimiting.
    fn compute_mac(&self, scope: &[u8], payload: &[u8]) -> blake3::Hash {
        blake3::Hasher::new_keyed(&self.key).update(scope).update(payload).finalize()
    }

    fn sign_payload(&self, scope: &[u8], mut payload: Vec<u8>) -> String {
        let mac = self.compute_mac(scope, &payload);
        payload.extend_from_slice(mac.as_bytes());
        let mut text = self.prefix.to_owned();
        URL_SAFE_NO_PAD.encode_string(payload, &mut text);
        text
    }

    fn verify_payload(&self, scope: &[u8], text: &[u8]) -> Option<Vec<u8>> {
        let mut bytes = URL_SAFE_NO_PAD.decode(text.strip_prefix(self.prefix.as_bytes())?).ok()?;
        let (payload, mac) = bytes.split_last_chunk::<32>()?;
        // `blake3::Hash` compares in constant time.
        let is_authentic = self.compute_mac(scope, payload) == *mac;
        bytes.truncate(payload.len());
        is_authentic.then_some(bytes)
    }
}

/// Returns an identity with a new id, and neither a history nor a generation.
pub fn create_identity(grant: Grant, issued: jiff::Timestamp) -> Identity {
    let id = hex::encode(rand::random::<TokenId>());
    Identity { id, grant, issued: Some(issued), history: None, generation: None, rights: None }
}

/// Returns the id of a token without checking its MAC, or `text` if that is an id.
pub fn read_token_id(text: &str) -> Option<String> {
    parse_token_id(text).ok().map(hex::encode).or_else(|| Some(read_identity(text)?.id))
}

/// Returns the identity in `token` without checking its MAC.
pub(super) fn read_identity(token: &str) -> Option<Identity> {
    let bytes = URL_SAFE_NO_PAD.decode(token.strip_prefix(TOKEN_PREFIX)?).ok()?;
    serde_json::from_slice(bytes.split_last_chunk::<32>()?.0).ok()
}

/// The 32 random bytes that all nodes of a cluster share.
pub struct ClusterSecret {
    bytes: [u8; 32],
    tokens: Signer,
    receipt_key: [u8; 32],
    mask_key: [u8; 32],
    tickets: Signer,
    proof_mac_key: [u8; 32],
    proof_cipher_key: [u8; 32],
    cursor_cipher: LessSafeKey,
    cursor_nonce_key: [u8; 32],
    /// The tokens with a valid MAC that were used recently, by their hash.
    principals: Cache<blake3::Hash, Arc<Principal>>,
}

impl ClusterSecret {
    fn new(bytes: [u8; 32]) -> Self {
        let derive_key = |context| blake3::derive_key(context, &bytes);
        let cursor_key = UnboundKey::new(&CHACHA20_POLY1305, &derive_key("deltastore 1 cursor"));
        Self {
            bytes,
            tokens: Signer { prefix: TOKEN_PREFIX, key: derive_key("deltastore 1 token") },
            receipt_key: derive_key("deltastore 1 receipt"),
            mask_key: derive_key("deltastore 1 storage key"),
            tickets: Signer { prefix: TICKET_PREFIX, key: derive_key("deltastore 1 ticket") },
            proof_mac_key: derive_key("deltastore 1 read proof"),
            proof_cipher_key: derive_key("deltastore 1 read proof cipher"),
            cursor_cipher: LessSafeKey::new(cursor_key.expect("the key has 32 bytes")),
            cursor_nonce_key: derive_key("deltastore 1 cursor nonce"),
            principals: Cache::new(CACHED_TOKEN_COUNT),
        }
    }

    pub(crate) fn generate() -> Self {
        Self::new(rand::random())
    }

    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let mut bytes = [0; 32];
        hex::decode_to_slice(read_text_file(path)?.trim(), &mut bytes)
            .with_context(|| format!("secret_file={} is not 64 hex digits", path.display()))?;
        Ok(Self::new(bytes))
    }

    pub(crate) fn format_file(&self) -> String {
        hex::encode(self.bytes) + "\n"
    }

    /// Returns a value that identifies this secret in stored records.
    pub(crate) fn compute_id(&self) -> String {
        format!("{:.32}", self.mask_value(b"restore").to_hex())
    }

    pub(crate) fn derive_layout_id(&self) -> u32 {
        let digest = blake3::derive_key("deltastore 1 layout id", &self.bytes);
        u32::from_le_bytes(*digest.first_chunk().expect("a longer digest"))
    }

    pub(crate) fn derive_node_secret(&self) -> [u8; 32] {
        blake3::derive_key("deltastore 1 node", &self.bytes)
    }

    /// Returns a token of the first generation, as a new secret needs it. Nothing is stored.
    pub fn create_token(&self, grant: Grant) -> Result<TokenReply> {
        self.sign_identity(create_identity(grant, jiff::Timestamp::now()))
    }

    pub fn sign_identity(&self, identity: Identity) -> Result<TokenReply> {
        identity.grant.read.iter().chain(&identity.grant.write).try_for_each(|r| check_right(r))?;
        let payload = serde_json::to_vec(&identity).expect("an identity is serializable");
        let token = self.tokens.sign_payload(&[], payload);
        if token.len() > TOKEN_BYTES_MAX {
            return Err(ErrorCode::TooLarge.with_message(format!(
                "token_bytes={} exceeds the limit of {TOKEN_BYTES_MAX}; use fewer prefixes",
                token.len()
            )));
        }
        let Identity { id, grant, .. } = Principal::new(identity)?.identity;
        Ok(TokenReply { token, id, grant })
    }

    /// Checks the MAC and the expiry, but not the revocation.
    pub(crate) fn verify_token(&self, token: &[u8]) -> Result<Arc<Principal>> {
        let refuse = |cause: &str| {
            let message =
                format!("the token {cause}; ask an operator for `deltastore token create`");
            ErrorCode::Unauthenticated.with_message(message)
        };
        let parse_token = || {
            let identity = (self.tokens.verify_payload(&[], token))
                .and_then(|payload| serde_json::from_slice(&payload).ok())
                .ok_or_else(|| refuse("was not issued by this cluster"))?;
            Principal::new(identity).map(Arc::new)
        };
        // The key is a hash, so that the time of a lookup says nothing about a cached token.
        let principal = self.principals.get_or_insert_with(&blake3::hash(token), parse_token)?;
        match principal.identity.grant.expires {
            Some(time) if time <= jiff::Timestamp::now() => {
                Err(refuse(&format!("expired at {time}")))
            }
            _ => Ok(principal),
        }
    }

    /// Returns a ticket for `version` of `path`. It ends early if the token of `identity` does.
    pub(crate) fn create_ticket(
        &self,
        identity: &Identity,
        path: &FilePath,
        version: VersionId,
    ) -> String {
        let expires = identity
            .grant
            .expires
            .into_iter()
            .chain([jiff::Timestamp::now() + TICKET_VALIDITY])
            .min();
        let (user, read) = (identity.grant.user.clone(), vec![path.to_string()]);
        let identity = Identity {
            grant: Grant {
                user,
                read,
                use_rules: identity.grant.use_rules,
                // Only a download accepts a ticket, so this only exempts it from denials.
                admin: identity.grant.admin,
                expires,
                ..Grant::default()
            },
            rights: None,
            ..identity.clone()
        };
        let payload = serde_json::to_vec(&identity).expect("an identity is serializable");
        self.tickets.sign_payload(version.to_string().as_bytes(), payload)
    }

    /// Checks the MAC and the expiry, but not the revocation.
    pub(crate) fn verify_ticket(&self, version: VersionId, ticket: &str) -> Option<Principal> {
        let payload =
            self.tickets.verify_payload(version.to_string().as_bytes(), ticket.as_bytes())?;
        let identity: Identity = serde_json::from_slice(&payload).ok()?;
        (identity.grant.expires? > jiff::Timestamp::now()).then(|| Principal::new(identity).ok())?
    }

    fn compute_proof_mac(&self, scope: &ProofScope, key: StorageKey) -> [u8; PROOF_MAC_BYTES] {
        let ProofScope { history_id, path, id, content } = scope;
        let (size, path) = (content.size.to_le_bytes(), path.get_folded().as_bytes());
        let message = [&history_id.0[..], &id.0, &content.hash.0, &size, &key.0, path].concat();
        let hash = blake3::keyed_hash(&self.proof_mac_key, &message);
        *hash.as_bytes().first_chunk().expect("a longer digest")
    }

    /// Encrypts or decrypts the storage key of the proof with `mac`.
    fn apply_proof_cipher(&self, mac: &[u8], key: [u8; 8]) -> [u8; 8] {
        let stream = blake3::keyed_hash(&self.proof_cipher_key, mac);
        std::array::from_fn(|index| key[index] ^ stream.as_bytes()[index])
    }

    pub(crate) fn create_proof(&self, scope: &ProofScope, key: StorageKey) -> ReadProof {
        let (mac, mut proof) = (self.compute_proof_mac(scope, key), ReadProof::default());
        proof.0[..PROOF_MAC_BYTES].copy_from_slice(&mac);
        proof.0[PROOF_MAC_BYTES..].copy_from_slice(&self.apply_proof_cipher(&mac, key.0));
        proof
    }

    /// Returns the storage key in `proof`, if that was created for `scope`.
    pub(crate) fn verify_proof(&self, scope: &ProofScope, proof: ReadProof) -> Option<StorageKey> {
        let (mac, ciphertext) = proof.0.split_first_chunk::<PROOF_MAC_BYTES>()?;
        let key = StorageKey(self.apply_proof_cipher(mac, ciphertext.try_into().ok()?));
        // `blake3::Hash` compares in constant time.
        (blake3::hash(mac) == blake3::hash(&self.compute_proof_mac(scope, key))).then_some(key)
    }

    /// Returns a substitute for `value`, against which a client cannot test a guess.
    pub(crate) fn mask_value(&self, value: &[u8]) -> blake3::Hash {
        blake3::keyed_hash(&self.mask_key, value)
    }

    fn compute_scope_tag(&self, scope: &ReceiptScope) -> [u8; 16] {
        let hash = blake3::keyed_hash(&self.receipt_key, &scope.encode());
        *hash.as_bytes().first_chunk().expect("a longer digest")
    }

    /// A receipt is encrypted like a cursor, because it holds a storage key.
    pub(crate) fn create_receipt(&self, scope: &ReceiptScope, staged: &StagedContent) -> String {
        let payload = postcard::to_stdvec(&(self.compute_scope_tag(scope), staged));
        RECEIPT_PREFIX.to_owned() + &self.seal_cursor(payload.expect("a receipt is serializable"))
    }

    pub(crate) fn verify_receipt(&self, scope: &ReceiptScope, text: &str) -> Result<StagedContent> {
        let payload = text.strip_prefix(RECEIPT_PREFIX).and_then(|text| self.open_cursor(text));
        let tag = self.compute_scope_tag(scope);
        let payload = payload.as_ref().and_then(|payload| payload.strip_prefix(&tag));
        payload.and_then(|payload| postcard::from_bytes(payload).ok()).ok_or_else(|| {
            ErrorCode::InvalidRequest.with_message(format!(
                "the receipt for path={:?} is of another site, user, path or first parent; \
                 stage it again",
                scope.path
            ))
        })
    }

    /// Encrypts a listing cursor, which may name a file that the reader must not see.
    pub(crate) fn seal_cursor(&self, mut cursor: Vec<u8>) -> String {
        // A nonce that is derived from the plaintext repeats only with that plaintext.
        let digest = blake3::keyed_hash(&self.cursor_nonce_key, &cursor);
        let nonce: [u8; NONCE_LEN] = *digest.as_bytes().first_chunk().expect("a longer digest");
        self.cursor_cipher
            .seal_in_place_append_tag(
                Nonce::assume_unique_for_key(nonce),
                Aad::empty(),
                &mut cursor,
            )
            .expect("a cursor is shorter than the cipher's limit");
        URL_SAFE_NO_PAD.encode([&nonce[..], &cursor].concat())
    }

    pub(crate) fn open_cursor(&self, text: &str) -> Option<Vec<u8>> {
        let mut bytes = URL_SAFE_NO_PAD.decode(text).ok()?;
        let (nonce, ciphertext) = bytes.split_first_chunk_mut::<NONCE_LEN>()?;
        let nonce = Nonce::assume_unique_for_key(*nonce);
        Some(self.cursor_cipher.open_in_place(nonce, Aad::empty(), ciphertext).ok()?.to_vec())
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn create_grant() -> Grant {
        Grant { user: "ada".into(), read: vec!["art/".into()], ..Grant::default() }
    }

    fn mutate_text(text: &str, rng: &mut StdRng) -> Vec<u8> {
        let mut bytes = text.as_bytes().to_vec();
        let index = rng.random_range(0..bytes.len());
        match rng.random_range(0..3) {
            0 => bytes.truncate(index),
            1 => bytes.insert(index, rng.random()),
            _ => bytes[index] ^= rng.random_range(1..=255),
        }
        bytes
    }

    #[test]
    fn token_is_valid_only_in_its_cluster_and_before_its_expiry() {
        let secret = ClusterSecret::new([1; 32]);
        let token = secret.create_token(create_grant()).unwrap().token;
        assert_eq!(secret.verify_token(token.as_bytes()).unwrap().identity.grant, create_grant());
        assert!(ClusterSecret::new([2; 32]).verify_token(token.as_bytes()).is_err());
        let expired = Grant { expires: Some(jiff::Timestamp::UNIX_EPOCH), ..create_grant() };
        let token = secret.create_token(expired).unwrap().token;
        assert!(secret.verify_token(token.as_bytes()).unwrap_err().message.contains("expired"));
    }

    #[test]
    fn proof_hides_its_key_and_is_valid_only_unchanged_and_for_its_scope() {
        let (secret, key) = (ClusterSecret::new([1; 32]), StorageKey([7; 8]));
        let [path, other_path] = ["art/a", "art/b"].map(|path| FilePath::parse(path).unwrap());
        let content = Content { hash: Default::default(), size: 1 };
        let scope = ProofScope {
            history_id: HistoryId([1; 8]),
            path: &path,
            id: VersionId([2; 16]),
            content,
        };
        let proof = secret.create_proof(&scope, key);
        assert_eq!(secret.verify_proof(&scope, proof), Some(key));
        assert!(!proof.0.ends_with(&key.0));
        assert_eq!(ClusterSecret::new([2; 32]).verify_proof(&scope, proof), None);
        let hash = deltastore_model::ContentHash([1; 32]);
        for other_scope in [
            ProofScope { history_id: HistoryId::default(), ..scope },
            ProofScope { path: &other_path, ..scope },
            ProofScope { id: VersionId::default(), ..scope },
            ProofScope { content: Content { size: 2, ..content }, ..scope },
            ProofScope { content: Content { hash, ..content }, ..scope },
        ] {
            assert_eq!(secret.verify_proof(&other_scope, proof), None);
        }
        for index in 0..proof.0.len() {
            let mut mutated = proof;
            mutated.0[index] ^= 1;
            assert_eq!(secret.verify_proof(&scope, mutated), None);
        }
    }

    #[test]
    fn mutated_tokens_and_cursors_are_refused() {
        let (secret, mut rng) = (ClusterSecret::new([1; 32]), StdRng::seed_from_u64(1));
        let token = secret.create_token(create_grant()).unwrap().token;
        let cursor = secret.seal_cursor(b"art/secret.png".to_vec());
        assert_eq!(secret.open_cursor(&cursor).unwrap(), b"art/secret.png");
        for _ in 0..10_000 {
            let error = secret.verify_token(&mutate_text(&token, &mut rng)).unwrap_err();
            assert_eq!(error.code, ErrorCode::Unauthenticated);
            let mutated_cursor = mutate_text(&cursor, &mut rng);
            assert_eq!(secret.open_cursor(&String::from_utf8_lossy(&mutated_cursor)), None);
        }
    }
}
