//! The module that the feature `local` makes.

use ironfield_client_wasm as _;
