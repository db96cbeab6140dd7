//! Timers and webhooks that are committed with a transaction. sdk/tercet_timers.h describes the
//! host's side.

use std::cell::RefCell;
use std::fmt::Display;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use crate::calls::timer_of_result;
use crate::store::{read_from_host, DELETION};
use crate::{transact, Headers, Outcome, StoreError, Transaction};

thread_local! {
    static RUN_DUE_TIMER: RefCell<Option<Box<dyn FnMut()>>> = RefCell::default();
}

/// It outlives a crash, an upgrade and a restore. See docs/store.md.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Timer {
    pub name: String,
    pub payload: Vec<u8>,
    /// `None` unless it ends a [`Call`](crate::Call).
    pub result: Option<Outcome>,
}

/// Has [`serve`](crate::serve) call `handle` for each timer that is due, in a transaction that also
/// removes the timer. So its writes happen exactly once. If it fails or panics, the timer comes
/// again: after a second, and then ever more seldom. Until a program calls this, its timers wait.
pub fn on_timer<E: From<StoreError> + Display>(
    mut handle: impl FnMut(&mut Transaction, Timer) -> Result<(), E> + 'static,
) {
    let run = move || {
        let outcome = transact(|transaction| match transaction.take_timer() {
            Some(timer) => handle(transaction, timer),
            None => Ok(()),
        });
        if let Err(error) = outcome {
            eprintln!("tercet: a timer failed, and will come again: {error}");
        }
    };
    RUN_DUE_TIMER.with(|slot| slot.replace(Some(Box::new(run))));
    unsafe { host::watch_timers() }
}

pub(crate) fn run_due_timer() {
    RUN_DUE_TIMER.with(|slot| slot.borrow_mut().iter_mut().for_each(|run| run()));
}

/// It is posted until it gets a status of 2xx, always with the same `Webhook-Id`. See
/// docs/partners.md.
#[derive(Clone)]
pub struct Webhook {
    pub url: String,
    pub headers: Headers,
    pub body: Vec<u8>,
    /// It signs each attempt, unless it is [`Webhook::UNSIGNED`]. An empty one fails the commit.
    pub signing_key: Vec<u8>,
    /// It is given up after so long. Zero means three days.
    pub retry_for: Duration,
}

impl Webhook {
    /// The default `signing_key`.
    pub const UNSIGNED: &'static [u8] = b"\0unsigned";
}

impl Default for Webhook {
    fn default() -> Self {
        Webhook {
            url: String::new(),
            headers: Headers::default(),
            body: Vec::new(),
            signing_key: Webhook::UNSIGNED.to_vec(),
            retry_for: Duration::ZERO,
        }
    }
}

/// One that was given up, or is still to be delivered. One that was given up stays in the store
/// until it is resent or discarded.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct FailedWebhook {
    pub id: String,
    pub attempts: u32,
    /// 0 if there was no response.
    pub last_status: u16,
    pub url: String,
    pub body: Vec<u8>,
}

impl Transaction {
    /// Replaces any timer of that name, which may have 256 bytes.
    pub fn set_timer(&mut self, name: &str, at: SystemTime, payload: impl AsRef<[u8]>) {
        let nanoseconds = at.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
        let time = i64::try_from(nanoseconds).unwrap_or(i64::MAX).to_le_bytes();
        let value = [&time, payload.as_ref()].concat();
        self.write(host::TIMER, name.as_bytes(), &value, value.len() as u32);
    }

    pub fn cancel_timer(&mut self, name: &str) {
        self.write(host::TIMER, name.as_bytes(), &[], DELETION);
    }

    /// Tercet sends it once the transaction has committed.
    pub fn send_webhook(&mut self, webhook: &Webhook) {
        let lines = webhook.headers.stored_lines();
        let key: &[u8] = match webhook.signing_key.as_slice() {
            Webhook::UNSIGNED => b"",
            b"" => b"whsec_", // The host takes no bytes for no key, and refuses these.
            key => key,
        };
        let parts = [webhook.url.as_bytes(), lines.as_bytes(), key];
        let mut value = (webhook.retry_for.as_secs_f64().ceil() as u32).to_le_bytes().to_vec();
        value.extend(parts.iter().flat_map(|part| (part.len() as u32).to_le_bytes()));
        value.extend(parts.concat());
        value.extend(&webhook.body);
        self.write(host::WEBHOOK, &[], &value, value.len() as u32);
    }

    /// Those whose id is after `after`. It does not see this transaction's writes.
    pub fn failed_webhooks(&self, after: &str) -> impl Iterator<Item = FailedWebhook> {
        list_webhooks(host::failed_webhook, after)
    }

    /// The same for those that are still to be delivered.
    pub fn waiting_webhooks(&self, after: &str) -> impl Iterator<Item = FailedWebhook> {
        list_webhooks(host::waiting_webhook, after)
    }

    /// Sends one at once, under the same id, and has it retried for as long as at first.
    pub fn resend_webhook(&mut self, id: &str) {
        self.write(host::FAILED_WEBHOOK, id.as_bytes(), &[], 0);
    }

    /// No further attempt is made, though one may be under way.
    pub fn discard_webhook(&mut self, id: &str) {
        self.write(host::FAILED_WEBHOOK, id.as_bytes(), &[], DELETION);
    }

    fn take_timer(&mut self) -> Option<Timer> {
        let taken = read_from_host(crate::store::USUAL_CAPACITY, |buffer, capacity| unsafe {
            host::take_timer(buffer, capacity)
        })?;
        let (size, rest) = taken.split_at(4);
        let size = u32::from_le_bytes(size.try_into().ok()?) as usize;
        let (name, payload) = rest.split_at(size % host::HAS_RESULT);
        let timer = match std::str::from_utf8(name) {
            Ok(_) if size >= host::HAS_RESULT => timer_of_result(payload),
            Ok(name) => Ok(Timer { name: name.into(), payload: payload.to_vec(), result: None }),
            Err(_) => Err(name),
        };
        match timer {
            Ok(_) => self.write(host::TIMER, name, &[], DELETION),
            // A program in another language has set it. Under another name its work would be lost.
            Err(name) => eprintln!(
                "tercet: the timer {} is left waiting, as its name is not UTF-8",
                name.escape_ascii()
            ),
        }
        timer.ok()
    }
}

fn list_webhooks(next: host::NextWebhook, after: &str) -> impl Iterator<Item = FailedWebhook> {
    let mut after = after.to_owned();
    std::iter::from_fn(move || {
        let found = read_from_host(crate::store::USUAL_CAPACITY, |buffer, capacity| unsafe {
            next(after.as_ptr(), after.len(), buffer, capacity)
        })?;
        let mut parts = found.splitn(5, |&byte| byte == b'\n');
        let mut line = || String::from_utf8(parts.next()?.to_vec()).ok();
        after = line()?;
        Some(FailedWebhook {
            id: after.clone(),
            attempts: line()?.parse().ok()?,
            last_status: line()?.parse().ok()?,
            url: line()?,
            body: parts.next()?.to_vec(),
        })
    })
}

mod host {
    pub const HAS_RESULT: usize = 1 << 24;
    pub const TIMER: u32 = 1 << 24;
    pub const WEBHOOK: u32 = 2 << 24;
    pub const FAILED_WEBHOOK: u32 = 3 << 24;

    pub type NextWebhook = unsafe extern "C" fn(*const u8, usize, *mut u8, usize) -> i32;

    #[link(wasm_import_module = "tercet")]
    extern "C" {
        pub fn watch_timers();
        pub fn take_timer(buffer: *mut u8, capacity: usize) -> i32;
        pub fn waiting_webhook(
            after: *const u8,
            after_size: usize,
            buffer: *mut u8,
            capacity: usize,
        ) -> i32;
        pub fn failed_webhook(
            after: *const u8,
            after_size: usize,
            buffer: *mut u8,
            capacity: usize,
        ) -> i32;
    }
}
