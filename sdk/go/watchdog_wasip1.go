package tercet

import (
	"os"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"
)

// Go's runtime asks its poller only when no goroutine can run. So two that work and sleep by turns
// would keep every request out. The watchdog notices that, and has the poller asked.
//
// An idle guest must have no timer. So the watchdog is started by whatever the poller brings, and
// ends when it finds that nothing but its own sleep has woken the runtime.
var watchdog struct {
	isPossible, isRunning atomic.Bool
	// The last input was a request, and no reply has followed. So a crash could still be undone.
	isOnRequest atomic.Bool
	// Since the runtime last waited, it has been kept busy by something other than such a request.
	isBusyAnyway atomic.Bool
	wakings      atomic.Uint64
	lastTimeout  atomic.Int64 // Since began.
}

var began = time.Now()

const (
	// No round number, so that it seldom falls together with a timer of the guest's.
	watchPeriod = 97 * time.Millisecond
	// For so many periods it leaves a long handler alone, which a new request would keep from being undone.
	periodsOfHandler = 100
	// After so many periods in a row, requests are let in even while others are unanswered.
	patientPeriods = 5
	// A guest that asks so often in a row counts as waiting.
	looksOfIdleness = 64
)

// The host makes the listener writable whenever a poll's timeout has come.
func watchTimers(listener *os.File) {
	raw, err := listener.SyscallConn()
	if err != nil {
		return
	}
	raw.Control(func(descriptor uintptr) { watchdog.isPossible.Store(tellsOfTimers(uint32(descriptor))) })
	if watchdog.isPossible.Load() {
		// Write calls this once at the start too.
		go raw.Write(func(uintptr) (done bool) {
			noteTimeout()
			return false
		})
	}
}

//go:wasmimport wasi_snapshot_preview1 poll_oneoff
//go:noescape
func pollOneoff(subscriptions, events unsafe.Pointer, size uint32, count unsafe.Pointer) uint32

// It does not for a guest of a format before the third.
func tellsOfTimers(listener uint32) bool {
	const clock, write, monotonic, nanosecond = 0, 2, 1, 1
	subscriptions := [2][6]uint64{{0, clock, monotonic, nanosecond}, {0, write, uint64(listener)}}
	var events [2][4]uint64
	var count uint32
	pollOneoff(unsafe.Pointer(&subscriptions), unsafe.Pointer(&events), 2, unsafe.Pointer(&count))
	return count == 2
}

func noteRequest() {
	watchdog.isOnRequest.Store(true)
	noteWaking()
}

func noteTimeout() {
	watchdog.isBusyAnyway.Store(false)
	watchdog.lastTimeout.Store(int64(time.Since(began)))
	noteWaking()
}

func noteWaking() {
	watchdog.wakings.Add(1)
	if watchdog.isPossible.Load() && !watchdog.isRunning.Swap(true) {
		go watch()
	}
}

func watch() {
	defer watchdog.isRunning.Store(false)
	for starved := 0; watchdog.isPossible.Load(); {
		before, due := watchdog.wakings.Load(), time.Since(began)+watchPeriod
		time.Sleep(watchPeriod)
		wakings := watchdog.wakings.Load() - before
		if wakings == 1 && watchdog.lastTimeout.Load() >= int64(due) {
			return
		} else if wakings > 0 {
			starved = 0
		} else if !isSaving.Load() {
			starved++
			if watchdog.isBusyAnyway.Load() || !watchdog.isOnRequest.Load() || starved > periodsOfHandler {
				watchdog.isBusyAnyway.Store(true)
				letInputsIn(starved >= patientPeriods)
			}
		}
	}
}

func letInputsIn(insists bool) {
	var statistics runtime.MemStats
	for end := time.Now().Add(watchPeriod); time.Now().Before(end) && !isSaving.Load(); {
		for look := 0; insists && look < looksOfIdleness; look++ {
			takeEvents()
		}
		// It stops the world, and the runtime asks its poller as it starts that again.
		runtime.ReadMemStats(&statistics)
		time.Sleep(time.Millisecond)
	}
}
