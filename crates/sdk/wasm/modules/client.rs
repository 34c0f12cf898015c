//! The module that the feature `client` makes.

use ironfield_client_wasm as _;
