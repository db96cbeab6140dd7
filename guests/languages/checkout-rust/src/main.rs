//! The checkout of docs/payments.md in Rust: it asks an issuer before it approves a charge, and
//! keeps its sum through upgrades.

use std::cell::Cell;
use std::error::Error;
use std::time::Duration;
use std::{env, fs, io};

use serde::{Deserialize, Serialize};
use serde_json::json;
use tercet::{Request, Response};

const SAVED_PATH: &str = "/data/approved";
const TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Deserialize, Serialize)]
struct Charge {
    card: u64,
    amount: u64,
}

struct Checkout {
    issuer_url: String,
    approved: Cell<u64>,
}

impl Checkout {
    async fn handle(&self, request: Request) -> Response {
        match (request.method.as_str(), request.path()) {
            ("POST", "/charge") => match serde_json::from_slice(&request.body) {
                Ok(charge) => self.charge(charge).await,
                Err(error) => Response::new(400, error.to_string()),
            },
            ("GET", "/approved") => {
                Response::json(200, json!({ "approved": self.approved.get() }).to_string())
            }
            _ => Response::new(404, "There is no such path.\n"),
        }
    }

    async fn charge(&self, charge: Charge) -> Response {
        let question = Request::new("POST", &self.issuer_url, json!(charge).to_string())
            .with_header("Content-Type", "application/json");
        let said = match tercet::fetch(&question, TIMEOUT).await {
            Ok(response) => response.status,
            Err(error) => {
                eprintln!("{error}");
                0
            }
        };
        let (status, outcome) = match said {
            200 => (200, "approved"),
            400..=499 => (402, "declined"),
            _ => (502, "issuer_failed"),
        };
        if status == 200 {
            self.approved.set(self.approved.get() + charge.amount);
        }
        Response::json(status, json!({ "outcome": outcome, "issuer_status": said }).to_string())
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let approved = match fs::read_to_string(SAVED_PATH) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => 0,
        saved => saved?.parse()?,
    };
    let checkout = Checkout { issuer_url: env::var("ISSUER_URL")?, approved: Cell::new(approved) };
    tercet::serve(|request| checkout.handle(request));
    Ok(fs::write(SAVED_PATH, checkout.approved.get().to_string())?)
}
