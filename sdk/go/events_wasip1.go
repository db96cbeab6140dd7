package tercet

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// Who is waiting for which event. One goroutine reads them all, and is parked meanwhile in the
// runtime's poller, beside the sockets and the timers.
var waiting struct {
	sync.Mutex
	calls map[uint64]chan<- event
	save  func() error
	// Whether lookForResults is running.
	isLooking bool
}

// No result comes once this is closed.
var saveBegan = make(chan struct{})

const lookPeriod = 100 * time.Millisecond

// The socket of the request that Serve read last, until that is answered or a call is made. While it
// is zero, no handler's crash can be undone.
var suspect atomic.Int64

// Without Serve, the requests are not seen here.
var isServing atomic.Bool

func mayUndoACrash() bool { return suspect.Load() != 0 || !isServing.Load() }

// A handler that has only yielded, as it does for a garbage collection, must get to its end before
// a look: once a result has come, its crash can no longer be undone. Among sleepers each of these
// turns is long in coming.
func letOthersFinish() {
	const fewest, most, patience = 8, 256, 2 * time.Second
	began := time.Now()
	for turn := 0; mayUndoACrash() && (turn < fewest || turn < most && time.Since(began) < patience); turn++ {
		runtime.Gosched()
	}
}

// Go's runtime asks its poller only when no goroutine can run. Enough goroutines that sleep in a
// loop until a call has ended would so keep its result out for ever.
func lookForResults() {
	for {
		time.Sleep(lookPeriod)
		letOthersFinish()
		for next, ok := nextEvent(); ok; next, ok = nextEvent() {
			dispatch(next)
		}
		waiting.Lock()
		waiting.isLooking = len(waiting.calls) > 0
		goesOn := waiting.isLooking
		waiting.Unlock()
		if !goesOn {
			return
		}
	}
}

var watchEvents = sync.OnceValue(func() error {
	file, err := preopened("EVENTS_FD")
	if err != nil {
		return err
	}
	events, err := file.SyscallConn()
	if err != nil {
		return err
	}
	waiting.calls = map[uint64]chan<- event{}
	// Read calls this once at the start, and then whenever there is an event.
	isReadable := false
	go events.Read(func(uintptr) (done bool) {
		if isReadable {
			if next, ok := nextEvent(); ok {
				dispatch(next)
			}
		}
		isReadable = true
		return false
	})
	// This waits for ever, and so tells the host at each poll that the events will be taken. While
	// a goroutine keeps its turn, the host then holds results back, and drops none.
	isWaiting := make(chan struct{})
	go events.Write(func(uintptr) (done bool) {
		close(isWaiting)
		return false
	})
	<-isWaiting
	return nil
})

func dispatch(next event) {
	waiting.Lock()
	result, save := waiting.calls[next.id], waiting.save
	delete(waiting.calls, next.id)
	waiting.Unlock()

	if next.kind == kindSave {
		close(saveBegan)
		exitWith(save())
	}
	// The last program may have left a call open.
	if result != nil {
		result <- next
	}
}

func exitWith(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

func call(method, url, headers string, body []byte, timeout int64) (<-chan event, error) {
	if isInTransaction() {
		return nil, ErrInTransaction
	}
	if err := watchEvents(); err != nil {
		return nil, err
	}
	waiting.Lock()
	defer waiting.Unlock()
	id, err := startCall(method, url, headers, body, timeout)
	if err != nil {
		return nil, err
	}
	suspect.Store(0)
	result := make(chan event, 1)
	waiting.calls[id] = result
	if !waiting.isLooking {
		waiting.isLooking = true
		go lookForResults()
	}
	return result, nil
}

func onUpgrade(save func() error) {
	if err := watchEvents(); err != nil {
		exitWith(err)
	}
	waiting.Lock()
	defer waiting.Unlock()
	waiting.save = save
	hostAskToSave()
}
