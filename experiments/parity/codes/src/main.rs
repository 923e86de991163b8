//! Compares the XOR with `reed-solomon-simd` on stripes of eight pieces. See journal/decisions/parity.md.

use std::hint::black_box;
use std::time::Instant;

use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};

const WIDTH: usize = 8;

/// Returns the least microseconds of many runs, which other processes disturb least.
fn measure_us(mut run: impl FnMut()) -> f64 {
    let measure = |_| {
        let start_time = Instant::now();
        run();
        start_time.elapsed().as_secs_f64() * 1e6
    };
    (0..100).map(measure).fold(f64::MAX, f64::min)
}

fn main() {
    for length in [512, 64 << 10, 1 << 20] {
        let create_piece =
            |index| Vec::from_iter((0..length).map(|offset| (offset * index + 7) as u8));
        let pieces = Vec::from_iter((1..=WIDTH).map(create_piece));
        let mut sum = vec![0; length];
        let xor_us = measure_us(|| {
            for piece in &pieces {
                sum.iter_mut().zip(black_box(piece)).for_each(|(sum, byte)| *sum ^= byte);
            }
            black_box(&sum);
        });
        println!("{length} bytes: XOR {xor_us:.2} us");
        for count in [1, 2] {
            let mut encoder = ReedSolomonEncoder::new(WIDTH, count, length).unwrap();
            let mut parity = Vec::new();
            let encode_us = measure_us(|| {
                pieces.iter().for_each(|piece| encoder.add_original_shard(piece).unwrap());
                parity = encoder.encode().unwrap().recovery(0).unwrap().to_vec();
            });
            let mut decoder = ReedSolomonDecoder::new(WIDTH, count, length).unwrap();
            let decode_us = measure_us(|| {
                (1..WIDTH)
                    .for_each(|index| decoder.add_original_shard(index, &pieces[index]).unwrap());
                decoder.add_recovery_shard(0, &parity).unwrap();
                assert!(decoder.decode().unwrap().restored_original(0).unwrap() == pieces[0]);
            });
            let is_xor = (0..length)
                .all(|at| pieces.iter().fold(parity[at], |sum, piece| sum ^ piece[at]) == 0);
            println!(
                "  8+{count}: encode {encode_us:.1} us, decode {decode_us:.1} us, is the XOR: {is_xor}"
            );
        }
    }
}
