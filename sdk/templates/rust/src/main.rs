mod payments;

use std::error::Error;

use tercet::{Request, Response, Transaction};

// A crash or an upgrade empties the variables. What must last goes in the store.
fn issue(tx: &mut Transaction) -> Result<u64, Box<dyn Error>> {
    let issued: u64 = match tx.get("issued") {
        Some(text) => String::from_utf8(text)?.parse()?,
        None => 0,
    };
    tx.put("issued", (issued + 1).to_string());
    Ok(issued + 1)
}

async fn handle(request: Request) -> Response {
    if let ("POST", Some(order)) = (&*request.method, request.path().strip_prefix("/payments/")) {
        return payments::pay(order, &request.body);
    }
    let response = match tercet::transact(issue) {
        Ok(number) => {
            println!("Issued number {number}");
            Response::new(200, format!("Ticket {number}\n"))
        }
        Err(error) => Response::new(500, error.to_string()),
    };
    response.with_header("Content-Type", "text/plain")
}

fn main() {
    tercet::nothing_to_save();
    tercet::on_timer(payments::book);
    tercet::serve(handle);
}
