package tercet

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// On WASI, Go's runtime polls its sockets only when no goroutine can run. Two goroutines that work
// and sleep by turns would so keep every request and result out for ever. The watchdog asks the host
// whether input is being kept out, and then has the runtime poll.
//
// Each timer of an idle guest costs its cluster an entry in the log, so the pauses between checks
// grow while there is nothing to do.
const (
	shortestPause = time.Millisecond
	busyPause     = 32 * time.Millisecond
	idlePause     = time.Second
)

var watchdog struct {
	timer    *time.Timer
	hasInput atomic.Bool // Since the last check.
	isDozing atomic.Bool // Its pause is over busyPause, or it is stopped.
}

var startWatchdog = sync.OnceFunc(func() {
	watchdog.timer = time.NewTimer(busyPause)
	go watchForStarvation()
})

// The input may begin work that never rests.
func noteInput() {
	watchdog.hasInput.Store(true)
	if watchdog.isDozing.Swap(false) {
		watchdog.timer.Reset(busyPause)
	}
}

// The host takes a wait with no timeout for rest, so the watchdog's own timer must be out of the way.
// Whatever next wakes the program comes with a request or an event, and so starts it again.
func stopWatchdog() {
	watchdog.timer.Stop()
	watchdog.isDozing.Store(true)
}

func watchForStarvation() {
	var ignored runtime.MemStats
	pause, isStarved := busyPause, false
	for range watchdog.timer.C {
		followMemorySetting()
		state, hasInput := hostCheckInput(), watchdog.hasInput.Swap(false)
		// A server with a backlog never blocks either, but it takes its input with no help.
		isStarved = state != hasBlocked && (isStarved || !hasInput)
		switch {
		case isStarved && hasInput:
			pause = shortestPause
		case state == hasBlocked && !hasInput:
			pause = idlePause
		default:
			pause = min(2*pause, busyPause)
		}
		if isStarved && state == inputDue {
			// This stops the world, and the runtime polls whenever it starts that again.
			runtime.ReadMemStats(&ignored)
		}
		watchdog.isDozing.Store(pause > busyPause)
		watchdog.timer.Reset(pause)
	}
}
