//! Which build this is.

/// The package's version and the commit, such as `0.1.0+a3b3c74`.
pub(crate) const BUILD: &str = env!("IRONFIELD_BUILD");
