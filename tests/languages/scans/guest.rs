//! The routes of test_scans.py.

use std::cell::Cell;

use tercet::{Request, Response, StoreError};

async fn handle(rows: &Cell<u32>, pings: &Cell<u32>, request: Request) -> Response {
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
