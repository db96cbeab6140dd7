//! Payments that no crash or upgrade can lose or double. See docs/partners.md.

use tercet::{Call, Outcome, Request, Response, StoreError, Timer, Transaction};

/// Serves POST /payments/ORDER, whose body goes to the bank.
pub fn pay(order: &str, body: &[u8]) -> Response {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'_' || byte == b'-';
    if !(1..=64).contains(&order.len()) || !order.bytes().all(is_plain) {
        return Response::new(400, "An order has 1 to 64 letters, digits, _ or -");
    }
    let bank = match std::env::var("BANK_URL") {
        Ok(bank) => bank,
        Err(_) => return turn_away("Set BANK_URL and allow-call in tercet.toml"),
    };

    // The payment and its call are committed together, or not at all.
    let is_same = tercet::transact::<_, StoreError>(|tx| {
        if let Some(known) = tx.get(format!("payment/{order}")) {
            return Ok(known == body);
        }
        tx.put(format!("payment/{order}"), body);
        let charge =
            Request::new("POST", bank, body).with_header("Content-Type", "application/json");
        tx.call(order, &Call::new(charge));
        Ok(true)
    });
    match is_same {
        Err(error) => turn_away(&error.to_string()),
        Ok(false) => Response::new(409, "The order has another payment"),
        // Tercet keeps the client waiting, and replies with what book() puts under these keys.
        Ok(true) => Response::json(202, r#"{"state":"pending"}"#)
            .with_header("Tercet-Await", format!("outcome/{order}"))
            .with_header("Tercet-Await-Status", format!("status/{order}")),
    }
}

/// It commits exactly once for each call, in whichever program runs by then.
pub fn book(tx: &mut Transaction, timer: Timer) -> Result<(), StoreError> {
    let (state, status) = match timer.result {
        None => return Ok(()), // An ordinary timer.
        // 202 means "pending".
        Some(Outcome::Answered { response, .. }) if matches!(response.status, 200..=201 | 203..=299) => {
            ("approved", "200")
        }
        Some(Outcome::Answered { response, .. }) if response.status == 402 => ("declined", "402"),
        Some(Outcome::NotSent(_)) => ("not sent", "502"),
        // The card may have been charged. Ask the bank before you try again.
        Some(_) => ("unknown", "502"),
    };
    tx.put(format!("outcome/{}", timer.name), format!(r#"{{"state":"{state}"}}"#));
    tx.put(format!("status/{}", timer.name), status);
    Ok(())
}

/// Nothing was charged, so these headers let the client use its Idempotency-Key again.
fn turn_away(reason: &str) -> Response {
    Response::new(503, reason)
        .with_header("Retry-After", "1")
        .with_header("Tercet-Nothing-Done", "true")
}
