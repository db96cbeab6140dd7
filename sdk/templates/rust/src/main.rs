use std::error::Error;
use std::{fs, io};

use tercet::Response;

// Variables outlive the crash of any host. Only an upgrade needs them in a file.
const SAVED: &str = "/data/issued";

fn main() -> Result<(), Box<dyn Error>> {
    let mut issued: u64 = match fs::read_to_string(SAVED) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => 0,
        text => text?.parse()?,
    };
    tercet::serve(|_request| {
        issued += 1;
        println!("Issued number {issued}");
        let body = format!("Ticket {issued}\n");
        async { Response::new(200, body).with_header("Content-Type", "text/plain") }
    });
    // An upgrade has begun. An error refuses it.
    Ok(fs::write(SAVED, issued.to_string())?)
}
