//! The only source of randomness of the simulation that runs on this thread.

use std::cell::RefCell;
use std::ops::Range;
use std::time::Duration;

use deltastore_model::FilePath;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

thread_local! {
    static GENERATOR: RefCell<SmallRng> = RefCell::new(SmallRng::seed_from_u64(0));
}

pub(crate) fn set_seed(seed: u64) {
    GENERATOR.set(SmallRng::seed_from_u64(seed));
}

pub fn draw_number() -> u64 {
    GENERATOR.with_borrow_mut(|generator| generator.random())
}

pub fn draw_in(range: Range<usize>) -> usize {
    GENERATOR.with_borrow_mut(|generator| generator.random_range(range))
}

pub fn draw_bool(probability: f64) -> bool {
    GENERATOR.with_borrow_mut(|generator| generator.random_bool(probability))
}

pub fn draw_ms(range: Range<usize>) -> Duration {
    Duration::from_millis(draw_in(range) as u64)
}

/// Returns paths of about 950 bytes in `depot`, in order.
pub fn draw_long_paths(depot: &str, path_count: usize) -> Vec<FilePath> {
    let directory = draw_number();
    let draw_path = |index| {
        let segments = (0..54).map(|_| format!("/{:016x}", draw_number()));
        let text = format!("{depot}/{directory:x}/{index:05}{}", String::from_iter(segments));
        FilePath::parse(&text).expect("the path is valid")
    };
    (0..path_count).map(draw_path).collect()
}

pub fn draw_bytes(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    GENERATOR.with_borrow_mut(|generator| generator.fill(&mut bytes[..]));
    bytes
}

/// # Panics
/// If `items` is empty.
pub fn draw_item<T: Clone>(items: &[T]) -> T {
    items[draw_in(0..items.len())].clone()
}

pub fn try_draw_item<T: Clone>(items: &[T]) -> Option<T> {
    (!items.is_empty()).then(|| draw_item(items))
}
