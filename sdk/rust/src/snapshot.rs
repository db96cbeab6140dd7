//! The store as it was when a scan began. One program runs at a time, so every write passes through
//! this crate, and first leaves here what its key had.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Bound;
use std::rc::{Rc, Weak};

use crate::Transaction;

const ROOM: usize = 8 << 20;
const OVERHEAD_OF_A_KEY: usize = 64;

thread_local! {
    static OPEN: RefCell<Vec<Weak<RefCell<Snapshot>>>> = RefCell::default();
}

#[derive(Default)]
pub(crate) struct Snapshot {
    /// `None` if there was no such key.
    values: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    size: usize,
}

impl Snapshot {
    pub(crate) fn take() -> Rc<RefCell<Snapshot>> {
        let snapshot = Rc::default();
        OPEN.with(|open| {
            open.borrow_mut().retain(|other| other.strong_count() > 0);
            open.borrow_mut().push(Rc::downgrade(&snapshot));
        });
        snapshot
    }

    /// It has outgrown its room, and shows the present.
    pub(crate) fn is_lost(&self) -> bool {
        self.size > ROOM
    }

    /// Call it before `key` is written. `committed` reads that key.
    pub(crate) fn keep_in_all(key: &[u8], committed: impl Fn() -> Option<Vec<u8>>) {
        OPEN.with(|open| {
            for snapshot in open.borrow().iter().filter_map(Weak::upgrade) {
                let mut snapshot = snapshot.borrow_mut();
                if snapshot.is_lost() || snapshot.values.contains_key(key) {
                    continue;
                }
                let value = committed().map(|value| value.as_slice().to_vec());
                snapshot.size += key.len() + value.as_ref().map_or(0, Vec::len) + OVERHEAD_OF_A_KEY;
                snapshot.values.insert(key.to_vec(), value);
                if snapshot.is_lost() {
                    snapshot.values.clear();
                }
            }
        });
    }
}

/// A key, and its value unless the host left that out.
pub(crate) type Listed = (Vec<u8>, Option<Vec<u8>>);

impl Transaction {
    fn past(&self) -> Option<&RefCell<Snapshot>> {
        self.past
            .as_deref()
            .filter(|past| self.write_count == 0 && !past.borrow().values.is_empty())
    }

    /// What a scan is to see of a key that has been written since it began.
    pub(crate) fn past_value(&self, key: &[u8]) -> Option<Option<Vec<u8>>> {
        let value = self.past()?.borrow().values.get(key)?.clone();
        self.saw_past.set(true);
        Some(value)
    }

    /// Turns what the store lists now, from `from` on, into what it had when the scan began.
    pub(crate) fn as_it_was<'a>(
        &'a self,
        prefix: Vec<u8>,
        from: Vec<u8>,
        present: impl Iterator<Item = Listed> + 'a,
    ) -> impl Iterator<Item = Listed> + 'a {
        let (mut present, mut after) = (present.peekable(), Bound::Included(from));
        std::iter::from_fn(move || loop {
            let past = match self.past() {
                Some(past) => past.borrow(),
                None => return present.next(),
            };
            let changed = past.values.range((after.clone(), Bound::Unbounded)).next();
            let comes_next = |key: &[u8], listed: Option<&Listed>| {
                key.starts_with(&prefix) && listed.map_or(true, |listed| key <= &listed.0[..])
            };
            let (key, value) = match changed {
                Some((key, value)) if comes_next(key, present.peek()) => (key, value),
                _ => return present.next(),
            };
            self.saw_past.set(true);
            present.next_if(|next| next.0 == *key);
            after = Bound::Excluded(key.clone());
            if value.is_some() {
                return Some((key.clone(), value.clone()));
            }
        })
    }
}
