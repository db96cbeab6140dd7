//! The fraud check of ../../README.md: it says 402 to a charge that would take a card past its
//! limit for the day.

use std::env;
use std::error::Error;
use std::time::UNIX_EPOCH;

use serde::Deserialize;
use tercet::Response;

#[derive(Deserialize)]
struct Charge<'a> {
    /// A fingerprint, and not the card's number.
    card: &'a str,
    amount: u32,
}

fn spend(charge: &Charge, limit: u64) -> Result<bool, Box<dyn Error>> {
    let today = UNIX_EPOCH.elapsed()?.as_secs() / 86_400;
    tercet::transact(|tx| {
        let (day, spent): (u64, u64) =
            tx.get(charge.card).map_or(Ok((0, 0)), |text| serde_json::from_slice(&text))?;
        let total = u64::from(charge.amount) + if day == today { spent } else { 0 };
        if total <= limit {
            tx.put(charge.card, serde_json::to_vec(&(today, total))?);
        }
        Ok(total <= limit)
    })
}

fn main() -> Result<(), Box<dyn Error>> {
    let limit = env::var("DAILY_LIMIT")?.parse()?;
    tercet::serve(|request| async move {
        match serde_json::from_slice(&request.body).map(|charge| spend(&charge, limit)) {
            Ok(Ok(true)) => Response::new(200, ""),
            Ok(Ok(false)) => Response::new(402, ""),
            Ok(Err(error)) => Response::new(500, error.to_string()),
            Err(error) => Response::new(400, error.to_string()),
        }
    });
    Ok(())
}
