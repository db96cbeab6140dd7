package tercet

import (
	"encoding/binary"
	"errors"
	"math"
	"reflect"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
)

// Why a transaction was not committed. The store is then as it was.
var (
	ErrTooLarge   = errors.New("tercet: a key may have 512 bytes, a value 1 MiB, and a transaction 1,000 writes or 2 MiB")
	ErrFull       = errors.New("tercet: the store is full: delete some keys, or raise --data-mib")
	ErrDamaged    = errors.New("tercet: /data/tercet.store is damaged: restore a backup")
	ErrBadWebhook = errors.New("tercet: a webhook is too large, or its URL, headers or signing key are malformed")
	ErrBadCall    = errors.New("tercet: a stored call's name, method, URL, headers, timeout or room is not allowed")
	// A crash would drop the transaction, and could not take back the call or the inner transaction.
	ErrInTransaction = errors.New("tercet: a transaction must end before a call or another transaction")
)

// The stages of a transaction, as the host is told them.
const (
	noTransaction = iota
	reading
	writing
)

// The host's results and the form of a write, which sdk/tercet_store.h describes.
const (
	noKey    = -1
	deletion = math.MaxUint32 // In a scan, it marks a value that was left out.
)

// How many bytes of keys and values Keys reads ahead.
const scanRoom = 1024

var storeErrors = map[int32]error{-2: ErrTooLarge, -3: ErrFull, -4: ErrDamaged, -5: ErrBadWebhook, -7: ErrBadCall}

var store struct {
	sync.Mutex
	isOpen atomic.Bool
	writes []byte // Both are kept from one transaction to the next, to spare the garbage collector.
	found  []byte
	// What Keys is visiting, for a Get of that key. Any write ends this.
	visited struct {
		key, value string
		isKnown    bool
	}
}

// A Tx reads and writes the store, until the function that it was given to returns. Its reads see
// its own writes. A read panics with ErrDamaged or ErrTooLarge if it cannot tell the answer.
type Tx struct {
	writes   int
	hasEnded bool
	past     *snapshot // What a scan reads until it writes.
	sawPast  bool      // A read has met something that has been written since.
	isOrphan bool      // Its goroutine stems from a transaction that failed.
	sends    bool      // It has a stored call, a webhook, or a timer, whose handler could call.
	parts    *origin
	whole    origin
}

// Transact runs body on the guest's key-value store, which outlives any crash and any upgrade. See
// docs/store.md. If Transact returns nil, all of body's writes stand. If it returns an error or
// panics, none does. So reply with success only afterwards.
//
// Transactions run one at a time, and body must not wait for anything. Other goroutines' calls and
// replies wait for its end. A goroutine that body starts can make calls only if the transaction
// commits: see [ErrNotCommitted]. Outside Tercet the store is in memory, and begins empty.
func Transact(body func(*Tx) error) error {
	if isInTransaction() {
		return ErrInTransaction
	}
	store.Lock()
	store.isOpen.Store(true)
	markTransaction(reading)
	store.writes = store.writes[:0]
	tx, callersLabels := &Tx{isOrphan: isUncommitted()}, labels()
	tx.beginPart(&tx.whole)
	defer func() {
		setLabels(callersLabels)
		tx.hasEnded, store.visited.isKnown = true, false
		markTransaction(noTransaction)
		store.isOpen.Store(false)
		store.Unlock()
	}()
	return runAndCommit(tx, body)
}

//go:noinline
func runAndCommit(tx *Tx, body func(*Tx) error) error {
	if err := body(tx); err != nil {
		return err
	}
	if len(store.writes) > 0 {
		if tx.isOrphan && tx.sends {
			return ErrNotCommitted
		}
		if result := storeCommit(store.writes); result != 0 {
			return storeErrors[result]
		}
	}
	tx.noteCommit()
	return nil
}

// Whether this goroutine is the one with the open transaction. Only its stack can say.
func isInTransaction() bool {
	return store.isOpen.Load() && isCalledBy(runAndCommit)
}

// Whether this goroutine is within the function.
func isCalledBy(function any) bool {
	entry := reflect.ValueOf(function).Pointer()
	name := runtime.FuncForPC(entry).Name()
	var callers [64]uintptr
	for skip := 0; ; skip += len(callers) {
		count := runtime.Callers(skip, callers[:])
		for _, caller := range callers[:count] {
			if runtime.FuncForPC(caller-1).Name() == name {
				return true
			}
		}
		if count < len(callers) {
			return false
		}
	}
}

// Get returns a copy of the key's value, and whether there is one.
func (tx *Tx) Get(key string) ([]byte, bool) {
	if value, hasChanged := tx.pastValue(key); hasChanged {
		if value == nil {
			return nil, false
		}
		return copyOf(value), true
	}
	if visited := &store.visited; visited.isKnown && visited.key == key && !tx.hasEnded {
		return copyOf(visited.value), true
	}
	if value, isFound := tx.read(storeGet, key); isFound {
		return copyOf(value), true
	}
	return nil, false
}

// It is never nil, so an empty signing key that was read from the store is not taken for none.
func copyOf[Text string | []byte](text Text) []byte {
	bytes := make([]byte, len(text))
	copy(bytes, text)
	return bytes
}

// Put gives the key a copy of value.
func (tx *Tx) Put(key string, value []byte) { tx.write(0, key, value, uint32(len(value))) }

// Delete removes the key, if it is there.
func (tx *Tx) Delete(key string) { tx.write(0, key, nil, deletion) }

// Keys gives visit the keys that begin with prefix and are not before from, in the order of their
// bytes, for as long as it returns true. It may read and write meanwhile.
func (tx *Tx) Keys(prefix, from string, visit func(key string) bool) {
	if tx.readsPast() {
		tx.pastKeys(prefix, from, visit)
	} else {
		tx.presentKeys(prefix, from, visit)
	}
}

func (tx *Tx) presentKeys(prefix, from string, visit func(key string) bool) {
	for from = max(prefix, from); ; from += "\x00" {
		found, isFound := tx.read(scanAhead, from)
		if !isFound {
			return
		}
		list, written := string(found), len(store.writes)
		for list != "" && len(store.writes) == written && !tx.hasEnded {
			// No size has more than 16 bits, except that of a value that was left out.
			keyEnd, valueSize := 8+(int(list[0])|int(list[1])<<8), int(list[4])|int(list[5])<<8
			visited := &store.visited
			if visited.isKnown = list[7] == 0; !visited.isKnown {
				valueSize = 0
			}
			from = list[8:keyEnd]
			visited.key, visited.value, list = from, list[keyEnd:][:valueSize], list[keyEnd+valueSize:]
			if !strings.HasPrefix(from, prefix) || !visit(from) {
				return
			}
		}
	}
}

func scanAhead(writes []byte, from string, buffer []byte) int32 {
	if len(buffer) < scanRoom {
		return scanRoom
	}
	return storeScan(writes, from, buffer[:scanRoom])
}

func (tx *Tx) checkOpen() {
	if tx.hasEnded {
		panic("tercet: the transaction has ended")
	}
}

func (tx *Tx) read(find func(writes []byte, key string, buffer []byte) int32, key string) ([]byte, bool) {
	tx.checkOpen()
	for {
		switch result := find(store.writes, key, store.found); {
		case result == noKey:
			return nil, false
		case result < 0:
			panic(storeErrors[result])
		case int(result) > len(store.found):
			store.found = make([]byte, result+result/2)
		default:
			return store.found[:result], true
		}
	}
}

// A key that is too long must not spill into the kind, which is in the top byte of its size.
func (tx *Tx) write(kind uint64, key string, value []byte, markedSize uint32) {
	tx.checkOpen()
	if tx.writes++; tx.writes == 1 {
		markTransaction(writing)
	}
	if kind == 0 && len(snapshots) > 0 {
		tx.keepForSnapshots(key, markedSize == deletion)
	}
	tx.sends = tx.sends || (kind != 0 && markedSize != deletion)
	store.visited.isKnown = false
	store.writes = binary.LittleEndian.AppendUint64(store.writes, uint64(markedSize)<<32|kind|uint64(min(len(key), 1<<24-1)))
	store.writes = append(append(store.writes, key...), value...)
}
