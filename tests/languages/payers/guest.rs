//! The part of tests/cluster/guests/payer.c that stored_call_cases.py uses, in Rust.

use std::env::var;
use std::time::Duration;

use tercet::{Call, Outcome, Request, Response, StoreError, Timer, Transaction, Webhook};

fn setting(name: &str) -> u64 {
    var(name).map_or(0, |text| text.parse().unwrap())
}

fn book(tx: &mut Transaction, timer: Timer) -> Result<(), StoreError> {
    let (outcome, response, is_cut) = match timer.result.unwrap() {
        Outcome::Answered { response, is_cut } => ("answered", response, is_cut),
        Outcome::NotSent(reason) => ("not-sent", Response::new(0, reason), false),
        Outcome::Unknown(reason) => ("unknown", Response::new(0, reason), false),
    };
    let lines: Vec<_> =
        response.headers.iter().map(|(name, value)| format!("{name}: {value}\r\n")).collect();
    let line = format!(
        "{} {outcome} {} {} [{}] [{}] {}\n",
        var("VERSION").unwrap(),
        response.status,
        u8::from(is_cut),
        String::from_utf8_lossy(&timer.payload),
        lines.concat(),
        String::from_utf8_lossy(&response.body)
    );
    let key = format!("booked/{}", timer.name);
    tx.put(&key, [tx.get(&key).unwrap_or_default(), line.into()].concat());
    if response.status == 402 {
        tx.put(format!("status/{}", timer.name), "402");
    }
    Ok(())
}

fn pay(tx: &mut Transaction, name: &str, timeout_ms: u64) -> Response {
    let call = Call {
        request: Request::new("POST", var("BANK").unwrap(), name).with_header("Card", "4242"),
        payload: "note".into(),
        timeout: Duration::from_millis(timeout_ms),
        result_room: setting("ROOM") as usize,
    };
    tx.call(name, &call);
    tx.cancel_timer(name);
    Response::new(202, "")
        .with_header("Tercet-Await", format!("booked/{name}"))
        .with_header("Tercet-Await-Status", format!("status/{name}"))
}

fn route(tx: &mut Transaction, path: &str, name: &str) -> Response {
    let mut reply = Vec::new();
    match path {
        "/pay" => return pay(tx, name, setting("TIMEOUT_MS")),
        "/nowhere" => return pay(tx, name, 120_000),
        "/get" => reply = tx.get(name).unwrap_or_default(),
        "/hook" => tx.send_webhook(&Webhook {
            url: var("BANK").unwrap(),
            body: name.into(),
            ..Webhook::default()
        }),
        _ => {
            for waiting in tx.waiting_webhooks("").filter(|waiting| waiting.body == name.as_bytes())
            {
                tx.discard_webhook(&waiting.id);
                reply.extend(waiting.id.bytes());
            }
        }
    }
    Response::new(200, reply)
}

async fn serve(request: Request) -> Response {
    let name = String::from_utf8_lossy(&request.body);
    tercet::transact(|tx| Ok(route(tx, request.path(), &name)))
        .unwrap_or_else(|error: StoreError| Response::new(503, error.to_string()))
}

fn main() {
    tercet::on_timer(book);
    tercet::nothing_to_save();
    tercet::serve(serve);
}
