package tercet

import (
	"bytes"
	"runtime"
	"strconv"
	"sync"
)

// An upgrade waits for each goroutine that has begun since the first request or timer. Earlier ones
// are the program's own jobs, which need never end. Go says nothing when a goroutine begins or ends,
// so the host asks, and the answer is read from a dump of all stacks.

// tercet_work_report.
const (
	noWork = iota
	someWork
	askMe
)

// With one thread, goroutines are numbered in the order of their making.
var lastOwnJob uint64

var beginServing func()

func init() {
	beginServing = sync.OnceFunc(func() {
		if watchEvents() != nil {
			return
		}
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

func isJobAmidSave() bool { return ownNumber() < saver }

func allStacks() [][]byte {
	for size := 2048 * runtime.NumGoroutine(); ; size *= 2 {
		dump := make([]byte, size)
		if used := runtime.Stack(dump, true); used < size {
			return bytes.Split(dump[:used], []byte("\n\n"))
		}
	}
}

// The goroutine of an idle connection waits for input.
func hasUnmarkedWork() bool {
	for _, stack := range allStacks() {
		head, _, _ := bytes.Cut(stack, []byte("\n"))
		if numberOf(head) > lastOwnJob && !bytes.Contains(head, []byte("[IO wait")) {
			return true
		}
	}
	return false
}

func answerWorkQuery(endsItsOwnJobs bool) {
	if !endsItsOwnJobs && hasUnmarkedWork() {
		hostReportWork(someWork)
	} else {
		hostReportWork(noWork)
	}
}
