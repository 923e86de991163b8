//! The attributes of a stored version.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use serde::ser::SerializeMap;
use serde::{Deserialize, Serialize, Serializer};

/// A map of names to values in one shared allocation. As a `BTreeMap`, `ATTRIBUTE_BYTES_MAX` of
/// short names take 60 KB in each clone. It serializes like that map.
#[derive(Clone, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "BTreeMap<String, String>")]
pub struct Attributes {
    /// The postcard encodings of the pairs, in order of their names. `None` if there is no pair.
    encoding: Option<Arc<[u8]>>,
}

impl Attributes {
    pub fn iter(&self) -> impl Iterator<Item = (&str, &str)> {
        let mut remaining_bytes = self.encoding.as_deref().unwrap_or_default();
        std::iter::from_fn(move || {
            let pair;
            (pair, remaining_bytes) = postcard::take_from_bytes(remaining_bytes).ok()?;
            Some(pair)
        })
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.iter().find_map(|(key, value)| (key == name).then_some(value))
    }

    pub fn is_empty(&self) -> bool {
        self.encoding.is_none()
    }

    pub fn to_map(&self) -> BTreeMap<String, String> {
        self.iter().map(|(name, value)| (name.into(), value.into())).collect()
    }
}

impl From<BTreeMap<String, String>> for Attributes {
    fn from(map: BTreeMap<String, String>) -> Self {
        let append_pair =
            |bytes, pair| postcard::to_extend(&pair, bytes).expect("strings are serializable");
        Self {
            encoding: (!map.is_empty()).then(|| map.iter().fold(Vec::new(), append_pair).into()),
        }
    }
}

impl FromIterator<(String, String)> for Attributes {
    fn from_iter<I: IntoIterator<Item = (String, String)>>(pairs: I) -> Self {
        BTreeMap::from_iter(pairs).into()
    }
}

impl Serialize for Attributes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.iter().count()))?;
        self.iter().try_for_each(|(name, value)| map.serialize_entry(name, value))?;
        map.end()
    }
}

impl fmt::Debug for Attributes {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_map().entries(self.iter()).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The id of a change is the hash of this encoding.
    #[test]
    fn encoding_equals_that_of_a_map() {
        for pair_count in [0, 1, 200] {
            let pairs = (0..pair_count).map(|index| ("é".repeat(index), "v".repeat(index % 3)));
            let map = BTreeMap::from_iter(pairs);
            let (attributes, bytes) =
                (Attributes::from(map.clone()), postcard::to_stdvec(&map).unwrap());
            assert_eq!(postcard::to_stdvec(&attributes).unwrap(), bytes);
            assert_eq!(postcard::from_bytes::<Attributes>(&bytes).unwrap(), attributes);
            assert_eq!(attributes.to_map(), map);
        }
    }
}
