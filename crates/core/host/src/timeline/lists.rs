//! Keeps a timeline's lists within their limits.

/// Puts `new` in a sorted list that lacks it. If that makes more than `max`, the one of least `worth` goes.
pub(super) fn insert<T: Ord>(list: &mut Vec<T>, new: T, max: usize, worth: impl Fn(&T) -> u64) {
    if let Err(at) = list.binary_search(&new) {
        list.insert(at, new);
    }
    trim(list, max, worth);
}

/// Removes the item of least `worth`, if the list has more than `max`.
pub(super) fn trim<T>(list: &mut Vec<T>, max: usize, worth: impl Fn(&T) -> u64) {
    if list.len() > max {
        list.remove((0..list.len()).min_by_key(|&at| worth(&list[at])).unwrap_or(0));
    }
}
