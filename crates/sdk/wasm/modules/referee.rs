//! The module that the feature `referee` makes.

use ironfield_client_wasm as _;
