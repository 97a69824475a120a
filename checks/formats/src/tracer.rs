//! Finds a type's shape by pretending to decode it, once for each variant of each enum in it.
//!
//! So the shape is that of the code that decodes, whatever attributes and hand-written parts it has.

use serde::de::value::{Error, U32Deserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error as _, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};

use crate::shape::Shape;

type Names = &'static [&'static str];

/// The whole shape of `T`, which must not contain itself.
pub fn trace<T: DeserializeOwned>() -> Shape {
    let mut shape = Shape::Unseen;
    while !shape.is_complete() {
        let before = shape.clone();
        let result = T::deserialize(Tracer(&mut shape)).map(drop);
        assert!(shape != before, "cannot trace {}: {result:?}", std::any::type_name::<T>());
    }
    shape
}

/// Answers with the simplest value of whatever it is asked for, and notes what that was.
struct Tracer<'a>(&'a mut Shape);

impl<'a> Tracer<'a> {
    fn parts(self, kind: &'static str, count: usize) -> Parts<'a> {
        if *self.0 == Shape::Unseen {
            *self.0 = Shape::Of(kind, vec![Shape::Unseen; count]);
        }
        let Shape::Of(_, parts) = self.0 else { unreachable!("a type has one shape") };
        Parts(parts.iter_mut().rev().collect())
    }

    fn named(self, name: &'static str, labels: &[&str]) -> &'a mut [(String, Shape)] {
        if *self.0 == Shape::Unseen {
            *self.0 =
                Shape::Named(name, labels.iter().map(|&it| (it.into(), Shape::Unseen)).collect());
        }
        let Shape::Named(_, parts) = self.0 else { unreachable!("a type has one shape") };
        parts
    }

    fn fields(self, name: &'static str, labels: &[&str]) -> Parts<'a> {
        Parts(self.named(name, labels).iter_mut().rev().map(|(_, part)| part).collect())
    }
}

macro_rules! plain {
    ($($method:ident $name:literal $visit:ident($($value:expr)?);)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            *self.0 = Shape::Plain($name);
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> Deserializer<'de> for Tracer<'_> {
    type Error = Error;

    plain! {
        deserialize_bool "bool" visit_bool(true);
        deserialize_u8 "u8" visit_u8(1);
        deserialize_u16 "u16" visit_u16(1);
        deserialize_u32 "u32" visit_u32(1);
        deserialize_u64 "u64" visit_u64(1);
        deserialize_u128 "u128" visit_u128(1);
        deserialize_i8 "i8" visit_i8(1);
        deserialize_i16 "i16" visit_i16(1);
        deserialize_i32 "i32" visit_i32(1);
        deserialize_i64 "i64" visit_i64(1);
        deserialize_f32 "f32" visit_f32(1.0);
        deserialize_f64 "f64" visit_f64(1.0);
        deserialize_char "char" visit_char('1');
        deserialize_str "string" visit_borrowed_str("1");
        deserialize_string "string" visit_borrowed_str("1");
        deserialize_bytes "list(u8)" visit_borrowed_bytes(&[1]);
        deserialize_byte_buf "list(u8)" visit_borrowed_bytes(&[1]);
        deserialize_unit "nothing" visit_unit();
    }

    serde::forward_to_deserialize_any! { identifier ignored_any }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom("our encoding does not describe itself"))
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self.parts("option", 1).next())
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.parts("list", 1))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(self.parts("map", 2))
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.parts("tuple", count))
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self.fields(name, &["is"]).next())
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.fields(name, &["is"]).next().deserialize_tuple(count, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.fields(name, fields))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let shapes = self.named(name, variants);
        let at = shapes.iter().position(|(_, shape)| !shape.is_complete()).unwrap_or(0);
        visitor.visit_enum(Variant { at, name: variants[at], tracer: Tracer(&mut shapes[at].1) })
    }
}

/// The parts that are yet to be decoded, last first.
struct Parts<'a>(Vec<&'a mut Shape>);

impl<'a> Parts<'a> {
    fn next(&mut self) -> Tracer<'a> {
        Tracer(self.0.pop().expect("it is asked for no more parts than it has"))
    }
}

impl<'de> SeqAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.0.pop().map(|part| seed.deserialize(Tracer(part))).transpose()
    }
}

impl<'de> MapAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.next())
    }
}

struct Variant<'a> {
    at: usize,
    name: &'static str,
    tracer: Tracer<'a>,
}

impl<'de> EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.at as u32))?, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        serde::Deserialize::deserialize(self.tracer)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.tracer)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.tracer.deserialize_tuple(count, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: Names, visitor: V) -> Result<V::Value, Error> {
        self.tracer.deserialize_struct(self.name, fields, visitor)
    }
}
