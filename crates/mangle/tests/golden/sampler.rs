//! Makes sample values of any serde type, and describes its layout on the way.
//!
//! Every option is `Some`, every collection has one element, and a number depends only on the name of its field. So a
//! change to one type changes only the samples that contain it.

use std::collections::{BTreeMap, BTreeSet};

use serde::de::value::Error;
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, IntoDeserializer, MapAccess, SeqAccess, VariantAccess,
    Visitor,
};

type Names = &'static [&'static str];

pub struct Sample<T> {
    pub value: T,
    /// One line for each struct and variant in the value. The outermost is last.
    pub layout: Vec<String>,
}

/// Samples that together have every variant of every enum in `T`.
pub fn samples<T: DeserializeOwned>() -> Vec<Sample<T>> {
    let (mut samples, mut met) = (Vec::new(), BTreeSet::new());
    let mut wanted = vec![BTreeMap::new()];
    while let Some(choices) = wanted.pop() {
        let mut sampler = Sampler { choices, ..Sampler::default() };
        let value = T::deserialize(&mut sampler).expect("a sample");
        for variants in sampler.enums.into_iter().filter(|variants| met.insert(*variants)) {
            for index in 1..variants.len() {
                let mut choices = sampler.choices.clone();
                choices.insert(variants, index);
                wanted.push(choices);
            }
        }
        samples.push(Sample { value, layout: sampler.layout });
    }
    samples
}

#[derive(Default)]
struct Sampler {
    /// The variant to take of each enum, if not the first. Two enums may have one name, so they are known by their variants.
    choices: BTreeMap<Names, usize>,
    enums: Vec<Names>,
    layout: Vec<String>,
    /// The types of the values that have been made, and are not yet part of a finished value.
    types: Vec<String>,
    field: &'static str,
}

impl Sampler {
    fn number(&self) -> u16 {
        // A step decodes only if its rounds have the right number of shards.
        if self.field == "shards" { 1 } else { self.field.bytes().map(u16::from).sum() }
    }

    /// Also returns the types of the parts that `make` has asked for, with their names if they have any.
    fn describe<T>(
        &mut self,
        names: Names,
        make: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<(T, String), Error> {
        let start = self.types.len();
        let value = make(self)?;
        let mut parts = self.types.split_off(start);
        parts.iter_mut().zip(names).for_each(|(part, name)| *part = format!("{name}: {part}"));
        Ok((value, parts.join(", ")))
    }

    fn anonymous<T>(
        &mut self,
        [open, close]: [&str; 2],
        make: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let (value, parts) = self.describe(&[], make)?;
        self.types.push(format!("{open}{parts}{close}"));
        Ok(value)
    }

    /// `name` is that of a struct, or `Enum::Variant`.
    fn named<T>(
        &mut self,
        name: &str,
        fields: Names,
        make: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let (value, parts) = self.describe(fields, make)?;
        self.layout.push(format!("{name}({parts})"));
        self.types.extend(name.split("::").next().map(String::from));
        Ok(value)
    }
}

macro_rules! primitives {
    ($($method:ident $visit:ident $type:ty),*) => {
        $(fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            self.types.push(stringify!($type).into());
            visitor.$visit(self.number() as $type)
        })*
    };
}

impl<'de> Deserializer<'de> for &mut Sampler {
    type Error = Error;

    primitives!(
        deserialize_u8 visit_u8 u8, deserialize_u16 visit_u16 u16, deserialize_u32 visit_u32 u32,
        deserialize_u64 visit_u64 u64, deserialize_u128 visit_u128 u128, deserialize_i32 visit_i32 i32,
        deserialize_i64 visit_i64 i64, deserialize_f32 visit_f32 f32, deserialize_f64 visit_f64 f64
    );
    serde::forward_to_deserialize_any!(i8 i16 i128 char str bytes byte_buf unit_struct identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        panic!("the sampler doesn't know the type of the field `{}`", self.field)
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.anonymous(["(", ")"], |_| visitor.visit_unit())
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.anonymous(["bool", ""], |_| visitor.visit_bool(true))
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.anonymous(["String", ""], |sampler| visitor.visit_str(sampler.field))
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.anonymous(["Option<", ">"], |sampler| visitor.visit_some(sampler))
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.anonymous(["[", "]"], |sampler| visitor.visit_seq(Parts::unnamed(sampler, 1)))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.anonymous(["Map<", ">"], |sampler| visitor.visit_map(Parts::unnamed(sampler, 1)))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.anonymous(["(", ")"], |sampler| visitor.visit_seq(Parts::unnamed(sampler, len)))
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, name: &'static str, visitor: V) -> Result<V::Value, Error> {
        self.named(name, &[], |sampler| visitor.visit_newtype_struct(sampler))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named(name, &[], |sampler| visitor.visit_seq(Parts::unnamed(sampler, len)))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named(name, fields, |sampler| visitor.visit_seq(Parts { sampler, fields, left: fields.len() }))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.enums.push(variants);
        self.layout.push(format!("{name} = {}", variants.join(" | ")));
        let variant = variants[self.choices.get(variants).copied().unwrap_or(0)];
        visitor.visit_enum(Variant { sampler: self, variant, path: format!("{name}::{variant}") })
    }
}

struct Parts<'a> {
    sampler: &'a mut Sampler,
    fields: Names,
    left: usize,
}

impl<'a> Parts<'a> {
    fn unnamed(sampler: &'a mut Sampler, count: usize) -> Self {
        Self { sampler, fields: &[], left: count }
    }
}

impl<'de> SeqAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        if self.left == 0 {
            return Ok(None);
        }
        self.left -= 1;
        if let Some(field) = self.fields.split_off_first() {
            self.sampler.field = field;
        }
        seed.deserialize(&mut *self.sampler).map(Some)
    }
}

impl<'de> MapAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(&mut *self.sampler)
    }
}

struct Variant<'a> {
    sampler: &'a mut Sampler,
    variant: &'static str,
    path: String,
}

impl<'de> EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(self.variant.into_deserializer())?, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.sampler.named(&self.path, &[], |_| Ok(()))
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        self.sampler.named(&self.path, &[], |sampler| seed.deserialize(sampler))
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.sampler.named(&self.path, &[], |sampler| visitor.visit_seq(Parts::unnamed(sampler, len)))
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: Names, visitor: V) -> Result<V::Value, Error> {
        self.sampler
            .named(&self.path, fields, |sampler| visitor.visit_seq(Parts { sampler, fields, left: fields.len() }))
    }
}
