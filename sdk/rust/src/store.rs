//! The guest's key-value store. sdk/tercet_store.h describes the host's side.

use std::cell::{Cell, RefCell};
use std::fmt;
use std::rc::Rc;

use crate::executor::Spawned;
use crate::snapshot::{Listed, Snapshot};

thread_local! {
    static IS_OPEN: Cell<bool> = Cell::default();
}

/// Runs `body` on the guest's key-value store, which outlives any crash and any upgrade. See
/// docs/store.md.
///
/// If this returns `Ok`, all of the body's writes stand. If it returns `Err` or panics, none does.
/// The body cannot await, so transactions run one at a time. It panics if it begins another, or
/// calls [`fetch`](crate::fetch): a crash would drop its writes, and could not take those back.
/// A task that it [`spawn`](crate::spawn)s runs only if it commits.
pub fn transact<T, E: From<StoreError>>(
    body: impl FnOnce(&mut Transaction) -> Result<T, E>,
) -> Result<T, E> {
    assert_no_transaction();
    let spawned = Spawned::so_far();
    let result = run_and_commit(body);
    if result.is_err() {
        spawned.drop_later_tasks();
    }
    result
}

fn run_and_commit<T, E: From<StoreError>>(
    body: impl FnOnce(&mut Transaction) -> Result<T, E>,
) -> Result<T, E> {
    let mut transaction =
        Transaction { writes: Vec::new(), write_count: 0, past: None, saw_past: Cell::new(false) };
    IS_OPEN.with(|is_open| is_open.set(true));
    let result = body(&mut transaction);
    IS_OPEN.with(|is_open| is_open.set(false));
    let (result, writes) = (result?, transaction.writes);
    if writes.is_empty() {
        return Ok(result);
    }
    match unsafe { host::store_commit(writes.as_ptr(), writes.len()) } {
        0 => Ok(result),
        code => Err(StoreError::of(code).into()),
    }
}

pub(crate) fn assert_no_transaction() {
    assert!(
        !IS_OPEN.with(Cell::get),
        "a transaction must end before a call or another transaction"
    );
}

/// Its reads see its own writes. A read panics with a [`StoreError`] if it cannot tell the answer.
pub struct Transaction {
    pub(crate) writes: Vec<u8>,
    pub(crate) write_count: usize,
    /// What a scan reads until it writes.
    pub(crate) past: Option<Rc<RefCell<Snapshot>>>,
    /// A read has met something that has been written since.
    pub(crate) saw_past: Cell<bool>,
}

impl Transaction {
    pub fn get(&self, key: impl AsRef<[u8]>) -> Option<Vec<u8>> {
        let key = key.as_ref();
        self.past_value(key)
            .unwrap_or_else(|| read(host::store_get, &self.writes, key, USUAL_CAPACITY))
    }

    pub fn put(&mut self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) {
        self.write(0, key.as_ref(), value.as_ref(), value.as_ref().len() as u32);
    }

    pub fn delete(&mut self, key: impl AsRef<[u8]>) {
        self.write(0, key.as_ref(), &[], DELETION);
    }

    /// The keys that begin with `prefix` and are not before `from`, in the order of their bytes.
    pub fn keys(
        &self,
        prefix: impl AsRef<[u8]>,
        from: impl AsRef<[u8]>,
    ) -> impl Iterator<Item = Vec<u8>> + '_ {
        self.scan(prefix.as_ref().to_vec(), from.as_ref()).map(|(key, _)| key)
    }

    /// The same keys with their values, for much less than a `get` of each.
    pub fn entries(
        &self,
        prefix: impl AsRef<[u8]>,
        from: impl AsRef<[u8]>,
    ) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> + '_ {
        self.scan(prefix.as_ref().to_vec(), from.as_ref()).map(|(key, value)| {
            let value = value.or_else(|| self.get(&key)).expect("a listed key has a value");
            (key, value)
        })
    }

    fn scan(&self, prefix: Vec<u8>, from: &[u8]) -> impl Iterator<Item = Listed> + '_ {
        let from = from.max(&prefix).to_vec();
        self.as_it_was(prefix.clone(), from.clone(), self.list(prefix, from))
    }

    /// The host lists several keys at a time, and leaves out large values.
    fn list(&self, prefix: Vec<u8>, mut from: Vec<u8>) -> impl Iterator<Item = Listed> + '_ {
        let (mut listed, mut taken) = (Vec::new(), 0);
        std::iter::from_fn(move || {
            if taken == listed.len() {
                (listed, taken) = (read(host::store_scan, &self.writes, &from, SCAN_CAPACITY)?, 0);
            }
            let mut take = |size: u32| {
                taken += size as usize;
                &listed[taken - size as usize..taken]
            };
            let mut take_size =
                || u32::from_le_bytes(take(4).try_into().expect("it has four bytes"));
            let (key_size, value_size) = (take_size(), take_size());
            let key = take(key_size).to_vec();
            let value = (value_size != LEFT_OUT).then(|| take(value_size).to_vec());
            if taken == listed.len() {
                from = [&key[..], &[0]].concat();
            }
            key.starts_with(&prefix).then_some((key, value))
        })
    }

    /// A key that is too long must not spill into `kind`, which is in the top byte of its size.
    pub(crate) fn write(&mut self, kind: u32, key: &[u8], value: &[u8], marked_size: u32) {
        let key_size = kind | key.len().min(0xff_ffff) as u32;
        if kind == 0 {
            Snapshot::keep_in_all(key, || read(host::store_get, &[], key, USUAL_CAPACITY));
        }
        self.write_count += 1;
        self.writes.reserve(8 + key.len() + value.len());
        for part in [&key_size.to_le_bytes(), &marked_size.to_le_bytes(), key, value] {
            self.writes.extend_from_slice(part);
        }
    }
}

pub(crate) const DELETION: u32 = u32::MAX;
const LEFT_OUT: u32 = u32::MAX;
pub(crate) const USUAL_CAPACITY: usize = 512;
const SCAN_CAPACITY: usize = 1024;

fn read(find: host::Find, writes: &[u8], key: &[u8], capacity: usize) -> Option<Vec<u8>> {
    read_from_host(capacity, |buffer, capacity| unsafe {
        find(writes.as_ptr(), writes.len(), key.as_ptr(), key.len(), buffer, capacity)
    })
}

/// `read` returns a size or an error, and has filled the buffer if that size fits.
pub(crate) fn read_from_host(
    capacity: usize,
    read: impl Fn(*mut u8, usize) -> i32,
) -> Option<Vec<u8>> {
    let mut found = Vec::with_capacity(capacity);
    loop {
        match read(found.as_mut_ptr(), found.capacity()) {
            host::NO_KEY => return None,
            code if code < 0 => panic!("{}", StoreError::of(code)),
            size if size as usize > found.capacity() => found.reserve(size as usize),
            size => {
                unsafe { found.set_len(size as usize) };
                return Some(found);
            }
        }
    }
}

/// Why a transaction was not committed. The store is then as it was.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum StoreError {
    TooLarge,
    Full,
    Damaged,
    BadWebhook,
    BadCall,
    /// A [`scan`](crate::scan) wrote nothing, and could not be shown one state of the store.
    Overtaken,
}

impl StoreError {
    fn of(code: i32) -> Self {
        match code {
            -2 => StoreError::TooLarge,
            -3 => StoreError::Full,
            -5 => StoreError::BadWebhook,
            -7 => StoreError::BadCall,
            _ => StoreError::Damaged,
        }
    }
}

impl fmt::Display for StoreError {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(match self {
            StoreError::TooLarge => {
                "a key may have 512 bytes, a value 1 MiB, and a transaction 1,000 writes or 2 MiB"
            }
            StoreError::Full => "the store is full: delete some keys, or raise --data-mib",
            StoreError::Damaged => "/data/tercet.store is damaged: restore a backup",
            StoreError::BadCall => {
                "a stored call's name, method, URL, headers, timeout or room is not allowed"
            }
            StoreError::BadWebhook => {
                "a webhook is too large, or its URL, headers or signing key are malformed"
            }
            StoreError::Overtaken => {
                "over 8 MiB of the store changed during a scan: scan less at a time"
            }
        })
    }
}

impl std::error::Error for StoreError {}

mod host {
    pub const NO_KEY: i32 = -1;

    pub type Find = unsafe extern "C" fn(*const u8, usize, *const u8, usize, *mut u8, usize) -> i32;

    #[link(wasm_import_module = "tercet")]
    extern "C" {
        pub fn store_get(
            writes: *const u8,
            writes_size: usize,
            key: *const u8,
            key_size: usize,
            buffer: *mut u8,
            capacity: usize,
        ) -> i32;
        pub fn store_scan(
            writes: *const u8,
            writes_size: usize,
            from: *const u8,
            from_size: usize,
            buffer: *mut u8,
            capacity: usize,
        ) -> i32;
        pub fn store_commit(writes: *const u8, writes_size: usize) -> i32;
    }
}
