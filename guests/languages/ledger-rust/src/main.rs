//! The ledger of docs/payments.md, with serde_json and the `tercet` crate.

mod ledger;

use std::error::Error;
use std::future::ready;
use std::num::NonZeroU64;
use std::str::FromStr;
use std::{env, fs, io};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tercet::{Request, Response};

use ledger::{Account, Ledger, Refusal, State};

const SAVED_PATH: &str = "/data/ledger.json";
const PAYMENTS_PER_MIB: usize = 65536;

#[derive(Deserialize)]
struct Transfer {
    from: u64,
    to: u64,
    amount: NonZeroU64,
}

#[derive(Deserialize)]
struct Authorization {
    account: u64,
    merchant: u64,
    amount: NonZeroU64,
}

#[derive(Deserialize)]
struct Advance {
    payment: u64,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Outcome {
    Transferred { from_balance: u64, to_balance: u64 },
    Authorized { payment: u64, balance: u64 },
    Advanced { balance: u64, merchant_balance: u64 },
    Account(Account),
    Total { total: u64 },
    Refused { error: Refusal },
}

#[derive(Serialize)]
struct Reply {
    seq: u64,
    #[serde(flatten)]
    outcome: Outcome,
}

fn expect_method(request: &Request, method: &str) -> Result<(), Refusal> {
    (request.method == method).then_some(()).ok_or(Refusal::WrongMethod)
}

fn posted<Body: DeserializeOwned>(request: &Request) -> Result<Body, Refusal> {
    expect_method(request, "POST")?;
    serde_json::from_slice(&request.body).map_err(|_| Refusal::MalformedBody)
}

fn advance(ledger: &mut Ledger, request: &Request, next: State) -> Result<Outcome, Refusal> {
    let Advance { payment } = posted(request)?;
    let (balance, merchant_balance) = ledger.advance(payment, next)?;
    Ok(Outcome::Advanced { balance, merchant_balance })
}

fn carry_out(ledger: &mut Ledger, request: &Request) -> Result<Outcome, Refusal> {
    match request.path() {
        "/transfer" => {
            let Transfer { from, to, amount } = posted(request)?;
            let (from_balance, to_balance) = ledger.transfer(from, to, amount.get())?;
            Ok(Outcome::Transferred { from_balance, to_balance })
        }
        "/authorize" => {
            let Authorization { account, merchant, amount } = posted(request)?;
            let (payment, balance) = ledger.authorize(account, merchant, amount.get())?;
            Ok(Outcome::Authorized { payment, balance })
        }
        "/capture" => advance(ledger, request, State::Captured),
        "/void" => advance(ledger, request, State::Voided),
        "/refund" => advance(ledger, request, State::Refunded),
        "/total" => {
            expect_method(request, "GET")?;
            Ok(Outcome::Total { total: ledger.total() })
        }
        path => {
            let id = path.strip_prefix("/balance/").ok_or(Refusal::UnknownPath)?;
            expect_method(request, "GET")?;
            ledger.account(id.parse().map_err(|_| Refusal::UnknownAccount)?).map(Outcome::Account)
        }
    }
}

fn status_of(refusal: Refusal) -> u16 {
    match refusal {
        Refusal::MalformedBody => 400,
        Refusal::InsufficientFunds => 402,
        Refusal::UnknownPath | Refusal::UnknownAccount | Refusal::UnknownPayment => 404,
        Refusal::WrongMethod => 405,
        Refusal::WrongState => 409,
    }
}

fn handle(ledger: &mut Ledger, request: &Request) -> Response {
    ledger.requests += 1;
    let (status, outcome) = match carry_out(ledger, request) {
        Ok(outcome) => (200, outcome),
        Err(error) => (status_of(error), Outcome::Refused { error }),
    };
    let reply = serde_json::to_vec(&Reply { seq: ledger.requests, outcome });
    Response::json(status, reply.expect("a reply is always valid JSON"))
}

fn setting<Number: FromStr>(name: &str, usual: Number) -> Result<Number, String> {
    let parse = |text: String| text.parse().map_err(|_| format!("{name} is not a whole number"));
    env::var(name).map_or(Ok(usual), parse)
}

fn load() -> Result<Ledger, Box<dyn Error>> {
    match fs::read(SAVED_PATH) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Ledger::new(
            setting("ACCOUNTS", 1000)?,
            setting("BALANCE", 1_000_000)?,
            setting("STATE_MIB", 1)? * PAYMENTS_PER_MIB,
        )),
        saved => {
            let ledger = serde_json::from_slice(&saved?)?;
            // The file is out of date from the next request on, so no later start may find it.
            fs::remove_file(SAVED_PATH)?;
            Ok(ledger)
        }
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut ledger = load()?;
    tercet::serve(|request| ready(handle(&mut ledger, &request)));
    Ok(fs::write(SAVED_PATH, serde_json::to_vec(&ledger)?)?)
}
