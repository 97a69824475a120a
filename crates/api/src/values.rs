//! A write's values and its answer, as a copy holds them. To allocate each name of a batch, once for the request and
//! once for the answer, would cost more than to save it.

use std::fmt;
use std::ops::Range;

use serde::de::{DeserializeSeed, Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A map from names to values, in the order of the names.
#[derive(Clone, Debug, Default)]
pub struct NamedValues {
    /// End to end.
    names: String,
    values: Vec<(Range<usize>, f64)>,
}

/// It reads as a [`Written`](crate::Written).
#[derive(Debug, Serialize)]
pub struct WriteAnswer {
    /// As there.
    pub saved: bool,
    /// The points, and the version that they all got.
    #[serde(serialize_with = "one_for_all")]
    pub versions: (NamedValues, String),
    /// As there.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub repeat: bool,
}

impl NamedValues {
    /// Each name with its value.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&str, f64)> {
        self.values.iter().map(|(name, value)| (&self.names[name.clone()], *value))
    }

    fn sorted(mut self) -> Self {
        self.values.sort_unstable_by_key(|it| &self.names.as_bytes()[it.0.clone()]);
        self
    }

    fn repeated(&self) -> Option<&str> {
        self.iter().zip(self.iter().skip(1)).find(|(a, b)| a.0 == b.0).map(|it| it.0.0)
    }
}

/// No name may come twice.
impl FromIterator<(String, f64)> for NamedValues {
    fn from_iter<I: IntoIterator<Item = (String, f64)>>(values: I) -> Self {
        let mut names = String::new();
        let values = values.into_iter().map(|it| (Name(&mut names).add(&it.0), it.1)).collect();
        Self { names, values }.sorted()
    }
}

impl Serialize for NamedValues {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_map(self.iter())
    }
}

impl<'de> Deserialize<'de> for NamedValues {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_map(Self::default())
    }
}

impl<'de> Visitor<'de> for NamedValues {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a map of names to values")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut entries: A) -> Result<Self, A::Error> {
        while let Some(name) = entries.next_key_seed(Name(&mut self.names))? {
            self.values.push((name, entries.next_value()?));
        }
        let all = self.sorted();
        match all.repeated() {
            Some(name) => Err(A::Error::custom(format!("give {name:.80} only one value"))),
            None => Ok(all),
        }
    }
}

/// Reads a name onto the end of the others.
struct Name<'a>(&'a mut String);

impl Name<'_> {
    fn add(self, name: &str) -> Range<usize> {
        self.0.push_str(name);
        self.0.len() - name.len()..self.0.len()
    }
}

impl<'de> DeserializeSeed<'de> for Name<'_> {
    type Value = Range<usize>;

    fn deserialize<D: Deserializer<'de>>(self, from: D) -> Result<Self::Value, D::Error> {
        from.deserialize_str(self)
    }
}

impl Visitor<'_> for Name<'_> {
    type Value = Range<usize>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a name")
    }

    fn visit_str<E>(self, name: &str) -> Result<Self::Value, E> {
        Ok(self.add(name))
    }
}

fn one_for_all<S: Serializer>(
    (points, version): &(NamedValues, String),
    to: S,
) -> Result<S::Ok, S::Error> {
    to.collect_map(points.iter().map(|(name, _)| (name, version)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Written;

    /// A key's digest is of that text, and so a repeat may give its points in any order.
    #[test]
    fn values_are_written_in_the_order_of_their_names_and_none_is_taken_twice() {
        let read = serde_json::from_str::<NamedValues>;
        let values = read(r#"{"B":1,"\u0041":2}"#).unwrap();
        assert_eq!(serde_json::to_string(&values).unwrap(), r#"{"A":2.0,"B":1.0}"#);
        let error = read(r#"{"A":1,"B":1,"\u0041":2}"#).unwrap_err().to_string();
        assert!(error.starts_with("give A only one value"), "{error}");
    }

    #[test]
    fn an_answer_has_the_text_that_the_api_documents() {
        for repeat in [false, true] {
            let points = NamedValues::from_iter([("B".into(), 1.0), ("A".into(), 2.0)]);
            let ours = WriteAnswer { saved: true, versions: (points, "7".into()), repeat };
            let versions = ["A", "B"].map(|name| (name.into(), "7".into())).into();
            let theirs = serde_json::to_string(&Written { saved: true, versions, repeat });
            assert_eq!(serde_json::to_string(&ours).unwrap(), theirs.unwrap());
        }
    }
}
