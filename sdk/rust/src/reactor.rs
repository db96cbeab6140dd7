//! Waits for the host's next event, and wakes the future that it is for.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashMap};
use std::future::Future;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use crate::raw::{self, CallId, Event, Waking};

type CallResult = Result<raw::Response, String>;
/// The number tells apart sleeps that end together.
type Alarm = (Instant, u64);

#[derive(Default)]
struct OpenCall {
    waker: Option<Waker>,
    result: Option<CallResult>,
}

thread_local! {
    static CALLS: RefCell<HashMap<CallId, OpenCall>> = RefCell::default();
    static ALARMS: RefCell<BTreeMap<Alarm, Waker>> = RefCell::default();
    static SLEEPS: Cell<u64> = Cell::default();
    static HAS_JUST_RUNG: Cell<bool> = Cell::default();
}

pub enum Outcome {
    Request(raw::Request),
    Progress,
    Upgrade,
}

pub fn wait() -> Outcome {
    let first = ALARMS.with(|alarms| alarms.borrow().keys().next().copied());
    let timeout = first.map(|(time, _)| time.saturating_duration_since(Instant::now()));
    // Alarms and events take turns, or a stream of either would keep the other out for ever.
    let has_just_rung = HAS_JUST_RUNG.with(Cell::take);
    if let (Some(alarm), Some(Duration::ZERO), false) = (first, timeout, has_just_rung) {
        HAS_JUST_RUNG.with(|has_rung| has_rung.set(true));
        ALARMS.with(|alarms| alarms.borrow_mut().remove(&alarm)).into_iter().for_each(Waker::wake);
        return Outcome::Progress;
    }
    match raw::next_or_save(timeout) {
        Waking::Event(Event::Request(request)) => return Outcome::Request(request),
        Waking::Event(Event::CallResult(id, result)) => end_call(id, result),
        Waking::Timeout => crate::timers::run_due_timer(),
        Waking::Save => return Outcome::Upgrade,
    }
    Outcome::Progress
}

/// Its future may have been dropped, or have belonged to the last program.
fn end_call(id: CallId, result: CallResult) {
    let waker = CALLS.with(|calls| {
        let mut calls = calls.borrow_mut();
        let call = calls.get_mut(&id)?;
        call.result = Some(result);
        call.waker.take()
    });
    waker.into_iter().for_each(Waker::wake);
}

pub struct Call(CallId);

impl Call {
    pub fn new(id: CallId) -> Self {
        CALLS.with(|calls| calls.borrow_mut().insert(id, OpenCall::default()));
        Call(id)
    }
}

impl Future for Call {
    type Output = CallResult;

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<CallResult> {
        CALLS.with(|calls| {
            let mut calls = calls.borrow_mut();
            let call = calls.entry(self.0).or_default();
            call.waker = Some(context.waker().clone());
            call.result.take().map_or(Poll::Pending, Poll::Ready)
        })
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        CALLS.with(|calls| calls.borrow_mut().remove(&self.0));
    }
}

pub struct Sleep {
    alarm: Alarm,
    has_yielded: bool,
}

impl Sleep {
    pub fn new(span: Duration) -> Self {
        const CENTURY: Duration = Duration::from_secs(100 * 365 * 24 * 3600);
        let number = SLEEPS.with(|count| count.replace(count.get() + 1));
        Sleep { alarm: (Instant::now() + span.min(CENTURY), number), has_yielded: false }
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        // Even one that is due gives the others a turn, or a loop of them would keep all events out.
        if std::mem::replace(&mut self.has_yielded, true) && Instant::now() >= self.alarm.0 {
            return Poll::Ready(());
        }
        ALARMS.with(|alarms| alarms.borrow_mut().insert(self.alarm, context.waker().clone()));
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        ALARMS.with(|alarms| alarms.borrow_mut().remove(&self.alarm));
    }
}
