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
	reasons              reasonsNotToOverlap
	hasJobCalled         bool
	hasLockedThroughCall bool // In this spell.
	lockSpells           int  // How often one of the first two reasons has ended.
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
	hasLockedThroughCall = false
	reasons.hasUsedStoreUnderLock, reasons.hasCalledUnderLock = false, false
	reportReasons()
}

// Requires: this goroutine holds the store's own mutex.
func onTransaction() {
	if *heldLocks > 1 {
		reasons.locksAcrossCalls = reasons.locksAcrossCalls || hasLockedThroughCall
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

// A GET too, whose answer may decide a charge.
func onAnyCall() {
	if *heldLocks > 0 {
		holdUntilUnlocked(&reasons.hasCalledUnderLock)
	}
}

type writingCall struct {
	isOfJob, isUnderLock, followsLockedRead bool
	lockSpell                               int
}

func beginWritingCall() writingCall {
	calls, isWork := callsOfOwnWork()
	call := writingCall{!isWork, reasons.hasCalledUnderLock, reasons.hasUsedStoreUnderLock, lockSpells}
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
	if call.isUnderLock && call.lockSpell == lockSpells {
		hasLockedThroughCall = true
		reasons.locksAcrossCalls = reasons.locksAcrossCalls || call.followsLockedRead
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
