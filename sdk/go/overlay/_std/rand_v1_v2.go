package rand

import "unsafe"

//go:wasmimport wasi_snapshot_preview1 random_get
//go:noescape
func hostRandom(bytes unsafe.Pointer, size uint32) uint32

// Go's own generator is in memory, so it would repeat itself after a restore.
func drawFromHost() (drawn uint64) {
	if hostRandom(unsafe.Pointer(&drawn), 8) != 0 {
		panic("the host gave no random bytes")
	}
	return drawn
}
