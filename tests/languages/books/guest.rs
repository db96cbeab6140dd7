//! guest.c, in Rust.

use std::error::Error;
use std::time::{Duration, SystemTime};

use tercet::{Request, Response, StoreError, Timer, Transaction, Webhook};

type Outcome = Result<(), Box<dyn Error>>;

fn append(tx: &mut Transaction, key: impl AsRef<[u8]>, more: impl AsRef<[u8]>) {
    let value = [&tx.get(&key).unwrap_or_default(), more.as_ref()].concat();
    tx.put(key, value);
}

fn commit(body: impl FnOnce(&mut Transaction)) -> Outcome {
    tercet::transact(|tx| {
        body(tx);
        Ok(())
    })
}

fn partner(path: &str) -> String {
    format!("{}/{path}", std::env::var("PARTNER").unwrap())
}

fn run_timer(tx: &mut Transaction, timer: Timer) -> Result<(), StoreError> {
    if timer.name == "purge" {
        tx.keys("~", "").collect::<Vec<_>>().iter().for_each(|key| tx.delete(key));
    }
    append(tx, "fired", &timer.name);
    tx.send_webhook(&Webhook {
        url: partner("hook"),
        body: timer.name.into(),
        ..Webhook::default()
    });
    Ok(())
}

fn set_timers(tx: &mut Transaction, words: &str) {
    let now = SystemTime::now();
    for pair in words.split(' ').collect::<Vec<_>>().chunks(2) {
        let delay: i64 = pair[1].parse().unwrap();
        let span = Duration::from_millis(delay.unsigned_abs());
        tx.set_timer(pair[0], if delay < 0 { now - span } else { now + span }, "");
    }
}

async fn charge(path: String) -> Outcome {
    let call = Request::new("POST", &partner(&path), "charge");
    let status = tercet::fetch(&call, Duration::from_secs(60)).await?.status;
    commit(|tx| append(tx, "charges", format!("{status},")))
}

async fn serve(request: Request) -> Response {
    let body = String::from_utf8_lossy(&request.body).into_owned();
    let mut books = Vec::new();
    let outcome = match request.path() {
        "/add" => commit(|tx| append(tx, body, "+")),
        "/drop" | "/crash" => {
            let dropped: Outcome = tercet::transact(|tx| {
                append(tx, body, "+");
                assert!(request.path() == "/drop");
                Err("dropped".into())
            });
            dropped.or(Ok(()))
        }
        "/scan" => tercet::scan(body, "", |tx, key, _| {
            append(tx, key, "s");
            true
        })
        .await
        .map_err(Box::from),
        "/set" => commit(|tx| set_timers(tx, &body)),
        "/cancel" => commit(|tx| tx.cancel_timer(&body)),
        "/secret" => commit(|tx| append(tx, "secrets", tercet::secret(&body).unwrap())),
        "/charge" => charge(body).await,
        "/later" => {
            tercet::spawn(async { charge(body).await.unwrap() });
            Ok(())
        }
        "/fill" => {
            (0..).try_for_each(|n: u32| commit(|tx| tx.put(format!("~{n}"), [0; 4000]))).or(Ok(()))
        }
        _ => commit(|tx| {
            for (key, value) in tx.entries("", "").take_while(|(key, _)| key[0] != b'~') {
                books.extend([key, b"=".to_vec(), value, b"\n".to_vec()].concat());
            }
        }),
    };
    Response::new(if outcome.is_ok() { 200 } else { 507 }, books)
}

fn main() {
    tercet::on_timer(run_timer);
    if std::env::var("PAYS_OUT").is_ok() {
        tercet::spawn(async { tercet::spawn(async { charge("held".into()).await.unwrap() }) });
    }
    tercet::nothing_to_save();
    tercet::serve(serve);
}
