//! The new program of an overlap would run this one's jobs a second time, so a payout could be made
//! twice. While a job may pay, the host lets this program finish first. "Calls" here are those that
//! may write.

use std::cell::Cell;
use std::future::Future;
use std::pin::Pin;
use std::task::{Context, Poll};

thread_local! {
    static IS_RUNNING: Cell<bool> = Cell::default();
    static OPEN_CALLS: Cell<isize> = Cell::default();
    static HAS_CALLED: Cell<bool> = Cell::default();
    /// This holds for good, since the job will pay again.
    static HAS_BOOKED: Cell<bool> = Cell::default();
}

/// A task that was spawned before `serve`, or by such a task.
pub struct Job(pub Pin<Box<dyn Future<Output = ()>>>);

impl Future for Job {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        IS_RUNNING.with(|is_running| is_running.set(true));
        let progress = self.0.as_mut().poll(context);
        IS_RUNNING.with(|is_running| is_running.set(false));
        progress
    }
}

pub fn is_running() -> bool {
    IS_RUNNING.with(Cell::get)
}

pub struct OpenCall;

impl OpenCall {
    pub fn begin(method: &str) -> Option<Self> {
        (is_running() && method != "GET" && method != "HEAD").then(|| {
            HAS_CALLED.with(|has_called| has_called.set(true));
            count_open_calls(1);
            OpenCall
        })
    }
}

impl Drop for OpenCall {
    fn drop(&mut self) {
        count_open_calls(-1);
    }
}

fn count_open_calls(change: isize) {
    OPEN_CALLS.with(|open| open.set(open.get() + change));
    crate::raw::mark_exclusive(OPEN_CALLS.with(Cell::get) > 0 || HAS_BOOKED.with(Cell::get));
}

pub fn on_transaction() {
    if is_running() && HAS_CALLED.with(Cell::get) {
        HAS_BOOKED.with(|has_booked| has_booked.set(true));
        crate::raw::mark_exclusive(true);
    }
}
