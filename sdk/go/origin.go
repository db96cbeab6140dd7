package tercet

import (
	"errors"
	"unsafe"
)

// ErrNotCommitted is the error of a call, or of a transaction with a stored call, a webhook or a
// timer, in a goroutine that stems from a transaction whose writes were dropped.
var ErrNotCommitted = errors.New("tercet: the transaction that began this goroutine failed, so its call does not leave")

// The transaction that a goroutine stems from.
//
// The problem: a timer's handler writes "charging, with this key", and starts a goroutine that
// charges. If the commit then fails, that key was never stored, and each retry of the timer charges
// under a new one. So such a goroutine must make no call, and neither must those that it starts.
//
// Go hands one thing on from a goroutine to those that it starts: the pointer to its profiler's
// labels. While a transaction runs, that points to one of these.
type origin struct {
	// To the profiler these three words are no labels, whether it expects a map or a slice.
	mark         map[string]string
	_            [2]uintptr
	hasCommitted bool
	next         *origin // Another of the same transaction.
}

var noLabels = map[string]string{}

//go:linkname labels runtime/pprof.runtime_getProfLabel
func labels() unsafe.Pointer

//go:linkname setLabels runtime/pprof.runtime_setProfLabel
func setLabels(unsafe.Pointer)

// Whether this goroutine stems from a transaction that has failed, or has yet to end.
func isUncommitted() bool {
	found := labels()
	isOrigin := found != nil && *(*unsafe.Pointer)(found) == *(*unsafe.Pointer)(unsafe.Pointer(&noLabels))
	return isOrigin && !(*origin)(found).hasCommitted
}

// Goroutines that are started from here on stem from a part of the transaction that can be dropped alone.
func (tx *Tx) beginPart(part *origin) {
	part.mark, part.next = noLabels, tx.parts
	tx.parts = part
	setLabels(unsafe.Pointer(part))
}

// The latest part will never count as committed.
func (tx *Tx) dropPart() { tx.parts = tx.parts.next }

func (tx *Tx) noteCommit() {
	for part := tx.parts; part != nil && !tx.isOrphan; part = part.next {
		part.hasCommitted = true
	}
}
