package tercet

import (
	"bytes"
	"runtime/debug"
	"sync"
)

// The two programs of an overlap share only the store. The new one would not honour this one's
// mutexes, and would run its jobs a second time, so a card could pay twice. While there is any of
// these reasons, the host lets this program finish first. "Calls" here are those that may write.
type reasonsNotToOverlap struct {
	// Each holds until no mutex is held.
	hasUsedStoreUnderLock, hasCalledUnderLock bool
	openCallsOfJobs                           int
	// These hold for good, since the program will do so again.
	locksAcrossCalls, hasJobThatPays bool
}

var (
	reasons      reasonsNotToOverlap
	hasJobCalled bool
	lockSpells   int // How often one of the first two reasons has ended.
)

func reportReasons() {
	if reasons == (reasonsNotToOverlap{}) {
		hostMarkExclusive(0)
	} else {
		hostMarkExclusive(1)
	}
}

var heldLocks = watchLocks(nil)

// Only the overlay counts them.
func watchLocks(onAllReleased func()) (held *int) {
	if locks, hasOverlay := any((*sync.Mutex)(nil)).(interface{ TercetWatch(func()) *int }); hasOverlay {
		return locks.TercetWatch(onAllReleased)
	}
	return new(int)
}

func holdUntilUnlocked(reason *bool) {
	*reason = true
	watchLocks(endLockSpell)
	reportReasons()
}

func endLockSpell() {
	watchLocks(nil)
	lockSpells++
	reasons.hasUsedStoreUnderLock, reasons.hasCalledUnderLock = false, false
	reportReasons()
}

// Requires: this goroutine holds the store's own mutex.
func onTransaction() {
	if *heldLocks > 1 {
		holdUntilUnlocked(&reasons.hasUsedStoreUnderLock)
	}
	if !hasJobCalled {
		return
	}
	if _, isWork := callsOfOwnWork(); !isWork {
		reasons.hasJobThatPays = true
		reportReasons()
	}
}

type writingCall struct {
	isOfJob, followsLockedRead bool
	lockSpell                  int
}

func beginWritingCall() writingCall {
	calls, isWork := callsOfOwnWork()
	call := writingCall{!isWork, reasons.hasUsedStoreUnderLock, lockSpells}
	if *heldLocks > 0 {
		holdUntilUnlocked(&reasons.hasCalledUnderLock)
	}
	if !isWork {
		hasJobCalled = true
		reasons.openCallsOfJobs++
		reportReasons()
	} else if calls <= mostCallsOfShortWork {
		enterWork(calls + 1)
		if calls == mostCallsOfShortWork && !isHandler() {
			reasons.hasJobThatPays = true
			reportReasons()
		}
	}
	return call
}

func (call writingCall) end() {
	if call.followsLockedRead && call.lockSpell == lockSpells {
		reasons.locksAcrossCalls = true
	}
	if call.isOfJob {
		reasons.openCallsOfJobs--
		reportReasons()
	}
}

func isHandler() bool {
	stack := debug.Stack()
	return bytes.Contains(stack, []byte("\ntercet.serveConnection(")) || bytes.Contains(stack, []byte("\nnet/http.(*conn).serve("))
}
