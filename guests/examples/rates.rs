//! Calls the outside: GET /PATH is fetched from `--env SOURCE=URL`, and kept for a minute.
#[path = "../../sdk/tercet.rs"]
mod tercet;

use std::collections::HashMap;
use std::time::{Duration, Instant};
use tercet::{Event, Request};

const FRESH_FOR: Duration = Duration::from_secs(60);
const TIMEOUT: Duration = Duration::from_secs(5);

fn reply(request: &Request, status: u16, body: &[u8]) {
    if let Err(error) = request.reply(status, &[("Content-Type", "text/plain")], body) {
        eprintln!("cannot answer {}: {error:?}", request.target);
    }
}

fn main() {
    let source = std::env::var("SOURCE").expect("deploy with --env SOURCE=URL");
    let mut known: HashMap<String, (Instant, Vec<u8>)> = HashMap::new();
    let mut asked = HashMap::new();

    loop {
        match tercet::next() {
            Event::Request(request) => match known.get(&request.target) {
                Some((fetched, rate)) if fetched.elapsed() < FRESH_FOR => {
                    reply(&request, 200, rate)
                }
                _ => match tercet::call(
                    "GET",
                    &(source.clone() + &request.target),
                    &[],
                    b"",
                    TIMEOUT,
                ) {
                    Ok(call) => drop(asked.insert(call, request)),
                    Err(error) => reply(&request, 502, format!("{error:?}\n").as_bytes()),
                },
            },
            Event::CallResult(call, result) => {
                let request = asked.remove(&call).expect("each call has one result");
                match result {
                    Ok(response) if response.status == 200 => {
                        reply(&request, 200, &response.body);
                        known.insert(request.target, (Instant::now(), response.body));
                    }
                    Ok(_) => reply(&request, 404, b"no such rate\n"),
                    Err(reason) => reply(&request, 502, reason.as_bytes()),
                }
            }
        }
    }
}
