//! Mutates the bytes, tokens and codings of pieces. Nothing may panic, and whatever converts must
//! convert back. `TOKEN_FUZZ_CASES` sets the number of cases of each test.

use std::io::Write;

use deltastore_transcode::{Coding, Cursor, EdgeBits, Piece, SeparatorRun, scan_chunk};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

struct Sample {
    piece: Piece,
    bytes: Vec<u8>,
    tokens: Vec<u8>,
}

fn tokenize_piece(piece: &Piece, bytes: &[u8]) -> Option<Vec<u8>> {
    let mut tokens = Vec::new();
    piece.tokenize(bytes, &mut tokens).ok().map(|_| tokens)
}

fn restore_piece(piece: &Piece, tokens: &[u8]) -> Option<Vec<u8>> {
    let mut bytes = vec![0xa5; piece.length];
    piece.restore(tokens, &mut bytes).ok().map(|_| bytes)
}

fn create_stream(rng: &mut SmallRng) -> Vec<u8> {
    let (word_count, value_count) = (rng.random_range(40..400), rng.random_range(2..2000));
    let words = (0..word_count).map(|_| format!("{} \u{8d}", rng.random_range(0..value_count)));
    let plain = String::from_iter(words).into_bytes();
    if rng.random() {
        let mut stream = miniz_oxide::deflate::compress_to_vec_zlib(&plain, rng.random_range(0..7));
        let offset = rng.random_range(..stream.len());
        stream.splice(offset..offset, *b"CRC.SIZEIDAT");
        return stream;
    }
    let mut encoder = zstd::Encoder::new(Vec::new(), rng.random_range(-2..20)).unwrap();
    encoder.set_pledged_src_size(Some(plain.len() as u64)).unwrap();
    for block in plain.chunks(rng.random_range(100..1500)) {
        encoder.write_all(block).and_then(|()| encoder.flush()).unwrap();
    }
    encoder.finish().unwrap()
}

fn list_samples(stream: &[u8]) -> Vec<Sample> {
    let size = stream.len() as u64;
    let pieces = scan_chunk(stream, &(0..size), Some(Cursor::new(0)), size).pieces.into_iter();
    Vec::from_iter(pieces.filter_map(|found| {
        let bytes = stream[found.piece.offset as usize..][..found.piece.length].to_vec();
        let tokens = tokenize_piece(&found.piece, &bytes);
        assert!(found.tokens.is_none() || found.tokens == tokens, "the scan made other tokens");
        Some(Sample { piece: found.piece, bytes, tokens: tokens? })
    }))
}

fn mutate_bytes(rng: &mut SmallRng, bytes: &[u8]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..rng.random_range(1..3).min(bytes.len()) {
        let end = if rng.random() { bytes.len().min(60) } else { bytes.len() };
        let (index, other) = (rng.random_range(..end), rng.random_range(..bytes.len()));
        match rng.random_range(0..4) {
            0 => bytes[index] ^= 1 << rng.random_range(0..8),
            1 => bytes[index] = [0, 1, 0x80, 0x8d, 0xff, rng.random()][rng.random_range(..6usize)],
            2 => bytes.swap(index, other),
            _ => bytes[index..].rotate_left(1),
        }
    }
    bytes
}

fn mutate_coding(rng: &mut SmallRng, coding: &mut Coding) {
    match coding {
        Coding::Zstandard(tables) => {
            let table = &mut tables[rng.random_range(..4usize)];
            table.resize(rng.random_range(table.len().saturating_sub(2)..table.len() + 2), 2);
            *table = mutate_bytes(rng, table);
        }
        Coding::Deflate(coding) => match rng.random_range(0..4) {
            0 => coding.leading_bits = rng.random::<EdgeBits>(),
            1 => coding.trailing_bits = rng.random::<EdgeBits>(),
            2 => coding.open_header = vec![rng.random_range(0..10)],
            _ => {
                let mut draw = || (rng.random::<u64>() >> rng.random_range(0..64)) as usize;
                coding.separators.push(SeparatorRun { data_bytes: draw(), count: draw() });
            }
        },
    }
}

/// Runs `check_case`, which returns whether its input was accepted, as some inputs must be.
fn run_cases(seed: u64, check_case: impl Fn(&mut SmallRng, &Sample) -> bool) {
    let case_count = std::env::var("TOKEN_FUZZ_CASES").map_or(60_000, |text| text.parse().unwrap());
    let (mut rng, mut accepted_count) = (SmallRng::seed_from_u64(seed), 0);
    for _ in 0..case_count / 200 {
        for sample in list_samples(&create_stream(&mut rng)).iter().cycle().take(200) {
            accepted_count += usize::from(check_case(&mut rng, sample));
        }
    }
    assert!(accepted_count > case_count / 50, "accepted_count={accepted_count}");
}

/// A chain folds token deltas without restoring the contents between them, which relies on this.
fn check_only_token_form(piece: &Piece, tokens: &[u8]) -> bool {
    let restored = restore_piece(piece, tokens);
    restored
        .inspect(|bytes| assert_eq!(tokenize_piece(piece, bytes).as_deref(), Some(tokens)))
        .is_some()
}

#[test]
fn tokens_that_restore_are_the_only_token_form_of_the_result() {
    run_cases(1, |rng, sample| {
        check_only_token_form(&sample.piece, &mutate_bytes(rng, &sample.tokens))
    });
}

#[test]
fn any_coding_keeps_the_token_form_unique() {
    run_cases(2, |rng, sample| {
        let mut piece = sample.piece.clone();
        mutate_coding(rng, &mut piece.coding);
        let tokens = tokenize_piece(&piece, &sample.bytes);
        tokens.inspect(|tokens| assert!(check_only_token_form(&piece, tokens)));
        check_only_token_form(&piece, &sample.tokens)
    });
}

#[test]
fn every_piece_that_a_scan_finds_restores_to_its_bytes() {
    run_cases(3, |rng, sample| {
        let signature: &[u8] = match sample.piece.coding {
            Coding::Deflate(_) => b"\x78\x9c",
            Coding::Zstandard(_) => b"\x28\xb5\x2f\xfd\x00\x50",
        };
        let stream = mutate_bytes(rng, &[signature, &sample.bytes].concat());
        let found =
            list_samples(&stream[..stream.len().min(rng.random_range(0..8 * stream.len()))]);
        for Sample { piece, bytes, tokens } in &found {
            assert_eq!(restore_piece(piece, tokens).as_ref(), Some(bytes));
        }
        !found.is_empty()
    });
}
