package time

import "runtime"

// A function that awaits its time has no goroutine yet, so the SDK is told of each.
var (
	onArmed            = func(*Timer, Duration, bool) {}
	onStopped, onFired = ignoreTimer, ignoreTimer
)

func ignoreTimer(*Timer) {}

// TercetWatch is a method so that the SDK also builds without it.
func (*Timer) TercetWatch(armed func(t *Timer, delay Duration, wasArmed bool), stopped, fired func(*Timer)) {
	onArmed, onStopped, onFired = armed, stopped, fired
}

func AfterFunc(delay Duration, run func()) *Timer {
	var known *Timer
	timer := stdAfterFunc(delay, func() {
		for known == nil {
			runtime.Gosched()
		}
		onFired(known)
		run()
	})
	onArmed(timer, delay, false)
	known = timer
	return timer
}

func (t *Timer) Stop() bool {
	wasArmed := t.stdStop()
	if wasArmed && t.C == nil {
		onStopped(t)
	}
	return wasArmed
}

func (t *Timer) Reset(delay Duration) bool {
	if t.C != nil {
		return t.stdReset(delay)
	}
	wasArmed := t.stdStop()
	onArmed(t, delay, wasArmed)
	t.stdReset(delay)
	return wasArmed
}
