//! A walk through the store that lets other requests in.

use std::time::{Duration, Instant};

use crate::executor::Spawned;
use crate::snapshot::Snapshot;
use crate::{sleep, transact, StoreError, Transaction};

const ENTRIES_AT_ONCE: usize = 16;

// A transaction of a scan ends at the first of these. Time alone would not do, since the clock stands
// in a pause of the cluster.
const SLICE_TIME: Duration = Duration::from_micros(500);
const SLICE_KEYS: usize = 2000;
const SLICE_WRITES: usize = 100;
const SLICE_BYTES: usize = 256 << 10;

/// Gives `visit` the keys that begin with `prefix` and are not before `from`, in the order of their
/// bytes and with their values, for as long as it returns true.
///
/// It works in transactions of half a millisecond, and rests between them. Until it writes, all its
/// reads see the store as it was when it began. From its first write on they see the present store.
/// If that write's visit had read something that has changed since, its writes are dropped and its
/// key is visited again. If it returns `Err`, the writes of its earlier transactions stand.
pub async fn scan(
    prefix: impl AsRef<[u8]>,
    from: impl AsRef<[u8]>,
    mut visit: impl FnMut(&mut Transaction, &[u8], &[u8]) -> bool,
) -> Result<(), StoreError> {
    let mut from = from.as_ref().to_vec();
    let mut at_once = ENTRIES_AT_ONCE;
    let mut past = Some(Snapshot::take());
    loop {
        let (began, mut keys) = (Instant::now(), 0);
        let goes_on = transact(|transaction| {
            transaction.past = past.clone();
            while keys < SLICE_KEYS
                && transaction.write_count < SLICE_WRITES
                && transaction.writes.len() < SLICE_BYTES
                && began.elapsed() < SLICE_TIME
            {
                let entries: Vec<_> = transaction.entries(&prefix, &from).take(at_once).collect();
                let (writes_before, mut last) = (transaction.write_count, None);
                at_once = ENTRIES_AT_ONCE;
                for (key, value) in &entries {
                    transaction.saw_past.set(transaction.past_value(key).is_some());
                    let spawned = Spawned::so_far();
                    let wants_more = visit(transaction, key, value);
                    let is_first_write = transaction.write_count > 0 && past.take().is_some();
                    if is_first_write && transaction.saw_past.get() {
                        transaction.writes.clear();
                        spawned.drop_later_tasks();
                        from = key.clone();
                        return Ok(true);
                    }
                    if !wants_more {
                        return Ok(false);
                    }
                    (keys, last) = (keys + 1, Some(key));
                    // A write outdates what was read ahead, and the next visit is likely to write too.
                    if transaction.write_count != writes_before {
                        at_once = 1;
                        break;
                    }
                }
                match last {
                    Some(key) => from = [key, &[0][..]].concat(),
                    None => return Ok(false),
                }
            }
            Ok::<_, StoreError>(true)
        })?;
        if !goes_on {
            let is_lost = past.map_or(false, |past| past.borrow().is_lost());
            return if is_lost { Err(StoreError::Overtaken) } else { Ok(()) };
        }
        sleep(Duration::from_millis(1)).await;
    }
}
