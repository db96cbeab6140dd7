package context

import (
	"time"
	"unsafe"
)

//go:linkname ownOrigin runtime/pprof.runtime_getProfLabel
func ownOrigin() unsafe.Pointer

//go:linkname setOrigin runtime/pprof.runtime_setProfLabel
func setOrigin(unsafe.Pointer)

// A deadline's timer is no work that an upgrade should wait for. See the SDK's origin_wasip1.go.
func WithDeadlineCause(parent Context, deadline time.Time, cause error) (Context, CancelFunc) {
	defer setOrigin(ownOrigin())
	setOrigin(nil)
	return stdWithDeadlineCause(parent, deadline, cause)
}
