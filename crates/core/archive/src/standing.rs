//! What a host's store may be used for, and what it may deny.

/// The place and the mark of every archive that is kept in folders, whatever their paths.
pub const FOLDERS: &str = "folders";
/// What is found in place of that mark in another cluster's folder.
pub const FOREIGN_FOLDER: &str = "foreign";

/// Whether a store is known to be the cell's archive. One that is not takes no object, lists nothing,
/// and calls nothing absent. What it does find can still be used, since each object says what it is.
#[derive(Clone, Debug, PartialEq)]
pub enum Standing {
    /// It is used by itself, and not as a part of a cell.
    Alone,
    /// It is, for as long as it has this mark.
    Confirmed(String),
    /// It is a folder that the others are filling. It takes objects, and cannot yet say what exists.
    Filling {
        /// Its id, if the host is known never to have had another folder. It has then lost nothing, so
        /// its list of the feed hides nothing.
        only_id: Option<u64>,
    },
    Doubted,
}

/// What a store must show, after it has been read, before what it lacks counts as absent. Its volume can go at
/// any time, and leave an empty directory in its place.
pub enum Condition {
    None,
    HasMark(String),
    HasId(u64),
    Unmeetable,
}

impl Standing {
    pub fn is_confirmed(&self) -> bool {
        matches!(self, Standing::Confirmed(_))
    }

    /// The condition on which the store may call an object absent.
    pub fn for_denial(&self) -> Condition {
        match self {
            Standing::Alone => Condition::None,
            Standing::Confirmed(mark) => Condition::HasMark(mark.clone()),
            Standing::Filling { .. } | Standing::Doubted => Condition::Unmeetable,
        }
    }

    /// The condition on which it may list the feed.
    pub fn for_listing(&self) -> Condition {
        match *self {
            Standing::Filling { only_id: Some(id) } => Condition::HasId(id),
            _ => self.for_denial(),
        }
    }
}
