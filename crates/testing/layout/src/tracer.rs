//! A deserializer with no input. It makes up whatever a type asks for, and notes what that was.
//!
//! One run makes one value, and so sees one variant of each enum on its way. [`trace`] runs again
//! for every variant that it has not seen yet, until none is left.

use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, DeserializeSeed, Visitor};
use serde::{Deserialize, Deserializer};
use std::collections::{BTreeSet, VecDeque};

type Names = &'static [&'static str];

pub struct Traced<T> {
    pub name: String,
    /// A line for each struct and each variant.
    pub definitions: BTreeSet<String>,
    /// Between them, they use every variant of every enum.
    pub values: Vec<T>,
}

pub fn trace<T: Deserialize<'static>>() -> Traced<T> {
    let mut traced =
        Traced { name: String::new(), definitions: BTreeSet::new(), values: Vec::new() };
    let (mut plans, mut explored) = (VecDeque::from([Vec::new()]), BTreeSet::new());
    while let Some(plan) = plans.pop_front() {
        let mut tracer = Tracer { plan, ..Tracer::default() };
        let value = match T::deserialize(&mut tracer) {
            Ok(value) => value,
            // That is how `Needs` refuses a variant of a later format.
            Err(error) if error.to_string().starts_with("a variant of format") => continue,
            Err(error) => panic!("cannot make a {}: {error}", std::any::type_name::<T>()),
        };
        for (at, &(name, variants)) in tracer.enums.iter().enumerate() {
            if explored.insert((name, variants)) {
                let way_there = (0..at).map(|before| tracer.plan.get(before).copied().unwrap_or(0));
                let plan = |variant| way_there.clone().chain([variant]).collect();
                plans.extend((1..variants.len()).map(plan));
            }
        }
        traced.name = tracer.last.take().unwrap_or_default();
        traced.definitions.extend(tracer.definitions);
        traced.values.push(value);
    }
    traced
}

#[derive(Default)]
struct Tracer {
    /// Which variant to take of each enum that is met, in order. After these, it takes the first.
    plan: Vec<usize>,
    enums: Vec<(&'static str, Names)>,
    definitions: Vec<String>,
    /// The type of what was last made. `None` if nothing was: a field of a later format.
    last: Option<String>,
    field: &'static str,
    numbers_made: u8,
}

impl Tracer {
    /// Numbers differ from their neighbours, and are small enough to pass for seats and settings.
    fn number(&mut self) -> u16 {
        self.numbers_made = self.numbers_made.wrapping_add(1);
        let least = if self.field.ends_with("bytes_per_s") { 256 } else { 2 };
        least + u16::from(self.numbers_made % 6)
    }

    fn made<T>(&mut self, name: impl Into<String>, value: T) -> T {
        self.last = Some(name.into());
        value
    }

    /// Has `visit` take `count` items, and returns each one's type, after its name if it has one.
    fn items<T>(
        &mut self,
        count: usize,
        names: Names,
        visit: impl FnOnce(&mut Items) -> Result<T, Error>,
    ) -> Result<(T, Vec<String>), Error> {
        let mut items = Items { tracer: self, left: count, names: names.iter(), types: Vec::new() };
        Ok((visit(&mut items)?, items.types))
    }

    fn define<T>(&mut self, name: &str, definition: String, value: T) -> Result<T, Error> {
        self.definitions.push(definition);
        Ok(self.made(name, value))
    }
}

macro_rules! numbers {
    ($($method:ident $visit:ident $type:ident,)*) => {$(
        fn $method<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
            let number = self.number() as $type;
            self.made(stringify!($type), visitor.$visit(number))
        }
    )*};
}

macro_rules! constants {
    ($($method:ident $name:literal $visit:ident($($value:expr)?),)*) => {$(
        fn $method<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
            self.made($name, visitor.$visit($($value)?))
        }
    )*};
}

impl Deserializer<'static> for &mut Tracer {
    type Error = Error;

    numbers! {
        deserialize_u8 visit_u8 u8, deserialize_u16 visit_u16 u16, deserialize_u32 visit_u32 u32,
        deserialize_u64 visit_u64 u64, deserialize_u128 visit_u128 u128,
        deserialize_i8 visit_i8 i8, deserialize_i16 visit_i16 i16, deserialize_i32 visit_i32 i32,
        deserialize_i64 visit_i64 i64, deserialize_f32 visit_f32 f32, deserialize_f64 visit_f64 f64,
    }

    constants! {
        deserialize_bool "bool" visit_bool(true),
        deserialize_char "char" visit_char('c'),
        deserialize_str "string" visit_borrowed_str("text"),
        deserialize_string "string" visit_borrowed_str("text"),
        deserialize_bytes "bytes" visit_borrowed_bytes(b"\xbe\xef"),
        deserialize_byte_buf "bytes" visit_borrowed_bytes(b"\xbe\xef"),
        deserialize_unit "()" visit_unit(),
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'static>>(self, _: V) -> Result<V::Value, Error> {
        Err(de::Error::custom("postcard cannot read a type that needs to be told what follows"))
    }

    fn deserialize_identifier<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_any(visitor)
    }

    fn deserialize_ignored_any<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_any(visitor)
    }

    fn deserialize_option<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        let value = visitor.visit_some(&mut *self)?;
        let inner = self.last.take().unwrap_or_default();
        Ok(self.made(format!("Option<{inner}>"), value))
    }

    fn deserialize_seq<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        let (value, types) = self.items(1, &[], |items| visitor.visit_seq(items))?;
        Ok(self.made(format!("List<{}>", types.join(", ")), value))
    }

    fn deserialize_map<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        let (value, types) = self.items(2, &[], |items| visitor.visit_map(items))?;
        Ok(self.made(format!("Map<{}>", types.join(", ")), value))
    }

    fn deserialize_tuple<V: Visitor<'static>>(
        self,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (value, types) = self.items(len, &[], |items| visitor.visit_seq(items))?;
        let name = match &types[..] {
            [first, _, _, ..] if types.iter().all(|it| it == first) => format!("[{first}; {len}]"),
            _ => format!("({})", types.join(", ")),
        };
        Ok(self.made(name, value))
    }

    fn deserialize_unit_struct<V: Visitor<'static>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.define(name, format!("{name}()"), visitor.visit_unit()?)
    }

    fn deserialize_newtype_struct<V: Visitor<'static>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple_struct(name, 1, visitor)
    }

    fn deserialize_tuple_struct<V: Visitor<'static>>(
        self,
        name: &'static str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (value, types) = self.items(len, &[], |items| visitor.visit_seq(items))?;
        self.define(name, format!("{name}({})", types.join(", ")), value)
    }

    fn deserialize_struct<V: Visitor<'static>>(
        self,
        name: &'static str,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (value, types) = self.items(fields.len(), fields, |items| visitor.visit_seq(items))?;
        self.define(name, format!("{name} {{ {} }}", types.join(", ")), value)
    }

    fn deserialize_enum<V: Visitor<'static>>(
        self,
        name: &'static str,
        variants: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let index = self.plan.get(self.enums.len()).copied().unwrap_or(0);
        self.enums.push((name, variants));
        let value = visitor.visit_enum(Variant { tracer: self, index })?;
        let contents = self.last.take().unwrap_or_default();
        self.define(name, format!("{name}::{}{contents} = {index}", variants[index]), value)
    }
}

/// The fields of a struct, the items of a tuple or a list, or a map's one key and value.
struct Items<'a> {
    tracer: &'a mut Tracer,
    left: usize,
    names: std::slice::Iter<'static, &'static str>,
    types: Vec<String>,
}

impl de::SeqAccess<'static> for Items<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'static>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        let name = self.names.next();
        (self.left, self.tracer.last) = (left, None);
        self.tracer.field = name.unwrap_or(&self.tracer.field);
        let value = seed.deserialize(&mut *self.tracer)?;
        let label = name.map(|name| format!("{name}: ")).unwrap_or_default();
        self.types.extend(self.tracer.last.take().map(|its_type| label + &its_type));
        Ok(Some(value))
    }
}

impl de::MapAccess<'static> for Items<'_> {
    type Error = Error;

    fn next_key_seed<T: DeserializeSeed<'static>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<T: DeserializeSeed<'static>>(&mut self, seed: T) -> Result<T::Value, Error> {
        de::SeqAccess::next_element_seed(self, seed).map(|value| value.expect("it follows its key"))
    }
}

struct Variant<'a> {
    tracer: &'a mut Tracer,
    index: usize,
}

impl de::EnumAccess<'static> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<T: DeserializeSeed<'static>>(self, seed: T) -> Result<(T::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.index as u32))?, self))
    }
}

impl de::VariantAccess<'static> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.tracer.made("", Ok(()))
    }

    fn newtype_variant_seed<T: DeserializeSeed<'static>>(self, seed: T) -> Result<T::Value, Error> {
        let take = |items: &mut Items| de::MapAccess::next_value_seed(items, seed);
        let (value, types) = self.tracer.items(1, &[], take)?;
        Ok(self.tracer.made(format!("({})", types.join(", ")), value))
    }

    fn tuple_variant<V: Visitor<'static>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        let (value, types) = self.tracer.items(len, &[], |items| visitor.visit_seq(items))?;
        Ok(self.tracer.made(format!("({})", types.join(", ")), value))
    }

    fn struct_variant<V: Visitor<'static>>(
        self,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (value, types) =
            self.tracer.items(fields.len(), fields, |items| visitor.visit_seq(items))?;
        Ok(self.tracer.made(format!(" {{ {} }}", types.join(", ")), value))
    }
}
