//! Serve HTTP requests as a Tercet guest, with `async` handlers. See docs/languages.md.
//!
//! ```no_run
//! use tercet::{Request, Response};
//!
//! async fn greet(request: Request) -> Response {
//!     Response::new(200, format!("You asked for {}\n", request.path()))
//! }
//!
//! tercet::serve(greet);
//! ```
//!
//! Keep what must last in the store, with [`transact`]: a crash or an upgrade empties the memory.
//! There is one thread, so nothing needs to be `Send`, and a `RefCell` is enough for shared state.
//! Clocks, files, randomness and logging come from `std`.

#[cfg(all(feature = "allocator", target_arch = "wasm32"))]
mod allocator;
pub mod crypto;
mod calls;
mod executor;
mod message;
mod raw;
mod reactor;
mod scan;
mod snapshot;
mod store;
mod timers;

use std::future::Future;
use std::time::Duration;

pub use calls::{Call, Outcome};
pub use message::{Error, Headers, Request, Response};
pub use raw::{nothing_to_save, secret};
pub use scan::scan;
pub use store::{transact, StoreError, Transaction};
pub use timers::{on_timer, FailedWebhook, Timer, Webhook};

/// Gives each request to `handler`, and runs the futures concurrently.
///
/// An upgrade to this program stands once it is called, and the tasks spawned so far have each run
/// until they wait. So do before it whatever may fail, such as a migration.
///
/// It returns when an upgrade begins, with no request open. The new program starts once `main` has
/// returned. To refuse the upgrade, panic or exit with an error: this program then goes on as if
/// `serve` had never returned. If nothing follows it, call [`nothing_to_save`] first.
///
/// If a handler panics before it first awaits a call or a sleep, its request is undone and gets 500.
pub fn serve<Answer: Future<Output = Response>>(mut handler: impl FnMut(Request) -> Answer) {
    let mut executor = executor::Executor::default();
    executor.run_until_stalled();
    raw::ask_to_stop();
    raw::ready();
    loop {
        executor.run_until_stalled();
        match reactor::wait() {
            reactor::Outcome::Request(mut taken) => {
                let answer = handler(Request::take_from(&mut taken));
                executor.spawn(async move { answer.await.send_to(&taken) });
            }
            reactor::Outcome::Progress => {}
            reactor::Outcome::Upgrade => return,
        }
    }
}

/// Sends a request to an origin that was allowed at deploy. Its target is a whole URL. It leaves at
/// once, so several can be started before any is awaited.
///
/// A POST or PATCH is sent at most once, unless it has an `Idempotency-Key` or goes to an
/// `--idempotent-origin`. After [`Error::NoResponse`] the server may or may not have acted. If it
/// honours keys, retry with the same random key of your own on every attempt. `timeout` is a minute
/// at most.
pub fn fetch(
    request: &Request,
    timeout: Duration,
) -> impl Future<Output = Result<Response, Error>> {
    store::assert_no_transaction();
    let headers: Vec<_> = request.headers.iter().collect();
    let started = raw::call(&request.method, &request.target, &headers, &request.body, timeout)
        .map(reactor::Call::new);
    async move { Ok(started?.await.map_err(Error::NoResponse)?.into()) }
}

/// Unlike `std::thread::sleep`, it lets other requests be served meanwhile.
pub fn sleep(span: Duration) -> impl Future<Output = ()> {
    reactor::Sleep::new(span)
}

/// Runs `task` in the background while [`serve`] does.
///
/// An upgrade waits for it to end, or is refused. For a task that never ends, use [`spawn_job`].
/// One that is spawned in a transaction is dropped, unrun, unless that commits.
pub fn spawn(task: impl Future<Output = ()> + 'static) {
    let work = executor::Work::begin();
    executor::spawn_detached(async move {
        task.await;
        drop(work);
    });
}

/// As [`spawn`], for a job that an upgrade or a restart may drop wherever it sleeps or waits for
/// another task. Have it [`spawn`] each piece of work that must not be cut short.
pub fn spawn_job(job: impl Future<Output = ()> + 'static) {
    executor::spawn_detached(job);
}
