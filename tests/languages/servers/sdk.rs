//! The routes of test_servers.py, on the `tercet` crate.

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use tercet::{Request, Response};

#[derive(Default)]
struct State {
    count: Cell<u64>,
    ticks: Cell<u64>,
    is_open: Cell<bool>,
}

fn add_one(number: &Cell<u64>) -> u64 {
    number.replace(number.get() + 1) + 1
}

/// Two of these always leave one of their sleeps due.
async fn churn() {
    loop {
        let began = Instant::now();
        while began.elapsed() < Duration::from_millis(2) {}
        tercet::sleep(Duration::from_millis(1)).await;
    }
}

async fn handle(state: &State, request: Request) -> Response {
    let text = match request.path() {
        "/count" => add_one(&state.count).to_string(),
        "/peek" => state.count.get().to_string(),
        "/ticks" => state.ticks.get().to_string(),
        "/saved" => std::fs::read_to_string("/data/saved").unwrap_or_default(),
        "/open" => state.is_open.replace(true).to_string(),
        "/wait" => {
            add_one(&state.count);
            while !state.is_open.get() {
                tercet::sleep(Duration::from_millis(20)).await;
            }
            "passed".into()
        }
        "/churn" => {
            for _ in 0..2 {
                tercet::spawn(churn());
            }
            String::new()
        }
        "/spin" => {
            tercet::spawn(async {
                loop {
                    tercet::sleep(Duration::ZERO).await;
                }
            });
            String::new()
        }
        "/relay" => return Response::new(200, "passed on").with_header("Idempotency-Key", "echoed"),
        "/echo" => {
            let sent = request.headers.get("x-sent").unwrap_or("");
            let seen = format!("{} {} {sent}", request.method, request.target);
            return Response::new(200, request.body).with_header("X-Seen", seen);
        }
        _ => panic!("after {} requests", add_one(&state.count)),
    };
    Response::new(200, text)
}

fn main() {
    let state = Rc::new(State::default());
    let ticking = state.clone();
    tercet::spawn_job(async move {
        loop {
            tercet::sleep(Duration::from_millis(10)).await;
            add_one(&ticking.ticks);
        }
    });
    tercet::serve(|request| handle(&state, request));
    std::fs::write("/data/saved", "yes").unwrap();
}
