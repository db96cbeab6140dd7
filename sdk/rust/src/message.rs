//! Requests and responses, whichever way they go.

use std::{fmt, mem};

use crate::raw;

/// Names and values, in their order.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct Headers(Vec<(String, String)>);

impl Headers {
    /// The first of this name, in any case.
    pub fn get(&self, name: &str) -> Option<&str> {
        self.iter().find(|(found, _)| found.eq_ignore_ascii_case(name)).map(|(_, value)| value)
    }

    pub fn append(&mut self, name: impl Into<String>, value: impl Into<String>) {
        self.0.push((name.into(), value.into()));
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.iter().map(|(name, value)| (name.as_str(), value.as_str()))
    }

    /// For a commit, which fails if a header is malformed.
    pub(crate) fn stored_lines(&self) -> String {
        raw::header_lines(&self.iter().collect::<Vec<_>>()).unwrap_or_else(|_| "malformed".into())
    }

    fn copy_of(headers: &raw::Headers) -> Self {
        Headers(headers.iter().map(|(name, value)| (name.into(), value.into())).collect())
    }
}

#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Request {
    pub method: String,
    /// The path and query below the guest's URL. For [`fetch`](crate::fetch), a whole URL.
    pub target: String,
    pub headers: Headers,
    pub body: Vec<u8>,
}

impl Request {
    pub fn new(method: &str, target: impl Into<String>, body: impl Into<Vec<u8>>) -> Self {
        let headers = Headers::default();
        Request { method: method.into(), target: target.into(), headers, body: body.into() }
    }

    pub fn with_header(mut self, name: impl Into<String>, value: impl Into<String>) -> Self {
        self.headers.append(name, value);
        self
    }

    /// The target without its query.
    pub fn path(&self) -> &str {
        self.target.split_once('?').map_or(&self.target, |(path, _)| path)
    }

    pub fn query(&self) -> Option<&str> {
        self.target.split_once('?').map(|(_, query)| query)
    }

    pub(crate) fn take_from(taken: &mut raw::Request) -> Self {
        Request {
            method: mem::take(&mut taken.method),
            target: mem::take(&mut taken.target),
            headers: Headers::copy_of(&taken.headers),
            body: mem::take(&mut taken.body),
        }
    }
}

/// Tercet adds `Content-Length`, and allows none of the headers that are about a connection.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Response {
    pub status: u16,
    pub headers: Headers,
    pub body: Vec<u8>,
}

impl Response {
    pub fn new(status: u16, body: impl Into<Vec<u8>>) -> Self {
        Response { status, headers: Headers::default(), body: body.into() }
    }

    /// `body` is JSON already.
    pub fn json(status: u16, body: impl Into<Vec<u8>>) -> Self {
        Response::new(status, body).with_header("Content-Type", "application/json")
    }

    pub fn with_header(mut self, name: impl Into<String>, value: impl Into<String>) -> Self {
        self.headers.append(name, value);
        self
    }

    pub(crate) fn send_to(&self, taken: &raw::Request) {
        // A partner's response that is passed on may echo the call's key, which no reply may have.
        let is_key = |name: &str| name.eq_ignore_ascii_case("idempotency-key");
        let headers: Vec<_> = self.headers.iter().filter(|(name, _)| !is_key(name)).collect();
        if let Err(error) = taken.reply(self.status, &headers, &self.body) {
            eprintln!("tercet: a response was refused: {error:?}");
            // This fails only if Tercet has answered in the guest's stead.
            taken.reply(502, &[], b"The guest's response was not allowed.\n").ok();
        }
    }
}

impl From<raw::Response> for Response {
    fn from(raw::Response { status, headers, body }: raw::Response) -> Self {
        Response { status, headers: Headers::copy_of(&headers), body }
    }
}

/// Why [`fetch`](crate::fetch) has no response. Only after the last can the server have acted.
#[derive(Clone, Debug, Eq, PartialEq)]
pub enum Error {
    /// The method, URL, headers or timeout.
    BadRequest,
    /// Over 16 MiB of body or 16 KiB of headers.
    TooLarge,
    /// Too many calls, or bytes of them, are still unanswered.
    TooManyCalls,
    /// The store is full, so the call's outcome could not be recorded.
    NoRoom,
    /// With the reason, such as a timeout or an origin that is not allowed.
    NoResponse(String),
}

impl From<raw::Error> for Error {
    fn from(error: raw::Error) -> Self {
        match error {
            raw::Error::TooLarge => Error::TooLarge,
            raw::Error::TooManyCalls => Error::TooManyCalls,
            raw::Error::NoRoom => Error::NoRoom,
            _ => Error::BadRequest,
        }
    }
}

impl fmt::Display for Error {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(match self {
            Error::BadRequest => "the call's method, URL, headers or timeout are not allowed",
            Error::TooLarge => "a call may have 16 MiB of body and 16 KiB of headers at most",
            Error::TooManyCalls => "too many calls are still unanswered",
            Error::NoRoom => "the store is full: delete some keys, or raise --data-mib",
            Error::NoResponse(reason) => reason,
        })
    }
}

impl std::error::Error for Error {}
