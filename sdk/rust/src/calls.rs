//! Calls that are committed with a transaction. sdk/tercet_timers.h describes the host's side.

use std::time::Duration;

use crate::{Headers, Request, Response, Timer, Transaction};

const CALL_WRITE: u32 = 4 << 24;

/// It is committed with a transaction, and sent once. Its result comes as a [`Timer`], to whichever
/// program runs then, so it is booked exactly once through any crash or upgrade. See
/// docs/partners.md.
#[derive(Clone, Debug)]
pub struct Call {
    /// Its target is a whole URL.
    pub request: Request,
    /// It is not sent, and comes back as the timer's.
    pub payload: Vec<u8>,
    /// At most a minute. Zero means 30 s.
    pub timeout: Duration,
    /// Bytes for the response, at most 256 KiB. Zero means 1 KiB.
    pub result_room: usize,
}

impl Call {
    pub fn new(request: Request) -> Self {
        Call { request, payload: Vec::new(), timeout: Duration::ZERO, result_room: 0 }
    }
}

/// How a stored call has ended.
#[derive(Clone, Debug, Eq, PartialEq)]
pub enum Outcome {
    /// With any status, and as many headers as fit beside the body. `is_cut` says that the body was
    /// longer than the call's `result_room`.
    Answered { response: Response, is_cut: bool },
    /// With the reason. The server cannot have acted.
    NotSent(String),
    /// With the reason. The server may have acted, so ask it before you send the call again.
    Unknown(String),
}

impl Transaction {
    /// Tercet sends it once the transaction has committed. The handler of
    /// [`on_timer`](crate::on_timer) is then given a timer with this name, which may have 256
    /// bytes, and with a result.
    pub fn call(&mut self, name: &str, call: &Call) {
        let request = &call.request;
        let lines = request.headers.stored_lines();
        let parts = [
            name.as_bytes(),
            &call.payload,
            request.method.as_bytes(),
            request.target.as_bytes(),
            lines.as_bytes(),
        ];
        let milliseconds = (call.timeout.as_nanos() + 999_999) / 1_000_000;
        let numbers = [milliseconds.try_into().unwrap_or(u32::MAX), call.result_room as u32];
        let sizes = parts.iter().map(|part| part.len() as u32);
        let mut value: Vec<u8> =
            numbers.into_iter().chain(sizes).flat_map(u32::to_le_bytes).collect();
        value.extend(parts.concat());
        value.extend(&request.body);
        unsafe { require_stored_calls() };
        self.write(CALL_WRITE, &[], &value, value.len() as u32);
    }
}

// A cluster that has no stored calls yet refuses to deploy a module that imports this.
#[link(wasm_import_module = "tercet")]
extern "C" {
    fn require_stored_calls();
}

/// From the payload of a timer that ends a call. The error is its name, if that is not UTF-8.
pub(crate) fn timer_of_result(packed: &[u8]) -> Result<Timer, &[u8]> {
    let number = |index: usize| {
        u32::from_le_bytes(packed[4 * index..][..4].try_into().expect("it has four bytes")) as usize
    };
    let (name, rest) = packed[24..].split_at(number(3));
    let (payload, rest) = rest.split_at(number(4));
    let (lines, body) = rest.split_at(number(5));
    let result = match number(0) {
        1 => {
            let mut headers = Headers::default();
            for (name, value) in
                String::from_utf8_lossy(lines).lines().filter_map(|line| line.split_once(':'))
            {
                headers.append(name, value.trim());
            }
            let response = Response { status: number(1) as u16, headers, body: body.to_vec() };
            Outcome::Answered { response, is_cut: number(2) != 0 }
        }
        2 => Outcome::NotSent(String::from_utf8_lossy(body).into()),
        _ => Outcome::Unknown(String::from_utf8_lossy(body).into()),
    };
    let name = std::str::from_utf8(name).map_err(|_| name)?;
    Ok(Timer { name: name.into(), payload: payload.to_vec(), result: Some(result) })
}
