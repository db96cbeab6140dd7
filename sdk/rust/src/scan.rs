//! A walk through the store that lets other requests in.

use std::time::{Duration, Instant};

use crate::{sleep, transact, StoreError, Transaction};

const ENTRIES_AT_ONCE: usize = 16;

/// Gives `visit` the keys that begin with `prefix` and are not before `from`, in the order of their
/// bytes and with their values, for as long as it returns true.
///
/// It works in transactions of half a millisecond, and rests between them. So it sees what others
/// write ahead of it, though not always what `visit` itself writes to the next few keys. If it
/// returns `Err`, the writes of its earlier transactions stand.
pub async fn scan(
    prefix: impl AsRef<[u8]>,
    from: impl AsRef<[u8]>,
    mut visit: impl FnMut(&mut Transaction, &[u8], &[u8]) -> bool,
) -> Result<(), StoreError> {
    let mut from = from.as_ref().to_vec();
    loop {
        let began = Instant::now();
        let goes_on = transact(|transaction| {
            while began.elapsed() < Duration::from_micros(500) {
                let entries: Vec<_> =
                    transaction.entries(&prefix, &from).take(ENTRIES_AT_ONCE).collect();
                let wants_more = entries.iter().all(|(key, value)| visit(transaction, key, value));
                match entries.get(ENTRIES_AT_ONCE - 1) {
                    Some((last, _)) if wants_more => from = [last, &[0][..]].concat(),
                    _ => return Ok(false),
                }
            }
            Ok::<_, StoreError>(true)
        })?;
        if !goes_on {
            return Ok(());
        }
        sleep(Duration::from_millis(1)).await;
    }
}
