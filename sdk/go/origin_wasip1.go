package tercet

import (
	"sync"
	"time"
	"unsafe"
)

// What stems from a request or a stored timer is work, and all else is one of the program's own jobs.
// A goroutine carries that as its profiling label, which those that it starts inherit.

//go:linkname ownOrigin runtime/pprof.runtime_getProfLabel
func ownOrigin() unsafe.Pointer

//go:linkname setOrigin runtime/pprof.runtime_setProfLabel
func setOrigin(unsafe.Pointer)

// Work that makes more calls that may write, one after another, may be a job that a request began.
const mostCallsOfShortWork = 4

// The labels of work, by how many such calls it has made. To a profiler, each is an empty set.
var workOrigins [mostCallsOfShortWork + 2][4]uintptr

func enterWork(calls int) { setOrigin(unsafe.Pointer(&workOrigins[calls])) }

func callsOfOwnWork() (calls int, isWork bool) {
	index := (uintptr(ownOrigin()) - uintptr(unsafe.Pointer(&workOrigins))) / unsafe.Sizeof(workOrigins[0])
	return int(index), index < uintptr(len(workOrigins))
}

// What work has left to time.AfterFunc. Only the overlay tells of that.
var delayed = struct {
	sync.Mutex
	work map[*time.Timer]delayedWork
}{work: map[*time.Timer]delayedWork{}}

type delayedWork struct {
	origin unsafe.Pointer
	due    time.Time
	runs   int // A timer may be armed again before its function has begun.
}

func init() {
	type watchable interface {
		TercetWatch(armed func(*time.Timer, time.Duration, bool), stopped, fired func(*time.Timer))
	}
	if timers, hasOverlay := any(&time.Timer{}).(watchable); hasOverlay {
		timers.TercetWatch(addDelayedWork,
			func(timer *time.Timer) { takeDelayedWork(timer) },
			func(timer *time.Timer) { setOrigin(takeDelayedWork(timer)) })
	}
}

func addDelayedWork(timer *time.Timer, delay time.Duration, wasArmed bool) {
	if _, isWork := callsOfOwnWork(); isWork {
		delayed.Lock()
		defer delayed.Unlock()
		runs := delayed.work[timer].runs
		if runs == 0 || !wasArmed {
			runs++
		}
		delayed.work[timer] = delayedWork{ownOrigin(), time.Now().Add(delay), runs}
	}
}

// Returns its origin, which is nil for a job.
func takeDelayedWork(timer *time.Timer) unsafe.Pointer {
	if !hasDelayedWork() {
		return nil
	}
	delayed.Lock()
	defer delayed.Unlock()
	work := delayed.work[timer]
	if work.runs > 1 {
		delayed.work[timer] = delayedWork{work.origin, work.due, work.runs - 1}
	} else {
		delete(delayed.work, timer)
	}
	return work.origin
}

func hasDelayedWorkWithin(span time.Duration) bool {
	end := time.Now().Add(span)
	delayed.Lock()
	defer delayed.Unlock()
	for _, work := range delayed.work {
		if work.due.Before(end) {
			return true
		}
	}
	return false
}

func hasDelayedWork() bool { return len(delayed.work) > 0 }
