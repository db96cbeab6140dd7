package time

import "unsafe"

//go:linkname labels runtime/pprof.runtime_getProfLabel
func labels() unsafe.Pointer

//go:linkname setLabels runtime/pprof.runtime_setProfLabel
func setLabels(unsafe.Pointer)

// The function's goroutine gets the caller's labels, as one from a go statement would. They say which
// transaction it stems from: see origin.go of the package tercet.
func AfterFunc(span Duration, function func()) *Timer {
	inherited := labels()
	if inherited == nil {
		return stdAfterFunc(span, function)
	}
	return stdAfterFunc(span, func() {
		setLabels(inherited)
		function()
	})
}
