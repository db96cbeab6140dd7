package tercet

import (
	"math"
	"os"
	"runtime/debug"
)

// Go's collector lets the heap grow to twice what is live, and knows nothing of --memory-mib. With
// half of that live, it would never run again.
var memory = struct {
	mib   uint32
	limit int64 // What this package last told the runtime.
}{limit: math.MaxInt64}

func init() { followMemorySetting() }

// The setting may rise while the program runs. A limit of the program's own stands.
func followMemorySetting() {
	mib := hostMemoryMiB()
	if mib == memory.mib {
		return
	}
	memory.mib = mib
	if os.Getenv("GOMEMLIMIT") == "" && debug.SetMemoryLimit(-1) == memory.limit {
		// The rest is for the module's data, and for gaps in the heap.
		memory.limit = int64(mib) << 20 / 5 * 4
		debug.SetMemoryLimit(memory.limit)
	}
}
