package tercet

import (
	"bytes"
	"errors"
	"net"
	"os"
	"strconv"
	"sync/atomic"
	"unsafe"
)

// The host's functions and constants, which sdk/tercet.h and sdk/tercet_store.h describe.

//go:wasmimport tercet wait
func hostWait(timeout int64) uint32

//go:wasmimport tercet read
//go:noescape
func hostRead(event, buffer unsafe.Pointer, capacity uint32) int32

//go:wasmimport tercet call
//go:noescape
func hostCall(method unsafe.Pointer, methodSize uint32, url unsafe.Pointer, urlSize uint32,
	headers unsafe.Pointer, headersSize uint32, body unsafe.Pointer, bodySize uint32,
	timeout int64) int64

//go:wasmimport tercet ask_to_save
func hostAskToSave()

//go:wasmimport tercet ask_to_stop
func hostAskToStop()

// The linker leaves this import out of a program that never calls Ready, and the host goes by that.
//
//go:wasmimport tercet ready
func hostReady()

//go:wasmimport tercet check_input
func hostCheckInput() uint32

//go:wasmimport tercet mark_work
func hostMarkWork(count uint32)

//go:wasmimport tercet watch_rest
func hostWatchRest()

//go:wasmimport tercet memory_mib
func hostMemoryMiB() uint32

//go:wasmimport tercet mark_transaction
func markTransaction(stage uint32) int32

//go:wasmimport tercet store_get
//go:noescape
func hostStoreGet(writes unsafe.Pointer, writesSize uint32, key unsafe.Pointer, keySize uint32,
	buffer unsafe.Pointer, capacity uint32) int32

//go:wasmimport tercet store_scan
//go:noescape
func hostStoreScan(writes unsafe.Pointer, writesSize uint32, from unsafe.Pointer, fromSize uint32,
	buffer unsafe.Pointer, capacity uint32) int32

//go:wasmimport tercet store_commit
//go:noescape
func hostStoreCommit(writes unsafe.Pointer, writesSize uint32) int32

//go:wasmimport tercet watch_timers
func hostWatchTimers()

//go:wasmimport tercet take_timer
//go:noescape
func hostTakeTimer(buffer unsafe.Pointer, capacity uint32) int32

//go:wasmimport tercet waiting_webhook
//go:noescape
func hostWaitingWebhook(after unsafe.Pointer, afterSize uint32, buffer unsafe.Pointer, capacity uint32) int32

//go:wasmimport tercet failed_webhook
//go:noescape
func hostFailedWebhook(after unsafe.Pointer, afterSize uint32, buffer unsafe.Pointer, capacity uint32) int32

//go:wasmimport tercet secret
//go:noescape
func hostSecret(name unsafe.Pointer, nameSize uint32, buffer unsafe.Pointer, capacity uint32) int32

const (
	kindSave      = 3
	kindTimer     = 4
	kindRestQuery = 6
	kindWoken     = 7
	maxBody       = 16 << 20
)

// What hostCheckInput says.
const (
	hasBlocked = 0
	inputDue   = 2
)

var refusals = map[int64]error{
	-3:  errors.New("tercet: a header is malformed, or there is an empty or second Idempotency-Key"),
	-4:  errors.New("tercet: a call may have 16 MiB of body and 16 KiB of headers at most"),
	-5:  errors.New("tercet: a call needs a method other than CONNECT, and an http or https URL"),
	-6:  errors.New("tercet: too many calls, or bytes of them, are still unanswered"),
	-8:  errors.New("tercet: the call was not sent, since the store is full: delete some keys, or raise --data-mib"),
	-9:  ErrInTransaction,
	-10: ErrStopping,
}

type event struct {
	id            uint64
	kind, status  uint32
	headers, body []byte
}

// From the word to save on.
var isSaving atomic.Bool

// The events about rest fit in this. They must take no memory, since a full guest gets them too.
// Nor may the word to save, or a collection could let a job run before it is refused its calls.
var smallEvent [32]byte

// nextEvent does not wait, as that would stop every goroutine. Only one goroutine may call it.
func nextEvent() (event, bool) {
	size := hostWait(0)
	if size == 0 {
		return event{}, false
	}
	var raw struct {
		id           uint64
		kind, status uint32
		texts        [4]struct{ address, size uint32 }
	}
	buffer := smallEvent[:]
	if int(size) > len(buffer) {
		buffer = make([]byte, size)
	}
	hostRead(unsafe.Pointer(&raw), unsafe.Pointer(&buffer[0]), size)
	if raw.kind == kindRestQuery || raw.kind == kindWoken || raw.kind == kindSave {
		return event{id: raw.id, kind: raw.kind}, true
	} else if int(size) <= len(smallEvent) {
		buffer = bytes.Clone(buffer)
	}
	text := func(index int) []byte {
		return buffer[raw.texts[index].address-raw.texts[0].address:][:raw.texts[index].size]
	}
	return event{raw.id, raw.kind, raw.status, text(2), text(3)}, true
}

func startCall(method, url, headers string, body []byte, timeout int64) (uint64, error) {
	id := hostCall(unsafe.Pointer(unsafe.StringData(method)), uint32(len(method)),
		unsafe.Pointer(unsafe.StringData(url)), uint32(len(url)),
		unsafe.Pointer(unsafe.StringData(headers)), uint32(len(headers)),
		unsafe.Pointer(unsafe.SliceData(body)), uint32(len(body)), timeout)
	return uint64(id), refusals[id]
}

func storeGet(writes []byte, key string, buffer []byte) int32 {
	return hostStoreGet(unsafe.Pointer(unsafe.SliceData(writes)), uint32(len(writes)),
		unsafe.Pointer(unsafe.StringData(key)), uint32(len(key)),
		unsafe.Pointer(unsafe.SliceData(buffer)), uint32(len(buffer)))
}

func storeScan(writes []byte, from string, buffer []byte) int32 {
	return hostStoreScan(unsafe.Pointer(unsafe.SliceData(writes)), uint32(len(writes)),
		unsafe.Pointer(unsafe.StringData(from)), uint32(len(from)),
		unsafe.Pointer(unsafe.SliceData(buffer)), uint32(len(buffer)))
}

func storeCommit(writes []byte) int32 {
	return hostStoreCommit(unsafe.Pointer(unsafe.SliceData(writes)), uint32(len(writes)))
}

func takeTimer(_ []byte, _ string, buffer []byte) int32 {
	return hostTakeTimer(unsafe.Pointer(unsafe.SliceData(buffer)), uint32(len(buffer)))
}

func waitingWebhook(_ []byte, after string, buffer []byte) int32 {
	return hostWaitingWebhook(unsafe.Pointer(unsafe.StringData(after)), uint32(len(after)),
		unsafe.Pointer(unsafe.SliceData(buffer)), uint32(len(buffer)))
}

func failedWebhook(_ []byte, after string, buffer []byte) int32 {
	return hostFailedWebhook(unsafe.Pointer(unsafe.StringData(after)), uint32(len(after)),
		unsafe.Pointer(unsafe.SliceData(buffer)), uint32(len(buffer)))
}

// The secret may change between two calls.
func secret(name string) ([]byte, bool) {
	for buffer := make([]byte, 128); ; {
		size := int(hostSecret(unsafe.Pointer(unsafe.StringData(name)), uint32(len(name)),
			unsafe.Pointer(unsafe.SliceData(buffer)), uint32(len(buffer))))
		if size < 0 {
			return nil, false
		} else if size <= len(buffer) {
			return buffer[:size], true
		}
		buffer = make([]byte, size)
	}
}

func preopened(variable string) (*os.File, error) {
	descriptor, err := strconv.Atoi(os.Getenv(variable))
	if err != nil {
		return nil, errors.New("tercet: there is no " + variable + ": deploy or run with --listen")
	}
	return os.NewFile(uintptr(descriptor), variable), nil
}

func openListener() (net.Listener, error) {
	file, err := preopened("LISTEN_FD")
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := watchEvents(); err != nil {
		return nil, err
	}
	return net.FileListener(file)
}
