//! Runs futures on the guest's one thread, in the order in which they were woken.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::future::Future;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};

type Task<'a> = Pin<Box<dyn Future<Output = ()> + 'a>>;

thread_local! {
    static WOKEN: RefCell<VecDeque<u64>> = RefCell::default();
    static DETACHED: RefCell<Vec<Task<'static>>> = RefCell::default();
    static AWAITED_TASKS: Cell<usize> = Cell::default();
}

struct TaskId(u64);

impl Wake for TaskId {
    fn wake(self: Arc<Self>) {
        WOKEN.with(|woken| woken.borrow_mut().push_back(self.0));
    }
}

/// While one of these lives, the program is not at rest.
pub struct Work;

impl Work {
    pub fn begin() -> Self {
        AWAITED_TASKS.with(|count| count.set(count.get() + 1));
        crate::raw::report_work(true);
        Work
    }
}

impl Drop for Work {
    fn drop(&mut self) {
        crate::raw::report_work(AWAITED_TASKS.with(|count| count.replace(count.get() - 1)) > 1);
    }
}

pub fn spawn_detached(task: impl Future<Output = ()> + 'static) {
    DETACHED.with(|detached| detached.borrow_mut().push(Box::pin(task)));
}

/// A point in the order of spawned tasks. None of them runs before the present one waits.
#[derive(Clone, Copy)]
pub struct Spawned(usize);

impl Spawned {
    pub fn so_far() -> Self {
        Spawned(DETACHED.with(|detached| detached.borrow().len()))
    }

    /// For tasks whose transaction's writes were dropped. One could charge a card under a key that
    /// was never stored, and would do so again at each retry.
    pub fn drop_later_tasks(self) {
        // What a task holds may spawn another as it is dropped.
        while Spawned::so_far().0 > self.0 {
            drop(DETACHED.with(|detached| detached.borrow_mut().pop()));
        }
    }
}

#[derive(Default)]
pub struct Executor<'a> {
    last_id: u64,
    stalled: BTreeMap<u64, Task<'a>>,
}

impl<'a> Executor<'a> {
    /// Polls it at once.
    pub fn spawn(&mut self, task: impl Future<Output = ()> + 'a) {
        self.last_id += 1;
        self.poll(self.last_id, Box::pin(task));
    }

    pub fn run_until_stalled(&mut self) {
        loop {
            let detached = DETACHED.with(RefCell::take);
            if !detached.is_empty() {
                detached.into_iter().for_each(|task| self.spawn(task));
                continue;
            }
            match WOKEN.with(|woken| woken.borrow_mut().pop_front()) {
                Some(id) => self.resume(id),
                None => return,
            }
        }
    }

    fn resume(&mut self, id: u64) {
        // A waker may outlive its task.
        if let Some(task) = self.stalled.remove(&id) {
            self.poll(id, task);
        }
    }

    fn poll(&mut self, id: u64, mut task: Task<'a>) {
        let waker = Waker::from(Arc::new(TaskId(id)));
        if task.as_mut().poll(&mut Context::from_waker(&waker)).is_pending() {
            self.stalled.insert(id, task);
        }
    }
}
