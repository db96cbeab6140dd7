package time

import "runtime"

// A function that awaits its time has no goroutine yet, so the SDK is told of each.
var onArmed, onStopped, onFired = ignoreTimer, ignoreTimer, ignoreTimer

func ignoreTimer(*Timer) {}

// TercetWatch is a method so that the SDK also builds without it.
func (*Timer) TercetWatch(armed, stopped, fired func(*Timer)) {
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
	onArmed(timer)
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
	if !wasArmed {
		onArmed(t)
	}
	t.stdReset(delay)
	return wasArmed
}
