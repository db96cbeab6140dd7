//! The routes of test_scans.py.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tercet::{Request, Response, StoreError, Transaction};

/// Runs `step` in a transaction each millisecond, for as long as the scan lasts. Returns how often.
async fn beside(
    step: fn(&mut Transaction, usize),
    mut visit: impl FnMut(&mut Transaction, &[u8], &[u8]),
) -> Result<usize, StoreError> {
    let steps = Rc::new(Cell::new(0));
    let shared = Rc::downgrade(&steps);
    tercet::spawn(async move {
        loop {
            tercet::sleep(Duration::from_millis(1)).await;
            match shared.upgrade() {
                Some(steps) => commit(step, steps.replace(steps.get() + 1)),
                None => return,
            }
        }
    });
    let visit = |tx: &mut Transaction, key: &[u8], value: &[u8]| {
        visit(tx, key, value);
        true
    };
    tercet::scan("row/", "", visit).await.map(|_| steps.get())
}

fn commit(step: fn(&mut Transaction, usize), number: usize) {
    let done = tercet::transact(|tx| {
        step(tx, number);
        Ok::<_, StoreError>(())
    });
    done.unwrap();
}

fn count(tx: &mut Transaction, _: usize) {
    tx.put("count", [tx.get("count").unwrap_or_default(), vec![0]].concat());
}

fn move_a_row(tx: &mut Transaction, step: usize) {
    let (from, value) = tx.entries("row/", format!("row/{}", step * 7919 % 9000)).next().unwrap();
    let to = format!("row/{}{}", step * 104729 % 10000, ["", "é"][step % 2]);
    tx.delete(from);
    tx.put(&to, [tx.get(&to).unwrap_or_default(), value].concat());
    count(tx, step);
}

fn fill(tx: &mut Transaction, step: usize) {
    for key in [step * 2 % 10, step * 2 % 10 + 1] {
        tx.put(key.to_string(), vec![0; 1_000_000]);
    }
}

async fn scan_beside_writes(path: &str) -> Option<String> {
    let counted = |tx: &Transaction| tx.get("count").map_or(0, |count| count.len());
    if path == "/audit" {
        let (mut keys, mut size, mut last) = (0, 0, Vec::new());
        let steps = beside(move_a_row, |tx, key, value| {
            keys += usize::from(key > &last[..]);
            (size, last) = (size + value.len() + counted(tx), key.to_vec());
        });
        let steps = steps.await.unwrap();
        return Some(format!("{keys} {size} {steps}"));
    }
    if path == "/tally" {
        let visit = |tx: &mut Transaction, key: &[u8], _: &[u8]| {
            if key == b"row/9999" {
                count(tx, 0);
            }
        };
        let steps = beside(count, visit).await.unwrap();
        let total = tercet::transact(|tx| Ok::<_, StoreError>(counted(tx))).unwrap();
        return Some(format!("{total} {steps}"));
    }
    if path == "/overtaken" {
        (0..5).for_each(|step| commit(fill, step));
        let outcome = beside(fill, |_, _, _| ()).await;
        return Some(u8::from(outcome == Err(StoreError::Overtaken)).to_string());
    }
    None
}

async fn handle(rows: &Cell<u32>, pings: &Cell<u32>, request: Request) -> Response {
    if let Some(reply) = scan_beside_writes(request.path()).await {
        return Response::new(200, reply);
    }
    let (mut size, before) = (0, pings.get());
    let done = match request.path() {
        "/fill" => tercet::transact(|tx| {
            for _ in 0..500 {
                tx.put(format!("row/{}", rows.replace(rows.get() + 1)), "abc");
            }
            tx.put("total", "none");
            Ok::<_, StoreError>(())
        }),
        "/scan" => {
            tercet::scan("row/", "", |_, _, value| {
                size += value.len();
                true
            })
            .await
        }
        "/carry" => {
            tercet::scan("row/99", "", |tx, key, value| {
                size = value.len();
                let next = tx.keys("row/99", [key, &[0]].concat()).next();
                next.map(|next| tx.put(next, [value, b"+"].concat())).is_some()
            })
            .await
        }
        "/purge" => {
            tercet::scan("row/", "row/2", |tx, key, _| {
                tx.delete(key);
                key != b"row/4"
            })
            .await
        }
        _ => {
            pings.set(before + 1);
            Ok(())
        }
    };
    done.unwrap();
    Response::new(200, format!("{size} {}", pings.get() - before))
}

fn main() {
    let (rows, pings) = (Cell::new(0), Cell::new(0));
    tercet::serve(|request| handle(&rows, &pings, request));
}
