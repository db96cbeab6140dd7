//! What templates.py adds to the project in Rust. The other languages' files do the same.

use std::error::Error;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tercet::{sleep, transact, Request, Response, StoreError, Timer, Transaction};

static IS_ARMED: AtomicBool = AtomicBool::new(false);

fn crash_in_a_transaction() {
    let _ = transact::<(), StoreError>(|tx| {
        tx.put("issued", "0");
        panic!("planted")
    });
}

fn issued() -> Result<Option<Vec<u8>>, StoreError> {
    transact(|tx| Ok(tx.get("issued")))
}

fn run_script(tx: &mut Transaction, script: &[u8]) -> Result<Vec<u8>, Box<dyn Error>> {
    let mut lines = Vec::new();
    for line in std::str::from_utf8(script)?.split('\n') {
        match line.split(' ').collect::<Vec<_>>()[..] {
            ["put", key, value] => tx.put(key, value),
            ["delete", key, _] => tx.delete(key),
            ["get", key, _] => lines.push(tx.get(key).unwrap_or_else(|| "none".into())),
            ["keys", prefix, from] => lines.extend(tx.keys(prefix, from)),
            ["call", url, _] => drop(tercet::fetch(&Request::new("POST", url, ""), Duration::from_secs(1))),
            _ => return Err("failed".into()),
        }
    }
    Ok(lines.iter().flat_map(|line| [line, &b"\n"[..]]).collect::<Vec<_>>().concat())
}

pub fn book(tx: &mut Transaction, timer: Timer) -> Result<(), StoreError> {
    let key = format!("bookings/{}", timer.name);
    tx.put(&key, [tx.get(&key).unwrap_or_default(), "1".into()].concat());
    crate::payments::book(tx, timer)
}

pub async fn handle(request: Request) -> Response {
    match request.path() {
        "/crash/now" => {
            transact(|tx| run_script(tx, b"put issued 0")).unwrap();
            panic!("planted")
        }
        "/crash/timer" => tercet::spawn(async {
            IS_ARMED.store(true, Ordering::Relaxed);
            sleep(Duration::from_millis(30)).await;
            crash_in_a_transaction();
        }),
        "/armed" => return Response::new(200, IS_ARMED.load(Ordering::Relaxed).to_string()),
        "/crash/between" => {
            let before = issued();
            while issued() == before {
                sleep(Duration::from_millis(1)).await;
            }
            crash_in_a_transaction();
        }
        "/script" => {
            return match transact(|tx| run_script(tx, &request.body)) {
                Ok(said) => Response::new(200, said),
                Err(error) => Response::new(409, error.to_string()),
            }
        }
        _ => return crate::handle(request).await,
    }
    Response::new(200, "")
}
