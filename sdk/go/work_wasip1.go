package tercet

import (
	"bytes"
	"runtime"
	"runtime/debug"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// An upgrade waits for each goroutine that has begun since the first request or timer. Earlier ones
// are the program's own jobs, which need never end. Go says nothing when a goroutine begins or ends,
// so the host asks, and the answer is read from a dump of all stacks.

// tercet_work_report.
const (
	noWork = iota
	someWork
	askMe
	onlyDistantWork
)

// With one thread, goroutines are numbered in the order of their making.
var lastOwnJob uint64

var (
	ownJobs         int
	openConnections atomic.Int64
)

var beginServing func()

func init() {
	beginServing = sync.OnceFunc(func() {
		if watchEvents() != nil {
			return
		}
		ownJobs = runtime.NumGoroutine()
		reserveDump()
		go func() {
			lastOwnJob = ownNumber()
			hostReportWork(askMe)
		}()
	})
}

// A stack begins as "goroutine 7 [sleep]:".
func numberOf(stack []byte) uint64 {
	digits, _, _ := bytes.Cut(bytes.TrimPrefix(stack, []byte("goroutine ")), []byte(" "))
	number, _ := strconv.ParseUint(string(digits), 10, 64)
	return number
}

func ownNumber() uint64 {
	var head [64]byte
	return numberOf(head[:runtime.Stack(head[:], false)])
}

// The goroutine that saves, in a program whose jobs nothing has stopped.
var saver uint64

// Only the saver, and the goroutines that it has made, belong to the save.
func isJobAmidSave() bool {
	if saver == 0 {
		return false
	}
	stack := debug.Stack()
	return numberOf(stack) != saver && !bytes.Contains(stack, []byte(" in goroutine "+strconv.FormatUint(saver, 10)+"\n"))
}

// A dump must not exhaust the program's memory.
const (
	bytesPerStack = 4 << 10
	largestDump   = 1 << 20
)

var dump []byte

// The memory may be full when the host asks. So the room for a dump is taken along with a
// connection, whose request can be undone.
func countConnection() {
	openConnections.Add(1)
	reserveDump()
}

func reserveDump() {
	if needed := min(bytesPerStack*(ownJobs+int(openConnections.Load())), largestDump); len(dump) < needed {
		dump = make([]byte, min(2*needed, largestDump))
	}
}

// Nil if they are too many.
func allStacks() []byte {
	if bytesPerStack*runtime.NumGoroutine() > largestDump {
		return nil
	}
	for {
		if used := runtime.Stack(dump, true); used < len(dump) {
			return dump[:used]
		} else if len(dump) == largestDump {
			return nil
		}
		dump = make([]byte, largestDump)
	}
}

// An idle connection has one goroutine, which waits for input.
func hasUnmarkedWork() bool {
	if runtime.NumGoroutine() > ownJobs+int(openConnections.Load()) {
		return true
	}
	for stacks := allStacks(); len(stacks) > 0; {
		var stack []byte
		stack, stacks, _ = bytes.Cut(stacks, []byte("\n\n"))
		head, _, _ := bytes.Cut(stack, []byte("\n"))
		if numberOf(head) > lastOwnJob && !bytes.Contains(head, []byte("[IO wait")) {
			return true
		}
	}
	return false
}

func answerWorkQuery(endsItsOwnJobs bool) {
	if !endsItsOwnJobs && (hasDelayedWorkWithin(2*time.Minute) || hasUnmarkedWork()) {
		hostReportWork(someWork)
	} else if !endsItsOwnJobs && hasDelayedWork() {
		hostReportWork(onlyDistantWork)
	} else {
		hostReportWork(noWork)
	}
}
