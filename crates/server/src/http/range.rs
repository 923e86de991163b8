//! Conditional and partial downloads (RFC 9110, sections 13 and 14).

use std::ops::Range;

use hyper::Method;
use hyper::header::{IF_MATCH, IF_NONE_MATCH, IF_RANGE, RANGE};
use hyper::http::request::Parts;

/// The part of a representation that a request asks for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Selection {
    Whole,
    Partial(Range<u64>),
    NotModified,
    PreconditionFailed,
    Unsatisfiable,
}

impl Selection {
    /// Returns the bytes to send of a representation of `size` bytes.
    pub fn get_range(&self, size: u64) -> Range<u64> {
        match self {
            Self::Whole => 0..size,
            Self::Partial(range) => range.clone(),
            Self::NotModified | Self::PreconditionFailed | Self::Unsatisfiable => 0..0,
        }
    }
}

/// Saturates, because a position may exceed any integer type.
fn parse_position(text: &str) -> Option<u64> {
    let is_number = !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    is_number.then(|| text.parse().unwrap_or(u64::MAX))
}

/// Returns `None` for a malformed header or several ranges, which a server may ignore.
fn parse_range(text: &str, size: u64) -> Option<Selection> {
    let (first, last) = text.strip_prefix("bytes=")?.trim().split_once('-')?;
    let range = match (first, last) {
        // It is satisfiable, but `Content-Range` cannot name an empty part.
        ("", suffix) if size == 0 && parse_position(suffix)? > 0 => return Some(Selection::Whole),
        ("", suffix) => size.saturating_sub(parse_position(suffix)?)..size,
        (first, "") => parse_position(first)?..size,
        (first, last) => {
            let (first, last) = (parse_position(first)?, parse_position(last)?);
            (first <= last).then(|| first..last.saturating_add(1).min(size))?
        }
    };
    Some(if range.is_empty() { Selection::Unsatisfiable } else { Selection::Partial(range) })
}

pub fn select_range(request: &Parts, etag: &str, size: u64) -> Selection {
    let headers = &request.headers;
    let list_etags = |name| {
        let lines = headers.get_all(name).iter().filter_map(|value| value.to_str().ok());
        lines.flat_map(|line| line.split(',')).map(str::trim)
    };
    let matches_etag = |text: &str| text == "*" || text == etag;
    if headers.contains_key(IF_MATCH) && !list_etags(IF_MATCH).any(matches_etag) {
        return Selection::PreconditionFailed;
    }
    if list_etags(IF_NONE_MATCH).any(|text| matches_etag(text.trim_start_matches("W/"))) {
        return Selection::NotModified;
    }
    if request.method != Method::GET {
        return Selection::Whole;
    }
    let range =
        headers.get(RANGE).filter(|_| headers.get(IF_RANGE).is_none_or(|value| value == etag));
    range.and_then(|value| parse_range(value.to_str().ok()?, size)).unwrap_or(Selection::Whole)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn ranges_are_clamped_to_the_size() {
        for (text, expected) in [
            ("bytes=0-0", Some(Selection::Partial(0..1))),
            ("bytes=7-", Some(Selection::Partial(7..10))),
            ("bytes=-30", Some(Selection::Partial(0..10))),
            ("bytes=2-99999999999999999999999", Some(Selection::Partial(2..10))),
            ("bytes=10-", Some(Selection::Unsatisfiable)),
            ("bytes=-0", Some(Selection::Unsatisfiable)),
            ("bytes=5-2", None),
            ("bytes=0-1,4-5", None),
            ("lines=1-2", None),
        ] {
            assert_eq!(parse_range(text, 10), expected, "{text}");
        }
    }

    #[test]
    fn only_a_suffix_range_of_an_empty_content_is_satisfiable() {
        assert_eq!(parse_range("bytes=-5", 0), Some(Selection::Whole));
        for text in ["bytes=-0", "bytes=0-", "bytes=0-5"] {
            assert_eq!(parse_range(text, 0), Some(Selection::Unsatisfiable), "{text}");
        }
    }

    #[test]
    fn random_ranges_stay_within_the_content() {
        let pieces = ["-", "0", "3", "9", ",", " ", "+", "é", "18446744073709551615"];
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let text: String = (0..4).map(|_| *pieces.choose(&mut rng).unwrap()).collect();
            let size = rng.random_range(0..50);
            if let Some(Selection::Partial(range)) = parse_range(&format!("bytes={text}"), size) {
                assert!(range.start < range.end && range.end <= size, "{text} of {size}");
            }
        }
    }
}
