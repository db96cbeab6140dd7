//! tests/cluster/guests/notifier.c, in Rust.

use std::time::{Duration, SystemTime};

use tercet::{Request, Response, StoreError, Timer, Transaction, Webhook};

fn count_of(tx: &Transaction, key: &str) -> u64 {
    tx.get(key).map_or(0, |value| String::from_utf8(value).unwrap().parse().unwrap())
}

fn add_one(tx: &mut Transaction, key: &str) -> u64 {
    let count = count_of(tx, key) + 1;
    tx.put(key, count.to_string());
    count
}

fn run_timer(tx: &mut Transaction, timer: Timer) -> Result<(), StoreError> {
    add_one(tx, &timer.name);
    assert!(timer.name != "faulty" || tercet::secret("mended").is_some());
    tx.send_webhook(&Webhook {
        url: std::env::var("HOOKS").unwrap(),
        body: timer.payload,
        signing_key: tercet::secret("signing").unwrap_or_default(),
        retry_for: Duration::from_secs((timer.name == "brief").into()),
        ..Webhook::default()
    });
    Ok(())
}

async fn serve(request: Request) -> Response {
    let body = String::from_utf8_lossy(&request.body).into_owned();
    if request.path() == "/charge" {
        let call = tercet::fetch(&Request::new("POST", &body, "{}"), Duration::from_secs(60));
        if call.await.is_err() {
            return Response::new(500, "");
        }
    }
    if request.path() == "/secret" {
        return tercet::secret(&body)
            .map_or(Response::new(404, ""), |value| Response::new(200, value));
    }
    let mut reply = String::new();
    let outcome = tercet::transact(|tx| {
        match request.path() {
            "/charge" => {
                reply = format!("{} {}", add_one(tx, "charges"), std::env::var("VERSION").unwrap())
            }
            "/set" => {
                let (name, delay) = body.split_once(' ').unwrap();
                let at = SystemTime::now() + Duration::from_millis(delay.parse().unwrap_or(0));
                tx.set_timer(name, at, format!("{name} fired"));
            }
            "/cancel" => tx.cancel_timer(&body),
            "/resend" => tx.resend_webhook(&body),
            "/discard" => tx.discard_webhook(&body),
            "/send" => tx.send_webhook(&Webhook { url: body, ..Webhook::default() }),
            "/sign" => tx.send_webhook(&Webhook {
                url: body,
                signing_key: Vec::new(),
                ..Webhook::default()
            }),
            "/get" => reply = count_of(tx, &body).to_string(),
            _ => reply.extend(tx.failed_webhooks("").map(|failed| {
                let body = String::from_utf8_lossy(&failed.body);
                format!(
                    "{} {} {} {} {body}\n",
                    failed.id, failed.attempts, failed.last_status, failed.url
                )
            })),
        }
        Ok::<_, StoreError>(())
    });
    Response::new(if outcome.is_ok() { 200 } else { 400 }, reply)
}

fn main() {
    tercet::on_timer(run_timer);
    tercet::nothing_to_save();
    tercet::serve(serve);
}
