//! The S3 access key with which hosts sign their requests to `ironfield store`.

use super::Secret;

const ID_CONTEXT: &str = "Ironfield 2027-01 id of the store's access key";
const SECRET_CONTEXT: &str = "Ironfield 2027-01 secret of the store's access key";

/// The bucket that `ironfield store` makes by itself, and that `ironfield://` names.
pub const STORE_BUCKET: &str = "archive";

/// The kinds of key that `ironfield store` uses, each with the header in which it gives their digest.
pub const STORE_DIGEST_HEADERS: [(&str, &str); 2] =
    [("authority", "ironfield-authority-keys"), ("ticket", "ironfield-ticket-keys")];

#[derive(Clone)]
pub struct StoreKey {
    pub id: String,
    pub secret: String,
}

impl StoreKey {
    pub(super) fn derive(ticket_key: &Secret) -> StoreKey {
        StoreKey {
            id: hex::encode(&blake3::derive_key(ID_CONTEXT, ticket_key)[..10]),
            secret: hex::encode(blake3::derive_key(SECRET_CONTEXT, ticket_key)),
        }
    }
}
