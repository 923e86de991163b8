//! Chooses the filter of a frame from samples of its bytes. `journal/decisions/frame-filters.md`
//! has the measurements behind the constants.

use super::filter::STRIDE_MAX;

const RUN_COUNT: usize = 8;
const STRIDE_RUN_BYTES: usize = 192;
const ENTROPY_RUN_BYTES: usize = 384;
/// A plane pays for a Zstandard header and a Huffman table.
const PLANE_BYTES_MIN: usize = 256;
const FILTERED_BYTES_MIN: usize = RUN_COUNT * (ENTROPY_RUN_BYTES + 2 * STRIDE_MAX);
/// The multiples of the true stride predict about as well, so a longer stride needs this advantage.
const LONGER_STRIDE_COST_PERCENT: u32 = 92;
const ENTROPY_RATIO_MAX: f32 = 0.96;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Filter {
    pub stride: usize,
    /// One bit for each plane.
    pub differenced_planes: u32,
}

impl Filter {
    pub fn is_differenced(self, plane_index: usize) -> bool {
        self.differenced_planes >> plane_index & 1 == 1
    }
}

/// Returns evenly spaced runs of `plain`, each of which starts at a multiple of `stride`.
fn list_runs(plain: &[u8], stride: usize, run_bytes: usize) -> impl Iterator<Item = &[u8]> {
    let period = plain.len() / RUN_COUNT / stride * stride;
    plain.chunks_exact(period).take(RUN_COUNT).map(move |chunk| &chunk[..stride + run_bytes])
}

/// Returns a coarse logarithm of the errors when each byte is predicted by the one `stride` before.
fn compute_prediction_cost(plain: &[u8], stride: usize) -> u32 {
    let compute_run_cost = |run: &[u8]| {
        let pairs = run[STRIDE_MAX..].iter().zip(&run[STRIDE_MAX - stride..]);
        let costs = pairs.map(|(next, last)| {
            let error = next.wrapping_sub(*last).min(last.wrapping_sub(*next));
            u16::from(16 * error.min(1) + 4 * error.min(4) + 2 * error.min(16) + error.min(48))
        });
        u32::from(costs.fold(0, u16::wrapping_add))
    };
    list_runs(plain, 1, STRIDE_MAX - 1 + STRIDE_RUN_BYTES).map(compute_run_cost).sum()
}

fn choose_stride(plain: &[u8]) -> usize {
    let (mut best_stride, mut best_cost) = (1, compute_prediction_cost(plain, 1));
    for stride in 2..=STRIDE_MAX.min(plain.len() / PLANE_BYTES_MIN) {
        let cost = compute_prediction_cost(plain, stride);
        if 100 * cost < LONGER_STRIDE_COST_PERCENT * best_cost {
            (best_stride, best_cost) = (stride, cost);
        }
    }
    best_stride
}

/// Returns the estimated length in bits of a sample with the histogram `counts`. The last term is
/// the Miller-Madow correction, without which a smaller sample would seem to compress better.
fn estimate_bits(counts: &[u16; 256]) -> f32 {
    let (mut total, mut sum) = (0.0, 0.0);
    for count in counts.iter().filter(|&&count| count > 0).map(|&count| f32::from(count)) {
        total += count;
        sum += count * estimate_log2(count) - std::f32::consts::LOG2_E / 2.0;
    }
    total * estimate_log2(total) - sum
}

/// Within 0.01 of `f32::log2`, whose last bits would make encodings depend on the platform.
fn estimate_log2(value: f32) -> f32 {
    let bits = value.to_bits();
    let fraction = (bits & 0x7f_ffff) as f32 / (1 << 23) as f32;
    (bits >> 23) as f32 - 127.0 + fraction + 0.346 * fraction * (1.0 - fraction)
}

/// Returns the filter that lowers the entropy of the bytes of `plain` most, if any lowers it enough.
pub(super) fn choose_filter(plain: &[u8]) -> Option<Filter> {
    if plain.len() < FILTERED_BYTES_MIN {
        return None;
    }
    let stride = choose_stride(plain);
    let (mut plain_counts, mut filtered_bits, mut differenced_planes) = ([0; 256], 0.0, 0);
    for plane_index in 0..stride {
        let (mut counts, mut difference_counts) = ([0; 256], [0; 256]);
        for run in list_runs(plain, stride, ENTROPY_RUN_BYTES) {
            for offset in (stride + plane_index..run.len()).step_by(stride) {
                counts[usize::from(run[offset])] += 1;
                difference_counts[usize::from(run[offset].wrapping_sub(run[offset - stride]))] += 1;
            }
        }
        plain_counts.iter_mut().zip(counts).for_each(|(total, count)| *total += count);
        let (bits, difference_bits) = (estimate_bits(&counts), estimate_bits(&difference_counts));
        filtered_bits += bits.min(difference_bits);
        differenced_planes |= u32::from(difference_bits < bits) << plane_index;
    }
    (filtered_bits < ENTROPY_RATIO_MAX * estimate_bits(&plain_counts))
        .then_some(Filter { stride, differenced_planes })
}
