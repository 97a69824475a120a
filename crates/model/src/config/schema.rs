//! The JSON Schema of a line's file, made from the types that read it, so that the two cannot part.
//!
//! It has the keys, their types and their words. What one key says of another is left to the checks.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::num::{NonZeroU8, NonZeroU16, NonZeroU32};
use std::path::PathBuf;

use serde::Deserialize;
use serde::de::{Deserializer, Error, Visitor, value};
use serde_json::{Map, Value, json};
use toml::Spanned;

use super::file::{self, Addresses, Hold, Percent, Safe, TagType, Text};
use crate::devices::{Admits, Format, Parity, Table, WordOrder};
use crate::{ClientCertificates, Command, Mode, Priority, Restart, Takeover};

/// The JSON Schema of a line's file, for editors.
pub fn schema() -> Value {
    let mut schema = file::File::shape();
    schema["$schema"] = "http://json-schema.org/draft-07/schema#".into();
    schema["title"] = "A line of Baton".into();
    schema
}

/// What a value of the file may be.
pub trait Shape {
    /// Whether its key may be left out.
    const IS_OPTIONAL: bool = false;

    fn shape() -> Value;
}

/// Of a table, from each field's shape and whether it may be left out. The keys are as Serde spells them.
pub fn table<'a, T: Deserialize<'a>>(fields: Vec<(Value, bool)>) -> Value {
    let keys = words::<T>();
    assert_eq!(keys.len(), fields.len(), "each field has one key");
    let required: Vec<_> = keys.iter().zip(&fields).filter(|it| !it.1.1).map(|it| it.0).collect();
    let shapes = fields.into_iter().map(|(shape, _)| shape);
    let properties: Map<_, _> = keys.iter().map(|&key| key.into()).zip(shapes).collect();
    json!({ "type": "object", "properties": properties, "required": required, "additionalProperties": false })
}

/// The keys of a table or the words of an enumeration, which Serde tells whoever is to read one.
fn words<'a, T: Deserialize<'a>>() -> &'static [&'static str] {
    let mut words: &[_] = &[];
    _ = T::deserialize(Listener(&mut words));
    words
}

struct Listener<'a>(&'a mut &'static [&'static str]);

impl<'de> Deserializer<'de> for Listener<'_> {
    type Error = value::Error;

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Self::Error> {
        Err(Error::custom("there is nothing to read"))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        keys: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Self::Error> {
        self.deserialize_enum(name, keys, visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &'static str,
        words: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Self::Error> {
        *self.0 = words;
        self.deserialize_any(visitor)
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf option unit
        unit_struct newtype_struct seq tuple tuple_struct map identifier ignored_any
    }
}

macro_rules! shapes {
    ($($($type:ty),+ => $shape:expr;)*) => {$($(
        impl Shape for $type {
            fn shape() -> Value {
                $shape
            }
        }
    )+)*};
}

shapes! {
    bool => json!({ "type": "boolean" });
    String, PathBuf, IpAddr => json!({ "type": "string" });
    Text => json!({ "type": "string", "maxLength": Self::LONGEST });
    u8, u16, u32, NonZeroU8, NonZeroU16, NonZeroU32 =>
        json!({ "type": "integer", "minimum": Self::MIN, "maximum": Self::MAX });
    Admits, ClientCertificates, Command, Format, Hold, Mode, Parity, Priority, Restart, Table, TagType,
    Takeover, WordOrder => json!({ "enum": words::<Self>() });
    Safe => json!({ "anyOf": [Percent::shape(), Hold::shape()] });
    file::Given => json!({ "type": ["number", "string"] });
    Addresses => json!({ "type": ["string", "array"], "items": IpAddr::shape(), "minItems": 1, "maxItems": 2 });
}

impl<T: Shape> Shape for Option<T> {
    const IS_OPTIONAL: bool = true;

    fn shape() -> Value {
        T::shape()
    }
}

impl<T: Shape> Shape for Spanned<T> {
    fn shape() -> Value {
        T::shape()
    }
}

impl<T: Shape> Shape for Vec<T> {
    fn shape() -> Value {
        json!({ "type": "array", "items": T::shape() })
    }
}

impl<T: Shape, const N: usize> Shape for [T; N] {
    fn shape() -> Value {
        json!({ "type": "array", "items": T::shape(), "minItems": N, "maxItems": N })
    }
}

impl<K, T: Shape> Shape for BTreeMap<K, T> {
    fn shape() -> Value {
        json!({ "type": "object", "additionalProperties": T::shape() })
    }
}
