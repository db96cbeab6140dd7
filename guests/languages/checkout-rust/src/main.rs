//! The checkout of guests/README.md in Rust: it asks an issuer before it approves a charge, and
//! keeps its sum in the store.

use std::env;
use std::error::Error;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::json;
use tercet::{Request, Response};

const TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Deserialize, Serialize)]
struct Charge {
    card: u64,
    amount: u64,
}

struct Checkout {
    issuer_url: String,
}

/// Returns the new sum.
fn add_to_approved(amount: u64) -> u64 {
    let committed = tercet::transact(|tx| {
        let before: u64 = tx.get("approved").map_or(Ok(0), |text| serde_json::from_slice(&text))?;
        tx.put("approved", (before + amount).to_string());
        Ok::<_, Box<dyn Error>>(before + amount)
    });
    committed.expect("the store has room for one number")
}

impl Checkout {
    async fn handle(&self, request: Request) -> Response {
        match (request.method.as_str(), request.path()) {
            ("POST", "/charge") => match serde_json::from_slice(&request.body) {
                Ok(charge) => self.charge(charge).await,
                Err(error) => Response::new(400, error.to_string()),
            },
            ("GET", "/approved") => {
                Response::json(200, json!({ "approved": add_to_approved(0) }).to_string())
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
            // Those four say "not now" or "still at work", and nothing of the card.
            400..=499 if !matches!(said, 408 | 409 | 425 | 429) => (402, "declined"),
            _ => (502, "issuer_failed"),
        };
        if status == 200 {
            add_to_approved(charge.amount);
        }
        Response::json(status, json!({ "outcome": outcome, "issuer_status": said }).to_string())
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let checkout = Checkout { issuer_url: env::var("ISSUER_URL")? };
    tercet::serve(|request| checkout.handle(request));
    Ok(())
}
